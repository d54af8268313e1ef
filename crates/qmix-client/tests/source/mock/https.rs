//! An HTTPS server with a relay's identity.

use axum::Router;
use hyper_util::rt::{TokioExecutor, TokioIo};
use hyper_util::server::conn::auto::Builder;
use hyper_util::service::TowerToHyperService;
use qmix_client::tls::get_provider;
use qmix_crypto::IdentitySecret;
use rustls::ServerConfig;
use rustls::pki_types::PrivatePkcs8KeyDer;
use tokio::net::TcpStream;
use tokio_rustls::TlsAcceptor;

pub struct HttpsServer {
    acceptor: TlsAcceptor,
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
        Self { acceptor: TlsAcceptor::from(std::sync::Arc::new(config.unwrap())), router }
    }

    pub fn spawn_connection(&self, stream: TcpStream) {
        let (handshake, service) =
            (self.acceptor.accept(stream), TowerToHyperService::new(self.router.clone()));
        tokio::spawn(async move {
            let stream = TokioIo::new(handshake.await.ok()?);
            Builder::new(TokioExecutor::new()).serve_connection(stream, service).await.ok()
        });
    }
}
