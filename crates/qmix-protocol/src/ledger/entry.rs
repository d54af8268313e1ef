//! Entry reports, and the deterministic state that the decided ones produce.

use borsh::{BorshDeserialize, BorshSerialize};

use super::block::{BlockCertificate, LaneRange, LaneTip};
use super::cover::{self, RevealedCover};
use crate::certificate::BatchPosition;
use crate::committee::Committee;
use crate::directory::Parameters;
use crate::ids::{BatchNumber, Epoch};
use crate::report::{Report, ReportBody, Value};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EntryReport {
    /// The highest certified block of each lane that has one outside the decided batches, in
    /// ascending order of lane.
    pub certificates: Vec<BlockCertificate>,
    /// `None` in every report that this release signs.
    #[borsh(
        serialize_with = "cover::serialize_optional",
        deserialize_with = "cover::deserialize_optional"
    )]
    pub cover: Option<RevealedCover>,
    pub vote: EpochVote,
}

/// Whether a member asks to end the epoch, and whether its directory lists the cascade as active.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum EpochVote {
    Active,
    ActiveFlagged,
    Inactive,
    InactiveFlagged,
    /// Like `ActiveFlagged`, in a report for a full batch.
    FullFlagged,
}

impl EpochVote {
    pub fn new(is_active: bool, is_flagged: bool, is_full: bool) -> Self {
        match (is_active, is_flagged) {
            (true, false) => Self::Active,
            (true, true) if is_full => Self::FullFlagged,
            (true, true) => Self::ActiveFlagged,
            (false, false) => Self::Inactive,
            (false, true) => Self::InactiveFlagged,
        }
    }

    fn is_active(self) -> bool {
        !matches!(self, Self::Inactive | Self::InactiveFlagged)
    }

    fn is_flagged(self) -> bool {
        !matches!(self, Self::Active | Self::Inactive)
    }
}

/// Whether the open epoch takes packets, and whether the open batch is its last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum EpochStage {
    Active,
    /// The epoch and its successor take packets.
    LastBatch,
    /// The epoch takes packets, and its successor does not.
    LastActiveBatch,
    Inactive,
    /// Neither the epoch nor its successor takes packets.
    LastInactiveBatch,
    /// Under load, these two precede `LastBatch`. Members then know which batch is the last before it
    /// collects packets, so a slow agreement does not prolong its wait.
    ThirdLastBatch,
    SecondLastBatch,
}

impl EpochStage {
    pub fn is_active(self) -> bool {
        !matches!(self, Self::Inactive | Self::LastInactiveBatch)
    }

    /// Returns whether the epoch's last batch is determined.
    pub fn is_ending(self) -> bool {
        !matches!(self, Self::Active | Self::Inactive)
    }

    pub fn is_last_batch(self) -> bool {
        matches!(self, Self::LastBatch | Self::LastActiveBatch | Self::LastInactiveBatch)
    }

    /// Returns whether the epoch is ending, and its successor takes packets.
    pub fn is_successor_active(self) -> bool {
        matches!(self, Self::ThirdLastBatch | Self::SecondLastBatch | Self::LastBatch)
    }

    /// Returns the stage of the next batch, if the votes of this one change nothing.
    pub fn predict_next(self) -> Self {
        let is_active = self == Self::Active;
        self.apply_vote(if is_active { EpochVote::Active } else { EpochVote::Inactive })
    }

    /// Returns the stage after a batch whose majorities are `vote`. An epoch that takes packets does
    /// so until it ends.
    fn apply_vote(self, vote: EpochVote) -> Self {
        use EpochVote as Vote;
        match (self, vote) {
            (Self::Active, Vote::FullFlagged) => Self::ThirdLastBatch,
            (Self::ThirdLastBatch, _) => Self::SecondLastBatch,
            (Self::SecondLastBatch, _) => Self::LastBatch,
            (Self::LastBatch, _) => Self::Active,
            (Self::Active | Self::Inactive, Vote::ActiveFlagged | Vote::FullFlagged) => {
                Self::LastBatch
            }
            (Self::Active, Vote::InactiveFlagged) => Self::LastActiveBatch,
            (Self::Inactive, Vote::InactiveFlagged) => Self::LastInactiveBatch,
            (Self::Active, _) | (_, Vote::Active | Vote::ActiveFlagged | Vote::FullFlagged) => {
                Self::Active
            }
            (_, Vote::Inactive | Vote::InactiveFlagged) => Self::Inactive,
        }
    }
}

/// What a decided batch holds. Both lists are empty for the key ceremony.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct EntryBatch {
    /// Indexed by lane.
    pub lanes: Vec<LaneRange>,
    /// Empty unless a report was signed before release 0.3.
    pub covers: Vec<RevealedCover>,
}

/// The state of the entry group before its open batch.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EntryLedger {
    /// The epoch of the open batch.
    pub epoch: Epoch,
    /// The first batch of `epoch`.
    pub first_batch: BatchNumber,
    pub stage: EpochStage,
    /// The last decided block of each lane of `epoch`.
    pub tips: Vec<LaneTip>,
}

impl EntryLedger {
    pub fn new(member_count: usize) -> Self {
        Self {
            epoch: Epoch(0),
            first_batch: BatchNumber::CEREMONY.next(),
            stage: EpochStage::Active,
            tips: vec![LaneTip::default(); member_count],
        }
    }

    /// `batch` must be the open batch.
    pub fn get_position(&self, batch: BatchNumber) -> BatchPosition {
        BatchPosition {
            number: batch,
            epoch: self.epoch,
            is_last_of_epoch: self.stage.is_last_batch(),
        }
    }

    /// Checks the body of a report for the open batch, which is not the key ceremony.
    pub fn is_report_valid(&self, committee: &Committee, _: &Parameters, report: &Report) -> bool {
        let ReportBody::Entry(EntryReport { certificates, cover, .. }) = &report.body else {
            return false;
        };
        let is_cover_valid = |RevealedCover { statement, signatures, .. }: &RevealedCover| {
            let slot = statement.slot;
            (slot.epoch, slot.batch, slot.owner) == (self.epoch, report.batch, report.member)
                && committee.verify_quorum(statement, signatures).is_some()
        };
        cover.as_ref().is_none_or(is_cover_valid)
            && certificates.is_sorted_by(|left, right| left.header.lane < right.header.lane)
            && certificates.iter().all(|item| {
                item.header.epoch == self.epoch
                    && (item.header.after_batch < report.batch || self.stage.is_last_batch())
                    && item.verify(committee).is_some()
            })
    }

    /// Advances past the open batch, whose reports must be valid. The key ceremony changes nothing.
    pub fn apply(&mut self, committee: &Committee, _: &Parameters, value: &Value) -> EntryBatch {
        let reports = value.iter_reports().filter_map(|report| match &report.body {
            ReportBody::Entry(body) => Some(body),
            _ => None,
        });
        let first_report = value.iter_reports().find(|report| report.body != ReportBody::Ceremony);
        let Some(&Report { batch, .. }) = first_report else {
            return EntryBatch::default();
        };
        let advance_lane = |(lane, tip): (usize, &mut LaneTip)| {
            let previous = *tip;
            let certificate = (reports.clone().flat_map(|body| &body.certificates))
                .filter(|item| item.header.lane.index() == lane)
                .filter(|item| item.header.height > previous.height)
                .max_by_key(|item| item.header.height);
            *tip = certificate.map_or(previous, |item| item.header.to_tip());
            LaneRange { previous, tip: *tip, certificate: certificate.cloned() }
        };
        let lanes = self.tips.iter_mut().enumerate().map(advance_lane).collect();
        let has_majority = |predicate: fn(EpochVote) -> bool| {
            reports.clone().filter(|body| predicate(body.vote)).count() > committee.fault_count()
        };
        let vote = EpochVote::new(
            has_majority(EpochVote::is_active),
            has_majority(EpochVote::is_flagged),
            reports.clone().any(|body| body.vote == EpochVote::FullFlagged),
        );
        if self.stage.is_last_batch() {
            (self.epoch, self.first_batch) = (self.epoch.next(), batch.next());
            self.tips.fill(LaneTip::default());
        }
        self.stage = self.stage.apply_vote(vote);
        EntryBatch { lanes, covers: reports.filter_map(|body| body.cover.clone()).collect() }
    }
}
