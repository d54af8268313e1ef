//! The scheduler for all bytes that a relay sends. See `journal/budgets.md`.
//!
//! The relay sends no faster than its link, so the queue forms here and not in a router, which
//! ignores traffic classes. Control messages and short responses are charged and never wait. All
//! other data belongs to a [`TrafficClass`], and the classes that have data share the link by their
//! weights.

mod downloads;
mod pacing;

use std::collections::VecDeque;
use std::num::NonZeroU32;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use qmix_protocol::directory::capacity::compute_payload_rate;
use quinn::AsyncUdpSocket;
use tokio::sync::Notify;
use tokio::time::Instant;

use crate::runtime::byte_rate_limit::ByteRateLimit;
use crate::runtime::scope::Scope;
use downloads::DownloadQueue;
pub use pacing::pace_socket;

/// Unused capacity is kept for this long, which compensates for late timers.
const BURST_DURATION: Duration = Duration::from_millis(10);
/// Newsrooms all download a batch at once. So [`TrafficClass::Download`] keeps the share that it did not
/// use, up to this much of the link's time, and goes first until that is spent.
const DOWNLOAD_BURST_DURATION: Duration = Duration::from_millis(500);
/// The bytes of UDP payload for each byte of messages, with QUIC's headers at an MTU of 1,500.
const DATAGRAM_BYTES_FACTOR: f64 = 1.03;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TrafficClass {
    /// Lane blocks and shards that a peer gets for the first time. Admission bounds their rate.
    Batch,
    /// Long HTTPS responses. A bucket page is the last transfer of a tip, so they must not starve.
    Download,
    /// Data that a peer requests again or beyond its share, and archives. Admission does not limit
    /// its rate.
    Repeat,
}

impl TrafficClass {
    const ALL: [Self; 3] = [Self::Batch, Self::Download, Self::Repeat];

    /// Returns the percentage of the link that the class gets while all classes have data.
    fn get_weight(self) -> f64 {
        match self {
            Self::Batch => 75.0,
            Self::Download => 20.0,
            Self::Repeat => 5.0,
        }
    }

    /// Returns the multiple of an item's length that is charged. `Repeat` thus uses at most half of
    /// the link, so that a queue in a router drains while a faulty peer requests repeats.
    fn get_cost_factor(self) -> usize {
        if self == Self::Repeat { 2 } else { 1 }
    }
}

/// Data that waits for the uplink.
pub trait TrafficQueue: Send + Sync {
    /// Starts to send the next item of `class`, if one is ready, and returns its length in bytes.
    fn release_item(&self, class: TrafficClass) -> Option<usize>;
}

pub struct Uplink {
    /// The bytes of messages per second at the configured bandwidth.
    pub max_rate: f64,
    /// Notified when a queue may have an item that is ready.
    pub readiness: Arc<Notify>,
    limit: ByteRateLimit,
    datagram_limit: Arc<ByteRateLimit>,
    downloads: Arc<DownloadQueue>,
    scheduler: Mutex<Scheduler>,
}

/// Start-time fair queuing among the classes, and round robin among the queues within a class.
#[derive(Default)]
struct Scheduler {
    queues: VecDeque<Weak<dyn TrafficQueue>>,
    /// For each class, the bytes per weight by which it is ahead of the last released item.
    leads: [f64; TrafficClass::ALL.len()],
    /// The lower bounds of `leads`. A negative lead is a share that the class has kept.
    min_leads: [f64; TrafficClass::ALL.len()],
}

impl Scheduler {
    /// Returns the bytes to charge, or `None` if no item is ready.
    fn release_item(&mut self) -> Option<usize> {
        let mut classes = TrafficClass::ALL;
        classes.sort_by(|&a, &b| self.leads[a as usize].total_cmp(&self.leads[b as usize]));
        // A link returns to `Batch` as time passes, which may happen between two of these attempts.
        let mut attempts = classes.into_iter().chain([TrafficClass::Batch]);
        let (class, index, byte_count) = attempts.find_map(|class| {
            (self.queues.iter().zip(0..)).find_map(|(queue, index)| {
                Some((class, index, queue.upgrade()?.release_item(class)?))
            })
        })?;
        self.queues.make_contiguous()[index..].rotate_left(1);
        let (cost, elapsed) =
            (byte_count * class.get_cost_factor(), self.leads[class as usize].max(0.0));
        self.lower_leads(elapsed);
        self.leads[class as usize] += cost as f64 / class.get_weight();
        Some(cost)
    }

    fn lower_leads(&mut self, elapsed: f64) {
        for (lead, min_lead) in self.leads.iter_mut().zip(self.min_leads) {
            *lead = (*lead - elapsed).max(min_lead);
        }
    }
}

impl Uplink {
    pub fn new(bandwidth_mbit: NonZeroU32) -> Self {
        let max_rate = compute_payload_rate(bandwidth_mbit.get());
        let (mut scheduler, class) = (Scheduler::default(), TrafficClass::Download);
        scheduler.min_leads[class as usize] =
            -max_rate * DOWNLOAD_BURST_DURATION.as_secs_f64() / class.get_weight();
        let uplink = Self {
            max_rate,
            readiness: Arc::default(),
            limit: ByteRateLimit::new(max_rate, BURST_DURATION),
            datagram_limit: ByteRateLimit::new(DATAGRAM_BYTES_FACTOR * max_rate, BURST_DURATION)
                .into(),
            downloads: Arc::default(),
            scheduler: Mutex::new(scheduler),
        };
        uplink.register_queue(&uplink.downloads);
        uplink
    }

    /// Runs the scheduler until `scope` stops.
    pub fn start(scope: &Scope, bandwidth_mbit: NonZeroU32) -> Arc<Self> {
        let uplink = Arc::new(Self::new(bandwidth_mbit));
        scope.spawn_task(uplink.clone().run_scheduler());
        uplink
    }

    #[cfg(test)]
    pub fn start_unlimited() -> Arc<Self> {
        Self::start(&Scope::create_root(), NonZeroU32::MAX)
    }

    /// Schedules the items of `queue` until it is dropped.
    pub fn register_queue(&self, queue: &Arc<impl TrafficQueue + 'static>) {
        let queues = &mut self.scheduler.lock().queues;
        queues.retain(|queue| queue.strong_count() > 0);
        queues.push_back(Arc::downgrade(queue) as Weak<_>);
    }

    /// Makes the connection on `socket` wait while those of all wrapped sockets fill the link.
    pub fn wrap_peer_socket(&self, socket: Arc<dyn AsyncUdpSocket>) -> Arc<dyn AsyncUdpSocket> {
        pace_socket(socket, self.datagram_limit.clone(), Duration::ZERO)
    }

    /// Counts bytes that are sent without waiting.
    pub fn charge_bytes(&self, byte_count: usize) {
        self.limit.charge_bytes(byte_count);
    }

    /// The classes keep the shares that they would have had if `Batch` had used the link.
    fn record_idle_time(&self, duration: Duration) {
        let byte_count = self.max_rate * duration.as_secs_f64();
        self.scheduler.lock().lower_leads(byte_count / TrafficClass::Batch.get_weight());
    }

    async fn run_scheduler(self: Arc<Self>) {
        loop {
            self.limit.wait_until_ready().await;
            let cost = self.scheduler.lock().release_item();
            match cost {
                Some(byte_count) => self.charge_bytes(byte_count),
                None => {
                    let start_time = Instant::now();
                    self.readiness.notified().await;
                    self.record_idle_time(start_time.elapsed());
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Has unlimited items of the classes that have an item length, and sums the released bytes.
    #[derive(Default)]
    struct BusyQueue {
        item_lengths: Mutex<[Option<usize>; 3]>,
        released_bytes: Mutex<[usize; 3]>,
    }

    impl TrafficQueue for BusyQueue {
        fn release_item(&self, class: TrafficClass) -> Option<usize> {
            let length = self.item_lengths.lock()[class as usize]?;
            self.released_bytes.lock()[class as usize] += length;
            Some(length)
        }
    }

    #[test]
    fn downloads_keep_their_unused_share_for_one_burst() {
        let (uplink, queue) = (Uplink::new(NonZeroU32::MIN), Arc::new(BusyQueue::default()));
        uplink.register_queue(&queue);
        let send_bytes = |item_lengths, byte_count: usize| {
            *queue.item_lengths.lock() = item_lengths;
            (0..byte_count / 10).for_each(|_| _ = uplink.scheduler.lock().release_item());
            std::mem::take(&mut *queue.released_bytes.lock())
        };
        let max_burst_bytes = (uplink.max_rate * DOWNLOAD_BURST_DURATION.as_secs_f64()) as usize;
        for (batch_bytes, idle_bytes, burst_bytes) in
            [(75_000, 0.0, 20_000), (0, 75_000.0, 20_000), (8_000_000, 0.0, max_burst_bytes)]
        {
            uplink.record_idle_time(Duration::from_secs_f64(idle_bytes / uplink.max_rate));
            send_bytes([Some(10), None, None], batch_bytes);
            let [batch_bytes, ..] = send_bytes([Some(10), Some(10), None], burst_bytes);
            assert!(batch_bytes <= 20, "{batch_bytes}");
            let [batch_bytes, ..] = send_bytes([Some(10), Some(10), None], 9500);
            assert!(batch_bytes.abs_diff(7500) <= 50, "{batch_bytes}");
        }
    }

    #[test]
    fn classes_share_the_link_by_weight_whatever_their_item_lengths_and_earlier_idle_time() {
        let (uplink, queue) = (Uplink::new(NonZeroU32::MIN), Arc::new(BusyQueue::default()));
        uplink.register_queue(&queue);
        for (item_lengths, expected_permilles) in [
            ([None, Some(65), None], [0, 1000, 0]),
            ([Some(140), Some(65), Some(700)], [750, 200, 25]),
            ([None, Some(8), Some(140)], [0, 800, 100]),
            ([Some(140), None, None], [1000, 0, 0]),
        ] {
            *queue.item_lengths.lock() = item_lengths;
            let mut cost = 0;
            while cost < 1_000_000 {
                cost += uplink.scheduler.lock().release_item().unwrap();
            }
            let released_bytes = std::mem::take(&mut *queue.released_bytes.lock());
            for (byte_count, expected) in released_bytes.into_iter().zip(expected_permilles) {
                assert!((byte_count / 1000).abs_diff(expected) <= 3, "{released_bytes:?}");
            }
        }
    }
}
