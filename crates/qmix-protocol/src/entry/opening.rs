//! Certifies that an epoch takes packets, so that one gateway can prove it to a source.
//!
//! The proof is a receipt certificate for height 0, which no block has. A member signs it only
//! for an epoch whose blocks it acknowledges, so a standby cascade has no proof.

use std::collections::BTreeMap;

use qmix_crypto::Digest;

use crate::api::ReceiptStatement;
use crate::committee::{Certificate, CertificateCollector};
use crate::context::Context;
use crate::ids::{Epoch, MemberIndex, MemberSet};
pub use crate::message::entry::OpeningSignature;

#[derive(Debug, Default)]
pub struct EpochOpening {
    own: Option<OpeningSignature>,
    /// Members that got `own` in reply to theirs, since they may have dropped it as premature.
    answered: MemberSet,
    collectors: BTreeMap<Epoch, CertificateCollector<ReceiptStatement>>,
    /// The proofs for the newest signed epoch and its neighbors.
    pub proofs: BTreeMap<Epoch, Certificate<ReceiptStatement>>,
}

fn build_statement(epoch: Epoch) -> ReceiptStatement {
    ReceiptStatement { epoch, lane: MemberIndex(0), height: 0, root: Digest::default() }
}

impl EpochOpening {
    /// Signs for `epoch`, unless the member has signed for it or for a later one.
    pub fn poll(&mut self, context: &mut Context, epoch: Epoch) {
        if self.own.is_some_and(|own| own.epoch >= epoch) {
            return;
        }
        let signature = context.signer().sign_bls(&build_statement(epoch));
        let own = OpeningSignature { epoch, signature };
        self.own = Some(own);
        self.answered = MemberSet::of(context.own_index());
        self.collectors.retain(|&other, _| other >= epoch);
        self.proofs.retain(|&other, _| other.next() >= epoch);
        context.broadcast(own);
        self.handle_signature(context, context.own_index(), own);
    }

    pub fn handle_signature(
        &mut self,
        context: &mut Context,
        from: MemberIndex,
        signed: OpeningSignature,
    ) {
        let OpeningSignature { epoch, signature } = signed;
        let Some(own) = self.own.filter(|own| (own.epoch..=own.epoch.next()).contains(&epoch))
        else {
            return;
        };
        if epoch == own.epoch && !self.answered.contains(from) {
            self.answered.insert(from);
            context.send_to_member(from, own);
        }
        if !self.proofs.contains_key(&epoch) {
            let collector = self.collectors.entry(epoch).or_default();
            let proof =
                collector.insert(context.committee(), from, build_statement(epoch), signature);
            self.proofs.extend(proof.map(|proof| (epoch, proof.into_inner())));
        }
    }

    pub fn handle_connected(&self, context: &mut Context, member: MemberIndex) {
        if let Some(own) = self.own {
            context.send_to_member(member, own);
        }
    }
}
