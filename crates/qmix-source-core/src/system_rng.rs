//! Shorthands that draw from the operating system's generator, for programs that have one. No state
//! machine calls them.
#![expect(clippy::disallowed_methods)]

use qmix_crypto::{CryptoError, TipId};

use crate::{Challenge, InputError, Packet, Passphrase, Tip, TipIdentifiers, VerifiedEpoch};

impl Tip {
    /// Returns a tip with a random identifier. `body` must have 1 to 2,048 bytes.
    ///
    /// ```
    /// use qmix_source_core::{InputError, Tip};
    ///
    /// assert!(Tip::new("newsroom-0", "The audit was altered.").is_ok());
    /// assert_eq!(Tip::new("newsroom-0", ""), Err(InputError::TipLength { length: 0 }));
    /// ```
    pub fn new(mailbox: impl Into<String>, body: impl Into<Vec<u8>>) -> Result<Self, InputError> {
        Self::from_parts(TipId(rand::random()), mailbox.into(), body.into())
    }

    /// See [`Self::from_long_parts`].
    pub fn new_long(
        mailbox: impl Into<String>,
        body: impl Into<Vec<u8>>,
    ) -> Result<Self, InputError> {
        Self::from_long_parts(TipId(rand::random()), mailbox.into(), body.into())
    }
}

impl TipIdentifiers {
    pub fn generate() -> Self {
        Self { tip_id: TipId(rand::random()), entry_name: rand::random() }
    }
}

impl Passphrase {
    pub fn generate() -> Self {
        Self::generate_with(&mut rand::rng())
    }
}

impl VerifiedEpoch {
    /// See [`Self::encode_body_with`].
    pub fn encode_body(&self, entry: &[u8]) -> Result<Vec<u8>, CryptoError> {
        self.encode_body_with(&mut rand::rng(), entry)
    }

    /// See [`Self::wrap_bodies_with`].
    pub fn wrap_bodies(&self, bodies: &[Vec<u8>]) -> Vec<Packet> {
        self.wrap_bodies_with(&mut rand::rng(), bodies)
    }
}

impl Challenge {
    /// See [`Self::find_nonce_with`].
    pub fn find_nonce(&self, hash_count: u32, should_continue: impl Fn() -> bool) -> u64 {
        self.find_nonce_with(&mut rand::rng(), hash_count, should_continue)
    }
}
