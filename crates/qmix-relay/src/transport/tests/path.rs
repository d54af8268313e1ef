//! Both ends of a connection, between which the emulator carries datagrams in memory.

use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use qmix_crypto::IdentitySecret;
use qmix_netem::{Emulator, LinkSettings};
use quinn::Connection;
use tokio::time::{Instant, sleep};

use crate::metrics::Metrics;
use crate::net::memory_socket::{ADDRESS, MemorySocket, Wire};
use crate::net::parity::ParityReceiver;
use crate::net::tls::TlsIdentity;
use crate::runtime::byte_rate_limit::ByteRateLimit;
use crate::runtime::scope::Scope;
use crate::transport::backlog::Backlog;
use crate::transport::endpoint::{Connector, OutgoingConnection, PeerPort};
use crate::uplink::Uplink;

const BANDWIDTH_MBIT: NonZeroU32 = NonZeroU32::new(1000).unwrap();
/// The bytes per second at which the connection starts.
pub const INITIAL_RATE: f64 = 40e6;
const MESSAGE_BYTES: usize = 250_000;

pub struct Path {
    pub sender: Arc<OutgoingConnection>,
    pub receiver: Connection,
    /// Toward the receiver, and toward the sender.
    pub wires: [Arc<Wire>; 2],
    pub metrics: Arc<Metrics>,
}

/// Returns the settings of a path with an MTU of 1,500.
pub fn build_settings(delay_ms: u32) -> LinkSettings {
    let delay_ms = [("receiver".into(), delay_ms)].into();
    LinkSettings { delay_ms, mtu: Some(1500), ..Default::default() }
}

impl Path {
    /// Returns once the connection has found its MTU.
    pub async fn connect(settings: LinkSettings) -> Self {
        let (scope, identity) = (Scope::create_root(), IdentitySecret::from_seed([1; 32]));
        let tls = TlsIdentity::new(&identity).unwrap();
        let (data, acknowledgements) = <(Arc<Wire>, Arc<Wire>)>::default();
        let wires = [data.clone(), acknowledgements.clone()];
        let parity = Arc::<ParityReceiver>::default();
        let socket = MemorySocket { incoming: data.clone(), outgoing: acknowledgements.clone() };
        let socket = parity.clone().wrap_socket(Arc::new(socket));
        let port = PeerPort::new(scope.clone(), socket, &tls, &identity).unwrap();
        let connector = Connector {
            uplink: Uplink::start(&scope, BANDWIDTH_MBIT),
            scope,
            metrics: Arc::default(),
            backlog: Arc::new(Backlog::new(Arc::default())),
            initial_rate: INITIAL_RATE,
            parity_limit: ByteRateLimit::new(INITIAL_RATE, Duration::from_secs(1)).into(),
        };
        let socket = Arc::new(MemorySocket { incoming: acknowledgements, outgoing: data });
        let socket = Emulator::new(settings).with_seed(1).wrap_socket(socket, Some("receiver"));
        let (sender, receiver) = tokio::join!(
            connector.connect(socket, tls.build_peer_client_config(tls.signing_key), ADDRESS),
            async { port.endpoint.accept().await.unwrap().await.unwrap() }
        );
        let path =
            Self { sender: sender.unwrap().into(), receiver, wires, metrics: connector.metrics };
        path.receiver.set_receive_window((27u32 << 20).into());
        path.receiver.set_max_concurrent_uni_streams(2048u32.into());
        let (sender, receiver) = (path.sender.clone(), path.receiver.clone());
        tokio::spawn(async move { parity.repair_connection(&receiver, INITIAL_RATE).await });
        tokio::spawn(async move { sender.parity.protect_connection(&sender).await });
        sleep(Duration::from_secs(60)).await;
        path
    }

    /// Returns the time until all of the burst has arrived, after the path has become idle again.
    pub async fn send_burst(&self, megabytes: usize) -> Duration {
        let (start, message_count) = (Instant::now(), megabytes * 1_000_000 / MESSAGE_BYTES);
        let send = async {
            for _ in 0..message_count {
                let mut stream = self.sender.open_uni().await.unwrap();
                stream.write_chunk(Bytes::from_static(&[7; MESSAGE_BYTES])).await.unwrap();
            }
        };
        let receive = async {
            for _ in 0..message_count {
                let mut stream = self.receiver.accept_uni().await.unwrap();
                assert_eq!(stream.read_to_end(MESSAGE_BYTES).await.unwrap().len(), MESSAGE_BYTES);
            }
        };
        tokio::join!(send, receive);
        let duration = start.elapsed();
        sleep(Duration::from_secs(2)).await;
        duration
    }

    pub async fn send_bursts(&self, burst_count: usize, megabytes: usize) -> Vec<Duration> {
        let mut durations = Vec::new();
        for _ in 0..burst_count {
            durations.push(self.send_burst(megabytes).await);
        }
        durations
    }

    pub fn count_retransmissions(&self) -> u64 {
        self.sender.stats().path.lost_packets
    }
}
