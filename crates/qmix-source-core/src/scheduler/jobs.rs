//! A scheduler's tip or cover entry, and its attempt in one slot.

use qmix_crypto::{MailboxPublicKey, TipId};
use qmix_protocol::CascadeId;
use qmix_protocol::directory::{Cascade, MailboxState};

use crate::content::sealed::SealedTip;
use crate::source::{EntryStorage, Session};
use crate::{
    BoxedRng, ContentKind, EntryName, EntryRole, InputError, RefusalError, SchedulerCore,
    SendError, Submission, Task,
};

/// A locked outbox entry with its content.
pub struct Job<E> {
    pub(super) id: TipId,
    pub(super) mailbox: Option<String>,
    pub entry: E,
    pub(super) entry_name: EntryName,
    storage: EntryStorage,
    pub(super) submission: Submission,
    /// The user has chosen to send the tip's remaining packets despite a [`crate::TracingRisk`].
    pub(super) accepts_tracing_risk: bool,
    /// The tip has had its extra large packet, and so waits for a slot of either size.
    pub(super) has_large_attempt: bool,
}

/// The output of [`SchedulerCore::start_job`], for [`crate::SchedulerEvent::JobFinished`].
pub struct JobOutcome<E> {
    pub(super) job: Job<E>,
    pub(super) error: Option<SendError>,
}

impl<E> Job<E> {
    /// With `keeps_text`, the entry also holds the sealed tip.
    pub fn new(entry: E, entry_name: EntryName, keeps_text: bool, submission: Submission) -> Self {
        Self {
            id: submission.get_tip_id().unwrap_or(TipId(entry_name)),
            mailbox: submission.tip.as_ref().map(|tip| tip.mailbox.clone()),
            entry,
            entry_name,
            storage: EntryStorage::for_entry(keeps_text),
            submission,
            accepts_tracing_risk: false,
            has_large_attempt: false,
        }
    }

    /// Returns whether the next standard packet waits during a [`crate::TracingRisk`]. The first part of a
    /// long tip waits too, since it cannot be taken back if the user then declines to send the others.
    pub(super) fn is_held_by_risk(&self) -> bool {
        !self.accepts_tracing_risk && (self.may_be_linked() || self.submission.count_parts().1 > 1)
    }

    /// Pages miss most batches of large packets, so a packet that is linked to another needs consent.
    pub(super) fn may_use_large_packet(&self) -> bool {
        self.submission.count_parts().1 > 1 && (self.accepts_tracing_risk || !self.may_be_linked())
    }

    /// The outbox does not record whether a tip is a follow-up, so each one of an earlier run may be.
    fn may_be_linked(&self) -> bool {
        self.submission.count_parts().0 > 0
            || (self.submission.tip.as_ref())
                .is_none_or(|tip| tip.thread.as_ref().is_some_and(|thread| thread.is_follow_up))
    }
}

impl Job<()> {
    /// Returns cover whose task needs no outbox, for load generators.
    pub fn new_unstored_cover(entry_name: EntryName) -> Self {
        let job = Self::new((), entry_name, false, Submission::new_cover());
        Self { storage: EntryStorage::None, ..job }
    }
}

impl<E: Send + 'static> SchedulerCore<E> {
    /// Returns the task for a [`crate::SchedulerAction::SendPacket`].
    pub fn start_job(
        &self,
        rng: BoxedRng,
        mut job: Job<E>,
        preferred_cascade: Option<CascadeId>,
    ) -> Task<JobOutcome<E>> {
        if job.submission.kind == ContentKind::Cover {
            let directory = self.source.get_directory();
            let cascade = preferred_cascade.and_then(|id| directory.get_cascade(id));
            job.submission.is_large = cascade.is_some_and(Cascade::has_large_packets);
        }
        let is_holdable = job.submission.kind == ContentKind::Tip
            && !job.submission.is_large
            && job.is_held_by_risk();
        job.submission.hold_mode = is_holdable.then_some(self.cover_mode);
        job.submission.preferred_cascade = preferred_cascade;
        self.source.start_task(rng, job.storage, async |session| {
            let error = session.run_attempt(&mut job.submission).await;
            JobOutcome { job, error }
        })
    }
}

impl Session {
    async fn run_attempt(&self, submission: &mut Submission) -> Option<SendError> {
        let deadline = self.io.get_time() + 2 * self.timing.request_timeout;
        let stored_key = get_stored_key(submission);
        let error = self.submit(submission, false, Some(deadline)).await.err()?;
        let error = self.convert_closed_key_error(error);
        let has_failed =
            matches!(error, SendError::Input(_) | SendError::Excluded | SendError::ClosedRecipient);
        // The tip waits for a new key, and its file still has the entries for the closed one.
        let is_resealed = matches!(error, SendError::Refused(_))
            && submission.kind == ContentKind::Tip
            && get_stored_key(submission) != stored_key;
        if (has_failed || is_resealed) && submission.post_gate.try_post() {
            // The entry stays without its tip, so that the failure is reported after a restart too.
            if has_failed {
                submission.erase_tip();
            }
            if self.storage != EntryStorage::None
                && let Err(error) = self.store_entry(EntryRole::Main, submission).await
            {
                tracing::warn!("{error}");
            }
        }
        Some(error)
    }

    /// Makes a tip wait for its newsroom's next key, which may be published after the closure.
    fn convert_closed_key_error(&self, error: SendError) -> SendError {
        if let SendError::Input(InputError::RetiredMailbox { name }) = &error
            && let directory = self.get_directory()
            && let Some(mailbox) = directory.mailboxes.iter().rfind(|item| item.name == *name)
            && mailbox.state != MailboxState::Retired
        {
            return RefusalError::MailboxClosed { name: name.clone() }.into();
        }
        error
    }
}

fn get_stored_key(submission: &Submission) -> Option<MailboxPublicKey> {
    submission.sealed.as_ref().and_then(SealedTip::get_stored_key)
}
