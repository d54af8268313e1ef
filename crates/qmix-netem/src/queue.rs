//! The datagrams that are on their way in one direction of a socket.

use std::collections::BTreeMap;
use std::pin::Pin;
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;

use tokio::time::{Instant, Sleep, sleep_until};

use crate::path::Path;

pub struct DelayQueue<Metadata> {
    /// Batches of datagrams, by their arrival time and then in the order of insertion.
    batches: BTreeMap<(Instant, u64), (Metadata, Vec<u8>)>,
    inserted_count: u64,
    /// A batch may leave this long before its arrival time, also without entering the queue.
    tolerance: Option<Duration>,
    /// The arrival time of the latest batch. Jitter does not let another one overtake it.
    last_arrival_time: Instant,
    timer: Pin<Box<Sleep>>,
    /// The reader, if it waits for a batch.
    waker: Option<Waker>,
}

impl<Metadata: Clone> DelayQueue<Metadata> {
    pub fn new(tolerance: Option<Duration>) -> Self {
        let now = Instant::now();
        Self {
            batches: BTreeMap::new(),
            inserted_count: 0,
            tolerance,
            last_arrival_time: now,
            timer: Box::pin(sleep_until(now)),
            waker: None,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.batches.is_empty()
    }

    pub fn can_bypass(&self, arrival_time: Instant) -> bool {
        self.is_empty()
            && self.tolerance.is_some_and(|early| arrival_time <= Instant::now() + early)
    }

    /// Queues `batch`, of which `path` may delay single datagrams beyond `arrival_time`. Each datagram
    /// but the last has `segment_size` bytes.
    pub fn push_batch(
        &mut self,
        path: &Path,
        arrival_time: Instant,
        metadata: Metadata,
        batch: &[u8],
        segment_size: usize,
    ) {
        self.last_arrival_time = self.last_arrival_time.max(arrival_time);
        let mut ordered = Vec::with_capacity(batch.len());
        for datagram in batch.chunks(segment_size) {
            match path.draw_reorder_delay() {
                Some(delay) => {
                    self.insert_batch(self.last_arrival_time + delay, &metadata, datagram.to_vec());
                }
                None => ordered.extend_from_slice(datagram),
            }
        }
        if !ordered.is_empty() {
            self.insert_batch(self.last_arrival_time, &metadata, ordered);
        }
    }

    fn insert_batch(&mut self, arrival_time: Instant, metadata: &Metadata, batch: Vec<u8>) {
        if self.batches.first_key_value().is_none_or(|(&(time, _), _)| arrival_time < time) {
            self.waker.take().into_iter().for_each(Waker::wake);
        }
        self.inserted_count += 1;
        self.batches.insert((arrival_time, self.inserted_count), (metadata.clone(), batch));
    }

    /// Removes the next batch once it has arrived.
    pub fn poll_batch(&mut self, context: &mut Context) -> Poll<(Metadata, Vec<u8>)> {
        self.waker = Some(context.waker().clone());
        let Some(first) = self.batches.first_entry() else { return Poll::Pending };
        let (arrival_time, _) = *first.key();
        if arrival_time > Instant::now() + self.tolerance.unwrap_or_default() {
            self.timer.as_mut().reset(arrival_time);
            ready!(self.timer.as_mut().poll(context));
        }
        self.waker = None;
        Poll::Ready(first.remove())
    }
}

#[cfg(test)]
mod tests {
    use std::future::poll_fn;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_the_given_share_of_datagrams_is_late_by_up_to_the_given_delay() {
        let (delay, reorder_delay) = (Duration::from_millis(100), Duration::from_millis(20));
        let path = Path::new(None, Box::new(|| true), 1);
        let path = Path { reorder_fraction: 0.1, reorder_delay, ..path };
        let (mut queue, start) = (DelayQueue::new(None), Instant::now());
        let batch = Vec::from_iter((0..10_000u32).flat_map(u32::to_be_bytes));
        queue.push_batch(&path, start + delay, (), &batch, 4);
        let ((), ordered) = poll_fn(|context| queue.poll_batch(context)).await;
        assert_eq!(start.elapsed(), delay);
        let mut datagrams = ordered.as_chunks::<4>().0.to_vec();
        assert!(datagrams.is_sorted() && (8900..9100).contains(&datagrams.len()));
        while !queue.is_empty() {
            datagrams.extend(poll_fn(|context| queue.poll_batch(context)).await.1.as_chunks().0);
        }
        assert_eq!(start.elapsed(), delay + reorder_delay);
        datagrams.sort();
        assert_eq!(datagrams.as_flattened(), batch);
    }
}
