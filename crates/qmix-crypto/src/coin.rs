//! The common coin: a threshold BLS signature that any f+1 members can make and no f can predict.
//!
//! The signing key is the sum of one secret per layer. Each layer has a polynomial of degree f that
//! is 1 at 0 and 0 at the position of each member that is not a holder. Weighting its secrets with
//! these polynomials gives a member a Shamir share of the sum, without communication (Cramer,
//! Damgård and Ishai, 2005). A member's position is its index plus 1.

use std::collections::BTreeMap;
use std::fmt;

use blst::{MultiPoint, min_sig};
use blstrs::Scalar;
use borsh::{BorshDeserialize, BorshSerialize};
use ff::Field;
use zeroize::Zeroizing;

use crate::bls::derive_bls_secret;
use crate::{BlsSignature, BlsVerifyingKey, CryptoError, Digest, LayerLayout};

const SECRET_DOMAIN: &str = "qmix v1 coin secret";
const COIN_CIPHERSUITE: &[u8] = b"QMIX_V1_COIN_BLS12381G1_XMD:SHA-256_SSWU_RO_";
const SCALAR_BITS: usize = 255;

/// One layer's contribution to the coin's signing key.
#[derive(Clone)]
pub struct CoinSecret(min_sig::SecretKey);

/// The compressed public key of a [`CoinSecret`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct CoinPublicKey(pub [u8; 96]);

impl CoinSecret {
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        Self(derive_bls_secret(SECRET_DOMAIN, seed))
    }

    pub fn get_public(&self) -> CoinPublicKey {
        CoinPublicKey(self.0.sk_to_pk().compress())
    }
}

impl fmt::Debug for CoinSecret {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("CoinSecret(<redacted>)")
    }
}

/// One member's share of the coin's signing key.
#[derive(Clone, Debug)]
pub struct CoinSigner(CoinSecret);

impl CoinSigner {
    /// `secrets` must list each layer that `member` holds exactly once, or its shares will not
    /// verify. Other layers have no effect.
    ///
    /// # Panics
    /// If `secrets` has no layer that `member` holds, or a layer that is not in `layout`.
    pub fn new(layout: LayerLayout, member: usize, secrets: &[(usize, CoinSecret)]) -> Self {
        let share: Scalar = (secrets.iter())
            .map(|(layer, secret)| {
                let bytes = Zeroizing::new(secret.0.to_bytes());
                let scalar = Scalar::from_bytes_be(&bytes).expect("a secret key is reduced");
                scalar * compute_layer_weight(layout, *layer, member)
            })
            .sum();
        let key = min_sig::SecretKey::from_bytes(&*Zeroizing::new(share.to_bytes_be()));
        Self(CoinSecret(key.expect("secrets has a layer that the member holds")))
    }

    pub fn sign_share(&self, digest: &Digest) -> BlsSignature {
        BlsSignature(self.0.0.sign(&digest.0, COIN_CIPHERSUITE, &[]).compress())
    }
}

/// The public keys of a group's coin and of each member's share.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CoinVerifier {
    threshold: usize,
    coin_key: BlsVerifyingKey,
    share_keys: Vec<BlsVerifyingKey>,
}

impl CoinVerifier {
    /// `layer_keys` has one key per layer, each confirmed by an honest holder.
    pub fn new(layout: LayerLayout, layer_keys: &[CoinPublicKey]) -> Result<Self, CryptoError> {
        let (key_count, layer_count) = (layer_keys.len(), layout.layer_count());
        if key_count != layer_count {
            return Err(CryptoError::CoinKeyCount { key_count, layer_count });
        }
        let points: Vec<min_sig::PublicKey> = (layer_keys.iter())
            .map(|key| BlsVerifyingKey::from_bytes(&key.0).map(|key| key.0))
            .collect::<Result<_, _>>()?;
        let share_keys = (0..layout.member_count())
            .map(|member| {
                let weights: Vec<u8> = (0..layer_count)
                    .flat_map(|layer| compute_layer_weight(layout, layer, member).to_bytes_le())
                    .collect();
                BlsVerifyingKey(points.mult(&weights, SCALAR_BITS).to_public_key())
            })
            .collect();
        let coin_key = BlsVerifyingKey(points.add().to_public_key());
        Ok(Self { threshold: layout.fault_count() + 1, coin_key, share_keys })
    }

    pub fn verify_share(&self, member: usize, digest: &Digest, share: &BlsSignature) -> bool {
        self.share_keys
            .get(member)
            .is_some_and(|key| key.verify(COIN_CIPHERSUITE, &digest.0, share))
    }

    /// Interpolates the coin from verified shares. Any f+1 members give the same bytes. Returns
    /// `None` if `shares` has fewer distinct members or a share is not a curve point.
    pub fn combine_shares(&self, shares: &[(usize, BlsSignature)]) -> Option<BlsSignature> {
        let distinct_shares: BTreeMap<usize, BlsSignature> =
            shares.iter().copied().filter(|(member, _)| *member < self.share_keys.len()).collect();
        let members: Vec<usize> = distinct_shares.keys().copied().take(self.threshold).collect();
        if members.len() < self.threshold {
            return None;
        }
        let points: Vec<min_sig::Signature> = members
            .iter()
            .map(|member| distinct_shares[member].decompress())
            .collect::<Option<_>>()?;
        let weights: Vec<u8> = (members.iter())
            .flat_map(|&member| {
                let other_members = members.iter().copied().filter(|&other| other != member);
                evaluate_basis(other_members, get_position(member), Scalar::ZERO).to_bytes_le()
            })
            .collect();
        Some(BlsSignature(points.mult(&weights, SCALAR_BITS).to_signature().compress()))
    }

    pub fn verify_coin(&self, digest: &Digest, coin: &BlsSignature) -> bool {
        self.coin_key.verify(COIN_CIPHERSUITE, &digest.0, coin)
    }
}

fn get_position(member: usize) -> Scalar {
    Scalar::from(member as u64 + 1)
}

/// Evaluates the polynomial of `layer` at the position of `member`.
fn compute_layer_weight(layout: LayerLayout, layer: usize, member: usize) -> Scalar {
    let holder_mask = layout.get_holder_mask(layer);
    let excluded_members = (0..layout.member_count()).filter(|index| holder_mask >> index & 1 == 0);
    evaluate_basis(excluded_members, Scalar::ZERO, get_position(member))
}

/// Evaluates at `argument` the Lagrange basis polynomial that is 0 at the positions of
/// `root_members` and 1 at `unit_position`.
fn evaluate_basis(
    root_members: impl Iterator<Item = usize>,
    unit_position: Scalar,
    argument: Scalar,
) -> Scalar {
    root_members
        .map(get_position)
        .map(|root| (argument - root) * (unit_position - root).invert().expect("positions differ"))
        .product()
}
