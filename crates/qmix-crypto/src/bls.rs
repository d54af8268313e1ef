//! BLS12-381 multi-signatures: signatures in G1, keys in G2, proof-of-possession ciphersuite.

use blst::{BLST_ERROR, blst_scalar, min_sig};
use borsh::{BorshDeserialize, BorshSerialize};

use crate::load_generator::get_shortcuts;
use crate::{CryptoError, Digest, PublicIdentity};

pub(crate) const SIGNATURE_CIPHERSUITE: &[u8] = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
pub(crate) const POSSESSION_CIPHERSUITE: &[u8] = b"BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";

/// A compressed signature or aggregate. Decoding does not validate it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct BlsSignature(pub [u8; 48]);

impl BlsSignature {
    pub(crate) fn decompress(&self) -> Option<min_sig::Signature> {
        min_sig::Signature::uncompress(&self.0).ok()
    }
}

/// A decompressed public key that passed the subgroup check.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BlsVerifyingKey(pub(crate) min_sig::PublicKey);

impl BlsVerifyingKey {
    /// Decompresses the identity's key. The proof of possession, without which aggregates can be
    /// forged, is checked by [`PublicIdentity::validate`] and not here.
    pub fn from_identity(identity: &PublicIdentity) -> Result<Self, CryptoError> {
        Self::from_bytes(&identity.bls_key)
    }

    pub(crate) fn from_bytes(bytes: &[u8; 96]) -> Result<Self, CryptoError> {
        min_sig::PublicKey::key_validate(bytes).map(Self).map_err(|_| CryptoError::InvalidBlsKey)
    }

    pub(crate) fn verify(
        &self,
        ciphersuite: &[u8],
        message: &[u8],
        signature: &BlsSignature,
    ) -> bool {
        signature.decompress().is_some_and(|point| {
            point.verify(true, message, ciphersuite, &[], &self.0, false)
                == BLST_ERROR::BLST_SUCCESS
        })
    }
}

/// Adds `signatures` without verifying them. Returns `None` if the slice is empty or one of them
/// is not a curve point.
pub fn aggregate_bls(signatures: &[BlsSignature]) -> Option<BlsSignature> {
    let points: Vec<_> = signatures.iter().map(BlsSignature::decompress).collect::<Option<_>>()?;
    let references: Vec<_> = points.iter().collect();
    let aggregate = min_sig::AggregateSignature::aggregate(&references, false).ok()?;
    Some(BlsSignature(aggregate.to_signature().compress()))
}

/// Returns whether `signature` is the aggregate of one signature on `digest` from each of `keys`.
/// An empty `keys` never verifies. Runs on the calling thread.
pub fn verify_bls(keys: &[&BlsVerifyingKey], digest: &Digest, signature: &BlsSignature) -> bool {
    if let Some(is_valid) =
        get_shortcuts().and_then(|item| item.verify_bls(keys, digest, signature))
    {
        return is_valid;
    }
    aggregate_keys(keys).is_some_and(|key| key.verify(SIGNATURE_CIPHERSUITE, &digest.0, signature))
}

/// The arguments of [`verify_bls`].
pub type BlsClaim<'a> = (Vec<&'a BlsVerifyingKey>, Digest, BlsSignature);

/// Returns whether [`verify_bls`] accepts each of `claims`, with one pairing check for all. Each has a
/// random factor, so that errors cannot cancel each other. An empty `claims` never verifies.
pub fn verify_bls_batch(claims: &[BlsClaim]) -> bool {
    const FACTOR_BITS: usize = 128;
    let decode_points =
        |(keys, _, signature): &BlsClaim| Some((aggregate_keys(keys)?.0, signature.decompress()?));
    let Some(points) = claims.iter().map(decode_points).collect::<Option<Vec<_>>>() else {
        return false;
    };
    let (keys, signatures): (Vec<_>, Vec<_>) = points.iter().map(|item| (&item.0, &item.1)).unzip();
    let messages = Vec::from_iter(claims.iter().map(|(_, digest, _)| &digest.0[..]));
    let factors = Vec::from_iter(claims.iter().map(|_| blst_scalar { b: rand::random() }));
    min_sig::Signature::verify_multiple_aggregate_signatures(
        &messages,
        SIGNATURE_CIPHERSUITE,
        &keys,
        false,
        &signatures,
        true,
        &factors,
        FACTOR_BITS,
    ) == BLST_ERROR::BLST_SUCCESS
}

fn aggregate_keys(keys: &[&BlsVerifyingKey]) -> Option<BlsVerifyingKey> {
    let points: Vec<_> = keys.iter().map(|key| &key.0).collect();
    let aggregate = min_sig::AggregatePublicKey::aggregate(&points, false).ok()?;
    Some(BlsVerifyingKey(aggregate.to_public_key()))
}

/// Derives a secret key from `seed` with the BLS draft's KeyGen, after hashing under `domain`.
pub(crate) fn derive_bls_secret(domain: &str, seed: &[u8; 32]) -> min_sig::SecretKey {
    let key_material = zeroize::Zeroizing::new(blake3::derive_key(domain, seed));
    min_sig::SecretKey::key_gen(&*key_material, &[]).expect("KeyGen accepts 32 bytes")
}
