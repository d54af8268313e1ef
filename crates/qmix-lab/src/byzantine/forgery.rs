//! Messages that a member can forge with its own key.

use std::sync::Arc;

use bytes::Bytes;
use qmix_crypto::packet::sign_packet;
use qmix_crypto::{Chunk, Digest, HandoffKey, MerkleTree, hash_packet, hash_value};
use qmix_protocol::agreement::{self, Phase, ViewMessage, VoteStatement, hash_proposal};
use qmix_protocol::committee::{Committee, Signer};
use qmix_protocol::entry::{Block, BlockHeader};
use qmix_protocol::job::{JobOutput, MixingOutput, OutputDestination};
use qmix_protocol::mixing::{Attestation, OutputSummary};
use qmix_protocol::report::{Report, SignedReport, Value};
use qmix_protocol::transfer::{self, ChunkSummary, Header, ObjectId};
use qmix_protocol::{BatchNumber, Epoch, Input, MemberIndex, Peer};
use rand::rngs::StdRng;
use rand::{CryptoRng, SeedableRng};

use super::adversary::Adversary;

/// Returns a wrong digest. Colluders get the same one.
pub(crate) fn alter_digest(digest: Digest) -> Digest {
    hash_value("qmix-lab/altered-digest", &digest)
}

/// Attests a wrong digest, or at the exit, in every other batch, the right one with a wrong bucket root.
pub(crate) fn forge_attestation(mut attestation: Attestation) -> Attestation {
    let OutputSummary { digest, bucket_root, .. } = &mut attestation.summary;
    let digest = bucket_root.as_mut().filter(|_| attestation.batch.0 % 2 == 1).unwrap_or(digest);
    *digest = alter_digest(*digest);
    attestation
}

/// Returns a wrong key. Colluders get the same one.
pub(crate) fn alter_key(key: &HandoffKey) -> HandoffKey {
    borsh::from_slice(&hash_value("qmix-lab/altered-key", key).0).expect("a key has 32 bytes")
}

/// Returns the batch and the key of the handoff that `input` lets the member push.
pub(crate) fn find_withheld_key(input: &Input) -> Option<(BatchNumber, &HandoffKey)> {
    let Input::JobFinished(JobOutput::Mixing(MixingOutput::Merged { batch, output })) = input
    else {
        return None;
    };
    let OutputDestination::NextGroup(key) = &output.destination else { return None };
    Some((*batch, key))
}

/// Inverts the byte at `offset` modulo the length.
pub(super) fn alter_bytes(bytes: &[u8], offset: usize) -> Bytes {
    let mut altered = bytes.to_vec();
    if let Some(index) = offset.checked_rem(altered.len()) {
        altered[index] ^= 0xff;
    }
    altered.into()
}

/// Returns the forgery that replaces a header or a shard, if there is one. The object selects it, so
/// colluders attest the same blob and send shards that decode to it.
pub(crate) fn forge_fragment(message: &transfer::Message) -> Option<transfer::Message> {
    let select_forgery = |object| match object {
        ObjectId::Batch(batch, _) | ObjectId::Cover { batch, .. } => batch.0 % 4,
        ObjectId::Block { height, .. } => height % 4,
    };
    match *message {
        transfer::Message::Header { object, ref header } => {
            let mut chunks = header.0.to_vec();
            match select_forgery(object) {
                // The packets of the first chunk become zeros, whose shards are zeros too.
                0 => {
                    let zeros = vec![0; chunks.first()?.length as usize];
                    chunks[0] = ChunkSummary::from(&Chunk::new(zeros.into()));
                }
                2 => drop(chunks.pop()),
                _ => return None,
            }
            Some(transfer::Message::Header { object, header: Header(chunks.into()) })
        }
        transfer::Message::Shard { object, index, ref bytes, kind } => {
            let bytes = match select_forgery(object) {
                0 if index == 0 => vec![0; bytes.len()].into(),
                // Under the true header, only decoding finds a wrong shard.
                1 | 3 if index % 8 == 0 => alter_bytes(bytes, 0),
                _ => return None,
            };
            Some(transfer::Message::Shard { object, index, bytes, kind })
        }
        _ => None,
    }
}

pub(super) fn build_packet_tree(packets: &[u8], packet_length: usize) -> MerkleTree {
    MerkleTree::new(packets.chunks(packet_length).map(hash_packet).collect())
}

/// Returns a valid packet with a random body. It costs every layer as much as a tip.
pub(crate) fn sign_random_packet(
    rng: &mut impl CryptoRng,
    committee: &Committee,
    epoch: Epoch,
) -> Vec<u8> {
    let mut body = vec![0; committee.packet_size.body_length()];
    rng.fill_bytes(&mut body);
    sign_packet(rng, &committee.get_seal_context(epoch), &body)
}

/// Returns a well-formed block with the same parent, whose first packet is `packet`.
fn replace_first_packet(block: &Block, packet: &[u8]) -> Block {
    let packets = [packet, &block.packets.bytes()[packet.len()..]].concat();
    let root = build_packet_tree(&packets, packet.len()).root();
    Block { header: BlockHeader { root, ..block.header }, packets: Chunk::new(packets.into()) }
}

/// Returns a well-formed child of `block` with the same packets, except that the first is `packet`.
pub(super) fn forge_child_block(block: &Block, packet: &[u8]) -> Block {
    let mut child = replace_first_packet(block, packet);
    child.header.height += 1;
    child.header.parent = block.header.compute_digest();
    child.header.total_packet_count += (block.packets.bytes().len() / packet.len()) as u64;
    child
}

/// Returns a valid block with the same parent and one other packet. Equal blocks give equal forks.
pub(crate) fn fork_block(block: &Block, committee: &Committee) -> Block {
    let rng = &mut StdRng::from_seed(block.header.root.0);
    replace_first_packet(block, &sign_random_packet(rng, committee, block.header.epoch))
}

/// Signs the member's own `report` again after `alter` has changed it.
pub(super) fn alter_report(
    signer: &Signer,
    report: &Report,
    alter: impl FnOnce(&mut Report),
) -> SignedReport {
    let mut report = report.clone();
    alter(&mut report);
    SignedReport { signature: signer.sign(&report), report }
}

/// Sends a prepare vote and a commit vote for `digest`.
pub(super) fn send_votes(
    adversary: &mut Adversary,
    to: Peer,
    (batch, view): (BatchNumber, u64),
    instance: MemberIndex,
    digest: Digest,
) {
    for phase in [Phase::Prepare, Phase::Commit] {
        let signature =
            adversary.signer().sign(&VoteStatement { batch, view, phase, instance, digest });
        let message = ViewMessage::Vote { phase, instance, digest, signature };
        adversary.send_message(to, agreement::Message::View { batch, view, message });
    }
}

/// Proposes `value` in the member's own instance, and votes for it.
pub(super) fn send_proposal(
    adversary: &mut Adversary,
    to: Peer,
    (batch, view): (BatchNumber, u64),
    value: Value,
    certificate: Option<agreement::ViewCertificate>,
) {
    let (digest, value) = (hash_proposal(&value), Arc::new(value));
    adversary.send_message(to, agreement::Message::Value { batch, view, digest, value });
    let message = ViewMessage::Propose { digest, certificate };
    adversary.send_message(to, agreement::Message::View { batch, view, message });
    send_votes(adversary, to, (batch, view), adversary.own_index(), digest);
}

/// The reports of the newest batch that the member has seen.
#[derive(Default)]
pub(super) struct ReportPool {
    pub reports: Vec<SignedReport>,
}

impl ReportPool {
    pub fn observe_message(&mut self, message: &agreement::Message) {
        match message {
            agreement::Message::Report(signed) => self.insert_report(signed),
            agreement::Message::Value { value, .. } => {
                value.reports.iter().for_each(|signed| self.insert_report(signed));
            }
            _ => {}
        }
    }

    fn insert_report(&mut self, signed: &SignedReport) {
        let Report { batch, member, .. } = signed.report;
        self.reports.retain(|held| held.report.batch >= batch);
        if self
            .reports
            .iter()
            .all(|held| held.report.batch == batch && held.report.member != member)
        {
            self.reports.push(signed.clone());
        }
    }

    /// Returns a value for `batch` with the `report_count` reports of the lowest `get_rank`, the
    /// member's own being first changed by `alter_own`.
    pub fn build_value<K: Ord>(
        &self,
        signer: &Signer,
        batch: BatchNumber,
        report_count: usize,
        alter_own: impl Fn(&mut Report),
        get_rank: impl Fn(&Report) -> K,
    ) -> Option<Value> {
        let mut reports: Vec<_> =
            (self.reports.iter().filter(|signed| signed.report.batch == batch))
                .map(|signed| match signed.report.member == signer.index {
                    true => alter_report(signer, &signed.report, &alter_own),
                    false => signed.clone(),
                })
                .collect();
        reports.sort_by_key(|signed| get_rank(&signed.report));
        reports.truncate(report_count);
        reports.sort_by_key(|signed| signed.report.member);
        (reports.len() == report_count).then_some(Value { reports })
    }
}
