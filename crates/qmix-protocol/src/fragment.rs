//! The erasure code: each member has one shard of a chunk, and any k shards give the chunk.
//!
//! It is a Reed-Solomon code over GF(2^16). The shard of member i is a polynomial of degree k-1 at
//! point i, and those of the first k members are the chunk itself. So one interpolation both encodes
//! and decodes, and computes only the shards that are needed. In a direct join, one member's shard is
//! the whole chunk.

use bytes::Bytes;
use qmix_crypto::{Chunk, LayerLayout, get_min_task_length};
use rayon::prelude::*;
use reed_solomon_simd::engine::{DefaultEngine, Engine, GF_MODULUS, GfElement, tables, utils};

use crate::blob::Blob;
use crate::ids::{MemberIndex, MemberSet};
use crate::join::Join;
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
    /// The member whose shard is the chunk itself. It is not one of those k.
    pub direct_sender: Option<MemberIndex>,
}

impl ErasureCode {
    /// Returns the code of every object but a step. f+1 honest members have such an object.
    pub fn new(layout: LayerLayout) -> Self {
        Self { required_shard_count: layout.fault_count() + 1, direct_sender: None }
    }

    /// Returns the code of the packets after `step` layers, whose shards at most 2f holders push.
    pub fn for_step(layout: LayerLayout, step: usize) -> Self {
        let direct_sender = Join::new(layout, step).and_then(|join| join.direct_sender);
        Self { required_shard_count: layout.fault_count(), direct_sender }
    }

    pub fn for_object(layout: LayerLayout, object: ObjectId) -> Self {
        match object {
            ObjectId::Batch(_, Part::Step { step, .. }) => Self::for_step(layout, step.into()),
            _ => Self::new(layout),
        }
    }

    /// Returns how many shards of the length of `sender`'s give a chunk.
    pub fn get_required_count(self, sender: MemberIndex) -> usize {
        if self.direct_sender == Some(sender) { 1 } else { self.required_shard_count }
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
        let chunk_length = blob.chunks.first().map_or(0, |chunk| chunk.bytes().len());
        let chunks = blob.chunks.par_iter().with_min_len(get_min_task_length(chunk_length));
        let shards = chunks.map(|chunk| encode_shard(code, chunk.bytes(), sender)).collect();
        Self { header: Header(blob.chunks.iter().map(ChunkSummary::from).collect()), shards }
    }
}

impl FromIterator<(ChunkSummary, Bytes)> for Fragment {
    fn from_iter<Chunks: IntoIterator<Item = (ChunkSummary, Bytes)>>(chunks: Chunks) -> Self {
        let (summaries, shards): (Vec<_>, _) = chunks.into_iter().unzip();
        Self { header: Header(summaries.into()), shards }
    }
}

/// Returns the part of `sender`'s fragment for one `chunk`, with which it shares no memory.
pub fn encode_chunk(code: ErasureCode, chunk: &[u8], sender: MemberIndex) -> (ChunkSummary, Bytes) {
    let summary = ChunkSummary { length: chunk.len() as u32, digest: Chunk::compute_digest(chunk) };
    (summary, encode_shard(code, chunk, sender))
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
    let own_point = points.iter().find(|(index, _)| *index == target);
    let (start, &(_, first_shard)) = (output.len(), own_point.unwrap_or(&points[0]));
    output.extend_from_slice(first_shard);
    output.resize(start + shard_length, 0);
    if own_point.is_some() {
        return;
    }
    // The coefficients sum to 1. So the result is the first shard plus multiples of the others'
    // differences from it, which saves a multiplication.
    let (engine, mut term) = (DefaultEngine::new(), [[0; SHARD_ALIGNMENT_BYTES]; TILE_BLOCK_COUNT]);
    let tiles = output[start..].as_chunks_mut().0.chunks_mut(TILE_BLOCK_COUNT);
    for (offset, sum) in (0..).step_by(size_of_val(&term)).zip(tiles) {
        let term: &mut [Block] = &mut term[..sum.len()];
        for &(index, shard) in &points[1..] {
            let [left, right] = [shard, first_shard].map(|item| &item[offset.min(item.len())..]);
            write_difference(left, right, term.as_flattened_mut());
            engine.mul(term, compute_coefficient(points, index, target));
            utils::xor(sum, term);
        }
    }
}

/// Fills `output` with the XOR of `left` and `right`, which both continue with zeros.
fn write_difference(left: &[u8], right: &[u8], output: &mut [u8]) {
    let [left, right] = [left, right].map(|bytes| &bytes[..bytes.len().min(output.len())]);
    let (shorter, longer) = if left.len() < right.len() { (left, right) } else { (right, left) };
    for ((byte, left), right) in output.iter_mut().zip(left).zip(right) {
        *byte = left ^ right;
    }
    output[shorter.len()..longer.len()].copy_from_slice(&longer[shorter.len()..]);
    output[longer.len()..].fill(0);
}

fn encode_shard(code: ErasureCode, chunk: &[u8], sender: MemberIndex) -> Bytes {
    if code.direct_sender == Some(sender) {
        return Bytes::copy_from_slice(chunk);
    }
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

/// Returns the chunk of `summary` if the direct sender's or k of `shards` are right, with the senders of
/// those that were found to be wrong. The senders must be distinct members.
pub fn decode_chunk(
    code: ErasureCode,
    summary: ChunkSummary,
    shards: &[(MemberIndex, Bytes)],
) -> Option<(Chunk, MemberSet)> {
    let chunk_length = summary.length as usize;
    let shard_length = get_shard_length(code, chunk_length);
    let mut suspects = MemberSet::EMPTY;
    if let Some((sender, shard)) = shards.iter().find(|item| Some(item.0) == code.direct_sender) {
        let chunk = Chunk::new(shard.clone());
        if ChunkSummary::from(&chunk) == summary {
            return Some((chunk, suspects));
        }
        suspects.insert(*sender);
    }
    let usable = shards.iter().filter(|(_, shard)| shard.len() == shard_length);
    let senders = MemberSet::from_iter(usable.map(|(sender, _)| *sender)).difference(suspects);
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
