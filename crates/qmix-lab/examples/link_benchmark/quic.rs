//! A link over one QUIC connection with large windows, and one stream for each message.

use std::net::{Ipv4Addr, UdpSocket};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use qmix_client::tls::build_client_config;
use qmix_crypto::IdentitySecret;
use qmix_protocol::Message;
use qmix_protocol::context::encode;
use qmix_protocol::message::MAX_BULK_MESSAGE_BYTES;
use quinn::congestion::BbrConfig;
use quinn::crypto::rustls::QuicClientConfig;
use quinn::rustls::pki_types::PrivatePkcs8KeyDer;
use quinn::{ClientConfig, Connection, Endpoint, ServerConfig, TransportConfig};
use tokio::sync::mpsc;

use crate::{Arguments, Link, Protocol, Role};

const WINDOW_BYTES: u32 = 256 << 20;
/// The kernel lowers this to `net.core.rmem_max` and `net.core.wmem_max`.
const SOCKET_BUFFER_BYTES: usize = 16 << 20;

pub async fn open_link(arguments: &Arguments) -> Result<Link> {
    let connection = open_connection(arguments).await?;
    let (outgoing, mut to_send) = mpsc::unbounded_channel::<Message>();
    let (received, incoming) = mpsc::unbounded_channel();
    let sender = connection.clone();
    tokio::spawn(async move {
        while let Some(message) = to_send.recv().await {
            sender.open_uni().await?.write_chunk(encode(&message).into()).await?;
        }
        anyhow::Ok(())
    });
    tokio::spawn(async move {
        while let Ok(mut stream) = connection.accept_uni().await {
            let received = received.clone();
            tokio::spawn(async move {
                let frame = stream.read_to_end(MAX_BULK_MESSAGE_BYTES).await?;
                anyhow::Ok(received.send(borsh::from_slice(&frame)?)?)
            });
        }
    });
    Ok(Link { outgoing, incoming })
}

async fn open_connection(arguments: &Arguments) -> Result<Connection> {
    let mut transport = TransportConfig::default();
    transport
        .send_window(WINDOW_BYTES.into())
        .stream_receive_window((MAX_BULK_MESSAGE_BYTES as u32).into())
        .max_concurrent_uni_streams(2048u32.into())
        .send_fairness(false)
        .keep_alive_interval(Some(Duration::from_secs(2)));
    if arguments.protocol == Protocol::QuicBbr {
        transport.congestion_controller_factory(Arc::new(BbrConfig::default()));
    }
    let is_receiver = arguments.role == Role::Receiver;
    let socket =
        UdpSocket::bind((Ipv4Addr::UNSPECIFIED, arguments.port + u16::from(!is_receiver)))?;
    socket2::SockRef::from(&socket).set_recv_buffer_size(SOCKET_BUFFER_BYTES)?;
    socket2::SockRef::from(&socket).set_send_buffer_size(SOCKET_BUFFER_BYTES)?;
    let endpoint = Endpoint::new(Default::default(), None, socket, Arc::new(quinn::TokioRuntime))?;
    let identity = IdentitySecret::from_seed([0; 32]);
    if is_receiver {
        let key = PrivatePkcs8KeyDer::from(identity.to_pkcs8_der());
        let key_pair = rcgen::KeyPair::try_from(&key)?;
        let certificate = rcgen::CertificateParams::default().self_signed(&key_pair)?;
        let mut config = ServerConfig::with_single_cert(vec![certificate.into()], key.into())?;
        config.transport_config(transport.into());
        endpoint.set_server_config(Some(config));
        return Ok(endpoint.accept().await.context("the endpoint is closed")?.await?);
    }
    let tls_config = build_client_config(identity.get_public().signing_key);
    let mut config = ClientConfig::new(Arc::new(QuicClientConfig::try_from(tls_config)?));
    config.transport_config(transport.into());
    let address = (arguments.receiver_ip, arguments.port).into();
    Ok(endpoint.connect_with(config, address, "qmix.invalid")?.await?)
}
