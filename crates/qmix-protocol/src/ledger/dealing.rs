//! One member's contributions to the seeds of the layers that it holds.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use qmix_crypto::{Digest, LayerSeed, hash_bytes, hash_value};
use rand::CryptoRng;
use zeroize::Zeroizing;

use crate::committee::{Committee, Statement};
use crate::ids::MemberIndex;

/// Position of a layer in peeling order.
pub type LayerIndex = u8;

/// Returns whether `layer` exists and `member` holds it.
pub(crate) fn holds_layer(committee: &Committee, member: MemberIndex, layer: LayerIndex) -> bool {
    usize::from(layer) < committee.layout.layer_count()
        && committee.get_holders(layer.into()).contains(member)
}

pub(crate) fn iter_held_layers(
    committee: &Committee,
    member: MemberIndex,
) -> impl Iterator<Item = LayerIndex> {
    (0..committee.layout.layer_count() as LayerIndex)
        .filter(move |&layer| holds_layer(committee, member, layer))
}

/// Encodes `value` without leaving copies in freed memory.
pub(crate) fn encode_secret(value: &impl BorshSerialize) -> Zeroizing<Vec<u8>> {
    let length = borsh::object_length(value).expect("secrets have fewer than 2^32 elements");
    let mut bytes = Zeroizing::new(Vec::with_capacity(length));
    value.serialize(&mut *bytes).expect("writing to a vector cannot fail");
    bytes
}

/// Hashes a secret `value` together with the network, cascade and group.
pub(crate) fn hash_secret(
    domain: &str,
    committee: &Committee,
    value: &impl BorshSerialize,
) -> [u8; 32] {
    let bytes = encode_secret(&(committee.network, committee.cascade, committee.group, value));
    hash_bytes(domain, &bytes).0
}

/// States that the signer has durably stored its part of the dealing with this digest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct DealingStatement {
    pub generation: u64,
    pub dealer: MemberIndex,
    /// Digest of the dealing's commitments.
    pub digest: Digest,
}

impl Statement for DealingStatement {
    const DOMAIN: &'static str = "qmix/dealing";
}

/// All commitments of a dealing, with some of its secret contributions.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Dealing {
    pub generation: u64,
    pub dealer: MemberIndex,
    pub commitments: BTreeMap<LayerIndex, Digest>,
    pub contributions: BTreeMap<LayerIndex, LayerSeed>,
}

impl Dealing {
    pub(crate) fn generate(
        committee: &Committee,
        dealer: MemberIndex,
        generation: u64,
        rng: &mut impl CryptoRng,
    ) -> Self {
        let (commitments, contributions) = Default::default();
        let mut dealing = Self { generation, dealer, commitments, contributions };
        for layer in iter_held_layers(committee, dealer) {
            let contribution = LayerSeed::generate(rng);
            let commitment = dealing.compute_commitment(committee, layer, &contribution);
            dealing.commitments.insert(layer, commitment);
            dealing.contributions.insert(layer, contribution);
        }
        dealing
    }

    pub(crate) fn compute_statement(&self) -> DealingStatement {
        let digest = hash_value("qmix/dealing-commitments", &self.commitments);
        DealingStatement { generation: self.generation, dealer: self.dealer, digest }
    }

    /// Returns a copy with only the contributions to layers that `member` holds.
    pub(crate) fn extract_part(&self, committee: &Committee, member: MemberIndex) -> Self {
        let mut part = self.clone();
        part.contributions.retain(|&layer, _| holds_layer(committee, member, layer));
        part
    }

    /// Requires one commitment for each layer that the dealer holds, and that every contribution
    /// matches its commitment.
    pub(crate) fn is_consistent(&self, committee: &Committee) -> bool {
        self.commitments.keys().copied().eq(iter_held_layers(committee, self.dealer))
            && self.contributions.iter().all(|(&layer, contribution)| {
                let commitment = self.compute_commitment(committee, layer, contribution);
                self.commitments.get(&layer) == Some(&commitment)
            })
    }

    /// Returns whether this has a contribution to every layer that the dealer and `member` share.
    pub(crate) fn is_complete_for(&self, committee: &Committee, member: MemberIndex) -> bool {
        (self.commitments.keys()).all(|&layer| {
            !holds_layer(committee, member, layer) || self.contributions.contains_key(&layer)
        })
    }

    fn compute_commitment(
        &self,
        committee: &Committee,
        layer: LayerIndex,
        contribution: &LayerSeed,
    ) -> Digest {
        let value = (self.generation, self.dealer, layer, contribution);
        Digest(hash_secret("qmix/dealing-commitment", committee, &value))
    }
}
