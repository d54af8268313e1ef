//! The routes for operators.

use qmix_client::connection::Connection;
use qmix_protocol::directory::Cascade;
use qmix_protocol::driver::Event;
use qmix_protocol::{Action, BatchNumber, CascadeId, Epoch};

use super::fixture::{Network, get_peer, wait_until};
use crate::monitoring::RelayStatus;
use crate::monitoring::log::log_event;

#[tokio::test(flavor = "multi_thread")]
async fn routes_report_links_events_and_the_reason_for_bad_health() {
    let network = Network::new();
    let [(_relay, probe), _peer] = network.start_pair().await;
    let (batch, epoch, digest) = (BatchNumber(1), Epoch(0), Default::default());
    probe.queue_poll([Action::Emit(Event::Certified { batch, epoch, packet_count: 1750, digest })]);
    wait_until("the event", || probe.events.lock().len() == 1).await;
    let mut connection = Connection::open(network.get_descriptor(0), None).await.unwrap();

    let body = connection.get("/v1/status", 1 << 16).await.unwrap();
    let status: RelayStatus = serde_json::from_slice(&body).unwrap();
    let failures = status.members[0].link_failures.iter().map(|failure| failure.peer);
    assert_eq!(Vec::from_iter(failures), Vec::from_iter((2..8).map(get_peer)));
    assert!(status.members[0].status.is_recovering);

    let error = connection.get("/health", 1 << 16).await.unwrap_err().to_string();
    assert!(error.contains("503") && error.contains("cascade 0: waiting for its group"), "{error}");

    let metrics = connection.get("/metrics", 1 << 16).await.unwrap();
    let text = String::from_utf8_lossy(&metrics);
    for line in
        [r#"qmix_certified_packets_total{cascade="0"} 1750"#, r#"qmix_failed_links{cascade="0"} 6"#]
    {
        assert!(text.lines().any(|other| other == line), "{line} is missing from {text}");
    }
    // The response above changed a counter, which must not be visible yet.
    assert_eq!(connection.get("/metrics", 1 << 16).await.unwrap(), metrics);
}

#[tokio::test(flavor = "multi_thread")]
async fn health_and_metrics_report_a_member_that_cannot_start() {
    let mut network = Network::new();
    let (relay, _probe) = network.start_relay(0).await;
    let handle = relay.get_handle();
    let task = tokio::spawn(relay.run_until(std::future::pending()));
    std::fs::write(handle.services.disk.get_cascade_directory(CascadeId(1)), "").unwrap();
    let cascades = &mut network.directory.cascades;
    cascades.push(Cascade { id: CascadeId(1), ..cascades[0].clone() });
    network.publish_directory();
    wait_until("the new version", || handle.get_directory().version == 2).await;

    let mut connection = Connection::open(network.get_descriptor(0), None).await.unwrap();
    let error = connection.get("/health", 1 << 16).await.unwrap_err().to_string();
    assert!(error.contains("cascade 1: the member has not started"), "{error}");
    let metrics = connection.get("/metrics", 1 << 16).await.unwrap();
    assert!(String::from_utf8_lossy(&metrics).contains(r#"qmix_catching_up{cascade="1"} 1"#));
    task.abort();
}

#[test]
fn stuck_batch_is_logged_as_an_error() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let builder = tracing_subscriber::fmt().with_max_level(tracing::Level::ERROR);
    tracing::subscriber::with_default(builder.with_writer(file.reopen().unwrap()).finish(), || {
        log_event(CascadeId(0), &Event::Stuck { batch: BatchNumber(7) });
    });
    assert!(std::fs::read_to_string(file.path()).unwrap().contains("batch 7 is stuck"));
}
