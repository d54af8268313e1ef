//! TLS 1.3 with certificates pinned to the Ed25519 keys in the directory.
//!
//! No certificate authority, name or validity period is involved. A client sends no server name
//! and resumes no session, so nothing in a handshake links two of its connections.

use std::sync::{Arc, LazyLock};

use qmix_source_core::HealthQuery;
use rustls::client::Resumption;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::CryptoProvider;
#[cfg(not(target_arch = "wasm32"))]
use rustls::crypto::aws_lc_rs::{self as backend, default_provider as build_base_provider};
// AWS-LC does not build for WebAssembly.
#[cfg(target_arch = "wasm32")]
use rustls::crypto::ring as backend;
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::{ClientHello, ParsedCertificate};
use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, Error, PeerIncompatible, SignatureScheme,
};

#[cfg(target_arch = "wasm32")]
use crate::web_provider::build_base_provider;

/// The ALPN name that a relay selects if a health answer follows the handshake.
pub const HTTP_PROTOCOL: &[u8] = b"http/1.1";
/// The DER encoding of an Ed25519 `SubjectPublicKeyInfo` up to the key (RFC 8410).
const ED25519_KEY_INFO_PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";

static PROVIDER: LazyLock<Arc<CryptoProvider>> = LazyLock::new(|| {
    Arc::new(CryptoProvider {
        cipher_suites: vec![
            backend::cipher_suite::TLS13_AES_128_GCM_SHA256,
            backend::cipher_suite::TLS13_CHACHA20_POLY1305_SHA256,
        ],
        kx_groups: vec![backend::kx_group::X25519],
        ..build_base_provider()
    })
});

/// Returns the algorithms of every qmix connection.
pub fn get_provider() -> Arc<CryptoProvider> {
    PROVIDER.clone()
}

/// Returns `None` unless a source asks for a health answer. General HTTPS clients offer the same ALPN
/// names, but more signature schemes.
pub fn parse_health_query(hello: &ClientHello<'_>) -> Option<HealthQuery> {
    HealthQuery::from_protocols(hello.alpn()?)
        .filter(|_| hello.signature_schemes() == [SignatureScheme::ED25519])
}

/// Returns the Ed25519 public key of `certificate`.
pub fn extract_signing_key(certificate: &CertificateDer<'_>) -> Result<[u8; 32], Error> {
    let key_info = ParsedCertificate::try_from(certificate)?.subject_public_key_info();
    let key = key_info.strip_prefix(ED25519_KEY_INFO_PREFIX).and_then(|key| key.try_into().ok());
    key.ok_or(CertificateError::BadEncoding.into())
}

/// Verifies that the peer holds the secret key of `certificate`.
pub fn verify_handshake_signature(
    message: &[u8],
    certificate: &CertificateDer<'_>,
    signature: &DigitallySignedStruct,
) -> Result<HandshakeSignatureValid, Error> {
    let algorithms = &PROVIDER.signature_verification_algorithms;
    rustls::crypto::verify_tls13_signature(message, certificate, signature, algorithms)
}

/// Returns a configuration that accepts only a server with `signing_key`.
pub fn build_client_config(signing_key: [u8; 32]) -> ClientConfig {
    build_relay_config(Some(signing_key))
}

/// Like [`build_client_config`], but accepts any relay if `signing_key` is `None`.
pub fn build_relay_config(signing_key: Option<[u8; 32]>) -> ClientConfig {
    let mut config = ClientConfig::builder_with_provider(get_provider())
        .with_protocol_versions(&[&rustls::version::TLS13])
        .expect("the provider has TLS 1.3 cipher suites")
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(PinnedVerifier { signing_key }))
        .with_no_client_auth();
    config.resumption = Resumption::disabled();
    config.enable_sni = false;
    config
}

/// Returns the name that rustls requires for a connection. It is neither sent nor verified.
pub fn get_server_name() -> ServerName<'static> {
    ServerName::try_from("qmix.invalid").expect("the literal is a valid DNS name")
}

#[derive(Debug)]
struct PinnedVerifier {
    signing_key: Option<[u8; 32]>,
}

impl ServerCertVerifier for PinnedVerifier {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _server_name: &ServerName<'_>,
        _ocsp_response: &[u8],
        _now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        if let Some(signing_key) = self.signing_key
            && extract_signing_key(certificate)? != signing_key
        {
            return Err(CertificateError::ApplicationVerificationFailure.into());
        }
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        _message: &[u8],
        _certificate: &CertificateDer<'_>,
        _signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        Err(PeerIncompatible::Tls12NotOffered.into())
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        verify_handshake_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        vec![SignatureScheme::ED25519]
    }
}
