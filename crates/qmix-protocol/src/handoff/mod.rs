//! Certifies a group's output, hands it to the next group, and retires it once accepted.

mod acceptance;
mod catch_up;
mod certification;
mod checkpoint;
mod decryption;
mod publication;

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};

pub use acceptance::{ACCEPTANCE_WINDOW, Acceptor};
pub use catch_up::CatchUp;
pub use certification::Certifier;
pub use checkpoint::VerifiedCheckpoint;

pub use crate::message::handoff::{Checkpoint, Message};

use crate::certificate::{AcceptanceCertificate, AcceptanceStatement, BatchCertificate};
use crate::driver::{DiskState, RecordError, Table};
use crate::ids::BatchNumber;

/// Key of a record in [`Table::Handoff`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
enum RecordKey {
    Checkpoint,
    BatchCertificate(BatchNumber),
    SignedAcceptance(BatchNumber),
    AcceptanceCertificate(BatchNumber),
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
enum Record {
    Checkpoint(Box<Checkpoint>),
    BatchCertificate(BatchCertificate),
    SignedAcceptance(AcceptanceStatement),
    AcceptanceCertificate(AcceptanceCertificate),
}

impl Record {
    fn store(self, context: &mut crate::context::Context) {
        let key = match &self {
            Self::Checkpoint(_) => RecordKey::Checkpoint,
            Self::BatchCertificate(c) => RecordKey::BatchCertificate(c.statement.position.number),
            Self::SignedAcceptance(s) => RecordKey::SignedAcceptance(s.position.number),
            Self::AcceptanceCertificate(c) => {
                RecordKey::AcceptanceCertificate(c.statement.position.number)
            }
        };
        context.put_record(Table::Handoff, &key, &self);
    }

    fn load_all(disk: &DiskState) -> Result<impl Iterator<Item = Self>, RecordError> {
        disk.decode_table::<RecordKey, Self>(Table::Handoff).map(BTreeMap::into_values)
    }
}
