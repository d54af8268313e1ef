//! How a tip or a stored entry joins a scheduler, and how a second copy of a tip is recognised.

use qmix_crypto::{MAX_PART_BYTES, MAX_TIP_BYTES, TipId};
use qmix_protocol::Time;
use qmix_protocol::directory::Mailbox;

use crate::content::thread::check_replies;
use crate::{
    ContentKind, EntryName, Fingerprint, InputError, Job, MAX_TEXT_BYTES, Pacing, SchedulerCore,
    SendError, SourceCore, Submission, Thread, Tip, TipState, TipStatus, UnclaimedCounts,
    find_max_number,
};

/// Recognises a second copy of a tip that the scheduler lists.
pub(super) struct ListedTip {
    id: TipId,
    fingerprint: Fingerprint,
    /// The identifier of its thread, if any. `None` for a tip of an earlier run.
    thread_id: Option<Option<[u8; 32]>>,
}

fn get_thread_id(tip: &Tip) -> Option<[u8; 32]> {
    tip.thread.as_ref().map(|thread| thread.id)
}

impl SourceCore {
    /// Parts need an outbox that `keeps_text`. With `has_thread`, it fails unless `mailbox` can reply.
    pub fn get_text_limit(
        &self,
        mailbox: &Mailbox,
        has_thread: bool,
        keeps_text: bool,
    ) -> Result<usize, InputError> {
        if has_thread {
            check_replies(&self.get_directory(), mailbox)?;
        }
        Ok(match (keeps_text, has_thread) {
            (true, _) => MAX_TEXT_BYTES,
            (false, true) => MAX_PART_BYTES,
            (false, false) => MAX_TIP_BYTES,
        })
    }

    /// Returns a tip of up to [`Self::get_text_limit`] bytes, for a scheduler. Each part takes one slot.
    pub fn create_long_tip(
        &self,
        id: TipId,
        mailbox: String,
        text: String,
        thread: Option<Thread>,
        keeps_text: bool,
    ) -> Result<Tip, InputError> {
        let (view, tip) = (self.network.get_view(), Tip { id, mailbox, body: text.into(), thread });
        let mailbox = view.find_mailbox(&tip.mailbox)?;
        let limit = self.get_text_limit(mailbox, tip.thread.is_some(), keeps_text)?;
        if !(1..=limit).contains(&tip.body.len()) {
            return Err(InputError::TextLength { length: tip.body.len(), limit });
        }
        tip.check_no_passphrase().map(|()| tip)
    }

    /// Returns whether a scheduler takes over `stored` if no process is sending it.
    pub fn is_adoptable(&self, stored: &Submission) -> bool {
        match stored.check_direct_route() {
            _ if stored.get_saved().is_some() => false,
            Err(SendError::UnknownRoute) => true,
            result => self.has_proxy || result.is_ok(),
        }
    }
}

impl<E: Clone> SchedulerCore<E> {
    /// Returns the identifier of the listed tip that has `entry_name`, or of an equal tip of this run
    /// that still waits for its receipt. Any other equal tip is an error, unless it has failed.
    pub fn find_listed_tip(
        &self,
        now: Time,
        tip: &Tip,
        entry_name: EntryName,
    ) -> Result<Option<TipId>, InputError> {
        self.source.network.get_view().find_mailbox(&tip.mailbox)?;
        let statuses = self.get_status(now).tips;
        if let Some(status) = statuses.iter().find(|status| status.entry_name == entry_name) {
            return Ok(Some(status.id));
        }
        let is_equal = |listed: &&ListedTip| listed.fingerprint.recover_id(tip).is_some();
        for listed in self.listed_tips.iter().filter(is_equal) {
            let Some(status) = statuses.iter().find(|item| item.id == listed.id) else { continue };
            let number = status.number;
            return match status.state {
                TipState::Failed(_) => continue,
                TipState::Saved => Err(InputError::SavedTip { number }),
                TipState::Queued | TipState::Refused(_) | TipState::Pending
                    if listed.thread_id == Some(get_thread_id(tip)) =>
                {
                    Ok(Some(status.id))
                }
                _ => Err(InputError::RepeatedTip { number }),
            };
        }
        Ok(None)
    }

    /// Fails if an earlier run or another process has stored `tip`, or had when this one last saw it.
    pub fn check_not_stored(
        &mut self,
        tip: &Tip,
        stored_entries: &[(EntryName, Submission)],
    ) -> Result<(), SendError> {
        let is_failed = |status: &&TipStatus| matches!(status.state, TipState::Failed(_));
        let failed_tips = self.queues.status.tips.iter().filter(is_failed);
        let equal_entry = stored_entries.iter().find(|(name, stored)| {
            stored.fingerprint.as_ref().is_some_and(|item| item.recover_id(tip).is_some())
                && !failed_tips.clone().any(|status| status.id == TipId(*name))
        });
        if let Some((name, stored)) = equal_entry {
            self.foreign_tips.retain(|(known_name, _)| known_name != name);
            self.foreign_tips.extend(stored.fingerprint.clone().map(|item| (*name, item)));
            if stored.requires_proxy() && !self.source.has_proxy && stored.get_saved().is_none() {
                return Err(SendError::ProxyRequired);
            }
        }
        let is_foreign = self.foreign_tips.iter().any(|(_, item)| item.recover_id(tip).is_some());
        if is_foreign { Err(InputError::ForeignTip.into()) } else { Ok(()) }
    }

    /// Returns the content of the entry for a `tip` that has passed [`Self::find_listed_tip`] and
    /// [`Self::check_not_stored`]. No other tip may be added between those calls and
    /// [`crate::SchedulerEvent::TipStored`].
    pub fn create_submission(
        &mut self,
        tip: Tip,
        keeps_text: bool,
        stored_entries: &[(EntryName, Submission)],
    ) -> Submission {
        let (fingerprint, thread_id) =
            (Fingerprint::new(&mut self.rng, &tip), Some(get_thread_id(&tip)));
        self.listed_tips.push(ListedTip {
            id: tip.id,
            fingerprint: fingerprint.clone(),
            thread_id,
        });
        let (number, fingerprint) =
            (self.find_next_number(stored_entries), keeps_text.then_some(fingerprint));
        Submission { number, fingerprint, ..Submission::from_tip(tip) }
    }

    /// Returns whether `stored` needs [`Self::find_next_number`] before it is adopted. Another process
    /// does not know the numbers of the tips that this one has saved.
    pub fn lacks_number(&self, stored: &Submission) -> bool {
        let is_taken = self.queues.status.tips.iter().any(|tip| tip.number == stored.number);
        (stored.number == 0 || is_taken) && stored.kind != ContentKind::Cover
    }

    pub fn find_next_number(&self, stored_entries: &[(EntryName, Submission)]) -> u32 {
        find_max_number(stored_entries).max(self.queues.max_number).saturating_add(1)
    }

    /// Returns whether a tip waits for the user's decision on its route.
    pub fn has_unknown_route_tip(&self) -> bool {
        self.queues.held.iter().any(|job| job.submission.is_route_unknown())
    }

    /// Records what a scan of the outbox has not adopted.
    pub fn set_unclaimed_counts(&mut self, counts: UnclaimedCounts) {
        let status = &mut self.queues.status;
        (status.proxy_tip_count, status.locked_tip_count, status.unreported_tip_count) =
            (counts.proxy_tip_count, counts.locked_tip_count, counts.unreported_tip_count);
    }

    pub fn set_outbox_errors(&mut self, errors: Vec<String>) {
        self.queues.status.outbox_errors = errors;
    }

    pub(super) fn adopt_job(&mut self, now: Time, job: Job<E>) {
        self.foreign_tips.retain(|(name, _)| *name != job.entry_name);
        if let Some(fingerprint) = job.submission.fingerprint.clone() {
            self.listed_tips.push(ListedTip { id: job.id, fingerprint, thread_id: None });
        }
        if job.submission.get_packet().is_none() {
            self.queues.delay_next_tip(now, Pacing::get_resume_delay);
        }
        self.add_job(job);
    }
}
