//! What the seeded and the timed simulator do alike for a task of the source core.

use std::collections::BTreeMap;

use anyhow::Result;
use bytes::Bytes;
use qmix_protocol::MemberIndex;
use qmix_protocol::api::{Health, MemberStatus, Refusal, RefusalReason, Response};
use qmix_protocol::context::encode;
use qmix_protocol::directory::RelayDescriptor;
use qmix_source_core::{
    Event, MemberRequest, Operation, Saved, SendError, SourceCore, Submission, Task, Tip,
};
use rand::SeedableRng;

use super::{build_tip_body, build_tip_id};
use crate::simulator::Random;
use crate::simulator::deployment::MAILBOX_NAME;
use crate::simulator::node::{Node, NodeIndex};
use crate::simulator::world::World;

/// Creates the task that sends the tip of `source_index`, and tells the checker of that tip.
pub fn start_submission(
    core: &SourceCore,
    world: &mut World,
    source_index: usize,
) -> Result<Task<Result<Saved, SendError>>> {
    let id = build_tip_id(source_index);
    let tip = Tip::from_parts(id, MAILBOX_NAME.into(), build_tip_body(id))?;
    world.checker.deliveries.observe_tip(id);
    let rng = Box::new(Random::from_rng(&mut world.rng));
    Ok(core.start_submission(rng, Submission::from_tip(tip)))
}

/// `relay` is an entry member in the sources' directory.
pub fn parse_member(relay: &RelayDescriptor) -> MemberIndex {
    MemberIndex(relay.name.parse().expect("the name is the index"))
}

/// Executes an operation that uses no connection.
pub fn execute_locally(world: &mut World, operation: Operation) -> Event {
    match operation {
        Operation::FetchDirectory(_, responder) => responder.complete(()),
        Operation::ReadDirectory(responder) => responder.complete(None),
        Operation::BuildPacket { epoch, payload, responder } => {
            responder.complete(epoch.build_packets(&mut world.rng, vec![payload]).remove(0))
        }
        Operation::Compute(function) => function(),
        _ => unreachable!("the source has the newest directory, no outbox and no stamps"),
    }
}

pub fn encode_response(response: &Response) -> Bytes {
    match response {
        Response::Submit(response) => encode(response).into(),
        Response::Inclusion(response) => encode(response).into(),
    }
}

pub fn build_health(node: &Node, status: &MemberStatus) -> Health {
    let offer = status.submission_epoch.and_then(|epoch| status.epoch_keys.get_key_value(&epoch));
    match (&status.refusal, offer) {
        (Some(refusal), _) => Health::Refusing(refusal.clone()),
        (None, None) => {
            Health::Refusing(Refusal { reason: RefusalReason::NotReady, retry_after_ms: 0 })
        }
        (None, Some((&epoch, keys))) => Health::Accepting {
            epoch,
            keys: keys.clone(),
            opening_proof: None,
            timestamps: BTreeMap::new(),
            directory_version: node.directory_version,
        },
    }
}

/// Returns what the relay of `node` answers without asking its member, or `None` if it is down.
pub fn answer_from_status(
    world: &World,
    node: NodeIndex,
    request: MemberRequest,
) -> Option<Vec<u8>> {
    let (node, status) = (&world.nodes[node], world.nodes[node].get_status(world.now)?);
    Some(match request {
        // Only seeded runs make this request. They conceal the member's refusal, so that packets also
        // arrive during faults.
        MemberRequest::Health { .. } => {
            encode(&build_health(node, &MemberStatus { refusal: None, ..status }))
        }
        MemberRequest::OpenEpoch { .. } => encode(&status.epoch),
        MemberRequest::DirectoryVersion => encode(&node.directory_version),
        request => unreachable!("{request:?} needs a stamp or a newer directory"),
    })
}
