//! A self-verifying snapshot of a group.

use super::Checkpoint;
use crate::certificate::BatchCertificate;
use crate::committee::Verified;
use crate::context::Context;
use crate::ids::BatchNumber;

/// A checkpoint whose ledger and certificates match.
#[derive(derive_more::Deref)]
pub struct VerifiedCheckpoint {
    #[deref]
    checkpoint: Checkpoint,
    certificate: Verified<BatchCertificate>,
}

impl VerifiedCheckpoint {
    pub fn into_parts(self) -> (Checkpoint, Verified<BatchCertificate>) {
        (self.checkpoint, self.certificate)
    }
}

impl Checkpoint {
    pub fn batch(&self) -> BatchNumber {
        self.certificate.statement.position.number
    }

    pub fn verify(self, context: &Context) -> Option<VerifiedCheckpoint> {
        let statement = &self.certificate.statement;
        let is_accepted = || match (context.downstream(), &self.acceptance) {
            (Some(downstream), Some(acceptance)) => {
                acceptance.statement.position == statement.position
                    && downstream.verify_certificate(acceptance).is_some()
            }
            (downstream, acceptance) => downstream.is_none() && acceptance.is_none(),
        };
        let certificate = context.committee().verify_certificate(self.certificate.clone())?;
        let is_valid = self.ledger.compute_digest() == statement.ledger_digest && is_accepted();
        is_valid.then_some(VerifiedCheckpoint { checkpoint: self, certificate })
    }
}
