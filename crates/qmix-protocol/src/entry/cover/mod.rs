//! Building, certifying and storing the cover blocks of the next batches.

mod packets;

use std::collections::{BTreeMap, BTreeSet};

use qmix_crypto::{Chunk, Digest, Signature};
use rand::Rng;

pub use packets::build_cover_packets;

pub use crate::ledger::cover::{CoverKey, CoverSlot, CoverStatement, RevealedCover};

use super::JobOutput;
use super::Message;
use super::record::{Key, Record};
use super::view::View;
use crate::blob::{Blob, BlobId};
use crate::certificate::BatchPosition;
use crate::committee::SignatureSet;
use crate::context::Context;
use crate::driver::{self, Action, Job, Work};
use crate::ids::{BatchNumber, MemberIndex, MemberSet};
use crate::ledger::entry::EpochStage;
use crate::transfer::ObjectId;
use crate::window::TooFarAhead;

/// Cover is certified for the open batch and for this many later ones.
const COVER_LOOKAHEAD: u64 = 2;
/// Cover blocks are buffered for this many batches more, without an acknowledgement.
const BUFFERED_BATCH_COUNT: u64 = 2;

#[derive(Debug)]
struct HeldCover {
    ciphertext: Chunk,
    is_stored: bool,
}

/// The first block that the owner offered for a slot of an undecided batch.
#[derive(Debug)]
struct Offer {
    digest: Digest,
    is_acknowledged: bool,
    /// Only the owner has the key, and uses the remaining fields.
    key: Option<CoverKey>,
    signatures: SignatureSet,
    pushed_members: MemberSet,
}

impl Offer {
    fn new(digest: Digest, key: Option<CoverKey>, is_acknowledged: bool) -> Self {
        let (signatures, pushed_members) = Default::default();
        Self { digest, is_acknowledged, key, signatures, pushed_members }
    }
}

#[derive(Debug)]
pub(super) struct Covers {
    packet_count: usize,
    ciphertext_length: usize,
    /// The member may have signed for earlier batches before it lost its disk.
    pub first_signing_batch: BatchNumber,
    offers: BTreeMap<CoverSlot, Offer>,
    blocks: BTreeMap<BlobId, HeldCover>,
    /// The blocks that a report names and `blocks` lacks.
    missing_blocks: BTreeSet<BlobId>,
    is_building: bool,
}

impl Covers {
    pub fn new(context: &Context, packet_length: usize, first_voting_batch: BatchNumber) -> Self {
        let fault_count = context.committee().fault_count();
        let packet_count = context.config.parameters.get_cover_packet_count(fault_count);
        let lookahead = if first_voting_batch.0 == 0 { 0 } else { COVER_LOOKAHEAD };
        Self {
            packet_count,
            ciphertext_length: CoverKey::get_ciphertext_length(packet_count * packet_length),
            first_signing_batch: BatchNumber(first_voting_batch.0 + lookahead),
            offers: BTreeMap::new(),
            blocks: BTreeMap::new(),
            missing_blocks: BTreeSet::new(),
            is_building: false,
        }
    }

    pub fn restore_offer(&mut self, slot: CoverSlot, digest: Digest, key: Option<CoverKey>) {
        self.offers.insert(slot, Offer::new(digest, key, true));
    }

    pub fn restore_block(&mut self, id: BlobId, ciphertext: Chunk) {
        self.blocks.insert(id, HeldCover { ciphertext, is_stored: true });
    }

    pub fn get_ciphertext(&self, id: BlobId) -> Option<&Chunk> {
        self.blocks.get(&id).map(|held| &held.ciphertext)
    }

    pub fn is_stored(&self, id: BlobId) -> bool {
        self.blocks.get(&id).is_some_and(|held| held.is_stored)
    }

    /// `id` must have the digest of `ciphertext`.
    fn insert_block(&mut self, context: &mut Context, id: BlobId, ciphertext: Chunk) {
        self.missing_blocks.remove(&id);
        self.blocks.entry(id).or_insert_with(|| {
            let blob = Blob { chunks: vec![ciphertext.clone()] };
            context.actions.push(Action::StoreBlob { id, blob });
            HeldCover { ciphertext, is_stored: false }
        });
    }

    /// Records that a valid report names the block of `statement`.
    pub fn require_block(&mut self, statement: &CoverStatement) {
        let id = statement.to_blob_id();
        if !self.blocks.contains_key(&id) {
            self.missing_blocks.insert(id);
        }
    }

    pub fn iter_missing(&self) -> impl Iterator<Item = ObjectId> {
        self.missing_blocks.iter().filter_map(|&id| match id {
            BlobId::Cover { batch, owner, digest } => {
                Some(ObjectId::Cover { batch, owner, digest })
            }
            _ => None,
        })
    }

    pub fn handle_fetched_block(
        &mut self,
        context: &mut Context,
        batch: BatchNumber,
        owner: MemberIndex,
        blob: &Blob,
    ) {
        if let [ciphertext] = blob.chunks.as_slice() {
            let id = BlobId::Cover { batch, owner, digest: ciphertext.digest() };
            if self.missing_blocks.contains(&id) {
                self.insert_block(context, id, ciphertext.clone());
            }
        }
    }

    pub fn handle_block_stored(&mut self, id: BlobId) {
        if let Some(held) = self.blocks.get_mut(&id) {
            held.is_stored = true;
        }
    }

    /// Keeps the first block of the right length for each slot near the `open` batch.
    pub fn handle_offer(
        &mut self,
        context: &mut Context,
        open: BatchPosition,
        slot: CoverSlot,
        ciphertext: Chunk,
        key: Option<CoverKey>,
    ) -> Result<(), TooFarAhead> {
        if slot.batch.0 > open.number.0 + COVER_LOOKAHEAD + BUFFERED_BATCH_COUNT
            || slot.epoch > open.epoch.next()
        {
            return Err(TooFarAhead);
        }
        if slot.batch >= open.number
            && slot.epoch >= open.epoch
            && ciphertext.bytes().len() == self.ciphertext_length
            && !self.offers.contains_key(&slot)
        {
            let digest = ciphertext.digest();
            self.offers.insert(slot, Offer::new(digest, key, false));
            self.insert_block(context, CoverStatement { slot, digest }.to_blob_id(), ciphertext);
        }
        Ok(())
    }

    pub fn handle_built_cover(
        &mut self,
        context: &mut Context,
        open: BatchPosition,
        slot: CoverSlot,
        key: CoverKey,
        ciphertext: Chunk,
    ) {
        self.is_building = false;
        self.handle_offer(context, open, slot, ciphertext, Some(key))
            .expect("the open batch never decreases, so a built slot is never ahead of the window");
    }

    pub fn handle_acknowledgement(
        &mut self,
        context: &Context,
        from: MemberIndex,
        slot: CoverSlot,
        signature: Signature,
    ) {
        if let Some(Offer { digest, signatures, .. }) = self.offers.get_mut(&slot)
            && !signatures.0.contains_key(&from)
            && let Some(signature) = context.committee().verify(
                from,
                &CoverStatement { slot, digest: *digest },
                &signature,
            )
        {
            signatures.insert(from, signature);
        }
    }

    /// Builds, acknowledges and pushes the cover blocks that are due.
    pub fn poll(
        &mut self,
        context: &mut Context,
        view: &View,
        open: BatchPosition,
        stage: EpochStage,
    ) {
        self.start_next_build(context, view, open, stage);
        let peers = view.reachable_members.intersection(context.other_members());
        let batches = self.first_signing_batch.0..=open.number.0 + COVER_LOOKAHEAD;
        for (&slot, offer) in &mut self.offers {
            let statement = CoverStatement { slot, digest: offer.digest };
            let held = self.blocks.get(&statement.to_blob_id());
            let Some(held) = held.filter(|held| held.is_stored) else { continue };
            if !batches.contains(&slot.batch.0) {
                continue;
            }
            if !offer.is_acknowledged {
                offer.is_acknowledged = true;
                Key::Cover(slot)
                    .put(context, &Record::Cover { digest: offer.digest, key: offer.key });
                if offer.key.is_none() {
                    send_acknowledgement(context, &statement);
                }
            }
            if offer.key.is_some() {
                for member in peers.difference(offer.pushed_members).iter() {
                    let (CoverSlot { epoch, batch, .. }, ciphertext) =
                        (slot, held.ciphertext.clone());
                    context.send_to_member(member, Message::Cover { epoch, batch, ciphertext });
                    offer.pushed_members.insert(member);
                }
            }
        }
    }

    /// The epoch of the last slot is a guess. If the guess is wrong, the block is never revealed.
    fn start_next_build(
        &mut self,
        context: &mut Context,
        view: &View,
        open: BatchPosition,
        mut stage: EpochStage,
    ) {
        let (mut epoch, owner) = (open.epoch, context.own_index());
        let mut slots = (0..=COVER_LOOKAHEAD).map(|offset| {
            let slot = CoverSlot { batch: BatchNumber(open.number.0 + offset), epoch, owner };
            epoch = if stage.is_last_batch() { epoch.next() } else { epoch };
            stage = stage.predict_next();
            slot
        });
        let is_missing = |slot: &CoverSlot| {
            slot.batch >= self.first_signing_batch && !self.offers.contains_key(slot)
        };
        let Some(slot) = slots.find(is_missing).filter(|_| !self.is_building) else { return };
        let Some(keys) = view.epoch_keys.get(&slot.epoch).cloned() else { return };
        // Sources may address every bucket of this version, and an older directory may lack some.
        if context.config.directory.version < keys.get_min_directory_version() {
            return;
        }
        self.is_building = true;
        let (key, seed) = (CoverKey(context.rng.random()), context.rng.random());
        let (committee, packet_count) = (context.committee().clone(), self.packet_count);
        let bucket_count = context.config.directory.bucket_count;
        let work = Work { wrapped_packet_count: packet_count, ..Work::default() };
        context.run_job(Job::URGENT, work, move |_| {
            let packets = build_cover_packets(
                &committee,
                slot.epoch,
                &keys,
                bucket_count,
                packet_count,
                seed,
            );
            driver::JobOutput::Entry(JobOutput::Cover {
                slot,
                key,
                ciphertext: key.encrypt(packets),
            })
        });
    }

    /// Returns the member's own cover for the `open` batch, if it is certified.
    pub fn reveal_cover(&self, context: &Context, open: BatchPosition) -> Option<RevealedCover> {
        let slot = CoverSlot { batch: open.number, epoch: open.epoch, owner: context.own_index() };
        let offer = self.offers.get(&slot).filter(|offer| offer.is_acknowledged)?;
        let other_count = context.committee().quorum_size() - 1;
        let key = offer.key.filter(|_| offer.signatures.0.len() >= other_count)?;
        let statement = CoverStatement { slot, digest: offer.digest };
        let others = offer.signatures.0.iter().map(|(&member, &signature)| (member, signature));
        let own = (slot.owner, context.signer().sign(&statement));
        let signatures = SignatureSet(others.take(other_count).chain([own]).collect());
        Some(RevealedCover { statement, signatures, key })
    }

    /// Repeats the blocks and acknowledgements that `member` may have missed.
    pub fn resend(&mut self, context: &mut Context, member: MemberIndex) {
        for (&slot, offer) in &mut self.offers {
            if !offer.signatures.0.contains_key(&member) {
                offer.pushed_members.remove(member);
            }
            let statement = CoverStatement { slot, digest: offer.digest };
            if slot.owner == member && offer.is_acknowledged {
                send_acknowledgement(context, &statement);
            }
        }
    }

    /// Deletes the offers below `open_batch`, and the blocks below it for which `is_decided` is
    /// false.
    pub fn prune(
        &mut self,
        context: &mut Context,
        open_batch: BatchNumber,
        is_decided: impl Fn(BlobId) -> bool,
    ) {
        for (slot, _) in self.offers.extract_if(.., |slot, _| slot.batch < open_batch) {
            Key::Cover(slot).delete(context);
        }
        let is_obsolete = |id: BlobId| {
            matches!(id, BlobId::Cover { batch, .. } if batch < open_batch) && !is_decided(id)
        };
        self.missing_blocks.retain(|&id| !is_obsolete(id));
        let ids = self.blocks.extract_if(.., |&id, _| is_obsolete(id)).map(|(id, _)| id);
        context.actions.extend(ids.map(Action::DeleteBlob));
    }
}

fn send_acknowledgement(context: &mut Context, statement: &CoverStatement) {
    let CoverSlot { epoch, batch, owner } = statement.slot;
    let signature = context.signer().sign(statement);
    context.send_to_member(owner, Message::AcknowledgeCover { epoch, batch, signature });
}
