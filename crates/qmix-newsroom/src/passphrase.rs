//! Encryption of a newsroom's files, in the notation of `docs/packet-format.md`:
//!
//! - `encrypt(key, bytes)` is a random 12-byte nonce and the AES-256-GCM ciphertext.
//! - `protect(bytes)` is a random 16-byte salt and `encrypt(key, bytes)`, where `key` is Argon2id
//!   of the passphrase in NFKC.
//! - A key file is `qmix-newsroom-encrypted-v1-` and `protect(plain key file)` in hexadecimal.
//! - An inbox or backup stores `protect(data_key)`, `encrypt(data_key, tip_id || body)` for each
//!   tip, `encrypt(data_key, record)` for each thread and reply, and
//!   `H("qmix/blinded-digest", data_key || hash)` for each hash. A backup also stores
//!   `encrypt(data_key, seed)` for each key.

use std::fmt;

use argon2::{Algorithm, Argon2, Params, Version};
use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use qmix_crypto::{Digest, hash_value};
use unicode_normalization::UnicodeNormalization;
use zeroize::Zeroizing;

const SALT_BYTES: usize = 16;
const ARGON2_MEMORY_KIB: u32 = 64 << 10;
const ARGON2_PASS_COUNT: u32 = 3;
const ARGON2_LANE_COUNT: u32 = 4;

#[derive(Clone, PartialEq, Eq)]
pub struct Passphrase(Zeroizing<String>);

impl Passphrase {
    /// Normalizes `text`, since keyboards differ in how they encode one character.
    pub fn new(text: &str) -> Self {
        Self(Zeroizing::new(text.nfkc().collect()))
    }

    pub(super) fn encrypt(&self, plaintext: &[u8]) -> Vec<u8> {
        let salt = rand::random();
        let ciphertext = self.derive_cipher(&salt).encrypt(plaintext);
        [&salt[..], &ciphertext].concat()
    }

    /// Returns `None` if the passphrase is wrong or `bytes` have changed.
    pub(super) fn decrypt(&self, bytes: &[u8]) -> Option<Zeroizing<Vec<u8>>> {
        let (salt, ciphertext) = bytes.split_first_chunk()?;
        self.derive_cipher(salt).decrypt(ciphertext).map(Zeroizing::new)
    }

    fn derive_cipher(&self, salt: &[u8; SALT_BYTES]) -> Cipher {
        let parameters = Params::new(ARGON2_MEMORY_KIB, ARGON2_PASS_COUNT, ARGON2_LANE_COUNT, None);
        let mut key = Zeroizing::new([0; 32]);
        Argon2::new(
            Algorithm::Argon2id,
            Version::V0x13,
            parameters.expect("the constants are valid"),
        )
        .hash_password_into(self.0.as_bytes(), salt, &mut *key)
        .expect("the lengths are valid");
        Cipher::new(key)
    }
}

impl fmt::Debug for Passphrase {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Passphrase(<redacted>)")
    }
}

/// AES-256-GCM with random nonces.
pub(super) struct Cipher {
    key: Zeroizing<[u8; 32]>,
    aead: LessSafeKey,
}

impl Cipher {
    pub fn new(key: Zeroizing<[u8; 32]>) -> Self {
        let aead =
            LessSafeKey::new(UnboundKey::new(&AES_256_GCM, &*key).expect("the key has 32 bytes"));
        Self { key, aead }
    }

    pub fn expose_key(&self) -> &[u8; 32] {
        &self.key
    }

    pub fn encrypt(&self, plaintext: &[u8]) -> Vec<u8> {
        let nonce = rand::random();
        let mut ciphertext = plaintext.to_vec();
        let tag = self.aead.seal_in_place_separate_tag(
            Nonce::assume_unique_for_key(nonce),
            Aad::empty(),
            &mut ciphertext,
        );
        [
            &nonce[..],
            &ciphertext,
            tag.expect("the plaintext is far below the length limit").as_ref(),
        ]
        .concat()
    }

    pub fn decrypt(&self, bytes: &[u8]) -> Option<Vec<u8>> {
        let (&nonce, ciphertext) = bytes.split_first_chunk()?;
        let (nonce, mut buffer) = (Nonce::assume_unique_for_key(nonce), ciphertext.to_vec());
        let length = self.aead.open_in_place(nonce, Aad::empty(), &mut buffer).ok()?.len();
        buffer.truncate(length);
        Some(buffer)
    }

    /// Returns a form of `digest` with which only the key's holder can confirm a guessed input.
    pub fn blind_digest(&self, digest: Digest) -> Digest {
        hash_value("qmix/blinded-digest", &(&*self.key, digest))
    }
}

impl fmt::Debug for Cipher {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Cipher(<redacted>)")
    }
}
