//! Measures the delays of a member's links to its group. See `journal/measured-delays.md`.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rand::Rng;

use crate::context::Context;
use crate::directory::capacity::MAX_LINK_DELAY;
use crate::ids::{MemberIndex, Time};
use crate::message::heartbeat::Probe;

const PROBE_INTERVAL: Duration = Duration::from_secs(2);
/// A link's delay is the lowest of this many probes, so a queue or a lost datagram does not raise it.
const PROBE_COUNT: usize = 8;
/// A peer gets at most one response in this time.
const MIN_RESPONSE_INTERVAL: Duration = Duration::from_millis(500);
/// Delays are rounded to multiples of this value, so that jitter leaves the heartbeat unchanged.
const RESOLUTION_MS: u16 = 5;

/// Returns the (f+1)-th lowest of at least 2f delays, or the f-th if there are no more. A missing one is
/// that of a faulty member, so the result lies between two true ones.
pub(super) fn select_delay(
    fault_count: usize,
    delays_ms: impl Iterator<Item = u16>,
) -> Option<u16> {
    let mut delays_ms = Vec::from_iter(delays_ms);
    delays_ms.sort_unstable();
    (delays_ms.len() >= 2 * fault_count)
        .then(|| delays_ms[fault_count.min((delays_ms.len() - 1) / 2)])
}

#[derive(Debug, Default)]
struct Link {
    /// The nonce and the time of the unanswered request. The nonce is secret until the request
    /// arrives, so a peer can seem farther away than it is, but not nearer.
    request: Option<(u64, Time)>,
    /// The round trips of the latest probes, newest first. An unanswered probe has `None`.
    round_trips: VecDeque<Option<Duration>>,
    next_response_time: Time,
}

#[derive(Debug, Default)]
pub struct LinkDelays {
    links: BTreeMap<MemberIndex, Link>,
    next_probe_time: Time,
    delay_ms: Option<u16>,
}

impl LinkDelays {
    /// `from` is a member of this group.
    pub fn handle_probe(&mut self, context: &mut Context, from: MemberIndex, probe: Probe) {
        let (link, now) = (self.links.entry(from).or_default(), context.now);
        match probe {
            Probe::Request { nonce } if now >= link.next_response_time => {
                link.next_response_time = now + MIN_RESPONSE_INTERVAL;
                context.send_to_member(from, Probe::Response { nonce });
            }
            Probe::Request { .. } => {}
            Probe::Response { nonce } => {
                if let Some((_, sent_at)) = link.request.take_if(|request| request.0 == nonce) {
                    link.round_trips[0] = Some(now.since(sent_at));
                    self.update_delay(context);
                }
            }
        }
    }

    pub fn poll(&mut self, context: &mut Context) {
        if !context.is_due(self.next_probe_time) {
            return;
        }
        self.next_probe_time = context.now + PROBE_INTERVAL;
        for member in context.other_members().iter() {
            let (link, nonce) = (self.links.entry(member).or_default(), context.rng.random());
            link.request = Some((nonce, context.now));
            link.round_trips.truncate(PROBE_COUNT - 1);
            link.round_trips.push_front(None);
            context.send_to_member(member, Probe::Request { nonce });
        }
        self.update_delay(context);
    }

    /// Returns the typical one-way delay of the links, if 2f of them have answered recently.
    pub fn get_delay_ms(&self) -> Option<u16> {
        self.delay_ms
    }

    fn update_delay(&mut self, context: &Context) {
        let delays_ms = self.links.values().filter_map(|link| {
            let round_trip = link.round_trips.iter().flatten().min()?;
            Some((*round_trip / 2).min(MAX_LINK_DELAY).as_millis() as u16)
        });
        self.delay_ms = select_delay(context.committee().fault_count(), delays_ms)
            .map(|delay_ms| (delay_ms + RESOLUTION_MS / 2) / RESOLUTION_MS * RESOLUTION_MS);
    }
}
