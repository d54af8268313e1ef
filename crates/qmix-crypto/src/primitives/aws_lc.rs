//! The backend on AWS-LC.

use aws_lc_rs::aead::{self, AES_128_GCM, AES_256_GCM, Aad, LessSafeKey, UnboundKey};
use aws_lc_rs::agreement::{self, PrivateKey, X25519};
use aws_lc_rs::signature::{ED25519, Ed25519KeyPair, KeyPair, UnparsedPublicKey};

use super::{Nonce, Tag};
use crate::x25519::{Point, Scalar, read_point};

pub struct Aes128Gcm(LessSafeKey);

impl Aes128Gcm {
    pub fn new(key: &[u8; 16]) -> Self {
        Self(LessSafeKey::new(UnboundKey::new(&AES_128_GCM, key).expect("the key has 16 bytes")))
    }

    /// Encrypts `plaintext` in place.
    pub fn seal(&self, nonce: Nonce, associated_data: &[u8], plaintext: &mut [u8]) -> Tag {
        let nonce = aead::Nonce::assume_unique_for_key(nonce);
        let tag = self.0.seal_in_place_separate_tag(nonce, Aad::from(associated_data), plaintext);
        let tag = tag.expect("the input is far below the AES-GCM length limit");
        tag.as_ref().try_into().expect("the tag has 16 bytes")
    }

    /// Decrypts `buffer`, which ends with the tag, in place. Returns the length of the plaintext if it
    /// is authentic.
    pub fn open(&self, nonce: Nonce, buffer: &mut [u8]) -> Option<usize> {
        open_in_place(&self.0, nonce, buffer)
    }
}

/// Decrypts `buffer`, which ends with the tag, in place. Returns the length of the plaintext if it is
/// authentic.
pub fn open_aes_256_gcm(key: &[u8; 32], nonce: Nonce, buffer: &mut [u8]) -> Option<usize> {
    let key = UnboundKey::new(&AES_256_GCM, key).expect("the key has 32 bytes");
    open_in_place(&LessSafeKey::new(key), nonce, buffer)
}

fn open_in_place(key: &LessSafeKey, nonce: Nonce, buffer: &mut [u8]) -> Option<usize> {
    let nonce = aead::Nonce::assume_unique_for_key(nonce);
    Some(key.open_in_place(nonce, Aad::empty(), buffer).ok()?.len())
}

/// Its `Debug` output has only the public key.
#[derive(Debug)]
pub struct Ed25519Key(Ed25519KeyPair);

impl Ed25519Key {
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        Self(Ed25519KeyPair::from_seed_unchecked(seed).expect("any 32 bytes are an Ed25519 seed"))
    }

    pub fn get_public(&self) -> [u8; 32] {
        self.0.public_key().as_ref().try_into().expect("an Ed25519 key has 32 bytes")
    }

    pub fn sign(&self, message: &[u8]) -> [u8; 64] {
        self.0.sign(message).as_ref().try_into().expect("an Ed25519 signature has 64 bytes")
    }
}

pub fn verify_ed25519(public_key: &[u8; 32], message: &[u8], signature: &[u8; 64]) -> bool {
    UnparsedPublicKey::new(&ED25519, public_key).verify(message, signature).is_ok()
}

pub struct X25519Key(PrivateKey);

impl X25519Key {
    pub fn new(scalar: &Scalar) -> Self {
        let key = PrivateKey::from_private_key(&X25519, scalar);
        Self(key.expect("any 32 bytes are an X25519 secret key"))
    }

    pub fn get_public(&self) -> Point {
        read_point(self.0.compute_public_key().expect("an X25519 key has a public key").as_ref())
    }

    pub fn multiply_point(&self, point: &Point) -> Point {
        let point = agreement::UnparsedPublicKey::new(&X25519, point);
        // AWS-LC reports an all-zero product as an error.
        agreement::agree(&self.0, point, (), |bytes| Ok(read_point(bytes))).unwrap_or_default()
    }
}
