//! Authenticated encryption of one message.

use zeroize::ZeroizeOnDrop;

use crate::layout::TAG_BYTES;
use crate::primitives::{Aes128Gcm, NONCE_BYTES};

pub(crate) const KEY_BYTES: usize = 16;

/// An AES-128-GCM key and nonce for exactly one plaintext.
#[derive(ZeroizeOnDrop)]
pub(crate) struct OneTimeCipher {
    pub(crate) key: [u8; KEY_BYTES],
    pub(crate) nonce: [u8; NONCE_BYTES],
}

impl OneTimeCipher {
    /// Encrypts `buffer` in place. Its last `TAG_BYTES` bytes are not plaintext and receive the tag.
    pub(crate) fn seal(&self, buffer: &mut [u8]) {
        let (plaintext, tag) = buffer.split_at_mut(buffer.len() - TAG_BYTES);
        tag.copy_from_slice(&Aes128Gcm::new(&self.key).seal(self.nonce, &[], plaintext));
    }

    /// Decrypts `buffer`, which ends with the tag, in place. Returns whether it is authentic.
    pub(crate) fn open(&self, buffer: &mut [u8]) -> bool {
        Aes128Gcm::new(&self.key).open(self.nonce, buffer).is_some()
    }
}
