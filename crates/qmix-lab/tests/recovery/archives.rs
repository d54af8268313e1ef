//! The packet hashes of closed epochs, from which entry members settle pending tips.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use qmix_lab::simulator::disk::Disk;
use qmix_protocol::api::{InclusionQuery, InclusionResponse};
use qmix_protocol::blob::BlobId;
use qmix_protocol::directory::Parameters;
use qmix_protocol::{Epoch, Input, Message, repair};

use crate::cascade::{Cascade, ENTRY, build_parameters};

const FIRST_ARCHIVE: BlobId = BlobId::EpochHashes { epoch: Epoch(0) };

/// Returns a cascade whose members have only an archive of epoch 0, and a packet of that epoch.
fn start_with_archives() -> (Cascade, InclusionQuery) {
    let mut cascade = Cascade::start(Parameters { epoch_seconds: 3, ..build_parameters() });
    let query = cascade.deliver_packet();
    assert_eq!(query.epoch, Epoch(0));
    cascade.run_for_seconds(45);
    (cascade, query)
}

fn has_first_archive(cascade: &Cascade, member: usize) -> bool {
    cascade.nodes[&ENTRY[member]].disk.blobs.contains_key(&FIRST_ARCHIVE)
}

#[test]
fn wiping_each_member_as_soon_as_the_last_has_recovered_loses_no_archive() {
    let (mut cascade, query) = start_with_archives();
    for peer in ENTRY {
        // The archives arrive after the member signs again.
        cascade.link_filter = Box::new(move |_, to, message| to != peer || !message.is_repeat());
        cascade.replace_disk(peer, Disk::default());
        cascade.run_until(|cascade| cascade.get_status(peer).is_signing());
        assert!(!cascade.is_recovered(peer));
        assert_eq!(cascade.query_inclusion(peer, query), InclusionResponse::Pending);
        cascade.link_filter = Box::new(|_, _, _| true);
        cascade.run_until(|cascade| cascade.is_recovered(peer));
        assert!(has_first_archive(&cascade, peer.member.index()));
    }
    for peer in ENTRY {
        assert!(matches!(cascade.query_inclusion(peer, query), InclusionResponse::Included(_)));
    }
}

#[test]
fn unreadable_archive_is_fetched_again_without_a_query() {
    let (mut cascade, _) = start_with_archives();
    cascade.get_disk(ENTRY[1]).blobs.remove(&FIRST_ARCHIVE).unwrap();
    cascade.run_until(|cascade| has_first_archive(cascade, 1));
}

#[test]
fn archive_that_too_few_members_hold_does_not_keep_the_others_recovering() {
    let (mut cascade, query) = start_with_archives();
    ENTRY[1..].iter().for_each(|&peer| drop(cascade.get_disk(peer).blobs.remove(&FIRST_ARCHIVE)));
    cascade.restart_members(&ENTRY);
    cascade.run_until(|cascade| ENTRY.iter().all(|&peer| cascade.is_recovered(peer)));
    assert_eq!(cascade.query_inclusion(ENTRY[1], query), InclusionResponse::Unknown);
}

#[test]
fn lost_archive_keeps_no_member_recovering_while_another_is_down_and_answers_are_apart() {
    let (mut cascade, _) = start_with_archives();
    ENTRY.iter().for_each(|&peer| drop(cascade.get_disk(peer).blobs.remove(&FIRST_ARCHIVE)));
    let delayed_inputs = Rc::new(RefCell::new(Vec::new()));
    let inputs = delayed_inputs.clone();
    cascade.link_filter = Box::new(move |from, to, message| {
        let is_delayed =
            (from, to) == (ENTRY[2], ENTRY[1]) && matches!(message, Message::Repair(_));
        let message = message.clone();
        inputs.borrow_mut().extend(is_delayed.then_some(Input::Message { from, message }));
        !is_delayed
    });
    cascade.restart_members(&ENTRY[..3]);
    cascade.stop_members(&ENTRY[3..]);
    for _ in 0..20 {
        cascade.run_for_seconds(1);
        cascade.nodes.get_mut(&ENTRY[1]).unwrap().inputs.extend(delayed_inputs.take());
    }
    assert!(cascade.is_recovered(ENTRY[1]));
}

#[test]
fn member_that_withholds_a_chunk_does_not_delay_an_archive_by_its_timeout() {
    let (mut cascade, _) = start_with_archives();
    cascade.link_filter = Box::new(|from, _, message| {
        let Message::Repair(repair::Message::Response { response, .. }) = message else {
            return true;
        };
        from != ENTRY[0] || !matches!(response, repair::CopyResponse::Chunk(_))
    });
    cascade.get_disk(ENTRY[1]).blobs.remove(&FIRST_ARCHIVE).unwrap();
    cascade.restart_members(&ENTRY[1..2]);
    cascade.run_for_seconds(12);
    assert!(has_first_archive(&cascade, 1));
}

#[test]
fn archives_are_retained_for_their_duration_when_epochs_end_early() {
    let (epoch_seconds, retained_epoch_count) = (30, 2);
    let mut cascade = Cascade::start(Parameters {
        epoch_seconds,
        retained_epoch_count,
        epoch_packet_count: 1,
        ..build_parameters()
    });
    let query = cascade.deliver_packet();
    let retention_end =
        cascade.now + Duration::from_secs((epoch_seconds * retained_epoch_count).into());
    while cascade.get_status(ENTRY[0]).epoch < Epoch(5) {
        cascade.deliver_packet();
    }
    cascade.restart_members(&ENTRY[..1]);
    cascade.replace_disk(ENTRY[1], Disk::default());
    cascade.run_until(|cascade| cascade.now >= retention_end);
    for peer in ENTRY {
        assert!(matches!(cascade.query_inclusion(peer, query), InclusionResponse::Included(_)));
    }

    cascade.run_until(|cascade| !(0..4).any(|member| has_first_archive(cascade, member)));
    cascade.run_until(|cascade| ENTRY.iter().all(|&peer| cascade.is_recovered(peer)));
    assert_eq!(cascade.query_inclusion(ENTRY[1], query), InclusionResponse::Unknown);
}
