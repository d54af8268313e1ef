//! The scenario file: topology, network, traffic, faults and expectations of one run.

mod fault;
mod network;

use std::num::{NonZeroU32, NonZeroUsize};
use std::ops::Range;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use qmix_client::source::MAX_TEXT_BYTES;
use qmix_crypto::{Digest, LayerLayout, MAX_TIP_BYTES, hash_bytes};
use qmix_protocol::directory::Parameters;
use serde::Deserialize;

pub use fault::{Fault, FaultKind, MemberSelector, Scope};
pub use network::Network;

/// Schedules store milliseconds in 32 bits.
const MAX_DURATION_SECONDS: f64 = 1_000_000.0;
/// The `admission_rate` of a scenario that sets neither a rate nor a bandwidth.
const UNLIMITED_ADMISSION_RATE: u32 = 1_000_000;

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Scenario {
    pub name: String,
    pub seed: u64,
    /// Length of the load. Tips drain afterwards.
    pub duration_seconds: f64,
    /// Bound on the wait for tips after the load and all faults with a duration have ended.
    #[serde(default = "get_default_drain_timeout")]
    pub drain_timeout_seconds: f64,
    #[serde(default)]
    pub topology: Topology,
    #[serde(default)]
    pub network: Network,
    pub traffic: Traffic,
    pub outsiders: Option<Outsiders>,
    pub replies: Option<Replies>,
    #[serde(default)]
    pub faults: Vec<Fault>,
    #[serde(default)]
    pub phases: Vec<Phase>,
    #[serde(default)]
    pub parameters: Parameters,
    #[serde(default)]
    pub expectations: Expectations,
    /// The file's content.
    #[serde(skip)]
    pub text: String,
}

/// The report judges the tips that are submitted from `at_seconds` until the next phase by themselves.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Phase {
    pub name: String,
    pub at_seconds: u32,
}

fn get_default_drain_timeout() -> f64 {
    90.0
}

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Topology {
    pub cascades: u32,
    /// The last this many of `cascades` are in reserve.
    pub reserve_cascades: u32,
    pub groups_per_cascade: u8,
    pub group_size: u8,
    /// Gives each exit member an archive, which takes what exceeds this size in a bucket.
    pub bucket_quota_bytes: Option<u64>,
    /// Each member gets one of its group's cores, in turn, and the clients get all other cores.
    pub cores_per_group: Option<NonZeroUsize>,
}

impl Default for Topology {
    fn default() -> Self {
        Self {
            cascades: 1,
            reserve_cascades: 0,
            groups_per_cascade: 3,
            group_size: 7,
            bucket_quota_bytes: None,
            cores_per_group: None,
        }
    }
}

impl Topology {
    /// Returns f.
    pub fn fault_count(&self) -> usize {
        usize::from(self.group_size - 1) / 3
    }

    /// Returns 2f+1.
    pub fn quorum_size(&self) -> usize {
        2 * self.fault_count() + 1
    }

    /// On several machines, member i of a group is at the site with this index plus i, modulo the number
    /// of sites. So the leaders of adjacent groups are at different sites.
    pub fn get_site_offset(&self, cascade: u32, group: u8) -> usize {
        usize::from(group) * self.cascades as usize + cascade as usize
    }
}

#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Traffic {
    pub sources: u32,
    pub mailboxes: u32,
    /// Zipf exponent; 0 is uniform. Source 0 is the busiest.
    pub source_zipf: f64,
    /// Zipf exponent; 0 is uniform. Mailbox 0 is the busiest.
    pub mailbox_zipf: f64,
    /// Inclusive bounds of a tip's length.
    pub tip_bytes: [usize; 2],
    /// Points of (second, tips per second), linear in between. The last rate holds.
    pub rate: Vec<[f64; 2]>,
    /// Points of (second, number of open source pages), like `rate`. Each page sends cover at the
    /// network's interval until the load ends.
    pub open_pages: Vec<[f64; 2]>,
    /// Malformed packets that are posted in addition, per 100 tips.
    pub invalid_percent: f64,
    /// Tips whose packet is posted again after its receipt.
    pub resubmit_percent: f64,
    /// Newsrooms that fetch only after the load ends.
    pub offline_mailbox_percent: f64,
    /// The time after which a source gives up on a receipt.
    pub timeout_seconds: f64,
    /// The proof of work for each post to an overloaded cascade. Real sources compute 4,096 hashes.
    /// The default is 0, with which a source gives up, because a few cores cannot work for thousands
    /// of refused sources per second. Set it for floods at a low rate: see `journal/floods.md`.
    pub stamp_hash_count: u32,
    /// Lets the newsrooms of a bucket share one download, which divides their connections and the
    /// exit's egress by 8. It is off because real newsrooms cannot do so. Turn it on when the
    /// client machines cannot hold one connection per mailbox and cascade: see `journal/lab.md`.
    pub share_bucket_downloads: bool,
    /// With `share_bucket_downloads`, this many of the busiest newsrooms keep downloads of their own.
    pub unshared_mailboxes: u32,
    /// Sources trust one gateway's health answer, which takes one connection instead of f+1. Most
    /// newsrooms of a process share their connections, and none checks for outages. It is off because
    /// it understates the relays' load. Turn it on when the client machines are too small for real
    /// clients: see `journal/lab.md`.
    pub light_clients: bool,
}

impl Default for Traffic {
    fn default() -> Self {
        Self {
            sources: 2_000_000,
            mailboxes: 16,
            source_zipf: 0.0,
            mailbox_zipf: 0.0,
            tip_bytes: [1, MAX_TIP_BYTES],
            rate: Vec::new(),
            open_pages: Vec::new(),
            invalid_percent: 0.0,
            resubmit_percent: 0.0,
            offline_mailbox_percent: 0.0,
            timeout_seconds: 30.0,
            stamp_hash_count: 0,
            share_bucket_downloads: false,
            unshared_mailboxes: 0,
            light_clients: false,
        }
    }
}

/// Returns the value at `seconds`. The first point also holds before its time, and the last one after.
pub fn interpolate_points(points: &[[f64; 2]], seconds: f64) -> f64 {
    let (earlier, later) = points.split_at(points.partition_point(|point| point[0] <= seconds));
    match (earlier.last(), later.first()) {
        (Some(start), Some(end)) => {
            start[1] + (end[1] - start[1]) * (seconds - start[0]) / (end[0] - start[0])
        }
        (start, end) => start.or(end).map_or(0.0, |point| point[1]),
    }
}

impl Traffic {
    pub fn count_open_pages(&self, seconds: f64) -> usize {
        interpolate_points(&self.open_pages, seconds).round() as usize
    }

    /// Offline mailboxes are spread evenly over the popularity ranks.
    pub fn is_mailbox_offline(&self, mailbox: u32) -> bool {
        let count_below =
            |limit: u32| (f64::from(limit) * self.offline_mailbox_percent / 100.0) as u32;
        count_below(mailbox.saturating_add(1)) > count_below(mailbox)
    }
}

/// A flood of junk, spread evenly over all gateways, from the start until every source has finished.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Outsiders {
    pub packets_per_second: NonZeroU32,
    /// The CPU budget for stamps, rounded down to a multiple of `packets_per_second`.
    pub hashes_per_second: u32,
}

/// Newsrooms' replies and sources' checks for them, in addition to the tips.
#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Replies {
    /// The replies on the exit members' disks at the start. Each 262,144 take the file of one epoch, in
    /// which no reply is posted.
    pub preloaded_count: usize,
    /// Points of (second, replies per second), like `rate`. The mailboxes reply in turn.
    pub post_rate: Vec<[f64; 2]>,
    /// Points of (second, checks per second).
    pub check_rate: Vec<[f64; 2]>,
    pub max_check_seconds: f64,
}

impl Default for Replies {
    fn default() -> Self {
        Self {
            preloaded_count: 0,
            post_rate: Vec::new(),
            check_rate: Vec::new(),
            max_check_seconds: 5.0,
        }
    }
}

/// Limits that a run must meet in addition to the safety promises.
#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Expectations {
    /// Bound on the time from receipt to inbox.
    pub max_delivery_seconds: f64,
    /// Bound on the time from scheduled submission to inbox.
    pub max_end_to_end_seconds: Option<f64>,
    pub max_p99_delivery_seconds: Option<f64>,
    pub min_saved_percent: Option<f64>,
    /// The run is expected to miss `min_saved_percent`, and fails if it meets it. That limit and
    /// `min_throughput` then fall to 90% of the load that is within `admission_rate`.
    pub expects_saved_percent_miss: bool,
    /// `min_saved_percent` does not count the tips that are submitted from this time on.
    pub overload_after_seconds: Option<f64>,
    /// Bound on the share of tips whose outcome a failed client machine did not record.
    pub max_unchecked_percent: f64,
    /// Minimum for the tips per second that arrive in the second half of the load.
    pub min_throughput: Option<f64>,
    pub max_view_changes_per_group: Option<u64>,
    pub max_member_rss_bytes: Option<u64>,
    /// Bound on the rise of any group's memory or open files in the last third of the load.
    pub max_resource_growth_percent: Option<f64>,
    /// Bound on the busiest source's end-to-end p99 minus that of all other sources.
    pub max_busiest_source_lag_seconds: Option<f64>,
    /// Minimum number of epochs in which some cascade certified a batch.
    pub min_epoch_count: Option<u64>,
    /// Minimum for the number of tips in the largest batch.
    pub min_max_tips_per_batch: Option<u64>,
    /// Requires a saved tip among those submitted at or after this time.
    pub saves_after_seconds: Option<f64>,
    /// Requires an alarm of an honest member that contains this text.
    pub alarm: Option<String>,
    /// A `slow_processor`, `slow_disk` or `slow_downlink` does not count toward the f faults beyond
    /// which the deadline is lifted.
    pub slow_members_keep_deadline: bool,
}

impl Default for Expectations {
    fn default() -> Self {
        Self {
            max_delivery_seconds: 30.0,
            max_end_to_end_seconds: None,
            max_p99_delivery_seconds: None,
            min_saved_percent: None,
            expects_saved_percent_miss: false,
            overload_after_seconds: None,
            max_unchecked_percent: 0.0,
            min_throughput: None,
            max_view_changes_per_group: None,
            max_member_rss_bytes: None,
            max_resource_growth_percent: None,
            max_busiest_source_lag_seconds: None,
            min_epoch_count: None,
            min_max_tips_per_batch: None,
            saves_after_seconds: None,
            alarm: None,
            slow_members_keep_deadline: false,
        }
    }
}

impl Scenario {
    pub fn load(path: &Path) -> Result<Self> {
        let context = || format!("cannot load scenario {}", path.display());
        Self::parse(&std::fs::read_to_string(path).with_context(context)?).with_context(context)
    }

    pub fn parse(text: &str) -> Result<Self> {
        let mut scenario = Self { text: text.into(), ..toml::from_str(text)? };
        scenario.validate()?;
        let table: toml::Table = toml::from_str(text)?;
        let has_rate =
            table.get("parameters").and_then(|table| table.get("admission_rate")).is_some();
        if !has_rate {
            scenario.parameters.admission_rate = scenario.derive_admission_rate()?;
        }
        // A scenario may measure a rate above the derived one.
        let has_bandwidth = scenario.network.find_min_declared_bandwidth_mbit().is_some();
        scenario.parameters.rate_override = (has_rate || !has_bandwidth).into();
        Ok(scenario)
    }

    /// Derives the rate as the authority does, but also accepts links below the minimum.
    fn derive_admission_rate(&self) -> Result<u32> {
        let Some(bandwidth_mbit) = self.network.find_min_declared_bandwidth_mbit() else {
            return Ok(UNLIMITED_ADMISSION_RATE);
        };
        let layout = LayerLayout::new(self.topology.fault_count())?;
        Ok(self.parameters.derive_admission_rate(layout, bandwidth_mbit.get()).max(1))
    }

    /// Returns the rate that a cascade should admit on the scenario's links while no member is slow.
    pub fn compute_expected_rate(&self) -> u32 {
        let Self { parameters, network, topology, .. } = self;
        let delay = Duration::from_millis(network.delay_ms[0].midpoint(network.delay_ms[1]).into());
        let mbit =
            network.find_min_declared_bandwidth_mbit().filter(|_| parameters.rate_override == 0);
        match (mbit, LayerLayout::new(topology.fault_count())) {
            (Some(mbit), Ok(layout)) => parameters.derive_rate_at_delay(layout, mbit.get(), delay),
            _ => parameters.admission_rate,
        }
    }

    /// Identifies the file, which every machine must share.
    pub fn compute_digest(&self) -> Digest {
        hash_bytes("qmix/lab/scenario", self.text.as_bytes())
    }

    fn validate(&self) -> Result<()> {
        let Self { duration_seconds, topology, network, traffic, .. } = self;
        ensure!(
            *duration_seconds > 0.0 && *duration_seconds <= MAX_DURATION_SECONDS,
            "duration_seconds {duration_seconds} must be above 0 and at most {MAX_DURATION_SECONDS}"
        );
        ensure!(
            matches!(topology.group_size, 4 | 7),
            "group_size {} must be 4 or 7",
            topology.group_size
        );
        for (name, count) in [
            ("cascades", topology.cascades),
            ("groups_per_cascade", topology.groups_per_cascade.into()),
            ("sources", traffic.sources),
            ("mailboxes", traffic.mailboxes),
        ] {
            ensure!(count > 0, "{name} is 0 and must be at least 1");
        }
        ensure!(
            topology.reserve_cascades < topology.cascades,
            "reserve_cascades {} must be below cascades {}",
            topology.reserve_cascades,
            topology.cascades
        );
        network.validate(topology)?;
        let [min_bytes, max_bytes] = match self.parameters.get_packet_size().is_large() {
            true => [MAX_TIP_BYTES + 1, MAX_TEXT_BYTES],
            false => [1, MAX_TIP_BYTES],
        };
        ensure!(
            [min_bytes, traffic.tip_bytes[0], traffic.tip_bytes[1], max_bytes].is_sorted(),
            "tip_bytes {:?} must ascend within {min_bytes} to {max_bytes}",
            traffic.tip_bytes
        );
        for (name, value, limit) in [
            ("drain_timeout_seconds", self.drain_timeout_seconds, MAX_DURATION_SECONDS),
            ("timeout_seconds", traffic.timeout_seconds, MAX_DURATION_SECONDS),
            ("source_zipf", traffic.source_zipf, 100.0),
            ("mailbox_zipf", traffic.mailbox_zipf, 100.0),
            ("invalid_percent", traffic.invalid_percent, 100.0),
            ("resubmit_percent", traffic.resubmit_percent, 100.0),
            ("offline_mailbox_percent", traffic.offline_mailbox_percent, 100.0),
        ] {
            ensure!((0.0..=limit).contains(&value), "{name} {value} must be within 0 to {limit}");
        }
        ensure!(!traffic.rate.is_empty(), "rate [] must have at least 1 point");
        let Replies { post_rate, check_rate, .. } = &self.replies.clone().unwrap_or_default();
        for (name, points) in [
            ("rate", &traffic.rate),
            ("open_pages", &traffic.open_pages),
            ("post_rate", post_rate),
            ("check_rate", check_rate),
        ] {
            ensure!(
                points.is_sorted_by_key(|point| point[0])
                    && points.as_flattened().iter().all(|value| (0.0..=1e7).contains(value)),
                "{name} {points:?} must have ascending seconds and values within 0 to 1e7"
            );
        }
        let phase_times = Vec::from_iter(self.phases.iter().map(|phase| phase.at_seconds));
        ensure!(
            phase_times.is_sorted_by(|a, b| a < b)
                && phase_times.iter().all(|&time| f64::from(time) < *duration_seconds),
            "at_seconds {phase_times:?} of the phases must ascend below duration_seconds {duration_seconds}"
        );
        for (index, fault) in self.faults.iter().enumerate() {
            fault.validate(self).with_context(|| format!("faults[{index}] is invalid"))?;
        }
        Ok(())
    }

    /// Returns the seconds of the phases that `names` gives as `NAME` or as `FIRST..LAST`.
    pub fn find_phase_seconds(&self, names: &str) -> Result<Range<u32>> {
        let find_index = |name: &str| {
            let names = Vec::from_iter(self.phases.iter().map(|phase| &*phase.name));
            (names.iter().position(|&item| item == name))
                .with_context(|| format!("phase {name:?} is not among the scenario's {names:?}"))
        };
        let (first_name, last_name) = names.split_once("..").unwrap_or((names, names));
        let (first_index, last_index) = (find_index(first_name)?, find_index(last_name)?);
        ensure!(first_index <= last_index, "phase {first_name:?} follows phase {last_name:?}");
        let next_phase = self.phases.get(last_index + 1);
        let end = next_phase.map_or(self.duration_seconds.ceil() as u32, |phase| phase.at_seconds);
        Ok(self.phases[first_index].at_seconds..end)
    }

    /// Returns the time at which the load and every fault with a duration have ended.
    pub fn get_end_seconds(&self) -> f64 {
        let fault_ends = self.faults.iter().map(Fault::get_end_seconds);
        fault_ends.filter(|end| end.is_finite()).fold(self.duration_seconds, f64::max)
    }

    /// Returns the `(start, end)` intervals in which a group of `cascade` has more than f faulty
    /// members. They may overlap.
    pub fn list_outages(&self, cascade: u32) -> Vec<(f64, f64)> {
        let mut boundaries: Vec<f64> = self
            .faults
            .iter()
            .flat_map(|fault| [fault.at_seconds, fault.get_end_seconds()])
            .collect();
        boundaries.sort_by(f64::total_cmp);
        let intervals = boundaries.windows(2).map(|pair| (pair[0], pair[1]));
        intervals
            .filter(|&(start, _)| {
                (0..self.topology.groups_per_cascade)
                    .any(|group| self.exceeds_fault_count(cascade, group, start, start))
            })
            .collect()
    }

    /// Returns the first time in `lifetime`, from a batch's decision to its retirement, at which
    /// more than f members of its group are faulty or have sent wrong data for it.
    pub fn find_excess_time(&self, cascade: u32, group: u8, lifetime: Range<f64>) -> Option<f64> {
        (self.faults.iter().map(|fault| fault.at_seconds))
            .filter(|time| lifetime.contains(time))
            .filter(|&time| self.exceeds_fault_count(cascade, group, lifetime.start, time))
            // `list_outages` covers simultaneous faults, and only for as long as they last.
            .filter(|&time| !self.exceeds_fault_count(cascade, group, time, time))
            .reduce(f64::min)
    }

    /// Whether more than f members of a group are faulty at `time` or have sent wrong data since
    /// `start_time`.
    fn exceeds_fault_count(&self, cascade: u32, group: u8, start_time: f64, time: f64) -> bool {
        let is_counted = |fault: &Fault| {
            !(self.expectations.slow_members_keep_deadline && fault.kind.slows_member())
                && fault
                    .overlaps(if fault.kind.sends_wrong_data() { start_time } else { time }, time)
        };
        self.count_members(cascade, group, is_counted) > self.topology.fault_count()
    }

    /// Whether some member of a group is neither killed nor paused in `interval`.
    pub fn has_running_member(&self, cascade: u32, group: u8, interval: Range<f64>) -> bool {
        let is_counted = |fault: &Fault| {
            (fault.kind.kills_process() || fault.kind == FaultKind::Pause)
                && fault.overlaps(interval.start, interval.end)
        };
        self.count_members(cascade, group, is_counted) < self.topology.group_size.into()
    }

    /// Counts the members of a group that have a fault for which `is_counted` holds.
    fn count_members(&self, cascade: u32, group: u8, is_counted: impl Fn(&Fault) -> bool) -> usize {
        let mut selectors: Vec<MemberSelector> = (self.faults.iter())
            .filter(|fault| fault.applies_to(cascade, group) && is_counted(fault))
            .flat_map(|fault| fault.iter_selectors(&self.topology, cascade, group))
            .collect();
        selectors.sort();
        selectors.dedup_by(|a, b| a == b && matches!(a, MemberSelector::Index(_)));
        selectors.len()
    }
}
