//! Numbered frames below QUIC, so that reordering and ordinary loss cost no round trip. See
//! `journal/parity.md` and `journal/reordering.md`.
//!
//! After the handshake, the connecting side puts each datagram in a numbered frame. At its start and
//! after a loss, it also follows each block of frames with Reed-Solomon parity frames. The listening
//! side passes the datagrams to QUIC in order, with those that it repairs, and reports the loss in QUIC
//! datagrams. QUIC's own retransmissions remain the fallback.

mod code;
mod frame;
mod gaps;
mod loss;
mod receiver;
mod repair;
mod sender;
#[cfg(test)]
mod tests;
mod window;

pub use frame::OVERHEAD_BYTES;
pub use loss::LossMonitor;
#[cfg(test)]
pub use loss::LossReport;
pub use receiver::ParityReceiver;
pub use sender::{ParitySender, SentBytes};

/// The datagrams behind a lost one wait for the end of its block.
const MAX_DATA_COUNT: usize = 100;
const MAX_PARITY_COUNT: usize = 32;
/// Bound on the number of a block's data frames times the length of its longest shard.
const MAX_BLOCK_BYTES: usize = 1 << 20;
/// Upper bound on the memory that a stored frame takes in addition to its body.
const FRAME_MEMORY_BYTES: usize = 256;
