//! A self-verifying snapshot of a group.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::certificate::{AcceptanceCertificate, BatchCertificate};
use crate::context::Context;
use crate::ids::BatchNumber;
use crate::ledger::Ledger;

/// Proves that the group needs the packets of no batch up to this one.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Checkpoint {
    pub certificate: BatchCertificate,
    /// The next group's acceptance of the batch; `None` at the exit.
    pub acceptance: Option<AcceptanceCertificate>,
    /// The ledger after the batch.
    pub ledger: Ledger,
}

impl Checkpoint {
    pub fn batch(&self) -> BatchNumber {
        self.certificate.statement.position.number
    }

    pub fn verify(&self, context: &Context) -> bool {
        let statement = &self.certificate.statement;
        let is_accepted = || match (context.downstream(), &self.acceptance) {
            (Some(downstream), Some(acceptance)) => {
                acceptance.statement.position == statement.position
                    && downstream.verify_certificate(acceptance)
            }
            (downstream, acceptance) => downstream.is_none() && acceptance.is_none(),
        };
        self.ledger.compute_digest() == statement.ledger_digest
            && context.committee().verify_certificate(&self.certificate)
            && is_accepted()
    }
}
