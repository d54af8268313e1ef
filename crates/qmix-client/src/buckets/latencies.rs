//! How long each member takes to answer one reader.

use std::collections::BTreeMap;
use std::time::Duration;

use qmix_protocol::{MemberIndex, MemberSet};
use tokio::time::Instant;

const MIN_HEDGE_DELAY: Duration = Duration::from_millis(1250);
/// A member that was slow or failed is tried again after this time.
const MEASUREMENT_LIFETIME: Duration = Duration::from_secs(60);

#[derive(Debug, Default)]
struct Measurements {
    /// For each unanswered request, the time since which its page is known to exist.
    pending_times: Vec<Instant>,
    /// The time and the latency of the last reply. The latency is `None` after a failure.
    last_reply: Option<(Instant, Option<Duration>)>,
}

impl Measurements {
    fn get_recent_reply(&self) -> Option<Option<Duration>> {
        self.last_reply.filter(|(time, _)| time.elapsed() < MEASUREMENT_LIFETIME).map(|last| last.1)
    }

    fn get_latency(&self) -> Duration {
        let ages = self.pending_times.iter().map(Instant::elapsed);
        ages.chain(self.get_recent_reply().flatten()).max().unwrap_or_default()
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

    pub fn record_reply(&mut self, member: MemberIndex, start_time: Instant) {
        let measurements = self.members.entry(member).or_default();
        let times = &mut measurements.pending_times;
        if let Some(index) = times.iter().position(|&time| time == start_time) {
            times.swap_remove(index);
        }
        measurements.last_reply = Some((Instant::now(), Some(start_time.elapsed())));
    }

    pub fn record_failure(&mut self, member: MemberIndex) {
        self.members.entry(member).or_default().last_reply = Some((Instant::now(), None));
    }

    /// Returns the time after which other members are asked too. It follows the (f+1)-th lowest
    /// latency, which f members cannot move outside the range of the honest ones. Unanswered
    /// requests count, so a slow local link, which delays all members, causes no further requests.
    pub fn get_hedge_delay(&self) -> Duration {
        let mut latencies: Vec<_> = self.members.values().map(Measurements::get_latency).collect();
        latencies.sort();
        MIN_HEDGE_DELAY + latencies.get(self.fault_count).copied().unwrap_or_default() * 3 / 2
    }

    /// Returns the members that have neither failed nor exceeded the hedge delay recently.
    pub fn list_responsive_members(&self) -> MemberSet {
        let hedge_delay = self.get_hedge_delay();
        let responsive = self.members.iter().filter(|(_, measurements)| {
            measurements.get_recent_reply() != Some(None)
                && measurements.get_latency() < hedge_delay
        });
        responsive.map(|(&member, _)| member).collect()
    }
}
