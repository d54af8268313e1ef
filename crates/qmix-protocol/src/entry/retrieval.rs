//! Finding the data that reports and decisions name but the member lacks, and serving it to peers.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::cover_block::RevealedCover;
use super::fetch::{Fetcher, MissingBlob};
use super::lane::{BUFFER_FACTOR, Lane, MAX_UNBATCHED_BLOCK_COUNT};
use super::message::Message;
use super::{BlockHeader, Entry};
use crate::blob::BlobId;
use crate::context::Context;
use crate::ids::{Epoch, MemberIndex, MemberSet, Time};
use crate::rate_limit::RateLimit;

/// Time between two searches for missing data.
const SEARCH_INTERVAL: Duration = Duration::from_millis(25);
/// Time for which the gateway's own copy of a reported, undecided block is awaited.
const PUSH_TIMEOUT: Duration = Duration::from_millis(1200);
const HEADER_RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// Upper bound on the headers in one message.
pub(super) const MAX_HEADER_COUNT: u64 = BUFFER_FACTOR * MAX_UNBATCHED_BLOCK_COUNT;
/// The rate at which one peer may fetch, and the duration of a burst at that rate.
const SERVED_BYTES_PER_SECOND: f64 = 40e6;
const SERVED_BURST: Duration = Duration::from_millis(500);
/// Every request counts as at least this many bytes.
const MIN_SERVED_BYTES: usize = 32 << 10;
/// A blob that a peer has fetched within `REPEAT_WINDOW` counts this many times.
const REPEAT_COST_FACTOR: usize = 16;
const REPEAT_WINDOW: Duration = Duration::from_secs(10);

#[derive(Debug, Default)]
pub(super) struct Retrieval {
    pub fetcher: Fetcher,
    next_search_at: Time,
    /// The highest requested height and the retry time, for each lane with unknown headers.
    header_requests: BTreeMap<(Epoch, MemberIndex), (u64, Time)>,
    served: BTreeMap<MemberIndex, RateLimit>,
    /// What was served before `repeat_window_end`.
    served_blobs: BTreeSet<(MemberIndex, BlobId)>,
    repeat_window_end: Time,
}

impl Retrieval {
    /// Returns whether `member` is below its rate limit, and if so charges it `byte_count`.
    fn try_charge(&mut self, now: Time, member: MemberIndex, byte_count: usize) -> bool {
        let seconds = byte_count.max(MIN_SERVED_BYTES) as f64 / SERVED_BYTES_PER_SECOND;
        self.served.entry(member).or_default().try_consume(
            now,
            Duration::from_secs_f64(seconds),
            SERVED_BURST,
        )
    }

    fn try_charge_blob(
        &mut self,
        now: Time,
        member: MemberIndex,
        id: BlobId,
        byte_count: usize,
    ) -> bool {
        if now >= self.repeat_window_end {
            self.repeat_window_end = now + REPEAT_WINDOW;
            self.served_blobs.clear();
        }
        let factor = if self.served_blobs.contains(&(member, id)) { REPEAT_COST_FACTOR } else { 1 };
        let is_available = self.try_charge(now, member, factor * byte_count);
        if is_available && byte_count > 0 {
            self.served_blobs.insert((member, id));
        }
        is_available
    }
}

/// Returns the height up to which the blocks of `lane` are fetched now.
fn update_fetch_height(context: &mut Context, lane: &mut Lane) -> u64 {
    if lane.reported_height <= lane.complete_height {
        lane.missing_since = None;
        return lane.decided.height;
    }
    let missing_since = *lane.missing_since.get_or_insert(context.now);
    if lane.is_withheld || context.is_due(missing_since + PUSH_TIMEOUT) {
        lane.reported_height.max(lane.decided.height)
    } else {
        lane.decided.height
    }
}

impl Entry {
    /// Iterates over the cover of the decided, unretired batches.
    pub(super) fn iter_decided_covers(&self) -> impl Iterator<Item = &RevealedCover> {
        self.batches.iter().flat_map(|batch| &batch.content.covers)
    }

    /// Requests the missing cover, headers and blocks from `peers`.
    pub(super) fn poll_retrieval(&mut self, context: &mut Context, peers: MemberSet) {
        let is_lane_incomplete =
            |lane: &Lane| lane.complete_height < lane.reported_height.max(lane.decided.height);
        let is_idle = self.batches.back().is_none_or(|batch| batch.is_popped)
            && !self.epochs.values().flat_map(|epoch| &epoch.lanes).any(is_lane_incomplete);
        if is_idle {
            let lanes = self.epochs.values_mut().flat_map(|epoch| &mut epoch.lanes);
            lanes.for_each(|lane| lane.missing_since = None);
            return;
        }
        if !context.is_due(self.retrieval.next_search_at) {
            return;
        }
        self.retrieval.next_search_at = context.now + SEARCH_INTERVAL;
        context.is_due(self.retrieval.next_search_at);

        // The owner is asked last, because it has failed to deliver the block once already.
        let mut missing: Vec<_> = (self.iter_decided_covers())
            .filter(|cover| self.covers.get_ciphertext(cover.statement.to_blob_id()).is_none())
            .map(|RevealedCover { statement, signatures, .. }| MissingBlob {
                id: statement.to_blob_id(),
                holders: (signatures.0.keys().copied())
                    .filter(|&member| member != statement.slot.owner)
                    .collect(),
            })
            .collect();
        let mut missing_blocks = Vec::new();
        let mut previous_requests = std::mem::take(&mut self.retrieval.header_requests);
        for lane in self.epochs.values_mut().flat_map(|epoch| &mut epoch.lanes) {
            let fetch_height = update_fetch_height(context, lane);
            let data = lane.find_missing_data(fetch_height);
            let holders = lane.signers.difference(MemberSet::of(lane.owner));
            let blobs = data.blocks.into_iter().map(|id| MissingBlob { id, holders });
            missing_blocks.extend(blobs.enumerate());

            let Some((low_height, high_height)) = data.header_range else { continue };
            let (epoch, lane) = (lane.epoch, lane.owner);
            let pending = (previous_requests.remove(&(epoch, lane)))
                .filter(|&(height, retry_at)| high_height == height && context.now < retry_at);
            let request = pending.unwrap_or_else(|| {
                context.broadcast(Message::FetchHeaders { epoch, lane, low_height, high_height });
                (high_height, context.now + HEADER_RETRY_INTERVAL)
            });
            self.retrieval.header_requests.insert((epoch, lane), request);
        }
        // Interleaves the lanes, so that the oldest batch completes first.
        missing_blocks.sort_by_key(|(index, _)| *index);
        missing.extend(missing_blocks.into_iter().map(|(_, blob)| blob));
        self.retrieval.fetcher.request_blobs(context, &missing, peers);
    }

    pub(super) fn serve_headers(
        &mut self,
        context: &mut Context,
        from: MemberIndex,
        (epoch, lane): (Epoch, MemberIndex),
        heights: std::ops::RangeInclusive<u64>,
    ) {
        if self.retrieval.try_charge(context.now, from, 0)
            && let Some(lane) = self.get_lane(epoch, lane)
        {
            let heights = heights.rev().take(MAX_HEADER_COUNT as usize);
            let headers: Vec<BlockHeader> = heights.filter_map(|h| lane.get_header(h)).collect();
            context.send_to_member(from, Message::Headers(headers));
        }
    }

    pub(super) fn serve_blob(&mut self, context: &mut Context, from: MemberIndex, id: BlobId) {
        let found = match id {
            BlobId::Block { epoch, lane, height, .. } => (self.get_lane(epoch, lane))
                .and_then(|lane| lane.get_block(height))
                .filter(|block| block.header.to_blob_id() == id)
                .map(|block| (block.packets.bytes().len(), Message::FetchedBlock(block.clone()))),
            BlobId::Cover { batch, owner, .. } => {
                self.covers.get_ciphertext(id).cloned().map(|ciphertext| {
                    (ciphertext.bytes().len(), Message::FetchedCover { batch, owner, ciphertext })
                })
            }
            _ => None,
        };
        let (byte_count, message) = found.unwrap_or((0, Message::NotFound(id)));
        if self.retrieval.try_charge_blob(context.now, from, id, byte_count) {
            context.send_to_member(from, message);
        }
    }
}
