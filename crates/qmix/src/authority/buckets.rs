//! Assignment of new mailboxes to buckets.
//!
//! Relays see a tip's bucket, so a mailbox hides only among the others of its bucket, and only as
//! far as they are about as popular.

use std::cmp::Reverse;
use std::num::NonZeroUsize;

use qmix_protocol::ids::BucketIndex;

pub const DEFAULT_BUCKET_SIZE: NonZeroUsize = NonZeroUsize::new(8).unwrap();

#[derive(Clone, Debug, Default)]
pub(super) struct Bucket {
    /// Retired mailboxes do not count.
    pub mailbox_count: usize,
    /// The known popularities of the mailboxes that it had before this assignment.
    pub popularities: Vec<u64>,
}

impl Bucket {
    /// Returns the smallest ratio, at least 1, between `popularity` and that of a mailbox here.
    fn compute_distance(&self, popularity: u64) -> Option<f64> {
        let ratio = |&other: &u64| {
            (popularity.max(other) as f64 + 1.0) / (popularity.min(other) as f64 + 1.0)
        };
        self.popularities.iter().map(ratio).reduce(f64::min)
    }
}

/// Returns the bucket of each new mailbox, and extends `buckets`.
///
/// A mailbox joins the existing bucket that is closest in popularity, until that has twice
/// `bucket_size`. The rest form new buckets of at least `bucket_size` in order of popularity, or
/// join the closest or smallest buckets if they are too few for one.
pub(super) fn assign_buckets(
    buckets: &mut Vec<Bucket>,
    popularities: &[Option<u64>],
    bucket_size: NonZeroUsize,
) -> Vec<BucketIndex> {
    let mut order: Vec<usize> = (0..popularities.len()).collect();
    order.sort_by_key(|&mailbox| Reverse(popularities[mailbox]));
    let mut assignments = vec![BucketIndex(0); popularities.len()];
    let mut assign = |buckets: &mut [Bucket], mailbox: usize, bucket: usize| {
        assignments[mailbox] = BucketIndex(bucket as u32);
        buckets[bucket].mailbox_count += 1;
    };
    let mut remaining = Vec::new();
    for mailbox in order {
        let closest = find_closest_bucket(buckets, popularities[mailbox]);
        match closest.filter(|&bucket| buckets[bucket].mailbox_count / 2 < bucket_size.get()) {
            Some(bucket) => assign(buckets, mailbox, bucket),
            None => remaining.push(mailbox),
        }
    }
    let first_new_bucket = buckets.len();
    let is_every_bucket_empty = buckets.iter().all(|bucket| bucket.mailbox_count == 0);
    let new_count = (remaining.len() / bucket_size)
        .max((is_every_bucket_empty && !remaining.is_empty()).into());
    buckets.resize(first_new_bucket + new_count, Bucket::default());
    for (rank, &mailbox) in remaining.iter().enumerate() {
        let existing = (new_count == 0).then(|| {
            find_closest_bucket(buckets, popularities[mailbox])
                .or_else(|| find_smallest_bucket(buckets))
        });
        let bucket =
            existing.flatten().unwrap_or(first_new_bucket + rank * new_count / remaining.len());
        assign(buckets, mailbox, bucket);
    }
    assignments
}

/// Of equally close buckets, returns the smallest.
fn find_closest_bucket(buckets: &[Bucket], popularity: Option<u64>) -> Option<usize> {
    let candidates = (buckets.iter().enumerate()).filter_map(|(index, bucket)| {
        Some((bucket.compute_distance(popularity?)?, bucket.mailbox_count, index))
    });
    let closest =
        candidates.min_by(|left, right| left.0.total_cmp(&right.0).then(left.1.cmp(&right.1)));
    closest.map(|(_, _, index)| index)
}

/// Ignores buckets whose mailboxes are all retired, which would hide nothing.
fn find_smallest_bucket(buckets: &[Bucket]) -> Option<usize> {
    let occupied = (0..buckets.len()).filter(|&index| buckets[index].mailbox_count > 0);
    occupied.min_by_key(|&index| (buckets[index].mailbox_count, Reverse(index)))
}
