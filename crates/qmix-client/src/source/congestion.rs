//! Detection of a source's own link that cannot carry its packets. See
//! `journal/bugs/page-congests-slow-link.md`.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::Duration;

use qmix_protocol::{CascadeId, MemberIndex, MemberSet};
use tokio::time::Instant;

/// Tor does not serve its queue of circuits in order, so a later answer does not show that it is empty.
/// A quarter of this exceeds the checks that two silent members keep running in one cascade.
const MAX_CHECK_COUNT: usize = 56;

/// A health request. It is outstanding until it is dropped.
pub(super) struct HealthRequest {
    pub cascade: CascadeId,
    pub fault_count: usize,
    pub member: MemberIndex,
    pub start_time: Instant,
}

#[derive(Default)]
pub(super) struct CongestionDetector {
    /// Those that started after the newest one that has an answer. An earlier one waits for its
    /// member, and not in a queue of the link.
    requests: Mutex<Vec<Weak<HealthRequest>>>,
    /// The cascade of each running health check.
    checks: Mutex<Vec<Weak<CascadeId>>>,
}

fn lock_list<T>(list: &Mutex<Vec<Weak<T>>>) -> MutexGuard<'_, Vec<Weak<T>>> {
    list.lock().expect("no code panics under the lock")
}

/// Lists `item` until the result is dropped.
fn add_item<T>(list: &Mutex<Vec<Weak<T>>>, item: T) -> Arc<T> {
    let (item, mut list) = (Arc::new(item), lock_list(list));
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
        let checks = Vec::from_iter(lock_list(&self.checks).iter().filter_map(Weak::upgrade));
        let count_checks = |id| checks.iter().filter(|check| check.as_ref() == id).count();
        let min_count = covered_ids.iter().map(count_checks).min();
        min_count.map_or(checks.len(), |count| count * covered_ids.len()) >= MAX_CHECK_COUNT
    }

    pub fn record_answer(&self, request: &HealthRequest) {
        lock_list(&self.requests)
            .retain(|item| item.upgrade().is_some_and(|item| item.start_time > request.start_time));
    }

    /// Returns whether f+1 members of one group, and so an honest one, have had one of `requests`
    /// for `max_delay`.
    pub fn is_congested(&self, max_delay: Duration) -> bool {
        let mut overdue_members = BTreeMap::<CascadeId, MemberSet>::new();
        (lock_list(&self.requests).iter().filter_map(Weak::upgrade))
            .filter(|request| request.start_time.elapsed() >= max_delay)
            .any(|request| {
                let members = overdue_members.entry(request.cascade).or_default();
                members.insert(request.member);
                members.len() > request.fault_count
            })
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    const MAX_DELAY: Duration = Duration::from_secs(1);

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

    #[tokio::test(start_paused = true)]
    async fn congestion_needs_three_overdue_members_of_one_group_and_no_later_answer() {
        let detector = CongestionDetector::default();
        let add_request = |(cascade, member)| {
            detector.add_request(HealthRequest {
                cascade: CascadeId(cascade),
                fault_count: 2,
                member: MemberIndex(member),
                start_time: Instant::now(),
            })
        };
        let earlier_request = add_request((2, 0));
        advance(MAX_DELAY).await;
        let _silent_requests = [(0, 0), (0, 1), (0, 1), (1, 2), (1, 3)].map(add_request);
        advance(MAX_DELAY).await;
        let third_request = add_request((0, 2));
        assert!(!detector.is_congested(MAX_DELAY));
        advance(MAX_DELAY).await;
        detector.record_answer(&earlier_request);
        assert!(detector.is_congested(MAX_DELAY));
        drop(third_request);
        assert!(!detector.is_congested(MAX_DELAY));

        let _third_request = add_request((0, 2));
        advance(MAX_DELAY).await;
        assert!(detector.is_congested(MAX_DELAY));
        detector.record_answer(&add_request((1, 4)));
        assert!(!detector.is_congested(MAX_DELAY));
    }
}
