//! The erasure code: each member has one shard of a chunk, and any f+1 shards give the chunk.

use std::borrow::Cow;
use std::cell::RefCell;
use std::collections::BTreeMap;

use bytes::Bytes;
use qmix_crypto::{Chunk, LayerLayout};
use rayon::prelude::*;
use reed_solomon_simd::ReedSolomonEncoder;
use reed_solomon_simd::engine::{DefaultEngine, Engine, GF_ORDER, GfElement, ShardsRefMut};
use reed_solomon_simd::rate::{DefaultRateDecoder, RateDecoder};

use crate::blob::Blob;
use crate::ids::{MemberIndex, MemberSet};
use crate::message::transfer::{ChunkSummary, Header};

/// The block size of the Reed-Solomon library.
const SHARD_ALIGNMENT_BYTES: usize = 64;
const CODE_INVARIANT: &str = "the shards have distinct indexes and one aligned length";

/// One member's shards of all chunks of a blob.
#[derive(Clone, derive_more::Debug)]
pub struct Fragment {
    pub header: Header,
    #[debug(skip)]
    pub shards: Vec<Bytes>,
}

impl Fragment {
    pub fn encode(blob: &Blob, layout: LayerLayout, sender: MemberIndex) -> Self {
        Self::encode_chunks(blob.chunks.par_iter().cloned(), layout, sender)
    }

    /// The fragment shares no memory with `chunks`, so each chunk is freed once it is encoded.
    pub fn encode_chunks(
        chunks: impl IndexedParallelIterator<Item = Chunk>,
        layout: LayerLayout,
        sender: MemberIndex,
    ) -> Self {
        let encode = |chunk: Chunk| {
            (ChunkSummary::from(&chunk), encode_shard(layout, chunk.bytes(), sender))
        };
        let (summaries, shards): (Vec<_>, _) = chunks.map(encode).unzip();
        Self { header: Header(summaries.into()), shards }
    }
}

/// Returns the numbers of original and of recovery shards.
fn count_shards(layout: LayerLayout) -> (usize, usize) {
    (layout.fault_count() + 1, 2 * layout.fault_count())
}

fn get_shard_length(layout: LayerLayout, chunk_length: usize) -> usize {
    chunk_length.div_ceil(count_shards(layout).0).max(1).next_multiple_of(SHARD_ALIGNMENT_BYTES)
}

fn encode_shard(layout: LayerLayout, chunk: &[u8], sender: MemberIndex) -> Bytes {
    let (original_count, recovery_count) = count_shards(layout);
    let length = get_shard_length(layout, chunk.len());
    let get_original = |index: usize| {
        let mut shard = Cow::from(chunk.chunks(length).nth(index).unwrap_or_default());
        if shard.len() < length {
            let mut padded = vec![0; length];
            padded[..shard.len()].copy_from_slice(&shard);
            shard = padded.into();
        }
        shard
    };
    let Some(recovery_index) = sender.index().checked_sub(original_count) else {
        return get_original(sender.index()).into_owned().into();
    };
    let mut encoder =
        ReedSolomonEncoder::new(original_count, recovery_count, length).expect(CODE_INVARIANT);
    for index in 0..original_count {
        encoder.add_original_shard(get_original(index)).expect(CODE_INVARIANT);
    }
    let result = encoder.encode().expect(CODE_INVARIANT);
    Bytes::copy_from_slice(result.recovery(recovery_index).expect("the sender is a member"))
}

/// One field element for each position of the code: 3f+1, rounded up to a power of two.
type PositionValues = [GfElement; 8];

thread_local! {
    /// The erasure locator of each erasure pattern, of which there are 35 for f = 2.
    static LOCATORS: RefCell<BTreeMap<(PositionValues, usize), PositionValues>> = RefCell::default();
}

/// Caches the erasure locator, which the library evaluates at all 65,536 points for each decoding.
struct CachingEngine(DefaultEngine);

impl Engine for CachingEngine {
    fn fft(&self, data: &mut ShardsRefMut, start: usize, size: usize, limit: usize, skew: usize) {
        self.0.fft(data, start, size, limit, skew);
    }

    fn ifft(&self, data: &mut ShardsRefMut, start: usize, size: usize, limit: usize, skew: usize) {
        self.0.ifft(data, start, size, limit, skew);
    }

    fn mul(&self, blocks: &mut [[u8; SHARD_ALIGNMENT_BYTES]], logarithm: GfElement) {
        self.0.mul(blocks, logarithm);
    }

    fn eval_poly(erasures: &mut [GfElement; GF_ORDER], position_count: usize) {
        let read_positions = |values: &[GfElement]| std::array::from_fn(|index| values[index]);
        let locator = LOCATORS.with_borrow_mut(|locators| {
            *locators.entry((read_positions(erasures), position_count)).or_insert_with(|| {
                DefaultEngine::eval_poly(erasures, position_count);
                read_positions(erasures)
            })
        });
        erasures[..locator.len()].copy_from_slice(&locator);
    }
}

/// Combines exactly f+1 `shards` of the right length.
fn combine_shards(
    layout: LayerLayout,
    chunk_length: usize,
    shards: &[&(MemberIndex, Bytes)],
) -> Chunk {
    let (original_count, recovery_count) = count_shards(layout);
    let length = get_shard_length(layout, chunk_length);
    let engine = CachingEngine(DefaultEngine::new());
    let mut decoder = DefaultRateDecoder::new(original_count, recovery_count, length, engine, None)
        .expect(CODE_INVARIANT);
    for (sender, shard) in shards {
        match sender.index().checked_sub(original_count) {
            None => decoder.add_original_shard(sender.index(), shard),
            Some(recovery_index) => decoder.add_recovery_shard(recovery_index, shard),
        }
        .expect(CODE_INVARIANT);
    }
    let result = decoder.decode().expect(CODE_INVARIANT);
    let mut bytes = Vec::with_capacity(original_count * length);
    for index in 0..original_count {
        let received = shards.iter().find(|(sender, _)| sender.index() == index);
        let original = received.map(|(_, shard)| &shard[..]).or(result.restored_original(index));
        bytes.extend_from_slice(original.expect("the decoder restores every missing shard"));
    }
    bytes.truncate(chunk_length);
    Chunk::new(bytes.into())
}

/// Returns the chunk of `summary` if f+1 of `shards` are right, with the senders of those that were
/// found to be wrong. The senders must be distinct members.
pub fn decode_chunk(
    layout: LayerLayout,
    summary: ChunkSummary,
    shards: &[(MemberIndex, Bytes)],
) -> Option<(Chunk, MemberSet)> {
    let chunk_length = summary.length as usize;
    let shard_length = get_shard_length(layout, chunk_length);
    let usable = shards.iter().filter(|(_, shard)| shard.len() == shard_length);
    let senders: MemberSet = usable.map(|(sender, _)| *sender).collect();
    let mut suspects = MemberSet::EMPTY;
    for subset in senders.iter_subsets().filter(|subset| subset.len() == count_shards(layout).0) {
        let select =
            |members: MemberSet| shards.iter().filter(move |(sender, _)| members.contains(*sender));
        let chunk = combine_shards(layout, chunk_length, &select(subset).collect::<Vec<_>>());
        if chunk.digest() == summary.digest {
            let wrong = select(suspects.difference(subset))
                .filter(|(sender, shard)| *shard != encode_shard(layout, chunk.bytes(), *sender));
            let liars = wrong.map(|(sender, _)| *sender).collect();
            return Some((chunk, liars));
        }
        suspects = suspects.union(subset);
    }
    None
}
