//! The blocks, inputs and hash lists that a member stores for its group.

use qmix_lab::simulator::disk::Disk;
use qmix_protocol::api::{InclusionResponse, MissingData};
use qmix_protocol::blob::BlobId;
use qmix_protocol::directory::Parameters;
use qmix_protocol::{BatchNumber, Epoch, Message, Peer, handoff};

use crate::cascade::{Cascade, ENTRY, EXIT, build_parameters};

fn is_block(id: &BlobId) -> bool {
    matches!(id, BlobId::Block { .. })
}

fn is_hash_list(id: &BlobId) -> bool {
    matches!(id, BlobId::Hashes { .. })
}

/// Restarts `group`, of which only the first member still has the blobs that `is_lost` selects.
fn keep_one_copy(cascade: &mut Cascade, group: [Peer; 4], is_lost: fn(&BlobId) -> bool) {
    assert!(!cascade.list_blobs(group[0], is_lost).is_empty());
    group[1..].iter().for_each(|&peer| cascade.get_disk(peer).blobs.retain(|id, _| !is_lost(id)));
    cascade.restart_members(&group);
}

#[test]
fn fetched_block_of_a_decided_batch_survives_a_restart() {
    let mut cascade = Cascade::start(build_parameters());
    cascade.stop_members(&ENTRY[3..]);
    cascade.save_packet();
    cascade.stop_members(&EXIT[..2]);
    cascade.run_until(|cascade| cascade.get_status(ENTRY[1]).open_batch == BatchNumber(2));
    cascade.run_for_seconds(1);
    // Without the gateway, member 3 learns of the block only from the decision.
    cascade.stop_members(&ENTRY[..1]);
    cascade.restart_members(&ENTRY[3..]);
    cascade.run_until(|cascade| !cascade.list_blobs(ENTRY[3], is_block).is_empty());

    cascade.link_filter = Box::new(|_, _, message| matches!(message, Message::Recovery(_)));
    cascade.restart_members(&ENTRY[3..]);
    cascade.run_for_seconds(2);
    assert_eq!(cascade.list_blobs(ENTRY[3], is_block).len(), 1);
}

#[test]
fn one_copy_of_each_block_restores_a_batch() {
    let mut cascade = Cascade::start(Parameters { max_batch_wait_ms: 5000, ..build_parameters() });
    (0..3).for_each(|_| _ = cascade.save_packet());
    cascade.stop_members(&EXIT);
    cascade.run_until(|cascade| cascade.get_status(ENTRY[3]).open_batch == BatchNumber(2));
    keep_one_copy(&mut cascade, ENTRY, is_block);
    cascade.run_for_seconds(2);
    assert!(cascade.is_recovered(ENTRY[0]) && !cascade.is_recovered(ENTRY[1]));
    cascade.restart_members(&EXIT);
    cascade.run_until(|cascade| cascade.get_status(EXIT[3]).retired_batch == BatchNumber(1));
}

#[test]
fn one_copy_of_an_accepted_input_restores_a_batch() {
    let mut cascade = Cascade::start(build_parameters());
    cascade.link_filter =
        Box::new(|from, _, message| from < EXIT[0] || !matches!(message, Message::Agreement(_)));
    cascade.save_packet();
    cascade.run_until(|cascade| cascade.get_status(ENTRY[0]).retired_batch == BatchNumber(1));
    cascade.run_for_seconds(1);
    cascade.restart_members(&ENTRY);
    keep_one_copy(&mut cascade, EXIT, |id| matches!(id, BlobId::Input { .. }));
    cascade.link_filter = Box::new(|_, _, _| true);
    cascade.run_until(|cascade| cascade.get_status(EXIT[3]).retired_batch == BatchNumber(1));
}

#[test]
fn member_is_recovering_until_it_has_an_accepted_input_that_is_not_decided() {
    let mut cascade = Cascade::start(build_parameters());
    let is_delivered =
        |from, message: &Message| from < EXIT[0] || !matches!(message, Message::Agreement(_));
    cascade.link_filter = Box::new(move |from, _, message| is_delivered(from, message));
    cascade.save_packet();
    cascade.run_until(|cascade| cascade.get_status(ENTRY[0]).retired_batch == BatchNumber(1));
    cascade.run_for_seconds(1);
    cascade.link_filter =
        Box::new(move |from, _, message| is_delivered(from, message) && !message.is_bulk());
    cascade.get_disk(EXIT[1]).blobs.retain(|id, _| !matches!(id, BlobId::Input { .. }));
    cascade.restart_members(&EXIT[..2]);
    cascade.run_for_seconds(2);
    assert!(cascade.is_recovered(EXIT[0]) && !cascade.is_recovered(EXIT[1]));
    cascade.link_filter = Box::new(move |from, _, message| is_delivered(from, message));
    cascade.run_until(|cascade| cascade.is_recovered(EXIT[1]));
}

#[test]
fn one_copy_of_each_hash_list_restores_the_replay_filter() {
    let mut cascade = Cascade::start(build_parameters());
    (0..3).for_each(|_| _ = cascade.deliver_packet());
    keep_one_copy(&mut cascade, EXIT, is_hash_list);
    cascade.run_for_seconds(2);
    assert!(cascade.is_recovered(EXIT[0]) && !cascade.is_recovered(EXIT[1]));
    cascade.deliver_packet();
}

#[test]
fn wiped_member_is_recovering_until_it_has_the_replay_filter() {
    let mut cascade = Cascade::start(build_parameters());
    (0..3).for_each(|_| _ = cascade.deliver_packet());
    let expected_lists = cascade.list_blobs(EXIT[0], is_hash_list);
    cascade.link_filter = Box::new(|_, to, message| to != EXIT[0] || !message.is_bulk());
    cascade.replace_disk(EXIT[0], Disk::default());
    cascade.run_until(|cascade| cascade.get_status(EXIT[0]).is_signing());
    assert!(!cascade.is_recovered(EXIT[0]));

    cascade.link_filter = Box::new(|_, _, _| true);
    cascade.run_until(|cascade| cascade.is_recovered(EXIT[0]));
    assert!(cascade.list_blobs(EXIT[0], is_hash_list).is_superset(&expected_lists));
}

#[test]
fn member_that_was_down_is_recovering_until_it_has_what_it_missed() {
    let mut cascade = Cascade::start(build_parameters());
    cascade.stop_members(&EXIT[..1]);
    (0..3).for_each(|_| _ = cascade.deliver_packet());
    cascade.restart_members(&EXIT[..1]);
    cascade.run_until(|cascade| cascade.is_recovered(EXIT[0]));
    assert_eq!(cascade.list_blobs(EXIT[0], is_hash_list).len(), 3);
}

#[test]
fn wiped_member_is_recovering_until_the_seeding_that_it_may_have_confirmed_is_decided() {
    let parameters = Parameters { epoch_seconds: 60, reseed_epoch_count: 3, ..build_parameters() };
    let mut cascade = Cascade::start(parameters);
    // The seeding that is due in epoch 1 stays undecided without confirmations.
    cascade.link_filter = Box::new(|_, _, message| {
        !matches!(message, Message::Keys(qmix_protocol::keys::Message::Confirmation { .. }))
    });
    cascade.run_until(|cascade| cascade.get_status(EXIT[0]).epoch == Epoch(1));
    cascade.replace_disk(EXIT[0], Disk::default());
    cascade.run_until(|cascade| cascade.get_status(EXIT[0]).is_signing());
    cascade.run_for_seconds(10);
    assert!(!cascade.is_recovered(EXIT[0]));

    cascade.link_filter = Box::new(|_, _, _| true);
    cascade.run_until(|cascade| cascade.is_recovered(EXIT[0]));
    assert_eq!(cascade.get_status(EXIT[0]).seed_generation, 2);
}

/// Restarts `peer` as its relay does after damage to its records: with its blobs only.
fn discard_records(cascade: &mut Cascade, peer: Peer) {
    let mut disk = Disk::default();
    disk.blobs = cascade.get_disk(peer).blobs.clone();
    cascade.replace_disk(peer, disk);
}

#[test]
fn wiped_member_restores_the_replay_filter_after_all_others_discarded_their_records() {
    let mut cascade = Cascade::start(build_parameters());
    (0..3).for_each(|_| _ = cascade.deliver_packet());
    let expected_lists = cascade.list_blobs(EXIT[0], is_hash_list);
    for peer in [EXIT[1], EXIT[2], EXIT[3]] {
        discard_records(&mut cascade, peer);
        cascade.run_until(|cascade| cascade.is_recovered(peer));
    }
    cascade.replace_disk(EXIT[0], Disk::default());
    cascade.run_until(|cascade| cascade.is_recovered(EXIT[0]));
    assert!(cascade.list_blobs(EXIT[0], is_hash_list).is_superset(&expected_lists));
}

#[test]
fn member_with_discarded_records_is_recovering_until_it_has_its_batch_certificates() {
    let mut cascade = Cascade::start(build_parameters());
    (0..3).for_each(|_| _ = cascade.deliver_packet());
    cascade.link_filter = Box::new(|_, _, message| {
        !matches!(message, Message::Handoff(message)
            if matches!(**message, handoff::Message::CertificateRequest(_)))
    });
    discard_records(&mut cascade, EXIT[0]);
    cascade.run_until(|cascade| cascade.get_status(EXIT[0]).is_signing());
    cascade.run_for_seconds(5);
    assert_eq!(cascade.get_status(EXIT[0]).missing_data, [MissingData::ReplayFilter]);

    cascade.link_filter = Box::new(|_, _, _| true);
    cascade.run_until(|cascade| cascade.is_recovered(EXIT[0]));
}

#[test]
fn gateway_that_lost_an_uncertified_block_is_recovering_until_the_epoch_ends() {
    let mut cascade = Cascade::start(Parameters { epoch_seconds: 30, ..build_parameters() });
    cascade.link_filter = Box::new(|_, _, message| !matches!(message, Message::Entry(_)));
    let query = cascade.post_packet();
    cascade.run_until(|cascade| !cascade.list_blobs(ENTRY[0], is_block).is_empty());
    cascade.run_for_seconds(1);
    cascade.get_disk(ENTRY[0]).blobs.retain(|id, _| !is_block(id));
    cascade.link_filter = Box::new(|_, _, _| true);
    cascade.restart_members(&ENTRY[..1]);
    cascade.run_for_seconds(10);
    assert_eq!(cascade.get_status(ENTRY[0]).missing_data, [MissingData::Packets]);

    cascade.run_until(|cascade| cascade.is_recovered(ENTRY[0]));
    cascade.deliver_packet();
    assert!(matches!(cascade.query_inclusion(ENTRY[1], query), InclusionResponse::Excluded(_)));
}
