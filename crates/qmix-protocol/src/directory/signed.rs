//! The directory file and its signatures.

use std::io;
use std::ops::Range;

use borsh::BorshDeserialize;
use qmix_crypto::{Digest, IdentitySecret, hash_bytes, hash_value};

use super::authorities::Signatures;
use super::encoding::FORMAT_VERSION;
use super::{Authorities, AuthorityKey, AuthoritySet, Directory, DirectoryError};
use crate::encoding::encode;

/// Upper bound on the length of a directory file.
pub const MAX_DIRECTORY_BYTES: usize = 16 << 20;

const MAGIC: &[u8] = b"QMIXDIR";

/// A directory with any number of signatures. Decoding does not verify it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SignedDirectory {
    directory: Directory,
    format_version: u8,
    /// The signed encoding of `directory`.
    body: Vec<u8>,
    /// `body` has parameters of a later release, which a signer could not review.
    has_unknown_values: bool,
    signatures: Signatures,
    /// Item `i` has the signatures of `authority_sets[i]` on its successor. They are outside `body`,
    /// so old and new key holders can sign a draft in any order.
    endorsements: Vec<Signatures>,
}

impl SignedDirectory {
    /// Returns `directory` without signatures.
    pub fn new(directory: Directory) -> Self {
        Self {
            format_version: directory.get_format_version(),
            body: directory.encode_body(),
            has_unknown_values: false,
            signatures: Signatures::new(),
            endorsements: vec![Signatures::new(); directory.count_successions()],
            directory,
        }
    }

    /// Returns `directory` with only the endorsements that it shares with this version.
    pub fn draft_successor(&self, directory: Directory) -> Self {
        let mut draft = Self::new(directory);
        for (endorsement, known) in draft.endorsements.iter_mut().zip(&self.endorsements) {
            endorsement.clone_from(known);
        }
        draft
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, DirectoryError> {
        if bytes.len() > MAX_DIRECTORY_BYTES {
            return Err(DirectoryError::TooLarge);
        }
        match bytes.strip_prefix(MAGIC) {
            Some(&[version @ 1..=FORMAT_VERSION, ref content @ ..]) => {
                Self::decode_content(version, content)
                    .map_err(|error| DirectoryError::Damaged(error.to_string()))
            }
            Some(&[version, ..]) => {
                Err(DirectoryError::UnsupportedFormat { version, expected: FORMAT_VERSION })
            }
            _ => Err(DirectoryError::NotADirectory),
        }
    }

    fn decode_content(format_version: u8, content: &[u8]) -> io::Result<Self> {
        let mut input = content;
        let (directory, has_unknown_values) = Directory::decode_body(format_version, &mut input)?;
        let body = content[..content.len() - input.len()].to_vec();
        let endorsements = (0..directory.count_successions())
            .map(|_| Signatures::deserialize(&mut input))
            .collect::<io::Result<_>>()?;
        let signatures = borsh::from_slice(input)?;
        Ok(Self { directory, format_version, body, has_unknown_values, signatures, endorsements })
    }

    /// Returns the unverified network and version from the first 48 or more bytes of a file.
    pub fn peek_version(prefix: &[u8]) -> Option<(Digest, u64)> {
        let [1..=FORMAT_VERSION, body @ ..] = prefix.strip_prefix(MAGIC)? else { return None };
        BorshDeserialize::deserialize(&mut &*body).ok()
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = [MAGIC, &[self.format_version], &self.body].concat();
        bytes.extend(self.endorsements.iter().chain([&self.signatures]).flat_map(encode));
        bytes
    }

    /// Returns the offset of the signatures in the file. Anyone can change the bytes from there on.
    pub fn get_signed_length(&self) -> usize {
        MAGIC.len() + 1 + self.body.len()
    }

    /// Returns the content without checking any signature, for an authority to review.
    pub fn get_unverified(&self) -> &Directory {
        &self.directory
    }

    /// Returns whether the file has named values of a later release, which its content lacks.
    pub fn has_unknown_values(&self) -> bool {
        self.has_unknown_values
    }

    /// Returns the digest that each signature covers.
    pub fn compute_digest(&self) -> Digest {
        hash_bytes("qmix/directory", &self.body)
    }

    /// The digest covers all earlier sets, so an endorsement is invalid in any other sequence.
    fn compute_succession_digest(&self, index: usize) -> Digest {
        let sets = &self.directory.authority_sets[..index + 2];
        hash_value("qmix/authority-succession", &(self.directory.network, sets))
    }

    /// Adds a signature if the directory is valid and all proofs of possession verify. Readers rely
    /// on that check instead of repeating it. A key of the previous set endorses the current one.
    pub fn sign(&mut self, secret: &IdentitySecret) -> Result<(), DirectoryError> {
        self.directory.validate()?;
        self.directory.validate_identities()?;
        if self.has_unknown_values {
            return Err(DirectoryError::UnknownContent);
        }
        let key = AuthorityKey::from(secret);
        if let Some(index) = self.endorsements.len().checked_sub(1)
            && self.directory.authority_sets[index].keys.contains(&key)
        {
            let signature = secret.sign(&self.compute_succession_digest(index));
            self.endorsements[index].insert(key, signature);
        }
        if self.directory.authority_sets.last().is_none_or(|set| set.keys.contains(&key)) {
            self.signatures.insert(key, secret.sign(&self.compute_digest()));
        }
        Ok(())
    }

    /// Returns the keys that must sign this version.
    pub fn get_signing_set(&self, pinned: &Authorities) -> AuthoritySet {
        self.directory.authority_sets.last().cloned().unwrap_or_else(|| pinned.to_set())
    }

    /// Removes the signatures that do not count, with which anyone can pad a file.
    pub fn remove_foreign_signatures(&mut self, pinned: &Authorities) {
        let signing_set = self.get_signing_set(pinned);
        let endorsements = self.endorsements.iter_mut().zip(&self.directory.authority_sets);
        for (signatures, set) in endorsements.chain([(&mut self.signatures, &signing_set)]) {
            signatures.retain(|key, _| set.keys.contains(key));
        }
    }

    /// Returns the number of keys of [`Self::get_signing_set`] that have a valid signature.
    pub fn count_signers(&self, pinned: &Authorities) -> usize {
        self.get_signing_set(pinned).count_signers(&self.signatures, &self.compute_digest())
    }

    /// Returns the number of keys of `authority_sets[index]` that have endorsed its successor.
    pub fn count_endorsers(&self, index: usize) -> usize {
        let digest = self.compute_succession_digest(index);
        self.directory.authority_sets[index].count_signers(&self.endorsements[index], &digest)
    }

    /// Returns the directory if it is valid, of the pinned network, and signed by enough of the
    /// `pinned` keys or of their successors.
    pub fn verify(self, pinned: &Authorities) -> Result<Directory, DirectoryError> {
        pinned.validate()?;
        let (network, expected) = (self.directory.network, pinned.network);
        if network != expected {
            return Err(DirectoryError::WrongNetwork { network, expected });
        }
        let pinned_index = self.find_pinned_index(pinned)?;
        self.verify_successions(pinned_index..self.endorsements.len())?;
        let (signature_count, threshold) =
            (self.count_signers(pinned), self.get_signing_set(pinned).threshold);
        if signature_count < threshold {
            return Err(DirectoryError::TooFewSignatures { signature_count, threshold });
        }
        // A relay passes its file on to clients that have pinned an earlier set. These checks come
        // last, since anyone can write earlier sets with valid endorsements.
        self.verify_successions(0..pinned_index)?;
        self.directory.validate()?;
        Ok(self.directory)
    }

    /// Returns the index of `pinned` in the authority sets, or 0 if there are none.
    fn find_pinned_index(&self, pinned: &Authorities) -> Result<usize, DirectoryError> {
        self.directory.validate_authority_sets()?;
        let (sets, pinned_set) = (&self.directory.authority_sets, pinned.to_set());
        let index = sets.iter().position(|set| *set == pinned_set);
        index.or(sets.is_empty().then_some(0)).ok_or(DirectoryError::UnknownAuthorities)
    }

    fn verify_successions(&self, indexes: Range<usize>) -> Result<(), DirectoryError> {
        for index in indexes {
            let (signature_count, threshold) =
                (self.count_endorsers(index), self.directory.authority_sets[index].threshold);
            if signature_count < threshold {
                return Err(DirectoryError::TooFewEndorsements { signature_count, threshold });
            }
        }
        Ok(())
    }
}
