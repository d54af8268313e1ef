//! Verified downloads from an exit group, for newsrooms and for bucket stores that refill.

mod backoff;
mod connection;
mod feed;
mod feeds;
mod fetcher;
mod first_pages;
mod group;
mod latencies;
mod progress;
mod queries;
mod reader;
mod requests;

pub use feeds::{FEED_LAG_TIMEOUT, FEED_TIMEOUT, MIN_FEED_TIMEOUT_COUNT};
pub use group::ExitGroup;
pub use latencies::MIN_HEDGE_DELAY;
pub use reader::{BucketChunk, BucketReader, PolledMembers};
