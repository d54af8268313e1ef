//! The certificate with which the exit group serves a batch before a quorum has stored it.
//!
//! It goes only to the bucket store. The batch certificate follows and is published too, so nothing here
//! is logged, forwarded or repeated.

use qmix_crypto::BlsSignature;

use super::Message;
use crate::certificate::BatchStatement;
use crate::committee::CertificateCollector;
use crate::context::Context;
use crate::driver::Action;
use crate::ids::MemberIndex;

/// The publication of one batch.
#[derive(Default)]
pub struct Publication {
    collector: CertificateCollector<BatchStatement>,
    pub is_signed: bool,
    pub is_certified: bool,
}

impl Publication {
    pub fn sign_statement(&mut self, context: &mut Context, statement: BatchStatement) {
        let statement = statement.into_publication();
        let signature = context.signer().sign_bls(&statement);
        context
            .broadcast(Message::PublicationSignature { statement: statement.clone(), signature });
        self.is_signed = true;
        self.handle_signature(context, context.own_index(), statement, signature);
    }

    pub fn handle_signature(
        &mut self,
        context: &mut Context,
        from: MemberIndex,
        statement: BatchStatement,
        signature: BlsSignature,
    ) {
        if !self.is_certified
            && let Some(certificate) =
                self.collector.insert(context.committee(), from, statement, signature)
        {
            self.is_certified = true;
            context.finish_stage(certificate.statement.position.number, "publication");
            context.actions.push(Action::PublishOutput(certificate.into_inner()));
        }
    }
}
