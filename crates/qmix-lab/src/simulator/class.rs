//! The message classes by which the adversary selects what to drop, delay or crash on.

use qmix_protocol::agreement::{self, Phase, ViewMessage};
use qmix_protocol::{Message, handoff};

#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::VariantArray)]
pub enum Class {
    Recovery,
    Report,
    Value,
    Propose,
    Prepare,
    Commit,
    ViewEnd,
    ViewChange,
    Decide,
    Status,
    EntryControl,
    EntryData,
    Keys,
    Attestation,
    TransferControl,
    TransferData,
    BatchSignature,
    BatchCertificate,
    PublicationSignature,
    HandoffKey,
    AcceptanceSignature,
    AcceptanceCertificate,
    Checkpoint,
    Heartbeat,
}

impl Class {
    pub fn from_message(message: &Message) -> Self {
        match message {
            Message::Recovery(_) | Message::Resynchronize => Self::Recovery,
            Message::Agreement(message) => Self::from_agreement_message(message),
            Message::Entry(_) | Message::Repair(_) if message.is_bulk() => Self::EntryData,
            Message::Entry(_) | Message::Repair(_) => Self::EntryControl,
            Message::Keys(_) | Message::Opening(_) => Self::Keys,
            Message::Attestation(_) => Self::Attestation,
            Message::Transfer(_) if message.is_bulk() => Self::TransferData,
            Message::Transfer(_) => Self::TransferControl,
            Message::Heartbeat(_) | Message::Probe(_) | Message::Status(_) => Self::Heartbeat,
            Message::Handoff(message) => match **message {
                handoff::Message::BatchSignature { .. } => Self::BatchSignature,
                handoff::Message::BatchCertificate { .. } => Self::BatchCertificate,
                handoff::Message::PublicationSignature { .. } => Self::PublicationSignature,
                handoff::Message::Key { .. } => Self::HandoffKey,
                handoff::Message::AcceptanceSignature { .. } => Self::AcceptanceSignature,
                handoff::Message::AcceptanceCertificate(_)
                | handoff::Message::ReturnedAcceptance(_) => Self::AcceptanceCertificate,
                _ => Self::Checkpoint,
            },
        }
    }

    fn from_agreement_message(message: &agreement::Message) -> Self {
        match message {
            agreement::Message::Report(_) => Self::Report,
            agreement::Message::Value { .. } => Self::Value,
            agreement::Message::Decide { .. } => Self::Decide,
            agreement::Message::Status { .. } => Self::Status,
            agreement::Message::View { message, .. } => match message {
                ViewMessage::Propose { .. } => Self::Propose,
                ViewMessage::Vote { phase: Phase::Prepare, .. } => Self::Prepare,
                ViewMessage::Vote { phase: Phase::Commit, .. } => Self::Commit,
                ViewMessage::ViewChange { .. } | ViewMessage::NewView { .. } => Self::ViewChange,
                _ => Self::ViewEnd,
            },
        }
    }
}
