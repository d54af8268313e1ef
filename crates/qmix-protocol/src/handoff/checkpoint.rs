//! A self-verifying snapshot of a group.

use super::Checkpoint;
use crate::context::Context;
use crate::ids::BatchNumber;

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
