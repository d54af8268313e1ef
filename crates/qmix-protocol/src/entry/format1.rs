//! Finishes the epochs of packet format 1 that a release before 0.3 left on disk.
//!
//! The group takes no tips for such an epoch, signs no receipts in it, and ends it at once. Derived
//! cover would fail at the first tag, so each batch needs `min_batch_size` honest packets of format 1.
//! A stored report names an encrypted block of them. For a new report, the member puts them into its
//! own lane once the batch is open, and reports when they are certified.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use qmix_crypto::format1::wrap_packets;
use qmix_crypto::{Chunk, seal_cover};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha20Rng;

use super::JobOutput;
use super::lanes::{BlockCertificate, Lanes};
use crate::api::EpochKeys;
use crate::blob::{Blob, BlobId};
use crate::certificate::BatchPosition;
use crate::context::Context;
use crate::driver::{Action, Job, Work};
use crate::ids::{BatchNumber, MemberIndex, Time};
use crate::ledger::cover::RevealedCover;
use crate::rate_limit::RateLimit;
use crate::transfer::ObjectId;

/// A lane may be this far ahead of its rate.
const MAX_LANE_BURST: Duration = Duration::from_secs(5);

/// The rate limit of each lane. Admission control does not apply, because it can close a lane until
/// a batch is decided, and no batch is decided without the lanes' cover.
#[derive(Debug, Default)]
pub(super) struct LaneLimits(BTreeMap<MemberIndex, RateLimit>);

impl LaneLimits {
    /// A lane gets its share of `admission_rate`, and at least one batch's cover per second.
    pub fn compute_packet_cost(context: &Context) -> Duration {
        let (config, committee) = (&context.config, context.committee());
        let cascade = config.directory.get_cascade(committee.cascade);
        let parameters = cascade.map_or(&config.parameters, |cascade| &cascade.parameters);
        let rate = parameters.admission_rate as usize / committee.quorum_size();
        Duration::from_secs(1) / rate.max(count_cover_packets(context)).max(1) as u32
    }

    /// Returns whether the member may acknowledge a block of `cost` now, and if so counts it.
    pub fn try_admit_block(&mut self, now: Time, lane: MemberIndex, cost: Duration) -> bool {
        self.0.entry(lane).or_default().try_consume(now, cost, MAX_LANE_BURST)
    }
}

/// The cover that the member puts into its own lane.
#[derive(Debug, Default)]
pub(super) struct LaneCover {
    /// The last batch for which the member has started to build cover.
    started_batch: BatchNumber,
    /// The last batch whose cover it has given to its gateway.
    queued_batch: BatchNumber,
}

impl LaneCover {
    /// Returns the certificates for the member's report once they include its cover for `open`.
    pub fn poll_certificates(
        &mut self,
        context: &mut Context,
        lanes: &mut Lanes,
        keys: &EpochKeys,
        open: BatchPosition,
    ) -> Option<Vec<BlockCertificate>> {
        if std::mem::replace(&mut self.started_batch, open.number) < open.number {
            start_build(context, keys, open);
        }
        let own_certificate = lanes.get_open_epoch().get_complete_own_certificate();
        let own_certificate = own_certificate.filter(|_| self.queued_batch == open.number)?.clone();
        // A frozen report may predate the cover, so `own_certificate` replaces its own lane's
        // entry.
        let mut certificates = lanes.report_certificates(open);
        certificates.retain(|item| item.header.lane != context.own_index());
        certificates.push(own_certificate);
        certificates.sort_by_key(|item| item.header.lane);
        Some(certificates)
    }

    /// `packets` must have been built while `open` was the open batch, so that no earlier batch can
    /// hold a copy of them.
    pub fn enqueue_packets(
        &mut self,
        context: &Context,
        lanes: &mut Lanes,
        open: BatchPosition,
        packets: Vec<Vec<u8>>,
    ) {
        self.queued_batch = open.number;
        lanes.get_or_create_epoch(context, open.epoch).gateway.enqueue_cover(packets);
    }
}

/// The f+1 honest reports of a batch together exceed `min_batch_size` by 5%.
fn count_cover_packets(context: &Context) -> usize {
    (context.config.parameters.min_batch_size as usize * 21)
        .div_ceil(20 * (context.committee().fault_count() + 1))
}

fn start_build(context: &mut Context, keys: &EpochKeys, open: BatchPosition) {
    let (committee, config) = (context.committee(), &context.config);
    let packet_count = count_cover_packets(context);
    let bucket_count = config.directory.bucket_count.max(1);
    let (seal_context, envelopes) =
        (committee.get_seal_context(open.epoch), keys.list_envelope_keys(committee));
    let mut rng = ChaCha20Rng::from_rng(&mut context.rng);
    context.run_job(Job::URGENT, Work::default(), move |_| {
        let build_entry = |_| {
            let bucket = rng.random_range(0..bucket_count);
            seal_cover(&mut rng, &seal_context, bucket)
        };
        let entries: Vec<_> = (0..packet_count).map(build_entry).collect();
        let packets = wrap_packets(&mut rng, &envelopes, &entries);
        JobOutput::LaneCover { batch: open.number, packets }.into()
    });
}

#[derive(Debug)]
struct HeldBlock {
    ciphertext: Chunk,
    is_stored: bool,
}

/// The encrypted cover blocks on disk, and those that stored reports name.
#[derive(Debug, Default)]
pub(super) struct CoverBlocks {
    blocks: BTreeMap<BlobId, HeldBlock>,
    missing_blocks: BTreeSet<BlobId>,
}

impl CoverBlocks {
    pub fn restore_block(&mut self, id: BlobId, ciphertext: Chunk) {
        self.blocks.insert(id, HeldBlock { ciphertext, is_stored: true });
    }

    pub fn get_blob(&self, id: BlobId) -> Option<Blob> {
        self.blocks.get(&id).map(|held| Blob { chunks: vec![held.ciphertext.clone()] })
    }

    /// Records that a valid report names `cover`.
    pub fn require_block(&mut self, cover: &RevealedCover) {
        if !self.blocks.contains_key(&cover.to_blob_id()) {
            self.missing_blocks.insert(cover.to_blob_id());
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

    pub fn handle_fetched_block(&mut self, context: &mut Context, id: BlobId, blob: Blob) {
        if let [ciphertext] = blob.chunks.as_slice()
            && matches!(id, BlobId::Cover { digest, .. } if digest == ciphertext.digest())
            && self.missing_blocks.remove(&id)
        {
            self.blocks.insert(id, HeldBlock { ciphertext: ciphertext.clone(), is_stored: false });
            context.actions.push(Action::StoreBlob { id, blob });
        }
    }

    pub fn handle_block_stored(&mut self, id: BlobId) {
        if let Some(held) = self.blocks.get_mut(&id) {
            held.is_stored = true;
        }
    }

    /// Returns the packets of `covers` once all blocks are fsynced. A block that does not decrypt
    /// counts as empty.
    pub fn decrypt_packets(&self, covers: &[RevealedCover]) -> Option<Vec<Bytes>> {
        let find_block = |cover: &RevealedCover| {
            self.blocks.get(&cover.to_blob_id()).filter(|held| held.is_stored)
        };
        let blocks: Vec<_> = covers.iter().map(find_block).collect::<Option<_>>()?;
        let pairs = covers.iter().zip(blocks);
        Some(pairs.filter_map(|(cover, held)| cover.decrypt_packets(&held.ciphertext)).collect())
    }

    /// Deletes the blocks of the batches below `next_batch`.
    pub fn delete_below(&mut self, context: &mut Context, next_batch: BatchNumber) {
        let is_obsolete = |id| matches!(id, BlobId::Cover { batch, .. } if batch < next_batch);
        self.missing_blocks.retain(|&id| !is_obsolete(id));
        let ids = self.blocks.extract_if(.., |&id, _| is_obsolete(id)).map(|(id, _)| id);
        context.actions.extend(ids.map(Action::DeleteBlob));
    }
}
