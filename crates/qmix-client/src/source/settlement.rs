//! The life of one tip or cover entry, from the health check to the receipt.

use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures_util::future::OptionFuture;
use qmix_crypto::packet::POSTED_PACKET_BYTES;
use qmix_protocol::api::VerifiedReceipt;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, sleep_until};

use super::builder::Payload;
use super::health::{Admission, EpochEvidence, Route};
use super::network::DirectoryView;
use super::post::Exchange;
use super::sealed::{SealedTip, check_thread_key, seal_entry};
use super::submission::Submission;
use super::{
    ContentKind, CoverMode, OutboxEntry, Packet, RefusalError, Saved, SendError, Source,
    TracingRisk, VerifiedEpoch,
};

/// A packet of an outbox is posted at a multiple of this time after the health check. The time to
/// seal and store it depends on its content.
const POST_DELAY_STEP: Duration = Duration::from_millis(100);

/// The final answer of an entry group about a packet.
pub(super) enum Settlement {
    Saved(VerifiedReceipt),
    /// No batch will ever hold the packet.
    Excluded,
    /// The group no longer has the hashes of the packet's epoch.
    Expired,
}

/// What remains known of a submission's requests when they are cancelled.
#[derive(Default)]
pub(super) struct Progress {
    post_count: AtomicU32,
    reason: Mutex<Option<String>>,
}

impl Progress {
    pub fn count_post(&self) {
        self.post_count.fetch_add(1, Ordering::Relaxed);
    }

    /// Records the latest obstacle.
    pub fn set_reason(&self, reason: String) {
        *self.reason.lock().expect("no code panics under the lock") = Some(reason);
    }

    fn into_reason(self) -> String {
        let reason = self.reason.into_inner().expect("no code panics under the lock");
        reason.unwrap_or_else(|| "no answer in time".into())
    }
}

impl Source {
    /// Drives `submission` until it is settled or `stop` completes. Removes `entry` after the
    /// receipt of the last part, unless it must keep that receipt, and updates it otherwise.
    pub(super) async fn submit(
        &self,
        submission: &mut Submission,
        entry: Option<&OutboxEntry>,
        stop: impl Future<Output = ()>,
    ) -> Result<Saved, SendError> {
        self.submit_with(submission, entry, false, stop).await
    }

    /// With `is_reported`, `report_receipt` gets the receipt instead of `entry`. See [`Submission::is_unreported`].
    pub(super) async fn submit_with(
        &self,
        submission: &mut Submission,
        entry: Option<&OutboxEntry>,
        is_reported: bool,
        stop: impl Future<Output = ()>,
    ) -> Result<Saved, SendError> {
        self.bind_route(submission)?;
        // Formats before 5 do not store the entry group.
        if let Some(packet) = &submission.packet
            && submission.entry_identities.is_empty()
        {
            submission.entry_identities = self.network.find_entry_identities(packet.cascade);
        }
        let progress = Progress::default();
        let direct_entry = entry.filter(|_| self.proxy.is_none());
        let proxy_marker = OptionFuture::from(direct_entry.map(OutboxEntry::wait_for_proxy_marker));
        let result = tokio::select! {
            biased;
            Some(()) = proxy_marker => Some(Err(SendError::ProxyRequired)),
            result = self.settle_submission(submission, entry, &progress) => Some(result),
            () = stop => None,
        };
        let result = result.unwrap_or_else(|| match submission.packet.clone() {
            Some(packet) => Err(SendError::Pending { packet, reason: progress.into_reason() }),
            None => Err(RefusalError::Stopped.into()),
        });
        let result = result.map_err(|error| self.prefer_input_error(submission, error));
        let has_next_part =
            result.is_ok() && submission.sealed.as_mut().is_some_and(SealedTip::advance_part);
        if let (Ok(saved), true) = (&result, is_reported && !has_next_part) {
            (self.report_receipt)(saved);
        }
        let cleanup = match (entry, &result) {
            (Some(entry), _) if has_next_part => {
                (submission.packet, submission.has_abandoned_packet) = (None, false);
                entry.store(submission).await.map_err(Into::into)
            }
            (Some(entry), Ok(saved))
                if !is_reported
                    && !entry.has_report_marker()
                    && (submission.is_unreported || entry.has_command_marker()) =>
            {
                submission.record_receipt(&saved.receipt);
                entry.store(submission).await.map_err(Into::into)
            }
            (Some(entry), _) if result.is_ok() || submission.is_finished_cover() => {
                entry.remove().await.map_err(Into::into)
            }
            (Some(entry), Err(SendError::Pending { .. } | SendError::Expired)) => {
                self.store_submission(submission, entry).await
            }
            _ => Ok(()),
        };
        // A caller that saw an error instead of the outcome might send the tip a second time.
        if let Err(error) = cleanup {
            tracing::warn!("the outbox was not updated: {error}");
        }
        result
    }

    /// Durably stores all that a later run needs to build a new packet.
    pub(super) async fn store_submission(
        &self,
        submission: &mut Submission,
        entry: &OutboxEntry,
    ) -> Result<(), SendError> {
        submission.requires_proxy |= self.proxy.is_some();
        seal_submission(&self.network.get_view(), submission, entry)?;
        Ok(entry.store(submission).await?)
    }

    /// Makes `submission` require a proxy if this source has one. Fails if it lacks a required one.
    pub(super) fn bind_route(&self, submission: &mut Submission) -> Result<(), SendError> {
        if self.proxy.is_none() {
            return submission.check_direct_route();
        }
        (submission.requires_proxy, submission.is_route_unknown) = (true, false);
        Ok(())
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
        entry: Option<&OutboxEntry>,
        progress: &Progress,
    ) -> Result<Saved, SendError> {
        submission.check_sendable()?;
        let mut route = Route::without_gateway();
        loop {
            if let Some(packet) = &submission.packet {
                match self.settle_packet(packet, submission, route, progress).await {
                    Settlement::Saved(receipt) => {
                        let receipt = receipt.into_inner();
                        let post_count = progress.post_count.load(Ordering::Relaxed);
                        return Ok(Saved { packet: packet.clone(), receipt, post_count });
                    }
                    Settlement::Expired => {
                        submission.is_expired = true;
                        return Err(SendError::Expired);
                    }
                    Settlement::Excluded if submission.kind == ContentKind::Unknown => {
                        submission.packet = None;
                        return Err(SendError::Excluded);
                    }
                    Settlement::Excluded => {}
                }
            }
            let result = match submission.packet.clone() {
                None => self.prepare_packet(submission, entry, EpochEvidence::ProofOrVotes).await,
                Some(excluded) => self.replace_packet(&excluded, submission, entry, progress).await,
            };
            submission.packet = None;
            let (packet, admission_time);
            (packet, route, admission_time) = result?;
            if let Some(entry) = entry {
                seal_submission(&self.network.get_view(), submission, entry)?;
            }
            // From here on the outbox may hold the packet, even if this future is cancelled.
            submission.packet = Some(packet);
            if let Some(entry) = entry {
                // A packet that a later run would not find must never be posted.
                let result = entry.store(submission).await;
                result.inspect_err(|_| submission.packet = None)?;
                wait_for_post_time(admission_time).await;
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
            sleep(self.timing.min_retry_delay).await;
            self.network.update_view();
        };
        self.has_posted.store(true, Ordering::Relaxed);
        let query = packet.build_query();
        let exchange = Exchange { source: self, cascade: &cascade, packet, query, progress };
        // No gateway takes a packet of format 1, which an outbox of an earlier release may hold.
        if packet.bytes.len() != POSTED_PACKET_BYTES || exchange.is_removed() {
            return exchange.resolve_inclusion().await;
        }
        let inclusion_trigger = Notify::new();
        let inclusion = async {
            inclusion_trigger.notified().await;
            exchange.resolve_inclusion().await
        };
        tokio::select! {
            receipt = exchange.post_until_saved(route, &inclusion_trigger) => Settlement::Saved(receipt),
            settlement = inclusion => settlement,
        }
    }

    /// Also returns the time at which the health check passed.
    async fn prepare_packet(
        &self,
        submission: &mut Submission,
        entry: Option<&OutboxEntry>,
        mut evidence: EpochEvidence,
    ) -> Result<(Packet, Route, Instant), SendError> {
        let (mut has_posted_cover, mut retry_count) = (false, 0);
        loop {
            let (view, Admission { epoch, mut route, .. }) =
                match self.choose_cascade(submission.preferred_cascade, evidence).await {
                    // The replacement of an excluded tip is retried in the same way.
                    Err(_) if has_posted_cover => {
                        sleep(self.timing.draw_retry_delay(retry_count)).await;
                        retry_count += 1;
                        continue;
                    }
                    result => result?,
                };
            let (admission_time, version) = (Instant::now(), view.directory.version);
            let entry_identities = view.list_entry_identities(epoch.cascade);
            route.is_replacement = evidence == EpochEvidence::Votes;
            let result = match self.has_tracing_risk(submission, &view, &route) {
                true => Err(RefusalError::HeldTip.into()),
                false => build_packet(&view, &epoch, submission).await,
            };
            let error = match result {
                Ok(mut packet) => {
                    if !submission.post_gate.try_post() {
                        submission.replace_with_cover();
                        packet = epoch.build_packet(Payload::Cover).await?;
                    }
                    submission.directory_version = submission.directory_version.max(version);
                    submission.entry_identities = entry_identities;
                    return Ok((packet, route, admission_time));
                }
                Err(error) => error,
            };
            // A mirror chooses the directory version. If the traffic showed that the recipient is
            // missing, new or retired in it, the mirror would learn when the recipient was listed.
            let cover = epoch.build_packet(Payload::Cover).await?;
            // A later run continues this cover as it would continue the tip.
            let cover_entry = entry.map(OutboxEntry::create_sibling).transpose()?;
            let stored = Submission {
                packet: Some(cover.clone()),
                requires_proxy: self.proxy.is_some(),
                directory_version: version,
                entry_identities,
                ..Submission::new_cover()
            };
            if let Some(cover_entry) = &cover_entry {
                cover_entry.store(&stored).await?;
                wait_for_post_time(admission_time).await;
            }
            let settlement = self.settle_packet(&cover, &stored, route, &Progress::default()).await;
            if let Some(cover_entry) = cover_entry {
                cover_entry.remove().await?;
            }
            // If the cover is excluded, the epoch was stale, and the mailbox may be open by now.
            if !matches!(settlement, Settlement::Excluded) {
                return Err(error);
            }
            (evidence, has_posted_cover) = (EpochEvidence::Votes, true);
        }
    }

    /// The health check may show a risk that the scheduler did not know at the start of the slot.
    fn has_tracing_risk(
        &self,
        submission: &Submission,
        view: &DirectoryView,
        route: &Route,
    ) -> bool {
        match submission.hold_mode {
            None | Some(CoverMode::Off) => false,
            Some(CoverMode::Fixed(_)) => route.needs_stamps,
            Some(CoverMode::Directory) => {
                route.needs_stamps
                    || TracingRisk::find_in_directory(&view.directory, self.proxy.is_some())
                        .is_some()
            }
        }
    }

    /// Retries until a cascade takes a packet for a later epoch than that of `excluded`. The epoch
    /// needs f+1 votes, so one gateway cannot name a closed epoch twice.
    async fn replace_packet(
        &self,
        excluded: &Packet,
        submission: &mut Submission,
        entry: Option<&OutboxEntry>,
        progress: &Progress,
    ) -> Result<(Packet, Route, Instant), SendError> {
        let mut retry_count = 0;
        loop {
            match self.prepare_packet(submission, entry, EpochEvidence::Votes).await {
                Ok((new, ..)) if new.cascade == excluded.cascade && new.epoch <= excluded.epoch => {
                }
                Err(SendError::Refused(error)) if !error.depends_on_recipient() => {
                    progress.set_reason(error.to_string());
                }
                result => return result,
            }
            sleep(self.timing.draw_retry_delay(retry_count)).await;
            retry_count += 1;
        }
    }
}

async fn wait_for_post_time(admission_time: Instant) {
    let step_count = admission_time.elapsed().div_duration_f64(POST_DELAY_STEP).floor() + 1.0;
    sleep_until(admission_time + POST_DELAY_STEP.mul_f64(step_count)).await;
}

fn seal_submission(
    view: &DirectoryView,
    submission: &mut Submission,
    entry: &OutboxEntry,
) -> Result<(), SendError> {
    if let (Some(tip), None, true) = (&submission.tip, &submission.sealed, entry.keeps_text) {
        submission.sealed = Some(SealedTip::new(view, tip)?);
    }
    Ok(())
}

/// Prefers the text to the stored entry, which would match a recorded bucket if the disk were seized.
async fn build_packet(
    view: &DirectoryView,
    epoch: &Arc<VerifiedEpoch>,
    submission: &mut Submission,
) -> Result<Packet, SendError> {
    let (part_index, part_count) = submission.count_parts();
    let payload = match (&submission.tip, &mut submission.sealed) {
        (Some(tip), sealed) => {
            // Each part goes to the key of its own epoch, and the inbox joins the parts of all keys.
            let mailbox = view.find_mailbox_at(&tip.mailbox, epoch.min_directory_version)?;
            let (directory, bucket, key) = (&view.directory, mailbox.bucket.0, mailbox.sealing_key);
            let thread_key =
                sealed.as_mut().map(|sealed| sealed.update_keys(view, tip, key)).transpose()?;
            epoch.check_mailbox(mailbox)?;
            if let Some(thread_key) = thread_key.filter(|_| part_count > 1) {
                check_thread_key(directory, mailbox, thread_key)?;
                Payload::Entry(seal_entry(directory, mailbox, thread_key, tip, part_index)?)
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
    };
    Ok(epoch.build_packet(payload).await?)
}
