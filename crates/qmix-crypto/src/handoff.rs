//! Encrypts a group's output, so that it can be sent to the next group before its certificate exists.
//!
//! The first chunk of a ciphertext is the hash of its key, so a wrong key costs the receiver one hash.
//! Each further chunk is one chunk of the output under AES-128-GCM, with its index as the nonce.

use borsh::{BorshDeserialize, BorshSerialize};
use rayon::prelude::*;

use crate::layout::TAG_BYTES;
use crate::one_time_cipher::OneTimeCipher;
use crate::primitives::NONCE_BYTES;
use crate::secret::SecretBytes;
use crate::{Chunk, Digest, LayerSecret, hash_bytes};

const KEY_DOMAIN: &str = "qmix v1 handoff key";
const COMMITMENT_DOMAIN: &str = "qmix v1 handoff key commitment";

/// The key of one output. Its Borsh encoding is the secret itself.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HandoffKey(SecretBytes);

impl HandoffKey {
    /// All holders of the last layer derive the same key, also after a restart. `output_digest` must
    /// determine the chunks that the key encrypts, so that it has only one plaintext.
    pub fn derive(last_secret: &LayerSecret, batch: u64, output_digest: Digest) -> Self {
        let binding = borsh::to_vec(&(batch, output_digest)).expect("fixed-size fields encode");
        Self(last_secret.scalar.derive(KEY_DOMAIN, &binding))
    }

    /// Encrypts each chunk when the iterator reaches it.
    pub fn encrypt_chunks(&self, chunks: &[Chunk]) -> impl IndexedParallelIterator<Item = Vec<u8>> {
        let commitment = self.compute_commitment().0.to_vec();
        rayon::iter::once(commitment).chain(chunks.par_iter().enumerate().map(|(index, chunk)| {
            let mut buffer = [chunk.bytes(), &[0; TAG_BYTES][..]].concat();
            self.create_cipher(index).seal(&mut buffer);
            buffer
        }))
    }

    /// Returns whether `ciphertext` names this key. That does not authenticate its other chunks.
    pub fn is_key_of(&self, ciphertext: &[Chunk]) -> bool {
        ciphertext.first().is_some_and(|chunk| chunk.bytes()[..] == self.compute_commitment().0)
    }

    /// Returns `None` unless every chunk of `ciphertext` was encrypted with this key at its index.
    pub fn decrypt_chunks(&self, ciphertext: &[Chunk]) -> Option<Vec<Chunk>> {
        let decrypt_chunk = |(index, chunk): (usize, &Chunk)| {
            let mut buffer = chunk.bytes().to_vec();
            self.create_cipher(index).open(&mut buffer).then(|| {
                buffer.truncate(buffer.len() - TAG_BYTES);
                Chunk::new(buffer.into())
            })
        };
        ciphertext.get(1..)?.par_iter().enumerate().map(decrypt_chunk).collect()
    }

    fn compute_commitment(&self) -> Digest {
        hash_bytes(COMMITMENT_DOMAIN, &*self.0.0)
    }

    fn create_cipher(&self, chunk_index: usize) -> OneTimeCipher {
        let mut nonce = [0; NONCE_BYTES];
        nonce[..size_of::<u64>()].copy_from_slice(&(chunk_index as u64).to_le_bytes());
        OneTimeCipher { key: std::array::from_fn(|index| self.0.0[index]), nonce }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{LayerContext, LayerLayout, LayerSeed};

    fn derive_key(seed_byte: u8, batch: u64, digest_byte: u8) -> HandoffKey {
        let context = LayerContext { network: Digest::default(), cascade: 0, group: 0, epoch: 0 };
        let seed = LayerSeed::from_bytes([seed_byte; 32]);
        let secret = seed.derive_secret(&context, LayerLayout::new(2).unwrap(), 20);
        HandoffKey::derive(&secret, batch, Digest([digest_byte; 32]))
    }

    fn build_chunks() -> Vec<Chunk> {
        [100, 100, 0].map(|length| Chunk::new(vec![7; length].into())).into()
    }

    fn build_ciphertext() -> Vec<Chunk> {
        let (key, chunks) = (derive_key(1, 1, 1), build_chunks());
        key.encrypt_chunks(&chunks).map(|bytes| Chunk::new(bytes.into())).collect()
    }

    #[test]
    fn only_the_same_secret_batch_and_digest_decrypt() {
        let ciphertext = build_ciphertext();
        let key = derive_key(1, 1, 1);
        assert!(key.is_key_of(&ciphertext));
        assert_eq!(key.decrypt_chunks(&ciphertext), Some(build_chunks()));
        for other_key in [derive_key(2, 1, 1), derive_key(1, 2, 1), derive_key(1, 1, 2)] {
            assert!(!other_key.is_key_of(&ciphertext));
            assert_eq!(other_key.decrypt_chunks(&ciphertext), None);
        }
    }

    #[test]
    fn equal_chunks_get_different_key_streams() {
        let ciphertext = build_ciphertext();
        assert_ne!(ciphertext[1].bytes()[..100], ciphertext[2].bytes()[..100]);
    }

    #[test]
    fn malformed_ciphertext_is_rejected() {
        let key = derive_key(1, 1, 1);
        let mut ciphertext = build_ciphertext();
        ciphertext[3] = Chunk::new(vec![0; TAG_BYTES - 1].into());
        assert_eq!(key.decrypt_chunks(&ciphertext), None);
        assert_eq!((key.is_key_of(&[]), key.decrypt_chunks(&[])), (false, None));
    }
}
