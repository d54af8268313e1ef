//! An HTTPS server with a relay's identity.

use std::io::Write;
use std::sync::Arc;

use axum::Router;
use hyper_util::rt::{TokioExecutor, TokioIo};
use hyper_util::server::conn::auto::Builder;
use hyper_util::service::TowerToHyperService;
use qmix_client::connection::{HealthList, HealthQuery};
use qmix_client::tls::{HTTP_PROTOCOL, get_provider, parse_health_query};
use qmix_crypto::IdentitySecret;
use rustls::ServerConfig;
use rustls::pki_types::PrivatePkcs8KeyDer;
use rustls::server::Acceptor;
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio_rustls::LazyConfigAcceptor;

const ACCESS_DENIED_RECORD: &[u8] = &[21, 3, 3, 0, 2, 2, 49];

pub struct HttpsServer {
    config: Arc<ServerConfig>,
    router: Router,
}

impl HttpsServer {
    pub fn new(secret: &IdentitySecret, router: Router) -> Self {
        let key = PrivatePkcs8KeyDer::from(secret.to_pkcs8_der());
        let key_pair = rcgen::KeyPair::try_from(&key).unwrap();
        let certificate = rcgen::CertificateParams::default().self_signed(&key_pair).unwrap();
        let builder = ServerConfig::builder_with_provider(get_provider());
        let builder = builder.with_protocol_versions(&[&rustls::version::TLS13]).unwrap();
        let config =
            builder.with_no_client_auth().with_single_cert(vec![certificate.into()], key.into());
        Self { config: Arc::new(config.unwrap()), router }
    }

    pub fn spawn_connection<F: Future<Output = Option<HealthList>> + Send>(
        &self,
        stream: TcpStream,
        refuses_health_checks: bool,
        answer_query: impl FnOnce(HealthQuery) -> F + Send + 'static,
    ) {
        let (mut config, service) =
            (self.config.clone(), TowerToHyperService::new(self.router.clone()));
        tokio::spawn(async move {
            let mut handshake = LazyConfigAcceptor::new(Acceptor::default(), stream).await.ok()?;
            let mut answer = Vec::new();
            if let Some(query) = parse_health_query(&handshake.client_hello()) {
                if refuses_health_checks {
                    return handshake.io.write_all(ACCESS_DENIED_RECORD).await.ok();
                }
                if let Some(body) = answer_query(query).await.map(|list| list.encode()) {
                    let config = Arc::make_mut(&mut config);
                    (config.alpn_protocols, config.send_half_rtt_data) =
                        (vec![HTTP_PROTOCOL.into()], true);
                    answer = [&(body.len() as u16).to_le_bytes()[..], &body].concat();
                }
            }
            let stream =
                handshake.into_stream_with(config, |tls| tls.writer().write_all(&answer).unwrap());
            let stream = TokioIo::new(stream.await.ok()?);
            Builder::new(TokioExecutor::new()).serve_connection(stream, service).await.ok()
        });
    }
}
