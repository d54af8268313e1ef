//! What operators and the authority need to know about the reply files.

use std::sync::atomic::Ordering;
use std::time::Duration;

use qmix_protocol::replies::MAX_LAG_EPOCH_COUNT;

use crate::buckets::BucketStore;

impl BucketStore {
    /// Returns an alarm if the newest file lags the newest batch.
    pub(in crate::buckets) fn describe_reply_lag(&self) -> Option<String> {
        let listing = self.directory.borrow().find_reply_cascade(self.group.committee.cascade)?;
        let batch = self.latest_certificate.borrow().clone()?;
        let epoch = (batch.statement.directory_version >= listing.added_version)
            .then_some(batch.statement.position.epoch)?;
        let first_seen_epoch = *self.replies.first_seen_epoch.get_or_init(|| epoch);
        let head = self.replies.log.borrow().get_head();
        let head_epoch = head.map_or(first_seen_epoch, |head| head.epoch);
        (epoch.0 > head_epoch.0 + MAX_LAG_EPOCH_COUNT).then(|| {
            format!(
                "replies are stalled: epoch {epoch} is open, but 2f+1 exit members have signed no \
                 reply file after epoch {head_epoch}"
            )
        })
    }

    /// Returns the rest of the retention period of the newest reply, or `None` if it is unknown.
    pub(in crate::buckets) fn compute_reply_expiry_delay(&self) -> Option<Duration> {
        let log = self.replies.is_loaded.load(Ordering::SeqCst).then_some(&self.replies.log)?;
        let file = log.borrow().iter_files(..).rfind(|file| !file.replies.is_empty()).cloned();
        let Some(file) = file else { return Some(Duration::ZERO) };
        self.replies.compute_remaining_period(&file)
    }
}
