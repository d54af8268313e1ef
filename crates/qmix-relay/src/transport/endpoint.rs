//! The QUIC endpoints of links, and their settings.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use aws_lc_rs::hmac;
use qmix_crypto::{IdentitySecret, hash_bytes};
use quinn::crypto::rustls::{QuicClientConfig, QuicServerConfig};
use quinn::{
    AckFrequencyConfig, AsyncUdpSocket, ClientConfig, Endpoint, EndpointConfig, MtuDiscoveryConfig,
    ServerConfig, TransportConfig,
};
use quinn_proto::RandomConnectionIdGenerator;
use tokio_util::task::AbortOnDropHandle;

use super::Link;
use super::backlog::Backlog;
use super::budget::MAX_WINDOW_BYTES;
use super::congestion::{MAX_ACKNOWLEDGEMENT_DELAY, PACING_INTERVAL, RateController};
use super::connection::{EndpointRuntime, OwnedConnection};
use super::wire::Class;
use crate::metrics::Metrics;
use crate::net::batching::BatchingSocket;
use crate::net::parity::{self, LossMonitor, ParitySender, SentBytes};
use crate::net::tls::TlsIdentity;
use crate::net::udp::{MAX_PAYLOAD_BYTES, build_layered_socket, enlarge_receive_buffers};
use crate::runtime::byte_rate_limit::ByteRateLimit;
use crate::runtime::scope::Scope;
use crate::services::Services;
use crate::uplink::{Uplink, pace_socket};

/// What a connection may send before it is known to come from a peer.
const INITIAL_WINDOW_BYTES: u32 = 1 << 10;
const IDLE_TIMEOUT_MS: u32 = 8000;
const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(1);
/// Heavy loss resembles a path that has stopped carrying large datagrams, so they are soon tried again.
const MTU_RETRY_DELAY: Duration = Duration::from_secs(1);
/// Acknowledging every second datagram, as is the default, would cost CPU time and gain nothing.
const DATAGRAMS_PER_ACKNOWLEDGEMENT: u32 = 256;
/// The memory for loss reports, which are QUIC datagrams, at each end.
const REPORT_BUFFER_BYTES: usize = 1 << 10;

fn build_transport_config() -> TransportConfig {
    let mut mtu_discovery = MtuDiscoveryConfig::default();
    mtu_discovery
        .upper_bound(MAX_PAYLOAD_BYTES - parity::OVERHEAD_BYTES)
        .black_hole_cooldown(MTU_RETRY_DELAY);
    let mut acknowledgements = AckFrequencyConfig::default();
    acknowledgements
        .ack_eliciting_threshold(DATAGRAMS_PER_ACKNOWLEDGEMENT.into())
        .max_ack_delay(Some(MAX_ACKNOWLEDGEMENT_DELAY));
    let mut config = TransportConfig::default();
    config
        .max_concurrent_bidi_streams(1u32.into())
        .max_concurrent_uni_streams(0u32.into())
        // With `None`, quinn would not send datagrams either.
        .datagram_receive_buffer_size(Some(0))
        .receive_window(INITIAL_WINDOW_BYTES.into())
        .stream_receive_window((2 * Class::Bulk.get_max_message_bytes() as u32).into())
        .send_window(MAX_WINDOW_BYTES.into())
        .send_fairness(false)
        .max_idle_timeout(Some(quinn::VarInt::from_u32(IDLE_TIMEOUT_MS).into()))
        .mtu_discovery_config(Some(mtu_discovery))
        .ack_frequency_config(Some(acknowledgements));
    config
}

/// The endpoint on which a relay accepts connections.
#[derive(Clone)]
pub struct PeerPort {
    pub endpoint: Endpoint,
    pub(super) runtime: Arc<EndpointRuntime>,
}

/// Opens the peer port. It is released when `scope` stops.
pub fn open_peer_port(
    scope: &Scope,
    services: &Services,
    identity: &IdentitySecret,
    address: SocketAddr,
) -> anyhow::Result<PeerPort> {
    let _guard = services.link_threads.inbound.enter();
    let socket = services.parity.clone().wrap_socket((services.bind_socket)(address, None)?);
    PeerPort::new(
        scope.with_runtime(&services.link_threads.inbound),
        socket,
        &services.tls,
        identity,
    )
}

impl PeerPort {
    pub(super) fn new(
        scope: Scope,
        socket: Arc<dyn AsyncUdpSocket>,
        tls: &TlsIdentity,
        identity: &IdentitySecret,
    ) -> anyhow::Result<Self> {
        let tls_config = QuicServerConfig::try_from(tls.build_peer_server_config())?;
        let mut transport = build_transport_config();
        transport.mtu_discovery_config(None).datagram_send_buffer_size(REPORT_BUFFER_BYTES);
        let mut server_config = ServerConfig::with_crypto(Arc::new(tls_config));
        server_config.transport_config(transport.into()).migration(false);
        // With this key, a restarted relay ends its old connections without a timeout at the peers.
        let reset_key = hash_bytes("qmix v1 stateless reset", identity.expose_seed());
        let mut config =
            EndpointConfig::new(Arc::new(hmac::Key::new(hmac::HMAC_SHA256, &reset_key.0)));
        config.cid_generator(|| Box::new(RandomConnectionIdGenerator::default()));
        // The fixed bit distinguishes QUIC's datagrams from parity frames.
        config.grease_quic_bit(false);
        let config = enlarge_receive_buffers(config);
        let runtime = EndpointRuntime::new(scope);
        let endpoint = Endpoint::new_with_abstract_socket(
            config,
            Some(server_config),
            socket,
            runtime.clone(),
        )?;
        Ok(Self { endpoint, runtime })
    }
}

#[derive(derive_more::Deref)]
pub(super) struct OutgoingConnection {
    #[deref]
    connection: OwnedConnection,
    pub parity: Arc<ParitySender>,
    _flusher: AbortOnDropHandle<()>,
}

impl Link {
    /// Each connection has its own socket, of the family of `address`.
    pub(super) async fn connect_to(
        &self,
        address: SocketAddr,
    ) -> anyhow::Result<OutgoingConnection> {
        let local_ip: IpAddr = match address {
            SocketAddr::V4(_) => Ipv4Addr::UNSPECIFIED.into(),
            SocketAddr::V6(_) => Ipv6Addr::UNSPECIFIED.into(),
        };
        let socket = (self.services.bind_socket)((local_ip, 0).into(), Some(&self.name))?;
        let tls_config = self.services.tls.build_peer_client_config(self.signing_key);
        self.connector.connect(socket, tls_config, address).await
    }
}

/// What the successive connections to one peer share.
pub(super) struct Connector {
    pub scope: Scope,
    pub uplink: Arc<Uplink>,
    pub metrics: Arc<Metrics>,
    pub backlog: Arc<Backlog>,
    /// The bytes per second at which each connection starts.
    pub initial_rate: f64,
    pub parity_limit: Arc<ByteRateLimit>,
}

impl Connector {
    pub async fn connect(
        &self,
        socket: Arc<dyn AsyncUdpSocket>,
        tls_config: rustls::ClientConfig,
        address: SocketAddr,
    ) -> anyhow::Result<OutgoingConnection> {
        let monitor = Arc::<LossMonitor>::default();
        let (backlog, max_rate) = (self.backlog.clone(), self.uplink.max_rate);
        let controller = RateController::new(backlog, monitor.clone(), self.initial_rate, max_rate);
        let pacing_limit = controller.pacing_limit.clone();
        let mut transport = build_transport_config();
        transport.congestion_controller_factory(Arc::new(controller));
        transport.datagram_receive_buffer_size(Some(REPORT_BUFFER_BYTES));
        transport.keep_alive_interval(Some(KEEP_ALIVE_INTERVAL));
        let mut config = ClientConfig::new(Arc::new(QuicClientConfig::try_from(tls_config)?));
        config.transport_config(transport.into());
        let batching = Arc::new(BatchingSocket::new(socket));
        let flusher =
            AbortOnDropHandle::new(self.scope.spawn_task(batching.clone().flush_batches()));
        let socket = self.uplink.wrap_peer_socket(build_layered_socket(batching));
        let runtime = EndpointRuntime::new(self.scope.clone());
        let parity = Arc::new(self.build_parity_sender(socket, monitor));
        let socket =
            pace_socket(build_layered_socket(parity.clone()), pacing_limit, PACING_INTERVAL);
        let endpoint_config = enlarge_receive_buffers(EndpointConfig::default());
        let endpoint =
            Endpoint::new_with_abstract_socket(endpoint_config, None, socket, runtime.clone())?;
        let server_name = qmix_client::tls::get_server_name();
        let connect = || endpoint.connect_with(config, address, &server_name.to_str());
        let connection = runtime.start_connection(connect)?.await?;
        Ok(OutgoingConnection { connection, parity, _flusher: flusher })
    }

    fn build_parity_sender(
        &self,
        socket: Arc<dyn AsyncUdpSocket>,
        monitor: Arc<LossMonitor>,
    ) -> ParitySender {
        let (metrics, uplink) = (self.metrics.clone(), self.uplink.clone());
        let record_bytes = move |SentBytes { quic_bytes, parity_bytes }| {
            metrics.quic_bytes.inc_by(quic_bytes as u64);
            if parity_bytes > 0 {
                metrics.parity_bytes.inc_by(parity_bytes as u64);
                uplink.charge_bytes(parity_bytes);
            }
        };
        ParitySender::new(socket, monitor, self.parity_limit.clone(), record_bytes)
    }
}
