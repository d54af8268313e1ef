//! Pending requests of peers.

use std::collections::BTreeMap;
use std::time::Duration;

use super::{ALL_STRIPES, Message, ObjectId, STRIPE_COUNT};
use crate::blob::Blob;
use crate::context::Context;
use crate::ids::{BatchNumber, Peer, Time};

/// Delay before a stripe is sent to one peer for the third time. It doubles with each repeat.
const REPEAT_DELAY: Duration = Duration::from_secs(1);
const MAX_REPEAT_DOUBLINGS: u32 = 4;
/// Bound on the bitmap of a request; chunks beyond it count as not received.
const MAX_BITMAP_BYTES: usize = 2048;

#[derive(Debug, Default)]
struct PendingRequest {
    stripes: u32,
    received: Vec<u8>,
}

#[derive(Debug, Default)]
struct SentStripes {
    stripes: u32,
    repeat_count: u32,
    next_repeat: Time,
}

#[derive(Debug, Default)]
pub struct Uploads {
    pending: BTreeMap<(ObjectId, Peer), PendingRequest>,
    sent: BTreeMap<(ObjectId, Peer), SentStripes>,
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

    pub(super) fn cancel_request(&mut self, object: ObjectId, peer: Peer) {
        self.pending.remove(&(object, peer));
    }

    /// Returns the object of every unanswered request.
    pub fn iter_requested(&self) -> impl Iterator<Item = ObjectId> {
        self.pending.keys().map(|(object, _)| *object)
    }

    /// Answers every request for which `get_releasable` returns the blob.
    pub fn serve<'a>(
        &mut self,
        context: &mut Context,
        get_releasable: impl Fn(ObjectId) -> Option<&'a Blob>,
    ) {
        self.pending.retain(|&(object, peer), request| {
            let Some(blob) = get_releasable(object) else { return true };
            let sent = self.sent.entry((object, peer)).or_default();
            if sent.stripes & request.stripes != 0 || request.stripes == 0 {
                if !context.is_due(sent.next_repeat) {
                    return true;
                }
                let factor = 1 << sent.repeat_count.min(MAX_REPEAT_DOUBLINGS);
                sent.next_repeat = context.now + REPEAT_DELAY * factor;
                sent.repeat_count += 1;
            }
            sent.stripes |= request.stripes;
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
    }

    /// Forgets the requests for batches up to `batch` whose object `is_retained` rejects.
    pub fn prune(&mut self, batch: BatchNumber, is_retained: impl Fn(ObjectId) -> bool) {
        let is_kept = |object: ObjectId| object.batch > batch || is_retained(object);
        self.pending.retain(|&(object, _), _| is_kept(object));
        self.sent.retain(|&(object, _), _| is_kept(object));
    }
}
