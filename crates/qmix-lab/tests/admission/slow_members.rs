//! Honest members whose machines become slow.

use qmix_lab::simulator::Specification;

use super::{assert_only_late_tips, has_alarm, measure_saved_rate, run_with_history};

const SLOW_MEMBERS: &str = include_str!("../../../../scenarios/links/slow-members.toml");
const SLOWER_PROCESSOR: &str =
    include_str!("../../../../scenarios/simulated/slower-processor.toml");
const SLOW_SYNCS: &str = include_str!("../../../../scenarios/links/slow-syncs.toml");

fn build_specification(scale: u32, cores: f64) -> Specification {
    Specification { scale: scale.try_into().unwrap(), cores, ..Default::default() }
}

#[test]
fn slow_member_beside_two_faulty_ones_makes_no_tip_late_at_the_opening_load() {
    let (report, _) = run_with_history(SLOW_MEMBERS, build_specification(200, 3.0));
    assert!(report.passed, "{report}");
}

#[test]
fn slower_processor_limits_the_rate_until_it_recovers_and_is_named() {
    let (report, tips) = run_with_history(SLOWER_PROCESSOR, build_specification(200, 8.0));
    assert_only_late_tips(&report);
    assert!(has_alarm(&report, "late; members [4] of group 2 have a slow processor"), "{report}");
    // Only the tips that were saved before the slowness showed are late.
    let late_tips = tips.iter().filter(|tip| tip.delivery_time - tip.receipt_time > 30.0);
    let last_receipt_time = late_tips.map(|tip| tip.receipt_time).fold(0.0, f64::max);
    assert!(last_receipt_time < 35.0, "a tip that was saved at {last_receipt_time} s is late");
    let rates = [35.0..60.0, 85.0..95.0].map(|seconds| measure_saved_rate(&tips, seconds));
    assert!((500.0..1300.0).contains(&rates[0]) && rates[1] > 1600.0, "{rates:?} tips/s");
}

#[test]
fn syncs_of_a_second_close_the_cascade_within_10_s_and_the_alarm_names_the_disks() {
    let (report, tips) = run_with_history(SLOW_SYNCS, build_specification(100, 8.0));
    assert!(report.passed && has_alarm(&report, "refuses all tips"), "{report}");
    let open_seconds = report.timeline.iter().filter(|row| row.saved > 0).map(|row| row.second);
    let open_seconds = Vec::from_iter(open_seconds.filter(|second| (30..70).contains(second)));
    assert!(open_seconds.is_empty(), "tips of seconds {open_seconds:?} were saved");
    assert!(measure_saved_rate(&tips, 90.0..100.0) > 150.0, "{report}");
}
