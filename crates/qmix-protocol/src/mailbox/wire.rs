//! Requests and replies under `/v1/cascades/{id}/buckets/`. Bodies are Borsh-encoded.

use borsh::{BorshDeserialize, BorshSerialize};

use super::{Acknowledgement, Page};
use crate::certificate::BatchCertificate;
use crate::ids::{BatchNumber, BucketIndex};
use crate::open_set::Rank;

/// A store adds no further page to a reply whose entries have this size.
pub const TARGET_REPLY_BYTES: usize = 2 << 20;
/// Clients refuse a longer reply.
pub const MAX_REPLY_BYTES: usize = 4 << 20;
/// Limit on [`ReadQuery::batch_count`].
pub const MAX_READ_BATCH_COUNT: u32 = 512;
/// Limit on the `wait_ms` of a query.
pub const MAX_WAIT_MS: u32 = 20_000;
/// The `wait_ms` of a member that refills. It gets [`ReadReply::DeletedThrough`] also for acknowledged
/// pages that the store lacks and may still refill itself.
pub const REFILL_WAIT_MS: u32 = u32::MAX;

/// Asks for page `page_index` of up to `batch_count` consecutive batches, starting with `batch`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReadQuery {
    pub bucket: BucketIndex,
    pub batch: BatchNumber,
    pub page_index: u32,
    pub batch_count: u32,
    /// Time for which the store waits for `batch` if it does not have it yet.
    pub wait_ms: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ReadReply {
    /// A prefix of the requested pages, which is empty if the store lacks the first.
    Pages(Vec<Page>),
    /// The store has deleted the bucket's batches up to this one. It takes f+1 such replies to skip.
    DeletedThrough(BatchNumber),
}

/// Asks for the store's latest certificate, and waits up to `wait_ms` for one above `after`. The
/// reply is an `Option<BatchCertificate>`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CertificateQuery {
    pub after: BatchNumber,
    pub wait_ms: u32,
}

/// Asks for the member's open set if its rank is above `rank`, and waits up to `wait_ms` for such a set.
/// The reply is an `Option<OpenSetCertificate>`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct OpenSetQuery {
    pub rank: Rank,
    pub wait_ms: u32,
}

/// A position in the sequence of acknowledgements that one run of a store has accepted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SyncPosition {
    /// Random for each start of the store.
    pub incarnation: u64,
    pub sequence: u64,
}

/// A store's periodic request to another store of its group.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SyncRequest {
    /// The position in the previous reply.
    pub position: SyncPosition,
    /// Batches whose output the requester holds without a certificate.
    pub uncertified_batches: Vec<BatchNumber>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SyncReply {
    pub position: SyncPosition,
    pub acknowledgements: Vec<Acknowledgement>,
    /// The requested certificates that the store has, and its latest one.
    pub certificates: Vec<BatchCertificate>,
}
