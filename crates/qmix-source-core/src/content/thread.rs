//! The conversation to which a tip belongs.

use std::sync::Arc;

use qmix_crypto::{Digest, MailboxPublicKey, ReplySeed};
use qmix_protocol::directory::{Directory, Mailbox};

use super::passphrase::Passphrase;
use crate::InputError;

/// Lets a newsroom reply to a tip, and link it to its other tips with the same passphrase.
#[derive(Clone)]
pub struct Thread {
    /// The reply key is derived when the tip is sealed, since the mailbox's key may change until then.
    pub(crate) seed: Arc<ReplySeed>,
    /// Equal for equal passphrases. It is never sent or stored.
    pub(crate) id: [u8; 32],
    /// The passphrase is not new, so a repetition of the tip has the same one.
    pub(crate) is_follow_up: bool,
}

impl Thread {
    /// Computes a memory-hard hash, so a driver must not call it on a thread that handles events.
    pub fn derive(passphrase: &Passphrase, network: Digest, is_follow_up: bool) -> Self {
        Self::from_seed(passphrase.derive_seed(network), is_follow_up)
    }

    /// Like [`Self::derive`], for the result of [`Passphrase::derive_seed`].
    pub fn from_seed(seed: ReplySeed, is_follow_up: bool) -> Self {
        Self { id: seed.derive_key(&MailboxPublicKey([0; 32])), seed: seed.into(), is_follow_up }
    }

    /// `sealing_key` is one of the keys that `mailbox` has had.
    pub(crate) fn derive_reply_key(
        &self,
        directory: &Directory,
        mailbox: &Mailbox,
        sealing_key: MailboxPublicKey,
    ) -> Result<[u8; 32], InputError> {
        check_replies(directory, mailbox).map(|()| self.seed.derive_key(&sealing_key))
    }
}

impl PartialEq for Thread {
    fn eq(&self, other: &Self) -> bool {
        self.id == other.id
    }
}

impl Eq for Thread {}

/// Fails unless `mailbox` can reply.
pub(crate) fn check_replies(directory: &Directory, mailbox: &Mailbox) -> Result<(), InputError> {
    if directory.get_reply_cascade().is_none() {
        return Err(InputError::RepliesUnsupported { name: mailbox.name.clone() });
    }
    Ok(())
}
