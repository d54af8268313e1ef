//! The Merkle tree over the pages of an exit output.

use std::ops::Range;

use bytes::Bytes;
use qmix_crypto::{BUCKET_ENTRY_BYTES, Digest, MerkleTree, get_entry_bucket};

use super::page::{PAGE_ENTRY_COUNT, Page, PageHeader, hash_entries};
use crate::blob::Blob;
use crate::certificate::BatchCertificate;
use crate::ids::BucketIndex;

type Entry = [u8; BUCKET_ENTRY_BYTES];

/// Returns `BatchStatement::bucket_root` for `output`. See [`BucketTable::build`].
pub fn compute_bucket_root(output: &Blob) -> Digest {
    BucketTable::build(output).get_root()
}

/// The page headers of one output. Their bucket ranges cover every bucket number exactly once.
#[derive(Clone, Debug)]
pub struct BucketTable {
    headers: Vec<PageHeader>,
    /// The offset of each page's entries in the output.
    offsets: Vec<u64>,
    tree: MerkleTree,
}

/// The position of one page in a [`BucketTable`].
#[derive(Clone, Debug)]
pub struct PageLocation {
    leaf_index: usize,
    /// The page's entries in the concatenated chunks of the output.
    pub byte_range: Range<u64>,
    /// Number of pages of the requested bucket.
    pub page_count: u32,
}

impl BucketTable {
    /// Indexes `output`, whose chunks must hold whole entries in ascending order.
    pub fn build(output: &Blob) -> Self {
        let entries: Vec<&Entry> =
            output.chunks.iter().flat_map(|chunk| chunk.bytes().as_chunks().0).collect();
        let mut buckets: Vec<(u32, &[&Entry])> = entries
            .chunk_by(|left, right| get_entry_bucket(*left) == get_entry_bucket(*right))
            .map(|run| (get_entry_bucket(run[0]), run))
            .collect();
        // Bucket 0 always has a page, so that some header covers the lowest bucket numbers.
        if buckets.first().is_none_or(|&(bucket, _)| bucket != 0) {
            buckets.insert(0, (0, &[]));
        }
        let build_headers = |(index, &(bucket, run)): (usize, &(u32, &[&Entry]))| {
            let last_covered = buckets.get(index + 1).map_or(u32::MAX, |next| next.0.max(1) - 1);
            let page_count = run.len().div_ceil(PAGE_ENTRY_COUNT).max(1);
            let build_header = |page_index: usize| {
                let page = run.chunks(PAGE_ENTRY_COUNT).nth(page_index).unwrap_or_default();
                let slices: Vec<&[u8]> = page.iter().map(|entry| &entry[..]).collect();
                PageHeader {
                    bucket: BucketIndex(bucket),
                    last_covered_bucket: BucketIndex(last_covered),
                    page_index: page_index as u32,
                    page_count: page_count as u32,
                    entry_count: page.len() as u32,
                    entries_digest: hash_entries(&slices.concat()),
                }
            };
            (0..page_count).map(build_header).collect::<Vec<_>>()
        };
        Self::from_headers(buckets.iter().enumerate().flat_map(build_headers).collect())
    }

    /// Restores a table from [`BucketTable::headers`].
    pub fn from_headers(headers: Vec<PageHeader>) -> Self {
        let offsets = headers.iter().scan(0, |end, header| {
            let offset = *end;
            *end += u64::from(header.entry_count) * BUCKET_ENTRY_BYTES as u64;
            Some(offset)
        });
        let tree = MerkleTree::new(headers.iter().map(PageHeader::compute_leaf).collect());
        Self { offsets: offsets.collect(), headers, tree }
    }

    pub fn headers(&self) -> &[PageHeader] {
        &self.headers
    }

    pub fn get_root(&self) -> Digest {
        self.tree.root()
    }

    /// Returns `None` if `bucket` has no page `page_index`. Every bucket has a page 0.
    pub fn locate_page(&self, bucket: BucketIndex, page_index: u32) -> Option<PageLocation> {
        let first_leaf = self.headers.partition_point(|header| header.last_covered_bucket < bucket);
        let first_header = self.headers.get(first_leaf)?;
        if first_header.bucket != bucket {
            let location = PageLocation { leaf_index: first_leaf, byte_range: 0..0, page_count: 1 };
            return (page_index == 0).then_some(location);
        }
        let leaf_index = first_leaf + page_index as usize;
        let header = self.headers.get(leaf_index).filter(|header| header.bucket == bucket)?;
        let start = self.offsets[leaf_index];
        let end = start + u64::from(header.entry_count) * BUCKET_ENTRY_BYTES as u64;
        Some(PageLocation { leaf_index, byte_range: start..end, page_count: header.page_count })
    }

    /// Assembles the page at `location` from the `entries` in its byte range.
    pub fn build_page(
        &self,
        location: &PageLocation,
        certificate: BatchCertificate,
        entries: Bytes,
    ) -> Page {
        let proof = self.tree.get_proof(location.leaf_index);
        Page { certificate, header: self.headers[location.leaf_index], proof, entries }
    }
}
