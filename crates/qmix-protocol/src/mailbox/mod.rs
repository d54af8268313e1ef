//! The bucket index of an exit output, and the messages between bucket stores and newsrooms.
//!
//! `docs/mailbox-protocol.md` specifies the encodings and the rules for clients.

mod acknowledgement;
mod feed;
mod groups;
mod index;
mod page;
#[cfg(test)]
mod tests;
mod wire;

pub use acknowledgement::{Acknowledgement, AcknowledgementSecret};
pub use feed::{
    FEED_BATCH_COUNT, FeedCode, FeedQuery, LARGE_BATCH_PACKET_COUNT, PartDecoder, PartId, PartShard,
};
pub use groups::BucketGroup;
pub use index::{BucketTable, PageLocation, compute_bucket_root};
pub use page::{PAGE_ENTRY_COUNT, Page, PageError, PageHeader, VerifiedPage};
pub use wire::{
    CertificateQuery, MAX_READ_BATCH_COUNT, MAX_REPLY_BYTES, MAX_WAIT_MS, OpenSetQuery,
    REFILL_WAIT_MS, ReadQuery, ReadReply, SyncPosition, SyncReply, SyncRequest, TARGET_REPLY_BYTES,
};
