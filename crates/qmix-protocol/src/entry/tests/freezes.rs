//! Batches keep their size while an agreement stalls.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use super::faults::{build_block, count_messages};
use super::group::{Group, MEMBER_COUNT, build_parameters, build_short_epoch_parameters};
use crate::directory::Parameters;
use crate::encoding::encode;
use crate::entry::{BlockHeader, EntryLedger, EpochStage, LaneTip, Message};
use crate::ids::{BatchNumber, Epoch, MemberIndex, MemberSet};
use crate::report::ReportBody;

const SENDER_INTERVAL_MS: u64 = 20;
/// The duration of an agreement with two faulty leaders.
const STALL_MS: u64 = 3_600;

fn run_senders_until(group: &mut Group, is_done: impl Fn(&Group) -> bool) {
    run_senders_at_gateways(group, &[0, 1, 2, 3], is_done);
}

fn run_senders_at_gateways(
    group: &mut Group,
    gateways: &[usize],
    is_done: impl Fn(&Group) -> bool,
) {
    while !is_done(group) {
        assert!(group.submissions.len() < 3_000, "the condition is false after 3,000 senders");
        group.submit_new_packet(gateways[group.submissions.len() % gateways.len()]);
        group.run_for_ms(SENDER_INTERVAL_MS);
    }
}

fn run_senders_for_ms(group: &mut Group, duration_ms: u64) {
    let end_time = group.now + Duration::from_millis(duration_ms);
    run_senders_until(group, |group| group.now >= end_time);
}

/// Prevents a proposal for the open batch until `STALL_MS` after its reports.
fn stall_agreement(group: &mut Group) {
    group.forced_reporters = Some(MemberSet::EMPTY);
    run_senders_until(group, |group| group.reports.len() == MEMBER_COUNT);
    run_senders_for_ms(group, STALL_MS);
    group.forced_reporters = None;
}

fn count_senders(group: &Group, batch: u64) -> u64 {
    let hashes = &group.nodes[0].inputs[&BatchNumber(batch)];
    group.submissions.iter().filter(|item| hashes.contains(&item.query.packet_hash)).count() as u64
}

#[test]
fn stalled_agreement_at_any_stage_of_an_epoch_makes_no_large_batch() {
    use EpochStage::{Active, LastBatch, SecondLastBatch, ThirdLastBatch};
    let stages = (5..=10).map(|stalled_batch| {
        let mut group = Group::new(stalled_batch, build_short_epoch_parameters());
        run_senders_until(&mut group, |group| group.get_open_position().number.0 == stalled_batch);
        let stage = group.nodes[0].entry.activity.stage;
        stall_agreement(&mut group);
        run_senders_for_ms(&mut group, 9_000);
        group.verify_promises();
        assert!((0..group.submissions.len()).all(|index| group.is_saved(index)));
        for batch in 1..=12 {
            let collection_ms = count_senders(&group, batch) * SENDER_INTERVAL_MS;
            assert!(collection_ms < STALL_MS, "{stage:?}: batch {batch} has {collection_ms} ms");
        }
        stage
    });
    let expected_stages = [Active, Active, ThirdLastBatch, SecondLastBatch, LastBatch, Active];
    assert_eq!(Vec::from_iter(stages), expected_stages);
}

#[test]
fn stalled_agreement_delays_no_receipt() {
    let mut group = Group::new(1, build_parameters());
    stall_agreement(&mut group);
    group.verify_promises();
    assert!(count_senders(&group, 3) > 0, "batch 2 was not frozen");
    for (index, submission) in group.submissions.iter().enumerate() {
        let latency = submission.response.as_ref().unwrap().0.since(submission.submitted_at);
        assert!(group.is_saved(index) && latency < Duration::from_secs(1), "{index}: {latency:?}");
    }
}

#[test]
fn frozen_report_survives_a_restart_and_covers_every_earlier_receipt() {
    let mut group = Group::new(2, build_parameters());
    let freeze_count =
        count_messages(&mut group, |_, message| matches!(message, Message::Frozen(BatchNumber(2))));
    group.forced_reporters = Some(MemberSet::EMPTY);
    run_senders_until(&mut group, |_| freeze_count.get() > 0);
    let saved = Vec::from_iter((0..group.submissions.len()).filter(|&index| group.is_saved(index)));
    stall_agreement(&mut group);
    group.restart_members(0..MEMBER_COUNT);
    group.verify_promises();
    let batches = saved.into_iter().flat_map(|index| group.find_batches(index));
    assert_eq!(batches.max(), Some(BatchNumber(2)));
    assert!(count_senders(&group, 3) > 0);
}

#[test]
fn report_cannot_add_later_blocks_to_a_frozen_batch() {
    let mut group = Group::new(3, build_parameters());
    stall_agreement(&mut group);
    let mut report = group.reports[&MemberIndex(0)].clone();
    let (ledger, parameters) = (EntryLedger::new(MEMBER_COUNT), build_parameters());
    assert!(ledger.is_report_valid(&group.committee, &parameters, &report));
    let lane = group.nodes[0].entry.lanes.get_lane(Epoch(0), MemberIndex(1)).unwrap();
    let ReportBody::Entry(body) = &mut report.body else { panic!("not an entry report") };
    body.certificates = vec![lane.certificate.clone().unwrap()];
    assert!(!ledger.is_report_valid(&group.committee, &parameters, &report));
}

/// Member 0 leads and stalls the open batch, and is the gateway of one victim. Its late report names
/// every block of the other lanes that it can. Returns the number of senders in the victim's batch.
fn isolate_victim_with_late_report(group: &mut Group) -> u64 {
    let (open, honest_gateways) = (group.get_open_position(), [1, 2, 3]);
    let certificates = Rc::new(RefCell::new(BTreeMap::new()));
    let recorded_certificates = certificates.clone();
    group.link_filter = Box::new(move |from, _, message| {
        if let Message::RequestReceipts { certificate, .. } = message
            && from != 0
            && certificate.header.epoch == open.epoch
            && certificate.header.after_batch < open.number
        {
            recorded_certificates.borrow_mut().insert(from, certificate.clone());
        }
        true
    });
    group.forced_reporters = Some(MemberSet::EMPTY);
    run_senders_at_gateways(group, &honest_gateways, |group| group.reports.len() == MEMBER_COUNT);
    let victim = group.submit_new_packet(0);
    let end_time = group.now + Duration::from_millis(STALL_MS);
    run_senders_at_gateways(group, &honest_gateways, |group| group.now >= end_time);
    let report = group.reports.get_mut(&MemberIndex(0)).unwrap();
    let ReportBody::Entry(body) = &mut report.body else { panic!("not an entry report") };
    body.certificates = certificates.take().into_values().collect();
    group.forced_reporters = None;
    run_senders_at_gateways(group, &honest_gateways, |group| {
        group.decisions.len() > open.number.index()
    });
    group.verify_promises();
    count_senders(group, group.find_batches(victim).first().unwrap().0)
}

#[test]
fn late_report_cannot_take_the_other_senders_out_of_the_next_batch() {
    let sender_counts =
        [(5, EpochStage::Active), (8, EpochStage::SecondLastBatch)].map(|(batch, stage)| {
            let mut group = Group::new(batch, build_short_epoch_parameters());
            run_senders_until(&mut group, |group| group.get_open_position().number.0 == batch);
            assert_eq!(group.nodes[0].entry.activity.stage, stage);
            isolate_victim_with_late_report(&mut group)
        });
    let min_sender_count = 800 / SENDER_INTERVAL_MS;
    assert!(sender_counts.iter().all(|&count| count >= min_sender_count), "{sender_counts:?}");
}

#[test]
fn late_report_leaves_the_short_last_batch_of_a_loaded_epoch_its_senders() {
    let parameters = Parameters { max_batch_wait_ms: 5000, ..build_short_epoch_parameters() };
    let mut group = Group::new(8, parameters);
    run_senders_until(&mut group, |group| {
        group.nodes[0].entry.activity.stage == EpochStage::SecondLastBatch
    });
    let sender_ms = isolate_victim_with_late_report(&mut group) * SENDER_INTERVAL_MS;
    // An ordinary last batch has 3 s of senders.
    assert!(
        (1_500..2_500).contains(&sender_ms),
        "the victim's batch has {sender_ms} ms of senders"
    );
}

#[test]
fn leader_that_delays_its_batch_leaves_the_next_one_its_senders() {
    // The batches of the second case are not full, so no report is frozen.
    for min_batch_size in [4, 1000] {
        let mut group = Group::new(5, Parameters { min_batch_size, ..build_parameters() });
        run_senders_until(&mut group, |group| group.get_open_position().number.0 == 3);
        let sender_count = isolate_victim_with_late_report(&mut group);
        let regular_count = count_senders(&group, 2);
        assert!(
            sender_count * 10 >= regular_count * 8,
            "{sender_count} of {regular_count} senders"
        );
    }
}

#[test]
fn first_batch_of_an_epoch_is_not_frozen_before_the_last_report() {
    let mut group = Group::new(6, build_short_epoch_parameters());
    // Batch 1 is empty and flagged, so batch 2 is frozen before it becomes the last.
    group.forced_reporters = Some(MemberSet::EMPTY);
    group.run_until(|group| group.reports.len() == MEMBER_COUNT);
    stall_agreement(&mut group);
    group.run_until(|group| group.get_open_position().is_last_of_epoch);
    // Member 0 fills batch 3 before the honest gateways advertise its epoch.
    let flood = [(); 50].map(|()| {
        let packet = group.generate_packet(Epoch(1));
        group.submit_packet(0, Epoch(1), packet)
    });
    run_senders_at_gateways(&mut group, &[1, 2, 3], |group| group.decisions.len() == 3);
    group.verify_promises();
    assert!(flood.iter().all(|&index| group.find_batches(index) == [BatchNumber(3)].into()));
    let honest_count = count_senders(&group, 3) - flood.len() as u64;
    assert!(honest_count >= 1_500 / SENDER_INTERVAL_MS, "{honest_count} honest senders");
}

#[test]
fn gateway_cannot_exclude_a_block_from_a_batch_that_is_not_frozen() {
    let count_acknowledgements = |after_batch| {
        let mut group = Group::new(4, build_parameters());
        group.crash_member(0);
        let count = count_messages(&mut group, |_, message| {
            matches!(message, Message::AcknowledgeBlock { .. })
        });
        let mut block = build_block(&mut group, Epoch(0), 0, LaneTip::default());
        block.header.after_batch = after_batch;
        for member in 1..MEMBER_COUNT {
            group.send_message(0, member, Message::Frozen(after_batch));
            group.send_message(0, member, Message::Block(block.clone()));
        }
        group.run_for_ms(5_000);
        count.get()
    };
    assert_eq!([0, 1, u64::MAX].map(BatchNumber).map(count_acknowledgements), [3, 0, 0]);
}

#[test]
fn false_announcements_of_members_that_cheat_at_different_times_do_not_add_up() {
    let mut group = Group::new(7, build_parameters());
    for byzantine_member in [0, 1] {
        for member in 2..MEMBER_COUNT {
            group.send_message(byzantine_member, member, Message::Frozen(BatchNumber(u64::MAX)));
        }
        let last_batch = group.get_open_position().number.0 + 6;
        run_senders_until(&mut group, |group| group.get_open_position().number.0 > last_batch);
    }
    group.verify_promises();
    assert!((0..group.submissions.len()).all(|index| group.is_saved(index)));
    let sender_counts = Vec::from_iter((2..=14).map(|batch| count_senders(&group, batch)));
    let min_sender_count = 800 / SENDER_INTERVAL_MS;
    assert!(sender_counts.iter().all(|&count| count >= min_sender_count), "{sender_counts:?}");
}

#[test]
fn block_header_has_one_encoding() {
    let mut group = Group::new(5, build_parameters());
    let header = build_block(&mut group, Epoch(0), 0, LaneTip::default()).header;
    let later_header = BlockHeader { after_batch: BatchNumber(7), ..header };
    let (bytes, mut later_bytes) = (encode(&header), encode(&later_header));
    assert_eq!(borsh::from_slice::<BlockHeader>(&bytes).unwrap(), header);
    assert_eq!(borsh::from_slice::<BlockHeader>(&later_bytes).unwrap(), later_header);
    later_bytes[bytes.len()] = 0;
    assert!(borsh::from_slice::<BlockHeader>(&later_bytes).is_err());
}
