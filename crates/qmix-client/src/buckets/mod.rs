//! Verified downloads from an exit group, for newsrooms and for bucket stores that refill.

mod backoff;
mod coded;
mod connection;
mod fetcher;
mod first_pages;
mod group;
mod latencies;
mod progress;
mod queries;
mod reader;
mod requests;

pub use coded::SHARD_TIMEOUT;
pub use group::ExitGroup;
pub use latencies::MIN_HEDGE_DELAY;
pub use reader::{BucketChunk, BucketReader, PolledMembers};
