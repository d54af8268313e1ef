//! The bucket index of an exit output, and the messages between bucket stores and newsrooms.
//!
//! `docs/mailbox-protocol.md` specifies the encodings and the rules for clients.

mod acknowledgement;
mod groups;
mod index;
mod page;
mod shards;
#[cfg(test)]
mod tests;
mod wire;

pub use acknowledgement::{Acknowledgement, AcknowledgementSecret};
pub use groups::BucketGroup;
pub use index::{BucketTable, PageLocation, compute_bucket_root};
pub use page::{PAGE_ENTRY_COUNT, Page, PageError, PageHeader, VerifiedPage};
pub use shards::{
    CODED_BATCH_COUNT, LARGE_BATCH_PACKET_COUNT, PartDecoder, PartShard, ShardQuery,
    get_part_page_count,
};
pub use wire::{
    CertificateQuery, MAX_READ_BATCH_COUNT, MAX_REPLY_BYTES, MAX_WAIT_MS, OpenSetQuery,
    REFILL_WAIT_MS, ReadQuery, ReadReply, SyncPosition, SyncReply, SyncRequest, TARGET_REPLY_BYTES,
};
