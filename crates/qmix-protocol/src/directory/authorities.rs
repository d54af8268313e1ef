//! The keys that sign the directory.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use qmix_crypto::{Digest, IdentitySecret, Signature};
use serde::{Deserialize, Serialize};

use super::DirectoryError;

/// Upper bound on the number of authority keys.
const MAX_AUTHORITY_COUNT: usize = 64;

pub(super) type Signatures = BTreeMap<AuthorityKey, Signature>;

/// An authority's Ed25519 public key. Its text form is hexadecimal.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct AuthorityKey(#[serde(with = "hex")] pub [u8; 32]);

impl From<&IdentitySecret> for AuthorityKey {
    fn from(secret: &IdentitySecret) -> Self {
        Self(secret.get_public().signing_key)
    }
}

impl fmt::Display for AuthorityKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&hex::encode(self.0))
    }
}

/// What a client or relay pins: a directory is valid with signatures of `threshold` of `keys`, or
/// of their successors.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Authorities {
    pub network: Digest,
    pub keys: Vec<AuthorityKey>,
    pub threshold: usize,
}

impl Authorities {
    /// Requires distinct keys and a threshold between 1 and their number.
    pub fn validate(&self) -> Result<(), DirectoryError> {
        let set = self.to_set();
        if set.keys.len() < self.keys.len() {
            return Err(DirectoryError::InvalidAuthorities("keys lists one key twice".into()));
        }
        set.validate()
    }

    pub fn to_set(&self) -> AuthoritySet {
        AuthoritySet { keys: self.keys.iter().copied().collect(), threshold: self.threshold }
    }
}

/// One generation of authority keys, of which `threshold` must sign.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct AuthoritySet {
    pub keys: BTreeSet<AuthorityKey>,
    pub threshold: usize,
}

impl AuthoritySet {
    pub(super) fn validate(&self) -> Result<(), DirectoryError> {
        let (threshold, key_count) = (self.threshold, self.keys.len());
        let reason = if !(1..=MAX_AUTHORITY_COUNT).contains(&key_count) {
            format!("keys has {key_count} entries; expected 1 to {MAX_AUTHORITY_COUNT}")
        } else if !(1..=key_count).contains(&threshold) {
            format!("threshold is {threshold}; expected 1 to {key_count}, the number of keys")
        } else {
            return Ok(());
        };
        Err(DirectoryError::InvalidAuthorities(reason))
    }

    /// Returns the number of keys that have a valid signature on `digest`.
    pub(super) fn count_signers(&self, signatures: &Signatures, digest: &Digest) -> usize {
        let has_signed = |key: &&AuthorityKey| {
            signatures.get(key).is_some_and(|signature| signature.verify(&key.0, digest))
        };
        self.keys.iter().filter(has_signed).count()
    }
}
