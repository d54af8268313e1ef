//! Cascades of three groups that were killed under load, as earlier releases left them.
//!
//! Each archive has the scenario that `qmix-lab run --data` ran, the indexes of the tips with a receipt,
//! and the data of 2f+1 members of each group. Every group has open batches.

use std::collections::BTreeSet;
use std::fs;

use qmix::devnet::{RelayFile, get_mailbox_name, wait_until_accepting};
use qmix_client::connection::Connection;
use qmix_client::source::{Source, Tip};
use qmix_lab::runner::machines::Placement;
use qmix_lab::scenario::Scenario;
use qmix_lab::workload::Workload;
use qmix_newsroom::{ExitNetwork, Follower, Inbox};
use qmix_protocol::directory::RelayDescriptor;
use qmix_relay::{Environment, Relay};
use tempfile::TempDir;
use tokio::time::timeout;

use crate::samples::TIMEOUT;

/// Release 0.1 had no slices.
#[tokio::test(flavor = "multi_thread")]
async fn tips_in_flight_in_every_group_are_delivered_after_an_upgrade_from_0_1() {
    verify_upgrade(include_bytes!("in-flight-v1.tar.zst"), 1).await;
}

/// Groups of seven, at the end of an epoch.
#[tokio::test(flavor = "multi_thread")]
async fn tips_in_flight_in_every_group_are_delivered_after_an_upgrade_from_0_2() {
    verify_upgrade(include_bytes!("in-flight-v2.tar.zst"), 1).await;
}

/// Groups of seven with packet format 2, of which only the entry group has begun a new epoch.
#[tokio::test(flavor = "multi_thread")]
async fn tips_in_flight_in_every_group_are_delivered_after_an_upgrade_from_0_3() {
    verify_upgrade(include_bytes!("in-flight-v3.tar.zst"), 2).await;
}

/// Groups of seven whose handoffs were not encrypted.
#[tokio::test(flavor = "multi_thread")]
async fn tips_in_flight_in_every_group_are_delivered_after_an_upgrade_from_0_4() {
    verify_upgrade(include_bytes!("in-flight-v4.tar.zst"), 2).await;
}

/// Sends the health request of a source that builds packet format 1.
async fn verify_upgrade_message(gateway: &RelayDescriptor) {
    let mut connection = Connection::open(gateway, None).await.unwrap();
    let error = connection.get("/v1/cascades/0/health", 1 << 16).await.unwrap_err();
    assert!(error.to_string().contains("upgrade your program"), "{error}");
}

/// `layer_order` is the value that the release gave its cascades.
async fn verify_upgrade(archive: &[u8], layer_order: u32) {
    let directory = TempDir::new().unwrap();
    let root = directory.path();
    tar::Archive::new(zstd::Decoder::new(archive).unwrap()).unpack(root).unwrap();
    let mut scenario = Scenario::load(&root.join("scenario.toml")).unwrap();
    scenario.parameters.layer_order = layer_order;
    let saved_tips: BTreeSet<u64> =
        serde_json::from_slice(&fs::read(root.join("saved-tips.json")).unwrap()).unwrap();
    assert!(saved_tips.len() > 30);

    let Placement { spec, relay_addresses, .. } =
        Placement::place_locally(&scenario, None, 1).unwrap();
    let mut relay_ids = spec.list_relays();
    relay_ids.retain(|relay| relay.get_data_directory(root).exists());
    let gateway_index = usize::from(relay_ids[0].member);
    let client_config = spec.write_files(root, &relay_addresses, &relay_ids).unwrap();
    let mut relays = Vec::new();
    for relay in relay_ids {
        let config = RelayFile::load(&relay.get_config_path(root)).unwrap().config;
        relays.push(Relay::start(Environment::new(&config), config).await.unwrap());
    }

    let network = ExitNetwork::open(&client_config).await.unwrap();
    let (key, inbox) = (spec.derive_newsroom_key(0), Inbox::open_in_memory().unwrap());
    let mut follower = Follower::start(&network, key, inbox).unwrap();
    let (workload, mut delivered_tips) = (Workload::new(&scenario), BTreeSet::new());
    while !saved_tips.is_subset(&delivered_tips) {
        let Ok(tips) = timeout(TIMEOUT, follower.next_tips()).await else {
            let statuses: Vec<_> =
                relays.iter().map(|relay| relay.get_handle().get_status()).collect();
            panic!("only {delivered_tips:?} arrived: {}", serde_json::json!(statuses));
        };
        for tip in tips.unwrap().1 {
            let index = workload.find_index(tip.tip_id, &tip.body).unwrap();
            assert_eq!(workload.get_tip(index).generate_body(), tip.body);
            assert!(delivered_tips.insert(index), "tip {index} arrived twice");
        }
    }

    // The cascade goes on in packet format 2.
    let source = Source::open(&client_config).await.unwrap();
    wait_until_accepting(&source.get_directory()).await.unwrap();
    let gateway = &source.get_directory().cascades[0].groups[0][gateway_index];
    verify_upgrade_message(gateway).await;
    source.send(Tip::new(get_mailbox_name(0), "new").unwrap(), TIMEOUT).await.unwrap();
    loop {
        for tip in timeout(TIMEOUT, follower.next_tips()).await.unwrap().unwrap().1 {
            let Some(index) = workload.find_index(tip.tip_id, &tip.body) else {
                return assert_eq!(tip.body, b"new");
            };
            assert!(delivered_tips.insert(index), "tip {index} arrived twice");
        }
    }
}
