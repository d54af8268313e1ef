//! The assignment of a body's first four bytes to buckets.

use std::ops::RangeInclusive;

use borsh::io::{Error, ErrorKind, Read};
use borsh::{BorshDeserialize, BorshSerialize};

use crate::CryptoError;

/// The minimum number of ranges. If `bucket_count` is lower, the exit group omits the entries of
/// the remaining ranges, which are cover, from its output.
const MIN_RANGE_COUNT: u32 = 64;

/// A partition of the 32-bit selectors into ranges whose sizes differ by at most 1. Range i belongs
/// to bucket i.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize)]
pub struct SelectorRanges(u32);

impl SelectorRanges {
    /// Returns one range for each of `bucket_count` buckets, and at least 64.
    pub fn new(bucket_count: u32) -> Self {
        Self(bucket_count.max(MIN_RANGE_COUNT))
    }

    pub fn count(self) -> u32 {
        self.0
    }

    pub(super) fn find_bucket(self, selector: u32) -> u32 {
        ((u64::from(selector) * u64::from(self.0)) >> u32::BITS) as u32
    }

    pub(super) fn get_selectors(self, bucket: u32) -> Result<RangeInclusive<u32>, CryptoError> {
        if bucket >= self.0 {
            return Err(CryptoError::BucketOutOfRange { bucket, range_count: self.0 });
        }
        let get_start = |bucket: u32| (u64::from(bucket) << u32::BITS).div_ceil(self.0.into());
        Ok(get_start(bucket) as u32..=(get_start(bucket + 1) - 1) as u32)
    }
}

impl BorshDeserialize for SelectorRanges {
    fn deserialize_reader<R: Read>(reader: &mut R) -> Result<Self, Error> {
        let count = u32::deserialize_reader(reader)?;
        if count < MIN_RANGE_COUNT {
            let message =
                format!("the selector range count is {count}; the minimum is {MIN_RANGE_COUNT}");
            return Err(Error::new(ErrorKind::InvalidData, message));
        }
        Ok(Self(count))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ranges_partition_the_selectors() {
        for count in [64, 65, 500, 4001, u32::MAX] {
            let ranges = SelectorRanges::new(count);
            for bucket in [0, 1, count / 2, count - 1] {
                let (first, last) = ranges.get_selectors(bucket).unwrap().into_inner();
                assert_eq!([ranges.find_bucket(first), ranges.find_bucket(last)], [bucket; 2]);
                let find_neighbor = |selector: Option<u32>| Some(ranges.find_bucket(selector?));
                assert_eq!(find_neighbor(first.checked_sub(1)), bucket.checked_sub(1));
                assert_eq!(find_neighbor(last.checked_add(1)).unwrap_or(count), bucket + 1);
            }
            assert!(ranges.get_selectors(count).is_err());
        }
    }

    #[test]
    fn range_count_is_at_least_64() {
        assert_eq!(SelectorRanges::new(12).count(), 64);
        assert!(borsh::from_slice::<SelectorRanges>(&63_u32.to_le_bytes()).is_err());
        assert_eq!(borsh::from_slice::<SelectorRanges>(&64_u32.to_le_bytes()).unwrap().count(), 64);
    }
}
