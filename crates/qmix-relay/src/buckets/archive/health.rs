//! Finds a broken archive before a newsroom needs it.

use anyhow::{Result, anyhow};
use tokio::time::sleep;

use super::location::{probe_location, summarize_error};
use crate::buckets::BucketStore;

impl BucketStore {
    pub(in crate::buckets) async fn run_archive_probe_loop(&self) {
        let Some(archive) = &self.archive else { return };
        loop {
            self.record_archive_outcome(
                "probing the archive",
                probe_location(&archive.objects).await,
            );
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
