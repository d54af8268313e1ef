//! Directory versions that an entry member needs for its votes.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use qmix_protocol::api::{EpochKeys, MemberStatus};
use qmix_protocol::certificate::EpochKeysStatement;
use qmix_protocol::committee::{Certificate, MultiSignature, Signer};
use qmix_protocol::packet_format::DirectorySummary;
use qmix_protocol::{CascadeId, Epoch, MemberSet};
use tokio::time::timeout;

use super::fixture::{Network, start_probed_relay, wait_until};

/// Requires that relay 0 fetches version 2 from relay 3 once its member has the status that
/// `build_status` returns.
async fn verify_version_request(build_status: impl FnOnce(&Signer) -> MemberStatus) {
    let mut network = Network::new();
    let (relay, probe) = network.start_relay(0).await;
    // The relay gets no uploads, and does not poll the mirror without `run_until`.
    probe.version_failure_count.store(usize::MAX, Ordering::SeqCst);
    let (holder, holder_probe) = network.start_relay(3).await;
    // Random exchanges would need about 15 minutes for this many requests to one relay.
    holder_probe.version_failure_count.store(20, Ordering::SeqCst);
    network.publish_directory();
    holder.get_handle().gossip.loader.load().await.unwrap();

    let handle = relay.get_handle();
    let signer = &handle.get_member(CascadeId(0)).unwrap().config.signer;
    *probe.status.lock() = Some(build_status(signer));
    wait_until("version 2", || handle.gossip.get_file().directory.version == 2).await;
    assert_eq!(holder_probe.version_failure_count.load(Ordering::SeqCst), 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn relay_asks_its_group_for_a_missing_version_until_it_arrives() {
    verify_version_request(|signer| {
        let statement = EpochKeysStatement {
            epoch: Epoch(1),
            directory: DirectorySummary { version: 2, bucket_count: Some(1) },
            layer_keys: Vec::new(),
        };
        let (signers, signature) = (MemberSet::of(signer.index), signer.sign_bls(&statement));
        let certificate =
            Certificate { statement, signature: MultiSignature { signers, signature } };
        let epoch_keys =
            [(Epoch(1), Arc::new(EpochKeys { certificates: vec![certificate] }))].into();
        MemberStatus { epoch_keys, ..MemberStatus::default() }
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn relay_downloads_a_version_while_uploads_are_queued() {
    let mut network = Network::new();
    let (relay, _) = network.start_relay(0).await;
    let gossip = relay.get_handle().gossip;
    let _guard = gossip.block_uploads().await;
    let mut holders = Vec::new();
    network.publish_directory();
    for index in 1..4 {
        holders.push(network.start_relay(index).await);
    }
    wait_until("version 2", || gossip.get_file().directory.version == 2).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn relay_asks_its_group_for_the_version_of_a_decided_activation() {
    verify_version_request(|_| MemberStatus { is_activation_missing: true, ..Default::default() })
        .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn relay_without_a_directory_gets_it_from_other_relays_while_the_mirror_is_down() {
    let network = Network::new();
    let mut peers = Vec::new();
    for index in 1..8 {
        peers.push(network.start_relay(index).await);
    }
    let mut config = network.build_config(0);
    // That relay does not run, and its port is reserved.
    let mirror_address = &network.get_descriptor(11).public_address;
    config.network.directory = format!("http://{mirror_address}/directory").parse().unwrap();
    let start = start_probed_relay(config, Default::default());
    let (relay, _) =
        timeout(Duration::from_secs(90), start).await.expect("the relay did not start");
    assert!(relay.get_handle().get_member(CascadeId(0)).is_some());
}
