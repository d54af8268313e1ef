//! The report's `phases`, and their Markdown table.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;

use super::{PacketCounts, Percentiles};

const MAX_PRINTED_CASCADE_COUNT: usize = 3;

/// A scenario without `[[phases]]` has one row.
#[derive(Clone, Debug, Default, Serialize)]
pub struct PhaseTable(pub Vec<PhaseRow>);

#[derive(Clone, Debug, Serialize)]
pub struct PhaseRow {
    pub name: String,
    /// The phase has the tips that were submitted from the first second until before the other.
    pub seconds: [u32; 2],
    /// The entry members' own measurement, which includes pages' cover and cheaters' floods.
    pub accepted_packets_per_second: f64,
    /// Tips and cover together.
    pub packets: PacketCounts,
    pub all: PhaseTips,
    /// Without the tips whose source's or newsroom's machine was starved before their deadline.
    pub healthy_clients: PhaseTips,
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct PhaseTips {
    /// They met `min_saved_percent`, and none was late or lost.
    pub passed: bool,
    pub offered: u64,
    /// Those of `offered` that a saturated load generator did not send.
    pub skipped: u64,
    pub saved: u64,
    pub saved_percent: f64,
    pub lost: u64,
    pub late: u64,
    pub late_by_cascade: BTreeMap<u32, u64>,
    /// Exempt from the deadline because a group had more than f faults.
    pub exempt: u64,
    pub receipt_seconds: Percentiles,
    pub end_to_end_seconds: Percentiles,
}

impl fmt::Display for PhaseTips {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { offered, saved_percent, lost, late, exempt, .. } = self;
        if *offered == 0 {
            return write!(formatter, "0 | | | | | | | | no tips");
        }
        let Percentiles { p50, p99, max, .. } = self.end_to_end_seconds;
        let mut cascades = Vec::from_iter(&self.late_by_cascade);
        cascades.sort_by_key(|(_, count)| Reverse(**count));
        cascades.truncate(MAX_PRINTED_CASCADE_COUNT);
        let cascades =
            Vec::from_iter(cascades.iter().map(|(id, count)| format!("{count} in {id}")));
        write!(
            formatter,
            "{offered} | {saved_percent:.3}% | {:.1} | {p50:.1} / {p99:.1} / {max:.1} | {lost} | {late} | {} | {exempt} | {}",
            self.receipt_seconds.max,
            cascades.join(", "),
            if self.passed { "passed" } else { "FAILED" }
        )
    }
}

impl fmt::Display for PhaseTable {
    /// Writes nothing if the table would only repeat the report's totals.
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let has_starved_client = |row: &PhaseRow| row.healthy_clients.offered < row.all.offered;
        if self.0.len() <= 1 && !self.0.iter().any(has_starved_client) {
            return Ok(());
        }
        writeln!(
            formatter,
            "| Phase | Seconds | Packets/s offered / saved / refused / skipped by the generator \
             | Entry groups accepted | Tips | Saved | Slowest receipt | To the inbox: half / 99% / last \
             | Lost | Late | Cascades with most | Exempt | Result |\n{}|",
            "|---".repeat(13)
        )?;
        for row @ PhaseRow { name, seconds: [start, end], all, healthy_clients, .. } in &self.0 {
            let PacketCounts { offered, saved, skipped } = row.packets;
            let rates = [offered, saved, offered - saved, skipped]
                .map(|count| format!("{:.0}", count as f64 / f64::from(end - start)))
                .join(" / ");
            let accepted_rate = row.accepted_packets_per_second;
            writeln!(
                formatter,
                "| {name} | {start} to {end} | {rates} | {accepted_rate} | {all} |"
            )?;
            if has_starved_client(row) {
                writeln!(
                    formatter,
                    "| {name}, healthy client machines | | | | {healthy_clients} |"
                )?;
            }
        }
        writeln!(formatter)
    }
}
