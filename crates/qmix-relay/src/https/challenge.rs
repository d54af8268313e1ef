//! The proof-of-work challenge of one connection. See `docs/floods.md`.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use qmix_client::stamp::Challenge;
use tokio::time::Instant;

/// A source posts 2 s and one round trip after its challenge. Without this limit, an attacker could
/// hash for days on each of its connections, and then spend all stamps at once.
const CHALLENGE_LIFETIME: Duration = Duration::from_secs(10);

struct PendingChallenge {
    random_bytes: [u8; 32],
    expires_at: Instant,
}

/// The pending challenge of one connection. It is valid for one packet, so a stamp cannot be
/// replayed or used on another connection.
#[derive(Clone, Default)]
pub struct ChallengeSlot(Arc<Mutex<Option<PendingChallenge>>>);

impl ChallengeSlot {
    /// Replaces any earlier challenge.
    pub fn issue_challenge(&self) -> [u8; 32] {
        let (random_bytes, expires_at) = (rand::random(), Instant::now() + CHALLENGE_LIFETIME);
        *self.0.lock() = Some(PendingChallenge { random_bytes, expires_at });
        random_bytes
    }

    /// Consumes the challenge and returns the level of `nonce`, or `None` without a challenge. The level
    /// is 0 after `CHALLENGE_LIFETIME`.
    pub fn redeem_stamp(&self, gateway_key: [u8; 32], nonce: u64) -> Option<u8> {
        let PendingChallenge { random_bytes, expires_at } = self.0.lock().take()?;
        let challenge = Challenge { gateway_key, random_bytes };
        Some(if Instant::now() < expires_at { challenge.compute_level(nonce) } else { 0 })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn stamp_that_was_prepared_long_ago_has_level_0() {
        let (slot, gateway_key) = (ChallengeSlot::default(), [1; 32]);
        for (age_seconds, is_counted) in [(9, true), (10, false)] {
            let challenge = Challenge { gateway_key, random_bytes: slot.issue_challenge() };
            let nonce = (0..).find(|&nonce| challenge.compute_level(nonce) > 0).unwrap();
            tokio::time::advance(Duration::from_secs(age_seconds)).await;
            let level = slot.redeem_stamp(gateway_key, nonce).unwrap();
            assert_eq!(level > 0, is_counted, "after {age_seconds} s");
        }
    }
}
