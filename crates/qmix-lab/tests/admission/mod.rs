//! Admission control in a whole cascade with the default parameters, on modelled links.

use std::collections::HashMap;
use std::ops::Range;

use qmix_crypto::LayerLayout;
use qmix_lab::history::{Event, HistoryWriter, read_history};
use qmix_lab::report::{Report, ViolationKind};
use qmix_lab::scenario::Scenario;
use qmix_lab::simulator::{Specification, run_scenario};
use qmix_protocol::directory::Parameters;
use qmix_protocol::directory::capacity::PacketWork;

use super::format_fault;

mod measured_delays;
mod slow_members;

/// With these members silent, the rest have the most joins in sequence.
const SILENT_PAIR: &str = "[2, 6]";
/// These members lead consecutive views, and leave the rest as many joins in sequence.
const LEADING_PAIR: &str = "[1, 2]";

struct SavedTip {
    receipt_time: f64,
    delivery_time: f64,
}

/// Runs with the faults `kinds` at `members` of every group from the start. A simulated packet stands
/// for `scale`, which must divide the cover and be small beside the rate.
fn run_cascade(text: &str, kinds: &[&str], members: &str, scale: u32) -> (Report, Vec<SavedTip>) {
    let faults = kinds.iter().map(|kind| format_fault(kind, members, "at_seconds = 0"));
    let faults = String::from_iter(faults);
    let text = format!("name = 'test'\nseed = 1\nnetwork.delay_ms = [50, 300]\n{text}\n{faults}");
    run_with_history(
        &text,
        Specification { scale: scale.try_into().unwrap(), ..Default::default() },
    )
}

fn run_with_history(text: &str, specification: Specification) -> (Report, Vec<SavedTip>) {
    let scenario = Scenario::parse(text).unwrap();
    let file = tempfile::NamedTempFile::new().unwrap();
    let history = HistoryWriter::create(file.path()).unwrap();
    let report = run_scenario(&scenario, specification, Some(history), false).unwrap();
    let (mut receipt_times, mut delivery_times) = (HashMap::new(), HashMap::new());
    read_history(file.path(), |event| match *event {
        Event::Receipt { tip, time, .. } => _ = receipt_times.insert(tip, time),
        Event::Delivery { tip: Some(tip), time, .. } => _ = delivery_times.insert(tip, time),
        _ => {}
    })
    .unwrap();
    let build_tip =
        |(tip, receipt_time)| SavedTip { receipt_time, delivery_time: delivery_times[&tip] };
    (report, receipt_times.into_iter().map(build_tip).collect())
}

fn measure_saved_rate(tips: &[SavedTip], seconds: Range<f64>) -> f64 {
    let saved_count = tips.iter().filter(|tip| seconds.contains(&tip.receipt_time)).count();
    saved_count as f64 / (seconds.end - seconds.start)
}

fn derive_rate(bandwidth_mbit: u32) -> f64 {
    Parameters::default().derive_admission_rate(LayerLayout::new(2).unwrap(), bandwidth_mbit).into()
}

/// Returns the tips per second that fill a link of `bandwidth_mbit` beside the cover, while five
/// lanes carry them.
fn compute_tip_capacity(bandwidth_mbit: u32) -> f64 {
    let cover_rate = Parameters::default().compute_cover_rate();
    let mut work = PacketWork::new(LayerLayout::new(2).unwrap());
    // A gateway sends its lane to six members, and the lane has a fifth of the tips, not a seventh.
    work.copy_count += 6.0 / 5.0 - 6.0 / 7.0;
    work.compute_link_capacity(bandwidth_mbit) - cover_rate
}

fn has_alarm(report: &Report, text: &str) -> bool {
    report.measurements.alarms.keys().any(|alarm| alarm.contains(text))
}

fn assert_only_late_tips(report: &Report) {
    assert!(report.violations.iter().all(|item| item.kind == ViolationKind::Late), "{report}");
}

fn verify_ramp_to_90_percent_of_the_rate(kind: &str, members: &str) {
    let text = format!(
        "duration_seconds = 26\nnetwork.bandwidth_mbit = 1000\n\
         traffic.rate = [[0, 60], [5, 60], [6, {}]]\nexpectations.min_saved_percent = 99.9",
        0.9 * derive_rate(1000)
    );
    let (report, _) = run_cascade(&text, &[kind], members, 125);
    assert!(report.passed, "{report}");
}

#[test]
fn ramp_is_not_refused_with_two_silent_lanes() {
    verify_ramp_to_90_percent_of_the_rate("silent", SILENT_PAIR);
}

#[test]
fn ramp_is_not_refused_with_two_flooding_lanes() {
    verify_ramp_to_90_percent_of_the_rate("flood", LEADING_PAIR);
}

/// Every tip must be in time, and the rate must hold without the initial burst.
#[test]
fn overload_of_links_with_their_true_bandwidth_keeps_90_percent_in_time() {
    // The manual's figure, so that a lower derived rate fails the test.
    let rate = 1060.0;
    let text = format!(
        "duration_seconds = 100\ntraffic.rate = [[0, {}]]\nnetwork.bandwidth_mbit = 400",
        2.0 * compute_tip_capacity(400)
    );
    let (report, tips) = run_cascade(&text, &["flood", "stall"], LEADING_PAIR, 100);
    let saved_rate = measure_saved_rate(&tips, 20.0..100.0);
    assert!(report.passed && saved_rate > 0.9 * rate, "{saved_rate} tips/s: {report}");
}

/// The rate is set, because these links would carry the highest derived one.
#[test]
fn overload_of_links_with_a_false_bandwidth_keeps_90_percent_in_time() {
    let capacity = compute_tip_capacity(320);
    let text = format!(
        "duration_seconds = 170\ntraffic.rate = [[0, {}]]\n\
         network.bandwidth_mbit = 320\nnetwork.declared_bandwidth_mbit = 10000\n\
         parameters.admission_rate = 2528",
        2.0 * capacity
    );
    let (report, tips) = &run_cascade(&text, &["silent"], SILENT_PAIR, 200);
    assert!(report.passed, "{report}");
    assert!(has_alarm(report, "limits new tips") && has_alarm(report, "have a slow link"));
    let saved_rate = measure_saved_rate(tips, 90.0..170.0);
    assert!(saved_rate > 0.9 * capacity, "{saved_rate} of {capacity} tips/s");
    for start in (90..170).step_by(10).map(f64::from) {
        let ratio = measure_saved_rate(tips, start..start + 10.0) / saved_rate;
        assert!((0.75..1.25).contains(&ratio), "the rate at {start} s is {ratio} times its mean");
    }
}

#[test]
fn links_that_are_too_slow_for_the_cover_cause_refusals_and_lose_no_tip() {
    let text = "duration_seconds = 70\ntraffic.rate = [[0, 100]]\n\
                network.bandwidth_mbit = 47\nnetwork.declared_bandwidth_mbit = 1000";
    let (report, _) = run_cascade(text, &["silent"], SILENT_PAIR, 100);
    assert_only_late_tips(&report);
    assert!(report.tips.refused > 0 && has_alarm(&report, "refuses all tips"), "{report}");
}

/// The processors carry about two thirds of a load that is below the rate.
fn run_saturated_cascade(faults: &str) -> Report {
    let text = "name = 'test'\nseed = 1\nduration_seconds = 45\ntraffic.rate = [[0, 1500]]\n\
                network = { delay_ms = [50, 300], bandwidth_mbit = 1000 }\n\
                parameters.admission_rate = 1515";
    let specification =
        Specification { scale: 125.try_into().unwrap(), cores: 0.4, ..Default::default() };
    let scenario = Scenario::parse(&format!("{text}\n{faults}")).unwrap();
    let report = run_scenario(&scenario, specification, None, false).unwrap();
    assert_only_late_tips(&report);
    assert!(report.tips.saved >= 300 * 45, "{report}");
    report
}

/// The processors mix at least 400 tips/s in time.
fn assert_90_percent_of_the_lowest_limit_saved(report: &Report) {
    assert!(report.tips.saved >= 360 * 45, "fewer tips are saved than the limit admits: {report}");
}

#[test]
fn saturated_processors_make_no_saved_tip_late() {
    let report = run_saturated_cascade("");
    assert_90_percent_of_the_lowest_limit_saved(&report);
    assert!(report.passed && report.tips.refused > 0, "{report}");
    assert!(has_alarm(&report, "have a slow processor"));
}

/// Each source that a cheating gateway leaves without an answer keeps posting to the honest ones.
#[test]
fn saturated_processors_and_two_stalling_members_make_no_saved_tip_late() {
    let report = run_saturated_cascade(&format_fault("stall", "[2, 5]", "at_seconds = 0"));
    assert!(report.passed, "{report}");
    assert_90_percent_of_the_lowest_limit_saved(&report);
}
