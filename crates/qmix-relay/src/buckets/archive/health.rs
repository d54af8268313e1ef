//! Finds a broken archive before a newsroom needs it.

use anyhow::{Result, anyhow};
use tokio::time::sleep;

use super::READ_TASK;
use super::location::{probe_location, summarize_error};
use crate::buckets::BucketStore;

impl BucketStore {
    pub(in crate::buckets) async fn run_archive_probe_loop(&self) {
        let Some(archive) = &self.archive else { return };
        loop {
            let probe = async {
                probe_location(&archive.objects).await?;
                self.record_outcome(READ_TASK, Ok(()));
                archive.check_exclusive_use().await
            };
            self.record_archive_outcome("probing the archive", probe.await);
            sleep(self.limits.archive_probe_interval).await;
        }
    }

    /// Alarms are public, so only the log gets the whole error.
    pub(super) fn record_archive_outcome(&self, task: &'static str, outcome: Result<()>) {
        let summarize = |error: anyhow::Error| {
            if !error.is::<object_store::Error>() {
                return error;
            }
            if !self.lock_state().alarms.contains_key(task) {
                tracing::warn!("{error:#}");
            }
            anyhow!(summarize_error(&error))
        };
        self.record_outcome(task, outcome.map_err(summarize));
    }
}
