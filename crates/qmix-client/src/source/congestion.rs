//! Detection of a source's own link that cannot carry its packets. See
//! `journal/bugs/page-congests-slow-link.md`.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::Duration;

use qmix_protocol::{CascadeId, MemberIndex, MemberSet};
use tokio::time::Instant;

/// A health request. It is outstanding until it is dropped.
pub(super) struct HealthRequest {
    pub cascade: CascadeId,
    pub fault_count: usize,
    pub member: MemberIndex,
    pub start_time: Instant,
}

/// The health requests that started after the newest one that has an answer. An earlier one waits
/// for its member, and not in a queue of the link.
#[derive(Default)]
pub(super) struct CongestionDetector(Mutex<Vec<Weak<HealthRequest>>>);

impl CongestionDetector {
    pub fn add_request(&self, request: HealthRequest) -> Arc<HealthRequest> {
        let (request, mut requests) = (Arc::new(request), self.lock_requests());
        requests.retain(|item| item.strong_count() > 0);
        requests.push(Arc::downgrade(&request));
        request
    }

    pub fn record_answer(&self, request: &HealthRequest) {
        self.lock_requests()
            .retain(|item| item.upgrade().is_some_and(|item| item.start_time > request.start_time));
    }

    /// Returns whether f+1 members of one group, and so an honest one, have had such a request for
    /// `max_delay`.
    pub fn is_congested(&self, max_delay: Duration) -> bool {
        let mut overdue_members = BTreeMap::<CascadeId, MemberSet>::new();
        (self.lock_requests().iter().filter_map(Weak::upgrade))
            .filter(|request| request.start_time.elapsed() >= max_delay)
            .any(|request| {
                let members = overdue_members.entry(request.cascade).or_default();
                members.insert(request.member);
                members.len() > request.fault_count
            })
    }

    fn lock_requests(&self) -> MutexGuard<'_, Vec<Weak<HealthRequest>>> {
        self.0.lock().expect("no code panics under the lock")
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    const MAX_DELAY: Duration = Duration::from_secs(1);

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
