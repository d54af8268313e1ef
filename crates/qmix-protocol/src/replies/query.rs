//! The description of a [`super::ReplyTable`], with which a source builds queries and verifies rows.

use borsh::{BorshDeserialize, BorshSerialize};
use qmix_crypto::retrieval::{BLOCK_BYTES, Block, compute_query_bytes, share_query};
use qmix_crypto::{Digest, MerkleProof, hash_value};
use rand::{CryptoRng, Rng};

use super::{CHECKED_KEY_COUNT, Reply, ReplyHeader, ReplyTag};
use crate::certificate::BatchCertificate;
use crate::committee::{Certificate, Committee};
use crate::ids::Epoch;

/// One for each checked key, and one for the replies without a tag.
pub const SECTION_COUNT: usize = CHECKED_KEY_COUNT + 1;
/// The number of hash functions among which each section chooses.
pub(super) const HASH_COUNT: usize = 8;

/// One row of each section.
pub type RowIndexes = [u32; SECTION_COUNT];

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SectionHeader {
    /// 0 if the section has no reply.
    pub row_count: u32,
    /// The length of the longest row.
    pub block_count: u32,
    /// Selects one of the results of `hash_thread`.
    pub hash_index: u8,
    pub root: Digest,
}

/// A function of certified files, so it is correct if one honest member lists it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TableHeader {
    /// The digest of the newest file's header.
    pub head_digest: Digest,
    /// The replies in all files, including those that the table omits.
    pub reply_count: u32,
    pub sections: [SectionHeader; SECTION_COUNT],
}

/// An exit member's response to the operation `reply-table`.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TableStatus {
    /// The certificate of the member's newest file.
    pub head: Option<Certificate<ReplyHeader>>,
    pub latest_batch: Option<BatchCertificate>,
    pub directory_version: u64,
    /// The tables for which the member answers queries, newest first.
    pub tables: Vec<TableHeader>,
}

/// The body of the operation `reply-query`.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TableQuery {
    pub table_digest: Digest,
    pub shares: [Vec<u8>; SECTION_COUNT],
}

/// What a row says about one of its replies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReplyOrigin {
    /// The file that has the reply.
    pub epoch: Epoch,
    /// The table omits earlier replies with the same tag, although they have not expired.
    pub has_omitted_predecessor: bool,
}

/// The start of a row. Its replies follow from the next block on.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct RowPrefix {
    pub proof: MerkleProof,
    pub origins: Vec<ReplyOrigin>,
}

pub(super) fn hash_thread(
    head_digest: Digest,
    mailbox_name: &str,
    tag: ReplyTag,
) -> [u32; HASH_COUNT] {
    let digest = hash_value("qmix/reply-row", &(head_digest, mailbox_name, tag));
    std::array::from_fn(|index| u32::from_le_bytes(digest.0.as_chunks().0[index]))
}

pub(super) fn hash_row(origins: &[ReplyOrigin], blocks: &[&Block]) -> Digest {
    hash_value("qmix/reply-leaf", &(origins, blocks))
}

impl SectionHeader {
    /// Every byte of `row` counts. So whether wrong answers are detected does not depend on `row_index`.
    fn verify_row(&self, row_index: u32, row: &[u8]) -> Option<Vec<(ReplyOrigin, Reply)>> {
        let mut remainder = row;
        let RowPrefix { proof, origins } = RowPrefix::deserialize(&mut remainder).ok()?;
        let (prefix_padding, remainder) = remainder.split_at(remainder.len() % BLOCK_BYTES);
        let (blocks, padding) = remainder.as_chunks().0.split_at_checked(origins.len())?;
        let is_valid = prefix_padding.iter().chain(padding.as_flattened()).all(|&byte| byte == 0)
            && proof.index == row_index
            && proof.compute_root(hash_row(&origins, &Vec::from_iter(blocks))) == Some(self.root);
        let decode_reply = |block: &Block| borsh::from_slice(block).expect("any block decodes");
        is_valid.then(|| origins.into_iter().zip(blocks.iter().map(decode_reply)).collect())
    }
}

impl TableHeader {
    pub fn compute_digest(&self) -> Digest {
        hash_value("qmix/reply-table", self)
    }

    /// Returns whether every query retrieves all replies.
    pub fn is_whole(&self) -> bool {
        self.sections.iter().all(|section| section.row_count <= 1)
    }

    pub fn compute_query_bytes(&self) -> usize {
        self.sections.iter().map(|section| compute_query_bytes(section.row_count as usize)).sum()
    }

    pub fn compute_answer_bytes(&self) -> usize {
        self.sections.iter().map(|section| section.block_count as usize * BLOCK_BYTES).sum()
    }

    /// Returns whether the shares of `query` have this table's lengths.
    pub fn has_valid_lengths(&self, query: &TableQuery) -> bool {
        (self.sections.iter().zip(&query.shares))
            .all(|(section, share)| share.len() == compute_query_bytes(section.row_count as usize))
    }

    /// Returns the row of each of `threads`, and a random row of every other section. A thread is a
    /// mailbox's name and a tag.
    pub fn select_rows<'a>(
        &self,
        rng: &mut impl Rng,
        threads: impl IntoIterator<Item = (&'a str, ReplyTag)>,
    ) -> RowIndexes {
        let mut hashes: [u32; SECTION_COUNT] = rng.random();
        for (mailbox_name, tag) in threads {
            let hash_index = usize::from(self.sections[tag.get_section_index()].hash_index);
            hashes[tag.get_section_index()] =
                hash_thread(self.head_digest, mailbox_name, tag)[hash_index % HASH_COUNT];
        }
        std::array::from_fn(|index| hashes[index] % self.sections[index].row_count.max(1))
    }

    /// Returns the query for each member of `committee`. No other relay may get one of them.
    pub fn build_queries(
        &self,
        rng: &mut impl CryptoRng,
        committee: &Committee,
        rows: RowIndexes,
    ) -> Vec<TableQuery> {
        let (member_count, degree) = (committee.member_count(), committee.fault_count());
        let query = TableQuery { table_digest: self.compute_digest(), ..Default::default() };
        let mut queries = vec![query; member_count];
        for (index, section) in self.sections.iter().enumerate().filter(|item| item.1.row_count > 0)
        {
            let (row_index, row_count) = (rows[index] as usize, section.row_count as usize);
            let shares = share_query(rng, row_index, row_count, member_count, degree);
            queries.iter_mut().zip(shares).for_each(|(query, share)| query.shares[index] = share);
        }
        queries
    }

    /// Returns the replies in `combined_answer` if it is exactly `rows`.
    pub fn verify_rows(
        &self,
        rows: RowIndexes,
        mut combined_answer: &[u8],
    ) -> Option<Vec<(ReplyOrigin, Reply)>> {
        let mut replies = Vec::new();
        for (section, row_index) in
            self.sections.iter().zip(rows).filter(|item| item.0.row_count > 0)
        {
            let row = combined_answer.split_off(..section.block_count as usize * BLOCK_BYTES)?;
            replies.extend(section.verify_row(row_index, row)?);
        }
        Some(replies)
    }
}

#[cfg(test)]
mod tests {
    use qmix_crypto::MerkleTree;

    use super::*;

    /// Rows 0 and 1 have padding blocks, and row 2 is the longest.
    #[test]
    fn change_of_any_byte_invalidates_a_row_of_any_length() {
        let origin = ReplyOrigin { epoch: Epoch(1), has_omitted_predecessor: false };
        let block: Block = [7; BLOCK_BYTES];
        let hash_replies = |count| hash_row(&vec![origin; count], &vec![&block; count]);
        let tree = MerkleTree::new((0..3).map(hash_replies).collect());
        let header =
            SectionHeader { row_count: 3, block_count: 3, hash_index: 0, root: tree.root() };
        for index in 0..3 {
            let prefix = RowPrefix { proof: tree.get_proof(index), origins: vec![origin; index] };
            let mut row = borsh::to_vec(&prefix).unwrap();
            row.resize(BLOCK_BYTES, 0);
            row.extend(block.repeat(index));
            row.resize(3 * BLOCK_BYTES, 0);
            assert_eq!(header.verify_row(index as u32, &row).unwrap().len(), index);
            for offset in 0..row.len() {
                row[offset] ^= 1;
                assert!(
                    header.verify_row(index as u32, &row).is_none(),
                    "row {index}, byte {offset}"
                );
                row[offset] ^= 1;
            }
        }
    }
}
