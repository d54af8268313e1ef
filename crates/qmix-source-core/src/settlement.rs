//! The life of one tip or cover entry, from the health check to the receipt.

use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures_channel::oneshot;
use futures_util::FutureExt;
use qmix_protocol::Time;
use qmix_protocol::api::{RefusalReason, VerifiedReceipt};
use rand::CryptoRng;

use crate::content::sealed::{SealedTip, check_thread_key, seal_entry};
use crate::directory::view::DirectoryView;
use crate::health::{Admission, EpochEvidence, Route};
use crate::post::Exchange;
use crate::source::{EntryStorage, Session};
use crate::task::io::race;
use crate::{
    ContentKind, CoverMode, EntryRole, EntryState, InputError, Operation, Packet, Payload,
    ProxyRequirement, RefusalError, Saved, SendError, SourceCore, Submission, TracingRisk,
    VerifiedEpoch, encode_entry_file, lock_value,
};

/// A packet of an outbox is posted at a multiple of this time after the health check. The time to
/// seal and store it depends on its content.
const POST_DELAY_STEP: Duration = Duration::from_millis(100);

/// The replacement of an excluded large packet ends after this many retries.
const MAX_LARGE_RETRY_COUNT: usize = 3;

/// The final answer of an entry group about a packet.
pub(crate) enum Settlement {
    Saved(VerifiedReceipt),
    /// No batch will ever hold the packet.
    Excluded,
    /// The group no longer has the hashes of the packet's epoch.
    Expired,
}

/// What remains known of a submission's requests when they are cancelled.
#[derive(Default)]
pub(crate) struct Progress {
    post_count: AtomicU32,
    reason: Mutex<Option<String>>,
}

impl Progress {
    pub fn count_post(&self) {
        self.post_count.fetch_add(1, Ordering::Relaxed);
    }

    /// Records the latest obstacle.
    pub fn set_reason(&self, reason: String) {
        *lock_value(&self.reason) = Some(reason);
    }

    fn into_reason(self) -> String {
        let reason = self.reason.into_inner().expect("no code panics under the lock");
        reason.unwrap_or_else(|| "no answer in time".into())
    }
}

impl SourceCore {
    /// Adds all that a later run needs to build a new packet, before `submission` is stored.
    pub fn prepare_for_storage(
        &self,
        rng: &mut impl CryptoRng,
        submission: &mut Submission,
        keeps_text: bool,
    ) -> Result<(), InputError> {
        if self.has_proxy {
            submission.proxy_requirement = ProxyRequirement::Required;
        }
        if let (Some(tip), None, true) = (&submission.tip, &submission.sealed, keeps_text) {
            submission.sealed = Some(SealedTip::new(rng, &self.network.get_view(), tip)?);
        }
        Ok(())
    }

    /// Makes `submission` require a proxy if this source has one. Fails if it lacks a required one.
    pub(crate) fn bind_route(&self, submission: &mut Submission) -> Result<(), SendError> {
        if !self.has_proxy {
            return submission.check_direct_route();
        }
        submission.proxy_requirement = ProxyRequirement::Required;
        Ok(())
    }
}

impl Session {
    /// Drives `submission` until it is settled, the task is stopped, or `deadline` has come. Then
    /// updates the entry. With `is_reported`, the user gets the receipt instead of the entry. See
    /// [`Submission::is_unreported`].
    pub async fn submit(
        &self,
        submission: &mut Submission,
        is_reported: bool,
        deadline: Option<Time>,
    ) -> Result<Saved, SendError> {
        self.bind_route(submission)?;
        // Formats before 5 do not store the entry group.
        if let Some(packet) = submission.get_packet()
            && submission.entry_identities.is_empty()
        {
            submission.entry_identities = self.network.find_entry_identities(packet.cascade);
        }
        submission.is_large = submission.get_packet().map_or(submission.is_large, Packet::is_large);
        let progress = Progress::default();
        let requirement =
            self.io.wait_for_proxy_requirement().map(|()| Some(Err(SendError::ProxyRequired)));
        let settlement = self.settle_submission(submission, &progress).map(Some);
        let stop = self.io.run_until(deadline, self.io.wait_for_stop()).map(|_| None);
        let result = race(requirement, race(settlement, stop)).await;
        let result = result.unwrap_or_else(|| match submission.get_packet().cloned() {
            Some(packet) => Err(SendError::Pending { packet, reason: progress.into_reason() }),
            None => Err(RefusalError::Stopped.into()),
        });
        let result = result.map_err(|error| self.prefer_input_error(submission, error));
        let has_next_part = result.as_ref().is_ok_and(|saved| !saved.packet.is_large())
            && submission.sealed.as_mut().is_some_and(SealedTip::advance_part);
        if let (Ok(saved), true) = (&result, is_reported && !has_next_part) {
            self.report_receipt(saved).await;
        }
        // A caller that saw an error instead of the outcome might send the tip a second time.
        if self.storage != EntryStorage::None
            && let Err(error) =
                self.update_entry(submission, &result, is_reported, has_next_part).await
        {
            tracing::warn!("the outbox was not updated: {error}");
        }
        result
    }

    /// Removes the entry after the receipt of the last part, unless it must keep that receipt.
    async fn update_entry(
        &self,
        submission: &mut Submission,
        result: &Result<Saved, SendError>,
        is_reported: bool,
        has_next_part: bool,
    ) -> Result<(), SendError> {
        match result {
            Ok(_) if has_next_part => {
                (submission.state, submission.has_abandoned_packet) = (EntryState::Waiting, false);
            }
            Ok(_) if is_reported => return self.remove_entry(EntryRole::Main).await,
            Ok(saved) => {
                let markers = self.io.execute(Operation::ReadMarkers).await;
                if markers.is_reported || !(submission.is_unreported || markers.is_repeated) {
                    return self.remove_entry(EntryRole::Main).await;
                }
                submission.record_receipt(saved);
            }
            Err(_) if submission.is_finished_cover() => {
                return self.remove_entry(EntryRole::Main).await;
            }
            Err(SendError::Pending { .. } | SendError::Expired) => self.seal_tip(submission)?,
            Err(_) => return Ok(()),
        }
        self.store_entry(EntryRole::Main, submission).await
    }

    fn seal_tip(&self, submission: &mut Submission) -> Result<(), InputError> {
        let keeps_text = self.storage == EntryStorage::PacketAndSealedTip;
        self.prepare_for_storage(&mut self.io.lock_rng(), submission, keeps_text)
    }

    pub async fn store_entry(
        &self,
        role: EntryRole,
        submission: &Submission,
    ) -> Result<(), SendError> {
        let content = encode_entry_file(self.get_directory().network, submission);
        let build_operation = |responder| Operation::StoreEntry { role, content, responder };
        self.io.execute(build_operation).await.map_err(SendError::Outbox)
    }

    pub async fn remove_entry(&self, role: EntryRole) -> Result<(), SendError> {
        let build_operation = |responder| Operation::RemoveEntry(role, responder);
        self.io.execute(build_operation).await.map_err(SendError::Outbox)
    }

    pub async fn report_receipt(&self, saved: &Saved) {
        self.io.execute(|responder| Operation::ReportReceipt(saved.clone(), responder)).await;
    }

    /// Replaces a refusal if the recipient is not in a directory that may be current.
    fn prefer_input_error(&self, submission: &Submission, error: SendError) -> SendError {
        match (&error, &submission.tip) {
            (SendError::Refused(RefusalError::DirectoryOutdated { .. }), _) => error,
            (SendError::Refused(_), Some(tip)) => {
                self.network.get_view().find_mailbox(&tip.mailbox).err().map_or(error, Into::into)
            }
            _ => error,
        }
    }

    async fn settle_submission(
        &self,
        submission: &mut Submission,
        progress: &Progress,
    ) -> Result<Saved, SendError> {
        submission.check_sendable()?;
        let mut route = Route::without_gateway(self.io.get_time());
        loop {
            if let Some(packet) = submission.get_packet() {
                match self.settle_packet(packet, submission, route, progress).await {
                    Settlement::Saved(receipt) => {
                        let receipt = receipt.into_inner();
                        let post_count = progress.post_count.load(Ordering::Relaxed);
                        return Ok(Saved { packet: packet.clone(), receipt, post_count });
                    }
                    Settlement::Expired => {
                        submission.state = EntryState::Expired(packet.clone());
                        return Err(SendError::Expired);
                    }
                    Settlement::Excluded if submission.kind == ContentKind::Unknown => {
                        submission.state = EntryState::Waiting;
                        return Err(SendError::Excluded);
                    }
                    Settlement::Excluded => {}
                }
            }
            let result = match submission.get_packet().cloned() {
                None => self.prepare_packet(submission, EpochEvidence::SignedStatus).await,
                Some(excluded) => self.replace_packet(&excluded, submission, progress).await,
            };
            submission.state = EntryState::Waiting;
            let (packet, admission_time);
            (packet, route, admission_time) = result?;
            self.seal_tip(submission)?;
            // From here on the outbox may hold the packet, even if this future is cancelled.
            submission.state = EntryState::Unsettled(packet);
            if self.storage != EntryStorage::None {
                // A packet that a later run would not find must never be posted.
                let result = self.store_entry(EntryRole::Main, submission).await;
                result.inspect_err(|_| submission.state = EntryState::Waiting)?;
                self.wait_for_post_time(admission_time).await;
            }
        }
    }

    async fn settle_packet(
        &self,
        packet: &Packet,
        Submission { directory_version, entry_identities, .. }: &Submission,
        route: Route,
        progress: &Progress,
    ) -> Settlement {
        let cascade = loop {
            let view = self.network.get_view();
            if let Some(cascade) = view.get_cascade(packet.cascade) {
                break cascade.clone();
            }
            if !view.precedes_cascade(packet.cascade, *directory_version) {
                match view.build_removed_cascade(packet.cascade, entry_identities) {
                    Some(cascade) => break cascade.into(),
                    None => return Settlement::Expired,
                }
            }
            progress.set_reason(format!("the directory is older than cascade {}", packet.cascade));
            self.search_newer_directory().await;
            self.io.sleep(self.timing.min_retry_delay).await;
            self.update_view().await;
        };
        self.has_posted.store(true, Ordering::Relaxed);
        let query = packet.build_query();
        let exchange = Exchange { session: self, cascade: &cascade, packet, query, progress };
        // No gateway takes a packet of format 1, which an outbox of an earlier release may hold.
        if packet.get_size().is_none() || exchange.is_removed() {
            return exchange.resolve_inclusion().await;
        }
        let (inclusion_trigger, trigger_receiver) = oneshot::channel();
        let posts = exchange.post_until_saved(route, inclusion_trigger).map(Settlement::Saved);
        race(posts, trigger_receiver.then(|_| exchange.resolve_inclusion())).await
    }

    /// Also returns the time at which the health check passed.
    async fn prepare_packet(
        &self,
        submission: &mut Submission,
        mut evidence: EpochEvidence,
    ) -> Result<(Packet, Route, Time), SendError> {
        let (mut has_posted_cover, mut retry_count) = (false, 0);
        loop {
            let (view, Admission { epoch, mut route, .. }) = match self
                .choose_cascade(submission.preferred_cascade, evidence, submission.is_large)
                .await
            {
                // The replacement of an excluded tip is retried in the same way.
                Err(_) if has_posted_cover => {
                    self.wait_for_retry(retry_count).await;
                    retry_count += 1;
                    continue;
                }
                result => result?,
            };
            let (admission_time, version) = (self.io.get_time(), view.directory.version);
            let entry_identities = view.list_entry_identities(epoch.cascade);
            route.is_replacement = evidence == EpochEvidence::FastVotes;
            // Only a replacement uses these connections. The time that a hedge takes to connect lets a
            // late receipt cancel it, which avoids many duplicates. See `journal/epoch-change.md`.
            if !route.is_replacement || route.needs_stamps {
                route.other_voters.clear();
            }
            let result = match self.has_tracing_risk(submission, &route) {
                true => Err(RefusalError::HeldTip.into()),
                false => self.build_content(&view, &epoch, submission).await,
            };
            let error = match result {
                Ok(mut packet) => {
                    if !submission.post_gate.try_post() {
                        submission.replace_with_cover();
                        packet = self.build_packet(&epoch, Payload::Cover).await?;
                    }
                    submission.directory_version = submission.directory_version.max(version);
                    submission.entry_identities = entry_identities;
                    return Ok((packet, route, admission_time));
                }
                Err(error) => error,
            };
            // A mirror chooses the directory version. If the traffic showed that the recipient is
            // missing, new or retired in it, the mirror would learn when the recipient was listed.
            let cover = self.build_packet(&epoch, Payload::Cover).await?;
            // A later run continues this cover as it would continue the tip.
            let stored = Submission {
                state: EntryState::Unsettled(cover.clone()),
                proxy_requirement: submission.proxy_requirement,
                directory_version: version,
                entry_identities,
                ..Submission::new_cover()
            };
            if self.storage != EntryStorage::None {
                self.store_entry(EntryRole::SubstituteCover, &stored).await?;
                self.wait_for_post_time(admission_time).await;
            }
            let settlement = self.settle_packet(&cover, &stored, route, &Progress::default()).await;
            if self.storage != EntryStorage::None {
                self.remove_entry(EntryRole::SubstituteCover).await?;
            }
            // If the cover is excluded, the epoch was stale, and the mailbox may be open by now.
            if !matches!(settlement, Settlement::Excluded) {
                return Err(error);
            }
            (evidence, has_posted_cover) = (EpochEvidence::FastVotes, true);
        }
    }

    /// The health check may show a risk that the scheduler did not know at the start of the slot.
    fn has_tracing_risk(&self, submission: &Submission, route: &Route) -> bool {
        match submission.hold_mode {
            None | Some(CoverMode::Off) => false,
            Some(CoverMode::Fixed(_)) => route.needs_stamps,
            Some(CoverMode::Directory) => {
                route.needs_stamps || TracingRisk::find_in_network(self).is_some()
            }
        }
    }

    /// Retries until a cascade takes a packet for a later epoch than that of `excluded`. It is
    /// posted on the f+1 connections of its votes.
    async fn replace_packet(
        &self,
        excluded: &Packet,
        submission: &mut Submission,
        progress: &Progress,
    ) -> Result<(Packet, Route, Time), SendError> {
        let mut retry_count = 0;
        loop {
            match self.prepare_packet(submission, EpochEvidence::FastVotes).await {
                Ok((new, ..)) if new.cascade == excluded.cascade && new.epoch <= excluded.epoch => {
                }
                // A flood or an outage must not keep a long tip from leaving in parts.
                Ok((Packet { cascade, .. }, route, _))
                    if excluded.is_large() && route.needs_stamps =>
                {
                    let reason = RefusalReason::Overloaded;
                    return Err(RefusalError::Refusing { cascade, reason }.into());
                }
                result @ Err(_) if excluded.is_large() && retry_count >= MAX_LARGE_RETRY_COUNT => {
                    return result;
                }
                Err(SendError::Refused(error)) if !error.depends_on_recipient() => {
                    progress.set_reason(error.to_string());
                }
                result => return result,
            }
            self.wait_for_retry(retry_count).await;
            retry_count += 1;
        }
    }

    async fn wait_for_post_time(&self, admission_time: Time) {
        let elapsed = self.io.get_time().since(admission_time);
        let step_count = (elapsed.as_nanos() / POST_DELAY_STEP.as_nanos()) as u32 + 1;
        self.io.sleep_until(admission_time + POST_DELAY_STEP * step_count).await;
    }

    async fn build_content(
        &self,
        view: &DirectoryView,
        epoch: &Arc<VerifiedEpoch>,
        submission: &mut Submission,
    ) -> Result<Packet, SendError> {
        let payload = select_payload(&mut self.io.lock_rng(), view, epoch, submission)?;
        Ok(self.build_packet(epoch, payload).await?)
    }

    async fn build_packet(
        &self,
        epoch: &Arc<VerifiedEpoch>,
        payload: Payload,
    ) -> Result<Packet, InputError> {
        let epoch = epoch.clone();
        self.io.execute(|responder| Operation::BuildPacket { epoch, payload, responder }).await
    }
}

/// Prefers the text to the stored entry, which would match a recorded bucket if the disk were seized.
fn select_payload(
    rng: &mut impl CryptoRng,
    view: &DirectoryView,
    epoch: &VerifiedEpoch,
    submission: &mut Submission,
) -> Result<Payload, SendError> {
    let (part_index, _) = submission.count_parts();
    Ok(match (&submission.tip, &mut submission.sealed) {
        (Some(tip), sealed) => {
            // Each part goes to the key of its own epoch, and the inbox joins the parts of all keys.
            let mailbox = view.find_mailbox_at(&tip.mailbox, epoch.min_directory_version)?;
            let (directory, bucket, key) = (&view.directory, mailbox.bucket.0, mailbox.sealing_key);
            let thread_key = sealed
                .as_mut()
                .map(|sealed| sealed.update_keys(rng, view, tip, key))
                .transpose()?;
            epoch.check_mailbox(mailbox)?;
            if tip.is_long() {
                let thread_key = thread_key.unwrap_or(key);
                check_thread_key(directory, mailbox, thread_key)?;
                let entries = (part_index..tip.count_parts())
                    .take(epoch.packet_size.entry_count())
                    .map(|index| seal_entry(rng, directory, mailbox, thread_key, tip, index));
                Payload::Entry(entries.collect::<Result<Vec<_>, _>>()?.concat())
            } else {
                let reply_key = (tip.thread.as_ref())
                    .map(|thread| thread.derive_reply_key(directory, mailbox, key))
                    .transpose()?;
                Payload::Tip { tip: tip.clone(), bucket, key, reply_key }
            }
        }
        (None, Some(sealed)) => Payload::Entry(sealed.select_entry(view, epoch)?),
        (None, None) if submission.kind == ContentKind::Cover => Payload::Cover,
        (None, None) => return Err(SendError::Excluded),
    })
}
