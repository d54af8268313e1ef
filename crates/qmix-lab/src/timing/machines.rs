//! How the relays' machines spent their time during the load.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use serde::Serialize;

use crate::report::{MachineRow, Percentiles, ResourceRow};
use crate::runner::record::{MachineHistory, Record, USAGE_INTERVAL_SECONDS};
use crate::scenario::Scenario;

const SHARE_NAMES: [&str; 6] = [
    "Relays computing",
    "Other work",
    "Taken by the host",
    "Waiting for the disk",
    "Idle",
    "Sending, of its relays' bandwidth",
];

/// One share, over all relay machines.
#[derive(Clone, Debug, Serialize)]
pub struct MachineShare {
    pub name: &'static str,
    pub mean_percent: f64,
    pub p90_percent: f64,
    pub max_percent: f64,
}

#[derive(Default)]
pub struct MachineUse {
    rows: Vec<MachineRow>,
    relay_cpu_seconds: f64,
    sent_bytes: u64,
    relay_count: usize,
    start_second: u32,
}

impl MachineUse {
    fn compute_mean(&self, field: impl Fn(&MachineRow) -> f32) -> f64 {
        f64::from(self.rows.iter().map(field).sum::<f32>()) / self.rows.len() as f64
    }

    pub fn compute_steal_percent(&self) -> f64 {
        self.compute_mean(|row| row.steal_percent)
    }

    /// Returns the percentages in the order of [`SHARE_NAMES`].
    fn compute_shares(&self, scenario: &Scenario) -> [f64; SHARE_NAMES.len()] {
        // A row covers more than a second if its agent was delayed.
        let ends = self.rows.iter().map(|row| f64::from(row.second + 1 - self.start_second));
        let seconds = ends.fold(1.0, f64::max);
        let core_seconds = seconds * self.compute_mean(|row| row.core_count as f32);
        let relays = 100.0 * self.relay_cpu_seconds / core_seconds;
        let (busy, steal) =
            (self.compute_mean(|row| row.cpu_percent), self.compute_steal_percent());
        let disk_wait = self.compute_mean(|row| row.disk_wait_percent);
        let bandwidth_mbit = f64::from(scenario.network.get_declared_bandwidth_mbit().get());
        let capacity_bytes = bandwidth_mbit * 1e6 / 8.0 * self.relay_count as f64 * seconds;
        let sending = 100.0 * self.sent_bytes as f64 / capacity_bytes;
        [relays, busy - steal - relays, steal, disk_wait, 100.0 - busy - disk_wait, sending]
            .map(|percent| percent.max(0.0))
    }
}

/// Returns the use of each relay machine, in the whole usage intervals of `seconds` or of the load.
pub fn measure_machines(
    scenario: &Scenario,
    histories: &[MachineHistory],
    seconds: Option<Range<u32>>,
) -> BTreeMap<usize, MachineUse> {
    let Range { start, end } = seconds.unwrap_or(0..scenario.duration_seconds as u32);
    let interval = USAGE_INTERVAL_SECONDS as u32;
    let start_second = start.next_multiple_of(interval);
    let seconds = start_second..(end / interval * interval).max(start_second + interval);
    let (mut machines, mut seen_records) = (BTreeMap::<_, MachineUse>::new(), BTreeSet::new());
    for MachineHistory { header, records } in histories {
        let machine = machines.entry(header.machine).or_default();
        machine.start_second = start_second;
        machine.relay_count =
            header.relay_machines.values().filter(|&&index| index == header.machine).count();
        for record in records {
            match *record {
                Record::MachineUsage { row, .. } if seconds.contains(&row.second) => {
                    machine.rows.push(row)
                }
                Record::Usage {
                    relay,
                    resources: ResourceRow { second, .. },
                    cpu_ms,
                    egress_bytes,
                } => {
                    // The first record at a second covers the interval before it.
                    let is_first = seen_records.insert((relay, second));
                    if seconds.contains(&second.saturating_sub(is_first.into())) {
                        machine.relay_cpu_seconds += cpu_ms as f64 / 1e3;
                        machine.sent_bytes += egress_bytes;
                    }
                }
                _ => {}
            }
        }
    }
    machines.retain(|_, machine| machine.relay_count > 0 && !machine.rows.is_empty());
    machines
}

pub fn summarize_machines(
    scenario: &Scenario,
    machines: &BTreeMap<usize, MachineUse>,
) -> Vec<MachineShare> {
    let shares = Vec::from_iter(machines.values().map(|machine| machine.compute_shares(scenario)));
    let summarize_share = |(index, name): (usize, &'static str)| {
        let mut values = Vec::from_iter(shares.iter().map(|machine| machine[index] as f32));
        let mean_percent = f64::from(values.iter().sum::<f32>()) / values.len() as f64;
        let Percentiles { p90, max, .. } = Percentiles::compute(&mut values);
        MachineShare { name, mean_percent, p90_percent: p90, max_percent: max }
    };
    let names = SHARE_NAMES.into_iter().enumerate();
    names.filter(|_| !shares.is_empty()).map(summarize_share).collect()
}
