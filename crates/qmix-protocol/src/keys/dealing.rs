//! One member's contributions to the seeds of the layers that it holds.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use qmix_crypto::{Digest, LayerSeed, hash_value};

use super::secrets::{LayerIndex, hash_secret, holds_layer, iter_held_layers};
use crate::committee::{Committee, Statement};
use crate::context::Context;
use crate::ids::MemberIndex;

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
    pub(super) fn generate(context: &mut Context, generation: u64) -> Self {
        let (committee, dealer) = (context.committee().clone(), context.own_index());
        let (commitments, contributions) = Default::default();
        let mut dealing = Self { generation, dealer, commitments, contributions };
        for layer in iter_held_layers(&committee, dealer) {
            let contribution = LayerSeed::generate(&mut context.rng);
            let commitment = dealing.compute_commitment(&committee, layer, &contribution);
            dealing.commitments.insert(layer, commitment);
            dealing.contributions.insert(layer, contribution);
        }
        dealing
    }

    pub(super) fn compute_statement(&self) -> DealingStatement {
        let digest = hash_value("qmix/dealing-commitments", &self.commitments);
        DealingStatement { generation: self.generation, dealer: self.dealer, digest }
    }

    /// Returns a copy with only the contributions to layers that `member` holds.
    pub(super) fn extract_part(&self, committee: &Committee, member: MemberIndex) -> Self {
        let mut part = self.clone();
        part.contributions.retain(|&layer, _| holds_layer(committee, member, layer));
        part
    }

    /// Requires one commitment for each layer that the dealer holds, and that every contribution
    /// matches its commitment.
    pub(super) fn is_consistent(&self, committee: &Committee) -> bool {
        self.commitments.keys().copied().eq(iter_held_layers(committee, self.dealer))
            && self.contributions.iter().all(|(&layer, contribution)| {
                let commitment = self.compute_commitment(committee, layer, contribution);
                self.commitments.get(&layer) == Some(&commitment)
            })
    }

    /// Returns whether this has a contribution to every layer that the dealer and `member` share.
    pub(super) fn is_complete_for(&self, committee: &Committee, member: MemberIndex) -> bool {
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
