//! Collects the outcome of each tip at one machine and records them in tables.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};

use qmix_client::source::{Saved, SendError};
use qmix_newsroom::StoredTip;
use qmix_protocol::api::Receipt;

use super::agent::Agent;
use super::merge::compute_sha256;
use super::progress::Counts;
use super::record::Record;
use super::table::{Row, TICK_MS, Table};
use crate::history::SKIP_REASON;
use crate::workload::{PlannedTip, Workload};

const TABLE_ROW_COUNT: usize = 1 << 15;

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
enum TableKind {
    Receipts,
    Refusals(String),
    Pending(String),
    Deliveries,
}

/// Replaces each number and address by "N", so that one cause has one text.
fn mask_numbers(text: &str) -> String {
    let mask_word = |word: &str| {
        let value = word.trim_end_matches([':', ',', ')']);
        let is_number = value.parse::<u64>().is_ok() || value.parse::<SocketAddr>().is_ok();
        if is_number { word.replacen(value, "N", 1) } else { word.into() }
    };
    Vec::from_iter(text.split(' ').map(mask_word)).join(" ")
}

pub struct Outcomes {
    pub agent: Arc<Agent>,
    pub workload: Workload,
    /// Whether each tip arrived here, or ended here without a receipt.
    is_settled: Vec<AtomicBool>,
    tables: Mutex<BTreeMap<TableKind, Vec<Row>>>,
}

impl Outcomes {
    pub fn new(agent: Arc<Agent>) -> Self {
        let workload = Workload::new(&agent.scenario);
        let is_settled = (0..workload.tip_count()).map(|_| AtomicBool::new(false)).collect();
        Self { agent, workload, is_settled, tables: Mutex::default() }
    }

    pub fn is_settled(&self, tip: u64) -> bool {
        self.is_settled[tip as usize].load(Relaxed)
    }

    fn get_time_ms(&self) -> u32 {
        (self.agent.clock.get_seconds() * 1e3).ceil() as u32
    }

    /// Returns the row for an outcome of `tip` at `time_ms`.
    fn build_row(tip: &PlannedTip, time_ms: u32) -> Row {
        let latency_ticks = time_ms.saturating_sub(tip.time_ms).div_ceil(TICK_MS);
        Row { tip: tip.index as u32, latency_ticks, ..Row::default() }
    }

    pub fn record_submission(&self, tip: &PlannedTip, result: &Result<Saved, SendError>) {
        let progress = &self.agent.progress;
        let mut row = Self::build_row(tip, self.get_time_ms());
        match result {
            Ok(Saved { packet, receipt, .. }) => {
                row.signer_count = receipt.get_signers().len() as u32;
                (row.cascade, row.epoch) = (packet.cascade.0, packet.epoch.0 as u32);
                if let Receipt::Lane(receipt) = receipt {
                    let statement = &receipt.certificate.statement;
                    (row.lane, row.height) = (statement.lane.0.into(), statement.height as u32);
                }
                let max_receipt_ms = row.latency_ticks * TICK_MS;
                progress.add_counts(Counts { saved: 1, max_receipt_ms, ..Counts::default() });
                self.push_row(TableKind::Receipts, row);
            }
            Err(error) => {
                let reason = mask_numbers(&error.to_string());
                let (counts, kind) = match error {
                    SendError::Pending { .. } | SendError::Expired => {
                        (Counts { pending: 1, ..Counts::default() }, TableKind::Pending(reason))
                    }
                    _ => (Counts { refused: 1, ..Counts::default() }, TableKind::Refusals(reason)),
                };
                progress.add_counts(counts);
                self.is_settled[tip.index as usize].store(true, Relaxed);
                self.push_row(kind, row);
            }
        }
    }

    /// The tip counts as refused, so a saturated machine cannot make a run pass.
    pub fn record_skipped_tip(&self, tip: &PlannedTip) {
        self.agent.progress.add_counts(Counts { refused: 1, ..Counts::default() });
        self.is_settled[tip.index as usize].store(true, Relaxed);
        let kind = TableKind::Refusals(SKIP_REASON.into());
        self.push_row(kind, Self::build_row(tip, self.get_time_ms()));
    }

    /// Compares each tip that the inbox of `mailbox` yielded with the one that was sent. A table cannot
    /// hold an arrival before the submission.
    pub fn record_deliveries(&self, mailbox: u32, stored_tips: &[StoredTip]) {
        let time_ms = self.get_time_ms();
        let mut counts = Counts { delivered: stored_tips.len() as u64, ..Counts::default() };
        for StoredTip { tip_id, body, .. } in stored_tips {
            let index = self.workload.find_index(*tip_id, body);
            match index.map(|index| self.workload.get_tip(index)) {
                Some(tip)
                    if tip.mailbox == mailbox
                        && tip.time_ms <= time_ms
                        && tip.generate_body() == *body =>
                {
                    let row = Self::build_row(&tip, time_ms);
                    counts.max_end_to_end_ms =
                        counts.max_end_to_end_ms.max(row.latency_ticks * TICK_MS);
                    self.push_row(TableKind::Deliveries, row);
                    self.is_settled[tip.index as usize].store(true, Relaxed);
                }
                _ => {
                    let sha256 = compute_sha256(body);
                    let record =
                        Record::UnexpectedDelivery { time_ms, tip: index, mailbox, sha256 };
                    self.agent.recorder.record(record);
                }
            }
        }
        self.agent.progress.add_counts(counts);
    }

    fn push_row(&self, kind: TableKind, row: Row) {
        let mut tables = self.tables.lock().expect("the lock is never poisoned");
        let rows = tables.entry(kind.clone()).or_default();
        rows.push(row);
        if rows.len() >= TABLE_ROW_COUNT {
            self.record_table(kind, std::mem::take(rows));
        }
    }

    fn record_table(&self, kind: TableKind, rows: Vec<Row>) {
        let table = Table::encode(rows);
        self.agent.recorder.record(match kind {
            TableKind::Receipts => Record::Receipts(table),
            TableKind::Refusals(reason) => Record::Refusals { reason, table },
            TableKind::Pending(reason) => Record::Pending { reason, table },
            TableKind::Deliveries => Record::Deliveries(table),
        });
    }

    pub fn flush_tables(&self) {
        let tables = std::mem::take(&mut *self.tables.lock().expect("the lock is never poisoned"));
        tables.into_iter().for_each(|(kind, rows)| self.record_table(kind, rows));
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn reason_loses_its_numbers_and_addresses() {
        let text =
            "cascade 11: fewer than 2f+1 (cannot connect to 10.0.0.7:7001: reset (os error 104))";
        let expected = "cascade N: fewer than 2f+1 (cannot connect to N: reset (os error N))";
        assert_eq!(super::mask_numbers(text), expected);
    }
}
