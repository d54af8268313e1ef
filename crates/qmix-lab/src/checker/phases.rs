//! The figures of each phase of a scenario: of all its tips, and of those of healthy client machines.

use std::collections::BTreeMap;

use super::TipState;
use crate::report::phases::{PhaseRow, PhaseTable, PhaseTips};
use crate::report::{LoadRates, Measurements, PacketCounts, Percentiles};
use crate::scenario::{Phase, Scenario};

/// The result of the checks of a saved tip.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Timeliness {
    OnTime,
    Late,
    Lost,
    /// A group had more than f faults.
    Exempt,
    /// The newsroom was offline, or its machine failed.
    Unmeasured,
}

#[derive(Clone, Default)]
struct Samples {
    counts: PhaseTips,
    receipt_latencies: Vec<f32>,
    end_to_end_latencies: Vec<f32>,
}

impl Samples {
    fn add_tip(&mut self, state: &TipState, timeliness: Option<Timeliness>) {
        self.counts.offered += 1;
        self.counts.skipped += u64::from(state.is_skipped);
        let Some(timeliness) = timeliness else { return };
        self.counts.saved += 1;
        self.receipt_latencies.push(state.receipt_time - state.submit_time);
        match timeliness {
            Timeliness::Lost => return self.counts.lost += 1,
            Timeliness::Unmeasured => return,
            Timeliness::Late => {
                self.counts.late += 1;
                *self.counts.late_by_cascade.entry(state.position.cascade).or_default() += 1;
            }
            Timeliness::Exempt => self.counts.exempt += 1,
            Timeliness::OnTime => {}
        }
        self.end_to_end_latencies.push(state.delivery_time - state.submit_time);
    }

    fn summarize_tips(mut self, scenario: &Scenario) -> PhaseTips {
        let PhaseTips { offered, saved, late, lost, .. } = self.counts;
        let saved_percent = 100.0 * saved as f64 / offered.max(1) as f64;
        let min_percent = scenario.expectations.min_saved_percent.unwrap_or(0.0);
        PhaseTips {
            passed: saved > 0 && saved_percent >= min_percent && late + lost == 0,
            saved_percent,
            receipt_seconds: Percentiles::compute(&mut self.receipt_latencies),
            end_to_end_seconds: Percentiles::compute(&mut self.end_to_end_latencies),
            ..self.counts
        }
    }
}

pub(super) struct Phases<'a> {
    scenario: &'a Scenario,
    /// By each phase's start: its name, all tips, and the tips of healthy client machines.
    phases: BTreeMap<u32, (&'a str, Samples, Samples)>,
}

impl<'a> Phases<'a> {
    pub fn new(scenario: &'a Scenario) -> Self {
        let names = scenario.phases.iter().map(|Phase { name, at_seconds }| (*at_seconds, &**name));
        let build_phase = |(start, name)| (start, (name, Samples::default(), Samples::default()));
        Self { scenario, phases: [(0, "load")].into_iter().chain(names).map(build_phase).collect() }
    }

    /// `timeliness` is `None` for a tip without a receipt.
    pub fn add_tip(&mut self, state: &TipState, timeliness: Option<Timeliness>) {
        let phase = self.phases.range_mut(..=state.submit_time as u32).next_back();
        let (_, (_, all, healthy)) = phase.expect("a phase starts at 0");
        all.add_tip(state, timeliness);
        if !state.has_starved_client {
            healthy.add_tip(state, timeliness);
        }
    }

    pub fn build_rows(self, measurements: &Measurements) -> PhaseTable {
        let mut ends = Vec::from_iter(self.phases.keys().skip(1).copied());
        ends.push(self.scenario.duration_seconds.ceil() as u32);
        let build_row =
            |((start, (name, all, healthy)), end): ((u32, (&str, Samples, Samples)), u32)| {
                let rows = measurements.load_timeline.iter();
                let rows = rows.filter(|row| (start..end).contains(&row.second));
                let rates = rows.clone().flat_map(|row| row.cascades.values());
                let total: f64 = rates.map(|rates: &LoadRates| f64::from(rates.accepted)).sum();
                let PhaseTips { offered, saved, skipped, .. } = all.counts;
                let mut packets = PacketCounts { offered: offered - skipped, saved, skipped };
                measurements.cover_timeline.range(start..end).for_each(|item| packets += *item.1);
                PhaseRow {
                    packets,
                    name: name.into(),
                    seconds: [start, end],
                    accepted_packets_per_second: (total / rows.count().max(1) as f64).round(),
                    all: all.summarize_tips(self.scenario),
                    healthy_clients: healthy.summarize_tips(self.scenario),
                }
            };
        PhaseTable(self.phases.into_iter().zip(ends).map(build_row).collect())
    }
}
