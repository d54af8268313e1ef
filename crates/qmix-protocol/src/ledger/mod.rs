//! The values that a group decides, and the state that they determine.

pub mod block;
pub mod cover;
pub mod dealing;
pub mod entry;
pub mod keys;
pub mod report;
pub mod schedule;

use borsh::{BorshDeserialize, BorshSerialize};
use qmix_crypto::{Digest, hash_value};

use self::entry::{EntryBatch, EntryLedger};
use self::keys::KeyLedger;
use self::report::{Report, ReportBody, Value};
use self::schedule::Schedule;
use crate::certificate::BatchPosition;
use crate::config::MemberConfig;
use crate::ids::{BatchNumber, Epoch, GroupIndex};

/// Equal at all honest members of a group that have applied the same number of decisions.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Ledger {
    /// The first undecided batch.
    pub next_batch: BatchNumber,
    /// The epoch of `next_batch`.
    pub epoch: Epoch,
    pub epoch_first_batch: BatchNumber,
    pub previous_epoch_first_batch: BatchNumber,
    pub schedule: Schedule,
    pub entry: EntryLedger,
    pub keys: KeyLedger,
}

/// What a decision other than the ceremony contains.
pub struct DecidedBatch {
    pub position: BatchPosition,
    /// `None` in later groups.
    pub entry: Option<EntryBatch>,
}

impl Ledger {
    pub fn new(member_count: usize) -> Self {
        Self {
            next_batch: BatchNumber::CEREMONY,
            epoch: Epoch(0),
            epoch_first_batch: BatchNumber::CEREMONY.next(),
            previous_epoch_first_batch: BatchNumber::CEREMONY.next(),
            schedule: Schedule::new(member_count),
            entry: EntryLedger::new(member_count),
            keys: KeyLedger::default(),
        }
    }

    pub fn compute_digest(&self) -> Digest {
        hash_value("qmix/ledger", self)
    }

    /// Checks the parts of a report for `next_batch` that agreement does not interpret.
    pub fn is_report_valid(&self, config: &MemberConfig, report: &Report) -> bool {
        let committee = &config.signer.committee;
        let is_ceremony = self.next_batch == BatchNumber::CEREMONY;
        let is_entry = committee.group == GroupIndex(0);
        let is_body_valid = match &report.body {
            ReportBody::Ceremony => is_ceremony,
            ReportBody::Entry(_) => {
                !is_ceremony
                    && is_entry
                    && self.entry.is_report_valid(committee, &config.parameters, report)
            }
            ReportBody::Upstream(certificate) => {
                let position = certificate.statement.position;
                !is_ceremony
                    && !is_entry
                    && (position.number, position.epoch) == (self.next_batch, self.epoch)
                    && committee.verify_certificate(certificate).is_some()
            }
        };
        is_body_valid && self.keys.is_report_valid(committee, &config.parameters, report)
    }

    /// Applies the decision for `next_batch`; `schedule` is the leader schedule after it.
    pub fn apply(
        &mut self,
        config: &MemberConfig,
        value: &Value,
        schedule: Schedule,
    ) -> Option<DecidedBatch> {
        let (committee, parameters) = (&config.signer.committee, &config.parameters);
        let decided = value.iter_reports().next().and_then(|report| match &report.body {
            ReportBody::Ceremony => None,
            ReportBody::Entry(_) => Some(DecidedBatch {
                position: self.entry.get_position(self.next_batch),
                entry: Some(self.entry.apply(committee, parameters, value)),
            }),
            // A group certifies one acceptance per batch, so all reports hold the same statement.
            ReportBody::Upstream(certificate) => {
                Some(DecidedBatch { position: certificate.statement.position, entry: None })
            }
        });
        let position = decided.as_ref().map(|decided| decided.position);
        self.keys.apply(committee, parameters, position, value);
        self.schedule = schedule;
        self.next_batch = self.next_batch.next();
        if position.is_some_and(|position| position.is_last_of_epoch) {
            self.epoch = self.epoch.next();
            self.previous_epoch_first_batch =
                std::mem::replace(&mut self.epoch_first_batch, self.next_batch);
        }
        decided
    }
}
