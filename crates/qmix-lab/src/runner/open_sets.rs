//! The open set and the cascades' load over time, as the honest entry members saw them.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use qmix_protocol::open_set::OpenSet;
use qmix_relay::MemberHandle;
use serde::{Deserialize, Serialize};

use super::record::Record;
use crate::report::{LoadRates, LoadRow, OpenSetRow, compute_median};

const LOAD_INTERVAL_SECONDS: u32 = 5;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum EntrySample {
    /// The member has adopted a set that differs from its previous one by more than a renewal.
    OpenSet(OpenSet),
    Load(LoadRates),
}

#[derive(Default)]
pub(super) struct EntrySampler {
    /// Without `sequence` and `last_sequences`.
    last_set: Option<OpenSet>,
    last_load_time: Option<Instant>,
}

impl EntrySampler {
    /// Returns nothing for a member of another group than the entry.
    pub fn take_samples(&mut self, member: &MemberHandle) -> Vec<EntrySample> {
        let Some(load) = member.get_status().load else { return Vec::new() };
        let mut samples = Vec::new();
        if let Some(certified) = member.watch_open_set().borrow().clone() {
            let set =
                OpenSet { sequence: 0, last_sequences: BTreeMap::new(), ..(**certified).clone() };
            if self.last_set.replace(set.clone()).as_ref() != Some(&set) {
                samples.push(EntrySample::OpenSet(OpenSet { sequence: certified.sequence, ..set }));
            }
        }
        let interval = Duration::from_secs(LOAD_INTERVAL_SECONDS.into());
        if self.last_load_time.is_none_or(|time| time.elapsed() >= interval) {
            self.last_load_time = Some(Instant::now());
            samples.push(EntrySample::Load(LoadRates {
                accepted: load.accepted_rate,
                refused: load.refused_rate,
                admitted: load.admitted_rate,
            }));
        }
        samples
    }
}

/// Returns each set that differs from its predecessor, in the order of their first adoption.
pub(super) fn list_open_sets<'a>(records: impl Iterator<Item = &'a Record>) -> Vec<OpenSetRow> {
    let mut adoptions = BTreeMap::<_, (&OpenSet, Vec<f32>)>::new();
    for record in records {
        if let Record::Entry { time_ms, sample: EntrySample::OpenSet(set), .. } = record {
            let (_, times) = adoptions.entry(set.compute_rank()).or_insert((set, Vec::new()));
            times.push(*time_ms as f32 / 1e3);
        }
    }
    let build_row = |(set, times): (&OpenSet, Vec<f32>)| OpenSetRow {
        seconds: times.iter().copied().fold(f32::INFINITY, f32::min),
        median_seconds: compute_median(times.iter().copied()) as f32,
        member_count: times.len(),
        sequence: set.sequence,
        open: set.iter_open().map(|id| id.0).collect(),
        closing: set.closing.iter().map(|id| id.0).collect(),
        page_interval_ms: set.page_interval_ms,
    };
    let mut rows = Vec::from_iter(adoptions.into_values().map(build_row));
    rows.sort_by(|a, b| a.seconds.total_cmp(&b.seconds));
    // A restarted member also reports a set that was only renewed.
    rows.dedup_by(|a, b| {
        (&a.open, &a.closing, a.page_interval_ms) == (&b.open, &b.closing, b.page_interval_ms)
    });
    rows
}

/// Returns the medians over each cascade's members, at regular intervals.
pub(super) fn build_load_timeline<'a>(records: impl Iterator<Item = &'a Record>) -> Vec<LoadRow> {
    let mut samples = BTreeMap::<u32, BTreeMap<u32, Vec<LoadRates>>>::new();
    for record in records {
        // Samples before the load have the time 0.
        if let &Record::Entry { relay, time_ms: time_ms @ 1.., sample: EntrySample::Load(rates) } =
            record
        {
            let second = time_ms / 1000 / LOAD_INTERVAL_SECONDS * LOAD_INTERVAL_SECONDS;
            samples.entry(second).or_default().entry(relay.cascade).or_default().push(rates);
        }
    }
    let compute_medians = |(cascade, samples): (u32, Vec<LoadRates>)| {
        let compute_rate = |field: fn(&LoadRates) -> u32| {
            compute_median(samples.iter().map(|rates| field(rates) as f32)) as u32
        };
        let rates = LoadRates {
            accepted: compute_rate(|rates| rates.accepted),
            refused: compute_rate(|rates| rates.refused),
            admitted: compute_rate(|rates| rates.admitted),
        };
        (cascade, rates)
    };
    let build_row = |(second, cascades): (u32, BTreeMap<_, _>)| LoadRow {
        second,
        cascades: cascades.into_iter().map(compute_medians).collect(),
    };
    samples.into_iter().map(build_row).collect()
}
