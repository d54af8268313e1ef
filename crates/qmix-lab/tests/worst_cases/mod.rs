//! The worst attacks that searches have found on working links, at the derived `admission_rate`.
//! Each file has the `layer_order` for which it was found.

use std::num::NonZeroU32;

use qmix_lab::report::{Report, ViolationKind};
use qmix_lab::scenario::Scenario;
use qmix_lab::simulator::{Specification, run_scenario};

const SLOW_LINKS: &str = include_str!("../../../../scenarios/simulated/worst-slow-links.toml");
const FIXED_PAIR: &str = include_str!("../../../../scenarios/simulated/worst-fixed-pair.toml");
const MOVING_PAIR: &str = include_str!("../../../../scenarios/simulated/worst-derived-rate.toml");
const MOVING_FLOOD: &str = include_str!("../../../../scenarios/simulated/worst-moving-flood.toml");
const LAST_BATCH: &str = include_str!("../../../../scenarios/simulated/worst-last-batch.toml");
const HIGHEST_RATE: &str = include_str!("../../../../scenarios/simulated/worst-highest-rate.toml");

const ORDER_3_HIGHEST_RATE: &str =
    include_str!("../../../../scenarios/simulated/worst-order-3-highest-rate.toml");
const ORDER_3_SLOW_LINKS: &str =
    include_str!("../../../../scenarios/simulated/worst-order-3-slow-links.toml");
const RESTARTED_PAIR: &str =
    include_str!("../../../../scenarios/simulated/worst-restarted-pair.toml");

/// The part of the load within the rate that every attack must leave saved.
const MIN_SAVED_FRACTION: f64 = 0.9;

fn run_attack(scenario: &Scenario, scale: u32) -> Report {
    // The searches ran on such paths, which is what tunnels between test machines have carried.
    let path_mbit = NonZeroU32::new(170);
    let specification =
        Specification { scale: scale.try_into().unwrap(), path_mbit, ..Default::default() };
    run_scenario(scenario, specification, None, false).unwrap()
}

fn verify_deadline(scenario: &Scenario, scale: u32) -> Report {
    let report = run_attack(scenario, scale);
    let admitted_count = f64::from(scenario.compute_expected_rate()) * scenario.duration_seconds;
    let min_saved_count = MIN_SAVED_FRACTION * admitted_count.min(report.tips.offered as f64);
    assert!(report.passed && report.tips.saved as f64 >= min_saved_count, "{report}");
    report
}

/// Runs the scenario `text` with a load of 88% of its rate instead of `load`.
fn run_below_the_rate(text: &str, load: u32, scale: u32) -> Report {
    let rate = Scenario::parse(text).unwrap().compute_expected_rate();
    let text = text.replace(&format!("[[0, {load}]]"), &format!("[[0, {}]]", rate * 88 / 100));
    verify_deadline(&Scenario::parse(&text).unwrap(), scale)
}

fn verify_no_refusal_below_the_rate(text: &str, load: u32, scale: u32) {
    let report = run_below_the_rate(text, load, scale);
    assert!(report.tips.saved == report.tips.offered, "tips were refused below the rate: {report}");
}

#[test]
fn flood_on_the_slowest_links_keeps_the_deadline() {
    verify_deadline(&Scenario::parse(SLOW_LINKS).unwrap(), 40);
}

#[test]
fn flood_on_the_slowest_links_causes_no_refusal_below_the_rate() {
    verify_no_refusal_below_the_rate(SLOW_LINKS, 360, 20);
}

#[test]
fn worst_attack_of_a_fixed_pair_keeps_the_deadline() {
    verify_deadline(&Scenario::parse(FIXED_PAIR).unwrap(), 125);
}

#[test]
fn worst_attack_of_a_fixed_pair_causes_no_refusal_below_the_rate() {
    verify_no_refusal_below_the_rate(FIXED_PAIR, 3450, 125);
}

#[test]
fn worst_attack_of_a_moving_pair_keeps_the_deadline() {
    verify_deadline(&Scenario::parse(MOVING_PAIR).unwrap(), 125);
}

#[test]
fn worst_attack_of_a_moving_pair_keeps_the_deadline_at_another_scale() {
    verify_deadline(&Scenario::parse(MOVING_PAIR).unwrap(), 100);
}

#[test]
fn worst_attack_of_a_moving_pair_keeps_the_deadline_at_the_highest_derived_rate() {
    let text = MOVING_PAIR.replace("bandwidth_mbit = 1000\n", "bandwidth_mbit = 10000\n");
    assert_ne!(text, MOVING_PAIR);
    verify_deadline(&Scenario::parse(&text).unwrap(), 125);
}

#[test]
fn worst_attacks_keep_the_deadline_on_the_slowest_link_with_the_highest_rate() {
    for text in [HIGHEST_RATE, LAST_BATCH, MOVING_PAIR] {
        let text = text.replace("bandwidth_mbit = 1000\n", "bandwidth_mbit = 700\n");
        assert!(text.contains("bandwidth_mbit = 700\n"));
        verify_deadline(&Scenario::parse(&text).unwrap(), 125);
    }
}

#[test]
fn flood_that_moves_between_three_pairs_keeps_the_deadline() {
    verify_deadline(&Scenario::parse(MOVING_FLOOD).unwrap(), 125);
}

#[test]
fn epochs_last_batch_keeps_the_deadline_with_two_faulty_members() {
    verify_deadline(&Scenario::parse(LAST_BATCH).unwrap(), 125);
}

#[test]
#[should_panic(expected = "tips were refused below the rate")]
fn known_issue_flood_that_moves_between_three_pairs_causes_no_refusal() {
    verify_no_refusal_below_the_rate(MOVING_FLOOD, 1330, 125);
}

#[test]
fn flood_that_moves_between_three_pairs_leaves_nine_tenths_saved() {
    let report = run_below_the_rate(MOVING_FLOOD, 1330, 125);
    let min_saved_count = MIN_SAVED_FRACTION * report.tips.offered as f64;
    assert!(report.tips.saved as f64 >= min_saved_count, "too few tips were saved: {report}");
}

#[test]
fn moving_pair_keeps_the_deadline_on_overloaded_slow_links() {
    let text = MOVING_PAIR.replace("bandwidth_mbit = 1000\n", "bandwidth_mbit = 200\n");
    verify_deadline(&Scenario::parse(&text.replace("[[0, 3000]]", "[[0, 360]]")).unwrap(), 40);
}

#[test]
fn worst_attack_on_the_default_order_keeps_the_deadline_at_the_highest_rate() {
    verify_deadline(&Scenario::parse(ORDER_3_HIGHEST_RATE).unwrap(), 200);
}

#[test]
fn flood_on_the_slowest_links_of_the_default_order_keeps_the_deadline() {
    verify_deadline(&Scenario::parse(ORDER_3_SLOW_LINKS).unwrap(), 40);
}

#[test]
fn flood_on_the_slowest_links_of_the_default_order_causes_no_refusal_below_the_rate() {
    verify_no_refusal_below_the_rate(ORDER_3_SLOW_LINKS, 360, 20);
}

#[test]
fn moving_pair_keeps_the_deadline_with_the_default_order() {
    let text = MOVING_PAIR.replace("layer_order = 2\n", "");
    assert_ne!(text, MOVING_PAIR);
    verify_deadline(&Scenario::parse(&text).unwrap(), 200);
}

#[test]
#[should_panic(expected = "tips are late")]
fn known_issue_pair_that_stops_while_another_catches_up_makes_tips_late() {
    let report = run_attack(&Scenario::parse(RESTARTED_PAIR).unwrap(), 200);
    assert_eq!(report.tips.delivered, report.tips.offered, "{report}");
    assert!(report.violations.iter().all(|item| item.kind == ViolationKind::Late), "{report}");
    assert!(report.passed, "tips are late: {report}");
}

#[test]
fn pair_that_stops_3_s_after_the_restart_of_another_keeps_the_deadline() {
    let text = (RESTARTED_PAIR.replace("duration_seconds = 15\n", "duration_seconds = 12\n"))
        .replace("duration_seconds = 26.5\n", "duration_seconds = 23.5\n");
    let report = run_attack(&Scenario::parse(&text).unwrap(), 200);
    assert!(report.passed && report.tips.delivered == report.tips.offered, "{report}");
}
