//! What an operator needs to know about a bucket store.

use std::cmp::Reverse;

use anyhow::Result;
use qmix_protocol::BatchNumber;
use qmix_protocol::directory::MailboxState;
use qmix_protocol::ids::BucketIndex;
use qmix_protocol::replies::REPLY_BUCKET;
use serde::{Deserialize, Serialize};

use super::BucketStore;
use super::archive::{DEFAULT_QUOTA_BYTES, OUTAGE_TASKS};
use super::backlog::BucketUsage;
use super::state::{Floors, State};
use super::verification::VERIFICATION_TASK;

pub(super) const MEASUREMENT_TASK: &str = "measuring the buckets";
const MAX_LISTED_MAILBOX_COUNT: usize = 20;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct BucketStatus {
    /// Output files, retained files and backlog on the relay's disk.
    pub stored_bytes: u64,
    pub archived_bytes: u64,
    /// The part of `stored_bytes` that no mailbox needs, and that is deleted when space is short.
    pub retained_bytes: u64,
    /// The age of the oldest retained file.
    pub retained_seconds: u64,
    /// The lowest batch of which the store keeps a page that a restored inbox could need.
    pub oldest_retained_batch: Option<BatchNumber>,
    pub latest_batch: BatchNumber,
    /// Every mailbox has acknowledged the batches up to this one.
    pub acknowledged_batch: BatchNumber,
    /// The store lacks nothing up to this batch. It is normally up to 20 s behind `latest_batch`, and 0
    /// while stored data is unchecked or a reply file is missing.
    pub complete_batch: BatchNumber,
    /// What the store lacks or has not checked since its start, as a phrase that follows "it is".
    /// The member has recovered only if this is `None`.
    pub missing_data: Option<String>,
    /// The number of mailboxes that hold back the deletion of their bucket's backlog.
    pub lagging_mailbox_count: usize,
    /// Those of them with the largest backlogs.
    pub lagging_mailboxes: Vec<LaggingMailbox>,
    /// The time until the newest reply is 14 days old, or `None` while a reply file is missing.
    pub reply_expiry_seconds: Option<u64>,
    pub alarms: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LaggingMailbox {
    pub name: String,
    pub bucket: BucketIndex,
    /// 0 if the mailbox has never acknowledged a batch of this cascade.
    pub acknowledged_batch: BatchNumber,
    /// The size of the bucket's unacknowledged pages in the backlog and the archive.
    pub backlog_bytes: u64,
}

impl BucketStore {
    /// Returns a snapshot that is a few seconds old.
    pub fn get_status(&self) -> BucketStatus {
        let has_replies = self.has_all_reply_files();
        let state = self.lock_state();
        let mut status = state.status.clone();
        status.alarms.extend(state.alarms.values().cloned());
        let timeout = self.limits.backlog_timeout;
        if self.backlog.is_hung(timeout) {
            status.alarms.push(format!(
                "an operation on backlog.sqlite has not returned within {timeout:?}"
            ));
        }
        if self.file_reads.count_hung(timeout) > 0 {
            status.alarms.push(format!(
                "a read of an output, retained or reply file has not returned within {timeout:?}"
            ));
        }
        (status.complete_batch, status.missing_data) =
            self.assess_completeness(&state, has_replies);
        status
    }

    /// Returns the `complete_batch` and the `missing_data` of the status.
    fn assess_completeness(
        &self,
        state: &State,
        has_replies: bool,
    ) -> (BatchNumber, Option<String>) {
        if let Some(reason) = self.find_unchecked_data(state, has_replies) {
            return (BatchNumber(0), Some(reason.into()));
        }
        let complete_batch =
            state.complete_batch.min(state.find_refilled_batch(self.limits.get_fault_timeout()));
        if let Some(batch) = state.damaged_ranges.iter().map(|range| range.first_batch).min() {
            let reason = format!("replacing damaged pages from batch {batch} on");
            return (complete_batch.min(batch.previous().unwrap_or_default()), Some(reason));
        }
        // The member's own output normally follows a peer's certificate within a moment. An output
        // above the latest certificate lacks nothing, and gets none if its cascade was removed.
        let mut awaited = state.recent.range(complete_batch.max(state.last_output_batch).next()..);
        let is_late = awaited.next().is_some_and(|(&batch, recent)| {
            batch <= self.group.get_latest_batch()
                && recent.first_seen.elapsed() > self.limits.refill_interval / 2
        });
        let reason = (is_late || complete_batch < state.required_batch)
            .then(|| format!("refilling its buckets from batch {} on", complete_batch.next()));
        (complete_batch, reason)
    }

    /// Returns why the store cannot vouch for any batch.
    fn find_unchecked_data(&self, state: &State, has_replies: bool) -> Option<&'static str> {
        let has_alarm = |tasks: &[&str]| tasks.iter().any(|task| state.alarms.contains_key(task));
        let has_objects = state.status.archived_bytes > 0;
        let has_read_error = state.is_snapshot_pending
            || self.find_recent_read_error().is_some()
            || self.backlog.is_hung(self.limits.backlog_timeout);
        let reasons = [
            (has_read_error, "unable to read its backlog"),
            (has_alarm(&[MEASUREMENT_TASK, VERIFICATION_TASK]), "unable to check its stored pages"),
            (!state.is_disk_verified, "checking its stored pages"),
            (
                has_objects && self.archive.is_none() && !state.is_archive_verified,
                "missing the [archive] table for its archived pages",
            ),
            (has_objects && has_alarm(&OUTAGE_TASKS), "unable to use its archive"),
            (has_objects && !state.is_archive_verified, "checking its archive"),
            (!state.survey.is_complete(self.peers), "comparing its buckets with other members"),
            (!has_replies, "getting the reply files from other members"),
        ];
        reasons.into_iter().find_map(|(applies, reason)| applies.then_some(reason))
    }

    pub(super) fn update_status(&self) -> Result<()> {
        let usage = self.backlog.get_usage()?;
        let directory = self.directory.borrow().clone();
        let floors = self.lock_state().floors.clone();
        let table = self.lock_acknowledgements();
        let mut lagging_mailboxes: Vec<_> = (directory.mailboxes.iter())
            .filter(|mailbox| mailbox.state != MailboxState::Retired)
            .filter_map(|mailbox| {
                let backlog_bytes = usage.get(&mailbox.bucket)?.count_unacknowledged_bytes();
                let acknowledged_batch = table.get_batch(&mailbox.acknowledgement_key);
                let is_lagging =
                    backlog_bytes > 0 && acknowledged_batch <= floors.get(mailbox.bucket);
                is_lagging.then(|| LaggingMailbox {
                    name: mailbox.name.clone(),
                    bucket: mailbox.bucket,
                    acknowledged_batch,
                    backlog_bytes,
                })
            })
            .collect();
        drop(table);
        let lagging_mailbox_count = lagging_mailboxes.len();
        lagging_mailboxes.sort_by_key(|mailbox| Reverse(mailbox.backlog_bytes));
        lagging_mailboxes.truncate(MAX_LISTED_MAILBOX_COUNT);
        let local_bytes = usage.values().map(|usage| usage.local_bytes).sum::<u64>()
            + self.retained_files.count_bytes();
        // The archive takes the oldest pages, so the local ones are the last to be acknowledged.
        let backlog_bytes: u64 = usage
            .values()
            .map(|usage| usage.local_bytes.min(usage.count_unacknowledged_bytes()))
            .sum();
        let latest_batch = self.group.get_latest_batch();
        let reply_expiry_seconds = self.compute_reply_expiry_delay().map(|delay| delay.as_secs());
        let mut alarms = Vec::from_iter(self.describe_reply_lag());
        let quota_sum = DEFAULT_QUOTA_BYTES * u64::from(directory.bucket_count.max(128));
        if self.archive.is_none() && backlog_bytes > quota_sum {
            alarms.push(format!(
                "{} MiB of entries wait for absent newsrooms; configure an [archive]",
                backlog_bytes >> 20
            ));
        }
        let archived_bytes = usage.values().map(|usage| usage.archived_bytes).sum();
        let needs_archive =
            |usage: &BucketUsage| usage.count_unacknowledged_bytes() > usage.local_bytes;
        if self.archive.is_none() && usage.values().any(needs_archive) {
            alarms.push("unfetched entries are archived, but relay.toml has no [archive]".into());
        }
        let oldest_retained_batch = self.find_oldest_retained_batch(usage.keys(), &floors)?;
        let has_replies = self.has_all_reply_files();
        let mut state = self.lock_state();
        let (complete_batch, missing_data) = self.assess_completeness(&state, has_replies);
        state.is_measured = !state.is_snapshot_pending;
        let files = state.recent.values().filter_map(|recent| recent.output.as_ref());
        state.status = BucketStatus {
            stored_bytes: local_bytes + files.map(|file| file.byte_count).sum::<u64>(),
            archived_bytes,
            latest_batch,
            retained_bytes: local_bytes - backlog_bytes,
            retained_seconds: self.retained_files.get_oldest_age().as_secs(),
            oldest_retained_batch,
            acknowledged_batch: floors.get_lowest(),
            complete_batch,
            missing_data,
            lagging_mailbox_count,
            lagging_mailboxes,
            reply_expiry_seconds,
            alarms,
        };
        Ok(())
    }

    /// `buckets` are those with records in the backlog.
    fn find_oldest_retained_batch<'a>(
        &self,
        buckets: impl Iterator<Item = &'a BucketIndex>,
        floors: &Floors,
    ) -> Result<Option<BatchNumber>> {
        let mut batches = Vec::from_iter(self.lock_state().find_certified_batch(BatchNumber(0)));
        batches.extend(self.retained_files.find_batch(BatchNumber(0)));
        for &bucket in buckets.filter(|&&bucket| bucket != REPLY_BUCKET) {
            let record = self.backlog.list_records(bucket, BatchNumber(0), 1)?.pop();
            let batch = record.map(|record| record.range.first_batch);
            batches.extend(batch.filter(|&batch| batch <= floors.get(bucket)));
        }
        Ok(batches.into_iter().min())
    }
}
