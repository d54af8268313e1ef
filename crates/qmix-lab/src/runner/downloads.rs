//! Sums what the newsrooms of all machines downloaded.

use super::record::Record;
use crate::report::Downloads;

const SECONDS_PER_DAY: f64 = 86_400.0;

pub(super) fn summarize_downloads<'a>(
    records: impl Iterator<Item = &'a Record>,
    duration_seconds: f64,
) -> Downloads {
    let (mut downloads, mut total_bytes, mut total_follower_count) = (Downloads::default(), 0, 0);
    for record in records {
        let Record::Downloads { follower_count: count @ 1.., member_bytes } = record else {
            continue;
        };
        for (cascade, byte_counts) in member_bytes {
            let totals = downloads.member_bytes.entry(*cascade).or_default();
            totals.resize(byte_counts.len(), 0);
            totals.iter_mut().zip(byte_counts).for_each(|(total, bytes)| *total += bytes);
        }
        let byte_count: u64 = member_bytes.iter().flat_map(|item| &item.1).sum();
        downloads.max_newsroom_bytes = downloads.max_newsroom_bytes.max(byte_count / count);
        downloads.sharing_newsroom_count += if *count > 1 { *count } else { 0 };
        total_bytes += byte_count;
        total_follower_count += count;
    }
    let scale_to_day = |bytes: u64| (bytes as f64 * SECONDS_PER_DAY / duration_seconds) as u64;
    downloads.mean_newsroom_bytes = total_bytes / total_follower_count.max(1);
    downloads.mean_newsroom_bytes_per_day = scale_to_day(downloads.mean_newsroom_bytes);
    downloads.max_newsroom_bytes_per_day = scale_to_day(downloads.max_newsroom_bytes);
    downloads
}
