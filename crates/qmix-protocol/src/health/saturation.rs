//! Tells an overload, which keeps the processor or the links in use, from a stall, which does not.

use std::collections::BTreeMap;
use std::time::Duration;

use super::OwnState;
use crate::ids::{GroupIndex, MemberIndex, MemberSet, Peer, Time};
use crate::moving_average::MovingAverage;

/// The processor is saturated if the member computes layers for more than this part of the time.
const MAX_UTILIZATION: f64 = 0.7;
const UTILIZATION_TIME_CONSTANT: Duration = Duration::from_millis(2500);
/// Saturation lasts for this long after its last sign.
const HOLD_TIME: Duration = Duration::from_secs(5);

#[derive(Debug, Default)]
pub struct Saturation {
    last_poll_time: Time,
    was_computing: bool,
    utilization: MovingAverage,
    saturated_until: Time,
    slow_until: BTreeMap<Peer, Time>,
}

/// Returns whether no set of `fault_count` members contains every saturated member and one end of
/// every slow transfer. Faulty members therefore cannot feign saturation.
pub fn is_group_saturated<'a>(
    fault_count: usize,
    get_state: impl Fn(MemberIndex) -> Option<&'a OwnState>,
) -> bool {
    let members = MemberSet::all(3 * fault_count + 1);
    members.iter_subsets().filter(|honest| honest.len() == 2 * fault_count + 1).all(|honest| {
        (honest.iter().filter_map(&get_state))
            .any(|state| state.is_saturated || !state.slow_sources.intersection(honest).is_empty())
    })
}

impl Saturation {
    /// Returns whether the processor is saturated.
    pub fn poll(&mut self, now: Time, is_computing: bool) -> bool {
        let elapsed = now.since(std::mem::replace(&mut self.last_poll_time, now));
        let was_computing = std::mem::replace(&mut self.was_computing, is_computing);
        self.utilization.add_sample(was_computing.into(), elapsed, UTILIZATION_TIME_CONSTANT);
        if self.utilization.value > MAX_UTILIZATION {
            self.saturated_until = now + HOLD_TIME;
        }
        now < self.saturated_until
    }

    pub fn record_slow_sources(&mut self, now: Time, sources: impl Iterator<Item = Peer>) {
        self.slow_until.retain(|_, end| now < *end);
        self.slow_until.extend(sources.map(|peer| (peer, now + HOLD_TIME)));
    }

    pub fn get_slow_sources(&self, group: GroupIndex) -> MemberSet {
        self.slow_until.keys().filter(|peer| peer.group == group).map(|peer| peer.member).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the result of each poll in 30 s. `is_computing` takes the index of a step of 0.1 s.
    fn poll_steps(is_computing: impl Fn(u64) -> bool) -> Vec<bool> {
        let mut saturation = Saturation::default();
        let poll_step =
            |step| saturation.poll(Time(Duration::from_millis(100 * step)), is_computing(step));
        (0..300).map(poll_step).collect()
    }

    /// `slow_transfers` are pairs of a receiver and its source, in a group of 7.
    fn evaluate_group(saturated_members: &[usize], slow_transfers: &[(usize, u8)]) -> bool {
        let mut states = vec![OwnState::default(); 7];
        saturated_members.iter().for_each(|&member| states[member].is_saturated = true);
        for &(receiver, source) in slow_transfers {
            states[receiver].slow_sources.insert(MemberIndex(source));
        }
        is_group_saturated(2, |member| states.get(member.index()))
    }

    #[test]
    fn only_sustained_computing_saturates() {
        assert!(!poll_steps(|step| step % 20 < 10).contains(&true));
        assert!(!poll_steps(|step| step % 20 < 18)[50..].contains(&false));
    }

    #[test]
    fn source_counts_as_slow_for_the_hold_time() {
        let mut saturation = Saturation::default();
        let peer = Peer { group: GroupIndex(1), member: MemberIndex(3) };
        let counts = [9, 10, 59, 60].map(|step| {
            let now = Time(Duration::from_millis(100 * step));
            saturation.record_slow_sources(now, (step == 10).then_some(peer).into_iter());
            saturation.get_slow_sources(peer.group).len()
        });
        assert_eq!(counts, [0, 1, 1, 0]);
    }

    #[test]
    fn two_members_cannot_make_a_group_saturated() {
        let mut slow_transfers: Vec<_> = (0..7_u8)
            .flat_map(|other| [(1, other), (4, other), (other.into(), 1), (other.into(), 4)])
            .collect();
        assert!(!evaluate_group(&[1, 4], &slow_transfers));
        assert!(evaluate_group(&[1, 4, 5], &[]));
        assert!(evaluate_group(&[], &[(0, 1), (2, 3), (4, 5)]));
        slow_transfers.push((0, 2));
        assert!(evaluate_group(&[], &slow_transfers));
    }
}
