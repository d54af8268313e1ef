//! The other end of a relay's link, which a test drives frame by frame.

use std::sync::Arc;

use qmix_crypto::{IdentitySecret, OneTimePublicKey};
use quinn::crypto::rustls::{QuicClientConfig, QuicServerConfig};
use quinn::{
    ClientConfig, Connection, Endpoint, EndpointConfig, RecvStream, SendStream, ServerConfig,
    TokioRuntime,
};
use tokio::io::AsyncReadExt;

use super::fixture::Network;
use crate::net::parity::ParityReceiver;
use crate::net::tls::TlsIdentity;
use crate::net::udp::{bind_socket, enlarge_receive_buffers};

pub struct MockPeer {
    pub connection: Connection,
    /// The two halves of the control stream.
    pub writer: SendStream,
    pub reader: RecvStream,
}

pub fn build_tls_config(network: &Network, identity: &IdentitySecret) -> rustls::ClientConfig {
    let signing_key = network.get_descriptor(0).identity.signing_key;
    TlsIdentity::new(identity).unwrap().build_peer_client_config(signing_key)
}

/// Listens on the peer port of relay 1.
pub fn listen_as(network: &Network, identity: &IdentitySecret) -> Endpoint {
    let config = TlsIdentity::new(identity).unwrap().build_peer_server_config();
    let config = ServerConfig::with_crypto(Arc::new(QuicServerConfig::try_from(config).unwrap()));
    let socket = bind_socket(network.get_descriptor(1).peer_address.parse().unwrap()).unwrap();
    let socket = Arc::<ParityReceiver>::default().wrap_socket(socket);
    let mut endpoint_config = enlarge_receive_buffers(EndpointConfig::default());
    endpoint_config.grease_quic_bit(false);
    Endpoint::new_with_abstract_socket(
        endpoint_config,
        Some(config),
        socket,
        Arc::new(TokioRuntime),
    )
    .unwrap()
}

impl MockPeer {
    /// Connects to relay 0, and returns its first one-time key too. Returns `None` if it refuses.
    pub async fn connect_to_relay(
        network: &Network,
        config: rustls::ClientConfig,
        cascade: u32,
    ) -> Option<(Self, OneTimePublicKey)> {
        Self::connect_with(network, Arc::new(QuicClientConfig::try_from(config).unwrap()), cascade)
            .await
    }

    pub async fn connect_with(
        network: &Network,
        config: Arc<dyn quinn::crypto::ClientConfig>,
        cascade: u32,
    ) -> Option<(Self, OneTimePublicKey)> {
        let config = ClientConfig::new(config);
        let address = network.get_descriptor(0).peer_address.parse().unwrap();
        let endpoint = Endpoint::client(([127, 0, 0, 1], 0).into()).unwrap();
        let connection = endpoint.connect_with(config, address, "relay").unwrap().await.ok()?;
        let (writer, reader) = connection.open_bi().await.ok()?;
        let mut peer = Self { connection, writer, reader };
        peer.writer.write_all(&cascade.to_le_bytes()).await.ok()?;
        peer.read_key().await.map(|key| (peer, key))
    }

    pub async fn accept_relay(endpoint: &Endpoint, key: OneTimePublicKey) -> Self {
        let connection = endpoint.accept().await.unwrap().await.unwrap();
        let (mut writer, mut reader) = connection.accept_bi().await.unwrap();
        assert_eq!(reader.read_u32_le().await.unwrap(), 0);
        writer.write_all(&key.0).await.unwrap();
        Self { connection, writer, reader }
    }

    pub async fn read_key(&mut self) -> Option<OneTimePublicKey> {
        let mut key = [0; 32];
        self.reader.read_exact(&mut key).await.ok().map(|()| OneTimePublicKey(key))
    }

    /// Returns whether the next control frame is sealed, and its body.
    pub async fn read_frame(&mut self) -> (bool, Vec<u8>) {
        let is_sealed = self.reader.read_u8().await.unwrap() == 1;
        let mut body = vec![0; self.reader.read_u32_le().await.unwrap() as usize];
        self.reader.read_exact(&mut body).await.unwrap();
        (is_sealed, body)
    }
}
