//! The counts and times of a run's replies and checks.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::report::Percentiles;

/// The results of one machine, or the sum of all.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ReplyResults {
    pub offered_count: u64,
    /// The replies with a receipt, by their epoch.
    pub saved_counts: BTreeMap<u64, u64>,
    /// The duration of each check that ended without an error.
    pub check_seconds: Vec<f32>,
    /// The checks among those that returned their probe.
    pub found_count: u64,
    pub failed_check_count: u64,
    pub table: TableSize,
}

/// The table of the newest certified file at the end of the load.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TableSize {
    pub epoch: u64,
    /// Without the preloaded replies.
    pub new_reply_count: u64,
    pub reply_count: u64,
    /// The queries and answers of one check, for all members.
    pub check_bytes: u64,
}

impl ReplyResults {
    pub fn add_results(&mut self, other: &Self) {
        self.offered_count += other.offered_count;
        for (&epoch, count) in &other.saved_counts {
            *self.saved_counts.entry(epoch).or_default() += count;
        }
        self.check_seconds.extend(&other.check_seconds);
        self.found_count += other.found_count;
        self.failed_check_count += other.failed_check_count;
        self.table = self.table.max(other.table);
    }

    pub fn summarize_results(mut self) -> ReplyReport {
        let due_count: u64 = self.saved_counts.range(..=self.table.epoch).map(|item| item.1).sum();
        ReplyReport {
            offered_count: self.offered_count,
            saved_count: self.saved_counts.values().sum(),
            published_count: self.table.new_reply_count,
            missing_count: due_count.saturating_sub(self.table.new_reply_count),
            check_count: self.check_seconds.len() as u64 + self.failed_check_count,
            found_count: self.found_count,
            failed_check_count: self.failed_check_count,
            check_seconds: Percentiles::compute(&mut self.check_seconds),
            table_reply_count: self.table.reply_count,
            check_bytes: self.table.check_bytes,
        }
    }
}

/// See [`ReplyResults`].
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct ReplyReport {
    pub offered_count: u64,
    pub saved_count: u64,
    /// The last epochs have no file yet.
    pub published_count: u64,
    /// The saved replies of the epochs with a file, beyond `published_count`.
    pub missing_count: u64,
    pub check_count: u64,
    pub found_count: u64,
    pub failed_check_count: u64,
    pub check_seconds: Percentiles,
    pub table_reply_count: u64,
    pub check_bytes: u64,
}

impl std::fmt::Display for ReplyReport {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        let Self { offered_count, saved_count, table_reply_count, check_bytes, .. } = self;
        let Self { check_count, found_count, failed_check_count, check_seconds, .. } = self;
        let Self { published_count, missing_count, .. } = self;
        write!(
            formatter,
            "replies: {offered_count} offered, {saved_count} saved, {published_count} published, \
             {missing_count} missing, {table_reply_count} in the table\n\
             checks: {check_count} of up to {check_bytes} bytes, {found_count} with a reply, \
             {failed_check_count} failed; {check_seconds}"
        )
    }
}
