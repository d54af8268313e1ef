//! Detects at start whether the disk is older than something that the member signed.
//!
//! Every write of a member that votes increments a log index, which the member signs and sends to its group as
//! a watermark. At start, the member asks for its own highest watermark. One that exceeds the stored
//! log index proves that the disk is stale. `docs/agreement.md` gives the argument and its limit.

mod check;
mod watermarks;

pub use check::RecoveryCheck;
pub use watermarks::Watermarks;

pub use crate::message::recovery::{Message, SignedWatermark, Watermark};
