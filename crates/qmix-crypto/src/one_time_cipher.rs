//! Authenticated encryption of one message.

use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use zeroize::ZeroizeOnDrop;

use crate::layout::TAG_BYTES;

pub(crate) const KEY_BYTES: usize = 16;

/// An AES-128-GCM key and nonce for exactly one plaintext.
#[derive(ZeroizeOnDrop)]
pub(crate) struct OneTimeCipher {
    pub(crate) key: [u8; KEY_BYTES],
    pub(crate) nonce: [u8; NONCE_LEN],
}

impl OneTimeCipher {
    /// Encrypts `buffer` in place. Its last `TAG_BYTES` bytes are not plaintext and receive the tag.
    pub(crate) fn seal(&self, buffer: &mut [u8]) {
        let (plaintext, tag) = buffer.split_at_mut(buffer.len() - TAG_BYTES);
        let (key, nonce) = self.expand_key();
        let computed_tag = key
            .seal_in_place_separate_tag(nonce, Aad::empty(), plaintext)
            .expect("a packet is far below the AES-GCM length limit");
        tag.copy_from_slice(computed_tag.as_ref());
    }

    /// Decrypts `buffer`, which ends with the tag, in place. Returns whether it is authentic.
    pub(crate) fn open(&self, buffer: &mut [u8]) -> bool {
        let (key, nonce) = self.expand_key();
        key.open_in_place(nonce, Aad::empty(), buffer).is_ok()
    }

    fn expand_key(&self) -> (LessSafeKey, Nonce) {
        let key = UnboundKey::new(&AES_128_GCM, &self.key).expect("the key has 16 bytes");
        (LessSafeKey::new(key), Nonce::assume_unique_for_key(self.nonce))
    }
}
