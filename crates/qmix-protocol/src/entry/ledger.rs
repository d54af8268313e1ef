//! Entry reports, and the deterministic state that the decided ones produce.

use borsh::{BorshDeserialize, BorshSerialize};

use super::block::{BlockCertificate, LaneTip};
use super::cover_block::RevealedCover;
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
    pub cover: RevealedCover,
    /// The member asks to end the epoch.
    pub is_flagged: bool,
}

/// The blocks of one lane in one batch: those above `previous`, up to and including `tip`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LaneRange {
    pub previous: LaneTip,
    pub tip: LaneTip,
    /// The certificate of `tip`, unless the range is empty.
    pub certificate: Option<BlockCertificate>,
}

impl LaneRange {
    pub fn count_packets(&self) -> u64 {
        self.tip.total_packet_count.saturating_sub(self.previous.total_packet_count)
    }
}

/// What a decided batch holds. Both lists are empty for the key ceremony.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct EntryBatch {
    /// Indexed by lane.
    pub lanes: Vec<LaneRange>,
    pub covers: Vec<RevealedCover>,
}

/// The state of the entry group before its open batch.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EntryLedger {
    /// The epoch of the open batch.
    pub epoch: Epoch,
    /// The first batch of `epoch`.
    pub first_batch: BatchNumber,
    /// The open batch is the last of `epoch`.
    pub is_last_batch_open: bool,
    /// The last decided block of each lane of `epoch`.
    pub tips: Vec<LaneTip>,
}

impl EntryLedger {
    pub fn new(member_count: usize) -> Self {
        Self {
            epoch: Epoch(0),
            first_batch: BatchNumber::CEREMONY.next(),
            is_last_batch_open: false,
            tips: vec![LaneTip::default(); member_count],
        }
    }

    /// `batch` must be the open batch.
    pub fn get_position(&self, batch: BatchNumber) -> BatchPosition {
        BatchPosition {
            number: batch,
            epoch: self.epoch,
            is_last_of_epoch: self.is_last_batch_open,
        }
    }

    /// Checks the body of a report for the open batch, which is not the key ceremony.
    pub fn is_report_valid(&self, committee: &Committee, _: &Parameters, report: &Report) -> bool {
        let ReportBody::Entry(EntryReport { certificates, cover, .. }) = &report.body else {
            return false;
        };
        let slot = cover.statement.slot;
        (slot.epoch, slot.batch, slot.owner) == (self.epoch, report.batch, report.member)
            && certificates.is_sorted_by(|left, right| left.header.lane < right.header.lane)
            && committee.verify_quorum(&cover.statement, &cover.signatures)
            && (certificates.iter())
                .all(|item| item.header.epoch == self.epoch && item.verify(committee))
    }

    /// Advances past the open batch, whose reports must be valid. The key ceremony changes nothing.
    pub fn apply(&mut self, committee: &Committee, _: &Parameters, value: &Value) -> EntryBatch {
        let reports = value.iter_reports().filter_map(|report| match &report.body {
            ReportBody::Entry(body) => Some(body),
            _ => None,
        });
        let Some(batch) = reports.clone().map(|body| body.cover.statement.slot.batch).next() else {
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
        if self.is_last_batch_open {
            let empty = Self::new(self.tips.len());
            *self = Self { epoch: self.epoch.next(), first_batch: batch.next(), ..empty };
        } else {
            let flag_count = reports.clone().filter(|body| body.is_flagged).count();
            self.is_last_batch_open = flag_count > committee.fault_count();
        }
        EntryBatch { lanes, covers: reports.map(|body| body.cover.clone()).collect() }
    }
}
