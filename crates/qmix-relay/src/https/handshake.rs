//! The TLS handshake of the HTTPS port, which also answers a source's health check.
//!
//! The answer follows the server's first flight, so it costs the source no round trip. An overloaded
//! relay refuses before the key exchange and the signature, because it needs that CPU time for mixing.

use std::io::Write;
use std::sync::Arc;

use axum::Router;
use axum::body::{Body, to_bytes};
use axum::http::Request;
use qmix_client::tls::{HTTP_PROTOCOL, is_health_check};
use rustls::ServerConfig;
use rustls::server::Acceptor;
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio_rustls::LazyConfigAcceptor;
use tokio_rustls::server::TlsStream;
use tower::ServiceExt;

use super::gateway::HEALTH_LIST_PATH;

/// The TLS record of the fatal alert `access_denied`.
const ACCESS_DENIED_RECORD: &[u8] = &[21, 3, 3, 0, 2, 2, 49];

pub struct PublicAcceptor {
    config: Arc<ServerConfig>,
    /// Selects an ALPN name, which tells the source that the answer follows.
    health_check_config: Arc<ServerConfig>,
    is_overloaded: Box<dyn Fn() -> bool + Send + Sync>,
}

impl PublicAcceptor {
    pub fn new(config: ServerConfig, is_overloaded: Box<dyn Fn() -> bool + Send + Sync>) -> Self {
        let mut health_check_config = config.clone();
        health_check_config.alpn_protocols = vec![HTTP_PROTOCOL.into()];
        health_check_config.send_half_rtt_data = true;
        Self {
            config: config.into(),
            health_check_config: health_check_config.into(),
            is_overloaded,
        }
    }

    /// Returns `None` if the handshake fails or is refused.
    pub async fn accept(&self, stream: TcpStream, router: &Router) -> Option<TlsStream<TcpStream>> {
        let mut handshake = LazyConfigAcceptor::new(Acceptor::default(), stream).await.ok()?;
        let (mut config, mut answer) = (&self.config, Vec::new());
        if is_health_check(&handshake.client_hello()) {
            if (self.is_overloaded)() {
                handshake.io.write_all(ACCESS_DENIED_RECORD).await.ok();
                return None;
            }
            (config, answer) = (&self.health_check_config, build_health_answer(router).await?);
        }
        let write_answer = move |connection: &mut rustls::ServerConnection| {
            // The answer fits the connection's buffer of 64 KiB.
            connection.writer().write_all(&answer).ok();
        };
        handshake.into_stream_with(config.clone(), write_answer).await.ok()
    }
}

/// Returns the body of [`HEALTH_LIST_PATH`] after its 16-bit length.
async fn build_health_answer(router: &Router) -> Option<Vec<u8>> {
    let request = Request::get(HEALTH_LIST_PATH).body(Body::empty()).ok()?;
    let Ok(response) = router.clone().oneshot(request).await;
    let body = to_bytes(response.into_body(), u16::MAX.into()).await.ok()?;
    Some([&(body.len() as u16).to_le_bytes()[..], &body].concat())
}
