//! Puts the datagrams of one connection in order, together with those that parity repairs.
//!
//! quinn drops a datagram that is over 128 packet numbers late, and its peer takes one that is only a
//! few late for lost. So the datagrams behind a gap wait here until it is filled or has expired.

use std::collections::{BTreeMap, VecDeque};
use std::time::Instant;

use bytes::Bytes;
use quinn::udp::RecvMeta;

use super::frame::{Frame, FrameKind, Header};
use super::gaps::GapTracker;
use super::repair::BlockStore;
use super::{FRAME_MEMORY_BYTES, MAX_DATA_COUNT};

/// Beyond this, gaps expire early. It covers 65 ms at 1 Gbit/s.
pub const MAX_WAITING_BYTES: usize = 9 << 20;

/// A frame this far ahead is a replay from before the sequence numbers wrapped, or has a guessed tag.
/// It must not move the window. An outage that ends no connection loses fewer frames.
const MAX_SEQUENCE_OFFSET: i32 = 1 << 20;

/// The datagrams that QUIC gets next, each with the metadata of the batch in which it came.
pub type ReadyQueue = VecDeque<(RecvMeta, Bytes)>;

/// The order of the datagrams that wait.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub struct Position {
    sequence: u64,
    is_numbered: bool,
    /// Keeps both of two frames with one header, since either body may be forged.
    insertion_index: u64,
}

pub struct Window {
    /// All earlier frames have been passed on or are lost.
    next_sequence: u64,
    pub waiting: BTreeMap<Position, (RecvMeta, Bytes)>,
    waiting_bytes: usize,
    insertion_count: u64,
    pub gaps: GapTracker,
    pub blocks: BlockStore,
}

impl Window {
    /// Every block can be repaired while the peer sends up to `data_rate` bytes per second.
    pub fn new(now: Instant, data_rate: f64) -> Self {
        Self {
            next_sequence: 0,
            waiting: BTreeMap::new(),
            waiting_bytes: 0,
            insertion_count: 0,
            gaps: GapTracker::new(now),
            blocks: BlockStore::new(data_rate),
        }
    }

    /// Handles a frame whose header is authentic. Returns whether its body is a datagram that is next
    /// in order, which the caller then passes on before it calls [`Self::release_datagrams`].
    pub fn insert_frame(&mut self, now: Instant, metadata: RecvMeta, frame: &Frame) -> bool {
        let Header { kind, sequence } = frame.header;
        let offset = sequence.wrapping_sub(self.next_sequence as u32) as i32;
        let sequence = self.next_sequence.checked_add_signed(offset.into());
        let Some(sequence) = sequence.filter(|_| offset < MAX_SEQUENCE_OFFSET) else {
            return !matches!(kind, FrameKind::Parity(_));
        };
        let is_numbered = !matches!(kind, FrameKind::Probe(_));
        match kind {
            FrameKind::Parity(position) => {
                self.gaps.extend_to(now, sequence + u64::from(position.data_count));
                self.blocks.insert_parity(sequence, position, frame.body);
                self.repair_block(now, metadata, sequence);
                return false;
            }
            FrameKind::Probe(_) => self.gaps.extend_to(now, sequence),
            FrameKind::Data | FrameKind::BlockData => self.gaps.record_arrival(now, sequence),
        }
        let (is_due, is_in_block) = (offset <= 0, matches!(kind, FrameKind::BlockData));
        self.next_sequence += u64::from(is_numbered && offset == 0);
        if is_in_block || !is_due {
            let datagram = Bytes::copy_from_slice(frame.body);
            if !is_due {
                self.hold_datagram(sequence, is_numbered, metadata, datagram.clone());
            }
            if is_in_block {
                self.blocks.insert_datagram(sequence, datagram);
                self.repair_block(now, metadata, sequence);
            }
        }
        is_due
    }

    fn hold_datagram(&mut self, sequence: u64, is_numbered: bool, metadata: RecvMeta, body: Bytes) {
        self.waiting_bytes += FRAME_MEMORY_BYTES + body.len();
        self.insertion_count += 1;
        let position = Position { sequence, is_numbered, insertion_index: self.insertion_count };
        self.waiting.insert(position, (metadata, body));
    }

    fn repair_block(&mut self, now: Instant, metadata: RecvMeta, sequence: u64) {
        // A repair after the timeout may still precede the retransmission. Older blocks are incomplete.
        if sequence + MAX_DATA_COUNT as u64 >= self.next_sequence {
            for (sequence, datagram) in self.blocks.repair_block(sequence).unwrap_or_default() {
                self.gaps.record_repair(now, sequence, datagram.len());
                self.hold_datagram(sequence, true, metadata, datagram);
            }
        }
        self.blocks.prune_frames(self.next_sequence);
    }

    /// Moves the datagrams that no gap precedes to `output`.
    pub fn release_datagrams(&mut self, output: &mut ReadyQueue) {
        loop {
            while let Some(entry) = self.waiting.first_entry()
                && entry.key().sequence <= self.next_sequence
            {
                let (Position { sequence, is_numbered, .. }, datagram) = entry.remove_entry();
                self.next_sequence += u64::from(is_numbered && sequence == self.next_sequence);
                self.waiting_bytes -= FRAME_MEMORY_BYTES + datagram.1.len();
                output.push_back(datagram);
            }
            if self.waiting_bytes <= MAX_WAITING_BYTES && !self.gaps.is_full() {
                return;
            }
            self.expire_gap();
        }
    }

    /// Moves the datagrams that wait only for gaps with a past deadline to `output`.
    pub fn expire_gaps(&mut self, now: Instant, output: &mut ReadyQueue) {
        while self.gaps.get_deadline().is_some_and(|deadline| deadline <= now) {
            self.expire_gap();
        }
        self.release_datagrams(output);
    }

    fn expire_gap(&mut self) {
        self.next_sequence = self.next_sequence.max(self.gaps.expire_gap());
    }
}
