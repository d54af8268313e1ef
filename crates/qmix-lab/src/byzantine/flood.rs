//! Fills the member's lane with valid packets, past its own admission control, and fills its peers'
//! queues with requests and useless data.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::time::Duration;

use qmix_crypto::{Chunk, Signature};
use qmix_protocol::blob::BlobId;
use qmix_protocol::committee::SignatureSet;
use qmix_protocol::driver::StateMachine;
use qmix_protocol::entry::{
    self, Block, BlockCertificate, BlockHeader, LaneTip, MAX_BLOCK_PACKET_COUNT,
    build_cover_packets,
};
use qmix_protocol::transfer::{self, ObjectId, ObjectKind};
use qmix_protocol::{
    BatchNumber, Epoch, Input, MemberIndex, Message, Peer, Time, agreement, handoff,
};
use rand::Rng;
use rand::seq::IndexedRandom;

use super::adversary::{Adversary, Attack};
use super::forgery::build_packet_tree;

const INTERVAL: Duration = Duration::from_millis(10);
/// The number of blocks that wait for acknowledgements at once.
const MAX_UNCERTIFIED_BLOCK_COUNT: usize = 24;
const JUNK_CHUNK_BYTES: usize = 512 << 10;

/// The member's lane in one epoch, which the attack has taken over from the real member.
#[derive(Default)]
struct FloodedLane {
    head: LaneTip,
    uncertified: BTreeMap<u64, (BlockHeader, SignatureSet)>,
}

#[derive(Default)]
pub(super) struct Flood {
    lanes: BTreeMap<Epoch, FloodedLane>,
    /// A block that the peers hold, for requests that make them send data.
    known_block: Option<BlobId>,
    junk: Option<Chunk>,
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
        let packets = build_cover_packets(
            &signer.committee,
            epoch,
            keys,
            bucket_count,
            MAX_BLOCK_PACKET_COUNT,
            seed,
        );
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
    fn send_requests(&mut self, adversary: &mut Adversary, open_batch: BatchNumber) {
        let own_group = adversary.own_group();
        let layer_count = adversary.signer().committee.layout.layer_count() as u8;
        let mut peers = adversary.list_linked_peers();
        peers.retain(|peer| peer.group != own_group || !adversary.colluders.contains(peer.member));
        let batch = BatchNumber(open_batch.0.saturating_sub(adversary.rng.random_range(0..4)));
        for &peer in &peers {
            let kinds = [
                ObjectKind::Step(adversary.rng.random_range(0..=layer_count)),
                ObjectKind::Output(own_group.previous().unwrap_or_default()),
                ObjectKind::Hashes,
            ];
            let requests = kinds.map(|kind| {
                let object = ObjectId { batch, kind };
                transfer::Message::Request { object, stripes: u32::MAX, received: Vec::new() }
                    .into()
            });
            let (open_batch, needs_reply, latest_proof) = (BatchNumber(0), true, None);
            let others: [Message; 5] = [
                Message::Resynchronize,
                agreement::Message::Status { open_batch, needs_reply, latest_proof }.into(),
                handoff::Message::CheckpointRequest.into(),
                handoff::Message::CertificateRequest((0..64).map(BatchNumber).collect()).into(),
                self.known_block
                    .map_or(entry::Message::RequestResend, entry::Message::Fetch)
                    .into(),
            ];
            requests
                .into_iter()
                .chain(others)
                .for_each(|item: Message| adversary.send_message(peer, item));
        }
        let chunk =
            self.junk.get_or_insert_with(|| Chunk::new(vec![0; JUNK_CHUNK_BYTES].into())).clone();
        let object = ObjectId { batch: open_batch, kind: ObjectKind::Output(own_group) };
        if let Some(&peer) = peers.choose(&mut adversary.rng) {
            adversary.send_message(peer, transfer::Message::Chunk { object, index: 0, chunk });
        }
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
                    self.known_block = Some(block.header.to_blob_id())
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
            self.send_requests(adversary, member.get_status(adversary.now).open_batch);
        }
    }
}
