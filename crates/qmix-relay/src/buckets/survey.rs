//! Decides when a store that has started has heard from enough peers to know what it must hold.

use qmix_protocol::{MemberIndex, MemberSet};

#[derive(Default)]
pub struct PeerSurvey {
    asked: MemberSet,
    answered: MemberSet,
}

impl PeerSurvey {
    pub fn record_attempt(&mut self, peer: MemberIndex, has_answered: bool) {
        self.asked.insert(peer);
        if has_answered {
            self.answered.insert(peer);
        }
    }

    /// Of the 3f `peers`, f may be down. But the first 2f answers may all come from cheaters and from
    /// other new members, so 2f suffice only once each peer has answered or failed.
    pub fn is_complete(&self, peers: MemberSet) -> bool {
        let min_count = peers.len() / 3 * 2 + usize::from(self.asked != peers);
        self.answered.len() >= min_count
    }
}
