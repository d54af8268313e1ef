//! A link through a real relay, whose member only forwards the benchmark's messages.

use std::net::SocketAddr;
use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::Result;
use qmix::devnet::NetworkSpec;
use qmix_protocol::api::MemberStatus;
use qmix_protocol::driver::StateMachine;
use qmix_protocol::{Action, GroupIndex, Input, MemberIndex, Message, Peer, Time};
use qmix_relay::{Environment, Relay, RelayConfig};
use tokio::sync::{Notify, mpsc};

use crate::{Arguments, Link, Role};

const POLL_INTERVAL: Duration = Duration::from_millis(10);

struct Forwarder {
    peer: Peer,
    link: Link,
    connected: Arc<Notify>,
}

impl StateMachine for Forwarder {
    fn handle_input(&mut self, _now: Time, input: Input) {
        match input {
            Input::Message { message, .. } => drop(self.link.outgoing.send(message)),
            Input::Connected(_) => self.connected.notify_one(),
            _ => {}
        }
    }

    fn poll_actions(&mut self, now: Time) -> (Vec<Action>, Time) {
        let messages = std::iter::from_fn(|| self.link.incoming.try_recv().ok());
        let actions = messages.map(|message: Message| Action::Send { to: self.peer, message });
        (actions.collect(), now + POLL_INTERVAL)
    }

    fn get_status(&self, _now: Time) -> MemberStatus {
        MemberStatus::default()
    }
}

pub async fn open_link(arguments: &Arguments, root: &Path) -> Result<Link> {
    let defaults = NetworkSpec::generate_default();
    let spec = NetworkSpec { seed: Default::default(), group_count: 1, group_size: 4, ..defaults };
    let hosts = [arguments.sender_ip, arguments.receiver_ip].into_iter().cycle();
    let addresses = hosts.zip((arguments.port..).step_by(2)).map(SocketAddr::from);
    let relays = spec.list_relays();
    let own_index = u8::from(arguments.role == Role::Receiver);
    let own_relay = relays[usize::from(own_index)];
    spec.write_files(root, &relays.into_iter().zip(addresses).collect(), &[own_relay])?;
    let (outgoing, forwarder_incoming) = mpsc::unbounded_channel();
    let (forwarder_outgoing, incoming) = mpsc::unbounded_channel();
    let connected = Arc::new(Notify::new());
    let forwarder = Forwarder {
        peer: Peer { group: GroupIndex(0), member: MemberIndex(1 - own_index) },
        link: Link { outgoing: forwarder_outgoing, incoming: forwarder_incoming },
        connected: connected.clone(),
    };
    let config = RelayConfig::load(&own_relay.get_config_path(root))?;
    let forwarder = Mutex::new(Some(Box::new(forwarder)));
    let environment = Environment {
        build_member: Arc::new(move |_, _| {
            forwarder.lock().unwrap().take().expect("there is one cascade")
        }),
        ..Environment::new(&config)
    };
    let relay = Relay::start(environment, config).await?;
    tokio::spawn(relay.run_until(std::future::pending()));
    connected.notified().await;
    Ok(Link { outgoing, incoming })
}
