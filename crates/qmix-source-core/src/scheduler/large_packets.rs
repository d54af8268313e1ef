//! When a page sends large packets. See `journal/large-packets.md`.
//!
//! Large cover is a Poisson process, and a long tip leaves at once as one more of its points. The
//! process has no memory, so the time of a packet does not show whether it is a tip. Cover is not
//! repeated after a refusal, so a refused tip is not either. It leaves in parts, as in a network without
//! large packets, unless it can replace the next large cover packet first.

use std::time::Duration;

use qmix_protocol::Time;
use qmix_protocol::directory::Parameters;
use rand::Rng;
use rand::seq::IteratorRandom;
use rand_distr::Exp1;

use super::tracing_risk::{list_covered_cascades, list_open_cascades};
use crate::{Job, SchedulerCore, SlotContent};

impl<E: Clone> SchedulerCore<E> {
    /// Returns the mean time between two large cover packets. The network keeps the standard packets
    /// of all pages within the capacity of its open cascades. So the interval grows with that capacity,
    /// and with the time between two of this page's standard packets.
    fn compute_large_interval(&self) -> Option<Duration> {
        let directory = self.source.get_directory();
        let intervals = directory.iter_usable_large_cascades().map(|cascade| {
            let parameters = &cascade.parameters;
            match self.source.has_proxy {
                true => parameters.proxy_page_interval_ms,
                false => parameters.page_interval_ms,
            }
        });
        let base_interval = Duration::from_millis(intervals.max()?.into());
        // A rush of new pages must not fill the cascade, so they assume the busiest network.
        if self.is_awaiting_open_set() {
            let slowdown =
                Parameters::MAX_PAGE_INTERVAL_MS / Parameters::default().page_interval_ms;
            return Some(
                base_interval * slowdown * directory.iter_standard_cascades().count() as u32,
            );
        }
        let cascade_count = match list_covered_cascades(&self.source).len() {
            0 => list_open_cascades(&self.source, &directory).len().max(1),
            _ => 1,
        };
        Some(base_interval.mul_f64(self.queues.pacing?.compute_slowdown() * cascade_count as f64))
    }

    /// Draws the time of the next large slot from the current interval. That may be repeated at any time.
    pub(super) fn schedule_large_slot(&mut self, now: Time) {
        let interval = self.compute_large_interval();
        self.queues.status.large_interval_seconds = interval.map(|value| value.as_secs_f64());
        self.queues.next_large_slot_time =
            interval.map(|interval| now + interval.mul_f64(self.rng.sample(Exp1)));
    }

    pub(super) fn get_large_timeout(&self) -> Option<Time> {
        let slot_time = self.queues.next_large_slot_time?;
        Some(if self.find_due_large_tip().is_some() { Time::default() } else { slot_time })
    }

    pub(super) fn send_large_packets(&mut self, now: Time) {
        let Some(slot_time) = self.queues.next_large_slot_time else { return };
        while let Some(index) = self.find_due_large_tip() {
            self.send_large_packet(now, Some(index));
        }
        if slot_time <= now {
            self.schedule_large_slot(now);
            let tip_index = self.queues.queued.iter().position(Job::may_use_large_packet);
            self.send_large_packet(now, tip_index);
        }
    }

    /// Returns the index of the first queued tip that leaves at once.
    fn find_due_large_tip(&self) -> Option<usize> {
        self.queues.queued.iter().position(|job| self.queues.uses_large_packet(job))
    }

    /// Sends the queued tip at `tip_index`, or else cover.
    fn send_large_packet(&mut self, now: Time, tip_index: Option<usize>) {
        let directory = self.source.get_directory();
        let Some(cascade) = directory.iter_usable_large_cascades().choose(&mut self.rng) else {
            return self.queues.takes_large_packets = false;
        };
        let content = match tip_index.and_then(|index| self.queues.queued.remove(index)) {
            Some(mut job) => {
                job.has_large_attempt = false;
                SlotContent::Job(job.into())
            }
            None => SlotContent::NewCover,
        };
        self.send_packet(now, content, Some(cascade.id));
    }
}
