//! The relay's self-signed certificate and its TLS configurations.

use std::sync::Arc;

use anyhow::Result;
use qmix_client::tls::{
    build_client_config, extract_signing_key, get_provider, verify_handshake_signature,
};
use qmix_crypto::IdentitySecret;
use rustls::client::danger::HandshakeSignatureValid;
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{NoClientAuth, NoServerSessionStorage};
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use rustls::{
    ClientConfig, DigitallySignedStruct, DistinguishedName, Error, PeerIncompatible, ServerConfig,
    SignatureScheme,
};
use zeroize::Zeroizing;

/// The ALPN name of the protocol between relays, with its version.
pub const PEER_PROTOCOL: &[u8] = b"qmix-peer/8";

/// A certificate for the relay's Ed25519 identity key.
#[derive(Clone)]
pub struct TlsIdentity {
    pub signing_key: [u8; 32],
    resolver: Arc<SingleCertAndKey>,
}

impl TlsIdentity {
    pub fn new(identity: &IdentitySecret) -> Result<Self> {
        let key_bytes = Zeroizing::new(identity.to_pkcs8_der());
        let key = PrivatePkcs8KeyDer::from(&key_bytes[..]);
        let key_pair = Zeroizing::new(rcgen::KeyPair::try_from(&key)?);
        let mut parameters = rcgen::CertificateParams::default();
        parameters.distinguished_name.push(rcgen::DnType::CommonName, "qmix relay");
        let chain = vec![parameters.self_signed(&*key_pair)?.into()];
        let signing_key = extract_signing_key(&chain[0])?;
        let certified = CertifiedKey::from_der(chain, key.clone_key().into(), &get_provider())?;
        Ok(Self { signing_key, resolver: Arc::new(certified.into()) })
    }

    /// For the HTTPS port.
    pub fn build_public_server_config(&self) -> ServerConfig {
        self.build_server_config(Arc::new(NoClientAuth))
    }

    /// Accepts any client that proves an Ed25519 key. The caller looks that key up.
    pub fn build_peer_server_config(&self) -> ServerConfig {
        let mut config = self.build_server_config(Arc::new(KeyPossessionVerifier));
        config.alpn_protocols = vec![PEER_PROTOCOL.into()];
        config
    }

    /// Accepts only a server with `signing_key`.
    pub fn build_peer_client_config(&self, signing_key: [u8; 32]) -> ClientConfig {
        let mut config = build_client_config(signing_key);
        config.client_auth_cert_resolver = self.resolver.clone();
        config.alpn_protocols = vec![PEER_PROTOCOL.into()];
        config
    }

    fn build_server_config(&self, verifier: Arc<dyn ClientCertVerifier>) -> ServerConfig {
        let mut config = ServerConfig::builder_with_provider(get_provider())
            .with_protocol_versions(&[&rustls::version::TLS13])
            .expect("the provider has TLS 1.3 cipher suites")
            .with_client_cert_verifier(verifier)
            .with_cert_resolver(self.resolver.clone());
        config.send_tls13_tickets = 0;
        config.session_storage = Arc::new(NoServerSessionStorage {});
        config
    }
}

#[derive(Debug)]
struct KeyPossessionVerifier;

impl ClientCertVerifier for KeyPossessionVerifier {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        certificate: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        extract_signing_key(certificate).map(|_| ClientCertVerified::assertion())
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
