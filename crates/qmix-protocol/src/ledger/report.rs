//! Reports and the value that a group decides for each batch.

use borsh::{BorshDeserialize, BorshSerialize};
use qmix_crypto::Signature;

use super::entry::EntryReport;
use super::keys::KeysReport;
use crate::certificate::AcceptanceCertificate;
use crate::committee::Statement;
use crate::ids::{BatchNumber, MemberIndex, MemberSet};

/// One member's contribution to a batch. Its validity depends only on its bytes and on earlier
/// decisions.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Report {
    pub batch: BatchNumber,
    pub member: MemberIndex,
    /// Leaders that the member found slow.
    pub suspects: MemberSet,
    pub keys: KeysReport,
    pub body: ReportBody,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ReportBody {
    /// Batch 0 of every group.
    Ceremony,
    /// Later batches of the entry group.
    Entry(EntryReport),
    /// Later batches of the other groups: this group's acceptance of the upstream output.
    Upstream(AcceptanceCertificate),
}

impl Statement for Report {
    const DOMAIN: &'static str = "qmix/report";
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedReport {
    pub report: Report,
    pub signature: Signature,
}

/// Exactly 2f+1 valid reports for one batch, in ascending order of member.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Value {
    pub reports: Vec<SignedReport>,
}

impl Value {
    pub fn iter_reports(&self) -> impl Iterator<Item = &Report> + Clone {
        self.reports.iter().map(|signed| &signed.report)
    }
}
