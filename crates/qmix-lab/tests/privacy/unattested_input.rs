//! Members give an honest holder an input that has only the victim's packet, and wait for it to
//! reveal the output.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use qmix_crypto::peel_layers;
use qmix_protocol::blob::{Blob, CHUNK_PACKET_COUNT};
use qmix_protocol::driver::JobOutput;
use qmix_protocol::mixing::{self, Attestation, Plan, StepSummary};
use qmix_protocol::transfer::{self, ObjectKind};
use qmix_protocol::{Epoch, MemberIndex, MemberSet, Message};

use crate::group::Group;

struct Outcome {
    /// An honest member peeled the forged input.
    was_peeled: bool,
    /// An honest member sent the result, or its digest.
    was_released: bool,
    was_delivered: bool,
}

/// The first `colluder_count` workers forge and attest the first step that crosses a link.
fn run_attack(colluder_count: usize) -> Outcome {
    let mut group = Group::start();
    let victim = group.build_tip();
    let plan = Plan::new(&group.committee, Default::default());
    let step = plan.iter_stops().next().unwrap();
    let workers = plan.get_workers(step - 1);
    let joiner = plan.get_workers(step).difference(workers).iter().next().unwrap();
    let senders = plan.get_senders(step, joiner);
    let colluders: MemberSet =
        senders.iter().chain(workers.difference(senders).iter()).take(colluder_count).collect();
    let (keys, length) = (group.derive_keys(), group.get_packet_length());
    let packets = std::slice::from_ref(&victim.packet);
    let forge_step = |step| Blob {
        chunks: peel_layers(&keys[..step], packets, length, CHUNK_PACKET_COUNT).chunks,
    };
    let results: Vec<_> = (step + 1..=keys.len()).map(forge_step).collect();

    let forged = forge_step(step);
    let is_target = move |object: transfer::ObjectId| object.kind == ObjectKind::Step(step as u8);
    group.interceptor = Box::new(move |sender, message| match message {
        _ if !colluders.contains(sender) => vec![message],
        Message::Attestations(mut message) => {
            let summary = StepSummary { digest: forged.compute_digest(), packet_count: 1 };
            message.steps = [(step as u8, Attestation { summary, has_data: true })].into();
            vec![message.into()]
        }
        Message::Transfer(transfer::Message::Manifest { object, .. }) if is_target(object) => vec![
            transfer::Message::Manifest { object, manifest: forged.get_manifest() }.into(),
            transfer::Message::Chunk { object, index: 0, chunk: forged.chunks[0].clone() }.into(),
        ],
        Message::Transfer(transfer::Message::Chunk { .. }) => vec![],
        _ => vec![message],
    });
    let honest_results = Rc::new(RefCell::new(Vec::new()));
    let observed_results = honest_results.clone();
    group.job_observer = Box::new(move |member, output| {
        if let JobOutput::Mixing(mixing::JobOutput::Peeled { data, .. }) = output
            && !colluders.contains(member)
        {
            observed_results.borrow_mut().push(data.blob.clone());
        }
    });
    group.save_packets(Epoch(0), [(MemberIndex(0), victim.packet.clone())]);
    group.run_for(Duration::from_secs(30));

    let is_release = |message: &Message, result: &Blob| match message {
        Message::Attestations(message) => {
            message.steps.values().any(|item| item.summary.digest == result.compute_digest())
        }
        Message::Transfer(transfer::Message::Manifest { manifest, .. }) => {
            *manifest == result.get_manifest()
        }
        Message::Transfer(transfer::Message::Chunk { chunk, .. }) => result.chunks.contains(chunk),
        _ => false,
    };
    let mut honest_messages =
        group.messages.iter().filter(|(sender, _)| !colluders.contains(*sender));
    Outcome {
        was_peeled: honest_results.take().iter().any(|blob| results.contains(blob)),
        was_released: honest_messages
            .any(|(_, message)| results.iter().any(|result| is_release(message, result))),
        was_delivered: group
            .list_outputs()
            .values()
            .any(|entries| entries.len() > 1 && entries.contains(&victim.entry)),
    }
}

#[test]
fn holder_releases_nothing_derived_from_an_input_that_two_members_attest() {
    let outcome = run_attack(2);
    assert!(outcome.was_peeled && !outcome.was_released && outcome.was_delivered);
}

#[test]
fn control_with_three_attestations_isolates_the_victim() {
    assert!(run_attack(3).was_released);
}
