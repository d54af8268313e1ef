//! The frames of one connection's latest blocks, from which its missing datagrams are repaired.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;

use super::code::decode_block;
use super::frame::ParityPosition;
use super::{FRAME_MEMORY_BYTES, MAX_BLOCK_BYTES, MAX_DATA_COUNT, MAX_PARITY_COUNT};
use crate::runtime::byte_rate_limit::ByteRateLimit;

pub const MAX_STORED_BYTES: usize = 4 << 20;
/// All peers share the thread that decodes, so each has a limit on its bytes of blocks per second.
/// The lowest limit is a few percent of a core.
const MIN_DECODE_RATE: f64 = 32e6;
/// With the setup, a full block of 1,500-byte datagrams costs this multiple of its data.
const DECODE_COST_FACTOR: f64 = 3.0;
/// The decoder's setup costs less than a block of this size.
const DECODE_SETUP_BYTES: usize = 256 << 10;
const DECODE_BURST: Duration = Duration::from_secs(2);

pub struct BlockStore {
    /// By sequence number.
    pub datagrams: BTreeMap<u64, Bytes>,
    /// By their block's first sequence number and their index.
    pub parity_shards: BTreeMap<(u64, u8), (ParityPosition, Bytes)>,
    stored_bytes: usize,
    decode_limit: ByteRateLimit,
}

impl BlockStore {
    /// Every block can be repaired while the peer sends up to `data_rate` bytes per second.
    pub fn new(data_rate: f64) -> Self {
        let decode_rate = MIN_DECODE_RATE.max(DECODE_COST_FACTOR * data_rate);
        Self {
            datagrams: BTreeMap::new(),
            parity_shards: BTreeMap::new(),
            stored_bytes: 0,
            decode_limit: ByteRateLimit::new(decode_rate, DECODE_BURST),
        }
    }

    pub fn insert_datagram(&mut self, sequence: u64, datagram: Bytes) {
        self.datagrams.entry(sequence).or_insert_with(|| {
            self.stored_bytes += FRAME_MEMORY_BYTES + datagram.len();
            datagram
        });
    }

    /// Ignores a shard whose `position` is invalid.
    pub fn insert_parity(&mut self, start: u64, position: ParityPosition, shard: &[u8]) {
        let ParityPosition { data_count, parity_count, parity_index } = position;
        if (1..=MAX_DATA_COUNT).contains(&data_count.into())
            && (usize::from(parity_index) + 1..=MAX_PARITY_COUNT).contains(&parity_count.into())
            && usize::from(data_count) * shard.len() <= MAX_BLOCK_BYTES
        {
            self.parity_shards.entry((start, parity_index)).or_insert_with(|| {
                self.stored_bytes += FRAME_MEMORY_BYTES + shard.len();
                (position, Bytes::copy_from_slice(shard))
            });
        }
    }

    /// Drops the frames that can repair nothing from `next_sequence` on, and the oldest ones beyond
    /// [`MAX_STORED_BYTES`].
    pub fn prune_frames(&mut self, next_sequence: u64) {
        let min_sequence = next_sequence.saturating_sub(MAX_DATA_COUNT as u64);
        loop {
            let is_excess =
                |sequence| sequence < min_sequence || self.stored_bytes > MAX_STORED_BYTES;
            let datagram = self.datagrams.first_entry().filter(|entry| is_excess(*entry.key()));
            let shard = self.parity_shards.first_entry().filter(|entry| is_excess(entry.key().0));
            let body = match (datagram, shard) {
                (Some(datagram), Some(shard)) if *datagram.key() < shard.key().0 => {
                    datagram.remove()
                }
                (_, Some(shard)) => shard.remove().1,
                (Some(datagram), None) => datagram.remove(),
                (None, None) => return,
            };
            self.stored_bytes -= FRAME_MEMORY_BYTES + body.len();
        }
    }

    /// Decodes the block that contains `sequence`, if it lacks data and has enough frames. Returns the
    /// datagrams that were missing.
    pub fn repair_block(&mut self, sequence: u64) -> Option<Vec<(u64, Bytes)>> {
        let (&(start, _), (position, shard)) =
            self.parity_shards.range(..=(sequence, u8::MAX)).next_back()?;
        let [data_count, parity_count] =
            [position.data_count, position.parity_count].map(usize::from);
        let (range, shard_bytes) = (start..start + data_count as u64, shard.len());
        range.contains(&sequence).then_some(())?;
        let data = self.datagrams.range(range);
        let parity = self.parity_shards.range((start, 0)..=(start, u8::MAX));
        let missing_count = data_count - data.clone().count();
        (1..=parity.clone().count()).contains(&missing_count).then_some(())?;
        let cost_bytes = DECODE_SETUP_BYTES + (data_count + parity_count) * shard_bytes;
        self.decode_limit.try_charge_bytes(cost_bytes).then_some(())?;
        let data = data.map(|(sequence, datagram)| ((sequence - start) as usize, &datagram[..]));
        let parity = parity.map(|(&(_, index), (_, shard))| (index.into(), &shard[..]));
        let missing = decode_block(*position, shard_bytes, data, parity)?.into_iter();
        let datagrams = Vec::from_iter(missing.map(|(index, item)| (start + index as u64, item)));
        for (sequence, datagram) in &datagrams {
            self.insert_datagram(*sequence, datagram.clone());
        }
        Some(datagrams)
    }
}
