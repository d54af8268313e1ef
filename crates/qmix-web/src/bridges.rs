//! The choice of a bridge for each connection.
//!
//! A failure does not show whether the bridge or the member caused it. But faulty members affect all
//! bridges alike, so the bridge with the fewest unanswered attempts is the best guess. Only an answer
//! that the member has authenticated counts, since a bridge can forge anything else.

use std::cell::Cell;
use std::rc::Rc;

use rand::seq::SliceRandom;

use crate::socket_pool::SocketPool;

pub struct Bridge {
    pub sockets: Rc<SocketPool>,
    /// The handshakes and requests that are running, have failed or were cancelled.
    unanswered_count: Cell<u64>,
}

impl Bridge {
    pub fn record_attempt(&self) {
        self.unanswered_count.update(|count| count + 1);
    }

    /// Follows one [`Self::record_attempt`].
    pub fn record_answer(&self) {
        self.unanswered_count.update(|count| count - 1);
    }
}

pub struct Bridges(Vec<Rc<Bridge>>);

impl Bridges {
    /// `urls` must not be empty.
    pub fn new(urls: Vec<String>) -> Self {
        let create_bridge =
            |url| Rc::new(Bridge { sockets: SocketPool::new(url), unanswered_count: Cell::new(0) });
        Self(urls.into_iter().map(create_bridge).collect())
    }

    /// Returns all bridges, the best first, and equal ones in random order.
    pub fn rank_bridges(&self) -> Vec<Rc<Bridge>> {
        let mut bridges = self.0.clone();
        bridges.shuffle(&mut rand::rng());
        bridges.sort_by_key(|bridge| bridge.unanswered_count.get());
        bridges
    }

    pub fn choose_bridge(&self) -> Rc<Bridge> {
        self.rank_bridges().swap_remove(0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns how many of 700 connections use the bridge that answers handshakes and no request.
    fn count_lying_choices(dead_member_count: usize) -> usize {
        let bridges = Bridges::new(vec!["honest".into(), "lying".into()]);
        let connect = |index: &usize| {
            let (bridge, is_member_alive) =
                (bridges.choose_bridge(), index % 7 >= dead_member_count);
            bridge.record_attempt();
            if is_member_alive {
                bridge.record_answer();
                bridge.record_attempt();
                if bridge.sockets.bridge_url == "honest" {
                    bridge.record_answer();
                }
            }
            bridge.sockets.bridge_url == "lying"
        };
        (0..700).filter(connect).count()
    }

    #[test]
    fn lying_bridge_causes_at_most_one_more_failure_than_dead_members() {
        assert_eq!(count_lying_choices(0), 1);
        assert!(count_lying_choices(2) <= 201);
    }
}
