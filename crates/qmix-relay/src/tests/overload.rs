//! Health checks during the TLS handshake.

use std::sync::Arc;

use qmix_client::connection::Connection;
use qmix_client::source::{RefusalError, Source};
use qmix_client::tls::{HTTP_PROTOCOL, build_client_config, get_server_name};
use qmix_protocol::CascadeId;
use qmix_protocol::api::{Health, MemberStatus, Refusal, RefusalReason};
use qmix_protocol::directory::RelayDescriptor;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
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
        config.alpn_protocols = vec![HTTP_PROTOCOL.into()];
        let stream = TcpStream::connect(&relay.public_address).await.unwrap();
        let handshake = TlsConnector::from(Arc::new(config)).connect(get_server_name(), stream);
        assert_eq!(handshake.await.is_err(), reason == RefusalReason::Overloaded);

        let mut connection = Connection::open(relay, None).await.unwrap();
        let health = connection.get_borsh("/v1/cascades/0/health", 100).await.unwrap();
        assert!(matches!(health, Health::Refusing(actual) if actual == refusal));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn health_answer_needs_only_a_client_hello_that_does_not_name_the_program() {
    let network = Network::new();
    let _relay = network.start_relay(0).await;
    let relay = network.get_descriptor(0);
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let public_address = listener.local_addr().unwrap().to_string();
    let observed_relay = RelayDescriptor { public_address, ..relay.clone() };
    let forward_first_record = async {
        let (mut client, _) = listener.accept().await.unwrap();
        let mut record = vec![0; 5];
        client.read_exact(&mut record).await.unwrap();
        record.resize(5 + usize::from(u16::from_be_bytes([record[3], record[4]])), 0);
        client.read_exact(&mut record[5..]).await.unwrap();
        assert!(!record.windows(4).any(|bytes| bytes == b"qmix"));
        let mut server = TcpStream::connect(&relay.public_address).await.unwrap();
        server.write_all(&record).await.unwrap();
        tokio::io::copy(&mut server, &mut client).await.ok();
    };
    tokio::select! {
        () = forward_first_record => panic!("the relay closed the connection without an answer"),
        connection = Connection::open_for_health_check(&observed_relay, None) => {
            assert!(connection.unwrap().take_health(CascadeId(0)).is_some());
        }
    }
}
