//! Merges the control stream with the copies of its frames.
//!
//! One lost datagram stops a stream for a round trip, with all votes behind it. So the sender repeats
//! small control frames on other streams, and the receiver takes whichever arrives first.

use std::collections::BTreeMap;

/// A longer frame is not repeated.
pub const MAX_COPY_BYTES: usize = 16 << 10;
/// A copy that is this far ahead of the next frame is dropped.
const MAX_COPY_COUNT: u64 = 256;

/// The index of a frame in the control stream, and its body.
pub type FrameCopy = (u64, Vec<u8>);

/// Yields each frame once, in the order of the control stream.
#[derive(Default)]
pub struct Sequencer {
    read_count: u64,
    delivered_count: u64,
    copies: BTreeMap<u64, Vec<u8>>,
}

impl Sequencer {
    /// Counts a frame of the control stream, and returns whether it precedes its copy.
    pub fn admit_original(&mut self) -> bool {
        self.copies.remove(&self.read_count);
        self.read_count += 1;
        let is_new = self.read_count > self.delivered_count;
        self.delivered_count += u64::from(is_new);
        is_new
    }

    pub fn insert_copies(&mut self, copies: Vec<FrameCopy>) {
        let indexes = self.delivered_count..self.delivered_count + MAX_COPY_COUNT;
        let is_kept =
            |(index, body): &FrameCopy| indexes.contains(index) && body.len() <= MAX_COPY_BYTES;
        self.copies.extend(copies.into_iter().filter(is_kept));
    }

    /// Returns the body of the next frame with the result of `reserve` for its length. If that is
    /// `None`, the copy is dropped.
    pub fn pop_copy<Permit>(
        &mut self,
        reserve: impl FnOnce(usize) -> Option<Permit>,
    ) -> Option<(Vec<u8>, Permit)> {
        let body = self.copies.remove(&self.delivered_count)?;
        let permit = reserve(body.len())?;
        self.delivered_count += 1;
        Some((body, permit))
    }
}
