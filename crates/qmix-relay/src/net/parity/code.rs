//! The Reed-Solomon code of a block of datagrams. A shard is a datagram's length, its bytes and padding.

use std::cell::Cell;

use bytes::Bytes;
use reed_solomon_simd::engine::{
    DefaultEngine, Engine, GF_MODULUS, GF_ORDER, GfElement, ShardsRefMut, tables,
};
use reed_solomon_simd::rate::{
    DecoderWork, EncoderWork, HighRateDecoder, HighRateEncoder, RateDecoder, RateEncoder,
};

use super::frame::{LENGTH_BYTES, ParityPosition};

thread_local! {
    // The connections of a thread share the memory for their computations.
    static ENCODER_WORK: Cell<Option<EncoderWork>> = const { Cell::new(None) };
    static DECODER_WORK: Cell<Option<DecoderWork>> = const { Cell::new(None) };
}

/// The library's engine evaluates the erasure locator at all 65,536 points, which takes four times as long as
/// the rest of a block's decoding. This one evaluates it only at the points of the block.
struct BlockEngine(DefaultEngine);

impl Engine for BlockEngine {
    fn fft(&self, data: &mut ShardsRefMut, start: usize, size: usize, used: usize, skew: usize) {
        self.0.fft(data, start, size, used, skew);
    }

    fn ifft(&self, data: &mut ShardsRefMut, start: usize, size: usize, used: usize, skew: usize) {
        self.0.ifft(data, start, size, used, skew);
    }

    fn mul(&self, blocks: &mut [[u8; 64]], logarithm: GfElement) {
        self.0.mul(blocks, logarithm);
    }

    /// Replaces the flag of each point by the logarithm of the product of its differences from the other
    /// erased points. The high-rate decoder erases and reads none from `point_count` on.
    fn eval_poly(erasures: &mut [GfElement; GF_ORDER], point_count: usize) {
        let logarithms = &tables::get_exp_log().log;
        let erased_points = Vec::from_iter((0..point_count).filter(|&point| erasures[point] != 0));
        for (point, value) in erasures[..point_count].iter_mut().enumerate() {
            let others = erased_points.iter().filter(|&&other| other != point);
            let sum: u32 = others.map(|other| u32::from(logarithms[point ^ other])).sum();
            *value = (sum % u32::from(GF_MODULUS)) as GfElement;
        }
    }
}

pub fn count_shard_bytes(datagram_bytes: usize) -> usize {
    (LENGTH_BYTES + datagram_bytes).next_multiple_of(2)
}

fn write_shard<'shard>(
    datagram: &[u8],
    shard_bytes: usize,
    shard: &'shard mut Vec<u8>,
) -> &'shard [u8] {
    shard.clear();
    shard.extend((datagram.len() as u16).to_le_bytes());
    shard.extend_from_slice(datagram);
    shard.resize(shard_bytes, 0);
    shard
}

/// The inverse of [`write_shard`]. The result keeps no padding allocated.
fn extract_datagram(shard: &[u8]) -> Option<Bytes> {
    let (length, rest) = shard.split_first_chunk()?;
    rest.get(..u16::from_le_bytes(*length).into()).map(Bytes::copy_from_slice)
}

/// Passes `parity_count` parity shards to `write_parity`. `shard_bytes` must be that of the longest of
/// `datagrams`, and both counts above 0.
pub fn encode_block<'block>(
    datagrams: impl ExactSizeIterator<Item = &'block [u8]>,
    parity_count: usize,
    shard_bytes: usize,
    write_parity: impl FnMut(&[u8]),
) {
    let (data_count, engine, work) = (datagrams.len(), DefaultEngine::new(), ENCODER_WORK.take());
    let mut encoder = HighRateEncoder::new(data_count, parity_count, shard_bytes, engine, work)
        .expect("the counts are above 0, and shard_bytes is even");
    let mut shard = Vec::new();
    for datagram in datagrams {
        (encoder.add_original_shard(write_shard(datagram, shard_bytes, &mut shard)))
            .expect("each of the data_count shards has shard_bytes");
    }
    encoder.encode().expect("all shards were added").recovery_iter().for_each(write_parity);
    ENCODER_WORK.set(Some(encoder.into_parts().1));
}

/// Returns the missing datagrams of a block, or `None` if the shards are too few or do not match. All
/// items have their index in the block's data or in its parity.
pub fn decode_block<'block>(
    ParityPosition { data_count, parity_count, .. }: ParityPosition,
    shard_bytes: usize,
    datagrams: impl Iterator<Item = (usize, &'block [u8])>,
    parity_shards: impl Iterator<Item = (usize, &'block [u8])>,
) -> Option<Vec<(usize, Bytes)>> {
    let (engine, work) = (BlockEngine(DefaultEngine::new()), DECODER_WORK.take());
    let mut decoder =
        HighRateDecoder::new(data_count.into(), parity_count.into(), shard_bytes, engine, work)
            .ok()?;
    let mut shard = Vec::new();
    for (index, datagram) in datagrams {
        decoder.add_original_shard(index, write_shard(datagram, shard_bytes, &mut shard)).ok()?;
    }
    for (index, shard) in parity_shards {
        decoder.add_recovery_shard(index, shard).ok()?;
    }
    let missing = (decoder.decode().ok()?.restored_original_iter())
        .filter_map(|(index, shard)| Some((index, extract_datagram(shard)?)))
        .collect();
    DECODER_WORK.set(Some(decoder.into_parts().1));
    Some(missing)
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::seq::index::sample;
    use rand::{Rng, SeedableRng};

    use super::super::{MAX_DATA_COUNT, MAX_PARITY_COUNT};
    use super::*;

    #[test]
    fn any_data_count_frames_give_a_block_of_any_shape() {
        let mut rng = StdRng::seed_from_u64(0);
        for data_count in 1..=MAX_DATA_COUNT {
            for parity_count in 1..=MAX_PARITY_COUNT {
                let datagrams = Vec::from_iter((0..data_count).map(|_| {
                    Bytes::from_iter((0..rng.random_range(0..=70)).map(|_| rng.random::<u8>()))
                }));
                let (mut frames, shard_bytes) = (datagrams.clone(), count_shard_bytes(70));
                encode_block(
                    datagrams.iter().map(|item| &item[..]),
                    parity_count,
                    shard_bytes,
                    |shard| frames.push(Bytes::copy_from_slice(shard)),
                );
                let received = sample(&mut rng, frames.len(), data_count).into_vec();
                let select_frames = |range: std::ops::Range<usize>| {
                    (0..)
                        .zip(&frames[range.clone()])
                        .map(|(index, frame)| (index, &frame[..]))
                        .filter(|(index, _)| received.contains(&(range.start + index)))
                        .collect::<Vec<_>>()
                        .into_iter()
                };
                let (data, parity) =
                    (select_frames(0..data_count), select_frames(data_count..frames.len()));
                let position = ParityPosition {
                    data_count: data_count as u8,
                    parity_count: parity_count as u8,
                    parity_index: 0,
                };
                let expected = (0..).zip(datagrams).filter(|(index, _)| !received.contains(index));
                assert_eq!(
                    decode_block(position, shard_bytes, data, parity),
                    Some(expected.collect())
                );
            }
        }
    }
}
