//! Expires reply files by their age.
//!
//! A file has no certified time. Its modification time on a member's disk is no earlier than its
//! publication, and so gives a lower bound on its age and on that of all earlier files. A file
//! expires once f+1 members report that it is older than `RETENTION_PERIOD`.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures_util::future::join_all;
use qmix_client::files::{read_text, write_public_file};
use qmix_client::replies::disk;
use qmix_protocol::Epoch;
use qmix_protocol::replies::{RETENTION_PERIOD, ReplyFile, ReplyLog};
use tokio::time::sleep;

use super::Replies;
use crate::buckets::BucketStore;

impl Replies {
    /// Returns the rest of the [`RETENTION_PERIOD`] of a stored `file`. It ignores the replies'
    /// `unix_seconds`, which newsrooms set and no member verifies.
    pub(super) fn compute_remaining_period(&self, file: &ReplyFile) -> Option<Duration> {
        let metadata = disk::get_file_path(&self.path, file).metadata().ok()?;
        let age = metadata.modified().ok()?.elapsed().unwrap_or_default();
        Some(RETENTION_PERIOD.saturating_sub(age))
    }

    /// Returns the epoch before which all files are older than [`RETENTION_PERIOD`], by this
    /// member's clock or by f+1 members'.
    pub fn get_expiry_claim(&self) -> Epoch {
        self.log.borrow().get_expiry_epoch().max(*self.local_expiry_epoch.lock())
    }

    fn update_local_expiry_epoch(&self) {
        let log = self.log.borrow().clone();
        let is_old = |file| self.compute_remaining_period(file) == Some(Duration::ZERO);
        let old_files = log.iter_files(log.get_expiry_epoch()..).take_while(|file| is_old(file));
        let epoch = old_files.last().map(|file| file.header().epoch.next());
        *self.local_expiry_epoch.lock() = epoch.unwrap_or_default();
    }

    fn get_expiry_path(&self) -> PathBuf {
        self.path.join("expiry-epoch")
    }

    fn store_expiry_epoch(&self, log: &ReplyLog) -> Result<()> {
        // A damaged digit would expire files early, so the value is stored twice.
        let text = format!("{0}\n{0}\n", log.get_expiry_epoch());
        Ok(write_public_file(&self.get_expiry_path(), text.as_bytes())?)
    }

    /// Adds the stored expiry epoch to `log`, which has the stored files.
    pub fn load_expiry_epoch(&self, log: &mut ReplyLog) -> Result<()> {
        // Only a certain absence means release 0.2.
        if self.get_expiry_path().try_exists().unwrap_or(true) {
            // A damaged value counts as epoch 0, until `run_expiry_loop` gets the peers' values.
            let text = read_text(&self.get_expiry_path()).unwrap_or_default();
            let epochs = Vec::from_iter(text.split('\n').map(|line| line.parse().ok().map(Epoch)));
            match epochs[..] {
                [Some(epoch), Some(copy), _] => log.raise_expiry_epoch(epoch.min(copy)),
                // Release 0.3 stored one copy, which stays valid if this write fails.
                [Some(epoch)] => {
                    log.raise_expiry_epoch(epoch);
                    self.store_expiry_epoch(log).ok();
                }
                _ => {}
            }
            return Ok(());
        }
        // Release 0.2 stored no value, and deleted files by their count.
        let epoch = log.get_head().map(|head| head.get_count_limited_epoch());
        log.raise_expiry_epoch(epoch.unwrap_or_default());
        self.store_expiry_epoch(log)
    }
}

impl BucketStore {
    pub(super) async fn run_expiry_loop(self: &Arc<Self>) {
        loop {
            let queries = self.peers.iter().map(|peer| self.query_peer(peer, "reply-expiry", &()));
            let claims = join_all(queries).await.into_iter().flatten().collect();
            let outcome =
                self.run_in_pool(&self.replies.thread, |store| store.expire_files(claims));
            self.record_outcome("expiring reply files", outcome.await);
            sleep(self.limits.maintenance_interval).await;
        }
    }

    fn expire_files(&self, mut claims: Vec<Epoch>) -> Result<()> {
        self.replies.update_local_expiry_epoch();
        claims.push(self.replies.get_expiry_claim());
        let mut log = self.replies.log.borrow().clone();
        let epoch = log.select_expiry_epoch(claims);
        if epoch > log.get_expiry_epoch() {
            log.raise_expiry_epoch(epoch);
            self.volume.check_writable()?;
            self.replies.store_expiry_epoch(&log)?;
            self.publish_reply_log(log)?;
        }
        Ok(())
    }
}
