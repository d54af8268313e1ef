//! The reply files of a removed cascade, at a relay that was not its member.

use std::fs;

use qmix_crypto::IdentitySecret;
use qmix_protocol::directory::RemovedCascade;
use qmix_protocol::{BatchNumber, CascadeId};

use super::*;
use crate::buckets::StoreConfig;
use crate::buckets::custody::Custody;
use crate::runtime::scope::Scope;

const NEW_MEMBER: usize = 6;

/// Removes the cascade. The relay at `NEW_MEMBER` has replaced one with another identity.
async fn replace_member(group: &mut Group) {
    for member in ALL_MEMBERS {
        group.stop_store(member).await;
    }
    group.change_client_directory(|directory| {
        let custodian = &mut directory.cascades[0];
        custodian.id = CascadeId(CASCADE.0 + 1);
        let relays = custodian.groups[0].iter();
        let mut exit_identities = Vec::from_iter(relays.map(|relay| relay.identity.clone()));
        exit_identities[NEW_MEMBER] = IdentitySecret::from_seed([99; 32]).get_public();
        let (custodian, last_batch) = (custodian.id, BatchNumber(2));
        let removed = RemovedCascade {
            id: CASCADE,
            exit_identities,
            last_batch,
            custodian,
            undrained_version: None,
        };
        directory.removed_cascades.push(removed);
    });
    group.update_store_directory();
    let directory = group.directory.borrow().clone();
    let committee = directory.get_bucket_group(CASCADE).unwrap().build_committee(NETWORK).unwrap();
    group.configs.iter_mut().for_each(|config| config.signer.committee = committee.clone());
    fs::remove_dir_all(group.get_path(NEW_MEMBER)).unwrap();
}

async fn start_with_two_files() -> Group {
    let mut group = Group::prepare(2);
    group.limits.verification_interval = group.limits.refill_interval;
    ALL_MEMBERS.for_each(|member| group.start_store(member));
    // `replace_member` changes this member's key in the committee, so no other may use its signature.
    group.set_rewriter(NEW_MEMBER, |_, _, _| Vec::new());
    group.enable_replies();
    group.add_epoch(0, &[build_reply(0, 0, "published")]);
    group.add_epoch(1, &[]);
    group.wait_for_file(ALL_MEMBERS, 1).await;
    group.clear_rewriters();
    group
}

#[tokio::test(flavor = "multi_thread")]
async fn new_custodian_is_complete_only_with_the_reply_files() {
    let mut group = start_with_two_files().await;
    replace_member(&mut group).await;
    for member in 0..NEW_MEMBER {
        let withhold_files = |operation: &str, _: &[u8], response| match operation {
            "reply-refill" => Vec::new(),
            _ => response,
        };
        group.set_rewriter(member, withhold_files);
    }
    ALL_MEMBERS.for_each(|member| group.start_store(member));
    group.expect_incomplete(NEW_MEMBER, 2).await;
    let store = group.get_store(NEW_MEMBER);
    assert_eq!(store.get_status().reply_expiry_seconds, None);
    assert!(store.handle_request("reply-status", &[]).await.is_err());

    group.clear_rewriters();
    group.wait_until_complete(NEW_MEMBER, 2).await;
    assert!(group.get_path(NEW_MEMBER).join("replies/0.bin").exists());
    assert!(store.handle_request("reply-status", &[]).await.is_ok());
}

#[tokio::test(flavor = "multi_thread")]
async fn damaged_and_deleted_reply_files_are_written_again_without_a_restart() {
    let group = start_with_two_files().await;
    let paths = ["0.bin", "1.bin"].map(|name| group.get_path(0).join("replies").join(name));
    let read_files = || paths.each_ref().map(|path| fs::read(path).ok());
    let expected_contents = read_files();
    flip_last_bytes(&paths[0], 1);
    fs::remove_file(&paths[1]).unwrap();
    wait_until("the files are repaired", || read_files() == expected_contents).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn store_that_cannot_be_opened_is_reported_as_missing() {
    let mut group = Group::start_with_replies();
    replace_member(&mut group).await;
    let path = group.root.path().join("file");
    fs::write(&path, []).unwrap();
    let (secret, directory) = (&group.configs[0].signer.secret, group.directory.borrow().clone());
    let build_config = |committee, member| StoreConfig {
        path: path.clone(),
        data_directory: path.clone(),
        committee,
        member,
        secret: secret.clone(),
        archive: None,
        retention_hours: None,
        directory: group.directory.subscribe(),
        volume: group.members[0].clone(),
    };
    let (custody, scope, identity) =
        (Custody::default(), Scope::create_root(), secret.get_public());
    assert!(custody.update_stores(&scope, &directory, &identity, build_config).await.is_err());
    assert!(custody.get_statuses()[&CASCADE].missing_data.is_some());
}
