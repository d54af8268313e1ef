//! Positions between the pages of a bucket. Certificates fix the pages, so all downloads agree on them.

use borsh::{BorshDeserialize, BorshSerialize};
use qmix_protocol::mailbox::VerifiedPage;
use qmix_protocol::{BatchNumber, CascadeId};

#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub(super) struct BucketPosition {
    pub completed_batch: BatchNumber,
    /// The number of pages of the next batch that precede the position.
    pub page_count: u32,
}

impl BucketPosition {
    pub fn after_batch(completed_batch: BatchNumber) -> Self {
        Self { completed_batch, page_count: 0 }
    }

    pub fn after_page(page: &VerifiedPage) -> Self {
        let batch = page.page().get_batch();
        if page.is_last_of_batch() {
            return Self::after_batch(batch);
        }
        let completed_batch = batch.previous().unwrap_or_default();
        Self { completed_batch, page_count: page.page().header.page_index + 1 }
    }
}

/// The pages of `cascade` from `start` to `end`.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct PageRange {
    pub cascade: CascadeId,
    pub start: BucketPosition,
    pub end: BucketPosition,
}

impl PageRange {
    /// Returns the value of `cursor` once this range is stored. A cursor never passes a gap, which
    /// a lost segment or a restored backup leaves.
    pub fn advance_cursor(&self, cursor: BucketPosition) -> BucketPosition {
        if self.start <= cursor { cursor.max(self.end) } else { cursor }
    }
}
