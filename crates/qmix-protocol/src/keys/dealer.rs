//! Certification of dealings for the generation that is not decided yet.

use std::collections::BTreeMap;

use qmix_crypto::BlsSignature;

use super::Message;
use super::secrets::SecretsFile;
use crate::committee::{Certificate, CertificateCollector, Verified};
use crate::context::Context;
use crate::ids::{MemberIndex, MemberSet};
use crate::ledger::dealing::{Dealing, DealingStatement};

/// A dealer that lost its disk deals again, and its earlier dealings may still be decided.
const MAX_DEALINGS_PER_DEALER: usize = 4;

#[derive(Debug, Default)]
pub(super) struct Dealer {
    pub generation: u64,
    /// The certificate of this member's dealing.
    pub certificate: Option<Certificate<DealingStatement>>,
    own_statement: Option<DealingStatement>,
    collector: CertificateCollector<DealingStatement>,
    confirmed_by: MemberSet,
    sent_to: MemberSet,
    /// This member's confirmations of the others' dealings, and whether each is due to be sent.
    confirmations: BTreeMap<DealingStatement, (BlsSignature, bool)>,
}

impl Dealer {
    pub fn new(generation: u64) -> Self {
        Self { generation, ..Self::default() }
    }

    /// Creates this member's dealing, or resumes the stored one.
    pub fn start_dealing(&mut self, context: &mut Context, secrets: &mut SecretsFile) {
        if self.own_statement.is_some() {
            return;
        }
        let stored = secrets.iter_statements(self.generation, context.own_index()).next();
        let statement = stored.unwrap_or_else(|| {
            secrets.insert_dealing(Dealing::generate(
                &context.config.signer.committee,
                context.own_index(),
                self.generation,
                &mut context.rng,
            ))
        });
        self.own_statement = Some(statement);
        let signature = context.signer().sign_bls(&statement);
        self.handle_confirmation(context, context.own_index(), statement, signature);
    }

    pub fn handle_dealing(
        &mut self,
        context: &Context,
        secrets: &mut SecretsFile,
        from: MemberIndex,
        dealing: &Dealing,
    ) {
        let (committee, own_index) = (context.committee(), context.own_index());
        let part = dealing.extract_part(committee, own_index);
        if (part.generation, part.dealer) != (self.generation, from)
            || !part.is_consistent(committee)
            || !part.is_complete_for(committee, own_index)
        {
            return;
        }
        let statement = part.compute_statement();
        let stored = secrets.iter_statements(self.generation, from);
        if stored.filter(|&other| other != statement).count() < MAX_DEALINGS_PER_DEALER {
            secrets.insert_dealing(part);
            let sign = || (context.signer().sign_bls(&statement), true);
            self.confirmations.entry(statement).or_insert_with(sign).1 = true;
        }
    }

    pub fn handle_confirmation(
        &mut self,
        context: &Context,
        from: MemberIndex,
        statement: DealingStatement,
        signature: BlsSignature,
    ) {
        if self.certificate.is_none() && self.own_statement == Some(statement) {
            self.confirmed_by.insert(from);
            self.certificate = self
                .collector
                .insert(context.committee(), from, statement, signature)
                .map(Verified::into_inner);
        }
    }

    pub fn is_awaiting_confirmations(&self) -> bool {
        self.own_statement.is_some() && self.certificate.is_none()
    }

    /// Sends what is due. `secrets` must have been flushed, since a confirmation promises storage.
    pub fn send_messages(&mut self, context: &mut Context, secrets: &SecretsFile, is_retry: bool) {
        for (&statement, (signature, is_due)) in &mut self.confirmations {
            if std::mem::take(is_due) {
                let signature = *signature;
                context.send_to_member(
                    statement.dealer,
                    Message::Confirmation { statement, signature },
                );
            }
        }
        if is_retry && self.certificate.is_none() {
            self.sent_to = self.confirmed_by;
        }
        let Some(dealing) =
            self.own_statement.and_then(|statement| secrets.get_dealing(&statement))
        else {
            return;
        };
        for member in context.other_members().difference(self.sent_to).iter() {
            let part = dealing.extract_part(context.committee(), member);
            context.send_to_member(member, Message::Dealing(Box::new(part)));
            self.sent_to.insert(member);
        }
    }

    pub fn handle_connected(&mut self, member: MemberIndex) {
        self.sent_to.remove(member);
    }
}
