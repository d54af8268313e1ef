//! Decides which intermediate results of a batch are trusted.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use qmix_crypto::Digest;

use crate::ids::{BatchNumber, MemberIndex, MemberSet};

/// Identifies the sorted packets after some number of layers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StepSummary {
    pub digest: Digest,
    pub packet_count: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Attestation {
    pub summary: StepSummary,
    /// The sender can serve the step's packets.
    pub has_data: bool,
}

/// Every step of a batch that the sender trusts.
///
/// An honest member trusts a step only if it computed it from a trusted one, or if f+1 members
/// attest it. By induction it attests only the one correct summary, so the link's authentication
/// suffices and no signature is needed.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Attestations {
    pub batch: BatchNumber,
    pub steps: BTreeMap<u8, Attestation>,
}

/// The attestations of one step.
#[derive(Debug, Default)]
pub struct Tally {
    /// The first summary from each member, this one included.
    summaries: BTreeMap<MemberIndex, StepSummary>,
    data_holders: MemberSet,
    trusted: Option<StepSummary>,
    /// The members that attested `trusted`.
    supporters: MemberSet,
}

impl Tally {
    pub fn insert(&mut self, member: MemberIndex, attestation: Attestation, fault_count: usize) {
        let summary = *self.summaries.entry(member).or_insert(attestation.summary);
        if attestation.has_data {
            self.data_holders.insert(member);
        } else {
            self.data_holders.remove(member);
        }
        let supporters = self.find_supporters(summary);
        if self.trusted.map_or(supporters.len() > fault_count, |trusted| trusted == summary) {
            self.trusted = Some(summary);
            self.supporters = supporters;
        }
    }

    /// Records the attestation of this member, which has reason to trust `summary`.
    pub fn trust(&mut self, own_index: MemberIndex, summary: StepSummary) {
        self.summaries.insert(own_index, summary);
        self.trusted = Some(summary);
        self.supporters = self.find_supporters(summary);
    }

    fn find_supporters(&self, summary: StepSummary) -> MemberSet {
        let matching = self.summaries.iter().filter(|(_, attested)| **attested == summary);
        matching.map(|(&member, _)| member).collect()
    }

    pub fn trusted(&self) -> Option<StepSummary> {
        self.trusted
    }

    pub fn supporters(&self) -> MemberSet {
        self.supporters
    }

    /// Returns the members that attested anything.
    pub fn get_attesters(&self) -> MemberSet {
        self.summaries.keys().copied().collect()
    }

    /// Returns the members that attested another summary than the trusted one.
    pub fn get_liars(&self) -> MemberSet {
        self.trusted.map_or(MemberSet::EMPTY, |_| self.get_attesters().difference(self.supporters))
    }

    /// Returns the `workers` outside the largest set with one summary, once all of them have
    /// attested a step that is still not trusted.
    pub fn find_minority(&self, workers: MemberSet) -> MemberSet {
        if self.trusted.is_some() || !workers.difference(self.get_attesters()).is_empty() {
            return MemberSet::EMPTY;
        }
        let sides = workers.iter().map(|member| self.find_supporters(self.summaries[&member]));
        workers.difference(sides.max_by_key(|side| side.len()).unwrap_or_default())
    }

    pub fn remove_data_holder(&mut self, member: MemberIndex) {
        self.data_holders.remove(member);
    }

    pub fn get_data_holders(&self) -> MemberSet {
        self.data_holders.intersection(self.supporters)
    }
}
