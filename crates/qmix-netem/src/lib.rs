//! Delays and limits the UDP datagrams of one relay, so that a development network on one machine
//! behaves like a wide-area network. The relay's congestion control sees the emulated path.

mod path;
mod socket;

use std::collections::BTreeMap;
use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::Duration;

use quinn::AsyncUdpSocket;
use serde::{Deserialize, Serialize};

use path::{Bottleneck, Path};
use socket::EmulatedSocket;

/// The links of one relay. The default changes nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct LinkSettings {
    /// Upper bound of a random addition to each delay.
    pub jitter_ms: u32,
    /// Cap on the relay's traffic with all other relays, in each direction.
    pub bandwidth_mbit: Option<NonZeroU32>,
    /// The one-way delay to each relay, by its name in the directory. The default is 0.
    pub delay_ms: BTreeMap<String, u32>,
}

/// Whether a connection carries messages to the relay or from it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    Inbound,
    Outbound,
}

type Filter = dyn Fn(Direction) -> bool + Send + Sync;

pub struct Emulator {
    settings: LinkSettings,
    uplink: Option<Arc<Bottleneck>>,
    downlink: Option<Arc<Bottleneck>>,
    filter: Arc<Filter>,
}

impl Emulator {
    pub fn new(settings: LinkSettings) -> Self {
        let build_bottleneck = || settings.bandwidth_mbit.map(Bottleneck::new).map(Arc::new);
        let (uplink, downlink) = (build_bottleneck(), build_bottleneck());
        Self { settings, uplink, downlink, filter: Arc::new(|_| true) }
    }

    /// Drops the datagrams for which `filter` returns `false`.
    pub fn with_filter(self, filter: impl Fn(Direction) -> bool + Send + Sync + 'static) -> Self {
        Self { filter: Arc::new(filter), ..self }
    }

    pub fn has_bandwidth_cap(&self) -> bool {
        self.uplink.is_some()
    }

    /// Wraps the socket of the connection to `peer_name`, or else the listening socket. The former
    /// applies the delay of both directions, because only it knows the peer.
    pub fn wrap_socket(
        &self,
        socket: Arc<dyn AsyncUdpSocket>,
        peer_name: Option<&str>,
    ) -> Arc<dyn AsyncUdpSocket> {
        let (direction, delay_ms, jitter_ms, bottlenecks) = match peer_name {
            None => (Direction::Inbound, 0, 0, [None, self.downlink.clone()]),
            Some(name) => {
                let delay_ms = self.settings.delay_ms.get(name).copied().unwrap_or(0);
                let bottlenecks = [self.uplink.clone(), None];
                (Direction::Outbound, delay_ms, self.settings.jitter_ms, bottlenecks)
            }
        };
        let [send_path, receive_path] = bottlenecks.map(|bottleneck| {
            let filter = self.filter.clone();
            Path {
                delay: Duration::from_millis(delay_ms.into()),
                jitter: Duration::from_millis(jitter_ms.into()),
                bottleneck,
                is_open: Box::new(move || filter(direction)),
            }
        });
        Arc::new(EmulatedSocket::new(socket, send_path, receive_path))
    }
}
