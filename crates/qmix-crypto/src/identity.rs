//! Long-term signing keys of members and authorities.

use std::fmt;
use std::sync::Arc;

use blst::min_sig;
use borsh::{BorshDeserialize, BorshSerialize};
use curve25519_dalek::edwards::CompressedEdwardsY;
use rand::{CryptoRng, Rng};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::bls::{POSSESSION_CIPHERSUITE, SIGNATURE_CIPHERSUITE, derive_bls_secret};
use crate::primitives::{Ed25519Key, verify_ed25519};
use crate::{BlsSignature, BlsVerifyingKey, CryptoError, Digest};

/// Precedes the seed in the DER encoding of an Ed25519 private key (RFC 8410).
const PKCS8_PREFIX: [u8; 16] = [48, 46, 2, 1, 0, 48, 5, 6, 3, 43, 101, 112, 4, 34, 4, 32];
const ED25519_DOMAIN: &str = "qmix v1 identity ed25519";
const BLS_DOMAIN: &str = "qmix v1 identity bls";
const FINGERPRINT_DOMAIN: &str = "qmix v1 identity fingerprint";

/// An Ed25519 signature.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    zerocopy::IntoBytes,
    zerocopy::Immutable,
)]
#[repr(C)]
pub struct Signature(pub [u8; 64]);

impl Signature {
    /// Returns whether this is the signature of the public key `signing_key` on `digest`.
    pub fn verify(&self, signing_key: &[u8; 32], digest: &Digest) -> bool {
        verify_ed25519(signing_key, &digest.0, &self.0)
    }
}

/// An Ed25519 key, a BLS key and the BLS key's proof of possession. Its text form is the three
/// fields concatenated, in hexadecimal.
#[derive(
    Clone,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(into = "String", try_from = "String")]
pub struct PublicIdentity {
    pub signing_key: [u8; 32],
    pub bls_key: [u8; 96],
    pub possession_proof: [u8; 48],
}

impl PublicIdentity {
    /// Checks both keys and the proof of possession. Costs about as much as one BLS verification.
    pub fn validate(&self) -> Result<(), CryptoError> {
        CompressedEdwardsY(self.signing_key)
            .decompress()
            .filter(|point| point.is_torsion_free() && !point.is_small_order())
            .ok_or(CryptoError::InvalidSigningKey)?;
        let proof = BlsSignature(self.possession_proof);
        BlsVerifyingKey::from_identity(self)?
            .verify(POSSESSION_CIPHERSUITE, &self.bls_key, &proof)
            .then_some(())
            .ok_or(CryptoError::InvalidPossessionProof)
    }

    /// Returns a 128-bit hash of both keys in hexadecimal, for people to compare.
    pub fn compute_fingerprint(&self) -> String {
        hex::encode(&crate::hash_value(FINGERPRINT_DOMAIN, self).0[..16])
    }

    /// Returns whether `signature` is this identity's Ed25519 signature on `digest`.
    pub fn verify(&self, digest: &Digest, signature: &Signature) -> bool {
        signature.verify(&self.signing_key, digest)
    }
}

impl fmt::Debug for PublicIdentity {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "PublicIdentity({})", hex::encode(self.signing_key))
    }
}

impl From<PublicIdentity> for String {
    fn from(identity: PublicIdentity) -> Self {
        hex::encode(
            [&identity.signing_key[..], &identity.bls_key, &identity.possession_proof].concat(),
        )
    }
}

impl TryFrom<String> for PublicIdentity {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        let mut bytes = [0; size_of::<Self>()];
        hex::decode_to_slice(&text, &mut bytes).map_err(|error| {
            format!("a public identity is {} hexadecimal digits: {error}", 2 * bytes.len())
        })?;
        Ok(borsh::from_slice(&bytes).expect("the fields are byte arrays of that total length"))
    }
}

/// The secret keys of a [`PublicIdentity`], all derived from one seed. Clones share the keys, which
/// are erased when the last clone is dropped.
#[derive(Clone)]
pub struct IdentitySecret(Arc<IdentityKeys>);

fn derive_ed25519_seed(seed: &[u8; 32]) -> Zeroizing<[u8; 32]> {
    Zeroizing::new(blake3::derive_key(ED25519_DOMAIN, seed))
}

struct IdentityKeys {
    seed: Zeroizing<[u8; 32]>,
    ed25519: Ed25519Key,
    bls: min_sig::SecretKey,
    public: PublicIdentity,
}

impl IdentitySecret {
    pub fn generate(rng: &mut impl CryptoRng) -> Self {
        Self::from_seed(rng.random())
    }

    pub fn from_seed(seed: [u8; 32]) -> Self {
        let seed = Zeroizing::new(seed);
        let ed25519 = Ed25519Key::from_seed(&derive_ed25519_seed(&seed));
        let bls = derive_bls_secret(BLS_DOMAIN, &seed);
        let bls_key = bls.sk_to_pk().compress();
        let public = PublicIdentity {
            signing_key: ed25519.get_public(),
            bls_key,
            possession_proof: bls.sign(&bls_key, POSSESSION_CIPHERSUITE, &[]).compress(),
        };
        Self(Arc::new(IdentityKeys { seed, ed25519, bls, public }))
    }

    pub fn expose_seed(&self) -> &[u8; 32] {
        &self.0.seed
    }

    pub fn get_public(&self) -> PublicIdentity {
        self.0.public.clone()
    }

    /// Signs `digest` with Ed25519.
    pub fn sign(&self, digest: &Digest) -> Signature {
        Signature(self.0.ed25519.sign(&digest.0))
    }

    pub(crate) fn get_bls_secret(&self) -> &min_sig::SecretKey {
        &self.0.bls
    }

    pub fn sign_bls(&self, digest: &Digest) -> BlsSignature {
        BlsSignature(self.0.bls.sign(&digest.0, SIGNATURE_CIPHERSUITE, &[]).compress())
    }

    /// Returns the Ed25519 secret key as a PKCS #8 v1 document, for TLS. The caller must erase it.
    pub fn to_pkcs8_der(&self) -> Vec<u8> {
        [&PKCS8_PREFIX[..], &*derive_ed25519_seed(&self.0.seed)].concat()
    }
}

impl fmt::Debug for IdentitySecret {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("IdentitySecret(<redacted>)")
    }
}
