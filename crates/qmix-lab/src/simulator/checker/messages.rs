//! Checks each message that an honest member sends.

use std::collections::BTreeMap;

use anyhow::{Context as _, Result, ensure};
use borsh::BorshSerialize;
use qmix_crypto::{Digest, hash_value};
use qmix_protocol::agreement::{self, Phase, ViewMessage};
use qmix_protocol::blob::{Blob, BlobId};
use qmix_protocol::message::{MAX_BULK_MESSAGE_BYTES, MAX_CONTROL_MESSAGE_BYTES};
use qmix_protocol::transfer::ObjectId;
use qmix_protocol::{BatchNumber, MemberIndex, Message, Peer, entry, handoff, recovery};

use super::{BlockPosition, Checker};
use crate::simulator::node::Node;
use crate::simulator::world::format_peer;

/// Something for which only one content may ever be sent. Integers after a batch are views.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize)]
pub enum Slot {
    Report(BatchNumber),
    Proposal(BatchNumber, u64),
    Vote {
        batch: BatchNumber,
        view: u64,
        instance: MemberIndex,
        is_commit: bool,
    },
    ViewChange(BatchNumber, u64),
    Block(BlockPosition),
    BlockAcknowledgement(BlockPosition),
    Decision(BatchNumber),
    Header(ObjectId),
    /// The digest of the packets after the last layer.
    Output(BatchNumber),
    BatchStatement(BatchNumber),
    Publication(BatchNumber),
    HandoffKey(BatchNumber),
    Acceptance(BatchNumber),
}

/// Returns whether the slot was empty, or an error if it holds other content.
fn fill_slot<Owner: Ord>(
    slots: &mut BTreeMap<(Owner, Slot), Digest>,
    owner: Owner,
    slot: Slot,
    content: &impl BorshSerialize,
) -> Result<bool> {
    let digest = hash_value("qmix/simulator-slot", content);
    let previous = slots.insert((owner, slot), digest);
    ensure!(previous.is_none_or(|previous| previous == digest), "two contents for {slot:?}");
    Ok(previous.is_none())
}

fn has_digest(blob: Option<&Blob>, digest: Digest) -> bool {
    blob.is_some_and(|blob| blob.compute_digest() == digest)
}

impl Checker {
    /// Sees each message when it leaves `node`.
    pub fn observe_message(&mut self, node: &Node, to: Peer, message: &Message) -> Result<()> {
        if !node.is_honest() {
            return Ok(());
        }
        self.check_message(node, to, message).with_context(|| {
            format!("message from {} to {}", format_peer(node.peer), format_peer(to))
        })
    }

    fn check_message(&mut self, node: &Node, to: Peer, message: &Message) -> Result<()> {
        let is_linked = to != node.peer && to.group.0.abs_diff(node.peer.group.0) <= 1;
        ensure!(is_linked, "the members have no link");
        let length = borsh::object_length(message)?;
        let limit =
            if message.is_bulk() { MAX_BULK_MESSAGE_BYTES } else { MAX_CONTROL_MESSAGE_BYTES };
        ensure!(length <= limit, "length {length} exceeds {limit}");
        match message {
            Message::Agreement(message) => self.check_agreement_message(node, message)?,
            Message::Entry(message) => self.check_entry_message(node, to.member, message)?,
            Message::Handoff(message) => self.check_handoff_message(node, to, message)?,
            Message::Transfer(message) => self.check_transfer_message(node, to, message)?,
            Message::Attestation(attestation) => {
                self.fill_group_slot(
                    node,
                    Slot::Output(attestation.batch),
                    &attestation.summary.digest,
                )?;
            }
            Message::Recovery(recovery::Message::Watermark(signed)) => {
                self.rollbacks.observe_sent_watermark(node.peer, signed.watermark.log_index);
            }
            Message::Heartbeat(heartbeat) => ensure!(
                !heartbeat.state.is_abstaining || self.rollbacks.is_rolled_back(node.peer),
                "the sender abstains although its disk is intact"
            ),
            _ => {}
        }
        Ok(())
    }

    /// Returns whether the member had not filled `slot` before.
    fn fill_member_slot(
        &mut self,
        node: &Node,
        slot: Slot,
        content: &impl BorshSerialize,
    ) -> Result<bool> {
        if self.rollbacks.is_undetected(node.peer) {
            return Ok(false);
        }
        fill_slot(&mut self.member_slots, node.peer, slot, content)
            .context("the sender equivocates")
    }

    pub(super) fn fill_group_slot(
        &mut self,
        node: &Node,
        slot: Slot,
        content: &impl BorshSerialize,
    ) -> Result<()> {
        let result = fill_slot(&mut self.group_slots, node.peer.group, slot, content);
        result.map(drop).context("honest members disagree")
    }

    fn check_agreement_message(&mut self, node: &Node, message: &agreement::Message) -> Result<()> {
        match *message {
            agreement::Message::Report(ref signed) => {
                self.fill_member_slot(node, Slot::Report(signed.report.batch), &signed.signature)?;
            }
            agreement::Message::Decide { ref decision, .. } => {
                let statement = decision.commits.statement;
                self.fill_group_slot(node, Slot::Decision(statement.batch), &statement.digest)?;
            }
            agreement::Message::View { batch, view, ref message } => match *message {
                ViewMessage::Propose { digest, .. } => {
                    self.fill_member_slot(node, Slot::Proposal(batch, view), &digest)?;
                }
                ViewMessage::Vote { phase, instance, digest, .. } => {
                    let slot =
                        Slot::Vote { batch, view, instance, is_commit: phase == Phase::Commit };
                    self.fill_member_slot(node, slot, &digest)?;
                }
                ViewMessage::ViewChange { signature, .. } => {
                    self.view_messages.observe_sent_view_change(node.peer, batch, view);
                    self.fill_member_slot(node, Slot::ViewChange(batch, view), &signature)?;
                }
                _ => {}
            },
            _ => {}
        }
        Ok(())
    }

    fn check_entry_message(
        &mut self,
        node: &Node,
        to: MemberIndex,
        message: &entry::Message,
    ) -> Result<()> {
        match *message {
            entry::Message::Block(entry::Block { ref header, .. }) => {
                let slot = Slot::Block((header.epoch, header.lane, header.height));
                self.fill_member_slot(node, slot, header)?;
            }
            entry::Message::AcknowledgeBlock { epoch, height, signature } => {
                let position = (epoch, to, height);
                if self.fill_member_slot(node, Slot::BlockAcknowledgement(position), &signature)? {
                    let is_at_position = |id: BlobId| matches!(id, BlobId::Block { epoch, lane, height, .. } if (epoch, lane, height) == position);
                    let blobs = node.disk.blobs.iter().filter(|(id, _)| is_at_position(**id));
                    let blocks = blobs.filter_map(|(_, blob)| entry::Block::from_blob(blob));
                    let total_count = blocks.map(|block| block.header.total_packet_count).min();
                    let total_count = total_count.with_context(|| {
                        format!("block {position:?} is acknowledged but not on disk")
                    })?;
                    let max_count = self.total_packet_counts.entry(position).or_default();
                    *max_count = total_count.max(*max_count);
                    let decided_count = match self.decided_heights.get(&(epoch, to)) {
                        None | Some(0) => 0,
                        // The count is unknown only if more than f members have been faulty.
                        Some(&height) => *self
                            .total_packet_counts
                            .get(&(epoch, to, height))
                            .unwrap_or(&total_count),
                    };
                    let backlog = total_count.saturating_sub(decided_count);
                    let cap = self.parameters.max_lane_backlog;
                    ensure!(
                        backlog <= cap.into(),
                        "{backlog} packets exceed max_lane_backlog {cap}"
                    );
                }
            }
            _ => {}
        }
        Ok(())
    }

    fn check_handoff_message(
        &mut self,
        node: &Node,
        to: Peer,
        message: &handoff::Message,
    ) -> Result<()> {
        let disk = &node.disk;
        match message {
            handoff::Message::BatchSignature { statement, .. } => {
                let batch = statement.position.number;
                self.fill_group_slot(node, Slot::BatchStatement(batch), statement)?;
                self.fill_group_slot(node, Slot::Output(batch), &statement.output_digest)?;
                let publication = statement.clone().into_publication();
                self.fill_group_slot(node, Slot::Publication(batch), &publication)?;
                let are_hashes_stored =
                    has_digest(disk.blobs.get(&BlobId::Hashes { batch }), statement.hashes_digest);
                let is_output_stored = statement.bucket_root.is_none()
                    || has_digest(disk.outputs.get(&batch), statement.output_digest);
                ensure!(are_hashes_stored, "batch {batch} is signed before its hashes are on disk");
                ensure!(is_output_stored, "batch {batch} is signed before its output is on disk");
            }
            handoff::Message::PublicationSignature { statement, .. } => {
                let (batch, Peer { group, member }) = (statement.position.number, node.peer);
                let is_exit = group.next().index() == self.committees.len();
                ensure!(is_exit && statement.is_publication(), "{statement:?} is no publication");
                self.fill_group_slot(node, Slot::Publication(batch), statement)?;
                ensure!(
                    !self.committees[group.index()].get_last_holders().contains(member)
                        || has_digest(disk.outputs.get(&batch), statement.output_digest),
                    "a holder publishes batch {batch} before its output is on disk"
                );
            }
            handoff::Message::BatchCertificate(certificate) => {
                let statement = &certificate.statement;
                self.fill_group_slot(
                    node,
                    Slot::BatchStatement(statement.position.number),
                    statement,
                )?;
            }
            handoff::Message::Key { batch, key } => {
                let is_certified = self.certified_outputs.contains_key(&(node.peer.group, *batch));
                ensure!(is_certified, "the key of batch {batch} leaves without a certificate");
                ensure!(to.group == node.peer.group.next(), "a key is not for the next group");
                self.fill_group_slot(node, Slot::HandoffKey(*batch), key)?;
            }
            handoff::Message::AcceptanceSignature { statement, .. } => {
                let batch = statement.position.number;
                self.fill_group_slot(node, Slot::Acceptance(batch), statement)?;
                let upstream = node.peer.group.previous().context("the entry group accepts")?;
                let certified = self.certified_outputs.get(&(upstream, batch));
                ensure!(
                    certified == Some(&statement.digest),
                    "accepted batch {batch} is not certified"
                );
                let is_stored =
                    has_digest(disk.blobs.get(&BlobId::Input { batch }), statement.digest);
                ensure!(is_stored, "batch {batch} is accepted before it is on disk");
                self.ciphertexts.check_plaintext(batch, &disk.blobs[&BlobId::Input { batch }])?;
            }
            _ => {}
        }
        Ok(())
    }
}
