//! Certification of one public key per layer, although no member holds all layers.

use std::collections::BTreeMap;

use super::KeyVote;
use crate::committee::{Certificate, CertificateCollector, Committee, Statement, Verified};
use crate::context::Context;
use crate::ids::MemberIndex;

#[derive(Debug)]
pub(super) struct KeyVoting<K, S> {
    pub certificate: Option<Certificate<S>>,
    own_vote: Option<KeyVote<K, S>>,
    claimed_keys: BTreeMap<MemberIndex, Vec<Option<K>>>,
    collector: CertificateCollector<S>,
}

impl<K, S> Default for KeyVoting<K, S> {
    fn default() -> Self {
        let (claimed_keys, collector) = Default::default();
        Self { certificate: None, own_vote: None, claimed_keys, collector }
    }
}

impl<K: Copy + PartialEq, S: Statement + Clone + PartialEq> KeyVoting<K, S> {
    pub fn insert_vote(&mut self, committee: &Committee, member: MemberIndex, vote: KeyVote<K, S>) {
        if self.certificate.is_some() || vote.keys.len() != committee.layout.layer_count() {
            return;
        }
        self.claimed_keys.insert(member, vote.keys);
        if let Some((statement, signature)) = vote.signature {
            self.certificate = self
                .collector
                .insert(committee, member, statement, signature)
                .map(Verified::into_inner);
        }
    }

    /// Returns this member's vote if it changed or `is_retry` is set. `derive_keys` and
    /// `build_statement` return `None` while they cannot be completed.
    pub fn poll_vote(
        &mut self,
        context: &Context,
        is_retry: bool,
        derive_keys: impl FnOnce() -> Option<Vec<Option<K>>>,
        build_statement: impl FnOnce(Vec<K>) -> Option<S>,
    ) -> Option<KeyVote<K, S>> {
        let (mut vote, mut is_changed) = match self.own_vote.take() {
            Some(vote) => (vote, false),
            None => (KeyVote { keys: derive_keys()?, signature: None }, true),
        };
        let committee = context.committee();
        if vote.signature.is_none() {
            let keys: Option<Vec<K>> = (vote.keys.iter().enumerate())
                .map(|(layer, key)| key.or_else(|| self.find_confirmed_key(committee, layer)))
                .collect();
            if let Some(statement) = keys.and_then(build_statement) {
                let signature = context.signer().sign_bls(&statement);
                (vote.signature, is_changed) = (Some((statement, signature)), true);
                self.insert_vote(committee, context.own_index(), vote.clone());
            }
        }
        let vote = self.own_vote.insert(vote);
        (is_changed || is_retry).then(|| vote.clone())
    }

    /// Returns the key of `layer` that f+1 of its holders claim.
    fn find_confirmed_key(&self, committee: &Committee, layer: usize) -> Option<K> {
        let holders = committee.get_holders(layer).iter();
        let claims = holders.filter_map(|holder| self.claimed_keys.get(&holder)?[layer]);
        let count_claims = |key: K| claims.clone().filter(|&other| other == key).count();
        claims.clone().find(|&key| count_claims(key) > committee.fault_count())
    }
}
