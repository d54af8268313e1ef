//! The report's `time_table`.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use qmix::devnet::RelayId;
use qmix_protocol::driver::Event;
use serde::Serialize;

use super::downloads::DownloadTimes;
use super::downtime::Downtimes;
use super::machines::{MachineShare, measure_machines, summarize_machines};
use super::path::{CausalGraph, Segment};
use super::trace::{Breakdown, Category, Milestone};
use crate::checker::resources::list_overloads;
use crate::report::{DelayModel, Measurements, Percentiles, Report, compute_median};
use crate::runner::record::{MachineHistory, Record};
use crate::scenario::Scenario;

/// A block, its signatures, its certificate, and the shares of the receipt.
pub(super) const RECEIPT_DELAY_COUNT: f64 = 4.0;
/// The round trips of TCP, TLS and the post.
pub(super) const SOURCE_DELAY_COUNT: f64 = 6.0;
/// The exit members push a batch.
pub(super) const NEWSROOM_DELAY_COUNT: f64 = 1.0;

#[derive(Clone, Debug, Serialize)]
pub struct TimeTable {
    /// The part of the load in which the table's tips and batches began, if not all of it.
    pub seconds: Option<Range<u32>>,
    /// A tip's time to its receipt, from there to the inbox, in all, and from its batch's publication.
    pub tip_phases: Vec<Phase>,
    /// From a batch's first report until an honest member had finished the phase. A member that was down
    /// or cut off in that time does not count.
    pub batch_phases: Vec<Phase>,
    /// The mean over the links between relays of their delay.
    pub mean_link_delay_seconds: Option<f64>,
    pub median_batch_interval_seconds: f64,
    /// Whether the links of sources and newsrooms have a delay, which the limits then include.
    pub has_client_delay: bool,
    pub relay_machine_count: usize,
    pub machine_shares: Vec<MachineShare>,
    /// The batches that the exit group certified, and those of them whose path was followed.
    pub batch_count: usize,
    pub traced_batch_count: usize,
    /// From a batch's first report until half of the honest exit members had its certificate: the mean
    /// in each group, in all, in the slowest tenth of the batches, and the slowest batch.
    pub critical_path: Vec<PathRow>,
    pub slowest_member: Option<SlowestMember>,
    pub cascades: Vec<CascadeRow>,
    pub downloads: DownloadTimes,
    /// The report's `generator_overloads`, within `seconds`.
    pub starved_client_machines: Vec<String>,
}

#[derive(Clone, Debug, Serialize)]
pub struct Phase {
    pub name: String,
    #[serde(flatten)]
    pub seconds: Percentiles,
    /// The median's lower bound with instant machines and unlimited bandwidth.
    pub limit_seconds: Option<f64>,
}

#[derive(Clone, Debug, Serialize)]
pub struct PathRow {
    pub name: String,
    pub total_seconds: f64,
    pub seconds: Breakdown,
}

/// The member, other than a cheater, that held its cascade's batches for longest.
#[derive(Clone, Debug, Serialize)]
pub struct SlowestMember {
    #[serde(flatten)]
    pub relay: RelayId,
    pub machine: usize,
    /// The share of that machine's processor time that its host took.
    pub steal_percent: Option<f64>,
    /// For each batch, without link delay and timers. It has half of the wait for each of its links.
    pub seconds: Breakdown,
    /// The median of that total over all members.
    pub median_member_seconds: f64,
}

/// The critical paths of one cascade.
#[derive(Clone, Debug, Serialize)]
pub struct CascadeRow {
    pub cascade: u32,
    pub path_seconds: Percentiles,
    pub slowest_member: Option<SlowestMember>,
}

/// A cascade and a batch's number.
type BatchKey = (u32, u32);
/// A group and a milestone.
type PhaseKey = (u8, Milestone);

struct BatchPath {
    key: BatchKey,
    segments: Vec<Segment>,
}

fn sum_segments<'a>(segments: impl IntoIterator<Item = &'a Segment>) -> Breakdown {
    let mut total = Breakdown::default();
    segments.into_iter().for_each(|segment| total += segment.breakdown);
    total
}

fn get_group_name(scenario: &Scenario, group: u8) -> String {
    match (group, scenario.topology.groups_per_cascade) {
        (0, _) => "entry".into(),
        (_, count) if group + 1 == count => "exit".into(),
        (_, 3) => "middle".into(),
        _ => format!("group {group}"),
    }
}

pub(super) fn iter_events(
    histories: &[MachineHistory],
) -> impl Iterator<Item = (RelayId, f64, &Event)> {
    histories.iter().flat_map(|history| &history.records).filter_map(|record| match record {
        // Events before the load have the time 0.
        Record::Event { relay, time_ms: time_ms @ 1.., event } => {
            Some((*relay, f64::from(*time_ms) / 1e3, event))
        }
        _ => None,
    })
}

/// Returns the time of the first report of an honest entry member for each batch.
fn find_start_times(histories: &[MachineHistory]) -> BTreeMap<BatchKey, f64> {
    let mut start_times = BTreeMap::new();
    for (relay, time, event) in iter_events(histories) {
        if let (0, Event::Reported { batch }) = (relay.group, event)
            && batch.0 > 0
        {
            let start_time = start_times.entry((relay.cascade, batch.0 as u32)).or_insert(time);
            *start_time = time.min(*start_time);
        }
    }
    start_times
}

/// Returns the paths to each phase's end at the median honest member.
fn follow_paths(
    graph: &CausalGraph,
    start_times: &BTreeMap<BatchKey, f64>,
) -> BTreeMap<PhaseKey, Vec<BatchPath>> {
    let mut arrivals = BTreeMap::<_, Vec<_>>::new();
    for &(relay, batch, milestone, step) in &graph.milestones {
        let key = ((relay.group, milestone), (relay.cascade, batch));
        arrivals.entry(key).or_default().push((relay, step));
    }
    let mut paths = BTreeMap::<_, Vec<_>>::new();
    for ((phase, key), mut members) in arrivals {
        let Some(&start_time) = start_times.get(&key) else { continue };
        members.sort_by(|a, b| a.1.0.total_cmp(&b.1.0));
        let (relay, step) = members[(members.len() - 1) / 2];
        let segments = graph.follow_path(relay, step, start_time);
        paths.entry(phase).or_default().push(BatchPath { key, segments });
    }
    paths
}

fn compute_limit(paths: Option<&Vec<BatchPath>>) -> Option<f64> {
    let get_delay = |path: &BatchPath| sum_segments(&path.segments)[Category::LinkDelay] as f32;
    Some(compute_median(paths?.iter().map(get_delay)))
}

/// `paths` must be in descending order of their length.
fn build_path_rows(scenario: &Scenario, paths: &[BatchPath]) -> Vec<PathRow> {
    let Some(&BatchPath { key: (cascade, number), .. }) = paths.first() else { return Vec::new() };
    let build_row = |name: String, paths: &[BatchPath], group: Option<u8>| {
        let segments = paths.iter().flat_map(|path| &path.segments);
        let selected = segments.filter(|segment| group.is_none_or(|group| segment.group == group));
        let seconds = sum_segments(selected).scale_by(1.0 / paths.len() as f64);
        PathRow { name, total_seconds: (seconds.compute_total() * 1e3).round() / 1e3, seconds }
    };
    let groups = (0..scenario.topology.groups_per_cascade)
        .map(|group| build_row(get_group_name(scenario, group), paths, Some(group)));
    let totals = [
        ("all".into(), paths.len()),
        ("all, in the slowest tenth of the batches".into(), paths.len().div_ceil(10)),
        (format!("all, in the slowest: batch {number} of cascade {cascade}"), 1),
    ];
    groups.chain(totals.map(|(name, count)| build_row(name, &paths[..count], None))).collect()
}

/// Returns each member's mean time on its cascade's `paths`, other than link delay and timers.
fn measure_members(paths: &[BatchPath]) -> BTreeMap<RelayId, Breakdown> {
    let mut path_counts = BTreeMap::<_, f64>::new();
    paths.iter().for_each(|path| *path_counts.entry(path.key.0).or_default() += 1.0);
    let mut members = BTreeMap::<_, Breakdown>::new();
    for &Segment { relay, mut breakdown, .. } in paths.iter().flat_map(|path| &path.segments) {
        for category in [Category::LinkDelay, Category::Timers, Category::Unexplained] {
            breakdown[category] = 0.0;
        }
        *members.entry(relay).or_default() += breakdown.scale_by(1.0 / path_counts[&relay.cascade]);
    }
    members
}

fn list_starved_machines(histories: &[MachineHistory], measurements: &Measurements) -> Vec<String> {
    let list_findings = |history: &MachineHistory| {
        let mut rows = history.list_client_rows();
        rows.retain(|row| measurements.is_in_table(row.second.into()));
        list_overloads(history.header.machine, &rows)
    };
    histories.iter().flat_map(list_findings).collect()
}

impl TimeTable {
    /// `histories` must not be empty.
    pub fn new(scenario: &Scenario, histories: &[MachineHistory], report: &Report) -> Self {
        let records = histories.iter().flat_map(|history| &history.records);
        let mut graph = CausalGraph::new(records.clone().filter_map(|record| match record {
            Record::Trace { relay, trace } => Some((*relay, trace)),
            _ => None,
        }));
        let is_delay_emulated = report.measurements.delay_model == DelayModel::Stream;
        for record in records.filter(|_| is_delay_emulated) {
            if let Record::EmulatedDelays { relay, delays_ms } = record {
                graph.apply_emulated_delays(*relay, delays_ms);
            }
        }
        let mut start_times = find_start_times(histories);
        start_times.retain(|_, time| report.measurements.is_in_table(*time));
        let mut paths = follow_paths(&graph, &start_times);
        let last_phase = (scenario.topology.groups_per_cascade - 1, Milestone::Certificate);

        let downtimes = Downtimes::new(histories, &report.measurements.faults);
        let (mut latencies, mut batches) = (BTreeMap::<PhaseKey, Vec<f32>>::new(), BTreeSet::new());
        for (relay, time, event) in iter_events(histories) {
            if let Some((batch, milestone)) = Milestone::from_event(event)
                && let Some(start_time) = start_times.get(&(relay.cascade, batch))
                && !downtimes.overlaps(relay, *start_time..time)
            {
                let phase = (relay.group, milestone);
                latencies.entry(phase).or_default().push((time - start_time) as f32);
                batches.extend((phase == last_phase).then_some((relay.cascade, batch)));
            }
        }
        let build_batch_phase = |((group, milestone), mut latencies): (PhaseKey, Vec<f32>)| Phase {
            name: format!("{} {milestone:?}", get_group_name(scenario, group)).to_lowercase(),
            seconds: Percentiles::compute(&mut latencies),
            limit_seconds: compute_limit(paths.get(&(group, milestone))),
        };
        let batch_phases = latencies.into_iter().map(build_batch_phase).collect();
        let intervals = start_times.iter().filter_map(|(&(cascade, number), time)| {
            Some((start_times.get(&(cascade, number + 1))? - time) as f32)
        });
        let seconds = report.measurements.table_seconds.clone();
        let machines = measure_machines(scenario, histories, seconds.clone());
        let mut table = Self {
            seconds,
            tip_phases: Vec::new(),
            batch_phases,
            mean_link_delay_seconds: graph.compute_mean_link_delay(),
            median_batch_interval_seconds: compute_median(intervals),
            has_client_delay: !is_delay_emulated,
            relay_machine_count: machines.len(),
            machine_shares: summarize_machines(scenario, &machines),
            batch_count: batches.len(),
            traced_batch_count: paths.get(&last_phase).map_or(0, Vec::len),
            critical_path: Vec::new(),
            slowest_member: None,
            cascades: Vec::new(),
            downloads: DownloadTimes::new(scenario, histories, &report.measurements),
            starved_client_machines: list_starved_machines(histories, &report.measurements),
        };
        table.add_tip_phases(report, compute_limit(paths.get(&last_phase)));

        let mut paths = paths.remove(&last_phase).unwrap_or_default();
        paths.sort_by_cached_key(|path| {
            (-1e6 * sum_segments(&path.segments).compute_total()) as i64
        });
        table.critical_path = build_path_rows(scenario, &paths);
        let mut members = measure_members(&paths);
        for fault in report.measurements.faults.iter().filter(|fault| fault.kind.is_byzantine()) {
            fault.members.iter().for_each(|relay| _ = members.remove(relay));
        }
        let totals = members.values().map(|seconds| seconds.compute_total() as f32);
        let median_member_seconds = compute_median(totals);
        let find_slowest_member = |cascade: Option<u32>| {
            let (&relay, &seconds) = (members.iter())
                .filter(|(relay, _)| cascade.is_none_or(|cascade| relay.cascade == cascade))
                .max_by(|a, b| a.1.compute_total().total_cmp(&b.1.compute_total()))?;
            let machine = *histories[0].header.relay_machines.get(&relay)?;
            let steal_percent = machines.get(&machine).map(|item| item.compute_steal_percent());
            Some(SlowestMember { relay, machine, steal_percent, seconds, median_member_seconds })
        };
        table.slowest_member = find_slowest_member(None);
        let mut lengths = BTreeMap::<_, Vec<_>>::new();
        for path in &paths {
            let seconds = sum_segments(&path.segments).compute_total() as f32;
            lengths.entry(path.key.0).or_default().push(seconds);
        }
        table.cascades.extend(lengths.into_iter().map(|(cascade, mut lengths)| CascadeRow {
            cascade,
            path_seconds: Percentiles::compute(&mut lengths),
            slowest_member: find_slowest_member(Some(cascade)),
        }));
        table
    }

    fn add_tip_phases(&mut self, report: &Report, batch_limit: Option<f64>) {
        let client_factor = f64::from(u8::from(self.has_client_delay));
        let limits = self.mean_link_delay_seconds.zip(batch_limit).map(|(delay, batch_limit)| {
            let receipt = (RECEIPT_DELAY_COUNT + client_factor * SOURCE_DELAY_COUNT) * delay;
            let download = client_factor * NEWSROOM_DELAY_COUNT * delay;
            let delivery = self.median_batch_interval_seconds / 2.0 + batch_limit + download;
            [receipt, delivery, receipt + delivery, download]
        });
        let [receipt_seconds, delivery_seconds, end_to_end_seconds] = report.table_latencies;
        let phases = [
            ("from submission to receipt", receipt_seconds),
            ("from receipt to inbox", delivery_seconds),
            ("in all", end_to_end_seconds),
            ("from publication to inbox", self.downloads.seconds),
        ];
        for (index, (name, seconds)) in phases.into_iter().enumerate() {
            let limit_seconds = limits.map(|limits| limits[index]);
            self.tip_phases.push(Phase { name: name.into(), seconds, limit_seconds });
        }
    }
}
