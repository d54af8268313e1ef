//! Follows the relays' traces backwards from a milestone, which yields its critical path.

use std::collections::{BTreeMap, HashMap};

use qmix::devnet::RelayId;
use qmix_protocol::{GroupIndex, MemberIndex, Peer};

use super::trace::{Breakdown, Category, MessageKey, Milestone, Origin, Reception, Step, Trace};

/// A real path has a few hundred steps at most.
const MAX_STEP_COUNT: usize = 2000;
/// By the clocks of two machines, a message may seem to arrive this much too early.
const CLOCK_TOLERANCE_SECONDS: f64 = 0.05;

/// A step, with its end on the run's clock.
pub type TimedStep<'a> = (f64, &'a Step);

/// A part of a path, in the group that waited for it and at the relay that caused it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Segment {
    pub group: u8,
    pub relay: RelayId,
    pub breakdown: Breakdown,
}

#[derive(Default)]
struct RelayTrace<'a> {
    /// In ascending order of time.
    sends: HashMap<MessageKey, Vec<TimedStep<'a>>>,
    /// The start and the end of each stall, in ascending order.
    stalls: Vec<(f64, f64)>,
}

impl RelayTrace<'_> {
    /// Returns for how long the relay was stalled in the `seconds` from `start`.
    fn measure_stalls(&self, start: f64, seconds: f64) -> f64 {
        let first_index = self.stalls.partition_point(|stall| stall.1 <= start);
        (self.stalls[first_index..].iter().take_while(|stall| stall.0 < start + seconds))
            .map(|stall| stall.1.min(start + seconds) - stall.0.max(start))
            .sum()
    }
}

/// The traces of all relays.
#[derive(Default)]
pub struct CausalGraph<'a> {
    relays: BTreeMap<RelayId, RelayTrace<'a>>,
    /// By sender and receiver. Each includes the offset between their clocks, which cancels on a path.
    link_delays: BTreeMap<(RelayId, RelayId), f64>,
    /// The steps in which honest members reached each milestone of each batch.
    pub milestones: Vec<(RelayId, u32, Milestone, TimedStep<'a>)>,
}

fn get_sender(receiver: RelayId, reception: Reception) -> RelayId {
    RelayId { group: reception.from.group.0, member: reception.from.member.0, ..receiver }
}

impl<'a> CausalGraph<'a> {
    pub fn new(traces: impl Iterator<Item = (RelayId, &'a Trace)>) -> Self {
        let (mut graph, mut traces) = (Self::default(), Vec::from_iter(traces));
        traces.sort_by(|a, b| a.1.base_seconds.total_cmp(&b.1.base_seconds));
        for &(relay, trace) in &traces {
            let RelayTrace { sends, stalls } = graph.relays.entry(relay).or_default();
            for step in &trace.steps {
                let timed_step = (trace.to_seconds(step.end_ms), step);
                for &(key, _) in &step.sends {
                    sends.entry(key).or_default().push(timed_step);
                }
                let milestones = step.milestones.iter();
                (graph.milestones)
                    .extend(milestones.map(|&(batch, item)| (relay, batch, item, timed_step)));
            }
            stalls.extend(trace.stalls.iter().map(|&(start_ms, length_ms)| {
                let start = trace.to_seconds(start_ms);
                (start, start + f64::from(length_ms) / 1e3)
            }));
        }
        for (receiver, trace) in traces {
            for &(time_ms, reception) in &trace.probes {
                let time = trace.to_seconds(time_ms);
                // A later send is a repetition, and the sender's trace lacks the first one.
                let first_send = (graph.iter_sends(receiver, reception).next())
                    .filter(|send| send.0 <= time + CLOCK_TOLERANCE_SECONDS);
                let Some((send_time, _)) = first_send else { continue };
                let link = (get_sender(receiver, reception), receiver);
                let delay = graph.link_delays.entry(link).or_insert(f64::INFINITY);
                *delay = delay.min(time - send_time);
            }
        }
        graph
    }

    /// Sets the delays of the links from `sender` to those that it emulates, by the peer's name. It
    /// holds each datagram itself, so its stalls can delay every probe.
    pub fn apply_emulated_delays(&mut self, sender: RelayId, delays_ms: &BTreeMap<String, u32>) {
        for (&(_, receiver), delay) in self.link_delays.iter_mut().filter(|item| item.0.0 == sender)
        {
            let delay_ms = delays_ms.get(&receiver.to_string()).copied().unwrap_or(0);
            *delay = f64::from(delay_ms) / 1e3;
        }
    }

    pub fn compute_mean_link_delay(&self) -> Option<f64> {
        let link_count = self.link_delays.len();
        (link_count > 0).then(|| self.link_delays.values().sum::<f64>() / link_count as f64)
    }

    /// Iterates over the steps that sent the message of `reception` to `receiver`.
    fn iter_sends(
        &self,
        receiver: RelayId,
        reception: Reception,
    ) -> impl Iterator<Item = TimedStep<'a>> {
        let peer = Peer { group: GroupIndex(receiver.group), member: MemberIndex(receiver.member) };
        let sender = self.relays.get(&get_sender(receiver, reception));
        let steps = sender.and_then(|sender| sender.sends.get(&reception.key));
        steps.into_iter().flatten().copied().filter(move |(_, step)| {
            step.sends.iter().any(|&(key, peers)| key == reception.key && peers.contains(peer))
        })
    }

    /// Returns the sender of a message that `receiver` had handled by `time`, the step that sent it,
    /// and the link's delay.
    fn find_send(
        &self,
        receiver: RelayId,
        reception: Reception,
        time: f64,
    ) -> Option<(RelayId, TimedStep<'a>, f64)> {
        let sender = get_sender(receiver, reception);
        let links = [(sender, receiver), (receiver, sender)];
        let delay = *links.iter().find_map(|link| self.link_delays.get(link))?;
        let mut sends = self.iter_sends(receiver, reception);
        // The message may have been faster than every probe.
        let first = sends.next().filter(|send| send.0 <= time + CLOCK_TOLERANCE_SECONDS)?;
        let repeats = sends.take_while(|send| send.0 + delay <= time + CLOCK_TOLERANCE_SECONDS);
        Some((sender, repeats.take(reception.repeat_count.into()).last().unwrap_or(first), delay))
    }

    /// Splits the time from `send_time` to `end_time`, in which a message travelled and the receiver
    /// spent `local` on it. Returns the shares of the sender and of the receiver.
    fn split_hop(
        &self,
        [sender, receiver]: [RelayId; 2],
        [send_time, end_time]: [f64; 2],
        delay: f64,
        mut local: Breakdown,
    ) -> [Breakdown; 2] {
        let arrival_time = end_time - local.compute_total();
        let mut wait = arrival_time - send_time - delay;
        // The message arrived after the start of the round that handled it.
        for category in [Category::CoreWait, Category::Computing] {
            let excess = (-wait).clamp(0.0, local[category]);
            local[category] -= excess;
            wait += excess;
        }
        let (delay, wait) = (delay + wait.min(0.0), wait.max(0.0));
        let [sender, receiver] = [sender, receiver].map(|relay| &self.relays[&relay]);
        // An emulated link releases the message in the sender's process, at the end of the delay.
        let sender_stall = (sender.measure_stalls(send_time, wait))
            .max(sender.measure_stalls(arrival_time - wait, wait));
        let stalls = [sender_stall, receiver.measure_stalls(arrival_time - wait, wait)];
        let total_stall = stalls[0] + stalls[1];
        let core_wait = total_stall.min(wait);
        let [sender_share, receiver_share] = stalls.map(|stall| {
            Breakdown::from_parts(&[
                (Category::LinkDelay, delay / 2.0),
                (Category::LinkWait, (wait - core_wait) / 2.0),
                (Category::CoreWait, core_wait * stall / total_stall.max(f64::EPSILON)),
            ])
        });
        local += receiver_share;
        [sender_share, local]
    }

    /// Returns the path from `start_time` to the end of `step` at `relay`, with the last segment first.
    /// The segments add up to that time.
    pub fn follow_path(
        &self,
        mut relay: RelayId,
        (mut end_time, mut step): TimedStep<'a>,
        start_time: f64,
    ) -> Vec<Segment> {
        let (mut segments, mut remainder_category) = (Vec::new(), Category::Unexplained);
        for _ in 0..MAX_STEP_COUNT {
            let (group, remaining) = (relay.group, end_time - start_time);
            if remaining <= 0.0 {
                return segments;
            }
            let local = Breakdown(step.durations_ms.map(|length| f64::from(length) / 1e3));
            let send = match step.origin {
                Origin::Message(reception) => self.find_send(relay, reception, end_time),
                _ => None,
            };
            let Some((sender, send_step, delay)) = send else {
                let seconds = local.compute_total().min(remaining);
                let breakdown = local.scale_by(seconds / local.compute_total().max(f64::EPSILON));
                segments.push(Segment { group, relay, breakdown });
                end_time -= seconds;
                if step.origin == Origin::Timer {
                    remainder_category = Category::Timers;
                }
                break;
            };
            let shares = self.split_hop([sender, relay], [send_step.0, end_time], delay, local);
            let seconds = end_time - send_step.0;
            let factor = if seconds > remaining { remaining / seconds } else { 1.0 };
            for (relay, share) in [(relay, shares[1]), (sender, shares[0])] {
                segments.push(Segment { group, relay, breakdown: share.scale_by(factor) });
            }
            (relay, (end_time, step)) = (sender, send_step);
        }
        let remainder = (end_time - start_time).max(0.0);
        let breakdown = Breakdown::from_parts(&[(remainder_category, remainder)]);
        segments.push(Segment { group: relay.group, relay, breakdown });
        segments
    }
}

#[cfg(test)]
mod tests {
    use super::super::trace::PeerSet;
    use super::*;
    use Category::*;

    const PROBE_KEY: MessageKey = MessageKey { sequence: 1, hash: 1 };
    const SHARD_KEY: MessageKey = MessageKey { sequence: 1, hash: 2 };
    const RELAYS: [RelayId; 2] =
        [RelayId { cascade: 0, group: 0, member: 0 }, RelayId { cascade: 0, group: 1, member: 3 }];

    fn build_reception(key: MessageKey, repeat_count: u8) -> Reception {
        Reception { from: Peer { group: GroupIndex(0), member: MemberIndex(0) }, key, repeat_count }
    }

    fn build_step(origin: Origin, end_ms: i32, parts: &[(Category, f64)]) -> Step {
        let durations_ms = Breakdown::from_parts(parts).0.map(|milliseconds| milliseconds as u32);
        Step { origin, durations_ms, end_ms, sends: Vec::new(), milestones: Vec::new() }
    }

    /// The link's delay is 100 ms. A timer makes the sender send a shard at 1 s, after 200 ms of
    /// computing, and again at 1.3 s. The receiver gets one at 1.6 s and stores it in 400 ms.
    fn build_traces(repeat_count: u8) -> [Trace; 2] {
        let mut peers = PeerSet::default();
        peers.insert(Peer { group: GroupIndex(1), member: MemberIndex(3) });
        let sends = [(PROBE_KEY, 0), (SHARD_KEY, 1000), (SHARD_KEY, 1300)].map(|(key, end_ms)| {
            let step = build_step(Origin::Timer, end_ms, &[(Computing, 200.0)]);
            Step { sends: vec![(key, peers)], ..step }
        });
        let origin = Origin::Message(build_reception(SHARD_KEY, repeat_count));
        let milestones = vec![(1, Milestone::Certificate)];
        let steps = vec![Step { milestones, ..build_step(origin, 2000, &[(Disk, 400.0)]) }];
        let probes = vec![(100, build_reception(PROBE_KEY, 0))];
        [
            Trace { steps: sends.into(), ..Trace::default() },
            Trace { steps, probes, ..Trace::default() },
        ]
    }

    /// Returns the milliseconds of the only milestone's path, by category.
    fn measure_path(traces: &[Trace; 2], start_time: f64) -> [i32; 7] {
        let graph = CausalGraph::new(RELAYS.into_iter().zip(traces));
        let (relay, _, _, step) = graph.milestones[0];
        let mut total = Breakdown::default();
        graph.follow_path(relay, step, start_time).iter().for_each(|item| total += item.breakdown);
        total.0.map(|seconds| (seconds * 1e3).round() as i32)
    }

    #[test]
    fn path_crosses_a_link_to_the_matching_send() {
        assert_eq!(measure_path(&build_traces(0), 0.5), [100, 500, 200, 0, 400, 300, 0]);
        assert_eq!(measure_path(&build_traces(1), 0.5), [100, 200, 200, 0, 400, 600, 0]);
    }

    #[test]
    fn stall_during_a_transfer_is_a_wait_for_a_core() {
        let mut traces = build_traces(0);
        traces[1].stalls = vec![(200, 300), (1450, 150)];
        assert_eq!(measure_path(&traces, 0.5), [100, 350, 200, 150, 400, 300, 0]);
    }

    #[test]
    fn path_ends_at_its_start_time() {
        assert_eq!(measure_path(&build_traces(0), 1.5), [50, 250, 0, 0, 200, 0, 0]);
    }

    #[test]
    fn time_before_a_missing_send_is_unexplained() {
        let mut traces = build_traces(0);
        traces[0].steps.truncate(1);
        assert_eq!(measure_path(&traces, 0.5), [0, 0, 0, 0, 400, 0, 1100]);
    }

    #[test]
    fn message_that_is_faster_than_every_probe_stays_on_the_path() {
        let mut traces = build_traces(0);
        traces[1].probes[0].0 = 1500;
        assert_eq!(measure_path(&traces, 0.5), [600, 0, 200, 0, 400, 300, 0]);
    }

    #[test]
    fn probe_whose_first_send_is_missing_measures_no_delay() {
        let mut traces = build_traces(0);
        traces[1].probes.push((200, build_reception(SHARD_KEY, 0)));
        let graph = CausalGraph::new(RELAYS.into_iter().zip(&traces));
        assert_eq!(graph.compute_mean_link_delay(), Some(0.1));
    }

    #[test]
    fn clock_offset_changes_only_the_link_delay() {
        let mut traces = build_traces(0);
        traces[1].base_seconds = 0.03;
        assert_eq!(measure_path(&traces, 0.5), [130, 500, 200, 0, 400, 300, 0]);
    }
}
