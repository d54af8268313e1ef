//! What an operator needs to know about a bucket store.

use std::cmp::Reverse;

use anyhow::Result;
use qmix_protocol::BatchNumber;
use qmix_protocol::directory::MailboxState;
use qmix_protocol::ids::BucketIndex;
use serde::{Deserialize, Serialize};

use super::BucketStore;
use super::archive::DEFAULT_QUOTA_BYTES;

const MAX_LISTED_MAILBOX_COUNT: usize = 20;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BucketStatus {
    /// Output files and backlog on the relay's disk.
    pub stored_bytes: u64,
    pub archived_bytes: u64,
    pub latest_batch: BatchNumber,
    /// The store lacks nothing up to this batch. It is normally up to 20 s behind `latest_batch`.
    pub complete_batch: BatchNumber,
    /// The number of mailboxes that hold back the deletion of their bucket's backlog.
    pub lagging_mailbox_count: usize,
    /// Those of them with the largest backlogs.
    pub lagging_mailboxes: Vec<LaggingMailbox>,
    pub alarms: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LaggingMailbox {
    pub name: String,
    pub bucket: BucketIndex,
    /// 0 if the mailbox has never acknowledged a batch of this cascade.
    pub acknowledged_batch: BatchNumber,
    /// The size of the bucket's backlog and archive.
    pub backlog_bytes: u64,
}

impl BucketStore {
    /// Returns a snapshot that is a few seconds old.
    pub fn get_status(&self) -> BucketStatus {
        let state = self.lock_state();
        let mut status = state.status.clone();
        status.alarms.extend(state.alarms.values().cloned());
        status
    }

    pub(super) fn update_status(&self) -> Result<()> {
        let usage = self.backlog.get_usage()?;
        let directory = self.directory.borrow().clone();
        let floors = self.lock_state().floors.clone();
        let table = self.lock_acknowledgements();
        let mut lagging_mailboxes: Vec<_> = (directory.mailboxes.iter())
            .filter(|mailbox| mailbox.state != MailboxState::Retired)
            .filter_map(|mailbox| {
                let usage = usage.get(&mailbox.bucket)?;
                let acknowledged_batch = table.get_batch(&mailbox.acknowledgement_key);
                (acknowledged_batch <= floors.get(mailbox.bucket)).then(|| LaggingMailbox {
                    name: mailbox.name.clone(),
                    bucket: mailbox.bucket,
                    acknowledged_batch,
                    backlog_bytes: usage.local_bytes + usage.archived_bytes,
                })
            })
            .collect();
        drop(table);
        let lagging_mailbox_count = lagging_mailboxes.len();
        lagging_mailboxes.sort_by_key(|mailbox| Reverse(mailbox.backlog_bytes));
        lagging_mailboxes.truncate(MAX_LISTED_MAILBOX_COUNT);
        let backlog_bytes: u64 = usage.values().map(|usage| usage.local_bytes).sum();
        let mut alarms = Vec::new();
        let quota_sum = DEFAULT_QUOTA_BYTES * u64::from(directory.bucket_count.max(128));
        if self.archive.is_none() && backlog_bytes > quota_sum {
            alarms.push(format!(
                "{} MiB of entries wait for absent newsrooms; configure an [archive]",
                backlog_bytes >> 20
            ));
        }
        let mut state = self.lock_state();
        let files = state.recent.values().filter_map(|recent| recent.output.as_ref());
        state.status = BucketStatus {
            stored_bytes: backlog_bytes + files.map(|file| file.byte_count).sum::<u64>(),
            archived_bytes: usage.values().map(|usage| usage.archived_bytes).sum(),
            latest_batch: self.group.get_latest_batch(),
            complete_batch: state.complete_batch,
            lagging_mailbox_count,
            lagging_mailboxes,
            alarms,
        };
        Ok(())
    }
}
