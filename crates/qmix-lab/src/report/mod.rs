//! The result of a run.

pub mod phases;

use std::collections::BTreeMap;
use std::fmt;
use std::ops::{AddAssign, Range};
use std::path::Path;

use anyhow::{Context, Result};
use qmix::devnet::RelayId;
use serde::{Deserialize, Serialize};

use crate::scenario::FaultKind;
use crate::timing::table::TimeTable;
use phases::PhaseTable;

const MAX_PRINTED_OVERLOAD_COUNT: usize = 5;

#[derive(Clone, Debug, Default, Serialize)]
pub struct Report {
    pub name: String,
    pub passed: bool,
    pub violations: Vec<Violation>,
    pub tips: TipCounts,
    /// `tips.unchecked` as a share of the scenario's tips.
    pub unchecked_percent: f64,
    /// The refused and the pending tips, by reason.
    pub refusal_reasons: BTreeMap<String, u64>,
    pub pending_reasons: BTreeMap<String, u64>,
    /// Delivered tips divided by the scenario's duration.
    pub delivered_per_second: f64,
    /// Scheduled submission to receipt.
    pub receipt_seconds: Percentiles,
    /// Receipt to inbox, for saved tips to online mailboxes.
    pub delivery_seconds: Percentiles,
    /// Scheduled submission to inbox, for saved tips to online mailboxes.
    pub end_to_end_seconds: Percentiles,
    /// The end-to-end p99 of source 0 minus that of all other sources.
    pub busiest_source_lag_seconds: f64,
    /// Saved tips that were exempt from the deadline because a group had more than f faults.
    pub outage_tip_count: u64,
    pub batch_count: u64,
    pub epoch_count: u64,
    /// By cascade, when the first entry batch of each new epoch was certified, or 0 before the load.
    pub epoch_change_seconds: BTreeMap<u32, Vec<f64>>,
    pub min_batch_size: u32,
    /// Over the entry batches that hold a saved tip.
    pub median_tips_per_batch: u64,
    pub max_tips_per_batch: u64,
    pub late_inclusions: u64,
    /// The TLS connections that sources opened, divided by the offered tips.
    pub connections_per_tip: f64,
    #[serde(flatten)]
    pub measurements: Measurements,
    pub relay_cpu_seconds_per_tip: f64,
    pub client_cpu_seconds_per_tip: f64,
    /// Divided by the delivered tips of that member's cascade.
    pub max_member_egress_bytes_per_tip: f64,
    pub phases: PhaseTable,
    pub timeline: Vec<TimelineRow>,
    /// Where the time went. Only a run of real relays has it.
    pub time_table: Option<TimeTable>,
    /// `receipt_seconds`, `delivery_seconds` and `end_to_end_seconds` of the tips of `table_seconds`.
    #[serde(skip)]
    pub table_latencies: [Percentiles; 3],
}

/// What the runner observed beyond the history.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Measurements {
    /// The packets per second that a cascade admitted: the median over the honest entry members' decisions.
    pub admission_rate: u32,
    /// The lowest such median of a single batch.
    pub min_admission_rate: u32,
    /// Indexed by group, over the honest members of all cascades, by the name of the stage.
    pub stage_seconds: Vec<BTreeMap<String, Percentiles>>,
    /// The largest sum of the deciding view numbers over a group's batches.
    pub max_view_changes_per_group: u64,
    /// In the order of the scenario's faults.
    pub fault_action_count: Vec<u64>,
    pub faults: Vec<FaultSummary>,
    pub max_member_rss_bytes: u64,
    /// The share of parity and its framing in the bytes that relays sent to each other.
    pub parity_percent: f64,
    pub delay_model: DelayModel,
    /// Machines whose history is missing or ends abruptly.
    pub incomplete_machines: Vec<usize>,
    /// Those machines, and the ones that `merge --failure` names.
    pub failed_machines: Vec<FailedMachine>,
    /// The time at which each machine that ran with `--resume` last started.
    pub resumed_machines: BTreeMap<usize, f64>,
    pub open_sets: Vec<OpenSetRow>,
    pub load_timeline: Vec<LoadRow>,
    /// Whether the newsrooms of a bucket shared one download, which understates the exit's egress.
    pub share_bucket_downloads: bool,
    /// Whether the scenario chose clients that make fewer connections and requests than real ones.
    pub light_clients: bool,
    pub downloads: Downloads,
    /// Invalid packets that got a receipt.
    pub invalid_packet_count: u64,
    /// Repeated packets that got a receipt.
    pub resubmission_count: u64,
    pub junk: JunkCounts,
    pub pages: PageTotals,
    /// The pages' packets, by the second in which they were due.
    pub cover_timeline: BTreeMap<u32, PacketCounts>,
    pub replies: Option<crate::runner::replies::ReplyReport>,
    /// Alarms of honest members, with the number of times that each was raised.
    pub alarms: BTreeMap<String, u64>,
    /// The maximum over all relays, at regular intervals.
    pub resource_timeline: Vec<ResourceRow>,
    /// Indexed by group.
    pub resource_trends: Vec<ResourceTrend>,
    /// The maximum over the machines of each role, at regular intervals.
    pub machine_timeline: BTreeMap<String, Vec<MachineRow>>,
    /// Limits that client machines reached. With any, a miss may not be the network's.
    pub generator_overloads: Vec<String>,
    /// The part of the load that the time table covers, if not all of it.
    #[serde(skip)]
    pub table_seconds: Option<Range<u32>>,
    #[serde(skip)]
    pub relay_cpu_seconds: f64,
    #[serde(skip)]
    pub client_cpu_seconds: f64,
    #[serde(skip)]
    pub source_connection_count: u64,
    /// By cascade.
    #[serde(skip)]
    pub max_member_egress_bytes: BTreeMap<u32, u64>,
    /// Failures outside the history, such as a relay that exited by itself.
    #[serde(skip)]
    pub failures: Vec<String>,
}

impl Measurements {
    /// Returns whether the time table covers the tips and batches that begin at `seconds`.
    pub fn is_in_table(&self, seconds: f64) -> bool {
        self.table_seconds.as_ref().is_none_or(|range| range.contains(&(seconds as u32)))
    }
}

/// An open set, with the times at which the first and half of its `member_count` honest entry members had it.
#[derive(Clone, Debug, Serialize)]
pub struct OpenSetRow {
    pub seconds: f32,
    pub median_seconds: f32,
    pub member_count: usize,
    pub sequence: u64,
    pub open: Vec<u32>,
    pub closing: Vec<u32>,
    pub page_interval_ms: Option<u32>,
}

#[derive(Clone, Debug, Serialize)]
pub struct LoadRow {
    pub second: u32,
    pub cascades: BTreeMap<u32, LoadRates>,
}

/// The packets per second of a [`qmix_protocol::api::AdmissionLoad`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct LoadRates {
    pub accepted: u32,
    pub refused: u32,
    pub admitted: u32,
}

/// The HTTP/2 frames that newsrooms received from the exit groups. TLS and TCP add to them.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Downloads {
    pub mean_newsroom_bytes: u64,
    /// The newsrooms that share their connections with others, because of `light_clients` or the
    /// limit on open files.
    pub sharing_newsroom_count: u64,
    /// Newsrooms that share their connections count with their mean. The busiest have their own.
    pub max_newsroom_bytes: u64,
    /// `mean_newsroom_bytes` for a load of 24 hours instead of `duration_seconds`.
    pub mean_newsroom_bytes_per_day: u64,
    pub max_newsroom_bytes_per_day: u64,
    /// By cascade, and indexed by the exit member that sent them.
    pub member_bytes: BTreeMap<u32, Vec<u64>>,
}

/// What the scenario's `open_pages` did.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct PageTotals {
    pub opened_count: u64,
    /// Cover packets that got a receipt.
    pub saved_cover_count: u64,
    /// They are not in `connections_per_tip`.
    pub connection_count: u64,
}

/// Packets of tips or of cover, as their sources saw them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PacketCounts {
    /// Those that their source tried to post. They were refused or unanswered unless they were `saved`.
    pub offered: u64,
    pub saved: u64,
    /// Those that a saturated load generator did not offer.
    pub skipped: u64,
}

impl PacketCounts {
    pub fn add_packet(&mut self, is_skipped: bool) {
        *if is_skipped { &mut self.skipped } else { &mut self.offered } += 1;
    }
}

impl AddAssign for PacketCounts {
    fn add_assign(&mut self, other: Self) {
        self.offered += other.offered;
        self.saved += other.saved;
        self.skipped += other.skipped;
    }
}

/// The posts of an outsider flood.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct JunkCounts {
    pub planned: u64,
    /// Posts that a gateway refused or saved.
    pub answered: u64,
    pub saved: u64,
    /// Below the budget if the machine was too slow.
    pub hash_count: u64,
}

#[derive(Clone, Debug, Serialize)]
pub struct FailedMachine {
    pub machine: usize,
    /// `None` unless the failure was declared.
    pub at_seconds: Option<f64>,
    pub is_history_complete: bool,
    pub has_clients: bool,
    pub relays: Vec<RelayId>,
}

#[derive(Clone, Debug, Serialize)]
pub struct FaultSummary {
    pub kind: FaultKind,
    pub at_seconds: f64,
    pub duration_seconds: Option<f64>,
    /// The relays on which the fault started.
    pub members: Vec<RelayId>,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct ResourceRow {
    pub second: u32,
    pub rss_bytes: u64,
    /// The highest RSS since the process started.
    pub peak_rss_bytes: u64,
    pub open_file_count: u64,
    pub disk_bytes: u64,
}

/// The largest use among a group's relays: its median in each third of the load.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct ResourceTrend {
    pub rss_bytes: [u64; 3],
    pub open_file_count: [u64; 3],
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct MachineRow {
    pub second: u32,
    pub core_count: u32,
    /// Includes `steal_percent`.
    pub cpu_percent: f32,
    /// The processor time that the machine's host took.
    pub steal_percent: f32,
    /// The processor time that was idle while a task waited for the disk.
    pub disk_wait_percent: f32,
    pub memory_percent: f32,
    /// Of the limit of the process that runs the sources and newsrooms.
    pub open_file_percent: f32,
    /// Of the packets that the machine's interfaces had to send.
    pub dropped_packet_percent: f32,
    /// The time for which a task waited for that process's threads.
    pub lag_ms: u32,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum DelayModel {
    /// The machines' network delays each IP packet.
    Packet,
    /// The relays delay their own datagrams. Connections of clients have no delay.
    #[default]
    Stream,
}

#[derive(Clone, Debug, Serialize)]
pub struct Violation {
    pub kind: ViolationKind,
    pub count: u64,
    /// Descriptions of the first few cases.
    pub examples: Vec<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum ViolationKind {
    Lost,
    Duplicated,
    Altered,
    Forged,
    DeliveredAfterRefusal,
    Late,
    LateInclusion,
    InsufficientSigners,
    UndersizedBatch,
    CompetingBatch,
    MissingAlarm,
    NoSavedTip,
    InconsistentHistory,
    InactiveFault,
    UnmetExpectation,
    RunFailure,
}

#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct TipCounts {
    /// Without the tips whose source's machine failed before their outcome.
    pub offered: u64,
    pub saved: u64,
    /// Offered tips of which no packet was posted.
    pub refused: u64,
    /// The other offered tips without a receipt. They may arrive.
    pub pending: u64,
    pub delivered: u64,
    pub lost: u64,
    pub duplicated: u64,
    /// Tips that arrived with other content or in another mailbox.
    pub altered: u64,
    pub forged: u64,
    /// Tips that cannot count as refused, lost or late, because a client machine failed.
    pub unchecked: u64,
}

#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Percentiles {
    pub p50: f64,
    pub p90: f64,
    pub p99: f64,
    pub max: f64,
}

impl Percentiles {
    /// Uses the nearest-rank method and rounds to 1 ms. All fields are 0 for no `values`.
    pub fn compute(values: &mut [f32]) -> Self {
        let mut select = |percent: usize| match (values.len() * percent).div_ceil(100) {
            0 => 0.0,
            rank => {
                let value = *values.select_nth_unstable_by(rank - 1, f32::total_cmp).1;
                (f64::from(value) * 1e3).round() / 1e3
            }
        };
        Self { p50: select(50), p90: select(90), p99: select(99), max: select(100) }
    }
}

/// Returns the `p50` of [`Percentiles::compute`].
pub fn compute_median(values: impl IntoIterator<Item = f32>) -> f64 {
    Percentiles::compute(&mut Vec::from_iter(values)).p50
}

/// `delivered` counts the arrivals in this second. The other fields describe the tips that were
/// scheduled in it.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct TimelineRow {
    pub second: u32,
    pub offered: u64,
    /// Those of `offered` that a saturated load generator did not send.
    pub skipped: u64,
    pub saved: u64,
    pub delivered: u64,
    /// The number of cascades that issued a receipt for a tip in this second.
    pub open_cascades: usize,
    pub receipt_seconds: Percentiles,
    pub end_to_end_seconds: Percentiles,
}

/// Writes `value` to `path` as indented JSON.
pub fn write_json(path: &Path, value: &impl Serialize) -> Result<()> {
    std::fs::write(path, serde_json::to_string_pretty(value)? + "\n")
        .with_context(|| format!("cannot write report {}", path.display()))
}

impl fmt::Display for Percentiles {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "p50 {:.2} s, p99 {:.2} s, max {:.2} s", self.p50, self.p99, self.max)
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let TipCounts {
            offered,
            saved,
            refused,
            pending,
            delivered,
            lost,
            duplicated,
            altered,
            forged,
            unchecked,
        } = self.tips;
        write!(formatter, "{}", self.phases)?;
        writeln!(
            formatter,
            "tips: {offered} offered, {saved} saved, {refused} refused, {pending} pending, \
             {delivered} delivered, {lost} lost, {duplicated} duplicated, {altered} altered, \
             {forged} forged"
        )?;
        for (reason, count) in &self.refusal_reasons {
            writeln!(formatter, "  {count} refused: {reason}")?;
        }
        for (reason, count) in &self.pending_reasons {
            writeln!(formatter, "  {count} pending: {reason}")?;
        }
        if let machines @ [_, ..] = &self.measurements.failed_machines[..] {
            writeln!(
                formatter,
                "fault: {} machines with {} relays failed, which leaves {unchecked} tips ({:.1}%) unchecked",
                machines.len(),
                machines.iter().map(|machine| machine.relays.len()).sum::<usize>(),
                self.unchecked_percent
            )?;
        }
        if let count @ 1.. = self.measurements.resumed_machines.len() {
            writeln!(formatter, "fault: {count} machines were resumed")?;
        }
        let describe_set = |row: &OpenSetRow| format!("{} at {:.1} s", row.open.len(), row.seconds);
        if let sets @ [_, ..] = &self.measurements.open_sets[..] {
            let changes = sets.chunk_by(|a, b| a.open == b.open).map(|rows| describe_set(&rows[0]));
            writeln!(formatter, "open cascades: {}", Vec::from_iter(changes).join(", "))?;
        }
        if let JunkCounts { planned: planned @ 1.., answered, saved, hash_count } =
            self.measurements.junk
        {
            writeln!(
                formatter,
                "junk: {planned} planned, {answered} answered, {saved} saved, {hash_count} hashes"
            )?;
        }
        if let PageTotals {
            opened_count: opened_count @ 1..,
            saved_cover_count,
            connection_count,
        } = self.measurements.pages
        {
            writeln!(
                formatter,
                "pages: {opened_count} opened, {saved_cover_count} cover packets saved, \
                 {connection_count} connections"
            )?;
        }
        if let Some(replies) = self.measurements.replies {
            writeln!(formatter, "{replies}")?;
        }
        writeln!(formatter, "receipt: {}", self.receipt_seconds)?;
        writeln!(formatter, "delivery: {}", self.delivery_seconds)?;
        writeln!(formatter, "end to end: {}", self.end_to_end_seconds)?;
        for (group, stages) in self.measurements.stage_seconds.iter().enumerate() {
            let medians: Vec<_> =
                stages.iter().map(|(stage, time)| format!("{stage} {:.2} s", time.p50)).collect();
            writeln!(formatter, "group {group} stage medians: {}", medians.join(", "))?;
        }
        writeln!(
            formatter,
            "batches: {}, smallest {} packets, median {} tips, at most {} view changes per group",
            self.batch_count,
            self.min_batch_size,
            self.median_tips_per_batch,
            self.measurements.max_view_changes_per_group
        )?;
        writeln!(
            formatter,
            "per tip: {:.2} ms relay CPU, {:.2} ms client CPU, {:.1} KB egress of the busiest \
             member; largest RSS {} MiB; parity {:.2}% of link bytes",
            self.relay_cpu_seconds_per_tip * 1e3,
            self.client_cpu_seconds_per_tip * 1e3,
            self.max_member_egress_bytes_per_tip / 1e3,
            self.measurements.max_member_rss_bytes >> 20,
            self.measurements.parity_percent
        )?;
        let downloads = &self.measurements.downloads;
        if self.connections_per_tip > 0.0 {
            writeln!(
                formatter,
                "clients: {}, {:.2} connections per tip, {} newsrooms share connections; admission \
                 rate {}/s",
                if self.measurements.light_clients {
                    "LIGHTER than real ones"
                } else {
                    "real traffic, cheaper cryptography"
                },
                self.connections_per_tip,
                downloads.sharing_newsroom_count,
                self.measurements.admission_rate
            )?;
        }
        if self.measurements.share_bucket_downloads {
            writeln!(formatter, "newsrooms SHARED DOWNLOADS, so the exits had fewer connections")?;
        }
        if downloads.max_newsroom_bytes > 0 {
            writeln!(
                formatter,
                "download per newsroom: mean {:.2} GB a day, max {:.2} GB a day",
                downloads.mean_newsroom_bytes_per_day as f64 / 1e9,
                downloads.max_newsroom_bytes_per_day as f64 / 1e9
            )?;
        }
        for Violation { kind, count, examples } in &self.violations {
            writeln!(formatter, "violation {kind:?} ({count}): {}", examples.join("; "))?;
        }
        let overloads = &self.measurements.generator_overloads;
        for overload in overloads.iter().take(MAX_PRINTED_OVERLOAD_COUNT) {
            writeln!(formatter, "overloaded load generator: {overload}")?;
        }
        let result = match (self.passed, overloads.is_empty()) {
            (true, _) => "passed",
            (false, true) => "FAILED",
            (false, false) => "FAILED, with an overloaded load generator",
        };
        write!(formatter, "{}: {result}", self.name)
    }
}
