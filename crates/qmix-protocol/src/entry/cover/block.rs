//! Construction and encryption of cover blocks.

use std::fmt;

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use qmix_crypto::{
    Chunk, Digest, EnvelopeKeys, LayerContext, SealContext, seal_cover, wrap_packets,
};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha20Rng;
use rayon::prelude::*;

use crate::api::EpochKeys;
use crate::blob::BlobId;
use crate::committee::{Committee, SignatureSet, Statement};
use crate::ids::{BatchNumber, Epoch, MemberIndex};

/// Number of packets that one thread wraps in one call.
const WRAP_PACKET_COUNT: usize = 64;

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

/// Returns `packet_count` concatenated cover packets for random buckets below `bucket_count`.
/// `seed` reveals the path of each packet through every layer, so it must never be stored.
pub fn build_cover_packets(
    committee: &Committee,
    epoch: Epoch,
    keys: &EpochKeys,
    bucket_count: u32,
    packet_count: usize,
    seed: [u8; 32],
) -> Vec<u8> {
    let (network, cascade, epoch) = (committee.network, committee.cascade.0, epoch.0);
    let envelopes: Vec<_> = ((0..).zip(&keys.certificates))
        .map(|(group, certificate)| EnvelopeKeys {
            context: LayerContext { network, cascade, group, epoch },
            layers: certificate.statement.layer_keys.clone(),
        })
        .collect();
    let seal_context = SealContext { network, cascade, epoch };
    let build_part = |first_index: usize| {
        let mut rng = ChaCha20Rng::from_seed(seed);
        rng.set_stream(first_index as u64);
        let entries: Vec<_> = (first_index..packet_count.min(first_index + WRAP_PACKET_COUNT))
            .map(|_| {
                let bucket = rng.random_range(0..bucket_count.max(1));
                seal_cover(&mut rng, &seal_context, bucket)
            })
            .collect();
        wrap_packets(&mut rng, &envelopes, &entries).concat()
    };
    let first_indexes = (0..packet_count).into_par_iter().step_by(WRAP_PACKET_COUNT);
    first_indexes.map(build_part).collect::<Vec<_>>().concat()
}
