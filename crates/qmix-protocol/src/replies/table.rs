//! The arrangement of a log's replies in rows, and an exit member's answers to queries for them.

use std::collections::BTreeMap;
use std::sync::Arc;

use qmix_crypto::retrieval::{BLOCK_BYTES, Block, scan_column};
use qmix_crypto::{Digest, MerkleTree};
use rayon::prelude::*;

use super::query::{HASH_COUNT, RowPrefix, hash_row, hash_thread};
use super::{
    ReplyFile, ReplyLog, ReplyOrigin, ReplyTag, SECTION_COUNT, SectionHeader, TableHeader,
    TableQuery,
};
use crate::directory::Directory;
use crate::encoding::encode;

/// A table has this many of the newest replies with one tag, which bounds the length of its rows.
pub const MAX_THREAD_REPLY_COUNT: usize = 8;
/// With no more replies, each section has a single row, and omits none.
pub const MAX_WHOLE_TABLE_REPLY_COUNT: usize = 64;
/// The square of a section's row count, divided by its replies. A query has half a byte for each row,
/// and the longest row has two to four times the mean length, so this nearly minimizes their sum.
const ROW_COUNT_FACTOR: u64 = 3 * BLOCK_BYTES as u64;

/// The order of replies is that of their publication.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum BlockLocation {
    Prefix { index: u32 },
    Reply { file_index: u32, index: u32, has_omitted_predecessor: bool },
}

/// The replies that must share a row.
struct Thread {
    hashes: [u32; HASH_COUNT],
    locations: Vec<BlockLocation>,
}

/// The blocks at one offset of all rows that reach it, each with the index of its row.
type Column = Vec<(u32, BlockLocation)>;

/// An index into the files of a log. Its header depends only on those files.
pub struct ReplyTable {
    header: TableHeader,
    files: Vec<Arc<ReplyFile>>,
    prefix_blocks: Vec<Block>,
    sections: [Vec<Column>; SECTION_COUNT],
}

impl ReplyTable {
    /// Returns `None` unless `log` has a head and all its files, and `directory` has all their signers.
    pub fn build(log: &ReplyLog, directory: &Directory) -> Option<Self> {
        let head = log.get_head().filter(|_| log.list_missing_epochs().is_empty())?;
        let reply_count: usize = log.iter_files(..).map(|file| file.replies.len()).sum();
        let mut table = Self {
            header: TableHeader {
                head_digest: head.compute_digest(),
                reply_count: reply_count as u32,
                sections: Default::default(),
            },
            files: log.iter_files(..).cloned().collect(),
            prefix_blocks: Vec::new(),
            sections: Default::default(),
        };
        let is_whole = reply_count <= MAX_WHOLE_TABLE_REPLY_COUNT;
        for (index, threads) in table.list_threads(directory, is_whole)?.iter().enumerate() {
            let reply_count: u64 = threads.iter().map(|item| item.locations.len() as u64).sum();
            if reply_count > 0 {
                let row_count = if is_whole { 1 } else { (ROW_COUNT_FACTOR * reply_count).isqrt() };
                table.build_section(index, threads, row_count as u32);
            }
        }
        Some(table)
    }

    pub fn header(&self) -> &TableHeader {
        &self.header
    }

    /// Returns whether [`Self::build`] would return this table for `log`.
    pub fn is_built_from(&self, log: &ReplyLog) -> bool {
        log.get_head().is_some_and(|head| head.compute_digest() == self.header.head_digest)
            && self.files[0].header().epoch == log.get_first_retained_epoch()
    }

    /// Returns the threads of each section. A tag counts within one mailbox, so no newsroom can displace
    /// another's replies.
    fn list_threads(
        &self,
        directory: &Directory,
        is_whole: bool,
    ) -> Option<[Vec<Thread>; SECTION_COUNT]> {
        let mailboxes = directory.mailboxes.iter();
        let names =
            BTreeMap::from_iter(mailboxes.map(|item| (item.acknowledgement_key, &*item.name)));
        let mut replies_by_name = BTreeMap::<&str, Vec<_>>::new();
        for (file_index, file) in (0..).zip(&self.files) {
            for (index, reply) in (0..).zip(&file.replies) {
                let replies = replies_by_name.entry(names.get(&reply.key)?).or_default();
                replies.push((reply.tag, file_index, index));
            }
        }
        let mut sections: [Vec<Thread>; SECTION_COUNT] = Default::default();
        for (name, mut replies) in replies_by_name {
            replies.sort_unstable();
            for replies in replies.chunk_by(|left, right| left.0 == right.0) {
                let tag = replies[0].0;
                let is_limited = !is_whole && tag != ReplyTag::NONE;
                let max_count = if is_limited { MAX_THREAD_REPLY_COUNT } else { usize::MAX };
                let omitted_count = replies.len().saturating_sub(max_count);
                let locate_reply = |position: usize| {
                    let (_, file_index, index) = replies[position];
                    let has_omitted_predecessor = position > 0 && position == omitted_count;
                    BlockLocation::Reply { file_index, index, has_omitted_predecessor }
                };
                sections[tag.get_section_index()].push(Thread {
                    hashes: hash_thread(self.header.head_digest, name, tag),
                    locations: (omitted_count..replies.len()).map(locate_reply).collect(),
                });
            }
        }
        Some(sections)
    }

    fn build_section(&mut self, section_index: usize, threads: &[Thread], row_count: u32) {
        let hash_index = select_hash(threads, row_count);
        let mut rows = vec![Vec::new(); row_count as usize];
        for thread in threads {
            rows[(thread.hashes[hash_index] % row_count) as usize].extend(&thread.locations);
        }
        rows.iter_mut().for_each(|row| row.sort_unstable());
        let tree = MerkleTree::new(rows.iter().map(|row| self.hash_replies(row)).collect());
        let mut columns = Vec::<Column>::new();
        for (row_index, row) in rows.into_iter().enumerate() {
            let prefix =
                RowPrefix { proof: tree.get_proof(row_index), origins: self.list_origins(&row) };
            let mut bytes = encode(&prefix);
            bytes.resize(bytes.len().next_multiple_of(BLOCK_BYTES), 0);
            let first_index = self.prefix_blocks.len() as u32;
            self.prefix_blocks.extend_from_slice(bytes.as_chunks().0);
            let indexes = first_index..self.prefix_blocks.len() as u32;
            columns.resize(columns.len().max(indexes.len() + row.len()), Column::new());
            let locations = indexes.map(|index| BlockLocation::Prefix { index }).chain(row);
            for (column, location) in columns.iter_mut().zip(locations) {
                column.push((row_index as u32, location));
            }
        }
        // A scan then reads each file in the order of its addresses.
        columns.iter_mut().for_each(|column| column.sort_unstable_by_key(|item| item.1));
        let (block_count, hash_index) = (columns.len() as u32, hash_index as u8);
        self.header.sections[section_index] =
            SectionHeader { row_count, block_count, hash_index, root: tree.root() };
        self.sections[section_index] = columns;
    }

    fn get_block(&self, location: BlockLocation) -> &Block {
        match location {
            BlockLocation::Prefix { index } => &self.prefix_blocks[index as usize],
            BlockLocation::Reply { file_index, index, .. } => {
                self.files[file_index as usize].replies[index as usize].as_block()
            }
        }
    }

    fn list_origins(&self, row: &[BlockLocation]) -> Vec<ReplyOrigin> {
        let get_origin = |location: &BlockLocation| match *location {
            BlockLocation::Prefix { .. } => None,
            BlockLocation::Reply { file_index, has_omitted_predecessor, .. } => {
                let epoch = self.files[file_index as usize].header().epoch;
                Some(ReplyOrigin { epoch, has_omitted_predecessor })
            }
        };
        row.iter().filter_map(get_origin).collect()
    }

    fn hash_replies(&self, row: &[BlockLocation]) -> Digest {
        let blocks = Vec::from_iter(row.iter().map(|&location| self.get_block(location)));
        hash_row(&self.list_origins(row), &blocks)
    }

    /// Answers all `queries` in one pass over the table, on the current Rayon pool. Each must pass
    /// [`TableHeader::has_valid_lengths`].
    pub fn answer_queries(&self, queries: &[&TableQuery]) -> Vec<Vec<u8>> {
        let mut answers = vec![Vec::new(); queries.len()];
        for (index, columns) in self.sections.iter().enumerate() {
            let shares = Vec::from_iter(queries.iter().map(|query| &query.shares[index][..]));
            let compute_sums = |column: &Column| {
                let blocks = column.iter().map(|&(row, location)| (row, self.get_block(location)));
                scan_column(&Vec::from_iter(blocks), &shares)
            };
            for sums in Vec::from_par_iter(columns.par_iter().with_max_len(1).map(compute_sums)) {
                answers
                    .iter_mut()
                    .zip(sums)
                    .for_each(|(answer, sum)| answer.extend_from_slice(&sum));
            }
        }
        answers
    }
}

/// Returns the hash function that gives the shortest longest row. The hashes depend on all replies, and a
/// newsroom that searches for colliding ones would have to succeed for every function at once.
fn select_hash(threads: &[Thread], row_count: u32) -> usize {
    let compute_longest_row = |&hash_index: &usize| {
        let mut lengths = vec![0; row_count as usize];
        for thread in threads {
            lengths[(thread.hashes[hash_index] % row_count) as usize] += thread.locations.len();
        }
        lengths.into_iter().max()
    };
    (0..HASH_COUNT).min_by_key(compute_longest_row).expect("HASH_COUNT is positive")
}
