//! The refusal of health checks during the TLS handshake.

use std::sync::Arc;

use qmix_client::connection::Connection;
use qmix_client::source::{RefusalError, Source};
use qmix_client::tls::{HEALTH_CHECK_PROTOCOL, build_client_config, get_server_name};
use qmix_protocol::CascadeId;
use qmix_protocol::api::{Health, MemberStatus, Refusal, RefusalReason};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;

use super::fixture::{GROUP_SIZE, Network, wait_until};

#[tokio::test(flavor = "multi_thread")]
async fn only_an_overload_refuses_health_checks_without_a_response() {
    let (network, mut relays) = (Network::new(), Vec::new());
    for index in 0..GROUP_SIZE {
        relays.push(network.start_relay(index).await);
    }
    let source = Source::open(&network.build_config(0).network).await.unwrap();
    for reason in [RefusalReason::Overloaded, RefusalReason::NotReady] {
        let refusal = Refusal { reason: reason.clone(), retry_after_ms: 7 };
        for (relay, probe) in &relays {
            let status = MemberStatus { refusal: Some(refusal.clone()), ..MemberStatus::default() };
            *probe.status.lock() = Some(status);
            let member = relay.get_handle().get_member(CascadeId(0)).unwrap();
            wait_until("the status", || member.get_status().refusal.as_ref() == Some(&refusal))
                .await;
        }
        let error = source.check_cascade(CascadeId(0)).await.err().unwrap();
        assert!(
            matches!(&error, RefusalError::Refusing { reason: actual, .. } if *actual == reason),
            "{error}"
        );

        let relay = network.get_descriptor(0);
        let mut config = build_client_config(relay.identity.signing_key);
        config.alpn_protocols = vec![HEALTH_CHECK_PROTOCOL.into()];
        let stream = TcpStream::connect(&relay.public_address).await.unwrap();
        let handshake = TlsConnector::from(Arc::new(config)).connect(get_server_name(), stream);
        assert_eq!(handshake.await.is_err(), reason == RefusalReason::Overloaded);

        let mut connection = Connection::open(relay, None).await.unwrap();
        let health = connection.get_borsh("/v1/cascades/0/health", 100).await.unwrap();
        assert!(matches!(health, Health::Refusing(actual) if actual == refusal));
    }
}
