//! The latest frames of one connection, from which its lost datagrams are repaired.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;

use super::frame::{Header, extract_datagram, pad_shard};
use super::loss::LossReport;
use super::{MAX_BLOCK_BYTES, MAX_DATA_COUNT, MAX_PARITY_COUNT};
use crate::runtime::byte_rate_limit::ByteRateLimit;

pub const MAX_FRAME_COUNT: usize = 2 * (MAX_DATA_COUNT + MAX_PARITY_COUNT);
pub const MAX_STORED_BYTES: usize = 2 * MAX_BLOCK_BYTES;
/// All peers share the thread that decodes, so each has a limit on its bytes of blocks per second.
/// The lowest limit is a few percent of a core.
const MIN_DECODE_RATE: f64 = 32e6;
/// With the setup, a full block of 1,500-byte datagrams costs this multiple of its data.
const DECODE_COST_FACTOR: f64 = 3.0;
/// The decoder's setup costs as much as a block of this size.
const DECODE_SETUP_BYTES: usize = 256 << 10;
const DECODE_BURST: Duration = Duration::from_secs(2);

pub struct Window {
    first_sequence: u32,
    /// The shard of each frame from `first_sequence` to the latest one, unless it is missing.
    pub shards: VecDeque<Option<Bytes>>,
    stored_bytes: usize,
    decode_limit: ByteRateLimit,
    pub report: LossReport,
}

impl Window {
    /// Every block can be repaired while the peer sends up to `data_rate` bytes per second.
    pub fn new(data_rate: f64) -> Self {
        let decode_rate = MIN_DECODE_RATE.max(DECODE_COST_FACTOR * data_rate);
        Self {
            first_sequence: 0,
            shards: VecDeque::new(),
            stored_bytes: 0,
            decode_limit: ByteRateLimit::new(decode_rate, DECODE_BURST),
            report: LossReport::default(),
        }
    }

    /// Stores a frame whose header is authentic, and returns the datagrams that it repairs.
    pub fn insert_frame(&mut self, header: Header, shard: Bytes) -> Vec<Bytes> {
        let Some(index) = self.extend_to(header.sequence) else { return Vec::new() };
        let shard_bytes = shard.len();
        self.store_shard(index, shard);
        let datagrams = self.repair_block(header, index, shard_bytes).unwrap_or_default();
        while self.shards.len() > MAX_FRAME_COUNT || self.stored_bytes > MAX_STORED_BYTES {
            self.stored_bytes -= self.shards.pop_front().flatten().map_or(0, |shard| shard.len());
            self.first_sequence = self.first_sequence.wrapping_add(1);
        }
        datagrams
    }

    /// Returns the index for the frame `sequence`, unless it is a duplicate or too old.
    fn extend_to(&mut self, sequence: u32) -> Option<usize> {
        let index = usize::try_from(sequence.wrapping_sub(self.first_sequence) as i32).ok()?;
        let Some(gap_length) = index.checked_sub(self.shards.len()) else {
            return self.shards[index].is_none().then_some(index);
        };
        self.report.lost_count = self.report.lost_count.saturating_add(gap_length as u64);
        self.report.burst_count += u64::from(gap_length > 0);
        if gap_length > MAX_FRAME_COUNT {
            (self.first_sequence, self.shards, self.stored_bytes) = (sequence, [None].into(), 0);
        } else {
            self.shards.resize(index + 1, None);
        }
        Some(self.shards.len() - 1)
    }

    fn store_shard(&mut self, index: usize, shard: Bytes) {
        self.stored_bytes += shard.len();
        self.shards[index] = Some(shard);
    }

    /// Decodes the block of the parity frame at `index`, if it lacks data and has enough frames.
    fn repair_block(
        &mut self,
        header: Header,
        index: usize,
        shard_bytes: usize,
    ) -> Option<Vec<Bytes>> {
        let [data_count, parity_count, parity_index] =
            [header.data_count, header.parity_count, header.parity_index].map(usize::from);
        if !(1..=MAX_DATA_COUNT).contains(&data_count)
            || !(parity_index + 1..=MAX_PARITY_COUNT).contains(&parity_count)
            || data_count * shard_bytes > MAX_BLOCK_BYTES
        {
            return None;
        }
        let data_start = index.checked_sub(data_count + parity_index)?;
        let parity_start = data_start + data_count;
        let list_shards = |range| {
            let shards = self.shards.range(range).enumerate();
            shards.filter_map(|(index, shard)| Some((index, shard.as_ref()?)))
        };
        let (data, parity) =
            (list_shards(data_start..parity_start), list_shards(parity_start..index + 1));
        let missing_count = data_count - data.clone().count();
        if !(1..=parity.clone().count()).contains(&missing_count) {
            return None;
        }
        let cost_bytes = DECODE_SETUP_BYTES + (data_count + parity_count) * shard_bytes;
        self.decode_limit.try_charge_bytes(cost_bytes).then_some(())?;
        let data = data.map(|(index, shard)| (index, pad_shard(shard, shard_bytes)));
        let restored = reed_solomon_simd::decode(data_count, parity_count, data, parity).ok()?;
        let mut datagrams = Vec::new();
        for (data_index, shard) in restored {
            let shard = Bytes::from(shard);
            datagrams.extend(extract_datagram(&shard));
            self.store_shard(data_start + data_index, shard);
        }
        self.report.repaired_bytes += datagrams.iter().map(Bytes::len).sum::<usize>() as u64;
        Some(datagrams)
    }
}
