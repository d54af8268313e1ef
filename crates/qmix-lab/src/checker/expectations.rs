//! Checks of a report's totals.

use super::Violations;
use super::resources::compute_growth_percent;
use crate::report::{Report, ViolationKind};
use crate::scenario::Scenario;

/// With `expects_saved_percent_miss`, a run must still save this part of its load up to `admission_rate`.
const MIN_ADMITTED_FRACTION: f64 = 0.9;

pub(super) fn check_report(scenario: &Scenario, report: &Report, violations: &mut Violations) {
    let (expected, measurements) = (&scenario.expectations, &report.measurements);
    if report.tips.saved == 0 {
        violations.add(ViolationKind::NoSavedTip, || {
            format!("0 of {} offered tips have a receipt", report.tips.offered)
        });
    }
    if report.tips.delivered > 0 && report.batch_count == 0 {
        violations.add(ViolationKind::InconsistentHistory, || {
            format!("{} tips arrived, and there are 0 batch events", report.tips.delivered)
        });
    }
    for failure in &measurements.failures {
        violations.add(ViolationKind::RunFailure, || failure.clone());
    }
    let faults = measurements.faults.iter().zip(&measurements.fault_action_count);
    for (index, (fault, _)) in faults.enumerate().filter(|(_, (_, count))| **count == 0) {
        violations.add(ViolationKind::InactiveFault, || {
            format!("faults[{index}] of kind {:?} performed 0 actions", fault.kind)
        });
    }
    if let Some(text) = &expected.alarm
        && !measurements.alarms.keys().any(|alarm| alarm.contains(text))
    {
        violations.add(ViolationKind::MissingAlarm, || format!("no alarm contains {text:?}"));
    }

    let to_float = |limit: Option<u64>| limit.map(|limit| limit as f64);
    let overload_seconds = expected.overload_after_seconds.unwrap_or(f64::INFINITY);
    let rows = report.timeline.iter().filter(|row| f64::from(row.second) < overload_seconds);
    let (saved_count, offered_count) = rows
        .clone()
        .fold((0, 0), |(saved, offered), row| (saved + row.saved, offered + row.offered));
    let saved_percent = 100.0 * saved_count as f64 / offered_count.max(1) as f64;
    let last_saved_second = report.timeline.iter().rfind(|row| row.saved > 0);
    let (min_saved_percent, min_throughput) = if expected.expects_saved_percent_miss {
        let min_rate = MIN_ADMITTED_FRACTION
            * f64::from(scenario.compute_expected_rate())
            * f64::from(scenario.topology.cascades);
        let min_count: f64 =
            rows.map(|row| min_rate.min(MIN_ADMITTED_FRACTION * row.offered as f64)).sum();
        (
            Some(100.0 * min_count / offered_count.max(1) as f64),
            expected.min_throughput.map(|limit| limit.min(min_rate)),
        )
    } else {
        (expected.min_saved_percent, expected.min_throughput)
    };
    if expected.expects_saved_percent_miss
        && expected.min_saved_percent.is_none_or(|limit| saved_percent >= limit)
    {
        violations.add(ViolationKind::UnmetExpectation, || {
            format!("expects_saved_percent_miss is set, but {saved_percent}% is no miss")
        });
    }
    let minimums = [
        ("min_saved_percent", min_saved_percent, saved_percent),
        ("min_throughput", min_throughput, compute_throughput(scenario, report)),
        ("min_epoch_count", to_float(expected.min_epoch_count), report.epoch_count as f64),
        (
            "min_max_tips_per_batch",
            to_float(expected.min_max_tips_per_batch),
            report.max_tips_per_batch as f64,
        ),
        (
            "saves_after_seconds",
            expected.saves_after_seconds,
            last_saved_second.map_or(0.0, |row| row.second.into()),
        ),
    ];
    let maximums = [
        ("max_unchecked_percent", Some(expected.max_unchecked_percent), report.unchecked_percent),
        (
            "max_p99_delivery_seconds",
            expected.max_p99_delivery_seconds,
            report.delivery_seconds.p99,
        ),
        (
            "max_view_changes_per_group",
            to_float(expected.max_view_changes_per_group),
            measurements.max_view_changes_per_group as f64,
        ),
        (
            "max_member_rss_bytes",
            to_float(expected.max_member_rss_bytes),
            measurements.max_member_rss_bytes as f64,
        ),
        (
            "max_resource_growth_percent",
            expected.max_resource_growth_percent,
            compute_growth_percent(&measurements.resource_trends),
        ),
        (
            "max_busiest_source_lag_seconds",
            expected.max_busiest_source_lag_seconds,
            report.busiest_source_lag_seconds,
        ),
    ];
    let mut check_limit = |(name, limit, value): (&str, Option<f64>, f64), sign: f64| {
        if let Some(limit) = limit.filter(|limit| (value - limit) * sign > 0.0) {
            violations.add(ViolationKind::UnmetExpectation, || {
                format!("{name} is {limit}, and the run measured {value}")
            });
        }
    };
    minimums.into_iter().for_each(|minimum| check_limit(minimum, -1.0));
    maximums.into_iter().for_each(|maximum| check_limit(maximum, 1.0));
}

/// Returns the tips per second that arrived in the second half of the load.
fn compute_throughput(scenario: &Scenario, report: &Report) -> f64 {
    let seconds = scenario.duration_seconds / 2.0..scenario.duration_seconds;
    let rows = report.timeline.iter().filter(|row| seconds.contains(&f64::from(row.second)));
    rows.map(|row| row.delivered as f64).sum::<f64>() / (seconds.end - seconds.start)
}
