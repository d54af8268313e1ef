//! Refuses health checks before the costly part of the TLS handshake.
//!
//! A refused source asks f+1 members. With a key exchange and a signature for each, refusals would
//! take the CPU time that an overloaded entry needs for mixing.

use std::sync::Arc;

use qmix_client::tls::HEALTH_CHECK_PROTOCOL;
use rustls::server::{ClientHello, ResolvesServerCert};
use rustls::sign::{CertifiedKey, SingleCertAndKey};

/// Without a certificate, rustls answers the client's first message with the alert `access_denied`.
#[derive(derive_more::Debug)]
pub struct OverloadResolver<F> {
    pub certificate: Arc<SingleCertAndKey>,
    #[debug(skip)]
    pub is_overloaded: F,
}

impl<F: Fn() -> bool + Send + Sync> ResolvesServerCert for OverloadResolver<F> {
    fn resolve(&self, hello: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        let is_health_check =
            hello.alpn().is_some_and(|mut names| names.any(|name| name == HEALTH_CHECK_PROTOCOL));
        if is_health_check && (self.is_overloaded)() {
            None
        } else {
            self.certificate.resolve(hello)
        }
    }
}
