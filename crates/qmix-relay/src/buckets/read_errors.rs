//! A backlog that cannot be read.
//!
//! The errors may pass, and may affect every member at once. So the file is replaced only if they
//! persist, and while 2f peers have everything.

use std::sync::Arc;
use std::time::Instant;

use anyhow::Result;
use futures_util::future::join_all;
use tokio::time::sleep;

use super::BucketStore;

impl BucketStore {
    /// Returns the time of the backlog's last read error, unless that is long ago.
    pub(super) fn find_recent_read_error(&self) -> Option<Instant> {
        let time = self.backlog.get_last_read_error_time();
        time.filter(|time| time.elapsed() < self.limits.get_fault_timeout())
    }

    /// Adds the saved certificates and acknowledgements if the start could not read them. The floors
    /// follow from those.
    pub(super) fn load_pending_snapshot(&self) -> Result<()> {
        if self.lock_state().is_snapshot_pending {
            let snapshot = self.backlog.load_snapshot()?;
            for acknowledgement in snapshot.acknowledgements {
                self.accept_acknowledgements(&[acknowledgement]);
            }
            self.insert_saved_certificates(snapshot.certificates);
            self.restore_settled_floors(snapshot.settled_floors, snapshot.floors)?;
            self.lock_state().is_snapshot_pending = false;
        }
        Ok(())
    }

    pub(super) async fn run_read_error_loop(self: &Arc<Self>) {
        // The first error of the current series, and the time at which the peers were complete.
        let (mut first_time, mut approval_time) = (None, None);
        loop {
            sleep(self.limits.maintenance_interval).await;
            let Some(last_time) = self.find_recent_read_error() else {
                (first_time, approval_time) = (None, None);
                continue;
            };
            if approval_time.is_some_and(|time| time < last_time) {
                let outcome = self.run_blocking(|store| store.backlog.replace_unreadable_file());
                self.record_outcome("replacing the backlog", outcome.await);
                (first_time, approval_time) = (None, None);
            } else if approval_time.is_none()
                && last_time - *first_time.get_or_insert(last_time)
                    >= self.limits.get_fault_timeout()
            {
                approval_time = self.are_peers_complete().await.then(Instant::now);
            }
        }
    }

    async fn are_peers_complete(&self) -> bool {
        let queries = self.peers.iter().map(|peer| self.query_peer(peer, "is-complete", &()));
        let answers: Vec<Option<bool>> = join_all(queries).await;
        let complete_count = answers.iter().filter(|&&answer| answer == Some(true)).count();
        complete_count >= 2 * self.group.committee.fault_count()
    }
}
