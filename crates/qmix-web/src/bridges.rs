//! The choice of a bridge for each connection.
//!
//! A failure does not show whether the bridge or the member caused it. But faulty members affect all
//! bridges alike, so the bridge with the fewest unanswered attempts is the best guess. Only an answer
//! that the member has authenticated counts, since a bridge can forge anything else.
//!
//! The core expects an answer from one of any f+1 members, which a stalling bridge would prevent. So
//! a slow handshake is repeated through another bridge before the core gives up on its member.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use qmix_http::ConnectionError;
use rand::seq::SliceRandom;

use crate::socket_pool::SocketPool;

/// Bounds the load that the hedges put on a slow member.
const MAX_CONCURRENT_HANDSHAKES: usize = 3;
/// The unanswered attempts that a bridge is charged when a later one reaches the same member first.
const OVERTAKEN_PENALTY: u64 = 4;
/// A bridge with this many consecutive unanswered requests is no hedge. It could otherwise win every
/// handshake against a slow honest bridge, and then withhold the receipt.
const MAX_HEDGE_REQUEST_STREAK: u64 = 4;
/// How often between two responses a bridge's error may cancel an earlier handshake. The error is a
/// member's refusal behind a stalling bridge, or else a forgery that blocks a slow honest bridge.
const MAX_CANCELLATION_COUNT: u64 = 2;

pub struct Bridge {
    pub sockets: Rc<SocketPool>,
    /// The handshakes and requests that are running, have failed or were cancelled.
    unanswered_count: Cell<u64>,
    /// The requests that have started since the last response.
    request_streak: Cell<u64>,
    /// The errors that have cancelled an earlier handshake since the last response.
    cancellation_count: Cell<u64>,
}

impl Bridge {
    pub fn record_request(&self) {
        self.unanswered_count.update(|count| count + 1);
        self.request_streak.update(|count| count + 1);
    }

    /// Follows one [`Self::record_request`].
    pub fn record_response(&self) {
        self.unanswered_count.update(|count| count - 1);
        self.request_streak.set(0);
        self.cancellation_count.set(0);
    }
}

pub struct Bridges {
    bridges: Vec<Rc<Bridge>>,
    /// The time without an answer after which a handshake also starts through the next bridge.
    hedge_delay: Duration,
}

impl Bridges {
    /// `urls` must not be empty.
    pub fn new(urls: Vec<String>, hedge_delay: Duration) -> Self {
        let open_timer_lock = Rc::default();
        let create_bridge = |url| {
            let (unanswered_count, request_streak, cancellation_count) = Default::default();
            let sockets = SocketPool::new(url, 2 * hedge_delay, Rc::clone(&open_timer_lock));
            Rc::new(Bridge { sockets, unanswered_count, request_streak, cancellation_count })
        };
        Self { bridges: urls.into_iter().map(create_bridge).collect(), hedge_delay }
    }

    /// Returns all bridges, the best first, and equal ones in random order.
    pub fn rank_bridges(&self) -> Vec<Rc<Bridge>> {
        let mut bridges = self.bridges.clone();
        bridges.shuffle(&mut rand::rng());
        bridges.sort_by_key(|bridge| bridge.unanswered_count.get());
        bridges
    }

    /// Returns the first result of `run_handshake` that concerns the member, except an error
    /// beyond [`MAX_CANCELLATION_COUNT`].
    /// [`ConnectionError::Connect`] means that the bridge itself was not reached.
    pub async fn connect_member<T>(
        &self,
        run_handshake: impl AsyncFn(Rc<Bridge>) -> Result<T, ConnectionError>,
        sleep: impl AsyncFn(Duration),
    ) -> Result<T, ConnectionError> {
        let (mut started, mut handshakes) = (Vec::<Rc<Bridge>>::new(), FuturesUnordered::new());
        let (run_handshake, mut last_error) = (&run_handshake, None);
        let mut running_indexes = BTreeSet::new();
        loop {
            let is_candidate = |bridge: &Rc<Bridge>| {
                !started.iter().any(|other| Rc::ptr_eq(other, bridge))
                    && (handshakes.is_empty()
                        || bridge.request_streak.get() < MAX_HEDGE_REQUEST_STREAK)
            };
            if handshakes.len() < MAX_CONCURRENT_HANDSHAKES
                && let Some(bridge) = self.rank_bridges().into_iter().find(is_candidate)
            {
                bridge.unanswered_count.update(|count| count + 1);
                let index = started.len();
                started.push(bridge.clone());
                running_indexes.insert(index);
                handshakes.push(async move { (index, run_handshake(bridge).await) });
            }
            let outcome = tokio::select! {
                biased;
                outcome = handshakes.next() => outcome,
                () = sleep(self.hedge_delay) => continue,
            };
            let Some((index, result)) = outcome else {
                return Err(last_error.expect("a handshake has failed"));
            };
            running_indexes.remove(&index);
            match result {
                Err(error @ ConnectionError::Connect { .. }) => {
                    last_error = last_error.or(Some(error));
                }
                Err(error) => {
                    if running_indexes.range(..index).next().is_some() {
                        let cancellation_count = &started[index].cancellation_count;
                        if cancellation_count.get() >= MAX_CANCELLATION_COUNT {
                            last_error = Some(error);
                            continue;
                        }
                        cancellation_count.update(|count| count + 1);
                    }
                    // A bridge could otherwise keep its rank by failing just after each hedge starts.
                    for &later_index in running_indexes.range(index..) {
                        started[later_index].unanswered_count.update(|count| count - 1);
                    }
                    return Err(error);
                }
                Ok(connection) => {
                    started[index].unanswered_count.update(|count| count - 1);
                    for bridge in &started[..index] {
                        bridge.unanswered_count.update(|count| count + OVERTAKEN_PENALTY);
                    }
                    return Ok(connection);
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::future::pending;
    use std::io;

    use tokio::time::{Instant, sleep};

    use super::*;

    const HEDGE_DELAY: Duration = Duration::from_secs(2);

    /// Posts through bridges that behave as their names say. Returns whether a receipt arrived.
    async fn post_packet(bridges: &Bridges, is_member_alive: bool) -> bool {
        let run_handshake = async |bridge: Rc<Bridge>| {
            let (address, cause) = (String::new(), io::Error::other("closed"));
            match bridge.sockets.bridge_url.as_str() {
                "dead" => return Err(ConnectionError::Connect { address, cause }),
                "stalling" => pending().await,
                "refusing" => return Err(ConnectionError::Overloaded { address }),
                "late-refusing" => {
                    sleep(HEDGE_DELAY * 3 / 2).await;
                    return Err(ConnectionError::Overloaded { address });
                }
                "slow" => sleep(2 * HEDGE_DELAY).await,
                _ => {}
            }
            is_member_alive.then_some(bridge).ok_or(ConnectionError::Handshake { address, cause })
        };
        let Ok(bridge) = bridges.connect_member(run_handshake, sleep).await else { return false };
        bridge.record_request();
        (bridge.sockets.bridge_url != "withholding").then(|| bridge.record_response()).is_some()
    }

    fn create_bridges(names: &[&str]) -> Bridges {
        Bridges::new(names.iter().map(|&name| name.into()).collect(), HEDGE_DELAY)
    }

    /// Returns how many of 700 posts get a receipt, and the longest time that one takes.
    async fn post_packets(names: &[&str], dead_member_count: usize) -> (usize, Duration) {
        let (bridges, mut receipt_count, mut max_duration) =
            (create_bridges(names), 0, Duration::ZERO);
        for index in 0..700 {
            let start_instant = Instant::now();
            receipt_count +=
                usize::from(post_packet(&bridges, index % 7 >= dead_member_count).await);
            max_duration = max_duration.max(start_instant.elapsed());
        }
        (receipt_count, max_duration)
    }

    #[tokio::test(start_paused = true)]
    async fn lying_bridge_causes_at_most_one_more_failure_than_dead_members() {
        assert_eq!(post_packets(&["honest", "withholding"], 0).await.0, 699);
        assert!(post_packets(&["honest", "withholding"], 2).await.0 >= 700 - 200 - 201);
    }

    #[tokio::test(start_paused = true)]
    async fn dead_and_stalling_bridges_cost_no_post_and_one_hedge_delay_each() {
        let names = ["stalling", "dead", "stalling", "dead", "honest"];
        assert_eq!(post_packets(&names, 2).await, (500, 2 * HEDGE_DELAY));
        assert!(!post_packet(&create_bridges(&["dead", "dead"]), true).await);
    }

    #[tokio::test(start_paused = true)]
    async fn fast_lying_bridge_does_not_displace_a_slow_honest_one() {
        assert!(post_packets(&["slow", "withholding"], 0).await.0 >= 690);
    }

    #[tokio::test(start_paused = true)]
    async fn forged_refusals_do_not_block_a_slow_honest_bridge() {
        assert!(post_packets(&["slow", "refusing"], 0).await.0 >= 695);
        assert!(post_packets(&["slow", "refusing", "refusing"], 0).await.0 >= 685);
    }

    #[tokio::test(start_paused = true)]
    async fn bridge_that_refuses_after_the_hedge_has_started_loses_its_rank() {
        let bridges = create_bridges(&["slow", "late-refusing"]);
        bridges.bridges[0].unanswered_count.set(1);
        for _ in 0..2 {
            post_packet(&bridges, true).await;
        }
        assert!(post_packet(&bridges, true).await);
    }

    #[tokio::test(start_paused = true)]
    async fn error_of_the_first_handshake_is_returned_without_delay() {
        assert_eq!(post_packets(&["refusing", "refusing"], 0).await, (0, Duration::ZERO));
        assert_eq!(post_packets(&["slow", "slow"], 7).await, (0, 2 * HEDGE_DELAY));
    }
}
