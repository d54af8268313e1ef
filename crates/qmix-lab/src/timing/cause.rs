//! The inputs of a member that may have caused its next actions, and the choice among them.

use std::collections::HashMap;

use qmix_protocol::Peer;

use super::scheduling::Timestamp;
use super::topic::{Subject, TracedMessage};
use super::trace::{Breakdown, Category, MessageKey, Origin};

/// Bounds the memory of each generation of a [`RepeatCounter`].
const MAX_GENERATION_MESSAGE_COUNT: usize = 1 << 15;

/// In ascending order of the chance that such an input has an effect on a batch's path.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum InputKind {
    RepeatOrRequest,
    Message,
    /// The end of a job, a write or a timer.
    Completion,
}

/// An input, with the time that has passed in this member since the start of its chain.
#[derive(Clone, Copy)]
pub struct Cause {
    pub subject: Subject,
    pub kind: InputKind,
    pub origin: Origin,
    pub breakdown: Breakdown,
    /// The end of `breakdown`.
    pub time: Timestamp,
    pub poll_count: u8,
}

impl Cause {
    pub fn new(subject: Subject, origin: Origin, time: Timestamp) -> Self {
        let (kind, breakdown) = (InputKind::Completion, Breakdown::default());
        Self { subject, kind, origin, breakdown, time, poll_count: 0 }
    }

    /// Counts the time until `end` as `category`, except for the wait for a core: the process's
    /// stalls, or `min_core_wait` seconds if that is more.
    pub fn advance_to(&mut self, end: Timestamp, category: Category, min_core_wait: f64) {
        let elapsed = end.seconds - self.time.seconds;
        if elapsed > 0.0 {
            let stalled = end.stalled_seconds - self.time.stalled_seconds;
            let core_wait = stalled.max(min_core_wait).clamp(0.0, elapsed);
            self.breakdown[Category::CoreWait] += core_wait;
            self.breakdown[category] += elapsed - core_wait;
            self.time = end;
        }
    }

    /// Returns the chain's continuation in a job, write or timer about `subject`.
    pub fn continue_as(self, subject: Subject) -> Self {
        Self { subject, kind: InputKind::Completion, poll_count: 0, ..self }
    }
}

/// Returns the index of the likeliest cause of `effect`, and of the latest among equals.
pub fn select_cause(causes: &[Cause], effect: Subject) -> Option<usize> {
    let rank_cause = |cause: &Cause| match cause.subject.rank_as_cause(effect) {
        // A flood has one of these in every poll, which would hide each timer.
        _ if cause.kind == InputKind::RepeatOrRequest => {
            (u8::from(cause.subject == effect), cause.kind)
        }
        rank => (rank, cause.kind),
    };
    let ranks = causes.iter().map(rank_cause).zip(0..);
    ranks.filter(|&((rank, _), _)| rank > 0).max().map(|(_, index)| index)
}

/// Counts equal messages on each link. It holds the current generation of them and the previous one.
#[derive(Default)]
pub struct RepeatCounter([HashMap<(Peer, MessageKey, u32), u8>; 2]);

impl RepeatCounter {
    /// Returns the number of earlier calls with `peer` and `message`.
    pub fn count_repeats(&mut self, peer: Peer, message: &TracedMessage) -> u8 {
        let [current, previous] = &mut self.0;
        if current.len() >= MAX_GENERATION_MESSAGE_COUNT {
            *previous = std::mem::take(current);
        }
        let key = (peer, message.key, message.shard_index);
        let count = current.entry(key).or_insert_with(|| previous.remove(&key).unwrap_or(0));
        std::mem::replace(count, count.saturating_add(1))
    }
}

#[cfg(test)]
mod tests {
    use qmix_protocol::BatchNumber;

    use super::super::topic::Topic;
    use super::InputKind::*;
    use super::*;

    fn select_among(inputs: &[(u64, Topic, InputKind)], effect: Topic) -> Option<usize> {
        let build_cause = |&(batch, topic, kind): &(u64, Topic, InputKind)| {
            let subject = Subject::new(BatchNumber(batch), topic);
            Cause { kind, ..Cause::new(subject, Origin::Unknown, Timestamp::default()) }
        };
        let causes = Vec::from_iter(inputs.iter().map(build_cause));
        select_cause(&causes, Subject::new(BatchNumber(5), effect))
    }

    #[test]
    fn cause_is_about_the_same_batch_and_slice() {
        let inputs =
            [(5, 1), (5, 2), (6, 1)].map(|(batch, slice)| (batch, Topic::Slice(slice), Message));
        assert_eq!(select_among(&inputs, Topic::Slice(1)), Some(0));
        assert_eq!(select_among(&inputs[2..], Topic::Slice(1)), None);
        assert_eq!(select_among(&inputs, Topic::Timeout), None);
    }

    #[test]
    fn request_causes_only_an_action_with_its_own_subject() {
        let inputs = [Topic::Other, Topic::Data].map(|topic| (5, topic, RepeatOrRequest));
        assert_eq!(select_among(&inputs, Topic::Data), Some(1));
        assert_eq!(select_among(&inputs, Topic::Agreement), None);
        assert_eq!(select_among(&inputs, Topic::Slice(1)), None);
    }

    #[test]
    fn finished_job_outranks_later_messages_and_a_flood_of_requests() {
        let inputs = [Completion, Message, RepeatOrRequest].map(|kind| (5, Topic::Slice(1), kind));
        for first_index in 0..inputs.len() {
            assert_eq!(select_among(&inputs[first_index..], Topic::Slice(1)), Some(0));
        }
    }
}
