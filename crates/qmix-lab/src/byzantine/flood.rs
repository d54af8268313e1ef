//! Fills the member's lane with valid packets, past its own admission control, and fills its peers'
//! links and queues with requests and junk. It acknowledges nothing, so that they send everything,
//! and claims to have closed the honest lanes.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::time::Duration;

use qmix_crypto::Signature;
use qmix_protocol::api::MemberStatus;
use qmix_protocol::committee::SignatureSet;
use qmix_protocol::context::MemberConfig;
use qmix_protocol::driver::StateMachine;
use qmix_protocol::entry::{
    self, Block, BlockCertificate, BlockHeader, LaneTip, MAX_BLOCK_PACKET_COUNT,
};
use qmix_protocol::repair::{self, CopyId, CopyRequest};
use qmix_protocol::transfer::{self, ObjectId, Part};
use qmix_protocol::{
    BatchNumber, Epoch, GroupIndex, Input, MemberIndex, Message, Peer, Time, agreement, handoff,
};
use rand::Rng;
use rand::seq::IteratorRandom;

use super::adversary::{Adversary, Attack};
use super::forgery::{build_packet_tree, sign_random_packet};
use super::junk::Junk;

const INTERVAL: Duration = Duration::from_millis(10);
/// The number of blocks that wait for acknowledgements at once.
const MAX_UNCERTIFIED_BLOCK_COUNT: usize = 24;
/// The number of batches after the open one that the member claims to have frozen.
const FALSE_FROZEN_BATCH_COUNT: u64 = 8;

/// The member's lane in one epoch, which the attack has taken over from the real member.
#[derive(Default)]
struct FloodedLane {
    head: LaneTip,
    uncertified: BTreeMap<u64, (Block, SignatureSet)>,
}

#[derive(Default)]
pub(super) struct Flood {
    lanes: BTreeMap<Epoch, FloodedLane>,
    /// Blocks that the peers hold and that the attack has not requested yet.
    known_blocks: Vec<ObjectId>,
    junk: Junk,
    next_time: Time,
}

impl Flood {
    fn handle_acknowledgement(
        &mut self,
        adversary: &mut Adversary,
        from: MemberIndex,
        (epoch, height): (Epoch, u64),
        signature: Signature,
    ) {
        let Some(lane) = self.lanes.get_mut(&epoch) else { return };
        let Some((block, signatures)) = lane.uncertified.get_mut(&height) else { return };
        signatures.0.insert(from, signature);
        if signatures.0.len() >= adversary.signer().committee.quorum_size() {
            let certificate =
                BlockCertificate { header: block.header, signatures: signatures.clone() };
            lane.uncertified = lane.uncertified.split_off(&(height + 1));
            let message = entry::Message::RequestReceipts { certificate, ancestors: Vec::new() };
            for peer in adversary.list_group_peers() {
                adversary.send_message(peer, message.clone());
            }
        }
    }

    /// Valid packets pass every layer of every group, so they cost the most.
    fn extend_lane(&mut self, adversary: &mut Adversary, member: &dyn StateMachine) {
        let status = member.get_status(adversary.now);
        let Some(epoch) = status.submission_epoch else { return };
        let Some(lane) = self.lanes.get_mut(&epoch) else { return };
        if lane.uncertified.len() >= MAX_UNCERTIFIED_BLOCK_COUNT {
            return;
        }
        let Adversary { config: MemberConfig { signer, parameters, .. }, rng, .. } = adversary;
        // With default parameters this is a full block, and it shrinks with scaled-down ones.
        let packet_count = (parameters.min_batch_size as usize * 35).div_ceil(100);
        let size = signer.committee.packet_size;
        let packets: Vec<u8> = (0..packet_count.min(size.scale_count(MAX_BLOCK_PACKET_COUNT)))
            .flat_map(|_| sign_random_packet(rng, &signer.committee, epoch))
            .collect();
        let tree = build_packet_tree(&packets, size.posted_length());
        let block = Block::new(epoch, signer.index, lane.head, &tree, packets.into());
        let signatures = SignatureSet([(signer.index, signer.sign(&block.header))].into());
        lane.head = block.header.to_tip();
        lane.uncertified.insert(lane.head.height, (block.clone(), signatures));
        for peer in adversary.list_group_peers() {
            adversary.send_message(peer, entry::Message::Block(block.clone()));
        }
    }

    /// Sends every kind of request that makes a peer work or answer.
    fn send_requests(&mut self, adversary: &mut Adversary, retired_batch: BatchNumber) {
        let committee = adversary.signer().committee.clone();
        let mut peers = adversary.list_linked_peers();
        peers.retain(|&peer| !adversary.is_colluder(peer));
        let batch =
            BatchNumber((retired_batch.0 + 4).saturating_sub(adversary.rng.random_range(0..8)));
        let step = committee.iter_joins(adversary.own_index()).choose(&mut adversary.rng);
        let slice = adversary.rng.random_range(0..committee.layout.max_slice_count());
        let parts = [Part::Hashes, Part::Input, Part::Output, Part::Handoff].into_iter();
        let parts = parts.chain(step.map(|step| Part::Step { step: step as u8, slice }));
        let objects =
            parts.map(|part| ObjectId::Batch(batch, part)).chain(self.known_blocks.drain(..));
        let requests: Vec<Message> = objects
            .map(|object| transfer::Message::Request { object, received: Vec::new() }.into())
            .collect();
        for peer in peers {
            let (open_batch, needs_reply, latest_proof) = (BatchNumber(0), true, None);
            let others: [Message; 4] = [
                Message::Resynchronize,
                agreement::Message::Status { open_batch, needs_reply, latest_proof }.into(),
                handoff::Message::CheckpointRequest.into(),
                handoff::Message::CertificateRequest((0..64).map(BatchNumber).collect()).into(),
            ];
            requests
                .iter()
                .cloned()
                .chain(others)
                .for_each(|item| adversary.send_message(peer, item));
        }
    }

    /// Requests a part of a past epoch's archive, and claims to have frozen reports far ahead.
    fn send_entry_messages(adversary: &mut Adversary, status: &MemberStatus) {
        let epoch = Epoch(status.epoch.0.saturating_sub(adversary.rng.random_range(1..=2)));
        let (id, request) = (CopyId::Archive(epoch), CopyRequest::Chunk { index: 0 });
        let frozen_batch = BatchNumber(status.open_batch.0 + FALSE_FROZEN_BATCH_COUNT);
        for peer in adversary.list_group_peers() {
            adversary.send_message(peer, repair::Message::Request { id, request });
            adversary.send_message(peer, entry::Message::Frozen(frozen_batch));
        }
    }
}

fn is_acknowledgement(message: &Message) -> bool {
    matches!(
        message,
        Message::Entry(
            entry::Message::AcknowledgeBlock { .. } | entry::Message::ReceiptShare { .. }
        ) | Message::Transfer(transfer::Message::Done { .. })
    )
}

impl Attack for Flood {
    fn intercept_input(&mut self, adversary: &mut Adversary, input: Input) -> Option<Input> {
        if let Input::Message { from, message: Message::Entry(message) } = &input {
            match *message {
                entry::Message::AcknowledgeBlock { epoch, height, signature } => {
                    self.handle_acknowledgement(adversary, from.member, (epoch, height), signature);
                }
                entry::Message::Block(ref block) => {
                    let BlockHeader { epoch, lane, height, .. } = block.header;
                    self.known_blocks.push(ObjectId::Block { epoch, lane, height });
                }
                _ => {}
            }
        }
        // Junk overflows the member's send queues, which loses the blocks in them.
        if let Input::Connected(peer) = input
            && peer.group == adversary.own_group()
        {
            let lane = self.lanes.values().last();
            for (block, signatures) in lane.iter().flat_map(|lane| lane.uncertified.values()) {
                if !signatures.0.contains_key(&peer.member) {
                    adversary.send_message(peer, entry::Message::Block(block.clone()));
                }
            }
        }
        Some(input)
    }

    /// The real member's first block becomes the parent of the flood, and its later ones are lost.
    fn intercept_message(
        &mut self,
        adversary: &mut Adversary,
        to: Peer,
        message: Message,
    ) -> Option<Message> {
        if is_acknowledgement(&message) && !adversary.is_colluder(to) {
            return adversary.drop_message();
        }
        if let Message::Heartbeat(mut heartbeat) = message {
            // The real member closes the lane that the attack has taken over, which would end the flood.
            heartbeat.state.closed_lanes.1 = adversary.get_honest_members();
            return Some(heartbeat.into());
        }
        let Message::Entry(entry::Message::Block(block)) = &message else { return Some(message) };
        if let Entry::Vacant(slot) = self.lanes.entry(block.header.epoch) {
            slot.insert(FloodedLane { head: block.header.to_tip(), ..FloodedLane::default() });
            for peer in adversary.list_group_peers() {
                adversary.send_message(peer, message.clone());
            }
        }
        adversary.drop_message()
    }

    fn poll(&mut self, adversary: &mut Adversary, member: &mut dyn StateMachine) {
        if adversary.now >= self.next_time {
            self.next_time = adversary.now + INTERVAL;
            self.extend_lane(adversary, member);
            let status = member.get_status(adversary.now);
            self.send_requests(adversary, status.retired_batch);
            self.junk.send_shards(adversary, status.retired_batch);
            if status.group == GroupIndex(0) {
                Self::send_entry_messages(adversary, &status);
            }
        }
    }
}
