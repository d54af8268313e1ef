//! One layer of encryption: a wide-block cipher like the UIV of Tor's Counter Galois Onion.
//!
//! Any change to the input of [`peel_body`] randomizes its whole output. The inverse lacks that
//! property, so only senders apply it.
//!
//! GMAC and the key stream share one key, as in AES-GCM. They use disjoint AES inputs: GMAC the
//! counters 0 and 1, and the key stream those from 2.

use aes::cipher::{BlockCipherDecrypt, BlockCipherEncrypt, KeyInit, KeyIvInit, StreamCipher};
use aes::{Aes128Dec, Aes128Enc};
use ctr::Ctr32BE;

use crate::key_exchange::BodyKey;
use crate::primitives::{Aes128Gcm, NONCE_BYTES};

type Head = [u8; 16];

/// Removes one layer from `body`. The caller must erase the stack.
pub(super) fn peel_body([tail_key, head_key]: &BodyKey, body: &mut [u8]) {
    let (head, tail) = split_body(body);
    add_hash(tail_key, tail, head);
    Aes128Enc::new(head_key.into()).encrypt_block(head.into());
    add_key_stream(tail_key, head, tail);
}

/// The inverse of [`peel_body`]. The caller must erase the stack.
pub(super) fn wrap_body([tail_key, head_key]: &BodyKey, body: &mut [u8]) {
    let (head, tail) = split_body(body);
    add_key_stream(tail_key, head, tail);
    Aes128Dec::new(head_key.into()).decrypt_block(head.into());
    add_hash(tail_key, tail, head);
}

fn split_body(body: &mut [u8]) -> (&mut Head, &mut [u8]) {
    body.split_first_chunk_mut().expect("a body is longer than its head")
}

/// Adds the GMAC of `tail` to `head`.
fn add_hash(key: &[u8; 16], tail: &[u8], head: &mut Head) {
    let tag = Aes128Gcm::new(key).seal([0; NONCE_BYTES], tail, &mut []);
    head.iter_mut().zip(tag).for_each(|(byte, tag_byte)| *byte ^= tag_byte);
}

/// Adds the key stream of AES-GCM to `tail`, with the start of `head` as the nonce.
fn add_key_stream(key: &[u8; 16], head: &Head, tail: &mut [u8]) {
    let mut first_block = *head;
    first_block[NONCE_BYTES..].copy_from_slice(&2_u32.to_be_bytes());
    Ctr32BE::<Aes128Enc>::new(key.into(), &first_block.into()).apply_keystream(tail);
}
