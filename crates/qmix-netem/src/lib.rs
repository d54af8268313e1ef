//! Delays, reorders, drops and limits the UDP datagrams of one relay, so that a development network on one
//! machine behaves like a wide-area network. The relay's congestion control sees the emulated path.

mod loss;
mod path;
mod queue;
mod socket;

use std::collections::BTreeMap;
use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use quinn::AsyncUdpSocket;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use serde::{Deserialize, Serialize};

use loss::RandomLoss;
pub use path::Bottleneck;
use path::Path;
use socket::EmulatedSocket;

const DEFAULT_QUEUE_MS: u32 = 500;

/// The links of one relay. The default changes nothing.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct LinkSettings {
    /// Upper bound of a random addition to each delay. It reorders nothing.
    pub jitter_ms: u32,
    /// Cap on the relay's traffic with all other relays, in each direction.
    pub bandwidth_mbit: Option<NonZeroU32>,
    /// The cap drops the datagrams that would wait longer in its queue. The default is 500.
    pub queue_ms: Option<u32>,
    /// The largest IP packet. A larger one is dropped, as on a path that does not fragment.
    pub mtu: Option<u16>,
    /// The share of datagrams that are lost, in each direction of each connection.
    pub loss_percent: f64,
    /// The number of consecutive datagrams that are lost together. The default is 1.
    pub loss_burst_count: Option<NonZeroU32>,
    /// The share of datagrams that are late, in each direction of each connection. Others overtake them.
    pub reorder_percent: f64,
    /// Upper bound of the random time by which each of those is late.
    pub reorder_delay_ms: u32,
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
    uplink: Arc<Bottleneck>,
    downlink: Arc<Bottleneck>,
    filter: Arc<Filter>,
    /// Seeds each path.
    rng: Mutex<SmallRng>,
}

impl Emulator {
    pub fn new(settings: LinkSettings) -> Self {
        let max_delay = Duration::from_millis(settings.queue_ms.unwrap_or(DEFAULT_QUEUE_MS).into());
        let build_bottleneck = || Arc::new(Bottleneck::new(settings.bandwidth_mbit, max_delay));
        let (uplink, downlink) = (build_bottleneck(), build_bottleneck());
        let rng = SmallRng::from_os_rng().into();
        Self { settings, uplink, downlink, filter: Arc::new(|_| true), rng }
    }

    /// Makes the random choices repeatable.
    pub fn with_seed(self, seed: u64) -> Self {
        Self { rng: SmallRng::seed_from_u64(seed).into(), ..self }
    }

    pub fn get_downlink(&self) -> Arc<Bottleneck> {
        self.downlink.clone()
    }

    /// Drops the datagrams for which `filter` returns `false`.
    pub fn with_filter(self, filter: impl Fn(Direction) -> bool + Send + Sync + 'static) -> Self {
        Self { filter: Arc::new(filter), ..self }
    }

    /// Wraps the socket of the connection to `peer_name`, or else the listening socket. The former
    /// applies the delay, loss, order and MTU of both directions, because only it knows the peer.
    pub fn wrap_socket(
        &self,
        socket: Arc<dyn AsyncUdpSocket>,
        peer_name: Option<&str>,
    ) -> Arc<dyn AsyncUdpSocket> {
        let build_path = |bottleneck: Option<&Arc<Bottleneck>>, direction| {
            let filter = self.filter.clone();
            Path::new(
                bottleneck.cloned(),
                Box::new(move || filter(direction)),
                self.rng.lock().random(),
            )
        };
        let [send_path, receive_path] = match peer_name {
            None => [None, Some(&self.downlink)].map(|cap| build_path(cap, Direction::Inbound)),
            Some(name) => [Some(&self.uplink), None]
                .map(|cap| self.apply_link_settings(build_path(cap, Direction::Outbound), name)),
        };
        Arc::new(EmulatedSocket::new(socket, send_path, receive_path))
    }

    fn apply_link_settings(&self, path: Path, peer_name: &str) -> Path {
        let LinkSettings { jitter_ms, mtu, loss_percent, loss_burst_count, .. } = self.settings;
        let delay_ms = self.settings.delay_ms.get(peer_name).copied().unwrap_or(0);
        let burst_count = loss_burst_count.unwrap_or(NonZeroU32::MIN);
        Path {
            delay: Duration::from_millis(delay_ms.into()),
            jitter: Duration::from_millis(jitter_ms.into()),
            mtu,
            loss: (loss_percent > 0.0).then(|| RandomLoss::new(loss_percent / 100.0, burst_count)),
            reorder_fraction: self.settings.reorder_percent / 100.0,
            reorder_delay: Duration::from_millis(self.settings.reorder_delay_ms.into()),
            ..path
        }
    }
}
