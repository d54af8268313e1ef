//! Bounds what a peer's requests add to the planned transfers. See `journal/flooding-peers.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use super::route::is_push_receiver;
use super::{ObjectId, SendKind};
use crate::context::Context;
use crate::ids::{Peer, Time};
use crate::link_share::{BURST_DURATION, REQUEST_COPY_COUNT, count_block_fetch_copies};
use crate::rate_limit::RateLimit;

/// A peer may at once request one copy of the packets that the cascade admits in this time. That
/// exceeds what one member sends another of all open batches, which a restarted member needs.
const CATCH_UP_DURATION: Duration = Duration::from_secs(12);
/// With f stalling leaders, batches are retired up to 5.6 s apart.
const RETIREMENT_TIMEOUT: Duration = Duration::from_secs(6);

#[derive(Debug, Default)]
struct PeerBudget {
    /// The lane blocks that the peer gets ahead of all batches.
    block_limit: RateLimit,
    /// All other unplanned shards, which it gets in the lowest class.
    repeat_limit: RateLimit,
}

#[derive(Debug, Default)]
pub struct RequestBudgets {
    peers: BTreeMap<Peer, PeerBudget>,
    retirement_time: Time,
}

impl RequestBudgets {
    pub fn handle_retired(&mut self, now: Time) {
        self.retirement_time = now;
    }

    pub fn is_retirement_overdue(&self, now: Time) -> bool {
        now.since(self.retirement_time) >= RETIREMENT_TIMEOUT
    }

    /// Returns how to send the `byte_count` bytes of shards that `peer` has requested, or `None` if it
    /// has to request them again later. `kind` says whether the member has sent them before.
    pub fn admit_request(
        &mut self,
        context: &Context,
        peer: Peer,
        object: ObjectId,
        mut kind: SendKind,
        byte_count: usize,
    ) -> Option<SendKind> {
        let (budget, now) = (self.peers.entry(peer).or_default(), context.now);
        let layout = context.committee().layout;
        let packet_rate = context.get_current_parameters().compute_peak_packet_rate(layout);
        let packet_length = context.committee().packet_size.mixed_length();
        // The time in which the cascade admits `byte_count` bytes.
        let cost =
            Duration::from_secs_f64(byte_count as f64 / (packet_rate * packet_length as f64));
        if kind == SendKind::First {
            let is_urgent = if let ObjectId::Block { .. } = object {
                let cost = cost.div_f64(count_block_fetch_copies(layout));
                budget.block_limit.try_consume(now, cost, BURST_DURATION)
            } else {
                is_push_receiver(context, object, peer)
            };
            if is_urgent {
                return Some(kind);
            }
            kind = SendKind::Repeat;
        }
        let [cost, burst] = [cost, CATCH_UP_DURATION].map(|time| time.div_f64(REQUEST_COPY_COUNT));
        (budget.repeat_limit.try_consume(now, cost, burst) || self.is_retirement_overdue(now))
            .then_some(kind)
    }
}
