//! Detection of a source's own link that cannot carry its packets. See
//! `journal/bugs/page-congests-slow-link.md`.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use qmix_protocol::{CascadeId, MemberIndex, MemberSet, Time};

use crate::lock_value;

/// Tor does not serve its queue of circuits in order, so a later answer does not show that it is empty.
/// A quarter of this exceeds the checks that two silent members keep running in one cascade.
const MAX_CHECK_COUNT: usize = 56;
/// A request is not overdue before this many round trips. Its answer takes two without any queue.
const OVERDUE_ROUND_TRIP_COUNT: u32 = 3;
/// If no answer is this fast, the bandwidth is low, and the round trips may include a queue.
const MAX_ANSWER_ROUND_TRIP_COUNT: f64 = 2.25;

/// A health request. It is outstanding until it is dropped.
pub(crate) struct HealthRequest {
    pub cascade: CascadeId,
    pub fault_count: usize,
    pub member: MemberIndex,
    pub start_time: Time,
}

#[derive(Default)]
struct MinDuration(Mutex<Option<Duration>>);

impl MinDuration {
    fn add_sample(&self, duration: Duration) {
        let minimum = &mut *lock_value(&self.0);
        *minimum = Some(duration.min(minimum.unwrap_or(duration)));
    }

    fn get_value(&self) -> Option<Duration> {
        *lock_value(&self.0)
    }
}

#[derive(Default)]
pub(crate) struct CongestionDetector {
    /// Those that started after the newest one that has an answer. An earlier one waits for its
    /// member, and not in a queue of the link.
    requests: Mutex<Vec<Weak<HealthRequest>>>,
    /// The cascade of each running health check.
    checks: Mutex<Vec<Weak<CascadeId>>>,
    /// The minimum of the whole run, since that of recent connections would grow with a queue.
    min_round_trip: MinDuration,
    min_answer_duration: MinDuration,
}

/// Lists `item` until the result is dropped.
fn add_item<T>(list: &Mutex<Vec<Weak<T>>>, item: T) -> Arc<T> {
    let (item, mut list) = (Arc::new(item), lock_value(list));
    list.retain(|item| item.strong_count() > 0);
    list.push(Arc::downgrade(&item));
    item
}

impl CongestionDetector {
    pub fn add_request(&self, request: HealthRequest) -> Arc<HealthRequest> {
        add_item(&self.requests, request)
    }

    pub fn add_check(&self, cascade: CascadeId) -> Arc<CascadeId> {
        add_item(&self.checks, cascade)
    }

    /// Returns whether each of `covered_ids` has its share of `MAX_CHECK_COUNT`, so that a dead
    /// cascade stops no other. If it is empty, all checks count together.
    pub fn is_check_limit_reached(&self, covered_ids: &[CascadeId]) -> bool {
        let checks = Vec::from_iter(lock_value(&self.checks).iter().filter_map(Weak::upgrade));
        let count_checks = |id| checks.iter().filter(|check| check.as_ref() == id).count();
        let min_count = covered_ids.iter().map(count_checks).min();
        min_count.map_or(checks.len(), |count| count * covered_ids.len()) >= MAX_CHECK_COUNT
    }

    pub fn record_answer(&self, now: Time, request: &HealthRequest) {
        self.min_answer_duration.add_sample(now.since(request.start_time));
        lock_value(&self.requests)
            .retain(|item| item.upgrade().is_some_and(|item| item.start_time > request.start_time));
    }

    /// Records the time that a TCP handshake took.
    pub fn record_round_trip(&self, duration: Duration) {
        self.min_round_trip.add_sample(duration);
    }

    /// Returns the link's round trip if that alone explains the fastest answer.
    fn estimate_latency(&self) -> Option<Duration> {
        let answer_duration = self.min_answer_duration.get_value()?;
        (self.min_round_trip.get_value())
            .filter(|round_trip| answer_duration <= round_trip.mul_f64(MAX_ANSWER_ROUND_TRIP_COUNT))
    }

    /// Returns whether f+1 members of one group, and so an honest one, have had one of `requests`
    /// for `max_delay`, and for longer than the link's latency explains.
    pub fn is_congested(&self, now: Time, max_delay: Duration) -> bool {
        let round_trip = self.estimate_latency().unwrap_or_default();
        // Without the upper bound, a request could time out before it is overdue.
        let max_delay = max_delay.max(round_trip.min(max_delay) * OVERDUE_ROUND_TRIP_COUNT);
        let mut overdue_members = BTreeMap::<CascadeId, MemberSet>::new();
        (lock_value(&self.requests).iter().filter_map(Weak::upgrade))
            .filter(|request| now.since(request.start_time) >= max_delay)
            .any(|request| {
                let members = overdue_members.entry(request.cascade).or_default();
                members.insert(request.member);
                members.len() > request.fault_count
            })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MAX_DELAY: Duration = Duration::from_secs(1);

    /// Returns whether three requests that wait for two round trips count as congestion, and then
    /// answers them.
    fn detect_congestion(detector: &CongestionDetector, round_trip: Duration) -> bool {
        let (cascade, start_time) = (CascadeId(0), Time::default());
        let requests = [0, 1, 2].map(MemberIndex).map(|member| {
            detector.add_request(HealthRequest { cascade, fault_count: 2, member, start_time })
        });
        let now = start_time + 2 * round_trip;
        let is_congested = detector.is_congested(now, MAX_DELAY);
        detector.record_round_trip(round_trip);
        detector.record_answer(now, &requests[0]);
        is_congested
    }

    #[test]
    fn latency_is_no_congestion_but_a_growing_queue_is() {
        let detector = CongestionDetector::default();
        for (percent, expected) in
            [(100, true), (100, false), (125, false), (150, true), (175, true)]
        {
            assert_eq!(detect_congestion(&detector, MAX_DELAY * percent / 100), expected);
        }
    }

    #[test]
    fn no_round_trip_disables_the_detection() {
        let detector = CongestionDetector::default();
        for _ in 0..2 {
            assert!(detect_congestion(&detector, 2 * MAX_DELAY));
        }
    }

    #[test]
    fn round_trip_does_not_count_while_answers_take_much_longer() {
        let detector = CongestionDetector::default();
        detector.record_round_trip(MAX_DELAY * 3 / 4);
        for _ in 0..2 {
            assert!(detect_congestion(&detector, MAX_DELAY));
        }
    }

    #[test]
    #[should_panic(expected = "the new latency counts as congestion")]
    fn known_issue_latency_that_rises_during_a_run_counts_as_congestion() {
        let detector = CongestionDetector::default();
        let mut is_congested = detect_congestion(&detector, MAX_DELAY / 10);
        for _ in 0..1000 {
            is_congested = detect_congestion(&detector, MAX_DELAY);
        }
        assert!(!is_congested, "the new latency counts as congestion");
    }

    #[test]
    fn check_limit_is_reached_only_once_every_covered_cascade_has_its_share() {
        let (detector, ids) = (CongestionDetector::default(), [0, 1].map(CascadeId));
        let mut checks = Vec::from_iter((0..77).map(|index| detector.add_check(ids[index / 50])));
        assert!(!detector.is_check_limit_reached(&ids) && detector.is_check_limit_reached(&[]));
        checks.push(detector.add_check(ids[1]));
        assert!(detector.is_check_limit_reached(&ids));
        checks.pop();
        assert!(!detector.is_check_limit_reached(&ids));
    }

    #[test]
    fn congestion_needs_three_overdue_members_of_one_group_and_no_later_answer() {
        let detector = CongestionDetector::default();
        let now = std::cell::Cell::new(Time::default());
        let advance_time = || now.set(now.get() + MAX_DELAY);
        let add_request = |(cascade, member)| {
            detector.add_request(HealthRequest {
                cascade: CascadeId(cascade),
                fault_count: 2,
                member: MemberIndex(member),
                start_time: now.get(),
            })
        };
        let earlier_request = add_request((2, 0));
        advance_time();
        let _silent_requests = [(0, 0), (0, 1), (0, 1), (1, 2), (1, 3)].map(add_request);
        advance_time();
        let third_request = add_request((0, 2));
        assert!(!detector.is_congested(now.get(), MAX_DELAY));
        advance_time();
        detector.record_answer(now.get(), &earlier_request);
        assert!(detector.is_congested(now.get(), MAX_DELAY));
        drop(third_request);
        assert!(!detector.is_congested(now.get(), MAX_DELAY));

        let _third_request = add_request((0, 2));
        advance_time();
        assert!(detector.is_congested(now.get(), MAX_DELAY));
        detector.record_answer(now.get(), &add_request((1, 4)));
        assert!(!detector.is_congested(now.get(), MAX_DELAY));
    }
}
