//! The peers that have recently sent a forgery.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::ids::{Peer, Time};

/// A forged certificate or secret is costly to check, so its sender is ignored for this long.
const FORGERY_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Debug, Default)]
pub struct Forgers {
    ignored_until: BTreeMap<Peer, Time>,
}

impl Forgers {
    pub fn record_forgery(&mut self, now: Time, peer: Peer) {
        self.ignored_until.insert(peer, now + FORGERY_TIMEOUT);
    }

    pub fn is_ignored(&self, now: Time, peer: Peer) -> bool {
        self.ignored_until.get(&peer).is_some_and(|&time| now < time)
    }
}
