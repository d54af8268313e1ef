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

    /// Returns whether the log has the newest file that enough peers have reported.
    fn has_reply_head(&self) -> bool {
        let is_surveyed = self.replies.survey.lock().is_complete(self.peers);
        let required_epoch = *self.replies.required_epoch.lock();
        is_surveyed && self.replies.log.borrow().get_head().map(|head| head.epoch) >= required_epoch
    }

    /// Returns false while the store lacks a reply file, or does not know which ones exist.
    pub(in crate::buckets) fn has_all_reply_files(&self) -> bool {
        let listing = self.directory.borrow().find_reply_cascade(self.group.committee.cascade);
        listing.is_none()
            || (self.has_reply_head() && self.replies.log.borrow().list_missing_epochs().is_empty())
    }

    /// A relay that was no member of a removed cascade starts without files, although it is not
    /// faulty. Readers must not count its empty log toward their 2f+1 answers.
    pub(in crate::buckets) fn is_reply_head_unknown(&self) -> bool {
        let (cascade, directory) = (self.group.committee.cascade, self.directory.borrow().clone());
        let signer = &self.replies.signer;
        let removed = directory.removed_cascades.iter().find(|removed| removed.id == cascade);
        directory.find_reply_cascade(cascade).is_some()
            && !self.has_reply_head()
            && removed.is_some_and(|removed| {
                !removed.exit_identities.contains(&signer.secret.get_public())
            })
    }

    /// Returns the rest of the retention period of the newest reply, or `None` if it is unknown.
    pub(in crate::buckets) fn compute_reply_expiry_delay(&self) -> Option<Duration> {
        let log = (self.replies.is_loaded.load(Ordering::SeqCst) && self.has_all_reply_files())
            .then_some(&self.replies.log)?;
        let file = log.borrow().iter_files(..).rfind(|file| !file.replies.is_empty()).cloned();
        let Some(file) = file else { return Some(Duration::ZERO) };
        self.replies.compute_remaining_period(&file)
    }
}
