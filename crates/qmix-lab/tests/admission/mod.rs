//! Admission control in a whole cascade with the default parameters, on modelled links.

use std::collections::HashMap;
use std::ops::Range;

use qmix_crypto::LayerLayout;
use qmix_lab::history::{Event, HistoryWriter, read_history};
use qmix_lab::report::Report;
use qmix_lab::scenario::Scenario;
use qmix_lab::simulator::{Specification, run_scenario};
use qmix_protocol::directory::Parameters;

use super::{build_specification, format_fault};

/// The tips per second that links of 400 Mbit/s carry with two silent members in every group.
const SLOW_LINK_CAPACITY: f64 = 1330.0;

struct SavedTip {
    receipt_time: f64,
    delivery_time: f64,
}

/// Two members of every group have the fault `kind` from the start.
fn run_cascade(text: &str, kind: &str, specification: Specification) -> (Report, Vec<SavedTip>) {
    let fault = format_fault(kind, "[3, 5]", "at_seconds = 0");
    let text = format!("name = 'test'\nseed = 1\nnetwork.delay_ms = [50, 300]\n{text}\n{fault}");
    let scenario = Scenario::parse(&text).unwrap();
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

fn verify_ramp_to_90_percent_of_the_rate(kind: &str) {
    let text = "duration_seconds = 26\nnetwork.bandwidth_mbit = 1000\nparameters.admission_rate = 2500\n\
                traffic.rate = [[0, 45], [5, 45], [6, 2250]]\n\
                expectations.min_saved_percent = 99.9";
    let (report, _) = run_cascade(text, kind, build_specification());
    assert!(report.passed, "{report}");
}

#[test]
fn ramp_is_not_refused_with_two_silent_lanes() {
    verify_ramp_to_90_percent_of_the_rate("silent");
}

#[test]
fn ramp_is_not_refused_with_two_flooding_lanes() {
    verify_ramp_to_90_percent_of_the_rate("flood");
}

/// Offers twice `capacity`, which is in tips per second, for 100 s. Every tip must be in time, and the
/// rate must hold without the initial burst.
fn verify_overload(settings: &str, kind: &str, capacity: f64) {
    let text =
        format!("duration_seconds = 100\ntraffic.rate = [[0, {}]]\n{settings}", 2.0 * capacity);
    let (report, tips) = run_cascade(&text, kind, build_specification());
    let saved_rate = measure_saved_rate(&tips, 20.0..100.0);
    assert!(report.passed && saved_rate > 0.9 * capacity, "{saved_rate} tips/s: {report}");
}

#[test]
fn overload_of_links_with_their_true_bandwidth_keeps_90_percent_in_time() {
    let rate = Parameters::default().derive_admission_rate(LayerLayout::new(2).unwrap(), 400);
    verify_overload("network.bandwidth_mbit = 400", "stall", rate.into());
}

#[test]
#[ignore = "the window reacts too late, and then admits 78% of the capacity"]
fn overload_of_links_with_a_false_bandwidth_keeps_90_percent_in_time() {
    let settings = "network.bandwidth_mbit = 400\nnetwork.declared_bandwidth_mbit = 10000";
    verify_overload(settings, "silent", SLOW_LINK_CAPACITY);
}

/// The model's relays do not measure slow paths, so these stand for a cascade that has become slower
/// than it measured. Only a late batch shows that, so the tips before it are late too.
#[test]
fn window_finds_the_capacity_of_a_cascade_that_is_slower_than_it_measured() {
    let specification =
        Specification { path_mbit: 70.try_into().unwrap(), ..build_specification() };
    let (_, tips) = run_cascade(
        "duration_seconds = 170\nparameters.admission_rate = 2500\ntraffic.rate = [[0, 2660]]",
        "silent",
        specification,
    );
    let late_tips = tips.iter().filter(|tip| tip.delivery_time - tip.receipt_time > 30.0);
    let last_receipt_time = late_tips.clone().map(|tip| tip.receipt_time).fold(0.0, f64::max);
    assert!(last_receipt_time < 50.0, "a tip that was saved at {last_receipt_time} s is late");
    // The late batches were queued, so they arrived at the cascade's capacity.
    let times = late_tips.map(|tip| tip.delivery_time);
    let (start, end) = (times.clone().fold(f64::MAX, f64::min), times.clone().fold(0.0, f64::max));
    let capacity = times.filter(|&time| time > start).count() as f64 / (end - start);
    let saved_rate = measure_saved_rate(&tips, 110.0..170.0);
    assert!(capacity > 1000.0 && saved_rate > 0.9 * capacity, "{saved_rate} of {capacity} tips/s");
}
