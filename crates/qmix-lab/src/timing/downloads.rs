//! The time of each tip from the first honest publication of its batch to its inbox.

use std::collections::{BTreeMap, HashMap};
use std::fmt::{self, Formatter};

use qmix_protocol::driver::Event;
use serde::Serialize;

use super::markdown::write_header;
use super::table::iter_events;
use crate::report::{Measurements, Percentiles};
use crate::runner::record::{MachineHistory, Record};
use crate::runner::table::{Row, TICK_MS};
use crate::scenario::Scenario;
use crate::workload::Workload;

const SLOWEST_DOWNLOAD_COUNT: usize = 5;

/// Omits offline newsrooms, and tips whose receipt names no lane.
#[derive(Clone, Debug, Default, Serialize)]
pub struct DownloadTimes {
    pub seconds: Percentiles,
    /// In descending order of their last tip's time.
    pub slowest: Vec<SlowDownload>,
}

/// The tips of one mailbox in one cascade.
#[derive(Clone, Debug, Serialize)]
pub struct SlowDownload {
    pub mailbox: u32,
    pub cascade: u32,
    pub seconds: Percentiles,
    /// When the batch of the slowest tip was published.
    pub publication_seconds: f64,
    pub machine: usize,
    /// The highest share of that machine's processor time that its host took in one sample.
    pub steal_percent: f64,
}

/// The last covered height of each lane, and the time of the batch's publication.
type PublishedBatch<'a> = (&'a [u64], Option<f64>);

/// The key is a cascade and an epoch, and the batches are in order.
fn list_batches<'a>(
    scenario: &Scenario,
    histories: &'a [MachineHistory],
) -> HashMap<(u32, u32), Vec<PublishedBatch<'a>>> {
    let (mut decisions, mut publication_times) = (BTreeMap::new(), HashMap::new());
    for (relay, time, event) in iter_events(histories) {
        let published_batch = match event {
            Event::LanesDecided { batch, epoch, lane_heights } => {
                decisions.insert((relay.cascade, *batch), (epoch.0 as u32, &lane_heights[..]));
                continue;
            }
            Event::StageFinished { batch, stage, .. } if stage == "publication" => *batch,
            Event::Certified { batch, .. } => *batch,
            _ => continue,
        };
        if relay.group + 1 == scenario.topology.groups_per_cascade {
            let first = publication_times.entry((relay.cascade, published_batch)).or_insert(time);
            *first = time.min(*first);
        }
    }
    let mut batches = HashMap::<_, Vec<_>>::new();
    for (key @ (cascade, _), (epoch, lane_heights)) in decisions {
        let time = publication_times.get(&key).copied();
        batches.entry((cascade, epoch)).or_default().push((lane_heights, time));
    }
    batches
}

impl DownloadTimes {
    /// `histories` must not be empty.
    pub fn new(
        scenario: &Scenario,
        histories: &[MachineHistory],
        measurements: &Measurements,
    ) -> Self {
        let (workload, batches) = (Workload::new(scenario), list_batches(scenario, histories));
        let records = histories.iter().flat_map(|history| &history.records);
        let find_publication = |receipt: &Row| {
            let batches = batches.get(&(receipt.cascade, receipt.epoch))?;
            let index = batches.partition_point(|(heights, _)| {
                heights.get(receipt.lane as usize) < Some(&receipt.height.into())
            });
            Some((receipt.cascade, batches.get(index).filter(|_| receipt.height > 0)?.1?))
        };
        let mut publications = vec![None; workload.tip_count() as usize];
        for record in records.clone() {
            let Record::Receipts(table) = record else { continue };
            for receipt in table.decode().unwrap_or_default() {
                publications[receipt.tip as usize] = find_publication(&receipt);
            }
        }
        let mut downloads = HashMap::<_, Vec<_>>::new();
        for record in records {
            let Record::Deliveries(table) = record else { continue };
            for delivery in table.decode().unwrap_or_default() {
                let tip = workload.get_tip(delivery.tip.into());
                let time = f64::from(tip.time_ms + delivery.latency_ticks * TICK_MS) / 1e3;
                if let Some((cascade, start_time)) = publications[delivery.tip as usize]
                    && !scenario.traffic.is_mailbox_offline(tip.mailbox)
                    && measurements.is_in_table(f64::from(tip.time_ms) / 1e3)
                {
                    let tips = downloads.entry((tip.mailbox, cascade)).or_default();
                    tips.push(((time - start_time) as f32, start_time as f32));
                }
            }
        }
        let mut all_seconds = Vec::from_iter(downloads.values().flatten().map(|tip| tip.0));
        let summarize_download = |((mailbox, cascade), tips): ((u32, u32), Vec<(f32, f32)>)| {
            let slowest_tip = tips.iter().max_by(|left, right| left.0.total_cmp(&right.0));
            SlowDownload {
                mailbox,
                cascade,
                seconds: Percentiles::compute(&mut Vec::from_iter(tips.iter().map(|tip| tip.0))),
                publication_seconds: slowest_tip.map_or(0.0, |tip| tip.1.round().into()),
                machine: histories[0].header.clients.get_newsroom_machine(mailbox),
                steal_percent: 0.0,
            }
        };
        let mut slowest = Vec::from_iter(downloads.into_iter().map(summarize_download));
        slowest.sort_by_key(|item| ((-1e3 * item.seconds.max) as i64, item.mailbox, item.cascade));
        slowest.truncate(SLOWEST_DOWNLOAD_COUNT);
        for item in &mut slowest {
            item.steal_percent = find_max_steal_percent(histories, item.machine);
        }
        Self { seconds: Percentiles::compute(&mut all_seconds), slowest }
    }
}

fn find_max_steal_percent(histories: &[MachineHistory], machine: usize) -> f64 {
    let histories = histories.iter().filter(|history| history.header.machine == machine);
    let samples =
        histories.flat_map(|history| &history.records).filter_map(|record| match record {
            Record::MachineUsage { row, .. } => Some(f64::from(row.steal_percent).round()),
            _ => None,
        });
    samples.fold(0.0, f64::max)
}

impl fmt::Display for DownloadTimes {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let title = "Slowest from publication to inbox";
        let columns = ["Half", "99%", "Last", "Published at", "Machine", "Taken by its host"];
        write_header(formatter, &[&[title], &columns[..]].concat())?;
        for SlowDownload {
            mailbox,
            cascade,
            seconds,
            publication_seconds,
            machine,
            steal_percent,
        } in &self.slowest
        {
            let Percentiles { p50, p99, max, .. } = seconds;
            writeln!(
                formatter,
                "| mailbox {mailbox}, cascade {cascade} | {p50:.1} | {p99:.1} | {max:.1} | \
                 {publication_seconds} s | {machine} | up to {steal_percent}% |"
            )?;
        }
        writeln!(formatter)
    }
}
