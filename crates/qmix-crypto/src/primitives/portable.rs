//! The backend on RustCrypto and the dalek crates. See `aws_lc.rs` for the contracts.

use aes_gcm::{AeadInOut, Aes256Gcm, KeyInit};
use curve25519_dalek::MontgomeryPoint;
use ed25519_dalek::{Signature, Signer, SigningKey, Verifier, VerifyingKey};
use zeroize::Zeroizing;

use super::{Nonce, Tag};
use crate::x25519::{Point, Scalar};

pub struct Aes128Gcm(aes_gcm::Aes128Gcm);

impl Aes128Gcm {
    pub fn new(key: &[u8; 16]) -> Self {
        Self(aes_gcm::Aes128Gcm::new(key.into()))
    }

    pub fn seal(&self, nonce: Nonce, associated_data: &[u8], plaintext: &mut [u8]) -> Tag {
        let tag = self.0.encrypt_inout_detached(&nonce.into(), associated_data, plaintext.into());
        tag.expect("the input is far below the AES-GCM length limit").into()
    }

    pub fn open(&self, nonce: Nonce, buffer: &mut [u8]) -> Option<usize> {
        let (text, tag): (_, &mut Tag) = buffer.split_last_chunk_mut()?;
        self.0.decrypt_inout_detached(&nonce.into(), &[], text.into(), &(*tag).into()).ok()?;
        Some(text.len())
    }
}

pub fn open_aes_256_gcm(key: &[u8; 32], nonce: Nonce, buffer: &mut [u8]) -> Option<usize> {
    let (cipher, (text, tag)): (_, (_, &mut Tag)) =
        (Aes256Gcm::new(key.into()), buffer.split_last_chunk_mut()?);
    cipher.decrypt_inout_detached(&nonce.into(), &[], text.into(), &(*tag).into()).ok()?;
    Some(text.len())
}

#[derive(Debug)]
pub struct Ed25519Key(SigningKey);

impl Ed25519Key {
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        Self(SigningKey::from_bytes(seed))
    }

    pub fn get_public(&self) -> [u8; 32] {
        self.0.verifying_key().to_bytes()
    }

    pub fn sign(&self, message: &[u8]) -> [u8; 64] {
        self.0.sign(message).to_bytes()
    }
}

pub fn verify_ed25519(public_key: &[u8; 32], message: &[u8], signature: &[u8; 64]) -> bool {
    // AWS-LC rejects a key that is not canonically encoded.
    VerifyingKey::from_bytes(public_key).is_ok_and(|key| {
        key.to_edwards().compress().0 == *public_key
            && key.verify(message, &Signature::from_bytes(signature)).is_ok()
    })
}

pub struct X25519Key(Zeroizing<Scalar>);

impl X25519Key {
    pub fn new(scalar: &Scalar) -> Self {
        Self(Zeroizing::new(*scalar))
    }

    pub fn get_public(&self) -> Point {
        MontgomeryPoint::mul_base_clamped(*self.0).0
    }

    pub fn multiply_point(&self, point: &Point) -> Point {
        MontgomeryPoint(*point).mul_clamped(*self.0).0
    }
}
