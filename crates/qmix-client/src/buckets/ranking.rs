//! The order in which one reader asks the members, and how long it waits for each.

use std::collections::VecDeque;
use std::time::Duration;

use qmix_protocol::{MemberIndex, MemberSet};
use rand::seq::SliceRandom;
use tokio::time::Instant;

/// The first demotion of a member lasts this long, and each later one twice as long as the last.
const FIRST_DEMOTION: Duration = Duration::from_secs(60);
const MAX_DEMOTION_DOUBLINGS: u32 = 6;
const MIN_HEDGE_DELAY: Duration = Duration::from_millis(1500);
/// The first striped requests open connections and transfer full pages. A hedge would close the
/// connection that loses, and so keep every connection cold.
const ASSUMED_STRIPED_LATENCY: Duration = Duration::from_secs(3);
/// A reader that has been following stripes only a burst of batches, whose tips have a deadline.
const ASSUMED_BURST_LATENCY: Duration = Duration::from_secs(1);
const LATENCY_SAMPLE_COUNT: usize = 15;

#[derive(Debug)]
struct Rank {
    member: MemberIndex,
    demoted_until: Option<Instant>,
    demotion_count: u32,
    last_served: Option<Instant>,
}

#[derive(Debug)]
pub(super) struct Ranking {
    /// The first member that is not demoted serves the long poll.
    ranks: VecDeque<Rank>,
    fault_count: usize,
    stripe_index: usize,
    /// The latencies of recent replies, without the wait for their batch.
    /// Long polls are at index 0, and striped requests at index 1.
    latencies: [VecDeque<Duration>; 2],
}

impl Ranking {
    /// Starts with a random order, which spreads the readers over the members.
    pub fn new(members: MemberSet, fault_count: usize) -> Self {
        let build_rank =
            |member| Rank { member, demoted_until: None, demotion_count: 0, last_served: None };
        let mut ranks: Vec<_> = members.iter().map(build_rank).collect();
        ranks.shuffle(&mut rand::rng());
        Self { ranks: ranks.into(), fault_count, stripe_index: 0, latencies: Default::default() }
    }

    /// Returns every member, demoted ones last. With `is_striped`, each call starts with the next
    /// member that is not demoted.
    pub fn list_members(&mut self, is_striped: bool) -> Vec<MemberIndex> {
        let now = Some(Instant::now());
        let mut demoted: Vec<_> =
            self.ranks.iter().filter(|rank| rank.demoted_until > now).collect();
        // Congestion demotes honest members too. The f+1 that served last share the load then.
        demoted.sort_by_key(|rank| rank.last_served);
        demoted.truncate(self.ranks.len().saturating_sub(self.fault_count + 1));
        let demoted: Vec<_> = demoted.iter().map(|rank| rank.member).collect();
        let members = self.ranks.iter().map(|rank| rank.member);
        let mut preferred: Vec<_> = members.filter(|member| !demoted.contains(member)).collect();
        if is_striped && !preferred.is_empty() {
            self.stripe_index = (self.stripe_index + 1) % preferred.len();
            preferred.rotate_left(self.stripe_index);
        }
        [preferred, demoted].concat()
    }

    /// Moves `member` to the end of the order.
    pub fn rotate(&mut self, member: MemberIndex) {
        let index = self.ranks.iter().position(|rank| rank.member == member);
        let rank = index.and_then(|index| self.ranks.remove(index));
        self.ranks.extend(rank);
    }

    /// Stops asking `member` first, because another member served what it did not.
    pub fn demote(&mut self, member: MemberIndex) {
        self.rotate(member);
        let now = Instant::now();
        let rank = self.ranks.back_mut().expect("a group has members");
        let factor = 1 << rank.demotion_count.min(MAX_DEMOTION_DOUBLINGS);
        rank.demoted_until = Some(now + FIRST_DEMOTION * factor);
        rank.demotion_count += 1;
    }

    /// Records a valid and complete reply.
    pub fn record_reply(&mut self, member: MemberIndex, is_striped: bool, latency: Duration) {
        if let Some(rank) = self.ranks.iter_mut().find(|rank| rank.member == member) {
            rank.last_served = Some(Instant::now());
        }
        let latencies = &mut self.latencies[usize::from(is_striped)];
        latencies.truncate(LATENCY_SAMPLE_COUNT - 1);
        latencies.push_front(latency);
    }

    /// Returns the time after which another member is asked too. It follows the median latency,
    /// which f members cannot raise, because requests are striped or move on after a slow reply.
    pub fn get_hedge_delay(&self, is_striped: bool) -> Duration {
        let mut latencies: Vec<_> =
            self.latencies[usize::from(is_striped)].iter().copied().collect();
        let assumed_latency = match is_striped {
            false => Duration::ZERO,
            true if self.latencies[0].len() == LATENCY_SAMPLE_COUNT => ASSUMED_BURST_LATENCY,
            true => ASSUMED_STRIPED_LATENCY,
        };
        latencies.resize(latencies.len().max(2 * self.fault_count + 1), assumed_latency);
        latencies.sort();
        MIN_HEDGE_DELAY + latencies[latencies.len() / 2] * 3 / 2
    }
}
