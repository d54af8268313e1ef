//! Checks of batch certificates, and of a receipt's inclusion in the next batch.

use std::collections::{BTreeMap, BTreeSet};

use super::{ReceiptPosition, Violations};
use crate::history::Batch;
use crate::report::{Report, ViolationKind};
use crate::scenario::Scenario;

/// Members raise the alarm after 20 s. The rest allows for those that decide or retire late.
const MAX_SECONDS_WITHOUT_ALARM: f64 = 25.0;

/// The first certificate of each (cascade, group, number).
#[derive(Default)]
pub(super) struct Batches(BTreeMap<(u32, u8, u64), Batch>);

impl Batches {
    pub fn insert(&mut self, batch: &Batch, min_batch_size: u32, violations: &mut Violations) {
        let Batch { cascade, group, number, packet_count, .. } = *batch;
        let name = || format!("batch {number} of cascade {cascade} group {group}");
        if packet_count < min_batch_size {
            violations.add(ViolationKind::UndersizedBatch, || {
                format!("{}: packet_count {packet_count} is below {min_batch_size}", name())
            });
        }
        let first = self.0.entry((cascade, group, number)).or_insert_with(|| batch.clone());
        first.lane_heights = first.lane_heights.take().or_else(|| batch.lane_heights.clone());
        let report_times = [first.first_report_time, batch.first_report_time];
        first.first_report_time = report_times.into_iter().flatten().reduce(f64::min);
        if (&first.digest, first.epoch, first.packet_count)
            != (&batch.digest, batch.epoch, packet_count)
            || batch.lane_heights.is_some() && batch.lane_heights != first.lane_heights
        {
            violations.add(ViolationKind::CompetingBatch, || {
                format!("{} has 2 versions: {first:?} and {batch:?}", name())
            });
        }
    }

    pub fn index_entry_batches(&self) -> EntryBatches {
        let mut epochs = BTreeMap::<_, Vec<_>>::new();
        for batch in self.0.values() {
            if let Some(lane_heights) = batch.lane_heights.clone() {
                epochs.entry((batch.cascade, batch.epoch)).or_default().push(EntryBatch {
                    number: batch.number,
                    lane_heights,
                    first_report_time: batch.first_report_time.unwrap_or(0.0) as f32,
                    tip_count: 0,
                });
            }
        }
        EntryBatches(epochs)
    }

    /// Returns the `(start, end)` intervals in which `cascade` is beyond its fault assumption. A
    /// batch with more than f Byzantine members holds up the later ones until it is retired.
    pub fn list_outages(&self, scenario: &Scenario, cascade: u32) -> Vec<(f64, f64)> {
        let find_outage = |batch: &Batch| {
            let end_time = batch.retirement_time.unwrap_or(batch.time);
            let lifetime = batch.decision_time?..end_time;
            Some((scenario.find_excess_time(cascade, batch.group, lifetime)?, end_time))
        };
        let batches = self.0.values().filter(|batch| batch.cascade == cascade);
        batches.filter_map(find_outage).chain(scenario.list_outages(cascade)).collect()
    }

    /// Requires an alarm for each batch that was its group's oldest for too long, unless every
    /// member of the group was killed or paused in that time.
    pub fn check_alarms(&self, scenario: &Scenario, violations: &mut Violations) {
        for (&(cascade, group, number), batch) in &self.0 {
            let previous = self.0.get(&(cascade, group, number.wrapping_sub(1)));
            let Some(decision_time) = batch.decision_time else { continue };
            let start_time =
                previous.and_then(|batch| batch.retirement_time).unwrap_or(0.0).max(decision_time);
            let end_time = batch.retirement_time.unwrap_or(batch.time);
            if end_time - start_time > MAX_SECONDS_WITHOUT_ALARM
                && batch.alarm_time.is_none()
                && scenario.has_running_member(cascade, group, start_time..end_time)
            {
                violations.add(ViolationKind::MissingAlarm, || {
                    format!(
                        "batch {number} of cascade {cascade} group {group} was the oldest from \
                         {start_time} s to {end_time} s"
                    )
                });
            }
        }
    }

    pub fn fill_report(&self, report: &mut Report) {
        let batches = self.0.values();
        report.batch_count = batches.len() as u64;
        report.min_batch_size = batches.clone().map(|batch| batch.packet_count).min().unwrap_or(0);
        report.epoch_count = batches.map(|batch| batch.epoch).collect::<BTreeSet<_>>().len() as u64;
        let entry_batches = Vec::from_iter(self.0.values().filter(|batch| batch.group == 0));
        for pair in entry_batches.windows(2) {
            if pair[0].cascade == pair[1].cascade && pair[0].epoch != pair[1].epoch {
                report.epoch_change_seconds.entry(pair[1].cascade).or_default().push(pair[1].time);
            }
        }
    }
}

struct EntryBatch {
    number: u64,
    lane_heights: Vec<u64>,
    first_report_time: f32,
    tip_count: u64,
}

/// The entry batches of each (cascade, epoch), in order. Lane heights never decrease in an epoch.
pub(super) struct EntryBatches(BTreeMap<(u32, u32), Vec<EntryBatch>>);

impl EntryBatches {
    /// Counts the receipt for the first batch that covers it. Returns the number of a batch that
    /// had to cover it and did not: one that was first reported after `receipt_time`, or the last
    /// of a closed epoch.
    pub fn find_omitting_batch(
        &mut self,
        receipt_time: f32,
        position: ReceiptPosition,
    ) -> Option<u64> {
        let ReceiptPosition { cascade, epoch, height, lane } = position;
        let lane = usize::from(lane?);
        let is_epoch_closed = self.0.contains_key(&(cascade, epoch.saturating_add(1)));
        let batches = self.0.get_mut(&(cascade, epoch))?;
        let omitting_count = batches.partition_point(|batch| {
            batch.lane_heights.get(lane).is_none_or(|&covered| covered < height.into())
        });
        let is_covered =
            batches.get_mut(omitting_count).map(|batch| batch.tip_count += 1).is_some();
        let last_omitting = batches[..omitting_count].last()?;
        (last_omitting.first_report_time > receipt_time || is_epoch_closed && !is_covered)
            .then_some(last_omitting.number)
    }

    /// Returns the nonzero tip counts in ascending order.
    pub fn list_tip_counts(&self) -> Vec<u64> {
        let counts = self.0.values().flatten().map(|batch| batch.tip_count);
        let mut counts: Vec<u64> = counts.filter(|&count| count > 0).collect();
        counts.sort_unstable();
        counts
    }
}
