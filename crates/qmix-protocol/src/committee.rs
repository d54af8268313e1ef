//! Signing and verification for one group.

use std::borrow::Borrow;
use std::collections::{BTreeMap, HashSet};
use std::sync::{Arc, Mutex};

use borsh::{BorshDeserialize, BorshSerialize};
use qmix_crypto::packet::PacketSize;
use qmix_crypto::{
    BlsClaim, BlsSignature, BlsVerifyingKey, CryptoError, Digest, IdentitySecret, LayerLayout,
    PublicIdentity, SealContext, Signature, aggregate_bls, hash_value, verify_bls,
};

use crate::ids::{CascadeId, Epoch, GroupIndex, MemberIndex, MemberSet};

/// Number of successful verifications that a [`Committee`] remembers per generation.
const CACHE_GENERATION_SIZE: usize = 4096;

/// A value that members sign. The signature also covers the network, cascade and group.
pub trait Statement: BorshSerialize {
    /// Domain separator, unique to the type.
    const DOMAIN: &'static str;
}

/// Ed25519 signatures of distinct members on one statement.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignatureSet(pub BTreeMap<MemberIndex, Signature>);

impl SignatureSet {
    pub fn insert(&mut self, member: MemberIndex, signature: Verified<Signature>) {
        self.0.insert(member, signature.0);
    }
}

/// An aggregated BLS signature of distinct members on one statement.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct MultiSignature {
    pub signers: MemberSet,
    pub signature: BlsSignature,
}

/// A statement with a BLS multi-signature. Decoding does not verify it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Certificate<S> {
    pub statement: S,
    pub signature: MultiSignature,
}

/// A valid signature, or a value with those of 2f+1 members. Only this module creates one.
#[derive(Clone, Debug, derive_more::Deref)]
pub struct Verified<C>(C);

impl<C> Verified<C> {
    pub fn into_inner(self) -> C {
        self.0
    }
}

/// The public keys of one group, with a cache of successful verifications.
#[derive(Debug)]
pub struct Committee {
    pub network: Digest,
    pub cascade: CascadeId,
    pub group: GroupIndex,
    pub layout: LayerLayout,
    /// The same in all groups of a cascade.
    pub packet_size: PacketSize,
    identities: Vec<PublicIdentity>,
    bls_keys: Vec<BlsVerifyingKey>,
    /// The current and the previous generation.
    verified: Mutex<[HashSet<Digest>; 2]>,
}

impl Committee {
    /// `identities` must have 3f+1 entries whose proofs of possession were checked.
    pub fn new(
        network: Digest,
        cascade: CascadeId,
        group: GroupIndex,
        identities: Vec<PublicIdentity>,
    ) -> Result<Self, CryptoError> {
        let layout = LayerLayout::new(identities.len().saturating_sub(1) / 3)?;
        let bls_keys =
            identities.iter().map(BlsVerifyingKey::from_identity).collect::<Result<_, _>>()?;
        let (packet_size, verified) = (PacketSize::STANDARD, Mutex::default());
        Ok(Self { network, cascade, group, layout, packet_size, identities, bls_keys, verified })
    }

    /// Returns n.
    pub fn member_count(&self) -> usize {
        self.identities.len()
    }

    /// Returns f.
    pub fn fault_count(&self) -> usize {
        (self.member_count() - 1) / 3
    }

    /// Returns 2f+1.
    pub fn quorum_size(&self) -> usize {
        2 * self.fault_count() + 1
    }

    pub fn members(&self) -> MemberSet {
        MemberSet::all(self.member_count())
    }

    /// Returns the members that hold the key of `layer`.
    pub fn get_holders(&self, layer: usize) -> MemberSet {
        MemberSet(self.layout.get_holder_mask(layer))
    }

    /// Returns the holders of the last layer, which compute the group's output.
    pub fn get_last_holders(&self) -> MemberSet {
        self.get_holders(self.layout.layer_count() - 1)
    }

    /// Returns the one member that holds the layer after `step` layers but not the layer before.
    pub fn get_joiner(&self, step: usize) -> Option<MemberIndex> {
        let is_between_layers = (1..self.layout.layer_count()).contains(&step);
        let joiners = is_between_layers
            .then(|| self.get_holders(step).difference(self.get_holders(step - 1)));
        joiners?.iter().next()
    }

    /// Iterates over the steps at which `member` is the joiner.
    pub fn iter_joins(&self, member: MemberIndex) -> impl Iterator<Item = usize> {
        (1..self.layout.layer_count()).filter(move |&step| self.get_joiner(step) == Some(member))
    }

    /// Returns the values to which the packets and entries of `epoch` are bound.
    pub fn get_seal_context(&self, epoch: Epoch) -> SealContext {
        SealContext { network: self.network, cascade: self.cascade.0, epoch: epoch.0 }
    }

    /// Returns the digest that a signature on `statement` covers.
    pub fn hash_statement<S: Statement>(&self, statement: &S) -> Digest {
        hash_value(S::DOMAIN, &(self.network, self.cascade, self.group, statement))
    }

    /// Verifies one member's Ed25519 signature. An unknown `member` fails.
    pub fn verify<S: Statement>(
        &self,
        member: MemberIndex,
        statement: &S,
        signature: &Signature,
    ) -> Option<Verified<Signature>> {
        let (identity, digest) =
            (self.identities.get(member.index())?, self.hash_statement(statement));
        let verify = || identity.verify(&digest, signature);
        self.verify_cached(&(0u8, member, digest, signature), verify)
            .then_some(Verified(*signature))
    }

    /// Requires at least 2f+1 signatures, all of them valid.
    pub fn verify_quorum<'a, S: Statement>(
        &self,
        statement: &S,
        signatures: &'a SignatureSet,
    ) -> Option<Verified<&'a SignatureSet>> {
        let is_valid = |(&member, signature)| self.verify(member, statement, signature).is_some();
        (signatures.0.len() >= self.quorum_size() && signatures.0.iter().all(is_valid))
            .then_some(Verified(signatures))
    }

    /// Requires a valid aggregate of at least 2f+1 members.
    pub fn verify_certificate<S: Statement, C: Borrow<Certificate<S>>>(
        &self,
        certificate: C,
    ) -> Option<Verified<C>> {
        let Certificate { statement, signature } = certificate.borrow();
        let has_quorum = signature.signers.len() >= self.quorum_size();
        (has_quorum && self.verify_aggregate(statement, signature)).then_some(Verified(certificate))
    }

    /// Returns the part of [`Self::verify_certificate`] that [`qmix_crypto::verify_bls_batch`] must
    /// verify, or `None` if the signers of `certificate` are not 2f+1 members.
    pub fn build_bls_claim<S: Statement>(
        &self,
        certificate: &Certificate<S>,
    ) -> Option<BlsClaim<'_>> {
        let Certificate { statement, signature } = certificate;
        let keys = self
            .list_bls_keys(signature.signers)
            .filter(|keys| keys.len() >= self.quorum_size())?;
        Some((keys, self.hash_statement(statement), signature.signature))
    }

    /// Returns `None` if one of `signers` is no member.
    fn list_bls_keys(&self, signers: MemberSet) -> Option<Vec<&BlsVerifyingKey>> {
        signers.iter().map(|member| self.bls_keys.get(member.index())).collect()
    }

    /// Verifies an aggregate of any nonzero number of members.
    fn verify_aggregate<S: Statement>(&self, statement: &S, multi: &MultiSignature) -> bool {
        let digest = self.hash_statement(statement);
        self.list_bls_keys(multi.signers).filter(|keys| !keys.is_empty()).is_some_and(|keys| {
            self.verify_cached(&(1u8, digest, multi), || {
                verify_bls(&keys, &digest, &multi.signature)
            })
        })
    }

    fn verify_cached(&self, claim: &impl BorshSerialize, verify: impl FnOnce() -> bool) -> bool {
        let key = hash_value("qmix/verification-cache", claim);
        let lock = || self.verified.lock().expect("no code panics while holding the cache lock");
        if lock().iter().any(|generation| generation.contains(&key)) {
            return true;
        }
        let is_valid = verify();
        if is_valid {
            let mut generations = lock();
            if generations[0].len() >= CACHE_GENERATION_SIZE {
                generations[1] = std::mem::take(&mut generations[0]);
            }
            generations[0].insert(key);
        }
        is_valid
    }
}

/// Returns the (f+1)-th highest value, which an honest member reached or exceeded.
pub fn select_honest_lower_bound<T: Ord + Default>(
    fault_count: usize,
    values: impl Iterator<Item = T>,
) -> T {
    let mut values: Vec<T> = values.collect();
    values.sort_unstable();
    values.into_iter().nth_back(fault_count).unwrap_or_default()
}

/// One member's signing key, bound to its committee.
#[derive(Clone, Debug)]
pub struct Signer {
    pub committee: Arc<Committee>,
    pub index: MemberIndex,
    pub secret: Arc<IdentitySecret>,
}

impl Signer {
    pub fn sign<S: Statement>(&self, statement: &S) -> Signature {
        self.secret.sign(&self.committee.hash_statement(statement))
    }

    pub fn sign_bls<S: Statement>(&self, statement: &S) -> BlsSignature {
        self.secret.sign_bls(&self.committee.hash_statement(statement))
    }
}

/// Collects unverified BLS signatures for one slot, in which each member signs one statement.
///
/// It verifies the aggregate first and single signatures only if that fails, so a member can cause
/// one extra round of verifications per slot.
#[derive(Debug)]
pub struct CertificateCollector<S> {
    shares: BTreeMap<MemberIndex, (S, BlsSignature)>,
    rejected: MemberSet,
}

impl<S> Default for CertificateCollector<S> {
    fn default() -> Self {
        Self { shares: BTreeMap::new(), rejected: MemberSet::EMPTY }
    }
}

impl<S: Statement + Clone + PartialEq> CertificateCollector<S> {
    /// Keeps the first signature of `member`, and returns a verified certificate once 2f+1 members
    /// have signed `statement`.
    pub fn insert(
        &mut self,
        committee: &Committee,
        member: MemberIndex,
        statement: S,
        signature: BlsSignature,
    ) -> Option<Verified<Certificate<S>>> {
        if self.rejected.contains(member) || self.shares.contains_key(&member) {
            return None;
        }
        self.shares.insert(member, (statement.clone(), signature));
        let matching = self.shares.iter().filter(|(_, share)| share.0 == statement);
        let mut shares: Vec<_> = matching.map(|(&member, share)| (member, share.1)).collect();
        if shares.len() < committee.quorum_size() {
            return None;
        }
        let aggregate = |shares: &[(MemberIndex, BlsSignature)]| {
            let (signers, signatures): (Vec<_>, Vec<_>) = shares.iter().copied().unzip();
            let signers = signers.into_iter().collect();
            let multi = MultiSignature { signers, signature: aggregate_bls(&signatures)? };
            committee.verify_aggregate(&statement, &multi).then_some(multi)
        };
        let signature = aggregate(&shares).or_else(|| {
            shares.retain(|&share| {
                let is_valid = aggregate(&[share]).is_some();
                if !is_valid {
                    self.shares.remove(&share.0);
                    self.rejected.insert(share.0);
                }
                is_valid
            });
            (shares.len() >= committee.quorum_size()).then(|| aggregate(&shares))?
        })?;
        Some(Verified(Certificate { statement, signature }))
    }
}
