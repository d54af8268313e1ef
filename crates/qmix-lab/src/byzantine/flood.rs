//! Fills the member's lane with valid packets, past its own admission control, and fills its peers'
//! queues with requests and useless data.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::time::Duration;

use bytes::Bytes;
use qmix_crypto::Signature;
use qmix_protocol::committee::SignatureSet;
use qmix_protocol::driver::StateMachine;
use qmix_protocol::entry::{
    self, Block, BlockCertificate, BlockHeader, LaneTip, MAX_BLOCK_PACKET_COUNT,
    build_cover_packets,
};
use qmix_protocol::transfer::{self, ObjectId, Part};
use qmix_protocol::window::{BATCH_WINDOW, MAX_SLICE_COUNT};
use qmix_protocol::{
    BatchNumber, Epoch, Input, MemberIndex, Message, Peer, Time, agreement, handoff,
};
use rand::Rng;
use rand::seq::IteratorRandom;

use super::adversary::{Adversary, Attack};
use super::forgery::build_packet_tree;

const INTERVAL: Duration = Duration::from_millis(10);
/// The number of blocks that wait for acknowledgements at once.
const MAX_UNCERTIFIED_BLOCK_COUNT: usize = 24;
/// A useless shard has this many bytes for each packet of `min_batch_size`, so that it scales too.
const JUNK_BYTES_PER_PACKET: usize = 512;

/// The member's lane in one epoch, which the attack has taken over from the real member.
#[derive(Default)]
struct FloodedLane {
    head: LaneTip,
    uncertified: BTreeMap<u64, (BlockHeader, SignatureSet)>,
}

#[derive(Default)]
pub(super) struct Flood {
    lanes: BTreeMap<Epoch, FloodedLane>,
    /// Blocks that the peers hold and that the attack has not requested yet.
    known_blocks: Vec<ObjectId>,
    junk: Option<Bytes>,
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
        let Some((header, signatures)) = lane.uncertified.get_mut(&height) else { return };
        signatures.0.insert(from, signature);
        if signatures.0.len() >= adversary.signer().committee.quorum_size() {
            let certificate = BlockCertificate { header: *header, signatures: signatures.clone() };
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
        let (Some(lane), Some(keys)) = (self.lanes.get_mut(&epoch), status.epoch_keys.get(&epoch))
        else {
            return;
        };
        if lane.uncertified.len() >= MAX_UNCERTIFIED_BLOCK_COUNT {
            return;
        }
        let (seed, signer) = (adversary.rng.random(), adversary.signer());
        let bucket_count = adversary.config.directory.bucket_count;
        // With default parameters this is a full block, and it shrinks with scaled-down ones.
        let cover_count =
            adversary.config.parameters.get_cover_packet_count(signer.committee.fault_count());
        let packet_count = cover_count.min(MAX_BLOCK_PACKET_COUNT);
        let packets =
            build_cover_packets(&signer.committee, epoch, keys, bucket_count, packet_count, seed);
        let tree = build_packet_tree(&packets, adversary.get_entry_packet_length());
        let block = Block::new(epoch, signer.index, lane.head, &tree, packets.into());
        let signatures = SignatureSet([(signer.index, signer.sign(&block.header))].into());
        lane.head = block.header.to_tip();
        lane.uncertified.insert(lane.head.height, (block.header, signatures));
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
        let slice = adversary.rng.random_range(0..MAX_SLICE_COUNT);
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

    /// Sends a useless shard that a joiner must store, of an open batch or a future one.
    fn fill_slot(&mut self, adversary: &mut Adversary, retired_batch: BatchNumber) {
        let (committee, own_index) = (adversary.signer().committee.clone(), adversary.own_index());
        let joins = (1..committee.layout.layer_count())
            .filter(|step| committee.get_holders(step - 1).contains(own_index))
            .filter_map(|step| Some((step as u8, committee.get_joiner(step)?)));
        let rng = &mut adversary.rng;
        let Some((step, member)) = joins.choose(rng) else { return };
        let batch = BatchNumber(retired_batch.0 + rng.random_range(1..=BATCH_WINDOW));
        let slice = rng.random_range(0..MAX_SLICE_COUNT);
        let (object, index) = (ObjectId::Batch(batch, Part::Step { step, slice }), rng.random());
        let length = adversary.config.parameters.min_batch_size as usize * JUNK_BYTES_PER_PACKET;
        let bytes = self.junk.get_or_insert_with(|| vec![0; length].into()).clone();
        let peer = Peer { group: committee.group, member };
        adversary.send_message(
            peer,
            transfer::Message::Shard { object, index, bytes, is_repeat: false },
        );
    }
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
        Some(input)
    }

    /// The real member's first block becomes the parent of the flood, and its later ones are lost.
    fn intercept_message(
        &mut self,
        adversary: &mut Adversary,
        _: Peer,
        message: Message,
    ) -> Option<Message> {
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
            let retired_batch = member.get_status(adversary.now).retired_batch;
            self.send_requests(adversary, retired_batch);
            self.fill_slot(adversary, retired_batch);
        }
    }
}
