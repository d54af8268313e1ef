//! The order and overlap of downloads from several mirrors.
//!
//! One slow download does not show whether its mirror or the client's link is slow. So further
//! mirrors are asked, and their rates are compared. Then only the download that would end first
//! continues, with the whole link, for as long as it keeps to that time.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures_util::future::{BoxFuture, select_all};
use tokio::time::{Instant, timeout_at};

use super::mirror_client::DOWNLOAD_TIMEOUT;

/// More downloads would slow each other on a narrow link.
const MAX_CONCURRENT_DOWNLOADS: usize = 3;

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Progress {
    pub received_bytes: usize,
    /// As the mirror has announced it, and at most the size limit of a directory.
    pub remaining_bytes: u64,
}

pub(super) type SharedProgress = Arc<Mutex<Progress>>;

struct Download<'a, T> {
    mirror_index: usize,
    /// A restarted download is not cancelled again, so a mirror that misstates its progress wins once.
    is_restarted: bool,
    future: BoxFuture<'a, T>,
    progress: SharedProgress,
    sampled_bytes: usize,
}

impl<T> Download<'_, T> {
    /// Returns the remaining time at the rate of the last `interval`, unless the download has not
    /// received data both before and in that interval.
    fn estimate_remaining_time(&mut self, interval: Duration) -> Option<Duration> {
        let progress = *self.progress.lock().expect("no code panics under the lock");
        let previous_bytes = std::mem::replace(&mut self.sampled_bytes, progress.received_bytes);
        let new_bytes = progress.received_bytes - previous_bytes;
        (previous_bytes > 0 && new_bytes > 0)
            .then(|| interval.mul_f64(progress.remaining_bytes as f64 / new_bytes as f64))
    }
}

/// Runs `start_download` for the mirrors in the order of their indexes.
pub(super) struct HedgedDownloads<'a, T, F> {
    start_download: F,
    /// The time between two comparisons, each of which may start a download.
    interval: Duration,
    /// Each with its `is_restarted`.
    waiting_indexes: VecDeque<(usize, bool)>,
    downloads: Vec<Download<'a, T>>,
    sample_time: Instant,
    /// The time by which the winner of the last comparison should end.
    expected_end_time: Instant,
    is_on_schedule: bool,
}

impl<'a, T, F: FnMut(usize, SharedProgress) -> BoxFuture<'a, T>> HedgedDownloads<'a, T, F> {
    pub fn new(mirror_count: usize, interval: Duration, start_download: F) -> Self {
        Self {
            start_download,
            interval,
            waiting_indexes: (0..mirror_count).map(|index| (index, false)).collect(),
            downloads: Vec::new(),
            sample_time: Instant::now(),
            expected_end_time: Instant::now(),
            is_on_schedule: false,
        }
    }

    /// Returns the result of the next download that ends, or `None` once every mirror has had one.
    pub async fn wait_for_result(&mut self) -> Option<T> {
        loop {
            if (self.downloads.is_empty() || !self.is_on_schedule)
                && self.downloads.len() < MAX_CONCURRENT_DOWNLOADS
                && let Some((mirror_index, is_restarted)) = self.waiting_indexes.pop_front()
            {
                let progress = SharedProgress::default();
                let future = (self.start_download)(mirror_index, progress.clone());
                let sampled_bytes = 0;
                self.downloads.push(Download {
                    mirror_index,
                    is_restarted,
                    future,
                    progress,
                    sampled_bytes,
                });
            }
            if self.downloads.is_empty() {
                return None;
            }
            let futures = select_all(self.downloads.iter_mut().map(|item| &mut item.future));
            match timeout_at(self.sample_time + self.interval, futures).await {
                Ok((result, index, _)) => {
                    self.downloads.remove(index);
                    return Some(result);
                }
                Err(_) => self.compare_downloads(),
            }
        }
    }

    /// Cancels the downloads that would end later than another one.
    fn compare_downloads(&mut self) {
        let now = Instant::now();
        let interval = now - std::mem::replace(&mut self.sample_time, now);
        let estimates = Vec::from_iter(self.downloads.iter_mut().filter_map(|download| {
            Some((download.estimate_remaining_time(interval)?, download.mirror_index))
        }));
        let Some(&(remaining_time, winner_index)) = estimates.iter().min() else {
            self.is_on_schedule = false;
            return;
        };
        let is_loser = |download: &mut Download<'a, T>| {
            !download.is_restarted
                && download.mirror_index != winner_index
                && estimates.iter().any(|&(_, index)| index == download.mirror_index)
        };
        let waiting_count = self.waiting_indexes.len();
        let losers = self.downloads.extract_if(.., is_loser);
        self.waiting_indexes.extend(losers.map(|download| (download.mirror_index, true)));
        let has_losers = self.waiting_indexes.len() > waiting_count;
        if has_losers {
            self.expected_end_time = now + remaining_time.min(DOWNLOAD_TIMEOUT);
        }
        self.is_on_schedule =
            has_losers || remaining_time <= self.expected_end_time.saturating_duration_since(now);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

    use futures_util::FutureExt;
    use tokio::time::sleep;

    use super::*;

    const FILE_BYTES: u64 = 632_000;
    const STEP: Duration = Duration::from_millis(100);
    /// 96 kbit/s, on which the file alone takes 53 s.
    const SLOW_LINK_RATE: u64 = 12_000;

    #[derive(Clone, Copy)]
    struct Mirror {
        file_bytes: u64,
        /// Returns the mirror's limit in bytes per second, given the bytes that it has sent.
        get_rate: fn(u64) -> u64,
        is_valid: bool,
    }

    const HONEST: Mirror =
        Mirror { file_bytes: FILE_BYTES, get_rate: |_| u64::MAX, is_valid: true };
    const FORGING: Mirror = Mirror { is_valid: false, ..HONEST };
    const TRICKLING: Mirror = Mirror { get_rate: |_| 100, ..FORGING };

    /// Counts a download's share of the link until it is dropped.
    struct RateClaim<'a>(&'a AtomicU64, u64);

    impl Drop for RateClaim<'_> {
        fn drop(&mut self) {
            self.0.fetch_sub(self.1, Relaxed);
        }
    }

    /// Returns the seconds until a valid file has arrived, or `None` if no mirror has one. The
    /// downloads share `link_rate` bytes per second in proportion to their demand.
    async fn measure_download(link_rate: u64, mirrors: &[Mirror]) -> Option<u64> {
        let (start_time, total_demand) = (Instant::now(), &AtomicU64::new(0));
        let download = async |mirror: Mirror, progress: SharedProgress| {
            let mut sent_bytes = 0;
            while sent_bytes < mirror.file_bytes {
                let demand = (mirror.get_rate)(sent_bytes).min(link_rate);
                total_demand.fetch_add(demand, Relaxed);
                let _claim = RateClaim(total_demand, demand);
                sleep(STEP).await;
                let rate = demand * link_rate / total_demand.load(Relaxed).max(link_rate);
                sent_bytes += rate / 10;
                let remaining_bytes = mirror.file_bytes.saturating_sub(sent_bytes);
                *progress.lock().unwrap() =
                    Progress { received_bytes: sent_bytes as usize, remaining_bytes };
            }
            mirror.is_valid
        };
        let start_download = |index: usize, progress| {
            let result = tokio::time::timeout(DOWNLOAD_TIMEOUT, download(mirrors[index], progress));
            result.map(|result| result == Ok(true)).boxed()
        };
        let mut downloads =
            HedgedDownloads::new(mirrors.len(), Duration::from_secs(3), start_download);
        while !downloads.wait_for_result().await? {}
        Some(start_time.elapsed().as_secs())
    }

    #[tokio::test(start_paused = true)]
    async fn further_mirrors_cost_a_slow_link_only_seconds() {
        for mirror_count in [1, 2, 3, 8] {
            let seconds = measure_download(SLOW_LINK_RATE, &vec![HONEST; mirror_count]).await;
            assert!(matches!(seconds, Some(52..=62)), "{mirror_count} mirrors: {seconds:?}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn cheating_mirrors_do_not_block_an_honest_one() {
        let stalling = Mirror { get_rate: |_| 0, ..FORGING };
        let endless = Mirror { file_bytes: 16 << 20, ..FORGING };
        // It wins the comparison, and trickles from then on.
        let slowing =
            Mirror { get_rate: |bytes| if bytes < 150_000 { u64::MAX } else { 100 }, ..FORGING };
        let cases: [(u64, &[Mirror], u64); 8] = [
            (SLOW_LINK_RATE, &[TRICKLING, HONEST], 60),
            (SLOW_LINK_RATE, &[TRICKLING, TRICKLING, TRICKLING, TRICKLING, HONEST], 80),
            (SLOW_LINK_RATE, &[stalling, stalling, HONEST], 60),
            (SLOW_LINK_RATE, &[endless, HONEST], 62),
            (SLOW_LINK_RATE, &[slowing, HONEST], 80),
            (SLOW_LINK_RATE, &[FORGING, HONEST], 115),
            (1_000_000, &[TRICKLING, TRICKLING, HONEST], 7),
            (1_000_000, &[Mirror { get_rate: |_| 6_000, ..FORGING }, HONEST], 4),
        ];
        for (index, (link_rate, mirrors, max_seconds)) in cases.into_iter().enumerate() {
            let seconds = measure_download(link_rate, mirrors).await;
            assert!(
                seconds.is_some_and(|seconds| seconds <= max_seconds),
                "case {index}: {seconds:?}"
            );
        }
    }

    #[tokio::test(start_paused = true)]
    async fn downloads_end_if_every_mirror_trickles() {
        assert_eq!(measure_download(SLOW_LINK_RATE, &[TRICKLING; 4]).await, None);
    }
}
