//! Votes to end every leader view at once, and names all honest members as suspects.

use std::collections::BTreeMap;
use std::sync::Arc;

use qmix_protocol::agreement::{self, TimeoutStatement, ViewMessage};
use qmix_protocol::{BatchNumber, Message, Peer};

use super::adversary::{Adversary, Attack};
use super::forgery::alter_report;

#[derive(Default)]
pub(super) struct FalseTimeout {
    /// The last view for which each peer got a timeout.
    last_views: BTreeMap<Peer, (BatchNumber, u64)>,
}

impl Attack for FalseTimeout {
    fn intercept_message(
        &mut self,
        adversary: &mut Adversary,
        to: Peer,
        message: Message,
    ) -> Option<Message> {
        let Message::Agreement(message) = message else { return Some(message) };
        let (batch, view) = match &message {
            agreement::Message::Report(signed) => (signed.report.batch, 0),
            agreement::Message::View { batch, view, .. }
            | agreement::Message::Value { batch, view, .. } => (*batch, *view),
            _ => return Some(message.into()),
        };
        let is_leader_view = view <= adversary.signer().committee.fault_count() as u64;
        if is_leader_view && self.last_views.insert(to, (batch, view)) != Some((batch, view)) {
            let signature = adversary.signer().sign(&TimeoutStatement { batch, view });
            let message = ViewMessage::Timeout(signature);
            adversary.send_message(to, agreement::Message::View { batch, view, message });
        }
        let agreement::Message::Report(signed) = message else { return Some(message.into()) };
        let suspects = adversary.get_honest_members();
        let signed =
            alter_report(adversary.signer(), &signed.report, |item| item.suspects = suspects);
        adversary.replace_message(agreement::Message::Report(Arc::new(signed)))
    }
}
