//! The time from a receipt to the decision of its batch.

use std::time::Duration;

use super::group::{Group, build_parameters, build_short_epoch_parameters};
use crate::entry::Message;
use crate::ids::{Epoch, MemberIndex, MemberSet};
use crate::report::ReportBody;

/// `max_batch_wait_ms`, one link delay and the agreement.
const MAX_WAIT: Duration = Duration::from_millis(3000 + 100 + 500);

fn measure_wait(group: &mut Group, submission: usize) -> Duration {
    group.run_until(|group| {
        group.is_saved(submission) && !group.find_batches(submission).is_empty()
    });
    group.now.since(group.submissions[submission].response.as_ref().unwrap().0)
}

#[test]
fn last_batch_of_an_epoch_adds_only_the_time_for_packets_in_flight() {
    // The packets are certified around the reports at 8 s, after which the last batch opens.
    let is_in_last_batch = |start_ms| {
        let mut group = Group::new(1, build_short_epoch_parameters());
        group.run_for_ms(start_ms);
        let submission = group.submit_new_packet(0);
        let wait = measure_wait(&mut group, submission);
        assert!(wait <= MAX_WAIT + Duration::from_millis(2250), "{start_ms} ms: {wait:?}");
        group.decisions.last().unwrap().position.is_last_of_epoch
    };
    let results = Vec::from_iter((7500..8000).step_by(50).map(is_in_last_batch));
    assert!(results.contains(&false) && results.contains(&true), "{results:?}");
}

#[test]
fn first_packet_of_an_epoch_waits_from_its_receipt_while_the_last_batch_is_undecided() {
    let mut group = Group::new(1, build_short_epoch_parameters());
    group.run_until(|group| group.get_status(0).submission_epoch == Some(Epoch(1)));
    let submission = group.submit_new_packet(0);
    group.forced_reporters = Some(MemberSet::EMPTY);
    group.run_until(|group| group.is_saved(submission));
    group.run_for_ms(2000);
    group.forced_reporters = None;
    let wait = measure_wait(&mut group, submission);
    assert!(wait <= MAX_WAIT, "{wait:?}");
}

/// Gateway 0 makes member 1 report alone, and hides the next certificate from member 3. Just before
/// member 2 would report it, member 0 starts a batch with members 1 and 3.
#[test]
fn gateway_that_hides_a_certificate_cannot_make_its_packets_wait_twice() {
    let mut group = Group::new(1, build_parameters());
    group.run_for_ms(1000);
    group.force_report(1);
    group.link_filter =
        Box::new(|_, to, message| to != 3 || !matches!(message, Message::RequestReceipts { .. }));
    let submission = group.submit_new_packet(0);
    group.run_for_ms(2900);
    group.force_report(0);
    let report = group.reports.get_mut(&MemberIndex(0)).unwrap();
    let ReportBody::Entry(body) = &mut report.body else { unreachable!() };
    body.certificates.clear();
    group.force_report(3);
    group.forced_reporters = Some(MemberSet(0b1011));
    let wait = measure_wait(&mut group, submission);
    assert!(wait <= MAX_WAIT, "{wait:?}");
}
