//! The erasure code: each member has one shard of a chunk, and any k shards give the chunk.
//!
//! It is a Reed-Solomon code over GF(2^16). The shard of member i is a polynomial of degree k-1 at
//! point i, and those of the first k members are the chunk itself. So one interpolation both encodes
//! and decodes, and computes only the shards that are needed.

use bytes::Bytes;
use qmix_crypto::{Chunk, LayerLayout};
use rayon::prelude::*;
use reed_solomon_simd::engine::{DefaultEngine, Engine, GF_MODULUS, GfElement, tables, utils};

use crate::blob::Blob;
use crate::ids::{MemberIndex, MemberSet};
use crate::message::transfer::{ChunkSummary, Header, ObjectId, Part};

/// The block size of the Reed-Solomon library.
const SHARD_ALIGNMENT_BYTES: usize = 64;
/// An interpolation takes this many blocks at a time, so that they stay in the L1 cache.
const TILE_BLOCK_COUNT: usize = 64;

type Block = [u8; SHARD_ALIGNMENT_BYTES];
/// A member's index and its shard, whose trailing zeros may be left out.
type Point<'a> = (usize, &'a [u8]);

#[derive(Clone, Copy, Debug)]
pub struct ErasureCode {
    /// The number k of shards that give a chunk.
    pub required_shard_count: usize,
}

impl ErasureCode {
    /// Returns the code of every object but a step. f+1 honest members have such an object.
    pub fn new(layout: LayerLayout) -> Self {
        Self { required_shard_count: layout.fault_count() + 1 }
    }

    /// Returns the code of the steps, whose shards only 2f holders push. See
    /// [`crate::committee::Committee::get_shard_senders`].
    pub fn for_steps(layout: LayerLayout) -> Self {
        Self { required_shard_count: layout.fault_count() }
    }

    pub fn for_object(layout: LayerLayout, object: ObjectId) -> Self {
        match object {
            ObjectId::Batch(_, Part::Step { .. }) => Self::for_steps(layout),
            _ => Self::new(layout),
        }
    }
}

/// One member's shards of all chunks of a blob.
#[derive(Clone, derive_more::Debug)]
pub struct Fragment {
    pub header: Header,
    #[debug(skip)]
    pub shards: Vec<Bytes>,
}

impl Fragment {
    pub fn encode(blob: &Blob, code: ErasureCode, sender: MemberIndex) -> Self {
        Self::encode_chunks(blob.chunks.par_iter().cloned(), code, sender)
    }

    /// The fragment shares no memory with `chunks`, so each chunk is freed once it is encoded.
    pub fn encode_chunks(
        chunks: impl IndexedParallelIterator<Item = Chunk>,
        code: ErasureCode,
        sender: MemberIndex,
    ) -> Self {
        let encode =
            |chunk: Chunk| (ChunkSummary::from(&chunk), encode_shard(code, chunk.bytes(), sender));
        let (summaries, shards): (Vec<_>, _) = chunks.map(encode).unzip();
        Self { header: Header(summaries.into()), shards }
    }
}

fn get_shard_length(code: ErasureCode, chunk_length: usize) -> usize {
    let length = chunk_length.div_ceil(code.required_shard_count);
    length.max(1).next_multiple_of(SHARD_ALIGNMENT_BYTES)
}

/// Returns the logarithm of the Lagrange coefficient of `index` at `target`, which is not in `points`.
fn compute_coefficient(points: &[Point], index: usize, target: usize) -> GfElement {
    let get_logarithm = |element: usize| i32::from(tables::get_exp_log().log[element]);
    let factors = (points.iter().filter(|&&(other, _)| other != index))
        .map(|(other, _)| get_logarithm(target ^ other) - get_logarithm(index ^ other));
    factors.sum::<i32>().rem_euclid(GF_MODULUS.into()) as GfElement
}

/// Appends the shard of member `target` to `output`, given k `points`.
fn append_shard(points: &[Point], target: usize, shard_length: usize, output: &mut Vec<u8>) {
    if let Some((_, shard)) = points.iter().find(|(index, _)| *index == target) {
        output.extend_from_slice(shard);
        return output.resize(output.len() + shard_length - shard.len(), 0);
    }
    const ZERO_TILE: [Block; TILE_BLOCK_COUNT] = [[0; _]; _];
    let (engine, mut term) = (DefaultEngine::new(), ZERO_TILE);
    for offset in (0..shard_length).step_by(size_of_val(&ZERO_TILE)) {
        let block_count = TILE_BLOCK_COUNT.min((shard_length - offset) / SHARD_ALIGNMENT_BYTES);
        let (sum, term) = (&mut { ZERO_TILE }[..block_count], &mut term[..block_count]);
        for &(index, shard) in points {
            let source = &shard[offset.min(shard.len())..];
            let length = source.len().min(size_of_val(term));
            let (bytes, padding) = term.as_flattened_mut().split_at_mut(length);
            bytes.copy_from_slice(&source[..length]);
            padding.fill(0);
            engine.mul(term, compute_coefficient(points, index, target));
            utils::xor(sum, term);
        }
        output.extend_from_slice(sum.as_flattened());
    }
}

fn encode_shard(code: ErasureCode, chunk: &[u8], sender: MemberIndex) -> Bytes {
    let shard_length = get_shard_length(code, chunk.len());
    let parts = chunk.chunks(shard_length).chain(std::iter::repeat(&[][..]));
    let points: Vec<_> = (0..code.required_shard_count).zip(parts).collect();
    let mut shard = Vec::with_capacity(shard_length);
    append_shard(&points, sender.index(), shard_length, &mut shard);
    shard.into()
}

/// Combines exactly k `shards` of the right length.
fn combine_shards<'a>(
    code: ErasureCode,
    chunk_length: usize,
    shards: impl Iterator<Item = &'a (MemberIndex, Bytes)>,
) -> Chunk {
    let shard_length = get_shard_length(code, chunk_length);
    let points: Vec<_> = shards.map(|(sender, shard)| (sender.index(), &shard[..])).collect();
    let mut bytes = Vec::with_capacity(points.len() * shard_length);
    (0..points.len()).for_each(|target| append_shard(&points, target, shard_length, &mut bytes));
    bytes.truncate(chunk_length);
    Chunk::new(bytes.into())
}

/// Returns the chunk of `summary` if k of `shards` are right, with the senders of those that were
/// found to be wrong. The senders must be distinct members.
pub fn decode_chunk(
    code: ErasureCode,
    summary: ChunkSummary,
    shards: &[(MemberIndex, Bytes)],
) -> Option<(Chunk, MemberSet)> {
    let chunk_length = summary.length as usize;
    let shard_length = get_shard_length(code, chunk_length);
    let usable = shards.iter().filter(|(_, shard)| shard.len() == shard_length);
    let senders: MemberSet = usable.map(|(sender, _)| *sender).collect();
    let mut suspects = MemberSet::EMPTY;
    for subset in senders.iter_subsets().filter(|subset| subset.len() == code.required_shard_count)
    {
        let select =
            |members: MemberSet| shards.iter().filter(move |(sender, _)| members.contains(*sender));
        let chunk = combine_shards(code, chunk_length, select(subset));
        if chunk.digest() == summary.digest {
            let wrong = select(suspects.difference(subset))
                .filter(|(sender, shard)| *shard != encode_shard(code, chunk.bytes(), *sender));
            let faulty_senders = wrong.map(|(sender, _)| *sender).collect();
            return Some((chunk, faulty_senders));
        }
        suspects = suspects.union(subset);
    }
    None
}
