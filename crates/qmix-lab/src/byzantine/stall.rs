//! Keeps sending heartbeats, but delays the same batch in every group, one colluder after the other.

use std::collections::BTreeMap;
use std::time::Duration;

use qmix_protocol::transfer::Message::{Chunk, Manifest};
use qmix_protocol::{BatchNumber, Input, MemberIndex, MemberSet, Message, Peer, Time};

use super::adversary::{Adversary, Attack};

/// The attack starts at a multiple of this batch number, so that it is the same in every group.
const START_BATCH_INTERVAL: u64 = 12;
/// Under the time for which a batch waits for one worker.
const TOLERATED_DELAY: Duration = Duration::from_millis(2000);

#[derive(Default)]
pub(super) struct Stall {
    /// The members that accuse the colluder that stalls first.
    accusers: MemberSet,
    start_batch: Option<u64>,
    release_times: BTreeMap<BatchNumber, Time>,
}

fn get_first_staller(adversary: &Adversary) -> MemberIndex {
    adversary.colluders.iter().last().unwrap_or(adversary.own_index())
}

impl Attack for Stall {
    fn intercept_input(&mut self, adversary: &mut Adversary, input: Input) -> Option<Input> {
        if let Input::Message { from, message: Message::Heartbeat(heartbeat) } = &input
            && from.group == adversary.own_group()
        {
            self.accusers.remove(from.member);
            if heartbeat.ranks[get_first_staller(adversary).index()].is_accusation() {
                self.accusers.insert(from.member);
            }
        }
        Some(input)
    }

    /// The other colluder only delays its attestations until the first one is out of the plan.
    fn intercept_message(
        &mut self,
        adversary: &mut Adversary,
        to: Peer,
        message: Message,
    ) -> Option<Message> {
        let batch = match &message {
            Message::Attestations(attestations) => attestations.batch,
            Message::Transfer(Manifest { object, .. } | Chunk { object, .. }) => object.batch,
            _ => return Some(message),
        };
        let start_batch = batch.0.saturating_sub(1).next_multiple_of(START_BATCH_INTERVAL);
        if batch.0 < *self.start_batch.get_or_insert(start_batch) {
            Some(message)
        } else if adversary.own_index() == get_first_staller(adversary)
            || self.accusers.len() > adversary.signer().committee.fault_count()
        {
            adversary.drop_message()
        } else if matches!(message, Message::Attestations(_)) {
            let time = *self.release_times.entry(batch).or_insert(adversary.now + TOLERATED_DELAY);
            adversary.delay_message(to, message, time.since(adversary.now))
        } else {
            Some(message)
        }
    }
}
