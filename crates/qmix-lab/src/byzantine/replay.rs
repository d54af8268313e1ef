//! Resubmits packets that the member has seen, variants of them, and old protocol messages.

use std::time::Duration;

use bytes::Bytes;
use qmix_crypto::packet::verify_packets;
use qmix_protocol::api::Request;
use qmix_protocol::driver::{RequestId, StateMachine};
use qmix_protocol::{Action, Input, Message, Peer, Time, entry};
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

use super::adversary::{Adversary, Attack};
use super::forgery::{alter_bytes, forge_child_block};

/// The relay's own request identifiers count up from 0.
const INJECTED_REQUEST: RequestId = RequestId(u64::MAX);
const INTERVAL: Duration = Duration::from_millis(10);
const MAX_SAMPLE_COUNT: usize = 4096;
/// The fraction of bulk messages that are kept, to bound the memory.
const BULK_SAMPLE_FRACTION: f64 = 0.02;

/// Returns whether `action` answers a request that no client sent.
pub(super) fn is_injected_response(action: &Action) -> bool {
    matches!(action, Action::Respond { id: INJECTED_REQUEST, .. })
}

#[derive(Default)]
pub(super) struct Replay {
    packets: Vec<Bytes>,
    /// Sent and received messages, with the peer at the other end.
    messages: Vec<(Peer, Message)>,
    next_time: Time,
}

/// Replaces a random sample once there are enough, so that old and new ones remain.
fn insert_sample<T>(rng: &mut StdRng, samples: &mut Vec<T>, sample: T) {
    if samples.len() == MAX_SAMPLE_COUNT {
        samples.swap_remove(rng.random_range(0..MAX_SAMPLE_COUNT));
    }
    samples.push(sample);
}

impl Replay {
    fn record_message(&mut self, adversary: &mut Adversary, peer: Peer, message: &Message) {
        if let Message::Entry(entry::Message::Block(block)) = message {
            let packets = block.packets.bytes().chunks(adversary.get_packet_length());
            for packet in packets.step_by(16) {
                insert_sample(
                    &mut adversary.rng,
                    &mut self.packets,
                    Bytes::copy_from_slice(packet),
                );
            }
        }
        if !message.is_bulk() || adversary.rng.random_bool(BULK_SAMPLE_FRACTION) {
            insert_sample(&mut adversary.rng, &mut self.messages, (peer, message.clone()));
        }
    }
}

impl Attack for Replay {
    fn intercept_input(&mut self, adversary: &mut Adversary, input: Input) -> Option<Input> {
        if let Input::Message { from, message } = &input {
            self.record_message(adversary, *from, message);
        }
        Some(input)
    }

    fn intercept_message(
        &mut self,
        adversary: &mut Adversary,
        to: Peer,
        message: Message,
    ) -> Option<Message> {
        // A variant, or a packet of another epoch, makes a block invalid. Such a block precedes each
        // valid one, so that the lane goes on.
        if let Message::Entry(entry::Message::Block(block)) = &message
            && let Some(packet) = self.packets.choose(&mut adversary.rng)
        {
            let context = adversary.signer().committee.get_seal_context(block.header.epoch);
            let variant = match verify_packets(&context, &[packet]) {
                true => alter_bytes(packet, adversary.rng.random::<u16>().into()),
                false => packet.clone(),
            };
            adversary.send_message(to, entry::Message::Block(forge_child_block(block, &variant)));
        }
        self.record_message(adversary, to, &message);
        Some(message)
    }

    fn poll(&mut self, adversary: &mut Adversary, member: &mut dyn StateMachine) {
        if adversary.now < self.next_time {
            return;
        }
        self.next_time = adversary.now + INTERVAL;
        for (peer, message) in self.messages.choose_multiple(&mut adversary.rng, 3).cloned() {
            adversary.send_message(peer, message);
        }
        let Some(epoch) = member.get_status(adversary.now).submission_epoch else { return };
        let old_packet = self.packets.choose(&mut adversary.rng);
        for packet in old_packet.into_iter().chain(self.packets.last()) {
            let committee = &adversary.signer().committee;
            if let Ok(request) = Request::verify_submission(committee, epoch, packet.clone(), 0) {
                let input = Input::Request { id: INJECTED_REQUEST, request };
                member.handle_input(adversary.now, input);
                adversary.count_action();
            }
        }
    }
}
