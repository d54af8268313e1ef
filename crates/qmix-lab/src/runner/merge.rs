//! Expands machine histories into one history and checks it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use qmix_protocol::driver::Event as RelayEvent;
use rayon::prelude::*;
use sha2::{Digest, Sha256};

use super::downloads::summarize_downloads;
use super::failures::{DeclaredFailure, UncheckedTips, build_faults, list_failed_machines};
use super::open_sets::{build_load_timeline, list_open_sets};
use super::record::{FILE_EXTENSION, MachineHistory, Record};
use super::replies::ReplyResults;
use super::starvation::list_starved_tips;
use super::table::{Row, TICK_MS, Table};
use crate::checker::{Checker, resources};
use crate::history::{Batch, Event, HistoryWriter};
use crate::report::{FaultSummary, Measurements, Percentiles, Report};
use crate::scenario::Scenario;
use crate::timing::table::TimeTable;
use crate::workload::Workload;

/// The number of submit events that are in memory at once.
const CHUNK_TIP_COUNT: usize = 1 << 16;

/// Checks the machine histories in and below `inputs`, and writes the events to `history_path`.
/// `table_seconds` limits the time table to a part of the load.
pub fn merge_histories(
    scenario: &Scenario,
    inputs: &[PathBuf],
    declared_failures: &[DeclaredFailure],
    history_path: Option<&Path>,
    table_seconds: Option<Range<u32>>,
) -> Result<Report> {
    let histories = load_histories(scenario, inputs)?;
    let records = || histories.iter().flat_map(|history| &history.records);
    let workload = Workload::new(scenario);
    let header = &histories[0].header;
    let failed_machines = list_failed_machines(&histories, declared_failures)?;
    let mut actual_scenario = scenario.clone();
    actual_scenario.faults.extend(build_faults(&failed_machines));
    let mut checker = Checker::new(&actual_scenario);
    let mut unchecked_tips = UncheckedTips::new(&workload);
    let mut writer = history_path.map(HistoryWriter::create).transpose()?;
    let mut emit_events = |events: Vec<Event>| {
        events.iter().try_for_each(|event| {
            checker.handle_event(event);
            writer.as_mut().map_or(Ok(()), |writer| writer.write_event(event))
        })
    };

    let tip_count = workload.tip_count() as usize;
    for start in (0..tip_count).step_by(CHUNK_TIP_COUNT) {
        let indexes = (start..tip_count.min(start + CHUNK_TIP_COUNT)).into_par_iter();
        emit_events(indexes.map(|index| build_submit(&workload, index as u64)).collect())?;
    }
    for record in records() {
        let events = expand_source_record(&workload, record)?;
        events.iter().for_each(|event| unchecked_tips.observe_event(event));
        emit_events(events)?;
    }
    emit_events(collect_batches(records()))?;
    emit_events(records().filter_map(build_stage).collect())?;
    for record in records() {
        let events = expand_newsroom_record(&workload, record)?;
        events.iter().for_each(|event| unchecked_tips.observe_event(event));
        emit_events(events)?;
    }
    emit_events(unchecked_tips.list_events(&workload, header, &failed_machines))?;
    writer.map(HistoryWriter::finish).transpose()?;

    for tip in list_starved_tips(scenario, &workload, &histories) {
        checker.mark_starved_client(tip);
    }
    let mut measurements = collect_measurements(scenario, records());
    measurements.open_sets = list_open_sets(records());
    measurements.load_timeline = build_load_timeline(records());
    measurements.resumed_machines = (histories.iter())
        .filter_map(|history| Some((history.header.machine, history.find_resume_seconds()?)))
        .collect();
    measurements.downloads = summarize_downloads(records(), scenario.duration_seconds);
    measurements.table_seconds = table_seconds;
    measurements.delay_model = header.delay_model;
    measurements.incomplete_machines = (failed_machines.iter())
        .filter_map(|item| (!item.is_history_complete).then_some(item.machine))
        .collect();
    measurements.failed_machines = failed_machines;
    histories.iter().for_each(|history| summarize_machine(history, &mut measurements));
    let report = checker.finish(measurements);
    Ok(Report { time_table: Some(TimeTable::new(scenario, &histories, &report)), ..report })
}

fn load_histories(scenario: &Scenario, inputs: &[PathBuf]) -> Result<Vec<MachineHistory>> {
    // A file that was fetched twice counts once, in its longest copy.
    let mut paths = BTreeMap::new();
    for entry in inputs.iter().flat_map(walkdir::WalkDir::new) {
        let entry = entry?;
        if entry.path().extension().is_some_and(|extension| extension == FILE_EXTENSION) {
            let copy = (entry.metadata()?.len(), entry.path().to_owned());
            let longest = paths.entry(entry.file_name().to_owned()).or_default();
            *longest = copy.max(std::mem::take(longest));
        }
    }
    let load = |(_, (_, path)): (_, (u64, PathBuf))| {
        let history = MachineHistory::load(&path)?;
        ensure!(
            history.iter().all(|item| item.header.scenario_digest == scenario.compute_digest()),
            "{} was recorded with a different scenario file",
            path.display()
        );
        Ok(history)
    };
    let histories: Vec<_> =
        paths.into_par_iter().map(load).filter_map(Result::transpose).collect::<Result<_>>()?;
    ensure!(!histories.is_empty(), "{inputs:?} hold 0 machine histories (*.{FILE_EXTENSION})");
    Ok(histories)
}

fn summarize_machine(history: &MachineHistory, measurements: &mut Measurements) {
    let role = history.records.iter().find_map(|record| match record {
        Record::MachineUsage { role, .. } => Some(role),
        _ => None,
    });
    let (Some(role), rows) = (role, history.list_machine_rows()) else { return };
    resources::add_machine_rows(measurements, role, &rows);
    let overloads = resources::list_overloads(history.header.machine, &history.list_client_rows());
    measurements.generator_overloads.extend(overloads);
}

pub(super) fn compute_sha256(body: &[u8]) -> String {
    hex::encode(Sha256::digest(body))
}

fn to_seconds(milliseconds: u32) -> f64 {
    f64::from(milliseconds) / 1e3
}

fn build_submit(workload: &Workload, index: u64) -> Event {
    let tip = workload.get_tip(index);
    let sha256 = compute_sha256(&tip.generate_body());
    let time = to_seconds(tip.time_ms);
    Event::Submit { time, tip: index, source: tip.source, mailbox: tip.mailbox, sha256 }
}

/// Calls `build_event` with each row's time, tip index and fields.
fn expand_table(
    workload: &Workload,
    table: &Table,
    build_event: impl Fn(f64, u64, Row) -> Event + Sync,
) -> Result<Vec<Event>> {
    let expand_row = |row: Row| {
        let time_ms = workload.get_time_ms(row.tip.into()).with_context(|| {
            format!("tip {} is not below tip_count {}", row.tip, workload.tip_count())
        })?;
        let time_ms = time_ms.saturating_add(row.latency_ticks.saturating_mul(TICK_MS));
        Ok(build_event(to_seconds(time_ms), row.tip.into(), row))
    };
    table.decode()?.into_par_iter().map(expand_row).collect()
}

fn expand_source_record(workload: &Workload, record: &Record) -> Result<Vec<Event>> {
    match record {
        Record::Receipts(table) => expand_table(workload, table, |time, tip, row| Event::Receipt {
            time,
            tip,
            signer_count: row.signer_count as u8,
            cascade: row.cascade,
            epoch: row.epoch,
            lane: (row.height > 0).then_some(row.lane as u8),
            height: (row.height > 0).then_some(row.height),
        }),
        Record::Refusals { reason, table } => expand_table(workload, table, |time, tip, _| {
            Event::Refusal { time, tip, reason: reason.clone() }
        }),
        Record::Pending { reason, table } => expand_table(workload, table, |time, tip, _| {
            Event::Pending { time, tip, reason: reason.clone() }
        }),
        _ => Ok(Vec::new()),
    }
}

fn expand_newsroom_record(workload: &Workload, record: &Record) -> Result<Vec<Event>> {
    match *record {
        Record::Deliveries(ref table) => expand_table(workload, table, |time, index, _| {
            let tip = workload.get_tip(index);
            let sha256 = compute_sha256(&tip.generate_body());
            Event::Delivery { time, tip: Some(index), mailbox: tip.mailbox, sha256 }
        }),
        Record::UnexpectedDelivery { time_ms, tip, mailbox, ref sha256 } => {
            let (time, sha256) = (to_seconds(time_ms), sha256.clone());
            Ok(vec![Event::Delivery { time, tip, mailbox, sha256 }])
        }
        _ => Ok(Vec::new()),
    }
}

pub(crate) fn build_stage(record: &Record) -> Option<Event> {
    let &Record::Event { relay, time_ms, ref event } = record else { return None };
    let RelayEvent::StageFinished { batch, stage, duration } = event.clone() else { return None };
    let (time, seconds) = (to_seconds(time_ms), duration.as_secs_f64());
    Some(Event::Stage { time, relay, number: batch.0, stage, seconds })
}

/// What the honest members of one group recorded for one batch.
#[derive(Default)]
struct BatchRecords<'a> {
    first_report_ms: Option<u32>,
    decision_ms: Option<u32>,
    retirement_ms: Option<u32>,
    alarm_ms: Option<u32>,
    lane_heights: BTreeSet<&'a Vec<u64>>,
    /// The first time of each distinct (epoch, packet count, digest).
    certificates: BTreeMap<(u64, u32, [u8; 32]), u32>,
}

fn keep_earliest(earliest_ms: &mut Option<u32>, time_ms: u32) {
    *earliest_ms = Some(earliest_ms.unwrap_or(time_ms).min(time_ms));
}

/// Returns one event for each distinct certificate and each distinct decision of lane heights.
pub(crate) fn collect_batches<'a>(records: impl Iterator<Item = &'a Record> + Clone) -> Vec<Event> {
    let mut batches = BTreeMap::<_, BatchRecords>::new();
    for record in records.clone() {
        let &Record::Event { relay, time_ms, ref event } = record else { continue };
        let get_key = |batch| (relay.cascade, relay.group, batch);
        match *event {
            RelayEvent::Reported { batch } => {
                keep_earliest(
                    &mut batches.entry(get_key(batch)).or_default().first_report_ms,
                    time_ms,
                );
            }
            RelayEvent::Decided { batch, .. } => {
                keep_earliest(&mut batches.entry(get_key(batch)).or_default().decision_ms, time_ms);
            }
            RelayEvent::Stuck { batch } => {
                keep_earliest(&mut batches.entry(get_key(batch)).or_default().alarm_ms, time_ms);
            }
            RelayEvent::LanesDecided { batch, ref lane_heights, .. } => {
                batches.entry(get_key(batch)).or_default().lane_heights.insert(lane_heights);
            }
            RelayEvent::Certified { batch, epoch, packet_count, digest } => {
                let certificates = &mut batches.entry(get_key(batch)).or_default().certificates;
                let first =
                    certificates.entry((epoch.0, packet_count, digest.0)).or_insert(time_ms);
                *first = time_ms.min(*first);
            }
            _ => {}
        }
    }
    let mut retired_batches = BTreeMap::new();
    for record in records {
        let &Record::Retired { relay, time_ms, batch } = record else { continue };
        let previous = retired_batches.insert(relay, batch).unwrap_or_default().min(batch);
        let keys = (relay.cascade, relay.group, previous)..=(relay.cascade, relay.group, batch);
        for (_, records) in batches.range_mut(keys) {
            keep_earliest(&mut records.retirement_ms, time_ms);
        }
    }
    let mut events = Vec::new();
    for ((cascade, group, number), records) in batches {
        let mut decisions: Vec<_> = records.lane_heights.into_iter().cloned().map(Some).collect();
        decisions.resize(decisions.len().max(1), None);
        for ((epoch, packet_count, digest), time_ms) in records.certificates {
            events.extend(decisions.iter().map(|lane_heights| {
                Event::Batch(Batch {
                    time: to_seconds(time_ms),
                    cascade,
                    group,
                    number: number.0,
                    epoch: epoch as u32,
                    packet_count,
                    digest: hex::encode(digest),
                    lane_heights: lane_heights.clone(),
                    first_report_time: records
                        .first_report_ms
                        .filter(|_| group == 0)
                        .map(to_seconds),
                    decision_time: records.decision_ms.map(to_seconds),
                    retirement_time: records.retirement_ms.map(to_seconds),
                    alarm_time: records.alarm_ms.map(to_seconds),
                })
            }));
        }
    }
    events
}

pub(crate) fn collect_measurements<'a>(
    scenario: &Scenario,
    records: impl Iterator<Item = &'a Record>,
) -> Measurements {
    let summarize_fault = |fault: &crate::scenario::Fault| FaultSummary {
        kind: fault.kind,
        at_seconds: fault.at_seconds,
        duration_seconds: fault.duration_seconds,
        members: Vec::new(),
    };
    let mut reply_results = ReplyResults::default();
    let mut result = Measurements {
        faults: scenario.faults.iter().map(summarize_fault).collect(),
        fault_action_count: vec![0; scenario.faults.len()],
        share_bucket_downloads: scenario.traffic.share_bucket_downloads,
        light_clients: scenario.traffic.light_clients,
        ..Measurements::default()
    };
    let group_count = scenario.topology.groups_per_cascade.into();
    let mut stages = vec![BTreeMap::<&String, Vec<f32>>::new(); group_count];
    let mut views = BTreeMap::<_, BTreeMap<_, u64>>::new();
    let mut batch_rates = BTreeMap::<_, Vec<u32>>::new();
    let mut egress_totals = BTreeMap::<_, u64>::new();
    let (mut link_total, mut parity_total) = (0, 0);
    let mut resource_rows = vec![Vec::new(); group_count];
    for record in records {
        match *record {
            Record::Event { relay, ref event, .. } => match event {
                RelayEvent::StageFinished { stage, duration, .. } => {
                    let durations = stages[usize::from(relay.group)].entry(stage).or_default();
                    durations.push(duration.as_secs_f32());
                }
                // The key ceremony runs before the load, while relays are still starting.
                &RelayEvent::Decided { batch, view } if batch.0 > 0 => {
                    let group_views = views.entry((relay.cascade, relay.group)).or_default();
                    let highest_view = group_views.entry(batch).or_default();
                    *highest_view = view.max(*highest_view);
                }
                &RelayEvent::Admitting { batch, rate } => {
                    batch_rates.entry((relay.cascade, batch)).or_default().push(rate)
                }
                RelayEvent::Stuck { .. } => {
                    *result.alarms.entry("a batch is stuck".into()).or_default() += 1
                }
                RelayEvent::Alarm { reason } | RelayEvent::Late { reason } => {
                    *result.alarms.entry(reason.clone()).or_default() += 1
                }
                _ => {}
            },
            Record::Usage { relay, resources, cpu_ms, egress_bytes } => {
                result.relay_cpu_seconds += cpu_ms as f64 / 1e3;
                *egress_totals.entry(relay).or_default() += egress_bytes;
                result.max_member_rss_bytes =
                    result.max_member_rss_bytes.max(resources.peak_rss_bytes);
                resource_rows[usize::from(relay.group)].push(resources);
            }
            Record::LinkBytes { quic_bytes, parity_bytes } => {
                link_total += quic_bytes + parity_bytes;
                parity_total += parity_bytes;
            }
            Record::FaultStarted { fault, relay } => result.faults[fault].members.push(relay),
            Record::FaultActions { fault, count } => result.fault_action_count[fault] += count,
            Record::ClientTotals {
                cpu_ms,
                invalid_packet_count,
                resubmission_count,
                connection_count,
            } => {
                result.source_connection_count += connection_count;
                result.client_cpu_seconds += cpu_ms as f64 / 1e3;
                result.invalid_packet_count += invalid_packet_count;
                result.resubmission_count += resubmission_count;
            }
            Record::Pages(totals) => {
                result.pages.opened_count += totals.opened_count;
                result.pages.saved_cover_count += totals.saved_cover_count;
                result.pages.connection_count += totals.connection_count;
            }
            Record::Cover(ref packets) => {
                for (&second, &counts) in packets {
                    *result.cover_timeline.entry(second).or_default() += counts;
                }
            }
            Record::Replies(ref results) => reply_results.add_results(results),
            Record::Junk(counts) => {
                result.junk.planned += counts.planned;
                result.junk.answered += counts.answered;
                result.junk.saved += counts.saved;
                result.junk.hash_count += counts.hash_count;
            }
            Record::Failure(ref failure) => result.failures.push(failure.clone()),
            _ => {}
        }
    }
    let compute_median = |mut rates: Vec<u32>| {
        rates.sort_unstable();
        rates.get(rates.len() / 2).copied().unwrap_or(0)
    };
    let rates = Vec::from_iter(batch_rates.into_values().map(compute_median));
    result.min_admission_rate = rates.iter().copied().min().unwrap_or(0);
    result.admission_rate = compute_median(rates);
    result.replies = scenario.replies.is_some().then(|| reply_results.summarize_results());
    if let Some((settings, replies)) = scenario.replies.as_ref().zip(result.replies) {
        if replies.missing_count > 0 {
            result.failures.push(format!("{} saved replies are in no file", replies.missing_count));
        }
        // One machine's query of the table may fail, so this needs the results of all.
        if replies.published_count == 0 && !settings.post_rate.is_empty() {
            result.failures.push("no posted reply was published within duration_seconds".into());
        }
    }
    let summarize_stage = |(stage, mut durations): (&String, Vec<f32>)| {
        (stage.clone(), Percentiles::compute(&mut durations))
    };
    result.stage_seconds =
        stages.into_iter().map(|group| group.into_iter().map(summarize_stage).collect()).collect();
    result.max_view_changes_per_group =
        views.values().map(|group_views| group_views.values().sum()).max().unwrap_or(0);
    result.parity_percent = 100.0 * parity_total as f64 / link_total.max(1) as f64;
    for (relay, total) in egress_totals {
        let highest_total = result.max_member_egress_bytes.entry(relay.cascade).or_default();
        *highest_total = total.max(*highest_total);
    }
    result.resource_timeline = resources::build_resource_timeline(resource_rows.concat());
    result.resource_trends = (resource_rows.into_iter().map(resources::build_resource_timeline))
        .map(|timeline| resources::compute_trend(&timeline, scenario.duration_seconds))
        .collect();
    result
}
