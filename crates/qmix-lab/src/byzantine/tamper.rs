//! Alters, drops and injects packets, and attests and sends the result.

use qmix_crypto::hash_packet;
use qmix_protocol::api::Request;
use qmix_protocol::{Input, Message, Peer, entry, handoff};
use rand::Rng;

use super::adversary::{Adversary, Attack};
use super::forgery::{
    alter_bytes, alter_key, find_withheld_key, forge_attestation, forge_child_block, forge_fragment,
};

/// The fraction of submitted packets that the gateway alters.
const ALTERED_SUBMISSION_FRACTION: f64 = 0.1;

pub(super) struct Tamper;

impl Attack for Tamper {
    fn intercept_input(&mut self, adversary: &mut Adversary, mut input: Input) -> Option<Input> {
        if let Input::Request { request: Request::Submit { packet, packet_hash, .. }, .. } =
            &mut input
            && adversary.rng.random_bool(ALTERED_SUBMISSION_FRACTION)
        {
            // The invalid packet stops the member's lane, also after the fault's duration.
            *packet = alter_bytes(packet, adversary.rng.random::<u16>().into());
            *packet_hash = hash_packet(packet);
            adversary.count_action();
        }
        // A wrong key is ahead of the honest ones, which wait for the certificate.
        if let Some((batch, key)) = find_withheld_key(&input) {
            let mut peers = adversary.list_linked_peers();
            peers.retain(|peer| peer.group > adversary.own_group());
            for peer in peers {
                adversary.send_message(peer, handoff::Message::Key { batch, key: alter_key(key) });
            }
        }
        Some(input)
    }

    fn intercept_message(
        &mut self,
        adversary: &mut Adversary,
        to: Peer,
        message: Message,
    ) -> Option<Message> {
        match message {
            _ if adversary.is_colluder(to) => Some(message),
            // An altered packet with its original signature precedes each valid block.
            Message::Entry(entry::Message::Block(ref block)) => {
                let packet = &block.packets.bytes()[..adversary.get_packet_length()];
                let packet = alter_bytes(packet, adversary.rng.random::<u16>().into());
                adversary
                    .send_message(to, entry::Message::Block(forge_child_block(block, &packet)));
                Some(message)
            }
            Message::Attestation(attestation) => {
                adversary.replace_message(forge_attestation(attestation))
            }
            Message::Handoff(ref original)
                if let handoff::Message::Key { batch, ref key } = **original =>
            {
                adversary.replace_message(handoff::Message::Key { batch, key: alter_key(key) })
            }
            Message::Transfer(ref original) if let Some(forged) = forge_fragment(original) => {
                adversary.replace_message(forged)
            }
            _ => Some(message),
        }
    }
}
