//! Mutants of real HTTPS requests, sent to live relays, and of their responses.

use std::time::Duration;

use bytes::Bytes;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, percent_encode};
use qmix::devnet::get_mailbox_name;
use qmix_client::connection::{Connection, ConnectionError, decode_body};
use qmix_client::source::{Source, Tip};
use qmix_crypto::Signature;
use qmix_protocol::api::{Health, InclusionQuery, InclusionResponse, Receipt};
use qmix_protocol::certificate::BatchCertificate;
use qmix_protocol::context::encode;
use qmix_protocol::directory::RelayDescriptor;
use qmix_protocol::ids::BucketIndex;
use qmix_protocol::mailbox::{
    Acknowledgement, CertificateQuery, MAX_REPLY_BYTES, ReadQuery, ReadReply, SyncReply,
    SyncRequest,
};
use qmix_protocol::{BatchNumber, CascadeId};
use qmix_relay::monitoring::RelayStatus;
use tokio::time::timeout;

use crate::mutation::{Mutator, scale_rounds};
use crate::samples::{Network, build_spec};

const SEND_TIMEOUT: Duration = Duration::from_secs(120);
/// Some mutants are valid requests that wait.
const MUTANT_TIMEOUT: Duration = Duration::from_millis(30);
const ESCAPED_BYTES: &AsciiSet = &NON_ALPHANUMERIC.remove(b'/');

/// Posts mutants of the path and of `body`, which must get a response or wait, and returns the
/// response to the original.
async fn fuzz_route(relay: &RelayDescriptor, route: &str, body: Vec<u8>) -> Option<Bytes> {
    let (mut mutator, path) = (Mutator::new(0), format!("/v1/cascades/0/{route}"));
    let post = async |path: &str, body: Vec<u8>| {
        Connection::open(relay, None).await?.post(path, body.into(), MAX_REPLY_BYTES).await
    };
    let mut mutants =
        Vec::from_iter(scale_rounds(100).map(|_| (path.clone(), mutator.mutate_bytes(&body))));
    mutants.extend(scale_rounds(30).map(|_| {
        let bytes = mutator.mutate_text(&path.as_bytes()[1..]);
        (format!("/{}", percent_encode(&bytes, ESCAPED_BYTES)), body.clone())
    }));
    for (round, (path, body)) in mutants.into_iter().enumerate() {
        match timeout(MUTANT_TIMEOUT, post(&path, body)).await {
            Err(_) | Ok(Ok(_) | Err(ConnectionError::Status { status: 400..500, .. })) => {}
            Ok(Err(error)) => panic!("round {round} of {route}: {error}"),
        }
    }
    post(&path, body).await.ok()
}

#[tokio::test(flavor = "multi_thread")]
async fn relays_survive_mutated_requests_and_clients_accept_no_mutated_proof() {
    let network = Network::restore_samples();
    let relays = network.start_relays().await;
    let config = relays[0].get_handle().get_member(CascadeId(0)).unwrap().config.clone();
    let [entry, exit] = [0, 1].map(|group| &config.directory.cascades[0].groups[group][0]);
    let source = Source::open(&network.client_config).await.unwrap();
    let send_tip = || source.send(Tip::new(get_mailbox_name(0), "tip").unwrap(), SEND_TIMEOUT);
    let saved = send_tip().await.unwrap();

    let (epoch, packet) = (saved.packet.epoch, &saved.packet.bytes);
    let query = InclusionQuery::new(epoch, packet);
    let (bucket, batch) = (BucketIndex(0), BatchNumber(1));
    let read_query = ReadQuery { bucket, batch, page_index: 0, batch_count: 1, wait_ms: 0 };
    let certificate_query = CertificateQuery { after: batch, wait_ms: 0 };
    let sync = SyncRequest { position: Default::default(), uncertified_batches: vec![batch] };
    let key = build_spec().derive_newsroom_key(0).get_public().acknowledgement_key;
    let forgery = vec![Acknowledgement { key, batch, signature: Signature([1; 64]) }];
    let packet_route = format!("epochs/{epoch}/packets");
    let (_, inclusion, pages, certificate, sync_reply, acknowledgement, _) = tokio::join!(
        fuzz_route(entry, &packet_route, packet.to_vec()),
        fuzz_route(entry, "inclusion", encode(&query)),
        fuzz_route(exit, "buckets/read", encode(&read_query)),
        fuzz_route(exit, "buckets/certificate", encode(&certificate_query)),
        fuzz_route(exit, "buckets/sync", encode(&sync)),
        fuzz_route(exit, "buckets/acknowledge", encode(&forgery)),
        fuzz_route(exit, "buckets/reply-files", encode(&(epoch, epoch.next()))),
    );
    assert_eq!(acknowledgement, None);
    send_tip().await.unwrap();

    let mut connection = Connection::open(entry, None).await.unwrap();
    let health: Health =
        connection.get_borsh("/v1/cascades/0/health?packet_format=2", 1 << 16).await.unwrap();
    let Health::Accepting { keys, .. } = &health else { panic!("{health:?}") };
    let status = connection.get("/v1/status", 1 << 16).await.unwrap();
    let inclusion: InclusionResponse = decode_body(&inclusion.unwrap()).unwrap();
    let sync_reply: SyncReply = decode_body(&sync_reply.unwrap()).unwrap();
    let certificate: Option<BatchCertificate> = decode_body(&certificate.unwrap()).unwrap();
    let reply: ReadReply = decode_body(&pages.unwrap()).unwrap();
    let ReadReply::Pages(pages) = &reply else { panic!("{reply:?}") };
    let (mut mutator, committees) = (Mutator::new(0), &config.committees);
    for round in scale_rounds(300) {
        mutator.mutate_value(&health);
        mutator.mutate_value(&inclusion);
        mutator.mutate_value(&sync_reply);
        mutator.mutate_value(&reply);
        drop(serde_json::from_slice::<RelayStatus>(&mutator.mutate_bytes(&status)));
        let is_accepted = [
            mutator
                .mutate_value::<Receipt>(&saved.receipt)
                .map(|m| m.verify(&committees[0], epoch, packet).is_some()),
            mutator
                .mutate_value(&keys.certificates[0])
                .map(|m| committees[0].verify_certificate(&m).is_some()),
            mutator
                .mutate_value(certificate.as_ref().unwrap())
                .map(|m| committees[1].verify_certificate(&m).is_some()),
            mutator
                .mutate_value(&pages[0])
                .map(|m| m.verify(&committees[1], bucket, batch, 0).is_ok()),
        ];
        assert!(!is_accepted.contains(&Some(true)), "round {round}: {is_accepted:?}");
    }
}
