//! What a group's decisions determine about its keys.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use qmix_crypto::Digest;

use super::dealing::DealingStatement;
use crate::certificate::BatchPosition;
use crate::committee::{Certificate, Committee};
use crate::directory::Parameters;
use crate::ids::{Epoch, MemberIndex};
use crate::packet_format::DirectorySummary;
use crate::report::{Report, Value};

/// The part of every report that concerns keys.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct KeysReport {
    /// The newest directory that the member holds.
    pub directory: DirectorySummary,
    /// The member's own dealing: required in the ceremony, and allowed while a reseed is due.
    pub dealing: Option<Box<Certificate<DealingStatement>>>,
}

/// A decided set of dealings, which determines one seed per layer.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Seeding {
    /// 0 for the ceremony, then 1 more for each reseed.
    pub generation: u64,
    pub first_epoch: Epoch,
    /// The digest of each dealer's commitments. Any f+1 dealers include a holder of every layer.
    pub dealers: BTreeMap<MemberIndex, Digest>,
}

impl Seeding {
    pub fn iter_statements(&self) -> impl Iterator<Item = DealingStatement> {
        let generation = self.generation;
        self.dealers.iter().map(move |(&dealer, &digest)| DealingStatement {
            generation,
            dealer,
            digest,
        })
    }
}

/// The keys of the open epoch and of the next one are fixed, so that they are certified one epoch
/// before sources need them. A reseed takes effect after those two.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct KeyLedger {
    /// The epoch of the first undecided batch.
    pub(crate) epoch: Epoch,
    /// The summaries in the certificates of `epoch` and of its successor.
    pub(crate) directories: [DirectorySummary; 2],
    /// The seeding of `epoch` and all later ones. Empty until the ceremony is decided.
    pub(crate) seedings: Vec<Seeding>,
}

impl KeyLedger {
    /// Returns the number of decided seedings, which is the generation of the next dealings.
    pub fn get_generation_count(&self) -> u64 {
        self.seedings.last().map_or(0, |seeding| seeding.generation + 1)
    }

    /// Returns the newest agreed directory version. It never decreases, and no certificate of a
    /// fixed epoch names a higher one.
    pub fn directory_version(&self) -> u64 {
        self.directories[1].version
    }

    /// Returns whether reports for the open batch may carry a dealing.
    pub fn is_seeding_due(&self, parameters: &Parameters) -> bool {
        self.seedings.last().is_none_or(|seeding| {
            let due_epoch = seeding.first_epoch.0 + u64::from(parameters.reseed_epoch_count);
            self.get_first_unfixed_epoch().0 >= due_epoch
        })
    }

    pub fn is_report_valid(
        &self,
        committee: &Committee,
        parameters: &Parameters,
        report: &Report,
    ) -> bool {
        report.keys.dealing.as_ref().map_or(!self.seedings.is_empty(), |certificate| {
            self.is_seeding_due(parameters)
                && certificate.statement.generation == self.get_generation_count()
                && certificate.statement.dealer == report.member
                && committee.verify_certificate(&**certificate).is_some()
        })
    }

    /// Applies a value of valid reports. `position` is `None` for the ceremony.
    pub fn apply(
        &mut self,
        committee: &Committee,
        parameters: &Parameters,
        position: Option<BatchPosition>,
        value: &Value,
    ) {
        let dealers: BTreeMap<_, _> = (value.iter_reports())
            .filter_map(|report| {
                Some((report.member, report.keys.dealing.as_ref()?.statement.digest))
            })
            .collect();
        // The f+1 honest reports of any value suffice, so faulty members cannot block a reseed.
        if dealers.len() > committee.fault_count() && self.is_seeding_due(parameters) {
            let first_epoch = position.map_or(Epoch(0), |_| self.get_first_unfixed_epoch());
            let generation = self.get_generation_count();
            self.seedings.push(Seeding { generation, first_epoch, dealers });
        }
        let summaries = value.iter_reports().map(|report| report.keys.directory);
        let median = DirectorySummary::compute_median(summaries);
        match position {
            None => self.directories = [median; 2],
            Some(position) if position.is_last_of_epoch => {
                let [_, next] = self.directories;
                self.directories = [next, median.compute_maximum(next)];
                self.epoch = position.epoch.next();
                prune_seedings(&mut self.seedings, self.epoch);
            }
            Some(_) => {}
        }
    }

    pub(crate) fn get_first_unfixed_epoch(&self) -> Epoch {
        self.epoch.next().next()
    }
}

/// Removes the seedings that apply only to epochs before `first_epoch`.
pub(crate) fn prune_seedings(seedings: &mut Vec<Seeding>, first_epoch: Epoch) {
    let index = seedings.iter().rposition(|seeding| seeding.first_epoch <= first_epoch);
    seedings.drain(..index.unwrap_or(0));
}

/// Returns the seeding from which the keys of `epoch` derive.
pub(crate) fn find_seeding(seedings: &[Seeding], epoch: Epoch) -> Option<&Seeding> {
    seedings.iter().rfind(|seeding| seeding.first_epoch <= epoch)
}
