//! Reed-Solomon parity below QUIC, so that ordinary loss costs no round trip. See `journal/parity.md`.
//!
//! A link that loses nothing carries plain QUIC datagrams. At its start and after a loss, the
//! connecting side puts each datagram in a numbered frame, and follows each block of frames with
//! parity frames. The listening side passes every datagram to QUIC on arrival, adds those that it
//! repairs, and reports the loss in QUIC datagrams. QUIC's own retransmissions remain the fallback.

mod frame;
mod loss;
mod receiver;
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

/// quinn drops a datagram that arrives over 128 packet numbers late.
const MAX_DATA_COUNT: usize = 100;
const MAX_PARITY_COUNT: usize = 32;
/// Bound on the number of a block's data frames times the length of its longest shard.
const MAX_BLOCK_BYTES: usize = 1 << 20;
