//! One reader's requests to single members, and its choice of those members.

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use futures_util::FutureExt;
use qmix_protocol::mailbox::{MAX_WAIT_MS, ReadQuery, ReadReply};
use qmix_protocol::{BatchNumber, MemberIndex, MemberSet};
use tokio::sync::watch;
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep_until};
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use super::ExitGroup;
use super::latencies::Latencies;

/// Minimum time between two requests to one member for the same data.
pub(super) const RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// A running read request. Dropping it does not cancel it, which would cost an IP packet.
pub(super) struct Request {
    pub member: MemberIndex,
    pub start_time: Instant,
    /// Has `None` if the request failed.
    task: JoinHandle<Option<ReadReply>>,
}

impl Request {
    /// Dropping the future cancels the request, so that the member sends no more of its reply.
    pub fn receive_reply(self) -> impl Future<Output = (MemberIndex, Instant, Option<ReadReply>)> {
        let Self { member, start_time, task } = self;
        AbortOnDropHandle::new(task).map(move |reply| (member, start_time, reply.ok().flatten()))
    }
}

/// Counts a request in [`Latencies`] until it is dropped.
struct PendingRequest {
    latencies: Arc<Mutex<Latencies>>,
    member: MemberIndex,
    start_time: Instant,
    has_page: bool,
}

impl PendingRequest {
    fn new(latencies: Arc<Mutex<Latencies>>, member: MemberIndex) -> Self {
        let start_time = Instant::now();
        lock(&latencies).record_request(member, start_time);
        Self { latencies, member, start_time, has_page: false }
    }
}

impl Drop for PendingRequest {
    fn drop(&mut self) {
        lock(&self.latencies).record_request_end(self.member, self.start_time, self.has_page);
    }
}

/// Dropping it cancels all requests.
pub(super) struct Requests {
    group: Arc<ExitGroup>,
    latencies: Arc<Mutex<Latencies>>,
    /// The first member gets the long poll for pages, and the next f+1 those for the certificate.
    poll_order: Mutex<Vec<MemberIndex>>,
    /// Each unanswered page request holds a clone of its member's token.
    request_tokens: Vec<Arc<()>>,
    /// The members with an unanswered certificate poll.
    polled_members: watch::Sender<MemberSet>,
    cancellation: CancellationToken,
}

impl Drop for Requests {
    fn drop(&mut self) {
        self.cancellation.cancel();
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no holder panics")
}

impl Requests {
    /// The order is random and changes only when a member fails or is late. That spreads the readers
    /// evenly over the members, whatever their distances.
    pub fn new(group: Arc<ExitGroup>, members: MemberSet) -> Self {
        let mut order = group.draw_member_order();
        order.retain(|&member| members.contains(member));
        Self {
            latencies: Arc::new(Latencies::new(members, group.committee.fault_count()).into()),
            request_tokens: group.committee.members().iter().map(|_| Arc::new(())).collect(),
            group,
            poll_order: Mutex::new(order),
            polled_members: watch::Sender::default(),
            cancellation: CancellationToken::new(),
        }
    }

    pub fn get_hedge_delay(&self) -> Duration {
        lock(&self.latencies).get_hedge_delay()
    }

    pub fn record_failure(&self, member: MemberIndex) {
        lock(&self.latencies).record_failure(member);
    }

    /// Returns every member, responsive ones first and silent ones last. With `is_striped`, those are ordered by their
    /// number of unanswered requests.
    pub fn list_members(&self, is_striped: bool) -> Vec<MemberIndex> {
        let responsive = lock(&self.latencies).list_responsive_members();
        let mut order = lock(&self.poll_order);
        order.sort_by_key(|&member| !responsive.contains(member));
        let mut members = order.clone();
        if is_striped {
            members.sort_by_cached_key(|&member| {
                let request_count = Arc::strong_count(&self.request_tokens[member.index()]);
                (!responsive.contains(member), request_count)
            });
        }
        members.sort_by_cached_key(|&member| self.group.is_silent(member));
        members
    }

    /// Yields the member for each page of a future batch, from page 1 on. Current requests do not
    /// count, so each connection gets the same share of every batch and its congestion window fits.
    pub fn assign_future_pages(&self) -> impl Iterator<Item = MemberIndex> {
        let responsive_count = lock(&self.latencies).list_responsive_members().len();
        let members = self.list_members(false).into_iter().take(responsive_count.max(1));
        members.cycle().skip(1)
    }

    /// Sends `query` to `member` at `start_time`. It fails if `member` sends no pages for
    /// `idle_timeout`.
    pub fn start_request(
        &self,
        member: MemberIndex,
        query: ReadQuery,
        start_time: Instant,
        idle_timeout: Duration,
    ) -> Request {
        let (group, latencies) = (self.group.clone(), self.latencies.clone());
        let token = self.request_tokens[member.index()].clone();
        let task = self.spawn_task(async move {
            let _token = token;
            if start_time > Instant::now() {
                sleep_until(start_time).await;
            }
            let request = group.post(member, "read", &query);
            let request = group.run_while_receiving([member].into_iter().collect(), idle_timeout, request);
            let mut request = std::pin::pin!(request.map(|result| result?.ok()));
            // A long poll is not late before its batch is known to exist.
            let reply = tokio::select! {
                biased;
                _ = group.wait_until_certified(query.batch) => {
                    let mut pending = PendingRequest::new(latencies.clone(), member);
                    let reply = request.await;
                    pending.has_page = matches!(&reply, Some(ReadReply::Pages(pages)) if !pages.is_empty());
                    reply
                }
                reply = &mut request => reply,
            };
            if reply.is_none() {
                lock(&latencies).record_failure(member);
            }
            reply
        });
        Request { member, start_time: start_time.max(Instant::now()), task }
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
                let latencies = self.latencies.clone();
                self.spawn_task(async move {
                    let retry_time = Instant::now() + RETRY_INTERVAL;
                    if group.query_latest_batch(member, after, MAX_WAIT_MS).await <= Some(after)
                        && Instant::now() < retry_time
                    {
                        // An honest member does not answer before `retry_time` without a new batch.
                        // The recorded failure makes later reads poll another member.
                        lock(&latencies).record_failure(member);
                        sleep_until(retry_time).await;
                    }
                    polled_members.send_modify(|polled| polled.remove(member));
                });
            }
            updates.changed().await.expect("self holds the sender");
        }
    }

    /// The result is the default value if `self` is dropped first.
    fn spawn_task<T: Default + Send + 'static>(
        &self,
        task: impl Future<Output = T> + Send + 'static,
    ) -> JoinHandle<T> {
        let task = self.cancellation.clone().run_until_cancelled_owned(task);
        tokio::spawn(task.map(Option::unwrap_or_default))
    }
}
