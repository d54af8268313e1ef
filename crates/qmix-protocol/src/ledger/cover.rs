//! Encrypted cover blocks and their certificates.

use std::fmt;

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use qmix_crypto::{Chunk, Digest};

use crate::blob::BlobId;
use crate::committee::{SignatureSet, Statement};
use crate::ids::{BatchNumber, Epoch, MemberIndex};

/// A member acknowledges at most one cover block per slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct CoverSlot {
    pub batch: BatchNumber,
    pub epoch: Epoch,
    pub owner: MemberIndex,
}

/// States that the signer has fsynced the encrypted cover block with this chunk digest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CoverStatement {
    pub slot: CoverSlot,
    pub digest: Digest,
}

impl Statement for CoverStatement {
    const DOMAIN: &'static str = "qmix/cover";
}

impl CoverStatement {
    pub fn to_blob_id(&self) -> BlobId {
        BlobId::Cover { batch: self.slot.batch, owner: self.slot.owner, digest: self.digest }
    }
}

/// A certified cover block and its key, as a report carries them.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RevealedCover {
    pub statement: CoverStatement,
    pub signatures: SignatureSet,
    pub key: CoverKey,
}

/// The one-time AES-256-GCM key of a cover block. It is independent of the randomness inside the
/// packets, so a stored key reveals no more than a stored lane block does.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CoverKey(pub [u8; 32]);

impl fmt::Debug for CoverKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("CoverKey(<redacted>)")
    }
}

impl CoverKey {
    /// Returns the length of the ciphertext of `plaintext_length` bytes.
    pub fn get_ciphertext_length(plaintext_length: usize) -> usize {
        plaintext_length + AES_256_GCM.tag_len()
    }

    pub fn encrypt(&self, mut packets: Vec<u8>) -> Chunk {
        let (cipher, nonce) = self.build_cipher();
        packets.reserve_exact(cipher.algorithm().tag_len());
        (cipher.seal_in_place_append_tag(nonce, Aad::empty(), &mut packets))
            .expect("a cover block is below the length limit of AES-GCM");
        Chunk::new(packets.into())
    }

    /// Returns `None` if `ciphertext` does not authenticate.
    pub fn decrypt(&self, ciphertext: &Chunk) -> Option<Bytes> {
        let (cipher, nonce) = self.build_cipher();
        let mut buffer = ciphertext.bytes().to_vec();
        let length = cipher.open_in_place(nonce, Aad::empty(), &mut buffer).ok()?.len();
        Some(Bytes::from(buffer).slice(..length))
    }

    fn build_cipher(&self) -> (LessSafeKey, Nonce) {
        let key = UnboundKey::new(&AES_256_GCM, &self.0).expect("the key has 32 bytes");
        (LessSafeKey::new(key), Nonce::assume_unique_for_key([0; NONCE_LEN]))
    }
}
