//! The peers that have recently sent a forgery.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::ids::{Peer, Time};

/// A forged certificate or secret is costly to check, so its sender is ignored for this long.
const BLOCK_DURATION: Duration = Duration::from_secs(5);

#[derive(Debug, Default)]
pub struct PeerBlocklist {
    blocked_until: BTreeMap<Peer, Time>,
}

impl PeerBlocklist {
    pub fn record_forgery(&mut self, now: Time, peer: Peer) {
        self.blocked_until.insert(peer, now + BLOCK_DURATION);
    }

    pub fn is_blocked(&self, now: Time, peer: Peer) -> bool {
        self.blocked_until.get(&peer).is_some_and(|&time| now < time)
    }
}
