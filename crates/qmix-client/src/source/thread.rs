//! The conversation to which a tip belongs.

use qmix_crypto::Digest;

use super::Passphrase;
use crate::threads::run_blocking;

/// Lets a newsroom reply to a tip, and link it to its other tips with the same passphrase.
#[derive(Clone, PartialEq, Eq)]
pub struct Thread(qmix_source_core::Thread);

impl Thread {
    pub async fn derive(passphrase: Passphrase, network: Digest, is_follow_up: bool) -> Self {
        let derive = move || qmix_source_core::Thread::derive(&passphrase, network, is_follow_up);
        Self(run_blocking(derive).await)
    }
}

impl From<Thread> for qmix_source_core::Thread {
    fn from(thread: Thread) -> Self {
        thread.0
    }
}
