//! How long each member takes to answer one reader.

use std::collections::BTreeMap;
use std::time::Duration;

use qmix_protocol::{MemberIndex, MemberSet};
use tokio::time::Instant;

/// The time after a batch's certificate at which a page is requested from further members. It covers
/// two round trips of 600 ms, and is a term of the delivery bound in `docs/architecture.md`.
pub const MIN_HEDGE_DELAY: Duration = Duration::from_millis(1250);
/// A member that was slow or failed is tried again after this time.
const MEASUREMENT_LIFETIME: Duration = Duration::from_secs(60);

#[derive(Debug, Default)]
struct Measurements {
    /// For each unanswered request, the time since which its page is known to exist.
    pending_times: Vec<Instant>,
    /// The time and the latency of the last reply.
    last_reply: Option<(Instant, Duration)>,
    /// The time of a failure after the last reply.
    failure_time: Option<Instant>,
}

impl Measurements {
    fn get_recent_latency(&self) -> Duration {
        let reply = self.last_reply.filter(|(time, _)| time.elapsed() < MEASUREMENT_LIFETIME);
        reply.map_or(Duration::ZERO, |(_, latency)| latency)
    }

    fn get_latency(&self) -> Duration {
        let ages = self.pending_times.iter().map(Instant::elapsed);
        ages.fold(self.get_recent_latency(), Duration::max)
    }

    fn has_failed_recently(&self) -> bool {
        self.failure_time.is_some_and(|time| time.elapsed() < MEASUREMENT_LIFETIME)
    }
}

#[derive(Debug)]
pub(super) struct Latencies {
    members: BTreeMap<MemberIndex, Measurements>,
    fault_count: usize,
}

impl Latencies {
    pub fn new(members: MemberSet, fault_count: usize) -> Self {
        let members = members.iter().map(|member| (member, Measurements::default())).collect();
        Self { members, fault_count }
    }

    pub fn record_request(&mut self, member: MemberIndex, start_time: Instant) {
        self.members.entry(member).or_default().pending_times.push(start_time);
    }

    /// The age of a request that ends without a page is a lower bound on the member's latency.
    pub fn record_request_end(&mut self, member: MemberIndex, start_time: Instant, has_page: bool) {
        let measurements = self.members.entry(member).or_default();
        let times = &mut measurements.pending_times;
        if let Some(index) = times.iter().position(|&time| time == start_time) {
            times.swap_remove(index);
        }
        let latency = start_time.elapsed();
        if has_page || latency > measurements.get_recent_latency() {
            measurements.last_reply = Some((Instant::now(), latency));
        }
        measurements.failure_time.take_if(|_| has_page);
    }

    pub fn record_failure(&mut self, member: MemberIndex) {
        self.members.entry(member).or_default().failure_time = Some(Instant::now());
    }

    /// Returns the time after which other members are asked too. It grows when f+1 members and most of
    /// the measured ones were slow recently, or when most are slow now, so a busy group or a slow local
    /// link causes no further requests. f members that withhold cannot raise it, and once the others
    /// are measured, they cannot raise it together with one that lags.
    pub fn get_hedge_delay(&self) -> Duration {
        let find_latency = |get_latency: fn(&Measurements) -> Duration, higher_count| {
            let mut latencies: Vec<_> = self.members.values().map(get_latency).collect();
            latencies.sort();
            latencies.into_iter().rev().nth(higher_count).unwrap_or_default()
        };
        let measured = self.members.values().filter(|item| !item.get_recent_latency().is_zero());
        let higher_count = self.fault_count.max(measured.count().div_ceil(2));
        let recent = find_latency(Measurements::get_recent_latency, higher_count);
        let current = find_latency(Measurements::get_latency, self.members.len() / 2);
        MIN_HEDGE_DELAY.max(recent.max(current) * 2)
    }

    /// Returns the members that have neither failed nor exceeded the hedge delay recently.
    pub fn list_responsive_members(&self) -> MemberSet {
        let hedge_delay = self.get_hedge_delay();
        let responsive = self.members.iter().filter(|(_, measurements)| {
            !measurements.has_failed_recently() && measurements.get_latency() < hedge_delay
        });
        responsive.map(|(&member, _)| member).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A cancelled request counts with its age, so the delay would otherwise double with each batch.
    #[tokio::test(start_paused = true)]
    async fn three_late_members_raise_the_hedge_delay_only_while_few_others_are_measured() {
        let mut latencies = Latencies::new(MemberSet::all(7), 2);
        let mut measure_member = async |member, latency| {
            let start_time = Instant::now();
            tokio::time::advance(latency).await;
            latencies.record_request_end(MemberIndex(member), start_time, true);
            latencies.get_hedge_delay()
        };
        let late_latency = 4 * MIN_HEDGE_DELAY;
        for (member, expected) in (0..).zip([MIN_HEDGE_DELAY, MIN_HEDGE_DELAY, 2 * late_latency]) {
            assert_eq!(measure_member(member, late_latency).await, expected);
        }
        measure_member(3, MIN_HEDGE_DELAY / 4).await;
        assert_eq!(measure_member(4, MIN_HEDGE_DELAY / 4).await, MIN_HEDGE_DELAY);
    }
}
