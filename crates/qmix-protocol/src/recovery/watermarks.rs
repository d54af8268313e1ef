//! The watermarks of a running member and of its peers.

use std::collections::BTreeMap;
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use super::{Message, SignedWatermark, Watermark};
use crate::agreement::CommitProof;
use crate::context::Context;
use crate::driver::{Action, DiskState, RecordError, Table};
use crate::ids::{BatchNumber, MemberIndex};

/// The first watermark after a start advances the log index by this much, past any watermark that a
/// Byzantine peer withheld and could otherwise present at a later start.
pub(super) const LOG_INDEX_GAP: u64 = 1 << 36;
/// Takes 2^26 starts to reach, and leaves room for every later increment.
const MAX_LOG_INDEX: u64 = 1 << 63;

/// The only record of the recovery table.
#[derive(Debug, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Record {
    pub log_index: u64,
    pub first_voting_batch: BatchNumber,
    /// They are not verified here: each goes back only to its signer, which verifies it.
    peer_watermarks: BTreeMap<MemberIndex, SignedWatermark>,
}

#[derive(Debug)]
pub struct Watermarks {
    pub(super) record: Record,
    latest_own: Option<SignedWatermark>,
    /// `record` has been written since the start.
    is_stored: bool,
}

impl Watermarks {
    pub(super) fn read(disk: &DiskState) -> Result<Self, RecordError> {
        let record = disk.decode_table::<(), Record>(Table::Recovery)?.remove(&());
        let record = record.unwrap_or_default();
        if record.log_index > MAX_LOG_INDEX {
            let message = format!("log_index {} exceeds {MAX_LOG_INDEX}", record.log_index);
            return Err(RecordError { table: Table::Recovery, source: io::Error::other(message) });
        }
        Ok(Self { record, latest_own: None, is_stored: false })
    }

    /// `latest_proof` is the agreement's proof of the highest batch.
    pub fn handle_message(
        &mut self,
        context: &mut Context,
        from: MemberIndex,
        message: Message,
        latest_proof: Option<&CommitProof>,
    ) {
        if !context.other_members().contains(from) {
            return;
        }
        match message {
            Message::Watermark(signed) => {
                let highest = self.record.peer_watermarks.entry(from).or_insert(signed);
                if signed.watermark.log_index > highest.watermark.log_index {
                    *highest = signed;
                }
            }
            Message::Recover { nonce } => {
                let watermark = self.record.peer_watermarks.get(&from).copied();
                let latest_proof = latest_proof.cloned();
                context.send_to_member(from, Message::Reply { nonce, watermark, latest_proof });
            }
            Message::Reply { .. } => {}
        }
    }

    /// Resends the latest watermark. Call it before other modules resend signed messages.
    pub fn handle_connected(&mut self, context: &mut Context, member: MemberIndex) {
        if let Some(signed) = self.latest_own {
            context.send_to_member(member, Message::Watermark(signed));
        }
    }

    /// If the queued actions write to the disk, increments the log index in the same atomic write,
    /// and sends the new watermark ahead of every message that waits for that write. The first
    /// call always writes, so that the result of the recovery check is durable before any send.
    ///
    /// Before `first_voting_batch` the member signs nothing that could conflict, and sends no
    /// watermark. Its previous disk thus stays current, and may return.
    pub fn stamp_actions(&mut self, context: &mut Context, open_batch: BatchNumber) {
        let is_write = |action: &Action| {
            matches!(
                action,
                Action::PutRecord { .. } | Action::DeleteRecord(_) | Action::WriteSecrets(_)
            )
        };
        let first_write_index = match std::mem::replace(&mut self.is_stored, true) {
            true => context.actions.iter().position(is_write),
            false => Some(0),
        };
        let Some(first_write_index) = first_write_index else { return };
        let later_actions = context.actions.split_off(first_write_index);
        if open_batch >= self.record.first_voting_batch {
            self.record.log_index += if self.latest_own.is_some() { 1 } else { LOG_INDEX_GAP };
            let watermark = Watermark { open_batch, log_index: self.record.log_index };
            let signature = context.signer().sign(&watermark);
            self.latest_own = Some(SignedWatermark { watermark, signature });
        }
        context.put_record(Table::Recovery, &(), &self.record);
        if let Some(signed) = self.latest_own {
            context.broadcast(Message::Watermark(signed));
        }
        context.actions.extend(later_actions);
    }
}
