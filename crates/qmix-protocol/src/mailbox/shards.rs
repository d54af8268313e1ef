//! Coded downloads: every exit member sends one shard of a bucket's pages, and any 2f+1 give them.
//!
//! So a reader waits for no particular member and for no timer. See `journal/coded-downloads.md`.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use qmix_crypto::MerkleProof;

use super::{Page, PageHeader, VerifiedPage};
use crate::certificate::BatchCertificate;
use crate::committee::Committee;
use crate::context::encode;
use crate::fragment::{ErasureCode, decode_chunk, encode_chunk};
use crate::ids::{BatchNumber, BucketIndex, MemberIndex};
use crate::message::transfer::ChunkSummary;

/// A shard is at most as long as this many pages.
const SHARD_PAGE_COUNT: u32 = 4;
/// A batch with this many packets makes readers request shards of the following ones. Shards cost a
/// reader 1.4 times the bytes and a connection to every member, and small batches have time to spare.
pub const LARGE_BATCH_PACKET_COUNT: u32 = 2000;
/// The number of batches after a large one for which they do so.
pub const CODED_BATCH_COUNT: u64 = 8;

/// Asks for a member's shard of one part of `bucket` in `batch`. The reply is an `Option<PartShard>`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ShardQuery {
    pub bucket: BucketIndex,
    pub batch: BatchNumber,
    pub part_index: u32,
    /// Time for which the store waits for `batch` if it does not have it yet.
    pub wait_ms: u32,
}

impl ShardQuery {
    /// Returns the page indexes of the part. The bucket's last part may end earlier.
    pub fn get_page_range(&self, committee: &Committee) -> Range<u32> {
        let page_count = get_part_page_count(committee);
        let start = self.part_index.saturating_mul(page_count);
        start..start.saturating_add(page_count)
    }
}

/// Returns the number of pages in each part of a bucket's batch but the last.
pub fn get_part_page_count(committee: &Committee) -> u32 {
    SHARD_PAGE_COUNT * committee.quorum_size() as u32
}

fn get_code(committee: &Committee) -> ErasureCode {
    ErasureCode { required_shard_count: committee.quorum_size(), direct_sender: None }
}

/// A page without its certificate, of which members have different ones.
type CodedPage = (PageHeader, MerkleProof, Bytes);

/// One member's shard of consecutive pages.
#[derive(Clone, derive_more::Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PartShard {
    pub certificate: BatchCertificate,
    /// Describes the encoded pages, and is the same at all honest members.
    pub summary: ChunkSummary,
    #[debug(skip)]
    pub shard: Bytes,
}

impl PartShard {
    /// Returns the shard of `member`, or `None` if `pages` is empty.
    pub fn encode(committee: &Committee, member: MemberIndex, pages: Vec<Page>) -> Option<Self> {
        let certificate = pages.first()?.certificate.clone();
        let pages: Vec<CodedPage> =
            pages.into_iter().map(|page| (page.header, page.proof, page.entries)).collect();
        let (summary, shard) = encode_chunk(get_code(committee), &encode(&pages), member);
        Some(Self { certificate, summary, shard })
    }
}

/// Collects the replies to one [`ShardQuery`].
pub struct PartDecoder {
    query: ShardQuery,
    /// The first valid one among the replies.
    certificate: Option<BatchCertificate>,
    replies: Vec<(MemberIndex, PartShard)>,
}

impl PartDecoder {
    pub fn new(query: ShardQuery) -> Self {
        Self { query, certificate: None, replies: Vec::new() }
    }

    pub fn is_certified(&self) -> bool {
        self.certificate.is_some()
    }

    /// Returns the number of members whose shards are kept.
    pub fn count_shards(&self) -> usize {
        self.replies.len()
    }

    /// Returns whether [`Self::insert_shard`] may verify a certificate or decode, which take long.
    pub fn is_next_shard_costly(&self, committee: &Committee) -> bool {
        !self.is_certified() || self.count_shards() + 1 >= committee.quorum_size()
    }

    /// Returns every page of the part once 2f+1 shards are right. Each `member` may be passed once.
    pub fn insert_shard(
        &mut self,
        committee: &Committee,
        member: MemberIndex,
        reply: PartShard,
    ) -> Option<Vec<VerifiedPage>> {
        if self.certificate.is_none() {
            let is_for_batch = reply.certificate.statement.position.number == self.query.batch;
            committee.verify_certificate(is_for_batch.then_some(&reply.certificate)?)?;
            self.certificate = Some(reply.certificate.clone());
        }
        let summary = reply.summary;
        self.replies.push((member, reply));
        let matching = self.replies.iter().filter(|(_, reply)| reply.summary == summary);
        let shards = Vec::from_iter(matching.map(|(member, reply)| (*member, reply.shard.clone())));
        let (chunk, _) = decode_chunk(get_code(committee), summary, &shards)?;
        self.verify_pages(committee, borsh::from_slice(chunk.bytes()).ok()?)
    }

    fn verify_pages(
        &self,
        committee: &Committee,
        pages: Vec<CodedPage>,
    ) -> Option<Vec<VerifiedPage>> {
        let (ShardQuery { bucket, batch, .. }, range) =
            (self.query, self.query.get_page_range(committee));
        let verify_page = |(page_index, (header, proof, entries))| {
            let page = Page { certificate: self.certificate.clone()?, header, proof, entries };
            page.verify(committee, bucket, batch, page_index).ok()
        };
        let pages: Vec<_> = range.clone().zip(pages).map(verify_page).collect::<Option<_>>()?;
        (pages.last()?.is_last_of_batch() || pages.len() == range.len()).then_some(pages)
    }
}
