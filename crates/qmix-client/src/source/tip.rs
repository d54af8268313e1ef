//! What a packet carries.

use std::fmt;

use qmix_crypto::{MAX_TIP_BYTES, TipId};
use serde::{Deserialize, Serialize};
use zeroize::Zeroize;

use super::InputError;

/// A message for one mailbox. Its body is erased when it is dropped.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tip {
    pub(super) id: TipId,
    pub(super) mailbox: String,
    #[serde(with = "hex")]
    pub(super) body: Vec<u8>,
}

impl Tip {
    /// Returns a tip with a random identifier. `body` must have 1 to 2,048 bytes.
    ///
    /// ```
    /// use qmix_client::source::{InputError, Tip};
    ///
    /// assert!(Tip::new("newsroom-0", "The audit was altered.").is_ok());
    /// assert_eq!(Tip::new("newsroom-0", ""), Err(InputError::TipLength { length: 0 }));
    /// ```
    pub fn new(mailbox: impl Into<String>, body: impl Into<Vec<u8>>) -> Result<Self, InputError> {
        let tip = Self { id: TipId(rand::random()), mailbox: mailbox.into(), body: body.into() };
        match tip.body.len() {
            1..=MAX_TIP_BYTES => Ok(tip),
            length => Err(InputError::TipLength { length }),
        }
    }

    /// Replaces the identifier, which only the newsroom sees.
    pub fn with_id(mut self, id: TipId) -> Self {
        self.id = id;
        self
    }

    pub fn with_mailbox(mut self, mailbox: &str) -> Self {
        mailbox.clone_into(&mut self.mailbox);
        self
    }

    pub fn id(&self) -> TipId {
        self.id
    }
}

impl Drop for Tip {
    fn drop(&mut self) {
        self.mailbox.zeroize();
        self.body.zeroize();
    }
}

impl fmt::Debug for Tip {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Tip(<redacted>)")
    }
}
