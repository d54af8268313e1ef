//! Measures the CPU time and memory that one source's HTTPS connection costs a relay.
//!
//! The relay is real, and its member is replaced by one that holds each packet's request for as
//! long as a receipt takes. Each client makes the requests of a real source.
//!
//! ```text
//! cargo run --release --example gateway_benchmark -- --rate 3000 --hold-ms 3000
//! ```

use std::collections::VecDeque;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use bytes::Bytes;
use clap::Parser;
use procfs::process::Process;
use qmix::devnet::NetworkSpec;
use qmix_client::connection::Connection;
use qmix_crypto::packet::{BODY_BYTES, sign_packet};
use qmix_crypto::{BlsSignature, LayerPublicKey, SealContext};
use qmix_protocol::api::{EpochKeys, MemberStatus, Response, SubmitResponse};
use qmix_protocol::certificate::EpochKeysStatement;
use qmix_protocol::committee::{Certificate, MultiSignature};
use qmix_protocol::directory::RelayDescriptor;
use qmix_protocol::driver::{RequestId, StateMachine};
use qmix_protocol::packet_format::DirectorySummary;
use qmix_protocol::{Action, Epoch, Input, MemberSet, Time};
use qmix_relay::{Environment, RelayConfig};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};

/// Receipts leave in groups, one for each block.
const BLOCK_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Clone, Parser)]
struct Arguments {
    /// New connections per second
    #[arg(long, default_value_t = 3000)]
    rate: u32,
    #[arg(long, default_value_t = 3000)]
    hold_ms: u64,
    #[arg(long, default_value_t = 10)]
    seconds: u32,
    /// Runs the relay instead of the clients
    #[arg(long, hide = true)]
    relay_config: Option<PathBuf>,
}

struct HoldingMember {
    hold_duration: Duration,
    requests: VecDeque<(Time, RequestId)>,
    next_block_time: Time,
    status: MemberStatus,
}

impl StateMachine for HoldingMember {
    fn handle_input(&mut self, now: Time, input: Input) {
        if let Input::Request { id, .. } = input {
            self.requests.push_back((now + self.hold_duration, id));
        }
    }

    fn poll_actions(&mut self, now: Time) -> (Vec<Action>, Time) {
        let mut actions = Vec::new();
        if now >= self.next_block_time {
            self.next_block_time = now + BLOCK_INTERVAL;
            while let Some((_, id)) = self.requests.pop_front_if(|(time, _)| *time <= now) {
                let response = Response::Submit(SubmitResponse::EpochClosed);
                actions.push(Action::Respond { id, response });
            }
        }
        (actions, self.next_block_time)
    }

    fn get_status(&self, _now: Time) -> MemberStatus {
        self.status.clone()
    }
}

impl Arguments {
    fn build_member(&self) -> Box<dyn StateMachine> {
        let (epoch, layer_keys) = (Epoch(0), vec![LayerPublicKey([0; 32]); 21]);
        let directory = DirectorySummary { version: 1, bucket_count: Some(1) };
        let statement = EpochKeysStatement { epoch, directory, layer_keys };
        let signature = MultiSignature { signers: MemberSet(0), signature: BlsSignature([0; 48]) };
        let keys = EpochKeys { certificates: vec![Certificate { statement, signature }; 3] };
        let epoch_keys = [(epoch, Arc::new(keys))].into();
        Box::new(HoldingMember {
            hold_duration: Duration::from_millis(self.hold_ms),
            requests: VecDeque::new(),
            next_block_time: Time::default(),
            status: MemberStatus {
                submission_epoch: Some(epoch),
                epoch_keys,
                ..Default::default()
            },
        })
    }
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    match &arguments.relay_config {
        Some(path) => {
            let config = RelayConfig::load(path)?;
            let environment = Environment {
                build_member: Arc::new(move |_, _| arguments.build_member()),
                ..Environment::new(&config)
            };
            qmix_relay::run_relay(environment, config)
        }
        None => run_clients(arguments),
    }
}

async fn submit_packet(relay: Arc<RelayDescriptor>, packet: Bytes) -> Result<()> {
    let mut connection = Connection::open_for_health_check(&relay, None).await?;
    connection.post("/v1/cascades/0/epochs/0/packets", packet, 1 << 16).await?;
    Ok(())
}

#[tokio::main(worker_threads = 4)]
async fn run_clients(Arguments { rate, hold_ms, seconds, .. }: Arguments) -> Result<()> {
    qmix::devnet::process::raise_open_file_limit();
    let (spec, root) = (NetworkSpec::generate_default(), tempfile::tempdir()?);
    let (addresses, relay) =
        (spec.assign_loopback_addresses(spec.reserve_ports()?), spec.list_relays()[0]);
    spec.write_files(root.path(), &addresses, &[relay])?;
    let child = tokio::process::Command::new(std::env::current_exe()?)
        .args(["--hold-ms", &hold_ms.to_string(), "--relay-config"])
        .arg(relay.get_config_path(root.path()))
        .kill_on_drop(true)
        .spawn()?;
    let process = Process::new(child.id().expect("the child is running") as i32)?;
    let directory = spec.build_directory(&addresses);
    let context = SealContext { network: directory.network, cascade: 0, epoch: 0 };
    let packet = Bytes::from(sign_packet(&mut rand::rng(), &context, &[0; BODY_BYTES]));
    let descriptor = Arc::new(directory.cascades[0].groups[0][0].clone());
    while Connection::open(&descriptor, None).await.is_err() {
        ensure!(process.is_alive(), "the relay has exited");
        sleep(Duration::from_millis(50)).await;
    }
    let (idle, start, tip_count) = (process.stat()?, Instant::now(), rate * seconds);
    let mut clients = JoinSet::new();
    for index in 0..tip_count {
        sleep_until(start + Duration::from_secs(index.into()) / rate).await;
        clients.spawn(submit_packet(descriptor.clone(), packet.clone()));
    }
    let (connection_count, loaded) = (process.fd_count()?, process.stat()?);
    clients.join_all().await.into_iter().collect::<Result<()>>()?;
    let finished = process.stat()?;
    let to_microseconds =
        |ticks| ticks * 1_000_000 / procfs::ticks_per_second() / u64::from(tip_count);
    println!(
        "per connection: {} us user, {} us system, {} bytes resident with {connection_count} open",
        to_microseconds(finished.utime - idle.utime),
        to_microseconds(finished.stime - idle.stime),
        (loaded.rss - idle.rss) * procfs::page_size() / connection_count as u64,
    );
    Ok(())
}
