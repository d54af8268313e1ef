//! When a slot begins, and which packets it carries.

use std::time::Duration;

use qmix_protocol::{CascadeId, Time};
use rand::Rng;
use rand::seq::SliceRandom;

use super::pacing::MAX_SLOT_INTERVAL;
use super::queues::MAX_CLAIMED_UNSETTLED_COUNT;
use super::tracing_risk::{LONG_INTERVAL_COUNT, OVERLOAD_INTERVAL_COUNT, list_covered_cascades};
use crate::{
    CoverMode, Pacing, SchedulerAction, SchedulerCore, SlotContent, SourceCore, TracingRisk,
    lock_value,
};

/// Without cover, the mean time after which refused and unsettled tips are tried again.
const RETRY_INTERVAL: Duration = Duration::from_secs(15);

/// A new page learns the open set with its first packet. Until then it has one packet at a time, for a
/// random cascade. A rush of new pages would otherwise send to each active cascade at the default interval.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum FirstContact {
    /// The delay follows a failure of the packet.
    Due {
        time: Time,
        retry_delay: Duration,
    },
    /// A packet that is large or is never created gives no result, so this state alone blocks no slot.
    Started {
        retry_delay: Duration,
    },
    Finished,
}

impl FirstContact {
    pub const INITIAL: Self =
        Self::Due { time: Time(Duration::ZERO), retry_delay: Duration::from_secs(5) };
    /// An overloaded gateway does not state the page interval, so a refused page must slow down by itself.
    const BACKOFF_FACTOR: u32 = 4;

    fn is_due(self, now: Time, running_packet_count: usize) -> bool {
        match self {
            Self::Due { time, .. } => time <= now,
            Self::Started { .. } => running_packet_count == 0,
            Self::Finished => true,
        }
    }

    pub fn handle_result(&mut self, now: Time, has_failed: bool) {
        let Self::Started { retry_delay } = *self else { return };
        let next_delay = (retry_delay * Self::BACKOFF_FACTOR).min(MAX_SLOT_INTERVAL);
        *self = match has_failed {
            true => Self::Due { time: now + retry_delay, retry_delay: next_delay },
            false => Self::Finished,
        };
    }
}

impl<E: Clone> SchedulerCore<E> {
    /// Without cover, a tip does not wait for a slot.
    pub(super) fn is_tip_due(&self) -> bool {
        self.has_new_tip && self.cover_mode == CoverMode::Off
    }

    pub(super) fn handle_timeout(&mut self, now: Time) {
        let Some(slot_time) = self.queues.next_slot_time else { return };
        self.send_large_packets(now);
        if slot_time <= now {
            let was_interval_unknown = self.was_interval_unknown;
            self.schedule_slot(now);
            if was_interval_unknown && self.source.get_page_interval().is_some() {
                return;
            }
        } else if !self.is_tip_due() {
            return;
        }
        self.has_new_tip = false;
        self.fill_slot(now);
    }

    pub(super) fn schedule_first_slot(&mut self, now: Time) {
        self.update_tracing_risk(now, false);
        let queues = &mut self.queues;
        if queues.queued.iter().any(|job| job.mailbox.is_none()) {
            queues.next_tip_time = queues.pacing.map(|pacing| now + pacing.get_resume_delay());
        }
        let interval = queues.pacing.map_or(RETRY_INTERVAL, |pacing| pacing.get_slot_interval());
        queues.next_slot_time = Some(now + interval.mul_f64(self.rng.random()));
        self.schedule_large_slot(now);
    }

    fn schedule_slot(&mut self, now: Time) {
        let SourceCore { network, .. } = &self.source;
        if self.cover_mode != CoverMode::Off && lock_value(&network.overload_claim).is_some() {
            self.actions.push_back(SchedulerAction::VerifyOverload);
        }
        let was_overloaded = network.take_overload();
        self.was_interval_unknown = self.source.get_open_set().is_none();
        let pacing = Pacing::select(self.cover_mode, &self.source);
        self.queues.pacing = (pacing.zip(self.queues.pacing))
            .map(|(pacing, previous)| pacing.adjust_for_overload(&previous, was_overloaded));
        self.update_tracing_risk(now, was_overloaded);
        let delay = match self.queues.pacing {
            Some(pacing) => pacing.draw_slot_delay(&mut self.rng),
            None => RETRY_INTERVAL.mul_f64(self.rng.random_range(0.0..2.0)),
        };
        self.queues.next_slot_time = Some(now + delay);
        self.schedule_large_slot(now);
    }

    /// With another `cover_mode` than `Directory`, the user has chosen the interval.
    fn update_tracing_risk(&mut self, now: Time, was_overloaded: bool) {
        let Some(pacing) = self.queues.pacing else { return };
        if was_overloaded {
            let end_time = now + pacing.get_slot_interval() * OVERLOAD_INTERVAL_COUNT;
            self.overload_end_time = self.overload_end_time.max(Some(end_time));
        }
        let end_time =
            self.source.get_page_interval().map(|interval| now + interval * LONG_INTERVAL_COUNT);
        self.long_interval_end_time = self.long_interval_end_time.max(end_time);
        let risk = if pacing.is_slowed() || self.overload_end_time > Some(now) {
            Some(TracingRisk::Overload)
        } else if self.cover_mode == CoverMode::Directory {
            let was_long = self.long_interval_end_time > Some(now);
            TracingRisk::find_in_network(&self.source)
                .or(was_long.then_some(TracingRisk::LongInterval))
        } else {
            None
        };
        let link_risk = (self.congestion_end_time > Some(now)).then_some(TracingRisk::SlowLink);
        self.queues.status.tracing_risk = risk.or(link_risk);
    }

    pub(super) fn is_awaiting_open_set(&self) -> bool {
        self.cover_mode == CoverMode::Directory
            && self.first_contact != FirstContact::Finished
            && self.source.get_directory().has_reserve_cascade()
            && self.source.get_open_set().is_none()
    }

    fn fill_slot(&mut self, now: Time) {
        let SourceCore { network, timing, .. } = &self.source;
        let Some(pacing) = self.queues.pacing else { return self.send_waiting_packets(now) };
        let is_new = self.is_awaiting_open_set();
        let covered_ids = match self.cover_mode {
            _ if is_new && !self.first_contact.is_due(now, self.running_packet_count) => return,
            _ if is_new => Vec::new(),
            CoverMode::Directory => list_covered_cascades(&self.source),
            _ => Vec::new(),
        };
        // Each further packet would delay the earlier ones, until all of them time out.
        if network.congestion.is_congested(now, timing.health_hedge_delay)
            || network.congestion.is_check_limit_reached(&covered_ids)
        {
            let duration = pacing.get_slot_interval() * OVERLOAD_INTERVAL_COUNT;
            self.congestion_end_time = Some(now + duration);
            return self.update_tracing_risk(now, false);
        }
        if is_new && let FirstContact::Due { retry_delay, .. } = self.first_contact {
            self.first_contact = FirstContact::Started { retry_delay };
        }
        self.send_to_each_cascade(now, covered_ids);
    }

    fn send_waiting_packets(&mut self, now: Time) {
        let retry_count = self.queues.unsettled.len().min(MAX_CLAIMED_UNSETTLED_COUNT);
        let retries = self.queues.unsettled.drain(..retry_count).map(|packet| packet.content);
        let tips = self.queues.queued.drain(..).map(|job| SlotContent::Job(job.into()));
        for content in Vec::from_iter(retries.chain(tips)) {
            self.send_packet(now, content, None);
        }
    }

    /// Sends the next packet, and cover to the other cascades of `ids`. A new packet goes to a random
    /// one, since a newsroom would notice a thread that leaves a fixed one. Each cascade gets one packet
    /// in any case, in a random order.
    fn send_to_each_cascade(&mut self, now: Time, mut ids: Vec<CascadeId>) {
        let (content, posted_id) = self.take_next_content(now);
        ids.shuffle(&mut self.rng);
        ids.sort_by_key(|&id| Some(id) != posted_id);
        let mut packets = vec![(content, ids.first().copied())];
        packets.extend(ids.iter().skip(1).map(|&id| (SlotContent::NewCover, Some(id))));
        packets.shuffle(&mut self.rng);
        for (content, preferred_cascade) in packets {
            self.send_packet(now, content, preferred_cascade);
        }
    }

    /// Also returns the cascade to which the content's packet was posted, if it has one.
    fn take_next_content(&mut self, now: Time) -> (SlotContent<E>, Option<CascadeId>) {
        if !std::mem::take(&mut self.was_last_slot_retry)
            && let Some(packet) = self.queues.unsettled.pop_front()
        {
            self.was_last_slot_retry = true;
            return (packet.content, Some(packet.cascade));
        }
        let tip = self.queues.take_due_tip(now);
        (tip.map_or(SlotContent::NewCover, |job| SlotContent::Job(job.into())), None)
    }

    pub(super) fn send_packet(
        &mut self,
        now: Time,
        mut content: SlotContent<E>,
        preferred_cascade: Option<CascadeId>,
    ) {
        if let SlotContent::Job(job) = &mut content {
            self.queues.start_job(now, job);
        }
        self.running_packet_count += 1;
        self.actions.push_back(SchedulerAction::SendPacket { content, preferred_cascade });
    }
}
