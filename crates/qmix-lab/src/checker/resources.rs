//! Summaries of resource use: the load of each machine, and growth in the relays.

use std::collections::BTreeMap;
use std::ops::Range;

use crate::report::{MachineRow, Measurements, ResourceRow, ResourceTrend, compute_median};

const WINDOW_SECONDS: u32 = 10;
const MAX_USE_PERCENT: f32 = 90.0;
const MAX_STEAL_PERCENT: f32 = 50.0;
const MAX_DROPPED_PACKET_PERCENT: f32 = 1.0;
const MAX_LAG_MS: u32 = 1000;

fn select_maximums(left: MachineRow, right: MachineRow) -> MachineRow {
    MachineRow {
        second: left.second,
        cpu_percent: left.cpu_percent.max(right.cpu_percent),
        core_count: left.core_count.max(right.core_count),
        steal_percent: left.steal_percent.max(right.steal_percent),
        disk_wait_percent: left.disk_wait_percent.max(right.disk_wait_percent),
        memory_percent: left.memory_percent.max(right.memory_percent),
        open_file_percent: left.open_file_percent.max(right.open_file_percent),
        dropped_packet_percent: left.dropped_packet_percent.max(right.dropped_packet_percent),
        lag_ms: left.lag_ms.max(right.lag_ms),
    }
}

/// Each batch causes a burst, so the rates are means over `rows`.
fn summarize_window(rows: &[MachineRow]) -> MachineRow {
    let compute_mean =
        |field: fn(&MachineRow) -> f32| rows.iter().map(field).sum::<f32>() / rows.len() as f32;
    MachineRow {
        second: rows[0].second / WINDOW_SECONDS * WINDOW_SECONDS,
        cpu_percent: compute_mean(|row| row.cpu_percent),
        steal_percent: compute_mean(|row| row.steal_percent),
        disk_wait_percent: compute_mean(|row| row.disk_wait_percent),
        dropped_packet_percent: compute_mean(|row| row.dropped_packet_percent),
        ..rows.iter().copied().fold(rows[0], select_maximums)
    }
}

/// Adds one machine's `rows`, which ascend in time, to the timeline of its `role`.
pub fn add_machine_rows(measurements: &mut Measurements, role: &str, rows: &[MachineRow]) {
    let timeline = measurements.machine_timeline.entry(role.into()).or_default();
    for window in iter_windows(rows) {
        match timeline.binary_search_by_key(&window.second, |row| row.second) {
            Ok(index) => timeline[index] = select_maximums(timeline[index], window),
            Err(index) => timeline.insert(index, window),
        }
    }
}

fn iter_windows(rows: &[MachineRow]) -> impl Iterator<Item = MachineRow> {
    rows.chunk_by(|a, b| a.second / WINDOW_SECONDS == b.second / WINDOW_SECONDS)
        .map(summarize_window)
}

/// A field's name, its limit on a client machine, and its accessor.
type Limit = (&'static str, f32, fn(&MachineRow) -> f32);

const CLIENT_LIMITS: [Limit; 6] = [
    ("cpu_percent", MAX_USE_PERCENT, |row| row.cpu_percent),
    ("steal_percent", MAX_STEAL_PERCENT, |row| row.steal_percent),
    ("memory_percent", MAX_USE_PERCENT, |row| row.memory_percent),
    ("open_file_percent", MAX_USE_PERCENT, |row| row.open_file_percent),
    ("dropped_packet_percent", MAX_DROPPED_PACKET_PERCENT, |row| row.dropped_packet_percent),
    ("lag_ms", MAX_LAG_MS as f32, |row| row.lag_ms as f32),
];

/// Describes each limit that client `machine` reached in `rows`, which ascend in time.
pub fn list_overloads(machine: usize, rows: &[MachineRow]) -> Vec<String> {
    let describe_overload = |(name, limit, field): Limit| {
        let mut windows = iter_windows(rows).filter(|row| field(row) >= limit).peekable();
        let second = windows.peek()?.second;
        let maximum = windows.map(|row| field(&row)).fold(0.0, f32::max);
        Some(format!("machine {machine}: {name} reached {maximum:.0}, from {second} s on"))
    };
    CLIENT_LIMITS.into_iter().filter_map(describe_overload).collect()
}

/// Returns the seconds of each window of `rows` in which a client machine would be at a limit. A task's
/// lag extends its window.
pub fn list_overloaded_windows(rows: &[MachineRow]) -> Vec<Range<u32>> {
    let is_overloaded =
        |row: &MachineRow| CLIENT_LIMITS.iter().any(|(_, limit, field)| field(row) >= *limit);
    let get_seconds = |row: MachineRow| row.second..row.second + WINDOW_SECONDS + row.lag_ms / 1000;
    iter_windows(rows).filter(is_overloaded).map(get_seconds).collect()
}

/// Returns the maximums of the `rows` of each second, in ascending order.
pub fn build_resource_timeline(rows: impl IntoIterator<Item = ResourceRow>) -> Vec<ResourceRow> {
    let mut maximums = BTreeMap::<_, ResourceRow>::new();
    for row in rows {
        let maximum = maximums.entry(row.second).or_insert(row);
        maximum.rss_bytes = maximum.rss_bytes.max(row.rss_bytes);
        maximum.peak_rss_bytes = maximum.peak_rss_bytes.max(row.peak_rss_bytes);
        maximum.open_file_count = maximum.open_file_count.max(row.open_file_count);
        maximum.disk_bytes = maximum.disk_bytes.max(row.disk_bytes);
    }
    maximums.into_values().collect()
}

/// Returns the medians of `timeline` in each third of `duration_seconds`.
pub fn compute_trend(timeline: &[ResourceRow], duration_seconds: f64) -> ResourceTrend {
    let get_third = |row: &ResourceRow| (3.0 * f64::from(row.second) / duration_seconds) as usize;
    let compute_medians = |field: fn(&ResourceRow) -> u64| {
        std::array::from_fn(|third| {
            let rows = timeline.iter().filter(|row| get_third(row) == third);
            compute_median(rows.map(|row| field(row) as f32)) as u64
        })
    };
    ResourceTrend {
        rss_bytes: compute_medians(|row| row.rss_bytes),
        open_file_count: compute_medians(|row| row.open_file_count),
    }
}

/// Returns the largest rise from the second third to the last. Caches still fill in the first.
pub(super) fn compute_growth_percent(trends: &[ResourceTrend]) -> f64 {
    (trends.iter().flat_map(|trend| [trend.rss_bytes, trend.open_file_count]))
        .map(|[_, second, last]| 100.0 * (last as f64 / second.max(1) as f64 - 1.0))
        .fold(0.0, f64::max)
}
