//! Admission control in a whole cascade with the default parameters, on modelled links.

use std::collections::HashMap;

use qmix_lab::history::{Event, HistoryWriter, read_history};
use qmix_lab::report::Report;
use qmix_lab::scenario::Scenario;
use qmix_lab::simulator::run_scenario;
use qmix_protocol::directory::Parameters;

use super::{build_specification, format_fault};

/// The tips per second that links of 400 Mbit/s carry with two silent members in every group.
const SLOW_LINK_CAPACITY: f64 = 1330.0;

/// Two members of every group have the fault `kind` from the start.
fn run_cascade(text: &str, kind: &str, history: Option<HistoryWriter>) -> Report {
    let fault = format_fault(kind, "[3, 5]", "at_seconds = 0");
    let text = format!("name = 'test'\nseed = 1\nnetwork.delay_ms = [50, 300]\n{text}\n{fault}");
    let scenario =
        Scenario { parameters: Parameters::default(), ..Scenario::parse(&text).unwrap() };
    run_scenario(&scenario, build_specification(), history, false).unwrap()
}

fn verify_ramp_to_90_percent_of_the_rate(kind: &str) {
    let text = "duration_seconds = 26\nnetwork.bandwidth_mbit = 1000\n\
                traffic.rate = [[0, 45], [5, 45], [6, 2250]]\n\
                expectations.min_saved_percent = 99.9";
    let report = run_cascade(text, kind, None);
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

#[test]
fn declared_capacity_keeps_every_tip_in_time_when_the_rate_is_too_high() {
    let text = "duration_seconds = 60\nnetwork.bandwidth_mbit = 400\ntraffic.rate = [[0, 2660]]";
    let report = run_cascade(text, "silent", None);
    assert!(report.passed && report.delivered_per_second > 0.85 * SLOW_LINK_CAPACITY, "{report}");
}

/// The tips before the first late batch are late too.
#[test]
fn window_finds_the_capacity_when_the_declared_bandwidth_is_too_high_as_well() {
    let text = "duration_seconds = 170\nnetwork.bandwidth_mbit = 400\n\
                network.declared_bandwidth_mbit = 10000\ntraffic.rate = [[0, 2660]]";
    let file = tempfile::NamedTempFile::new().unwrap();
    run_cascade(text, "silent", Some(HistoryWriter::create(file.path()).unwrap()));
    let (mut receipt_times, mut delivery_times) = (HashMap::new(), HashMap::new());
    read_history(file.path(), |event| match *event {
        Event::Receipt { tip, time, .. } => _ = receipt_times.insert(tip, time),
        Event::Delivery { tip: Some(tip), time, .. } => _ = delivery_times.insert(tip, time),
        _ => {}
    })
    .unwrap();
    for (tip, time) in receipt_times.iter().filter(|item| *item.1 >= 50.0) {
        assert!(delivery_times[tip] - time <= 30.0, "tip {tip}, saved at {time} s, is late");
    }
    let saved_count = receipt_times.values().filter(|time| (110.0..170.0).contains(*time)).count();
    assert!(saved_count as f64 / 60.0 > 0.9 * SLOW_LINK_CAPACITY, "{saved_count} tips in 60 s");
}

#[test]
fn links_that_are_too_slow_for_the_cover_save_no_tip() {
    let text = "duration_seconds = 20\nnetwork.bandwidth_mbit = 50\ntraffic.rate = [[0, 200]]";
    let report = run_cascade(text, "silent", None);
    assert!(report.tips.refused > 0 && report.tips.saved == 0, "{report}");
}
