//! The records of the entry table.

use borsh::{BorshDeserialize, BorshSerialize};
use qmix_crypto::Digest;

use super::lanes::{BlockCertificate, LaneTip};
use crate::context::Context;
use crate::driver::Table;
use crate::ids::{BatchNumber, Epoch, MemberIndex};
use crate::ledger::cover::CoverSlot;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(super) enum Key {
    Lane(Epoch, MemberIndex),
    Sealed(Epoch),
    Cover(CoverSlot),
    ActiveVersion,
    Frozen(BatchNumber),
    Retention,
    DrainedBatch,
    EpochAge,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(super) enum Record {
    /// The highest block that the member acknowledged, and the certificate that it must report.
    Lane { acknowledged: LaneTip, certificate: Option<BlockCertificate> },
    /// The member signed its report for the epoch's last batch.
    Sealed,
    /// Written before release 0.3, and deleted at the start.
    Cover { digest: Digest, key: Option<[u8; 32]> },
    /// The member is in service, and this directory version listed its cascade as active.
    ActiveVersion(u64),
    /// The member's reports up to this batch name these certificates.
    Frozen(Vec<BlockCertificate>),
    /// The open epoch at regular times, oldest first.
    Retention(Vec<Epoch>),
    /// See [`crate::api::MemberStatus::drained_batch`].
    DrainedBatch(BatchNumber),
    /// The member has run for at least `seconds` in `epoch`.
    EpochAge { epoch: Epoch, seconds: u64 },
}

impl Key {
    pub fn put(self, context: &mut Context, record: &Record) {
        context.put_record(Table::Entry, &self, record);
    }

    pub fn delete(self, context: &mut Context) {
        context.delete_record(Table::Entry, &self);
    }
}
