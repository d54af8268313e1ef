//! Pending requests of peers.

use std::collections::BTreeMap;
use std::time::Duration;

use super::{ALL_STRIPES, Message, ObjectId, STRIPE_COUNT};
use crate::blob::Blob;
use crate::context::Context;
use crate::driver::Action;
use crate::ids::{BatchNumber, Peer};
use crate::rate_limit::RateLimit;

/// A peer gets the stripes of one whole object again in this time, after a burst of several objects.
const REPEAT_INTERVAL: Duration = Duration::from_secs(3);
const REPEAT_BURST_COUNT: u32 = 5;
/// An honest peer turns to other sources after a refusal. One that gets more refusals is flooding.
const TOLERATED_REFUSAL_INTERVAL: Duration = Duration::from_millis(100);
const TOLERATED_REFUSAL_BURST_COUNT: u32 = 50;
/// Bound on the bitmap of a request; chunks beyond it count as not received.
const MAX_BITMAP_BYTES: usize = 2048;

#[derive(Debug, Default)]
struct PendingRequest {
    stripes: u32,
    received: Vec<u8>,
}

#[derive(Debug, Default)]
pub struct Uploads {
    pending: BTreeMap<(ObjectId, Peer), PendingRequest>,
    sent_stripes: BTreeMap<(ObjectId, Peer), u32>,
    repeat_limits: BTreeMap<Peer, RateLimit>,
    refusal_limits: BTreeMap<Peer, RateLimit>,
}

impl Uploads {
    pub(super) fn add_request(
        &mut self,
        object: ObjectId,
        peer: Peer,
        stripes: u32,
        received: Vec<u8>,
    ) {
        let request = self.pending.entry((object, peer)).or_default();
        request.stripes |= stripes & ALL_STRIPES;
        request.received = received[..received.len().min(MAX_BITMAP_BYTES)].to_vec();
    }

    pub(super) fn cancel_request(&mut self, context: &mut Context, object: ObjectId, peer: Peer) {
        self.pending.remove(&(object, peer));
        if self.sent_stripes.contains_key(&(object, peer)) {
            context.actions.push(Action::CancelChunks { to: peer, object });
        }
    }

    /// Returns the object of every unanswered request.
    pub fn iter_requested(&self) -> impl Iterator<Item = ObjectId> {
        self.pending.keys().map(|(object, _)| *object)
    }

    /// Answers every request for which `get_releasable` returns the blob. Repeated requests, and
    /// those that `is_expected` rejects, are rate-limited. Returns the peers that flood requests.
    pub fn serve<'a>(
        &mut self,
        context: &mut Context,
        get_releasable: impl Fn(ObjectId) -> Option<&'a Blob>,
        is_expected: impl Fn(ObjectId, Peer) -> bool,
    ) -> Vec<Peer> {
        let mut flooders = Vec::new();
        self.pending.retain(|&(object, peer), request| {
            let Some(blob) = get_releasable(object) else { return true };
            let sent_stripes = self.sent_stripes.get(&(object, peer)).copied();
            let limited_stripes =
                if is_expected(object, peer) { sent_stripes.unwrap_or(0) } else { ALL_STRIPES };
            let repeat_count = (limited_stripes & request.stripes).count_ones();
            // A request without stripes is for the manifest alone.
            if repeat_count > 0 || request.stripes == 0 && sent_stripes.is_some() {
                let limit = self.repeat_limits.entry(peer).or_default();
                let cost = REPEAT_INTERVAL * repeat_count.max(1) / STRIPE_COUNT as u32;
                if !limit.try_consume(context.now, cost, REPEAT_INTERVAL * REPEAT_BURST_COUNT) {
                    context.send(peer, Message::Refusal { object });
                    let limit = self.refusal_limits.entry(peer).or_default();
                    let burst = TOLERATED_REFUSAL_INTERVAL * TOLERATED_REFUSAL_BURST_COUNT;
                    if !limit.try_consume(context.now, TOLERATED_REFUSAL_INTERVAL, burst) {
                        flooders.push(peer);
                    }
                    return false;
                }
            }
            self.sent_stripes.insert((object, peer), sent_stripes.unwrap_or(0) | request.stripes);
            context.send(peer, Message::Manifest { object, manifest: blob.get_manifest() });
            for (index, chunk) in blob.chunks.iter().enumerate() {
                let byte = request.received.get(index / 8).unwrap_or(&0);
                if request.stripes >> (index % STRIPE_COUNT) & 1 == 1
                    && byte >> (index % 8) & 1 == 0
                {
                    let (index, chunk) = (index as u32, chunk.clone());
                    context.send(peer, Message::Chunk { object, index, chunk });
                }
            }
            false
        });
        flooders
    }

    /// Forgets the requests for batches up to `batch` whose object `is_retained` rejects.
    pub fn prune(&mut self, batch: BatchNumber, is_retained: impl Fn(ObjectId) -> bool) {
        let is_kept = |object: ObjectId| object.batch > batch || is_retained(object);
        self.pending.retain(|&(object, _), _| is_kept(object));
        self.sent_stripes.retain(|&(object, _), _| is_kept(object));
    }
}
