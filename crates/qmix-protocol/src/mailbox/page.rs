//! Pages: the unit in which a bucket is proved, transferred and stored.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use qmix_crypto::{Digest, MerkleProof, hash_bytes, hash_value};

use crate::certificate::BatchCertificate;
use crate::committee::Committee;
use crate::ids::{BatchNumber, BucketIndex};

/// Number of entries in each page of a bucket's batch but the last.
pub const PAGE_ENTRY_COUNT: usize = 256;

/// A leaf of the bucket index.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PageHeader {
    pub bucket: BucketIndex,
    /// The buckets above `bucket`, up to and including this one, are empty in the batch.
    pub last_covered_bucket: BucketIndex,
    pub page_index: u32,
    /// Number of pages of `bucket` in the batch.
    pub page_count: u32,
    pub entry_count: u32,
    pub entries_digest: Digest,
}

impl PageHeader {
    pub(super) fn compute_leaf(&self) -> Digest {
        hash_value("qmix/bucket-page", self)
    }
}

pub(super) fn hash_entries(entries: &[u8]) -> Digest {
    hash_bytes("qmix/bucket-entries", entries)
}

/// Part of a bucket's entries in one batch, with everything needed to verify it.
///
/// An empty bucket has one page without entries, whose header belongs to a lower bucket and covers
/// the empty one. Decoding does not verify a page.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Page {
    pub certificate: BatchCertificate,
    pub header: PageHeader,
    pub proof: MerkleProof,
    pub entries: Bytes,
}

/// The reason for which a page is not the requested one.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PageError {
    #[error("the page belongs to batch {actual}, not to batch {expected}")]
    WrongBatch { actual: BatchNumber, expected: BatchNumber },
    #[error("the header does not describe page {page_index} of bucket {bucket}")]
    WrongPage { bucket: BucketIndex, page_index: u32 },
    #[error("the entries in batch {0} do not match the page header")]
    WrongEntries(BatchNumber),
    #[error("the page header is not in the bucket index of batch {0}")]
    InvalidProof(BatchNumber),
    #[error("the certificate of batch {0} lacks 2f+1 valid signatures")]
    InvalidCertificate(BatchNumber),
}

impl Page {
    pub fn get_batch(&self) -> BatchNumber {
        self.certificate.statement.position.number
    }

    /// Returns the number of pages that `bucket` has in this page's batch.
    pub fn get_page_count(&self, bucket: BucketIndex) -> u32 {
        if self.header.bucket == bucket { self.header.page_count } else { 1 }
    }

    /// Performs every check of [`Page::verify`] except that of the certificate's signature.
    pub fn check_content(
        &self,
        bucket: BucketIndex,
        batch: BatchNumber,
        page_index: u32,
    ) -> Result<(), PageError> {
        let header = &self.header;
        if self.get_batch() != batch {
            return Err(PageError::WrongBatch { actual: self.get_batch(), expected: batch });
        }
        let is_own_header = header.bucket == bucket;
        let is_covered = (header.bucket..=header.last_covered_bucket).contains(&bucket);
        if !is_covered || page_index != if is_own_header { header.page_index } else { 0 } {
            return Err(PageError::WrongPage { bucket, page_index });
        }
        let do_entries_match = if is_own_header {
            hash_entries(&self.entries) == header.entries_digest
        } else {
            self.entries.is_empty()
        };
        if !do_entries_match {
            return Err(PageError::WrongEntries(batch));
        }
        match self.proof.compute_root(header.compute_leaf()) {
            Some(root) if Some(root) == self.certificate.statement.bucket_root => Ok(()),
            _ => Err(PageError::InvalidProof(batch)),
        }
    }

    /// Requires this to be page `page_index` of `bucket` in `batch`, as `exit_committee` certified.
    pub fn verify(
        self,
        exit_committee: &Committee,
        bucket: BucketIndex,
        batch: BatchNumber,
        page_index: u32,
    ) -> Result<VerifiedPage, PageError> {
        self.check_content(bucket, batch, page_index)?;
        if exit_committee.verify_certificate(&self.certificate).is_none() {
            return Err(PageError::InvalidCertificate(batch));
        }
        Ok(VerifiedPage { page_count: self.get_page_count(bucket), page_index, page: self })
    }
}

/// A page that passed [`Page::verify`].
#[derive(Clone, Debug)]
pub struct VerifiedPage {
    page: Page,
    page_index: u32,
    page_count: u32,
}

impl VerifiedPage {
    pub fn page(&self) -> &Page {
        &self.page
    }

    pub fn page_count(&self) -> u32 {
        self.page_count
    }

    pub fn is_last_of_batch(&self) -> bool {
        self.page_index + 1 == self.page_count
    }
}
