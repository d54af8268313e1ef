//! Start-up checks and directory changes.

use qmix_client::connection::{Connection, ConnectionError};
use qmix_crypto::Digest;
use qmix_protocol::api::{InclusionQuery, InclusionResponse, MemberStatus};
use qmix_protocol::blob::BlobId;
use qmix_protocol::context::encode;
use qmix_protocol::directory::{Cascade, CascadeState};
use qmix_protocol::filter::ReplayFilter;
use qmix_protocol::{Action, BatchNumber, CascadeId, Epoch, Input};

use super::fixture::{GROUP_SIZE, Network, stop_relay, wait_until};
use crate::{Environment, Relay, RelayConfig};

#[tokio::test(flavor = "multi_thread")]
async fn relay_starts_and_stops_members_as_the_directory_changes() {
    let mut network = Network::new();
    let (relay, probe) = network.start_relay(0).await;
    let handle = relay.get_handle();
    let task = tokio::spawn(relay.run_until(std::future::pending()));
    let cascades = &mut network.directory.cascades;
    cascades.push(Cascade { id: CascadeId(1), ..cascades[0].clone() });
    cascades[0].state = CascadeState::Draining;
    network.publish_directory();
    wait_until("the new member", || handle.get_member(CascadeId(1)).is_some()).await;
    let count_updates = || probe.count_inputs(|input| matches!(input, Input::Directory(_)));
    wait_until("the old member's update", || count_updates() == 1).await;
    network.directory.cascades.remove(0);
    network.publish_directory();
    wait_until("the old member to stop", || handle.get_member(CascadeId(0)).is_none()).await;
    assert_eq!((handle.get_directory().version, handle.list_members().len()), (3, 1));
    task.abort();
}

#[tokio::test(flavor = "multi_thread")]
async fn data_directory_is_locked_while_a_relay_runs() {
    let network = Network::new();
    let (relay, _) = network.start_relay(0).await;
    let config = network.build_config(0);
    let error = Relay::start(Environment::new(&config), config).await.err().unwrap();
    assert!(error.to_string().contains("another relay is using"), "{error}");
    stop_relay(relay).await;
    network.start_relay(0).await;
}

#[test]
fn configuration_with_a_byte_order_mark_and_crlf_loads() {
    let network = Network::new();
    let (path, mut expected) = (network.root.path().join("relay.toml"), network.build_config(0));
    RelayConfig { data_directory: "data-0".into(), ..expected.clone() }.save(&path).unwrap();
    let text = std::fs::read_to_string(&path).unwrap();
    std::fs::write(&path, format!("\u{feff}{}", text.replace('\n', "\r\n"))).unwrap();
    expected.network.cache = Some(expected.data_directory.join("directory"));
    assert_eq!(RelayConfig::load(&path).unwrap(), expected);

    std::fs::write(&path, format!("thread_cuont = 1\n{text}")).unwrap();
    let error = RelayConfig::load(&path).unwrap_err().to_string();
    assert!(error.contains("line 1") && error.contains("thread_cuont"), "{error}");
}

#[tokio::test(flavor = "multi_thread")]
async fn relay_reports_no_drain_from_a_member_status_that_predates_its_directory() {
    let mut network = Network::new();
    let (relay, probe) = network.start_relay(0).await;
    let handle = relay.get_handle();
    let task = tokio::spawn(relay.run_until(std::future::pending()));
    let key_version_start = Some((1, Epoch(2)));
    *probe.status.lock() =
        Some(MemberStatus { is_drained: true, key_version_start, ..Default::default() });
    let is_drained = || handle.get_status().members[0].status.is_drained;
    wait_until("the drain", is_drained).await;
    network.publish_directory();
    wait_until("version 2", || handle.get_directory().version == 2).await;
    assert!(!is_drained());
    task.abort();
}

/// Runs relay `index` until it has archived epoch 0 and drained, and then returns it to service if
/// `is_reactivated`.
async fn drain_entry_member(network: &Network, index: usize, is_reactivated: bool) {
    let (relay, probe) = network.start_relay(index).await;
    let path = network.build_config(index).data_directory.join("cascade-0/removed-entry.toml");
    let (id, blob) =
        (BlobId::EpochHashes { epoch: Epoch(0) }, ReplayFilter::default().build_archive());
    probe.queue_poll([Action::StoreBlob { id, blob }]);
    let is_stored = |input: &Input| matches!(input, Input::BlobStored(_));
    wait_until("the archive", || probe.count_inputs(is_stored) == 1).await;
    let drained_batch = Some(BatchNumber(1));
    *probe.status.lock() = Some(MemberStatus { drained_batch, ..Default::default() });
    wait_until("the record of the drain", || path.exists()).await;
    if is_reactivated {
        *probe.status.lock() = Some(MemberStatus::default());
        wait_until("the deletion of that record", || !path.exists()).await;
    }
    stop_relay(relay).await;
}

/// Removes cascade 0, starts the first `relay_count` relays, and asks relay 0 about a packet of it.
async fn query_after_removal(
    network: &mut Network,
    relay_count: usize,
) -> Result<InclusionResponse, ConnectionError> {
    network.directory.cascades[0].id = CascadeId(1);
    network.publish_directory();
    let mut tasks = tokio::task::JoinSet::new();
    for index in (0..relay_count).rev() {
        let (relay, _) = network.start_relay(index).await;
        let handle = relay.get_handle();
        tasks.spawn(relay.run_until(std::future::pending()));
        wait_until("the removal", || handle.get_member(CascadeId(1)).is_some()).await;
    }
    let query = encode(&InclusionQuery { epoch: Epoch(0), packet_hash: Digest::default() });
    let mut connection = Connection::open(network.get_descriptor(0), None).await.unwrap();
    let bytes = connection.post("/v1/cascades/0/inclusion", query.into(), 1000).await?;
    Ok(borsh::from_slice(&bytes).unwrap())
}

#[tokio::test(flavor = "multi_thread")]
async fn drained_entry_member_that_is_down_at_the_removal_answers_from_its_archives() {
    for is_reactivated in [false, true] {
        let mut network = Network::new();
        drain_entry_member(&network, 0, is_reactivated).await;
        match query_after_removal(&mut network, 1).await {
            Ok(InclusionResponse::Excluded(_)) if !is_reactivated => {}
            Err(ConnectionError::Status { status: 404, .. }) if is_reactivated => {}
            result => panic!("is_reactivated is {is_reactivated}, and the result is {result:?}"),
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the relay has not restored the removed cascade")]
async fn known_issue_entry_relay_restores_a_removed_cascade_after_a_disk_loss() {
    let mut network = Network::new();
    for index in 0..GROUP_SIZE {
        drain_entry_member(&network, index, false).await;
    }
    std::fs::remove_dir_all(network.build_config(0).data_directory).unwrap();
    let result = query_after_removal(&mut network, GROUP_SIZE).await;
    let is_absent = matches!(result, Err(ConnectionError::Status { status: 404, .. }));
    assert!(!is_absent, "the relay has not restored the removed cascade");
}
