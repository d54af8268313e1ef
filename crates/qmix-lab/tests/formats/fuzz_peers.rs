//! Mutants of what a relay reads from its peer port: the certificate, the hello and the frames.

use std::sync::Arc;
use std::time::Duration;

use qmix::devnet::RelayId;
use qmix_client::tls::{build_client_config, extract_signing_key, get_provider};
use qmix_protocol::context::encode;
use qmix_protocol::directory::RelayDescriptor;
use qmix_protocol::health::Heartbeat;
use qmix_protocol::{CascadeId, Message};
use quinn::crypto::rustls::QuicClientConfig;
use quinn::{ClientConfig, Endpoint};
use rustls::pki_types::PrivatePkcs8KeyDer;
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use tokio::time::timeout;

use crate::mutation::{Mutator, count_panics, scale_rounds};
use crate::samples::{ENTRY_RELAY, Network, TIMEOUT, build_spec};

/// Cascade 0.
const HELLO: [u8; 4] = [0; 4];

fn build_certified_key(relay: RelayId) -> CertifiedKey {
    let key = PrivatePkcs8KeyDer::from(build_spec().derive_identity(relay).to_pkcs8_der().to_vec());
    let key_pair = rcgen::KeyPair::try_from(&key).unwrap();
    let certificate = rcgen::CertificateParams::default().self_signed(&key_pair).unwrap();
    CertifiedKey::from_der(vec![certificate.into()], key.into(), &get_provider()).unwrap()
}

/// Sends `bytes`, waits until `relay` closes the connection, and returns whether it had accepted it.
async fn send_bytes(relay: &RelayDescriptor, key: CertifiedKey, bytes: &[u8]) -> bool {
    let mut config = build_client_config(relay.identity.signing_key);
    config.client_auth_cert_resolver = Arc::new(SingleCertAndKey::from(key));
    config.alpn_protocols = vec![b"qmix-peer/8".into()];
    let config = ClientConfig::new(Arc::new(QuicClientConfig::try_from(config).unwrap()));
    let endpoint = Endpoint::client(([127, 0, 0, 1], 0).into()).unwrap();
    let mut is_accepted = false;
    let exchange = async {
        let address = relay.peer_address.parse()?;
        let connection = endpoint.connect_with(config, address, "qmix.invalid")?.await?;
        let (mut writer, mut reader) = connection.open_bi().await?;
        let (hello, frames) = bytes.split_at(HELLO.len().min(bytes.len()));
        writer.write_all(hello).await?;
        if hello.len() < HELLO.len() {
            writer.finish()?;
        }
        reader.read_exact(&mut [0; 32]).await?;
        is_accepted = true;
        writer.write_all(frames).await?;
        writer.finish()?;
        anyhow::Ok(connection.closed().await)
    };
    let _ = timeout(TIMEOUT, exchange).await.expect("the connection stays open");
    is_accepted
}

/// Each accepted connection takes about a second of the peer's budget, which holds 8 s.
async fn refill_receive_budget() {
    tokio::time::pause();
    tokio::time::advance(Duration::from_secs(8)).await;
    tokio::time::resume();
}

// The runtime has one thread, on which `count_panics` observes the relay's tasks.
#[tokio::test]
async fn relay_accepts_only_a_valid_certificate_and_hello_and_survives_mutated_frames() {
    let (mut mutator, network) = (Mutator::new(0), Network::restore_samples());
    let panic_count = count_panics();
    let relay = network.start_relay(ENTRY_RELAY).await.unwrap();
    let config = relay.get_handle().get_member(CascadeId(0)).unwrap().config.clone();
    let [receiver, sender] = [0, 1].map(|member| &config.directory.cascades[0].groups[0][member]);
    let key = build_certified_key(RelayId { member: 1, ..ENTRY_RELAY });
    let frames = encode(&(false, encode(&Message::Heartbeat(Heartbeat::default())))).repeat(2);
    for round in scale_rounds(200) {
        refill_receive_budget().await;
        let hello = mutator.mutate_bytes(&HELLO);
        let is_valid = hello.starts_with(&HELLO);
        assert_eq!(send_bytes(receiver, key.clone(), &hello).await, is_valid, "{hello:?}");

        let mut mutant = key.clone();
        mutant.cert[0] = mutator.mutate_bytes(&key.cert[0]).into();
        let is_valid = extract_signing_key(&mutant.cert[0]) == Ok(sender.identity.signing_key);
        assert_eq!(send_bytes(receiver, mutant, &HELLO).await, is_valid, "round {round}");

        let bytes = [&HELLO[..], &mutator.mutate_bytes(&frames)].concat();
        assert!(send_bytes(receiver, key.clone(), &bytes).await, "round {round}");
        assert_eq!(count_panics(), panic_count, "round {round}");
    }
}
