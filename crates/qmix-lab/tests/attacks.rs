//! The scenarios' Byzantine faults in virtual time, where the machine's load has no effect.

use std::time::Duration;

use qmix_lab::scenario::FaultKind;
use qmix_lab::simulator::{Summary, run_attack};
use qmix_protocol::MemberSet;

/// Members 0 and 3 compute the first six layers together, and 0 leads the first batches.
const COLLUDERS: MemberSet = MemberSet(0b1001);
/// One tip, whose batch meets the faults of all groups in turn before any of them is known.
const SINGLE_TIP: Duration = Duration::from_secs(3600);
const STEADY_TIPS: Duration = Duration::from_secs(6);

/// The simulator checks the 30 s deadline and every safety promise.
fn verify_attack(kind: FaultKind, tip_interval: Duration) -> Summary {
    let summary = run_attack(1, kind, COLLUDERS, tip_interval).unwrap();
    assert!(summary.tip_count > 0);
    summary
}

#[test]
fn first_batch_keeps_the_deadline_when_workers_tamper() {
    verify_attack(FaultKind::Tamper, SINGLE_TIP);
}

#[test]
fn first_batch_keeps_the_deadline_when_workers_withhold() {
    verify_attack(FaultKind::Withhold, SINGLE_TIP);
}

#[test]
fn first_batch_keeps_the_deadline_when_workers_stall_in_turn() {
    verify_attack(FaultKind::Stall, SINGLE_TIP);
}

#[test]
fn false_timeouts_cause_no_view_change() {
    assert_eq!(verify_attack(FaultKind::FalseTimeout, STEADY_TIPS).view_change_count, 0);
}

#[test]
fn cheating_leaders_keep_no_tip_past_the_deadline() {
    for kind in [FaultKind::SlowLeader, FaultKind::Equivocate, FaultKind::Censor] {
        verify_attack(kind, STEADY_TIPS);
    }
}

#[test]
fn rolling_crashes_keep_no_tip_past_the_deadline() {
    verify_attack(FaultKind::Kill, STEADY_TIPS);
}
