//! The member's own lane in one epoch: it cuts blocks, certifies them and answers the sources.

use std::collections::BTreeMap;
use std::mem;
use std::time::Duration;

use bytes::Bytes;
use qmix_crypto::{BlsSignature, Digest, MerkleTree, Signature, hash_packet};

use super::lane::{Lane, MAX_UNBATCHED_BLOCK_COUNT};
use crate::api::{LaneReceipt, ReceiptStatement, Refusal, RefusalReason, Response, SubmitResponse};
use crate::committee::{CertificateCollector, SignatureSet, Verified};
use crate::context::Context;
use crate::driver::{Action, RequestId};
use crate::entry::Message;
use crate::ids::{BatchNumber, MemberIndex, MemberSet, Time};
use crate::ledger::block::{BlockCertificate, LaneTip, MAX_BLOCK_PACKET_COUNT, VerifiedBlock};

/// Minimum time between two blocks, unless the second one is full. Each block costs every member
/// three fsyncs and about 5 ms of CPU time.
const BLOCK_INTERVAL: Duration = Duration::from_millis(400);
/// The gateway refuses new packets while one of its blocks has been uncertified for this long.
pub const STALL_TIMEOUT: Duration = Duration::from_secs(6);
/// A request is refused if its block has no receipt after this time.
const RECEIPT_TIMEOUT: Duration = Duration::from_secs(20);

/// The requests that wait for one block's receipt.
#[derive(Debug)]
struct WaitingBlock {
    statement: ReceiptStatement,
    tree: MerkleTree,
    /// The requests for each leaf of `tree`.
    requests: Vec<Vec<RequestId>>,
    shares: CertificateCollector<ReceiptStatement>,
    cut_at: Time,
}

#[derive(Debug, Default)]
pub struct Gateway {
    /// Packets that are not in a block yet. The hash order hides the order of arrival.
    queue: BTreeMap<Digest, (Bytes, Vec<RequestId>)>,
    queued_request_count: u64,
    /// The last block that was cut since the start.
    last_block: LaneTip,
    last_cut_at: Option<Time>,
    waiting_blocks: BTreeMap<u64, WaitingBlock>,
    /// Verified acknowledgements of the uncertified blocks.
    acknowledgements: BTreeMap<u64, SignatureSet>,
    pushed_heights: BTreeMap<MemberIndex, u64>,
}

pub fn respond_to_submit(context: &mut Context, id: RequestId, response: SubmitResponse) {
    context.actions.push(Action::Respond { id, response: Response::Submit(response) });
}

fn respond_to_all(context: &mut Context, ids: &[RequestId], response: &SubmitResponse) {
    ids.iter().for_each(|&id| respond_to_submit(context, id, response.clone()));
}

/// Adds the retry time that suits `reason`.
pub fn build_refusal(reason: RefusalReason) -> Refusal {
    let retry_after_ms = match reason {
        RefusalReason::WrongLength { .. } | RefusalReason::InvalidSignature => 0,
        RefusalReason::UnknownEpoch { .. } => 500,
        RefusalReason::NotReady | RefusalReason::Overloaded => 2_000,
        RefusalReason::NoQuorum { .. } => 5_000,
        RefusalReason::DiskLow { .. } | RefusalReason::Inactive => 60_000,
    };
    Refusal { reason, retry_after_ms }
}

impl Gateway {
    pub fn enqueue_packet(&mut self, id: RequestId, packet: Bytes, packet_hash: Digest) {
        self.queue.entry(packet_hash).or_insert((packet, Vec::new())).1.push(id);
        self.queued_request_count += 1;
    }

    /// Queues packets that no source waits for.
    pub fn enqueue_cover(&mut self, packets: Vec<Vec<u8>>) {
        let build_entry = |packet: Vec<u8>| (hash_packet(&packet), (packet.into(), Vec::new()));
        self.queue.extend(packets.into_iter().map(build_entry));
    }

    fn get_head(&self, lane: &Lane) -> LaneTip {
        lane.get_head().select_higher(self.last_block)
    }

    /// Returns the number of admitted packets that are not in a batch yet.
    pub fn count_unbatched_packets(&self, lane: &Lane) -> u64 {
        lane.count_unbatched_packets(self.get_head(lane)) + self.queued_request_count
    }

    /// Returns whether every packet that the gateway has taken is in a certified block.
    pub fn is_certified(&self, lane: &Lane) -> bool {
        self.queue.is_empty() && self.get_head(lane) == lane.get_certified_tip()
    }

    /// Returns whether the other members acknowledge too slowly for more packets.
    pub fn is_stalled(&self, now: Time, lane: &Lane) -> bool {
        let mut uncertified = self.waiting_blocks.range(lane.get_certified_tip().height + 1..);
        uncertified.next().is_some_and(|(_, block)| now.since(block.cut_at) > STALL_TIMEOUT)
            || self.get_head(lane).height >= lane.decided.height + MAX_UNBATCHED_BLOCK_COUNT
    }

    fn is_block_due(&self, context: &mut Context) -> bool {
        match self.queue.len() {
            0 => false,
            count if count >= get_block_capacity(context) => true,
            _ => self.last_cut_at.is_none_or(|time| context.is_due(time + BLOCK_INTERVAL)),
        }
    }

    /// Cuts the blocks that are due. A block is sent only once it is fsynced and logged, so a
    /// restart never produces a second block for a height that a peer has seen.
    pub fn cut_blocks(&mut self, context: &mut Context, lane: &mut Lane, after_batch: BatchNumber) {
        while self.is_block_due(context) {
            let (packets, requests): (Vec<_>, Vec<_>) =
                std::iter::from_fn(|| self.queue.pop_first())
                    .take(get_block_capacity(context))
                    .map(|(hash, (packet, ids))| ((hash, packet), ids))
                    .unzip();
            self.queued_request_count -= requests.iter().map(|ids| ids.len() as u64).sum::<u64>();
            let parent = self.get_head(lane);
            let (block, tree) =
                VerifiedBlock::build(lane.epoch, lane.owner, parent, after_batch, packets);
            let statement = block.header().to_receipt_statement();
            let (shares, cut_at) = (CertificateCollector::default(), context.now);
            let waiting_block = WaitingBlock { statement, tree, requests, shares, cut_at };
            self.last_block = block.header().to_tip();
            self.last_cut_at = Some(cut_at);
            self.waiting_blocks.insert(self.last_block.height, waiting_block);
            lane.insert_block(context, block);
        }
    }

    /// Sends each logged, uncertified block to the `members` that have not received it.
    pub fn push_blocks(&mut self, context: &mut Context, lane: &Lane, members: MemberSet) {
        for member in members.iter() {
            let pushed_height = self.pushed_heights.entry(member).or_default();
            let first_height = lane.get_certified_tip().height.max(*pushed_height) + 1;
            for height in lane.iter_held_heights(first_height..=lane.acknowledged.height) {
                let is_acknowledged = self
                    .acknowledgements
                    .get(&height)
                    .is_some_and(|set| set.0.contains_key(&member));
                if let Some(block) = lane.get_block(height).filter(|_| !is_acknowledged) {
                    context.send_to_member(member, Message::Block(block.clone()));
                }
                *pushed_height = height;
            }
        }
    }

    pub fn handle_acknowledgement(
        &mut self,
        context: &mut Context,
        lane: &mut Lane,
        from: MemberIndex,
        height: u64,
        signature: Signature,
    ) {
        let certified_height = lane.get_certified_tip().height;
        let is_awaited = height > certified_height && height <= lane.acknowledged.height;
        let Some(header) = lane.get_header(height).filter(|_| is_awaited) else { return };
        let signatures = self.acknowledgements.entry(height).or_default();
        if signatures.0.contains_key(&from) {
            return;
        }
        let Some(signature) = context.committee().verify(from, &header, &signature) else { return };
        signatures.insert(from, signature);
        if signatures.0.len() + 1 < context.committee().quorum_size() {
            return;
        }
        let mut signatures = mem::take(signatures);
        signatures.0.insert(context.own_index(), context.signer().sign(&header));
        self.acknowledgements = self.acknowledgements.split_off(&(height + 1));
        let certificate = BlockCertificate { header, signatures };
        let Some(certificate) = certificate.verify(context.committee()) else { return };
        lane.insert_certificate(context, certificate, true);
        (certified_height + 1..=height).for_each(|height| lane.request_receipt(height));
        if let Some(message) = build_receipt_request(lane, certified_height + 1) {
            context.broadcast(message);
        }
    }

    /// Answers the block's requests once 2f+1 members have signed its receipt.
    pub fn handle_receipt_share(
        &mut self,
        context: &mut Context,
        from: MemberIndex,
        height: u64,
        signature: BlsSignature,
    ) {
        let Some(block) = self.waiting_blocks.get_mut(&height) else { return };
        let statement = block.statement.clone();
        let certificate = block.shares.insert(context.committee(), from, statement, signature);
        let Some(certificate) = certificate.map(Verified::into_inner) else { return };
        for (index, ids) in block.requests.iter().enumerate() {
            let (certificate, path) = (certificate.clone(), block.tree.get_proof(index));
            respond_to_all(context, ids, &SubmitResponse::Saved(LaneReceipt { certificate, path }));
        }
        self.waiting_blocks.remove(&height);
    }

    /// Repeats the latest certificate, and schedules the uncertified blocks for `member` again.
    pub fn resend(&mut self, context: &mut Context, lane: &Lane, member: MemberIndex) {
        self.pushed_heights.remove(&member);
        let low_height = self.waiting_blocks.keys().next().copied().unwrap_or(u64::MAX);
        if let Some(message) = build_receipt_request(lane, low_height) {
            context.send_to_member(member, message);
        }
    }

    /// Refuses the requests that have waited for longer than the receipt timeout.
    pub fn expire_requests(&mut self, context: &mut Context, reason: Option<&RefusalReason>) {
        while let Some(entry) = self.waiting_blocks.first_entry()
            && context.is_due(entry.get().cut_at + RECEIPT_TIMEOUT)
        {
            let refusal = build_refusal(reason.cloned().unwrap_or(RefusalReason::Overloaded));
            let ids = entry.remove().requests.concat();
            respond_to_all(context, &ids, &SubmitResponse::Refused(refusal));
        }
    }

    /// Answers `EpochClosed` to every request that is not in a block up to `height`.
    pub fn close_above(&mut self, context: &mut Context, height: u64) {
        let blocks = self.waiting_blocks.split_off(&height.saturating_add(1)).into_values();
        let queued = mem::take(&mut self.queue).into_values().map(|(_, ids)| ids);
        for ids in blocks.flat_map(|block| block.requests).chain(queued) {
            respond_to_all(context, &ids, &SubmitResponse::EpochClosed);
        }
        self.queued_request_count = 0;
    }
}

/// Requests receipt shares for the lane's certificate and its ancestors from `low_height` on.
fn build_receipt_request(lane: &Lane, low_height: u64) -> Option<Message> {
    let certificate = lane.certificate.clone()?;
    let heights = (low_height..certificate.header.height).rev();
    let ancestors = heights.map_while(|height| lane.get_header(height)).collect();
    Some(Message::RequestReceipts { certificate, ancestors })
}

fn get_block_capacity(context: &Context) -> usize {
    context.committee().packet_size.scale_count(MAX_BLOCK_PACKET_COUNT)
}
