//! Sending an outbox entry outside a scheduler, as `source send` and `source resume` do.

use std::sync::Arc;

use crate::source::{EntryStorage, Session};
use crate::{
    BoxedRng, CoverMode, EntryRole, InputError, Operation, RefusalError, Saved, SendError,
    SourceCore, Submission, Task, TracingRisk,
};

/// Why a command sends an entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum EntryUse {
    /// The entry is not stored yet. It is kept only if a packet of it may have been posted.
    New,
    /// The user gets the result. The entry is removed once it is saved or can never be delivered.
    Resumed,
    /// The user has asked to send another tip. The entry keeps a failure, and the receipt of a
    /// command's tip, until `Resumed` reports it.
    Background,
}

impl SourceCore {
    /// Sends the `submission` of a locked entry. With `keeps_text`, the entry also holds the sealed tip.
    pub fn start_entry(
        &self,
        rng: BoxedRng,
        mut submission: Submission,
        keeps_text: bool,
        entry_use: EntryUse,
    ) -> Task<Result<Saved, SendError>> {
        let mut source = self.clone();
        if entry_use == EntryUse::Background {
            source.has_posted = Arc::default();
        }
        source.start_task(rng, EntryStorage::for_entry(keeps_text), async move |session| {
            match entry_use {
                EntryUse::New => session.send_new_entry(&mut submission).await,
                EntryUse::Resumed => session.resume_entry(&mut submission).await,
                EntryUse::Background => session.continue_entry(&mut submission, false).await,
            }
        })
    }

    /// Settles the result of [`Submission::copy_packet`]. Only the entry's holder may replace that packet.
    pub fn start_foreign_packet(
        &self,
        rng: BoxedRng,
        mut submission: Submission,
    ) -> Task<Result<Saved, SendError>> {
        self.start_task(rng, EntryStorage::None, async move |session| {
            let packet = submission.get_packet().cloned();
            match (session.submit(&mut submission, true, None).await, packet) {
                (Err(SendError::Excluded), Some(packet)) => {
                    let reason = "another qmix process is sending it".into();
                    Err(SendError::Pending { packet, reason })
                }
                (result, _) => result,
            }
        })
    }
}

impl Session {
    async fn send_new_entry(&self, submission: &mut Submission) -> Result<Saved, SendError> {
        let result = self.continue_entry(submission, true).await;
        if result.is_err() && submission.get_packet().is_none() {
            self.remove_entry(EntryRole::Main).await?;
        }
        result
    }

    async fn resume_entry(&self, submission: &mut Submission) -> Result<Saved, SendError> {
        let result = self.continue_entry(submission, true).await;
        match result {
            // A directory that listed the mailbox is newer than this source's.
            Err(SendError::Input(InputError::UnknownMailbox { .. })) => {
                return Err(RefusalError::RecipientNotListed.into());
            }
            Err(SendError::Input(_) | SendError::Excluded | SendError::PartlySent { .. }) => {
                self.remove_entry(EntryRole::Main).await?
            }
            Err(SendError::ClosedRecipient) if is_recipient_known(submission) => {
                self.remove_entry(EntryRole::Main).await?
            }
            _ => {}
        }
        result
    }

    async fn continue_entry(
        &self,
        submission: &mut Submission,
        is_reported: bool,
    ) -> Result<Saved, SendError> {
        if let Some(saved) = submission.get_saved() {
            if is_reported {
                self.report_receipt(&saved).await;
                if let Err(error) = self.remove_entry(EntryRole::Main).await {
                    tracing::warn!("the outbox was not updated: {error}");
                }
            }
            return Ok(saved);
        }
        let is_waiting_for_page =
            submission.is_waiting_for_page(self.io.execute(Operation::ReadMarkers).await);
        // A posted part is settled, like the cover that it could have been.
        if submission.count_parts().1 > 1 && submission.get_packet().is_none() {
            submission.check_sendable()?;
            if is_waiting_for_page {
                return Err(RefusalError::LongTip.into());
            }
            submission.is_large = true;
        }
        self.bind_route(submission)?;
        // A question to the user must precede all traffic. A cover packet before it and the tip's
        // packet after it would show an observer that a key in the recipient's bucket has changed.
        let view = self.network.get_view();
        // The tip may be a follow-up, which the page would hold back.
        if is_waiting_for_page && TracingRisk::find_in_network(self).is_some() {
            return Err(RefusalError::HeldTip.into());
        }
        submission.hold_mode = is_waiting_for_page.then_some(CoverMode::Directory);
        match submission.check_recipient(&view, view.directory.version) {
            // After a refusal, the health check brings a newer directory.
            Ok(()) | Err(SendError::Refused(_)) => {}
            Err(_) if is_recipient_known(submission) => {}
            Err(error) => return Err(error),
        }
        let saved = self.submit(submission, is_reported, None).await?;
        // Only the packet of the last part remains after its receipt.
        submission.get_packet().map(|_| saved).ok_or(RefusalError::LongTip.into())
    }
}

/// Returns whether the user has repeated the sealed tip in this process.
fn is_recipient_known(submission: &Submission) -> bool {
    submission.sealed.as_ref().is_some_and(|sealed| sealed.recipient.is_some())
}
