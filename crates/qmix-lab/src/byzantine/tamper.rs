//! Alters, drops and injects packets, and attests and serves the result.

use std::collections::HashSet;

use qmix_crypto::{Chunk, Digest, hash_packet};
use qmix_protocol::api::Request;
use qmix_protocol::driver::JobOutput;
use qmix_protocol::mixing::{self, StepData};
use qmix_protocol::transfer::{self, ObjectKind};
use qmix_protocol::{Input, Message, Peer, entry};
use rand::Rng;

use super::adversary::{Adversary, Attack};
use super::forgery::{alter_bytes, alter_chunk, alter_digest};

/// The fraction of submitted packets that the gateway alters.
const ALTERED_SUBMISSION_FRACTION: f64 = 0.1;

#[derive(Default)]
pub(super) struct Tamper {
    /// The digests of the results that the member holds in altered form.
    altered_digests: HashSet<Digest>,
}

/// Alters the first packet, drops the second and repeats the third of the first chunk. The outcome
/// depends only on `data`, so colluders attest the same digest.
fn alter_step(data: &mut StepData) {
    let packet_length = data.blob.byte_count() / data.summary.packet_count.max(1) as usize;
    if let Some(chunk) = data.blob.chunks.first_mut()
        && chunk.bytes().len() >= 3 * packet_length
    {
        let mut packets = alter_bytes(chunk.bytes(), packet_length - 1).to_vec();
        packets.copy_within(2 * packet_length..3 * packet_length, packet_length);
        *chunk = Chunk::new(packets.into());
        data.summary.digest = data.blob.compute_digest();
    }
}

impl Attack for Tamper {
    fn intercept_input(&mut self, adversary: &mut Adversary, mut input: Input) -> Option<Input> {
        match &mut input {
            Input::JobFinished(JobOutput::Mixing(mixing::JobOutput::Peeled { data, .. })) => {
                alter_step(data);
                self.altered_digests.insert(data.summary.digest);
                adversary.count_action();
            }
            Input::Request { request: Request::Submit { packet, packet_hash, .. }, .. }
                if adversary.rng.random_bool(ALTERED_SUBMISSION_FRACTION) =>
            {
                *packet = alter_bytes(packet, adversary.rng.random::<u16>().into());
                *packet_hash = hash_packet(packet);
                adversary.count_action();
            }
            _ => {}
        }
        Some(input)
    }

    fn intercept_message(
        &mut self,
        adversary: &mut Adversary,
        to: Peer,
        message: Message,
    ) -> Option<Message> {
        let is_colluder =
            to.group == adversary.own_group() && adversary.colluders.contains(to.member);
        match message {
            _ if is_colluder => Some(message),
            Message::Attestations(mut attestations) => {
                for summary in attestations.steps.values_mut().map(|item| &mut item.summary) {
                    if !self.altered_digests.contains(&summary.digest) {
                        summary.digest = alter_digest(summary.digest);
                    }
                }
                adversary.replace_message(attestations)
            }
            // The manifest is the certified one, and one chunk in eight does not match it.
            Message::Transfer(transfer::Message::Chunk { object, index, chunk })
                if matches!(object.kind, ObjectKind::Output(_)) && index % 8 == 0 =>
            {
                let chunk = alter_chunk(&chunk);
                adversary.replace_message(transfer::Message::Chunk { object, index, chunk })
            }
            Message::Entry(entry::Message::FetchedBlock(mut block)) => {
                block.packets = alter_chunk(&block.packets);
                adversary.replace_message(entry::Message::FetchedBlock(block))
            }
            Message::Entry(entry::Message::FetchedCover { batch, owner, ciphertext }) => {
                let ciphertext = alter_chunk(&ciphertext);
                adversary.replace_message(entry::Message::FetchedCover { batch, owner, ciphertext })
            }
            _ => Some(message),
        }
    }
}
