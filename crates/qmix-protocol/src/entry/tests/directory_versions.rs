//! The directory version that an epoch's keys name, and what the authority's checks read of it.

use std::sync::Arc;

use qmix_crypto::MailboxPublicKey;

use super::group::{Group, MEMBER_COUNT, build_parameters, build_short_epoch_parameters};
use crate::directory::CascadeState::{Active, Draining, Standby};
use crate::directory::{Mailbox, MailboxState};
use crate::entry::EpochStage;
use crate::ids::{BucketIndex, Epoch, MemberSet};

/// Returns the version that the keys of the open epoch name.
fn get_key_version(group: &Group) -> u64 {
    group.get_status(0).epoch_keys[&group.get_open_position().epoch].get_min_directory_version()
}

/// Gives every member a new version with a closed mailbox, and returns that version.
fn close_mailbox(group: &mut Group) -> u64 {
    let version = group.nodes[0].context.config.directory.version + 1;
    for node in &mut group.nodes {
        let directory = Arc::make_mut(&mut node.context.config.directory);
        directory.version = version;
        directory.mailboxes.push(Mailbox {
            name: "closed".into(),
            bucket: BucketIndex(0),
            sealing_key: MailboxPublicKey([1; 32]),
            acknowledgement_key: [2; 32],
            added_version: 1,
            state: MailboxState::Closed,
            seal_version: 2,
            is_closed_by_replacement: false,
        });
    }
    version
}

#[test]
fn member_without_the_version_of_the_keys_completes_the_quorum() {
    let mut group = Group::new(30, build_short_epoch_parameters());
    group.set_cascade_state(0..3, Standby);
    group.set_cascade_state(0..3, Active);
    group.run_until(|group| get_key_version(group) == 3);
    group.crash_member(1);
    let submission = group.submit_new_packet(0);
    group.run_for_ms(20_000);
    assert!(group.is_saved(submission));
    assert_eq!(group.find_batches(submission).len(), 1);
}

#[test]
fn member_without_the_version_of_the_keys_does_not_reverse_a_deactivation() {
    let mut group = Group::new(31, build_short_epoch_parameters());
    group.set_cascade_state(0..3, Standby);
    group.run_until(|group| get_key_version(group) == 2);
    // Member 2 votes like a cheater. With member 3, which has version 1, it would be a majority.
    let directory = Arc::make_mut(&mut group.nodes[2].context.config.directory);
    directory.cascades[0].state = Active;
    group.forced_reporters = Some(MemberSet(0b1101));
    let decision_count = group.decisions.len();
    group.run_until(|group| group.decisions.len() > decision_count + 4);
    let stages = group.decisions[decision_count..].iter().map(|decision| decision.ledger.stage);
    assert!(!stages.into_iter().any(EpochStage::is_active));
}

#[test]
fn keys_name_a_closure_within_a_minute_even_in_a_drained_cascade() {
    for state in [Active, Standby, Draining] {
        let mut group = Group::new(32, build_parameters());
        group.set_cascade_state(0..MEMBER_COUNT, state);
        group.run_for_ms(75_000);
        let version = close_mailbox(&mut group);
        group.run_for_ms(60_000);
        assert_eq!(get_key_version(&group), version, "{state:?}");
    }
}

#[test]
fn drained_cascade_ends_epochs_until_a_late_group_has_a_closure() {
    let mut group = Group::new(35, build_short_epoch_parameters());
    group.set_cascade_state(0..MEMBER_COUNT, Draining);
    group.run_until(|group| group.get_status(0).is_drained);
    let (version, last_late_epoch) =
        (close_mailbox(&mut group), group.get_open_position().epoch.0 + 6);
    while group.get_open_position().epoch.0 < last_late_epoch {
        group.run_step();
        for keys in group.epoch_keys.values_mut() {
            Arc::make_mut(keys).certificates[0].statement.directory.version = version - 1;
        }
    }
    group.run_until(|group| get_key_version(group) == version);
}

#[test]
fn status_names_the_first_epoch_of_the_version_of_the_keys() {
    let mut group = Group::new(33, build_short_epoch_parameters());
    let version = close_mailbox(&mut group);
    group.run_until(|group| group.get_open_position().epoch == Epoch(4));
    assert_eq!(group.get_status(0).key_version_start, Some((version, Epoch(2))));
}

#[test]
fn requested_batches_do_not_move_the_drained_batch() {
    let mut group = Group::new(34, build_parameters());
    group.set_cascade_state(0..MEMBER_COUNT, Draining);
    group.run_for_ms(75_000);
    let drained_batch = group.get_open_position().number;
    group.is_batch_requested = true;
    group.run_for_ms(60_000);
    assert!(group.get_open_position().number > drained_batch);
    assert_eq!(group.get_status(0).drained_batch, Some(drained_batch));

    group.set_cascade_state(0..MEMBER_COUNT, Active);
    group.run_step();
    assert_eq!(group.get_status(0).drained_batch, None);
}

#[test]
fn epoch_ends_early_if_its_keys_name_the_version_of_a_mailbox_without_its_bucket() {
    let mut group = Group::new(35, build_parameters());
    close_mailbox(&mut group);
    // The keys of every epoch name 2 buckets.
    for node in &mut group.nodes {
        let mailbox = &mut Arc::make_mut(&mut node.context.config.directory).mailboxes[0];
        (mailbox.state, mailbox.bucket) = (MailboxState::Open, BucketIndex(2));
    }
    group.run_until(|group| group.get_open_position().epoch == Epoch(1));
}
