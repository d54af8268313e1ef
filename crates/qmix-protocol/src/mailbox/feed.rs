//! Feeds: exit members push their shards of a bucket's pages, and any k shards give the pages.
//!
//! A reader follows k+f+1 members, so it waits neither for the faulty ones nor for the slowest honest
//! one. See `journal/feeds.md`.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use qmix_crypto::MerkleProof;

use super::{Page, PageHeader, VerifiedPage};
use crate::certificate::BatchCertificate;
use crate::committee::Committee;
use crate::context::encode;
use crate::fragment::{ErasureCode, decode_chunk, encode_chunk};
use crate::ids::{BatchNumber, BucketIndex, MemberIndex, MemberSet};
use crate::message::transfer::ChunkSummary;

/// A batch with this many packets makes readers follow feeds for the next ones. Feeds cost a reader up
/// to f+2 times the bytes, and small batches have time to spare.
pub const LARGE_BATCH_PACKET_COUNT: u32 = 2000;
/// The number of batches after a large one for which they do so.
pub const FEED_BATCH_COUNT: u64 = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum FeedCode {
    /// Every shard is the whole part. This takes the fewest connections.
    Copies,
    /// Any 2f shards give the part. This takes the fewest bytes.
    Shards,
}

impl FeedCode {
    /// Returns the number k of shards that give a part, which is also the number of pages in a full part.
    pub fn get_required_count(self, committee: &Committee) -> usize {
        match self {
            Self::Copies => 1,
            Self::Shards => (2 * committee.fault_count()).max(1),
        }
    }

    /// Returns the number of members that a reader follows.
    pub fn get_member_count(self, committee: &Committee) -> usize {
        self.get_required_count(committee) + committee.fault_count() + 1
    }

    /// Returns the page indexes of a part. A bucket's last part may end earlier.
    pub fn get_page_range(self, committee: &Committee, part_index: u32) -> Range<u32> {
        let page_count = self.get_required_count(committee) as u32;
        let start = part_index.saturating_mul(page_count);
        start..start.saturating_add(page_count)
    }

    fn get_erasure_code(self, committee: &Committee) -> ErasureCode {
        ErasureCode {
            required_shard_count: self.get_required_count(committee),
            direct_sender: None,
        }
    }
}

/// Asks for a member's shard of each part of `bucket`, from `first_batch` on. The response is a stream
/// of [`PartShard::encode_frame`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FeedQuery {
    pub bucket: BucketIndex,
    pub first_batch: BatchNumber,
    pub code: FeedCode,
}

/// A batch, and the index of one of a bucket's parts in it.
pub type PartId = (BatchNumber, u32);

/// A page without its certificate, of which members have different ones.
type CodedPage = (PageHeader, MerkleProof, Bytes);

/// One member's shard of consecutive pages.
#[derive(Clone, derive_more::Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PartShard {
    pub certificate: BatchCertificate,
    pub part_index: u32,
    /// Describes the encoded pages, and is the same at all honest members.
    pub summary: ChunkSummary,
    #[debug(skip)]
    pub shard: Bytes,
}

impl PartShard {
    /// Returns the shard of `member`, or `None` if `pages` is empty.
    pub fn encode(
        committee: &Committee,
        code: FeedCode,
        member: MemberIndex,
        part_index: u32,
        pages: Vec<Page>,
    ) -> Option<Self> {
        let certificate = pages.first()?.certificate.clone();
        let pages: Vec<CodedPage> =
            pages.into_iter().map(|page| (page.header, page.proof, page.entries)).collect();
        let (summary, shard) =
            encode_chunk(code.get_erasure_code(committee), &encode(&pages), member);
        Some(Self { certificate, part_index, summary, shard })
    }

    pub fn get_id(&self) -> PartId {
        (self.certificate.statement.position.number, self.part_index)
    }

    /// Returns the encoding of `self`, after its length as a little-endian `u32`.
    pub fn encode_frame(&self) -> Bytes {
        let length = borsh::object_length(self).expect("a shard is far below 4 GiB");
        encode(&(length as u32, self)).into()
    }
}

/// Collects the shards of one part.
pub struct PartDecoder {
    bucket: BucketIndex,
    code: FeedCode,
    id: PartId,
    /// The first valid one among the shards.
    certificate: Option<BatchCertificate>,
    shards: Vec<(MemberIndex, PartShard)>,
    faulty_members: MemberSet,
}

impl PartDecoder {
    pub fn new(bucket: BucketIndex, code: FeedCode, id: PartId) -> Self {
        let faulty_members = MemberSet::EMPTY;
        Self { bucket, code, id, certificate: None, shards: Vec::new(), faulty_members }
    }

    pub fn is_certified(&self) -> bool {
        self.certificate.is_some()
    }

    /// Returns the members whose shards are known to be wrong.
    pub fn get_faulty_members(&self) -> MemberSet {
        self.faulty_members
    }

    /// Returns the number of bytes that [`Self::insert_shard`] may decode when it gets `shard`.
    pub fn count_decoded_bytes(&self, committee: &Committee, shard: &PartShard) -> usize {
        let required_count = self.code.get_required_count(committee);
        if self.shards.len() + 1 >= required_count { required_count * shard.shard.len() } else { 0 }
    }

    /// Returns every page of the part once k shards are right. Each `member` may be passed once.
    pub fn insert_shard(
        &mut self,
        committee: &Committee,
        member: MemberIndex,
        shard: PartShard,
    ) -> Option<Vec<VerifiedPage>> {
        if shard.get_id() != self.id
            || !self.is_certified() && committee.verify_certificate(&shard.certificate).is_none()
        {
            self.faulty_members.insert(member);
            return None;
        }
        self.certificate.get_or_insert_with(|| shard.certificate.clone());
        let (code, summary) = (self.code.get_erasure_code(committee), shard.summary);
        self.shards.push((member, shard));
        let matching = self.shards.iter().filter(|(_, item)| item.summary == summary);
        let shards = Vec::from_iter(matching.map(|(member, item)| (*member, item.shard.clone())));
        let (chunk, _) = decode_chunk(code, summary, &shards)?;
        let pages = self.verify_pages(committee, borsh::from_slice(chunk.bytes()).ok()?)?;
        // With only k shards, all were right.
        if self.shards.len() > code.required_shard_count {
            for (member, item) in &self.shards {
                if encode_chunk(code, chunk.bytes(), *member) != (item.summary, item.shard.clone())
                {
                    self.faulty_members.insert(*member);
                }
            }
        }
        Some(pages)
    }

    fn verify_pages(
        &self,
        committee: &Committee,
        pages: Vec<CodedPage>,
    ) -> Option<Vec<VerifiedPage>> {
        let (batch, part_index) = self.id;
        let range = self.code.get_page_range(committee, part_index);
        let verify_page = |(page_index, (header, proof, entries))| {
            let page = Page { certificate: self.certificate.clone()?, header, proof, entries };
            page.verify(committee, self.bucket, batch, page_index).ok()
        };
        let pages: Vec<_> = range.clone().zip(pages).map(verify_page).collect::<Option<_>>()?;
        (pages.last()?.is_last_of_batch() || pages.len() == range.len()).then_some(pages)
    }
}
