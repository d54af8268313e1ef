//! Per-tip checks and the statistics over all tips.

use std::collections::{BTreeMap, BTreeSet};

use super::batches::{Batches, EntryBatches};
use super::phases::{Phases, Timeliness};
use super::{TipState, Violations};
use crate::history::Observer;
use crate::report::{Percentiles, Report, TimelineRow, TipCounts, ViolationKind};
use crate::scenario::Scenario;

/// Between the machines of a source and of a newsroom.
const MAX_CLOCK_ERROR_SECONDS: f32 = 0.1;

pub(super) struct Summary<'a> {
    scenario: &'a Scenario,
    entry_batches: EntryBatches,
    /// By cascade.
    outages: BTreeMap<u32, Vec<(f64, f64)>>,
    /// Saved and delivered tips, by cascade.
    delivered_counts: BTreeMap<u32, u64>,
    tips: TipCounts,
    planned_tip_count: u64,
    outage_tip_count: u64,
    seconds: BTreeMap<u32, Second>,
    phases: Phases<'a>,
    busiest_source_latencies: Vec<f32>,
    other_source_latencies: Vec<f32>,
}

/// The samples behind one [`TimelineRow`].
#[derive(Default)]
struct Second {
    offered: u64,
    skipped: u64,
    delivered: u64,
    saving_cascades: BTreeSet<u32>,
    receipt_latencies: Vec<f32>,
    delivery_latencies: Vec<f32>,
    end_to_end_latencies: Vec<f32>,
}

/// Returns the times to the receipt, from there to the inbox, and in all.
fn summarize_latencies<'a>(seconds: impl Iterator<Item = &'a Second>) -> [Percentiles; 3] {
    let mut latencies: [Vec<f32>; 3] = Default::default();
    for second in seconds {
        latencies[0].extend(&second.receipt_latencies);
        latencies[1].extend(&second.delivery_latencies);
        latencies[2].extend(&second.end_to_end_latencies);
    }
    latencies.map(|mut values| Percentiles::compute(&mut values))
}

impl<'a> Summary<'a> {
    pub fn new(scenario: &'a Scenario, batches: &Batches) -> Self {
        let list_outages = |cascade| (cascade, batches.list_outages(scenario, cascade));
        Self {
            scenario,
            entry_batches: batches.index_entry_batches(),
            outages: (0..scenario.topology.cascades).map(list_outages).collect(),
            delivered_counts: BTreeMap::new(),
            tips: TipCounts::default(),
            planned_tip_count: 0,
            outage_tip_count: 0,
            seconds: BTreeMap::new(),
            phases: Phases::new(scenario),
            busiest_source_latencies: Vec::new(),
            other_source_latencies: Vec::new(),
        }
    }

    fn get_second(&mut self, time: f32) -> &mut Second {
        self.seconds.entry(time as u32).or_default()
    }

    pub fn check_tip(&mut self, tip: u64, state: &TipState, violations: &mut Violations) {
        let is_delivered = state.delivery_count > 0;
        if !state.is_submitted {
            if is_delivered {
                violations.add(ViolationKind::Forged, || format!("tip {tip} was never submitted"));
            } else if state.is_saved {
                violations.add(ViolationKind::InconsistentHistory, || {
                    format!("tip {tip} has a receipt and no submit event")
                });
            }
            return;
        }
        self.planned_tip_count += 1;
        self.tips.unchecked += u64::from(state.failed_observer.is_some());
        if is_delivered {
            self.tips.delivered += 1;
            self.get_second(state.delivery_time).delivered += 1;
        }
        if is_delivered && state.delivery_time + MAX_CLOCK_ERROR_SECONDS < state.submit_time {
            violations.add(ViolationKind::InconsistentHistory, || {
                format!(
                    "tip {tip} arrived at {} s, before its submission at {} s; do relays of an earlier run remain?",
                    state.delivery_time, state.submit_time
                )
            });
        }
        if state.delivery_count > 1 {
            violations.add(ViolationKind::Duplicated, || {
                format!("tip {tip} arrived {} times", state.delivery_count)
            });
        }
        if state.is_altered {
            violations.add(ViolationKind::Altered, || {
                format!("tip {tip} arrived with another sha256 or in another mailbox")
            });
        }
        if state.is_refused && is_delivered {
            violations.add(ViolationKind::DeliveredAfterRefusal, || {
                format!("tip {tip} was refused, and arrived at {} s", state.delivery_time)
            });
        }
        if state.failed_observer == Some(Observer::Source) {
            return;
        }
        self.tips.offered += 1;
        self.get_second(state.submit_time).offered += 1;
        self.get_second(state.submit_time).skipped += u64::from(state.is_skipped);
        let timeliness = state.is_saved.then(|| self.check_saved_tip(tip, state, violations));
        self.phases.add_tip(state, timeliness);
        if state.is_refused && !state.is_saved {
            self.tips.refused += 1;
        } else if !state.is_saved {
            self.tips.pending += 1;
        }
    }

    fn check_saved_tip(
        &mut self,
        tip: u64,
        state: &TipState,
        violations: &mut Violations,
    ) -> Timeliness {
        let TipState { submit_time, receipt_time, delivery_time, position, .. } = *state;
        let name =
            || format!("tip {tip}, saved at {receipt_time} s in cascade {},", position.cascade);
        self.tips.saved += 1;
        self.get_second(receipt_time).saving_cascades.insert(position.cascade);
        self.get_second(submit_time).receipt_latencies.push(receipt_time - submit_time);
        if let Some(number) = self.entry_batches.find_omitting_batch(receipt_time, position) {
            violations.add(ViolationKind::LateInclusion, || {
                format!("{} is not in batch {number}", name())
            });
        }
        if state.failed_observer.is_some() {
            return Timeliness::Unmeasured;
        }
        if state.delivery_count == 0 {
            violations.add(ViolationKind::Lost, || format!("{} never arrived", name()));
            return Timeliness::Lost;
        }
        *self.delivered_counts.entry(position.cascade).or_default() += 1;
        if state.is_for_offline_mailbox {
            return Timeliness::Unmeasured;
        }
        let delivery_latency = (delivery_time - receipt_time).max(0.0);
        let end_to_end_latency = delivery_time - submit_time;
        self.get_second(submit_time).delivery_latencies.push(delivery_latency);
        self.get_second(submit_time).end_to_end_latencies.push(end_to_end_latency);
        if state.is_from_busiest_source {
            self.busiest_source_latencies.push(end_to_end_latency);
        } else {
            self.other_source_latencies.push(end_to_end_latency);
        }
        if self.overlaps_outage(state) {
            self.outage_tip_count += 1;
            return Timeliness::Exempt;
        }
        let expectations = &self.scenario.expectations;
        for (origin, latency, limit) in [
            ("receipt", delivery_latency, Some(expectations.max_delivery_seconds)),
            ("submission", end_to_end_latency, expectations.max_end_to_end_seconds),
        ] {
            if let Some(limit) = limit.filter(|&limit| f64::from(latency) > limit) {
                violations.add(ViolationKind::Late, || {
                    format!("{} arrived {latency} s after its {origin}; limit {limit} s", name())
                });
                return Timeliness::Late;
            }
        }
        Timeliness::OnTime
    }

    /// Whether the tip's cascade had more than f faults in a group between the tip's submission
    /// and its deadline.
    fn overlaps_outage(&self, state: &TipState) -> bool {
        let Some(outages) = self.outages.get(&state.position.cascade) else { return false };
        let deadline =
            f64::from(state.receipt_time) + self.scenario.expectations.max_delivery_seconds;
        let end_time = deadline.min(state.delivery_time.into());
        outages.iter().any(|&(start, end)| start < end_time && f64::from(state.submit_time) < end)
    }

    pub fn fill_report(mut self, report: &mut Report, violations: &Violations) {
        report.tips = TipCounts {
            lost: violations.get_count(ViolationKind::Lost),
            duplicated: violations.get_count(ViolationKind::Duplicated),
            altered: violations.get_count(ViolationKind::Altered),
            forged: violations.get_count(ViolationKind::Forged),
            ..self.tips
        };
        report.phases = self.phases.build_rows(&report.measurements);
        report.late_inclusions = violations.get_count(ViolationKind::LateInclusion);
        report.unchecked_percent =
            100.0 * self.tips.unchecked as f64 / self.planned_tip_count.max(1) as f64;
        report.outage_tip_count = self.outage_tip_count;
        report.delivered_per_second = self.tips.delivered as f64 / self.scenario.duration_seconds;

        let tip_counts = self.entry_batches.list_tip_counts();
        report.median_tips_per_batch = tip_counts.get(tip_counts.len() / 2).copied().unwrap_or(0);
        report.max_tips_per_batch = tip_counts.last().copied().unwrap_or(0);

        let divide = |total: f64, tip_count: u64| total / tip_count.max(1) as f64;
        let measurements = &report.measurements;
        report.relay_cpu_seconds_per_tip =
            divide(measurements.relay_cpu_seconds, self.tips.delivered);
        report.client_cpu_seconds_per_tip =
            divide(measurements.client_cpu_seconds, self.tips.offered);
        report.connections_per_tip =
            divide(measurements.source_connection_count as f64, self.tips.offered);
        report.max_member_egress_bytes_per_tip = (self.delivered_counts.iter())
            .filter_map(|(cascade, &tip_count)| {
                Some(divide(*measurements.max_member_egress_bytes.get(cascade)? as f64, tip_count))
            })
            .fold(0.0, f64::max);

        [report.receipt_seconds, report.delivery_seconds, report.end_to_end_seconds] =
            summarize_latencies(self.seconds.values());
        let table_seconds =
            self.seconds.iter().filter(|item| measurements.is_in_table((*item.0).into()));
        report.table_latencies = summarize_latencies(table_seconds.map(|item| item.1));
        for (second, mut samples) in self.seconds {
            report.timeline.push(TimelineRow {
                second,
                offered: samples.offered,
                skipped: samples.skipped,
                saved: samples.receipt_latencies.len() as u64,
                delivered: samples.delivered,
                open_cascades: samples.saving_cascades.len(),
                receipt_seconds: Percentiles::compute(&mut samples.receipt_latencies),
                end_to_end_seconds: Percentiles::compute(&mut samples.end_to_end_latencies),
            });
        }
        if !self.busiest_source_latencies.is_empty() && !self.other_source_latencies.is_empty() {
            report.busiest_source_lag_seconds =
                Percentiles::compute(&mut self.busiest_source_latencies).p99
                    - Percentiles::compute(&mut self.other_source_latencies).p99;
        }
    }
}
