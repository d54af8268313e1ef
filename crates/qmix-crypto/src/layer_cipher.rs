//! The keys that one packet has at one layer, and the encryption of its body.

use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use zeroize::{Zeroize, ZeroizeOnDrop};

use crate::Digest;
use crate::layout::TAG_BYTES;
use crate::x25519::{Point, Scalar};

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

/// Derives a packet's cipher and blinding scalar for the layer with `binding`.
///
/// X25519 maps several encodings of `element` to one `shared_secret`. Hashing the exact encoding
/// keeps such variants of a packet from passing the replay filter and then authenticating.
pub(crate) fn derive_layer_cipher(
    binding: &Digest,
    element: &Point,
    shared_secret: &Point,
) -> (OneTimeCipher, Scalar) {
    let mut output = [0; 64];
    blake3::Hasher::new_keyed(&binding.0)
        .update([*element, *shared_secret].as_flattened())
        .finalize_xof()
        .fill(&mut output);
    let cipher = OneTimeCipher {
        key: std::array::from_fn(|index| output[32 + index]),
        nonce: std::array::from_fn(|index| output[32 + KEY_BYTES + index]),
    };
    let blinding_scalar = std::array::from_fn(|index| output[index]);
    output.zeroize();
    (cipher, blinding_scalar)
}
