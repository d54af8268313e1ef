//! One layer of encryption: a wide-block cipher like the UIV of Tor's Counter Galois Onion.
//!
//! Any change to the input of [`peel_body`] randomizes its whole output. The inverse lacks that
//! property, so only senders apply it.
//!
//! GMAC and the key stream share one AES-GCM key, which saves a key setup. They use disjoint AES
//! inputs: GMAC the counters 0 and 1, and the key stream those from 2.

use aes::cipher::{BlockCipherDecrypt, BlockCipherEncrypt, KeyInit};
use aes::{Aes128Dec, Aes128Enc};
use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};

use crate::key_exchange::BodyKey;

type Head = [u8; 16];

/// Removes one layer from `body`. The caller must erase the stack.
pub(super) fn peel_body([tail_key, head_key]: &BodyKey, body: &mut [u8]) {
    let (tail_cipher, (head, tail)) = (TailCipher::new(tail_key), split_body(body));
    tail_cipher.add_hash(tail, head);
    Aes128Enc::new(head_key.into()).encrypt_block(head.into());
    tail_cipher.add_key_stream(head, tail);
}

/// The inverse of [`peel_body`]. The caller must erase the stack.
pub(super) fn wrap_body([tail_key, head_key]: &BodyKey, body: &mut [u8]) {
    let (tail_cipher, (head, tail)) = (TailCipher::new(tail_key), split_body(body));
    tail_cipher.add_key_stream(head, tail);
    Aes128Dec::new(head_key.into()).decrypt_block(head.into());
    tail_cipher.add_hash(tail, head);
}

fn split_body(body: &mut [u8]) -> (&mut Head, &mut [u8]) {
    body.split_first_chunk_mut().expect("a body is longer than its head")
}

struct TailCipher(LessSafeKey);

impl TailCipher {
    fn new(key: &[u8; 16]) -> Self {
        Self(LessSafeKey::new(UnboundKey::new(&AES_128_GCM, key).expect("the key has 16 bytes")))
    }

    /// Adds the GMAC of `tail` to `head`.
    fn add_hash(&self, tail: &[u8], head: &mut Head) {
        let nonce = Nonce::assume_unique_for_key([0; NONCE_LEN]);
        let tag = (self.0.seal_in_place_separate_tag(nonce, Aad::from(tail), &mut []))
            .expect("a body is far below the AES-GCM length limit");
        head.iter_mut().zip(tag.as_ref()).for_each(|(byte, tag_byte)| *byte ^= tag_byte);
    }

    /// Adds the key stream for `head` to `tail`. The tag is discarded.
    fn add_key_stream(&self, head: &Head, tail: &mut [u8]) {
        let nonce = Nonce::assume_unique_for_key(std::array::from_fn(|index| head[index]));
        let _tag = (self.0.seal_in_place_separate_tag(nonce, Aad::empty(), tail))
            .expect("a body is far below the AES-GCM length limit");
    }
}
