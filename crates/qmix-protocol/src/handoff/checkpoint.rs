//! A self-verifying snapshot of a group.

use super::Checkpoint;
use crate::certificate::{AcceptanceCertificate, BatchCertificate};
use crate::committee::Verified;
use crate::context::Context;
use crate::ids::BatchNumber;
use crate::ledger::Ledger;

/// A checkpoint whose ledger and certificates match.
#[derive(derive_more::Deref)]
pub struct VerifiedCheckpoint {
    #[deref]
    checkpoint: Checkpoint,
    certificate: Verified<BatchCertificate>,
}

impl VerifiedCheckpoint {
    /// `certificate` must be of this group, and `acceptance` of the next. Returns `None` unless they
    /// prove that the batch of `ledger` has left the group.
    pub fn new(
        context: &Context,
        certificate: &Verified<BatchCertificate>,
        acceptance: Option<&Verified<AcceptanceCertificate>>,
        ledger: &Ledger,
    ) -> Option<Self> {
        let statement = &certificate.statement;
        let is_accepted = acceptance.map(|item| item.statement.position)
            == context.downstream().map(|_| statement.position);
        (is_accepted && ledger.compute_digest() == statement.ledger_digest).then(|| Self {
            checkpoint: Checkpoint {
                certificate: certificate.clone().into_inner(),
                acceptance: acceptance.cloned().map(Verified::into_inner),
                ledger: ledger.clone(),
            },
            certificate: certificate.clone(),
        })
    }

    pub fn into_parts(self) -> (Checkpoint, Verified<BatchCertificate>) {
        (self.checkpoint, self.certificate)
    }
}

impl Checkpoint {
    pub fn batch(&self) -> BatchNumber {
        self.certificate.statement.position.number
    }

    pub fn verify(self, context: &Context) -> Option<VerifiedCheckpoint> {
        let certificate = context.committee().verify_certificate(self.certificate)?;
        let acceptance = match self.acceptance {
            Some(acceptance) => Some(context.downstream()?.verify_certificate(acceptance)?),
            None => None,
        };
        VerifiedCheckpoint::new(context, &certificate, acceptance.as_ref(), &self.ledger)
    }
}
