//! One member's copy of one lane: its blocks, its certified chain and what the member signed.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::ops::RangeInclusive;

use bytes::Bytes;
use qmix_crypto::packet::POSTED_PACKET_BYTES;
use qmix_crypto::{BlsSignature, Digest};
use rayon::prelude::*;

use crate::context::Context;
use crate::driver::{Action, Job, Work};
use crate::entry::record::{Key, Record};
use crate::ids::{BatchNumber, Epoch, MemberIndex};
use crate::job::EntryOutput;
use crate::ledger::block::{
    Block, BlockCertificate, BlockHeader, LaneTip, VerifiedBlock, VerifiedCertificate,
};
use crate::packet_format::PacketFormat;
use crate::transfer::ObjectId;

/// Cap on the blocks of one lane that are not in a batch yet.
pub const MAX_UNBATCHED_BLOCK_COUNT: u64 = 128;
/// A member buffers this multiple of the caps, because its decisions may lag the gateway's.
pub(super) const BUFFER_FACTOR: u64 = 2;

#[derive(Debug)]
struct HeldBlock {
    block: Block,
    digest: Digest,
    is_stored: bool,
}

#[derive(Debug)]
pub struct Lane {
    pub epoch: Epoch,
    pub owner: MemberIndex,
    pub packet_length: usize,
    /// The highest block that this member signed. It is durable.
    pub acknowledged: LaneTip,
    /// Every later report of the epoch covers this certificate. It is durable.
    pub certificate: Option<BlockCertificate>,
    /// The tip of `certificate`.
    certified: LaneTip,
    pub decided: LaneTip,
    /// Blocks up to this height are deleted.
    retired_height: u64,
    /// Every block up to this height is on the certified chain and fsynced, or retired.
    pub complete_height: u64,
    /// At most one block per height. It matches `headers` wherever that has an entry.
    blocks: BTreeMap<u64, HeldBlock>,
    /// Further stored blocks that a start found at the heights of `blocks`, by height and digest. A crash
    /// can undo the deletion of a block that another has replaced.
    forks: BTreeMap<(u64, Digest), HeldBlock>,
    /// Headers of certified blocks and their ancestors.
    headers: BTreeMap<u64, BlockHeader>,
    requested_receipts: BTreeSet<u64>,
    /// A gateway can have them repeated, so each is signed only once.
    signed_receipts: BTreeMap<u64, BlsSignature>,
    /// The highest height that a report named.
    pub reported_height: u64,
    /// The highest certificate that this member has reported or forwarded.
    pub announced_height: u64,
    /// Blocks from the owner that wait for the verification of their packets, by height.
    pub unverified_blocks: BTreeMap<u64, Block>,
    /// One job runs per lane, so a Byzantine member's invalid blocks occupy at most one.
    is_verifying: bool,
    /// Fetched blocks that the certified chain does not reach yet, by height and digest.
    fetched_blocks: BTreeMap<(u64, Digest), VerifiedBlock>,
}

impl Lane {
    pub fn new(epoch: Epoch, owner: MemberIndex) -> Self {
        Self {
            epoch,
            owner,
            packet_length: POSTED_PACKET_BYTES,
            acknowledged: LaneTip::default(),
            certificate: None,
            certified: LaneTip::default(),
            decided: LaneTip::default(),
            retired_height: 0,
            complete_height: 0,
            blocks: BTreeMap::new(),
            forks: BTreeMap::new(),
            headers: BTreeMap::new(),
            requested_receipts: BTreeSet::new(),
            signed_receipts: BTreeMap::new(),
            reported_height: 0,
            announced_height: 0,
            unverified_blocks: BTreeMap::new(),
            is_verifying: false,
            fetched_blocks: BTreeMap::new(),
        }
    }

    pub fn restore_record(&mut self, acknowledged: LaneTip, certificate: Option<BlockCertificate>) {
        self.acknowledged = acknowledged;
        self.certified = certificate.as_ref().map(|item| item.header.to_tip()).unwrap_or_default();
        self.certificate = certificate;
    }

    pub fn restore_block(&mut self, block: Block) {
        let (height, digest) = (block.header.height, block.header.compute_digest());
        self.hold_block(height, HeldBlock { block, digest, is_stored: true });
    }

    /// Makes `held` the block at `height`, and keeps any previous one as a fork.
    fn hold_block(&mut self, height: u64, held: HeldBlock) {
        let previous = self.blocks.insert(height, held);
        self.forks.extend(previous.map(|fork| ((height, fork.digest), fork)));
    }

    /// Makes the fork with `digest` the block at `height`, if there is one.
    fn select_fork(&mut self, height: u64, digest: Digest) {
        if let Some(fork) = self.forks.remove(&(height, digest)) {
            self.hold_block(height, fork);
        }
    }

    /// Selects the restored blocks that the member has acknowledged, unless the certificate contradicts them.
    pub fn restore_chain(&mut self, context: &mut Context) {
        let mut digest = self.acknowledged.digest;
        for height in (1..=self.acknowledged.height).rev() {
            self.select_fork(height, digest);
            let Some(block) = self.get_block(height) else { break };
            digest = block.header.parent;
        }
        if let Some(certificate) = &self.certificate {
            self.insert_certified_header(context, certificate.header);
        }
    }

    fn write_record(&self, context: &mut Context) {
        let (acknowledged, certificate) = (self.acknowledged, self.certificate.clone());
        Key::Lane(self.epoch, self.owner).put(context, &Record::Lane { acknowledged, certificate });
    }

    /// Returns the highest block that is decided or that this member's reports will cover.
    pub fn get_certified_tip(&self) -> LaneTip {
        self.decided.select_higher(self.certified)
    }

    /// Returns the block whose child this member may acknowledge next.
    pub fn get_head(&self) -> LaneTip {
        self.get_certified_tip().select_higher(self.acknowledged)
    }

    /// Returns the number of packets up to `tip` that are not in a batch yet.
    pub fn count_unbatched_packets(&self, tip: LaneTip) -> u64 {
        tip.total_packet_count.saturating_sub(self.decided.total_packet_count)
    }

    pub fn iter_held_heights(&self, range: RangeInclusive<u64>) -> impl Iterator<Item = u64> {
        let heights = self.blocks.range(range.start()..).map(|(&height, _)| height);
        heights.take_while(move |height| range.contains(height))
    }

    pub fn get_block(&self, height: u64) -> Option<&Block> {
        self.blocks.get(&height).map(|held| &held.block)
    }

    /// Returns the header at `height`, which is not necessarily certified.
    pub fn get_header(&self, height: u64) -> Option<BlockHeader> {
        self.headers.get(&height).or(self.get_block(height).map(|block| &block.header)).copied()
    }

    /// Returns the digest that the certified chain has at `height`, if it is known.
    pub fn get_certified_digest(&self, height: u64) -> Option<Digest> {
        let child = height.checked_add(1).and_then(|height| self.headers.get(&height));
        (child.map(|header| header.parent))
            .or_else(|| self.headers.get(&height).map(BlockHeader::compute_digest))
    }

    /// Returns whether `header` is known to be on the certified chain.
    pub fn is_certified(&self, header: &BlockHeader) -> bool {
        self.get_certified_digest(header.height) == Some(header.compute_digest())
    }

    /// Returns whether `header` is above the acknowledged blocks, or differs from the held one.
    pub fn is_foreign(&self, header: &BlockHeader) -> bool {
        header.height > self.acknowledged.height
            || self.get_block(header.height).is_some_and(|block| block.header != *header)
    }

    /// Returns whether the member has neither a block at `height` nor retired it.
    pub fn is_vacant(&self, height: u64) -> bool {
        height > self.retired_height && !self.blocks.contains_key(&height)
    }

    /// Returns whether `height` is close enough to the decided tip to be buffered.
    pub fn is_bufferable(&self, height: u64) -> bool {
        height <= self.decided.height + BUFFER_FACTOR * MAX_UNBATCHED_BLOCK_COUNT
    }

    /// Returns the number of packets in held blocks that are not known to be certified.
    pub fn count_uncertified_packets(&self) -> u64 {
        (self.blocks.range(self.complete_height + 1..))
            .filter(|(height, _)| !self.headers.contains_key(height))
            .map(|(_, held)| &held.block)
            .chain(self.unverified_blocks.values())
            .map(|block| block.count_packets(self.packet_length))
            .sum()
    }

    pub fn start_verification(&mut self, context: &mut Context, format: PacketFormat) {
        if self.is_verifying || self.unverified_blocks.is_empty() {
            return;
        }
        self.is_verifying = true;
        let blocks = Vec::from_iter(mem::take(&mut self.unverified_blocks).into_values());
        let byte_count = blocks.iter().map(|block| block.packets.bytes().len()).sum();
        let verified_packet_count = byte_count / self.packet_length;
        let work = Work { verified_packet_count, byte_count, ..Work::default() };
        let (config, epoch, lane) = (context.config.clone(), self.epoch, self.owner);
        context.run_job(Job::URGENT, work, move |_| {
            let results = blocks.into_par_iter().map(|block| block.verify_packets(&config, format));
            EntryOutput::Verified { epoch, lane, blocks: results.collect() }.into()
        });
    }

    pub fn handle_verified(&mut self, context: &mut Context, blocks: Vec<Option<VerifiedBlock>>) {
        self.is_verifying = false;
        for block in blocks {
            match block {
                Some(block) if self.is_vacant(block.header().height) => {
                    self.insert_block(context, block);
                }
                Some(_) => {}
                None => {
                    context.report_misbehavior(self.owner, "it sent a block with an invalid packet")
                }
            }
        }
    }

    /// Stores a block at a vacant height, unless the chain contradicts it.
    pub fn insert_block(&mut self, context: &mut Context, block: VerifiedBlock) {
        let block = block.into_inner();
        let (header, digest) = (block.header, block.header.compute_digest());
        let certified_digest = self.get_certified_digest(header.height);
        if certified_digest.is_some_and(|expected| expected != digest) {
            return;
        }
        context.actions.push(Action::StoreBlob { id: header.to_blob_id(), blob: block.to_blob() });
        self.blocks.insert(header.height, HeldBlock { block, digest, is_stored: false });
        if certified_digest.is_some() {
            self.insert_certified_header(context, header);
        }
    }

    pub fn handle_block_stored(&mut self, height: u64, digest: Digest) {
        if let Some(held) = self.blocks.get_mut(&height).filter(|held| held.digest == digest) {
            held.is_stored = true;
        }
        self.advance_complete_height();
    }

    /// Adds `header` and every held ancestor to the chain, and deletes the blocks that conflict.
    pub fn insert_certified_header(&mut self, context: &mut Context, mut header: BlockHeader) {
        self.delete_conflicting_block(context, header.height, header.compute_digest());
        while header.height > self.retired_height && !self.headers.contains_key(&header.height) {
            self.headers.insert(header.height, header);
            self.delete_conflicting_block(context, header.height - 1, header.parent);
            let Some(parent) = self.get_block(header.height - 1) else { break };
            header = parent.header;
        }
        self.advance_complete_height();
    }

    /// Adds those of `headers` that the chain's hashes confirm, in the given order.
    pub fn insert_ancestors(&mut self, context: &mut Context, headers: &[BlockHeader]) {
        for header in headers {
            if !self.headers.contains_key(&header.height) && self.is_certified(header) {
                self.insert_certified_header(context, *header);
            }
        }
    }

    fn delete_conflicting_block(&mut self, context: &mut Context, height: u64, digest: Digest) {
        self.select_fork(height, digest);
        if let Some(held) = self.blocks.get(&height).filter(|held| held.digest != digest) {
            context.actions.push(Action::DeleteBlob(held.block.header.to_blob_id()));
            self.blocks.remove(&height);
        }
    }

    fn advance_complete_height(&mut self) {
        while self.headers.contains_key(&(self.complete_height + 1))
            && self.blocks.get(&(self.complete_height + 1)).is_some_and(|held| held.is_stored)
        {
            self.complete_height += 1;
        }
    }

    /// Adds a certificate to the chain. With `is_reportable`, later reports cover it.
    pub fn insert_certificate(
        &mut self,
        context: &mut Context,
        certificate: VerifiedCertificate,
        is_reportable: bool,
    ) {
        self.insert_certified_header(context, certificate.header);
        if is_reportable && certificate.header.height > self.get_certified_tip().height {
            self.restore_record(self.acknowledged, Some(BlockCertificate::clone(&certificate)));
            self.write_record(context);
        }
    }

    /// Returns the lane's certificate for a broadcast, if it is in no batch and above `height`.
    pub fn announce_certificate(&mut self, height: u64) -> Option<BlockCertificate> {
        self.announced_height = self.certified.height;
        self.certificate
            .as_ref()
            .filter(|_| self.certified.height > height.max(self.decided.height))
            .cloned()
    }

    /// Logs and returns the fsynced child of the head, if it is well-formed, excludes no batch
    /// after `last_frozen_batch`, is at most `max_block_count` above the decided tip, and `try_admit`
    /// accepts its number of packets.
    pub fn acknowledge_next_block(
        &mut self,
        context: &mut Context,
        last_frozen_batch: BatchNumber,
        max_block_count: u64,
        try_admit: impl FnOnce(u64) -> bool,
    ) -> Option<BlockHeader> {
        let head = self.get_head();
        let held = self.blocks.get(&(head.height + 1)).filter(|held| held.is_stored)?;
        let header = held.block.header;
        let packet_count = held.block.count_packets(self.packet_length);
        let is_child = header.parent == head.digest
            && header.total_packet_count == head.total_packet_count + packet_count;
        let is_within_cap = header.height <= self.decided.height + max_block_count;
        let is_due = header.after_batch <= last_frozen_batch;
        (is_child && is_within_cap && is_due && try_admit(packet_count)).then(|| {
            self.acknowledged = header.to_tip();
            self.write_record(context);
            header
        })
    }

    /// Returns the headers above the certified tip that this member has acknowledged.
    pub fn list_acknowledged_headers(&self) -> Vec<BlockHeader> {
        let mut expected_digest = self.acknowledged.digest;
        let heights = (self.get_certified_tip().height + 1..=self.acknowledged.height).rev();
        let headers = heights.map_while(|height| {
            let held = self.blocks.get(&height).filter(|held| held.digest == expected_digest)?;
            expected_digest = held.block.header.parent;
            Some(held.block.header)
        });
        headers.collect()
    }

    /// Schedules one receipt share for the certified block at `height`.
    pub fn request_receipt(&mut self, height: u64) {
        if self.headers.contains_key(&height) && !self.signed_receipts.contains_key(&height) {
            self.requested_receipts.insert(height);
        }
    }

    /// Schedules the receipt shares again that may have been lost.
    pub fn repeat_receipts(&mut self) {
        self.requested_receipts.extend(self.signed_receipts.keys());
    }

    /// Returns the next height up to `max_height` for which the gateway awaits a receipt share, and
    /// that share.
    pub fn pop_receipt_share(
        &mut self,
        context: &Context,
        max_height: u64,
    ) -> Option<(u64, BlsSignature)> {
        let height = *self.requested_receipts.first().filter(|&&height| height <= max_height)?;
        self.requested_receipts.remove(&height);
        let statement = self.headers.get(&height)?.to_receipt_statement();
        let sign = || context.signer().sign_bls(&statement);
        Some((height, *self.signed_receipts.entry(height).or_insert_with(sign)))
    }

    /// Iterates over the reported heights whose certified block the member lacks. A held block that
    /// the chain does not reach may be a fork, and counts as missing, which saves a round trip.
    pub fn iter_missing(&self) -> impl Iterator<Item = ObjectId> {
        (self.complete_height + 1..=self.reported_height.max(self.decided.height))
            .filter(|height| !self.headers.contains_key(height) || self.is_vacant(*height))
            .map(|height| ObjectId::Block { epoch: self.epoch, lane: self.owner, height })
    }

    pub fn handle_fetched_block(&mut self, context: &mut Context, block: Block) {
        let key = (block.header.height, block.header.compute_digest());
        self.fetched_blocks.extend(block.verify(self.packet_length).map(|block| (key, block)));
        self.adopt_fetched_blocks(context);
    }

    /// Stores the fetched blocks that the certified chain confirms, and drops those it contradicts.
    pub fn adopt_fetched_blocks(&mut self, context: &mut Context) {
        for ((height, digest), block) in mem::take(&mut self.fetched_blocks).into_iter().rev() {
            match self.get_certified_digest(height) {
                Some(_) if self.is_vacant(height) => self.insert_block(context, block),
                None if height > self.complete_height => {
                    self.fetched_blocks.insert((height, digest), block);
                }
                _ => {}
            }
        }
    }

    /// Iterates over the packets of the blocks above `low_height`, up to `high_height`.
    pub fn iter_packets(&self, low_height: u64, high_height: u64) -> impl Iterator<Item = Bytes> {
        let blocks = (low_height + 1..=high_height).filter_map(|height| self.get_block(height));
        blocks.map(|block| block.packets.bytes().clone())
    }

    /// Deletes the blocks up to the decided `tip`.
    pub fn retire_through(&mut self, context: &mut Context, tip: LaneTip) {
        self.decided = self.decided.select_higher(tip);
        let height = tip.height;
        let retained_blocks = self.blocks.split_off(&(height + 1));
        delete_blocks(context, mem::replace(&mut self.blocks, retained_blocks));
        delete_blocks(context, self.forks.extract_if(.., |key, _| key.0 <= height));
        self.headers = self.headers.split_off(&(height + 1));
        self.requested_receipts = self.requested_receipts.split_off(&(height + 1));
        self.signed_receipts = self.signed_receipts.split_off(&(height + 1));
        self.retired_height = self.retired_height.max(height);
        self.complete_height = self.complete_height.max(height);
        self.advance_complete_height();
    }

    pub fn delete_blocks_above_head(&mut self, context: &mut Context) {
        let height = self.get_head().height;
        delete_blocks(context, self.blocks.split_off(&(height + 1)));
        delete_blocks(context, self.forks.extract_if(.., |key, _| key.0 > height));
    }

    /// Deletes all blocks and the record.
    pub fn delete(self, context: &mut Context) {
        Key::Lane(self.epoch, self.owner).delete(context);
        delete_blocks(context, self.blocks);
        delete_blocks(context, self.forks);
    }
}

fn delete_blocks<K>(context: &mut Context, blocks: impl IntoIterator<Item = (K, HeldBlock)>) {
    let ids = blocks.into_iter().map(|(_, held)| held.block.header.to_blob_id());
    context.actions.extend(ids.map(Action::DeleteBlob));
}
