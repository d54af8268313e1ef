//! The life of one tip or cover entry, from the health check to the receipt.

use std::sync::Mutex;
use std::sync::atomic::{AtomicU32, Ordering};

use bytes::Bytes;
use qmix_crypto::{TipId, hash_packet};
use qmix_protocol::api::{InclusionQuery, Receipt};
use qmix_protocol::{CascadeId, Epoch};
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio::time::sleep;

use super::health::{EpochEvidence, Route};
use super::post::Exchange;
use super::tip::Content;
use super::{OutboxEntry, RefusalError, SendError, Source, Tip};

/// An encrypted packet with the cascade and epoch that it was built for.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Packet {
    pub cascade: CascadeId,
    pub epoch: Epoch,
    #[serde(serialize_with = "hex::serialize", deserialize_with = "deserialize_hex")]
    pub bytes: Bytes,
}

fn deserialize_hex<'de, D: serde::Deserializer<'de>>(deserializer: D) -> Result<Bytes, D::Error> {
    hex::deserialize::<D, Vec<u8>>(deserializer).map(Bytes::from)
}

impl Packet {
    /// Returns the epoch and hash that a receipt for this packet covers.
    pub fn build_query(&self) -> InclusionQuery {
        InclusionQuery { epoch: self.epoch, packet_hash: hash_packet(&self.bytes) }
    }
}

impl std::fmt::Debug for Packet {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "Packet(cascade {}, epoch {})", self.cascade, self.epoch)
    }
}

/// A packet with its verified receipt.
#[derive(Clone, Debug)]
pub struct Saved {
    pub packet: Packet,
    pub receipt: Receipt,
    /// The number of times that this run posted a packet for the tip; normally 1.
    pub post_count: u32,
}

/// At least one field is present.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Submission {
    /// The newest packet, which may have been posted.
    pub packet: Option<Packet>,
    /// What a new packet would carry.
    pub content: Option<Content>,
}

impl Submission {
    pub fn from_tip(tip: Tip) -> Self {
        Self { packet: None, content: Some(Content::Tip(tip)) }
    }

    pub fn get_tip_id(&self) -> Option<TipId> {
        match &self.content {
            Some(Content::Tip(tip)) => Some(tip.id),
            _ => None,
        }
    }

    pub fn from_packet(packet: Packet) -> Self {
        Self { packet: Some(packet), content: None }
    }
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
    /// Drives `submission` until it is settled or `stop` completes, and updates `entry`.
    pub(super) async fn submit(
        &self,
        mut submission: Submission,
        entry: Option<&OutboxEntry>,
        stop: impl Future<Output = ()>,
    ) -> Result<Saved, SendError> {
        let progress = Progress::default();
        let result = tokio::select! {
            biased;
            result = self.settle_submission(&mut submission, entry, &progress) => Some(result),
            () = stop => None,
        };
        let result = result.unwrap_or_else(|| match submission.packet.clone() {
            Some(packet) => Err(SendError::Pending { packet, reason: progress.into_reason() }),
            None => Err(RefusalError::Stopped.into()),
        });
        let result = result.map_err(|error| self.prefer_input_error(&submission, error));
        let cleanup = match (entry, &result) {
            (None, _) | (_, Err(SendError::Refused(_) | SendError::Outbox(_))) => Ok(()),
            (Some(entry), Err(SendError::Pending { .. })) => entry.suspend(submission).await,
            (Some(entry), _) => entry.remove().await,
        };
        // A caller that saw an error instead of the outcome might send the tip a second time.
        if let Err(error) = cleanup {
            tracing::warn!("outbox: {error}");
        }
        result
    }

    /// Replaces a refusal if the recipient is not in a directory that may be current.
    fn prefer_input_error(&self, submission: &Submission, error: SendError) -> SendError {
        match (&error, &submission.content) {
            (SendError::Refused(RefusalError::DirectoryOutdated { .. }), _) => error,
            (SendError::Refused(_), Some(Content::Tip(tip))) => {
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
        let mut route = Route::without_gateway();
        loop {
            if let Some(packet) = &submission.packet
                && let Some(receipt) = self.settle_packet(packet, route, progress).await
            {
                let post_count = progress.post_count.load(Ordering::Relaxed);
                return Ok(Saved { packet: packet.clone(), receipt, post_count });
            }
            let content = submission.content.as_ref().ok_or(SendError::Excluded)?;
            let packet;
            (packet, route) = match &submission.packet {
                None => self.prepare_packet(content, EpochEvidence::ProofOrVotes).await?,
                Some(excluded) => self.replace_packet(excluded, content, progress).await?,
            };
            // From here on the outbox may hold the packet, even if this future is cancelled.
            let packet = submission.packet.insert(packet);
            if let Some(entry) = entry {
                entry.store_packet(packet.clone()).await?;
            }
        }
    }

    /// Returns the receipt, or `None` once the packet is proven excluded.
    async fn settle_packet(
        &self,
        packet: &Packet,
        route: Route,
        progress: &Progress,
    ) -> Option<Receipt> {
        let Some(cascade) = self.network.get_view().get_cascade(packet.cascade).cloned() else {
            progress
                .set_reason(RefusalError::UnknownCascade { cascade: packet.cascade }.to_string());
            return std::future::pending().await;
        };
        let query = packet.build_query();
        let exchange = Exchange { source: self, cascade: &cascade, packet, query, progress };
        let inclusion_trigger = Notify::new();
        let inclusion = async {
            inclusion_trigger.notified().await;
            exchange.resolve_inclusion().await
        };
        tokio::select! {
            receipt = exchange.post_until_saved(route, &inclusion_trigger) => Some(receipt),
            receipt = inclusion => receipt,
        }
    }

    async fn prepare_packet(
        &self,
        content: &Content,
        mut evidence: EpochEvidence,
    ) -> Result<(Packet, Route), SendError> {
        let (mut has_posted_cover, mut retry_count) = (false, 0);
        loop {
            let (view, admission) = match self.choose_cascade(evidence).await {
                // The replacement of an excluded tip is retried in the same way.
                Err(_) if has_posted_cover => {
                    sleep(self.timing.draw_retry_delay(retry_count)).await;
                    retry_count += 1;
                    continue;
                }
                result => result?,
            };
            let error = match admission.epoch.build_packet(&view, content).await {
                Ok(packet) => return Ok((packet, admission.route)),
                Err(error) => error,
            };
            // A mirror chooses the directory version. If the traffic showed that the recipient is
            // missing, new or retired in it, the mirror would learn when the recipient was listed.
            let cover = admission.epoch.build_packet(&view, &Content::Cover).await?;
            let progress = Progress::default();
            let exchange = self.settle_packet(&cover, admission.route, &progress);
            // If the cover is excluded, the epoch was stale, and the mailbox may be open by now.
            if exchange.await.is_some() {
                return Err(error);
            }
            (evidence, has_posted_cover) = (EpochEvidence::Votes, true);
        }
    }

    /// Retries until a cascade takes a packet for a later epoch than that of `excluded`. The epoch
    /// needs f+1 votes, so one gateway cannot name a closed epoch twice.
    async fn replace_packet(
        &self,
        excluded: &Packet,
        content: &Content,
        progress: &Progress,
    ) -> Result<(Packet, Route), SendError> {
        let mut retry_count = 0;
        loop {
            match self.prepare_packet(content, EpochEvidence::Votes).await {
                Ok((new, _)) if new.cascade == excluded.cascade && new.epoch <= excluded.epoch => {}
                Err(SendError::Refused(error)) => progress.set_reason(error.to_string()),
                result => return result,
            }
            sleep(self.timing.draw_retry_delay(retry_count)).await;
            retry_count += 1;
        }
    }
}
