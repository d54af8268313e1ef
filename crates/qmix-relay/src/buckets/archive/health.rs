//! Finds a broken archive before a newsroom needs it.

use std::sync::Arc;

use anyhow::{Result, anyhow};
use object_store::ObjectStore;
use tokio::time::{sleep, timeout};

use super::location::{Deletion, PROBE_TIMEOUT, probe_location, summarize_error};
use super::{Archive, ERASURE_TASK, PROBE_TASK, READ_TASK, SHARING_TASK, WAITING_TASK};
use crate::buckets::BucketStore;
use crate::buckets::state::State;

impl Archive {
    /// Fails during an outage. A proxy without its server, or a server without its volume, answers every
    /// request with status 404 or with a page of its own.
    pub async fn check_availability(&self) -> Result<()> {
        match self.requests.is_directory() {
            true => self.requests.check_presence().await,
            false => self.probe_location().await.map(drop),
        }
    }

    pub(super) async fn probe_location(&self) -> Result<Deletion> {
        let probe = |objects: Arc<dyn ObjectStore>| async move { probe_location(&objects).await };
        self.requests.run_request(PROBE_TIMEOUT, probe).await
    }
}

impl BucketStore {
    pub(in crate::buckets) async fn run_archive_probe_loop(&self) {
        let Some(archive) = &self.archive else { return };
        loop {
            let probe = async {
                self.record_outcome(ERASURE_TASK, archive.probe_location().await?.check_erasure());
                self.record_outcome(READ_TASK, Ok(()));
                self.record_archive_outcome(SHARING_TASK, archive.check_exclusive_use().await);
                Ok(())
            };
            self.record_archive_outcome(PROBE_TASK, probe.await);
            // The probe's own object may work while others hang.
            let progress = archive.requests.check_progress(self.limits.archive_probe_interval);
            self.record_outcome(WAITING_TASK, progress);
            sleep(self.limits.refill_interval).await;
            let has_alarm = |state: &State| {
                [PROBE_TASK, READ_TASK, SHARING_TASK, ERASURE_TASK]
                    .iter()
                    .any(|task| state.alarms.contains_key(task))
            };
            let delay =
                self.limits.archive_probe_interval.saturating_sub(self.limits.refill_interval);
            timeout(delay, self.wait_for_state(has_alarm)).await.ok();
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
