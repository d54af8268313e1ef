//! The TLS handshake of the HTTPS port, which also answers a source's health check.
//!
//! The answer follows the server's first flight, so it costs the source no round trip. An overloaded
//! relay refuses before the key exchange and the signature, because it needs that CPU time for mixing.

use std::io::Write;
use std::net::SocketAddr;
use std::sync::Arc;

use futures_util::future::BoxFuture;
use qmix_client::connection::{HealthList, HealthQuery};
use qmix_client::tls::{HTTP_PROTOCOL, parse_health_query};
use rustls::ServerConfig;
use rustls::server::Acceptor;
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio_rustls::LazyConfigAcceptor;
use tokio_rustls::server::TlsStream;

use crate::net::tls::TlsIdentity;

/// The TLS record of the fatal alert `access_denied`.
const ACCESS_DENIED_RECORD: &[u8] = &[21, 3, 3, 0, 2, 2, 49];

/// The answer to a health check, or `None` to refuse the handshake because of an overload.
pub type HealthAnswer = BoxFuture<'static, Option<HealthList>>;

pub struct PublicAcceptor {
    config: Arc<ServerConfig>,
    /// Selects an ALPN name, which tells the source that the answer follows.
    health_check_config: Arc<ServerConfig>,
    check_health: Box<dyn Fn(SocketAddr, HealthQuery) -> HealthAnswer + Send + Sync>,
}

impl PublicAcceptor {
    /// `check_health` receives the client's address.
    pub fn new(
        identity: &TlsIdentity,
        check_health: impl Fn(SocketAddr, HealthQuery) -> HealthAnswer + Send + Sync + 'static,
    ) -> Self {
        let config = identity.build_public_server_config();
        let mut health_check_config = config.clone();
        health_check_config.alpn_protocols = vec![HTTP_PROTOCOL.into()];
        health_check_config.send_half_rtt_data = true;
        Self {
            config: config.into(),
            health_check_config: health_check_config.into(),
            check_health: Box::new(check_health),
        }
    }

    /// Returns `None` if the handshake fails or is refused.
    pub async fn accept(
        &self,
        stream: TcpStream,
        address: SocketAddr,
    ) -> Option<TlsStream<TcpStream>> {
        let mut handshake = LazyConfigAcceptor::new(Acceptor::default(), stream).await.ok()?;
        let (mut config, mut answer) = (&self.config, Vec::new());
        if let Some(query) = parse_health_query(&handshake.client_hello()) {
            let Some(health_list) = (self.check_health)(address, query).await else {
                handshake.io.write_all(ACCESS_DENIED_RECORD).await.ok();
                return None;
            };
            let body = health_list.encode();
            let length = u16::try_from(body.len()).ok()?.to_le_bytes();
            (config, answer) = (&self.health_check_config, [&length[..], &body].concat());
        }
        let write_answer = move |connection: &mut rustls::ServerConnection| {
            // The answer fits the connection's buffer of 64 KiB.
            connection.writer().write_all(&answer).ok();
        };
        handshake.into_stream_with(config.clone(), write_answer).await.ok()
    }
}

#[cfg(test)]
impl PublicAcceptor {
    /// For a server that is in no entry group.
    pub fn without_health(secret: &qmix_crypto::IdentitySecret) -> Self {
        Self::new(&TlsIdentity::new(secret).unwrap(), |_, _| {
            Box::pin(async { Some(HealthList::default()) })
        })
    }
}
