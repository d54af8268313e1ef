//! A download blames only the source that sent wrong data, and that source cannot shed the blame.

use std::time::Duration;

use qmix_crypto::Chunk;
use qmix_protocol::blob::Blob;
use qmix_protocol::health::{Health, Heartbeat, Offense, OwnState, Rank};
use qmix_protocol::transfer::{Message, ObjectId, ObjectKind, Transfers};
use qmix_protocol::{BatchNumber, MemberIndex, Peer};

use crate::fixture::{GROUP, build_context, build_plan};

#[test]
fn wrong_chunk_ahead_of_the_manifest_is_blamed_on_its_sender() {
    let (context, mut health) = (&mut build_context(4), Health::default());
    let [honest, faulty] = [1, 2].map(|index| Peer { group: GROUP, member: MemberIndex(index) });
    for peer in [honest, faulty] {
        health.handle_heartbeat(context.now, peer, Heartbeat::default());
    }
    let blob = Blob::split(vec![1, 2].into(), 1);
    let plan = build_plan(&blob, &[honest, faulty]);
    let object = ObjectId { batch: BatchNumber(1), kind: ObjectKind::Step(1) };
    let mut transfers = Transfers::default();
    assert_eq!(transfers.fetch(context, &health, object, &plan), None);

    let wrong_chunk = Message::Chunk { object, index: 0, chunk: Chunk::new(vec![9].into()) };
    let manifest = Message::Manifest { object, manifest: blob.get_manifest() };
    for (peer, message) in [(faulty, wrong_chunk), (honest, manifest)] {
        transfers.handle_message(context, peer, message, |_, _| false);
    }
    assert_eq!(transfers.fetch(context, &health, object, &plan), None);
    assert_eq!(transfers.take_offenders(), [faulty]);
}

#[test]
fn feigned_crashes_withdraw_a_limited_number_of_penalties() {
    let (context, mut health) = (&mut build_context(4), Health::default());
    let cheater = MemberIndex(3);
    let is_penalized_after_crash = |_| {
        health.penalize(context, cheater, Offense::Withheld);
        for rank in [Rank::UNABLE, Rank::NONE] {
            let mut heartbeat = Heartbeat::default();
            heartbeat.ranks[cheater.index()] = rank;
            context.now = context.now + Duration::from_secs(3);
            for member in context.other_members().iter() {
                health.handle_heartbeat(
                    context.now,
                    Peer { group: GROUP, member },
                    heartbeat.clone(),
                );
            }
            health.poll(context, OwnState::default());
        }
        health.has_open_accusation()
    };
    let outcomes: Vec<_> = (0..8).map(is_penalized_after_crash).collect();
    assert_eq!(outcomes, [false, false, false, false, false, false, true, true]);
}

#[test]
fn only_a_sustained_excess_of_requests_counts_as_flooding() {
    let peer = Peer { group: GROUP, member: MemberIndex(1) };
    let blob = Blob::split(vec![1, 2].into(), 1);
    let object = ObjectId { batch: BatchNumber(1), kind: ObjectKind::Step(1) };
    let is_flooding = |interval_ms| {
        let (context, mut transfers) = (&mut build_context(4), Transfers::default());
        (0..200).any(|_| {
            context.now = context.now + Duration::from_millis(interval_ms);
            let request = Message::Request { object, stripes: u32::MAX, received: Vec::new() };
            transfers.handle_message(context, peer, request, |_, _| true);
            transfers.uploads.serve(context, |_| Some(&blob), |_, _| true) == [peer]
        })
    };
    assert_eq!([100, 10].map(is_flooding), [false, true]);
}
