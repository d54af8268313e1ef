//! The proof-of-work challenge of one connection. See `docs/floods.md`.

use std::sync::Arc;

use parking_lot::Mutex;
use qmix_client::stamp::Challenge;

/// The pending challenge of one connection. It is valid for one packet, so a stamp cannot be
/// replayed or used on another connection.
#[derive(Clone, Default)]
pub struct ChallengeSlot(Arc<Mutex<Option<[u8; 32]>>>);

impl ChallengeSlot {
    /// Replaces any earlier challenge.
    pub fn issue_challenge(&self) -> [u8; 32] {
        *self.0.lock().insert(rand::random())
    }

    /// Consumes the challenge and returns the level of `nonce`, or `None` without a challenge.
    pub fn redeem_stamp(&self, gateway_key: [u8; 32], nonce: u64) -> Option<u8> {
        let random_bytes = self.0.lock().take()?;
        Some(Challenge { gateway_key, random_bytes }.compute_level(nonce))
    }
}
