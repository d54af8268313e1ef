//! Holders give an honest joiner a step from which most packets around the victim's are replaced,
//! and wait for it to reveal the output.

use std::collections::BTreeSet;
use std::time::Duration;

use qmix_crypto::Chunk;
use qmix_protocol::blob::Blob;
use qmix_protocol::join::Join;
use qmix_protocol::transfer::{self, ErasureCode, Fragment, ObjectId, Part, decode_chunk};
use qmix_protocol::{BatchNumber, Epoch, MemberIndex, MemberSet, Message};

use crate::group::{Group, MIN_BATCH_SIZE, Tip, convert_posted};

/// A direct join and a coded one.
const STEPS: [usize; 2] = [8, 9];

fn build_object(step: usize) -> ObjectId {
    ObjectId::Batch(BatchNumber(1), Part::Step { step: step as u8, slice: 0 })
}

struct Outcome {
    /// An honest member sent a result of the forged step, or its digest.
    was_released: bool,
    was_delivered: bool,
}

fn mix_victim(group: &mut Group) -> Tip {
    let victim = group.build_tip();
    group.save_packets(Epoch(0), [(MemberIndex(0), victim.packet.clone())]);
    group.run_for(Duration::from_secs(30));
    victim
}

/// Returns the true step with only the victim's packet in its first two thirds. The colluders' shards
/// decode to it, so only the count of headers can reject it.
fn forge_step(step: usize) -> Blob {
    let target = build_object(step);
    let mut group = Group::start();
    let (victim, code) =
        (mix_victim(&mut group), ErasureCode::for_step(group.committee.layout, step));
    let (mut summary, mut shards) = (None, Vec::new());
    for (sender, message) in &group.messages {
        match message {
            Message::Transfer(transfer::Message::Header { object, header })
                if *object == target =>
            {
                summary = Some(header.0[0]);
            }
            Message::Transfer(transfer::Message::Shard { object, bytes, .. })
                if *object == target =>
            {
                shards.push((*sender, bytes.clone()));
            }
            _ => {}
        }
    }
    let mut bytes = decode_chunk(code, summary.unwrap(), &shards).unwrap().0.bytes().to_vec();
    let forged_length = bytes.len() * 2 / 3;
    bytes[..forged_length].fill(0);
    let peeled = group.peel_packets(0..step, &[convert_posted(&[victim.packet])]);
    bytes[..peeled.byte_count()].copy_from_slice(peeled.chunks[0].bytes());
    Blob { chunks: vec![Chunk::new(bytes.into())] }
}

/// `colluder_count` holders send the forged step. Runs are deterministic, so it fits this one.
fn run_attack(step: usize, colluder_count: usize) -> Outcome {
    let (mut group, forged) = (Group::start(), forge_step(step));
    let target = build_object(step);
    let layout = group.committee.layout;
    let code = ErasureCode::for_step(layout, step);
    let peel_forged = |end| group.peel_packets(step..end, &forged.to_slices());
    let results: Vec<_> = (step + 1..=layout.layer_count()).map(peel_forged).collect();

    let join = Join::new(layout, step).unwrap();
    let holders =
        join.shard_senders.iter().chain(join.holders.difference(join.shard_senders).iter());
    let colluders: MemberSet = holders.take(colluder_count).collect();
    let mut delayed_senders = BTreeSet::new();
    group.interceptor = Box::new(move |sender, mut message| {
        let is_colluder = colluders.contains(sender);
        let forge_fragment = || Fragment::encode(&forged, code, sender);
        match &mut message {
            Message::Transfer(transfer::Message::Header { object, header })
                if *object == target =>
            {
                if is_colluder {
                    let mut fragment = forge_fragment();
                    *header = fragment.header;
                    // A colluder sends its shard even if an honest holder would push only the header.
                    let (object, bytes) = (target, fragment.shards.remove(0));
                    let shard = transfer::Message::Shard {
                        object,
                        index: 0,
                        bytes,
                        kind: Default::default(),
                    };
                    return vec![message, shard.into()];
                } else if delayed_senders.insert(sender) {
                    // The true step is incomplete until the joiner requests it again.
                    return vec![];
                }
            }
            Message::Transfer(transfer::Message::Shard { object, bytes, .. })
                if *object == target && is_colluder =>
            {
                *bytes = forge_fragment().shards.remove(0);
            }
            _ => {}
        }
        vec![message]
    });
    let victim = mix_victim(&mut group);

    let is_release = |sender: MemberIndex, message: &Message, result: &Blob| match message {
        Message::Attestation(attestation) => attestation.summary.digest == result.compute_digest(),
        Message::Transfer(transfer::Message::Header { header, .. }) => {
            header.describes_blob(result)
        }
        Message::Transfer(transfer::Message::Shard { bytes, .. }) => {
            Fragment::encode(result, code, sender).shards.contains(bytes)
        }
        _ => false,
    };
    let mut honest_messages =
        group.messages.iter().filter(|(sender, _)| !colluders.contains(*sender));
    let batch_size = 1 + MIN_BATCH_SIZE;
    Outcome {
        was_released: honest_messages.any(|(sender, message)| {
            results.iter().any(|result| is_release(*sender, message, result))
        }),
        was_delivered: group
            .list_outputs()
            .values()
            .any(|entries| entries.len() == batch_size && entries.contains(&victim.entry)),
    }
}

#[test]
fn holder_releases_nothing_derived_from_an_input_that_two_members_attest() {
    for step in STEPS {
        let outcome = run_attack(step, 2);
        assert!(!outcome.was_released && outcome.was_delivered, "step {step}");
    }
}

#[test]
fn control_with_three_attestations_releases_the_forgery() {
    assert_eq!(STEPS.map(|step| run_attack(step, 3).was_released), [true; 2]);
}
