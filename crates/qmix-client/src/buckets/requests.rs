//! One reader's requests to single members, and its choice of those members.

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use qmix_protocol::mailbox::{MAX_WAIT_MS, ReadQuery, ReadReply};
use qmix_protocol::{BatchNumber, MemberIndex, MemberSet};
use rand::seq::SliceRandom;
use tokio::sync::{oneshot, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until, timeout};

use super::ExitGroup;
use super::latencies::Latencies;

/// Minimum time between two requests to one member for the same data.
pub(super) const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// The full pages that fit in a TCP window of 4 MiB.
const PAGES_PER_ROUND_TRIP: u32 = 8;
/// The time to send such a window, which also a member without any delay needs.
const WINDOW_TRANSMISSION_TIME: Duration = Duration::from_millis(100);

/// Dropping it does not cancel the request, whose reply still measures the member's latency.
pub(super) struct Request {
    pub member: MemberIndex,
    pub start_time: Instant,
    /// `None` if the request failed.
    pub reply: oneshot::Receiver<Option<ReadReply>>,
}

/// Dropping it cancels all requests.
pub(super) struct Requests {
    group: Arc<ExitGroup>,
    latencies: Arc<Mutex<Latencies>>,
    /// The first member gets the long poll for pages, and the next f those for the certificate.
    poll_order: Mutex<Vec<MemberIndex>>,
    /// Each unanswered page request holds a clone of its member's token.
    request_tokens: Vec<Arc<()>>,
    /// The members with an unanswered certificate poll.
    polled_members: watch::Sender<MemberSet>,
    tasks: Mutex<JoinSet<()>>,
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no holder panics")
}

impl Requests {
    /// Starts with a random order, which spreads the readers over the members.
    pub fn new(group: Arc<ExitGroup>, members: MemberSet) -> Self {
        let mut order: Vec<_> = members.iter().collect();
        order.shuffle(&mut rand::rng());
        Self {
            latencies: Arc::new(Latencies::new(members, group.committee.fault_count()).into()),
            request_tokens: group.committee.members().iter().map(|_| Arc::new(())).collect(),
            group,
            poll_order: Mutex::new(order),
            polled_members: watch::Sender::default(),
            tasks: Mutex::default(),
        }
    }

    pub fn get_hedge_delay(&self) -> Duration {
        lock(&self.latencies).get_hedge_delay()
    }

    pub fn record_failure(&self, member: MemberIndex) {
        lock(&self.latencies).record_failure(member);
    }

    /// Makes `member` the first choice for the next long poll.
    pub fn prefer_member(&self, member: MemberIndex) {
        lock(&self.poll_order).sort_by_key(|&other| other != member);
    }

    /// Returns every member, responsive ones first. With `is_striped`, those are ordered by how soon
    /// they would deliver one more page.
    pub fn list_members(&self, is_striped: bool) -> Vec<MemberIndex> {
        let responsive = lock(&self.latencies).list_responsive_members();
        let mut order = lock(&self.poll_order);
        order.sort_by_key(|&member| !responsive.contains(member));
        let mut members = order.clone();
        if is_striped {
            members.sort_by_cached_key(|&member| {
                let request_count = Arc::strong_count(&self.request_tokens[member.index()]) - 1;
                (
                    !responsive.contains(member),
                    self.estimate_page_latency(member, request_count as u32),
                )
            });
        }
        members
    }

    /// Makes the member with the shortest round trip the first choice for the next long poll.
    pub fn prefer_nearest_member(&self) {
        lock(&self.poll_order).sort_by_cached_key(|&member| self.group.get_round_trip(member));
    }

    /// Yields the member for each page of a future batch, from page 1 on. Current requests do not
    /// count, so each connection gets the same share of every batch and its congestion window fits.
    pub fn assign_future_pages(&self) -> impl Iterator<Item = MemberIndex> {
        let responsive = lock(&self.latencies).list_responsive_members();
        let mut page_counts: Vec<_> =
            self.list_members(false).into_iter().map(|member| (member, 0)).collect();
        page_counts[0].1 = 1;
        std::iter::from_fn(move || {
            let (member, page_count) = page_counts.iter_mut().min_by_key(|(member, count)| {
                (!responsive.contains(*member), self.estimate_page_latency(*member, *count))
            })?;
            *page_count += 1;
            Some(*member)
        })
    }

    /// Returns the time for a page from `member` that follows `request_count` others.
    fn estimate_page_latency(&self, member: MemberIndex, request_count: u32) -> Duration {
        let window_time = self.group.get_round_trip(member) + WINDOW_TRANSMISSION_TIME;
        window_time + window_time * request_count / PAGES_PER_ROUND_TRIP
    }

    /// Sends `query` to `member` at `start_time`.
    pub fn start_request(
        &self,
        member: MemberIndex,
        query: ReadQuery,
        start_time: Instant,
        max_duration: Duration,
    ) -> Request {
        let (group, latencies) = (self.group.clone(), self.latencies.clone());
        let (sender, reply) = oneshot::channel();
        let token = self.request_tokens[member.index()].clone();
        self.spawn_task(async move {
            if start_time > Instant::now() {
                sleep_until(start_time).await;
            }
            let mut request =
                std::pin::pin!(timeout(max_duration, group.post(member, "read", &query)));
            // A long poll is not late before its batch is known to exist.
            let result = tokio::select! {
                biased;
                _ = group.wait_until_certified(query.batch) => {
                    let due_time = Instant::now();
                    lock(&latencies).record_request(member, due_time);
                    let result = request.await;
                    lock(&latencies).record_reply(member, due_time);
                    result
                }
                result = &mut request => result,
            };
            let reply = result.ok().and_then(Result::ok);
            if reply.is_none() {
                lock(&latencies).record_failure(member);
            }
            drop(token);
            drop(sender.send(reply));
        });
        Request { member, start_time: start_time.max(Instant::now()), reply }
    }

    /// Keeps a long poll for the certificate of `batch` open at each of `members`. Never returns.
    ///
    /// This tells a member that withholds a batch from an idle cascade, and leaves an open connection
    /// to each of `members` just when the page may have to be requested from them.
    pub async fn poll_certificates(&self, members: MemberSet, batch: BatchNumber) {
        let after = batch.previous().unwrap_or_default();
        let mut updates = self.polled_members.subscribe();
        loop {
            let unpolled = members.difference(*updates.borrow_and_update());
            for member in unpolled.iter() {
                self.polled_members.send_modify(|polled| polled.insert(member));
                let (group, polled_members) = (self.group.clone(), self.polled_members.clone());
                self.spawn_task(async move {
                    let retry_time = Instant::now() + RETRY_INTERVAL;
                    if group.query_latest_batch(member, after, MAX_WAIT_MS).await <= Some(after) {
                        sleep_until(retry_time).await;
                    }
                    polled_members.send_modify(|polled| polled.remove(member));
                });
            }
            updates.changed().await.expect("self holds the sender");
        }
    }

    fn spawn_task(&self, task: impl Future<Output = ()> + Send + 'static) {
        let mut tasks = lock(&self.tasks);
        while tasks.try_join_next().is_some() {}
        tasks.spawn(task);
    }
}
