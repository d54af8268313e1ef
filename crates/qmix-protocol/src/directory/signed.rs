//! The directory file and the authority keys that sign it.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use qmix_crypto::{Digest, IdentitySecret, Signature, hash_value};
use serde::{Deserialize, Serialize};

use super::{Directory, DirectoryError, MailboxState};
use crate::context::encode;

/// Upper bound on the length of a directory file.
pub const MAX_DIRECTORY_BYTES: usize = 16 << 20;
/// Upper bound on the number of authority keys.
const MAX_AUTHORITY_COUNT: usize = 64;

const MAGIC: &[u8] = b"QMIXDIR";
/// Version 2 adds [`MailboxState::Closed`]. A file without it keeps version 1, for older readers.
const FORMAT_VERSION: u8 = 2;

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

/// What a client or relay pins: a directory is valid with signatures of `threshold` of `keys`.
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
        let (threshold, key_count) = (self.threshold, self.keys.len());
        let reason = if BTreeSet::from_iter(&self.keys).len() < key_count {
            "keys lists one key twice".to_owned()
        } else if !(1..=MAX_AUTHORITY_COUNT).contains(&key_count) {
            format!("keys has {key_count} entries; expected 1 to {MAX_AUTHORITY_COUNT}")
        } else if !(1..=key_count).contains(&threshold) {
            format!("threshold is {threshold}; expected 1 to {key_count}, the number of keys")
        } else {
            return Ok(());
        };
        Err(DirectoryError::InvalidAuthorities(reason))
    }
}

/// A directory with any number of signatures. Decoding does not verify it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedDirectory {
    directory: Directory,
    signatures: BTreeMap<AuthorityKey, Signature>,
}

impl SignedDirectory {
    /// Returns `directory` without signatures.
    pub fn new(directory: Directory) -> Self {
        Self { directory, signatures: BTreeMap::new() }
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, DirectoryError> {
        if bytes.len() > MAX_DIRECTORY_BYTES {
            return Err(DirectoryError::TooLarge);
        }
        match bytes.strip_prefix(MAGIC) {
            Some(&[version @ 1..=FORMAT_VERSION, ref body @ ..]) => {
                let signed: Self = borsh::from_slice(body)
                    .map_err(|error| DirectoryError::Damaged(error.to_string()))?;
                if version != signed.get_format_version() {
                    return Err(DirectoryError::Damaged(format!(
                        "the content does not have format version {version}"
                    )));
                }
                Ok(signed)
            }
            Some(&[version, ..]) => {
                Err(DirectoryError::UnsupportedFormat { version, expected: FORMAT_VERSION })
            }
            _ => Err(DirectoryError::NotADirectory),
        }
    }

    /// Returns the unverified network and version from the first 48 or more bytes of a file.
    pub fn peek_version(prefix: &[u8]) -> Option<(Digest, u64)> {
        let [1..=FORMAT_VERSION, body @ ..] = prefix.strip_prefix(MAGIC)? else { return None };
        BorshDeserialize::deserialize(&mut &*body).ok()
    }

    pub fn encode(&self) -> Vec<u8> {
        [MAGIC, &[self.get_format_version()], &encode(self)].concat()
    }

    fn get_format_version(&self) -> u8 {
        let mut states = self.directory.mailboxes.iter().map(|mailbox| mailbox.state);
        if states.any(|state| state == MailboxState::Closed) { FORMAT_VERSION } else { 1 }
    }

    /// Returns the content without checking any signature, for an authority to review.
    pub fn get_unverified(&self) -> &Directory {
        &self.directory
    }

    /// Returns the digest that each signature covers.
    pub fn compute_digest(&self) -> Digest {
        hash_value("qmix/directory", &self.directory)
    }

    /// Adds a signature if the directory is valid and all proofs of possession verify. Readers rely
    /// on that check instead of repeating it.
    pub fn sign(&mut self, secret: &IdentitySecret) -> Result<(), DirectoryError> {
        self.directory.validate()?;
        self.directory.validate_identities()?;
        self.signatures.insert(secret.into(), secret.sign(&self.compute_digest()));
        Ok(())
    }

    /// Removes the signatures of keys outside `authorities`, with which anyone can pad a file.
    pub fn remove_foreign_signatures(&mut self, authorities: &Authorities) {
        self.signatures.retain(|key, _| authorities.keys.contains(key));
    }

    /// Returns the keys of `authorities` that have a valid signature here.
    pub fn find_signers(&self, authorities: &Authorities) -> BTreeSet<AuthorityKey> {
        let digest = self.compute_digest();
        let has_signed = |key: &AuthorityKey| {
            self.signatures.get(key).is_some_and(|signature| signature.verify(&key.0, &digest))
        };
        authorities.keys.iter().copied().filter(has_signed).collect()
    }

    /// Returns the directory if it is valid, of the pinned network and signed by enough keys.
    pub fn verify(self, authorities: &Authorities) -> Result<Directory, DirectoryError> {
        authorities.validate()?;
        let (network, expected) = (self.directory.network, authorities.network);
        if network != expected {
            return Err(DirectoryError::WrongNetwork { network, expected });
        }
        let (signature_count, threshold) =
            (self.find_signers(authorities).len(), authorities.threshold);
        if signature_count < threshold {
            return Err(DirectoryError::TooFewSignatures { signature_count, threshold });
        }
        self.directory.validate()?;
        Ok(self.directory)
    }
}
