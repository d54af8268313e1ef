use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use qmix_crypto::IdentitySecret;

use super::group::{Group, MEMBER_COUNT, build_parameters};
use crate::api::{Refusal, RefusalReason, Request, SubmitResponse};
use crate::committee::SignatureSet;
use crate::directory::Parameters;
use crate::encoding::encode;
use crate::entry::{EntryLedger, EntryReport, Message};
use crate::ids::{BatchNumber, Epoch, MemberIndex, MemberSet};
use crate::ledger::cover::{CoverSlot, CoverStatement};
use crate::report::ReportBody;

fn get_refusal_reason(group: &Group, submission: usize) -> Option<&RefusalReason> {
    match group.get_response(submission) {
        Some(SubmitResponse::Refused(Refusal { reason, .. })) => Some(reason),
        _ => None,
    }
}

#[test]
fn pipelined_packets_get_receipts_and_are_deleted_after_retirement() {
    let mut group = Group::new(1, build_parameters());
    for index in 0..600 {
        group.submit_new_packet(index % MEMBER_COUNT);
        group.run_step();
    }
    group.verify_promises();
    for (index, submission) in group.submissions.iter().enumerate() {
        assert!(group.is_saved(index));
        assert_eq!(group.find_batches(index).len(), 1);
        let latency = submission.response.as_ref().unwrap().0.since(submission.submitted_at);
        assert!(latency < Duration::from_secs(1), "the receipt took {latency:?}");
    }
    assert!(group.nodes.iter().all(|node| node.disk.blobs.is_empty()));
}

#[test]
fn batches_slow_down_while_a_later_group_lags_in_agreement() {
    let count_batches = |undecided_batch_count| {
        let mut group = Group::new(1, build_parameters());
        group.undecided_batch_count = undecided_batch_count;
        for index in 0..950 {
            group.submit_new_packet(index % MEMBER_COUNT);
            group.run_for_ms(20);
        }
        group.decisions.len()
    };
    // The interval is 1.5 s, 1.5 s, 2 s, and `max_batch_wait_ms`.
    assert_eq!([0, 3, 4, 100].map(count_batches), [12, 12, 9, 6]);
}

#[test]
fn idle_group_decides_no_batch() {
    let mut group = Group::new(2, build_parameters());
    group.run_for_ms(60_000);
    assert!(group.decisions.is_empty());
}

#[test]
fn repeated_packet_gets_a_receipt_each_time() {
    let mut group = Group::new(3, build_parameters());
    let packet = group.generate_packet(Epoch(0));
    for (gateway, delay_ms) in [(0, 0), (0, 300), (0, 0), (1, 8_000), (0, 0)] {
        group.submit_packet(gateway, Epoch(0), packet.clone());
        group.run_for_ms(delay_ms);
    }
    group.verify_promises();
    assert!((0..5).all(|index| group.is_saved(index)));
}

#[test]
fn wrong_length_invalid_signature_and_unopened_epoch_are_refused() {
    let mut group = Group::new(4, build_parameters());
    let packet = group.generate_packet(Epoch(1));
    let verify = |epoch, packet| {
        Request::verify_submission(&group.committee, epoch, packet, 0).err().map(|item| item.reason)
    };
    let expected_length = packet.len() as u32;
    let expected = RefusalReason::WrongLength { length: expected_length - 1, expected_length };
    assert_eq!(verify(Epoch(1), packet.slice(1..)), Some(expected));
    assert_eq!(verify(Epoch(0), packet.clone()), Some(RefusalReason::InvalidSignature));
    assert_eq!(verify(Epoch(1), packet.clone()), None);
    let early = group.submit_packet(0, Epoch(1), packet);
    group.run_step();
    let expected = RefusalReason::UnknownEpoch { epoch: Epoch(1) };
    assert_eq!(get_refusal_reason(&group, early), Some(&expected));
}

#[test]
fn leader_cannot_leave_out_a_saved_packet() {
    let mut group = Group::new(5, build_parameters());
    group.forced_reporters = Some(MemberSet(0b1110));
    group.link_filter = Box::new(|from, to, message| {
        (from, to) != (0, 3)
            || !matches!(message, Message::Block(_) | Message::RequestReceipts { .. })
    });
    let submission = group.submit_new_packet(0);
    group.verify_promises();
    assert!(group.is_saved(submission));
    assert_eq!(group.find_batches(submission), [BatchNumber(1)].into());
}

#[test]
fn gateway_refuses_above_the_lane_cap_and_recovers() {
    let parameters = Parameters { max_lane_backlog: 400, ..build_parameters() };
    let mut group = Group::new(6, parameters);
    (0..401).for_each(|_| _ = group.submit_new_packet(0));
    let other_lane = group.submit_new_packet(1);
    group.verify_promises();
    assert!((0..400).all(|index| group.is_saved(index)) && group.is_saved(other_lane));
    assert_eq!(get_refusal_reason(&group, 400), Some(&RefusalReason::Overloaded));
    assert_eq!(group.get_status(0).refusal, None);
}

#[test]
fn report_is_invalid_with_foreign_cover_or_forged_certificate() {
    let mut group = Group::new(7, build_parameters());
    group.submit_new_packet(0);
    group.submit_new_packet(1);
    group.run_until(|group| group.reports.len() == MEMBER_COUNT);
    let is_valid_after = |alter: &dyn Fn(&mut EntryReport)| {
        let mut report = group.reports[&MemberIndex(0)].clone();
        let ReportBody::Entry(body) = &mut report.body else { unreachable!() };
        alter(body);
        EntryLedger::new(MEMBER_COUNT).is_report_valid(
            &group.committee,
            &build_parameters(),
            &report,
        )
    };
    let build_cover = |owner, signer_count| {
        let slot = CoverSlot { batch: BatchNumber(1), epoch: Epoch(0), owner: MemberIndex(owner) };
        let statement = CoverStatement { slot, digest: Default::default() };
        let signers = group.nodes[..signer_count].iter().map(|node| node.context.signer());
        let signatures =
            SignatureSet(signers.map(|item| (item.index, item.sign(&statement))).collect());
        borsh::from_slice(&encode(&(statement, signatures, [0_u8; 32]))).ok()
    };
    assert!(is_valid_after(&|body| body.cover = build_cover(0, 3)));
    assert!(is_valid_after(&|_| {}));
    assert!(!is_valid_after(&|body| body.cover = build_cover(1, 3)));
    assert!(!is_valid_after(&|body| body.cover = build_cover(0, 2)));
    assert!(!is_valid_after(&|body| body.certificates[0].header.height += 1));
    assert!(!is_valid_after(&|body| _ = body.certificates[0].signatures.0.pop_first()));
    assert!(!is_valid_after(&|body| body.certificates.reverse()));
}

#[test]
fn repeated_receipt_share_is_not_signed_again() {
    let mut group = Group::new(1, build_parameters());
    let shares = Rc::new(RefCell::new(Vec::new()));
    let recorded_shares = shares.clone();
    group.link_filter = Box::new(move |from, _, message| {
        if let (1, Message::ReceiptShare { signature, .. }) = (from, message) {
            recorded_shares.borrow_mut().push(*signature);
        }
        true
    });
    let submission = group.submit_new_packet(0);
    group.run_until(|group| group.is_saved(submission));
    // With another key, a new signature would differ.
    group.nodes[1].context.config.signer.secret = IdentitySecret::generate(&mut group.rng).into();
    group.reconnect_member(0);
    group.run_step();
    let shares = shares.borrow();
    assert_eq!(shares[..], [shares[0]; 2]);
}
