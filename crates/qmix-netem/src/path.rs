//! When a datagram arrives, if it does.

use std::borrow::Cow;
use std::net::SocketAddr;
use std::num::NonZeroU32;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tokio::time::Instant;

use crate::loss::RandomLoss;

/// The headers of IP and UDP.
const IPV4_HEADER_BYTES: usize = 28;
const IPV6_HEADER_BYTES: usize = 48;

/// A link of limited rate behind a FIFO queue.
pub struct Bottleneck {
    /// `None` is unlimited.
    rate_mbit: Option<NonZeroU32>,
    /// Replaces `rate_mbit` unless it is 0.
    override_mbit: AtomicU32,
    /// The datagrams that would wait longer in the queue are dropped.
    max_queue_delay: Duration,
    busy_until: Mutex<Instant>,
}

impl Bottleneck {
    pub(crate) fn new(rate_mbit: Option<NonZeroU32>, max_queue_delay: Duration) -> Self {
        Self {
            rate_mbit,
            override_mbit: 0.into(),
            max_queue_delay,
            busy_until: Mutex::new(Instant::now()),
        }
    }

    /// `None` restores the rate of the link's settings.
    pub fn override_rate(&self, rate_mbit: Option<NonZeroU32>) {
        self.override_mbit.store(rate_mbit.map_or(0, u32::from), Ordering::Relaxed);
    }

    fn get_rate_mbit(&self) -> Option<NonZeroU32> {
        NonZeroU32::new(self.override_mbit.load(Ordering::Relaxed)).or(self.rate_mbit)
    }

    /// Returns the time at which the last byte leaves, or `None` if the queue is full.
    fn enqueue_bytes(&self, now: Instant, byte_count: usize) -> Option<Instant> {
        let Some(rate_mbit) = self.get_rate_mbit() else { return Some(now) };
        let cost = Duration::from_micros(8 * byte_count as u64) / rate_mbit.get();
        let mut busy_until = self.busy_until.lock();
        (*busy_until <= now + self.max_queue_delay).then(|| {
            *busy_until = now.max(*busy_until) + cost;
            *busy_until
        })
    }
}

/// One direction of a socket.
pub struct Path {
    pub delay: Duration,
    pub jitter: Duration,
    pub mtu: Option<u16>,
    pub loss: Option<RandomLoss>,
    /// This fraction of the datagrams is late by a uniformly random part of `reorder_delay`.
    pub reorder_fraction: f64,
    pub reorder_delay: Duration,
    pub rng: Mutex<SmallRng>,
    pub bottleneck: Option<Arc<Bottleneck>>,
    pub is_open: Box<dyn Fn() -> bool + Send + Sync>,
}

impl Path {
    /// Returns a path without delay, random loss or reordering.
    pub fn new(
        bottleneck: Option<Arc<Bottleneck>>,
        is_open: Box<dyn Fn() -> bool + Send + Sync>,
        seed: u64,
    ) -> Self {
        let (delay, jitter, mtu, loss, reorder_fraction, reorder_delay) = Default::default();
        let rng = SmallRng::seed_from_u64(seed).into();
        Self { delay, jitter, mtu, loss, reorder_fraction, reorder_delay, rng, bottleneck, is_open }
    }

    /// Returns the datagrams of a batch that fit the MTU and are not lost. Each datagram but the last
    /// has `segment_size` bytes.
    pub fn filter_datagrams<'batch>(
        &self,
        batch: &'batch [u8],
        segment_size: usize,
        peer_address: SocketAddr,
    ) -> Cow<'batch, [u8]> {
        let is_ipv4 = peer_address.ip().to_canonical().is_ipv4();
        let header_bytes = if is_ipv4 { IPV4_HEADER_BYTES } else { IPV6_HEADER_BYTES };
        let is_delivered = |datagram: &&[u8]| {
            self.mtu.is_none_or(|mtu| header_bytes + datagram.len() <= mtu.into())
                && !self.loss.as_ref().is_some_and(|loss| loss.draw_loss(&mut self.rng.lock()))
        };
        let datagrams = batch.chunks(segment_size.max(1));
        let delivered: Vec<_> = datagrams.clone().filter(is_delivered).collect();
        if delivered.len() == datagrams.len() { batch.into() } else { delivered.concat().into() }
    }

    /// Returns `None` if the datagram is lost.
    pub fn draw_arrival_time(&self, byte_count: usize) -> Option<Instant> {
        let now = (self.is_open)().then(Instant::now)?;
        let departure_time = match &self.bottleneck {
            Some(bottleneck) => bottleneck.enqueue_bytes(now, byte_count)?,
            None => now,
        };
        Some(departure_time + self.delay + self.jitter.mul_f64(self.rng.lock().random()))
    }

    /// Returns by how much the next datagram is late, if it is.
    pub fn draw_reorder_delay(&self) -> Option<Duration> {
        (self.reorder_fraction > 0.0 && self.rng.lock().random::<f64>() < self.reorder_fraction)
            .then(|| self.reorder_delay.mul_f64(self.rng.lock().random()))
    }

    /// Returns whether a datagram waits for anything but the bottleneck.
    pub fn has_delay(&self) -> bool {
        !(self.delay + self.jitter + self.reorder_delay).is_zero()
    }

    /// Returns whether a datagram can bypass the queue, which saves its copy.
    pub fn is_immediate(&self) -> bool {
        !self.has_delay()
            && self.bottleneck.as_ref().is_none_or(|link| link.get_rate_mbit().is_none())
            && (self.is_open)()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_path(mtu: Option<u16>, loss: Option<RandomLoss>) -> Path {
        Path { mtu, loss, ..Path::new(None, Box::new(|| true), rand::random()) }
    }

    #[test]
    fn mtu_includes_the_headers_of_the_address_family() {
        let path = build_path(Some(1500), None);
        for (address, max_bytes) in [("127.0.0.1:1", 1472), ("[::1]:1", 1452)] {
            let count_bytes = |segment_size| {
                path.filter_datagrams(&[0; 3000], segment_size, address.parse().unwrap()).len()
            };
            assert_eq!(count_bytes(max_bytes), 3000);
            assert_eq!(count_bytes(max_bytes + 1), 3000 % (max_bytes + 1));
        }
    }

    #[test]
    fn loss_has_the_given_share_and_burst_length_within_a_batch() {
        let batch: Vec<u8> = (0..1_000_000u32).flat_map(u32::to_le_bytes).collect();
        for burst_count in [1, 10] {
            let loss = RandomLoss::new(0.1, burst_count.try_into().unwrap());
            let path = build_path(None, Some(loss));
            let delivered = path.filter_datagrams(&batch, 4, "127.0.0.1:1".parse().unwrap());
            let indexes: Vec<_> =
                delivered.as_chunks().0.iter().map(|&bytes| u32::from_le_bytes(bytes)).collect();
            assert!((893_000..907_000).contains(&indexes.len()), "{}", indexes.len());
            assert!(indexes.windows(2).all(|pair| (pair[1] - pair[0] - 1) % burst_count == 0));
        }
    }
}
