//! How many replies each newsroom may publish. See `journal/private-retrieval.md`.

use std::collections::BTreeMap;

use super::{MAX_FILE_REPLY_COUNT, MAX_SMALL_LOG_REPLY_COUNT, Reply, ReplyLog, ReplyTag};
use crate::ids::Epoch;

/// The replies that one key may publish in each period, whatever the other keys do.
pub const GUARANTEED_QUOTA: usize = 16;
/// Periods start at the multiples of this epoch count: one day of default epochs.
pub const QUOTA_EPOCH_COUNT: u64 = 144;
/// The number of recent replies at which only the guaranteed quota remains.
const SHARED_CAPACITY: usize = 1 << 21;
/// In each period, a key may use one of this many parts of the unused [`SHARED_CAPACITY`].
const SHARE_COUNT: usize = 32;
/// The rest of a file has room for the guaranteed quotas of 4,096 keys.
pub(super) const SHARED_FILE_REPLY_COUNT: usize = MAX_FILE_REPLY_COUNT - 4096 * GUARANTEED_QUOTA;

/// The quotas within one file. They depend only on files that no member may delete.
#[derive(Debug, Default)]
pub struct Quota {
    /// The number of replies of each key in the period.
    period_counts: BTreeMap<[u8; 32], usize>,
    /// The tagged replies in the newest `MIN_RETAINED_FILE_COUNT` files.
    recent_count: usize,
    file_count: usize,
}

impl Quota {
    /// Returns the quotas of the file after the head of `log`, unless `log` lacks a recent file.
    pub fn compute(log: &ReplyLog) -> Option<Self> {
        let head = log.get_head()?;
        let first_epoch = head.get_count_limited_epoch().max(head.first_epoch);
        if (first_epoch.0..=head.epoch.0).any(|epoch| log.get_file(Epoch(epoch)).is_none()) {
            return None;
        }
        let mut period_counts = BTreeMap::new();
        let period_start = Epoch(head.epoch.next().0 / QUOTA_EPOCH_COUNT * QUOTA_EPOCH_COUNT);
        for reply in log.iter_files(period_start..).flat_map(|file| &file.replies) {
            *period_counts.entry(reply.key).or_default() += 1;
        }
        Some(Self {
            period_counts,
            recent_count: log.count_tagged_replies(first_epoch..),
            file_count: 0,
        })
    }

    pub fn is_allowed(&self, reply: &Reply) -> bool {
        let period_count = self.period_counts.get(&reply.key).copied().unwrap_or_default();
        let is_guaranteed =
            period_count < GUARANTEED_QUOTA && self.file_count < MAX_FILE_REPLY_COUNT;
        if reply.tag == ReplyTag::NONE {
            return is_guaranteed && self.recent_count <= MAX_SMALL_LOG_REPLY_COUNT;
        }
        let share = SHARED_CAPACITY.saturating_sub(self.recent_count) / SHARE_COUNT;
        is_guaranteed || (period_count < share && self.file_count < SHARED_FILE_REPLY_COUNT)
    }

    pub fn record_reply(&mut self, reply: &Reply) {
        *self.period_counts.entry(reply.key).or_default() += 1;
        self.file_count += 1;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::replies::REPLY_BYTES;

    /// Returns how many of `offered_count` replies of the key `key_byte` the quota takes.
    fn offer_replies(
        quota: &mut Quota,
        key_byte: u8,
        tag: ReplyTag,
        offered_count: usize,
    ) -> usize {
        let reply = Reply { tag, ..borsh::from_slice(&[key_byte; REPLY_BYTES]).unwrap() };
        let offer_reply =
            |_: &usize| quota.is_allowed(&reply).then(|| quota.record_reply(&reply)).is_some();
        (0..offered_count).take_while(offer_reply).count()
    }

    #[test]
    fn flooding_newsroom_leaves_each_other_10000_a_day_beside_a_million_replies() {
        let mut flood_counts = Vec::new();
        for _day in 0..60 {
            let recent_count = 1_000_000 + flood_counts.iter().rev().take(14).sum::<usize>();
            let quota = &mut Quota { recent_count, ..Quota::default() };
            flood_counts.push(offer_replies(quota, 0, ReplyTag(1), usize::MAX));
            assert_eq!(offer_replies(quota, 1, ReplyTag(1), 10_000), 10_000);
        }
        assert!(
            flood_counts.iter().all(|count| (20_000..35_000).contains(count)),
            "{flood_counts:?}"
        );
    }

    #[test]
    fn guaranteed_quota_remains_when_floods_fill_the_file_or_the_table() {
        let quota = &mut Quota::default();
        let counts = [0, 1, 2, 3, 4].map(|key| offer_replies(quota, key, ReplyTag(1), usize::MAX));
        assert_eq!(counts, [65_536, 65_536, 65_536, GUARANTEED_QUOTA, GUARANTEED_QUOTA]);
        let quota = &mut Quota { recent_count: SHARED_CAPACITY + 1, ..Quota::default() };
        assert_eq!(offer_replies(quota, 0, ReplyTag(1), usize::MAX), GUARANTEED_QUOTA);
    }

    #[test]
    fn reply_without_a_tag_has_only_the_guaranteed_quota_of_a_small_log() {
        for (excess_count, expected_count) in [(0, GUARANTEED_QUOTA), (1, 0)] {
            let recent_count = MAX_SMALL_LOG_REPLY_COUNT + excess_count;
            let quota = &mut Quota { recent_count, ..Quota::default() };
            assert_eq!(offer_replies(quota, 0, ReplyTag::NONE, usize::MAX), expected_count);
        }
    }
}
