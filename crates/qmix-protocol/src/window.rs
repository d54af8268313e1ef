//! Limits that every stage of a batch shares.

use std::time::Duration;

use crate::ids::BatchNumber;

/// A member keeps state for at most this many batches after the last retired one.
pub const BATCH_WINDOW: u64 = 32;
/// The outputs of this many retired batches stay available to slower members.
const RETAINED_OUTPUT_COUNT: u64 = 4;
/// Interval at which a member requests what it lacks, and repeats its signatures and certificates.
/// No batch waits for it unless a message was lost.
pub const RETRY_INTERVAL: Duration = Duration::from_secs(2);

/// A message was too far ahead of the member's decisions to be buffered.
#[derive(Debug)]
pub struct TooFarAhead;

/// Returns whether `batch` is after `retired_batch` and within [`BATCH_WINDOW`].
pub fn is_in_window(retired_batch: BatchNumber, batch: BatchNumber) -> bool {
    (1..=BATCH_WINDOW).contains(&batch.0.saturating_sub(retired_batch.0))
}

/// Returns whether a member still keeps the output of `batch`.
pub fn is_output_retained(retired_batch: BatchNumber, batch: BatchNumber) -> bool {
    retired_batch.0.saturating_sub(batch.0) < RETAINED_OUTPUT_COUNT
}
