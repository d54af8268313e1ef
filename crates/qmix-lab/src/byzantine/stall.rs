//! Delays the same batches in every group, in agreement, mixing and handoff at once.
//!
//! The colluders' reports and lanes stay prompt, so each batch has blocks that f honest members must
//! fetch. A report names as many blocks as it can, even if its member has frozen it with fewer.
//! Their heartbeats ask for an early end of the epoch, whose last batch waits longest.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use qmix_protocol::agreement::{self, ViewMessage};
use qmix_protocol::driver::StateMachine;
use qmix_protocol::entry::{self, BlockCertificate};
use qmix_protocol::report::{Report, ReportBody};
use qmix_protocol::transfer::{self, ObjectId};
use qmix_protocol::{BatchNumber, Epoch, Input, Message, Peer, handoff};

use super::adversary::{Adversary, Attack};
use super::forgery::alter_report;
use super::withhold::is_hidden_block;

/// A late message arrives after honest ones have replaced it, and before it is requested again.
const LATE_DELAY: Duration = Duration::from_millis(1500);
/// The timing repeats after this many batches. It is coprime to the length of the leader rotation.
const CYCLE_BATCH_COUNT: u64 = 13;
const MAX_CERTIFICATE_COUNT: usize = 256;

#[derive(Default)]
pub(super) struct Stall {
    /// The recent certificates of the other members' lanes, newest first.
    certificates: VecDeque<BlockCertificate>,
    /// The member's open batch and its epoch, before the latest poll.
    open: (BatchNumber, Epoch),
}

impl Stall {
    fn enlarge_report(&self, report: &mut Report) {
        let ReportBody::Entry(body) = &mut report.body else { return };
        let open_epoch = (self.open.0 == report.batch).then_some(self.open.1);
        let epoch = body.certificates.first().map(|item| item.header.epoch).or(open_epoch);
        let is_valid = |item: &&BlockCertificate| {
            Some(item.header.epoch) == epoch && item.header.after_batch < report.batch
        };
        body.certificates.extend(self.certificates.iter().filter(is_valid).cloned());
        body.certificates.sort_by_key(|item| (item.header.lane, Reverse(item.header.height)));
        body.certificates.dedup_by_key(|item| item.header.lane);
    }
}

/// Returns the batch that `message` takes through a view, a layer or a handoff.
fn get_advanced_batch(message: &Message) -> Option<BatchNumber> {
    match message {
        Message::Agreement(
            agreement::Message::View { batch, .. } | agreement::Message::Value { batch, .. },
        )
        | Message::Transfer(
            transfer::Message::Header { object: ObjectId::Batch(batch, _), .. }
            | transfer::Message::Shard { object: ObjectId::Batch(batch, _), .. },
        ) => Some(*batch),
        Message::Agreement(agreement::Message::Decide { decision, .. }) => {
            Some(decision.commits.statement.batch)
        }
        Message::Attestation(attestation) => Some(attestation.batch),
        Message::Handoff(message) => Some(match &**message {
            handoff::Message::BatchSignature { statement, .. }
            | handoff::Message::PublicationSignature { statement, .. } => statement.position.number,
            handoff::Message::BatchCertificate(item) => item.statement.position.number,
            handoff::Message::Key { batch, .. } => *batch,
            handoff::Message::AcceptanceSignature { statement, .. } => statement.position.number,
            handoff::Message::AcceptanceCertificate(item) => item.statement.position.number,
            _ => return None,
        }),
        _ => None,
    }
}

impl Attack for Stall {
    fn poll(&mut self, adversary: &mut Adversary, member: &mut dyn StateMachine) {
        let status = member.get_status(adversary.now);
        self.open = (status.open_batch, status.epoch);
    }

    fn intercept_input(&mut self, _: &mut Adversary, input: Input) -> Option<Input> {
        if let Input::Message { message: Message::Entry(message), .. } = &input
            && let entry::Message::RequestReceipts { certificate, .. } = message
        {
            self.certificates.truncate(MAX_CERTIFICATE_COUNT - 1);
            self.certificates.push_front(certificate.clone());
        }
        Some(input)
    }

    fn intercept_message(
        &mut self,
        adversary: &mut Adversary,
        to: Peer,
        message: Message,
    ) -> Option<Message> {
        let cycle_index = get_advanced_batch(&message).map(|batch| batch.0 % CYCLE_BATCH_COUNT);
        let is_first_colluder = adversary.colluders.iter().next() == Some(adversary.own_index());
        match (message, cycle_index) {
            (Message::Agreement(agreement::Message::Report(signed)), _) => {
                let enlarge = |report: &mut Report| self.enlarge_report(report);
                let signed = alter_report(adversary.signer(), &signed.report, enlarge);
                Some(agreement::Message::Report(Arc::new(signed)).into())
            }
            (message, _) if adversary.is_colluder(to) => Some(message),
            (Message::Heartbeat(mut heartbeat), _) => {
                heartbeat.state.is_abstaining = true;
                adversary.replace_message(heartbeat)
            }
            (Message::Transfer(transfer::Message::Done { .. }), _) => adversary.drop_message(),
            (message, _) if is_hidden_block(adversary, to, &message) => adversary.drop_message(),
            (message, None | Some(0)) => Some(message),
            // A proposal that reaches too few members for a quorum gets the longer timeout.
            (
                message @ Message::Agreement(
                    agreement::Message::Value { .. }
                    | agreement::Message::View { message: ViewMessage::Propose { .. }, .. },
                ),
                _,
            ) if !adversary.is_victim(to) => Some(message),
            (message, Some(index @ 11..)) if is_first_colluder == (index == 11) => {
                adversary.delay_message(to, message, LATE_DELAY)
            }
            _ => adversary.drop_message(),
        }
    }
}
