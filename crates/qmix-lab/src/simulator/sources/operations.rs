//! What the seeded and the timed simulator do alike for a task of the source core.

use std::collections::BTreeMap;

use anyhow::Result;
use bytes::Bytes;
use qmix_crypto::MerkleTree;
use qmix_protocol::api::{Health, MemberStatus, Refusal, RefusalReason, Response};
use qmix_protocol::context::encode;
use qmix_protocol::directory::RelayDescriptor;
use qmix_protocol::signed_status::{
    EntryStatus, SignedStatus, StatusNonce, StatusProof, StatusStatement,
};
use qmix_protocol::{Epoch, MemberIndex};
use qmix_source_core::{
    Event, HealthList, MemberRequest, Operation, Saved, SendError, SourceCore, Submission, Task,
    Tip,
};
use rand::SeedableRng;

use super::{build_long_tip_body, build_tip_body, build_tip_id};
use crate::simulator::Random;
use crate::simulator::deployment::{CASCADE, MAILBOX_NAME};
use crate::simulator::node::{Node, NodeIndex};
use crate::simulator::world::World;

/// Creates the task that sends the tip of `source_index`, and tells the checker of that tip.
pub fn start_submission(
    core: &SourceCore,
    world: &mut World,
    source_index: usize,
) -> Result<Task<Result<Saved, SendError>>> {
    let id = build_tip_id(source_index);
    let is_large = world.plan.parameters.get_packet_size().is_large();
    let body = if is_large { build_long_tip_body(id) } else { build_tip_body(id) };
    let tip = Tip::from_long_parts(id, MAILBOX_NAME.into(), body)?;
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
        Response::Status(_) => unreachable!("it is part of a handshake"),
    }
}

/// `signed_epoch` is the one that f+1 members offer.
fn build_health(node: &Node, status: &MemberStatus, signed_epoch: Option<Epoch>) -> Health {
    let mut epochs = signed_epoch.into_iter().chain(status.submission_epoch);
    match (&status.refusal, epochs.find_map(|epoch| status.epoch_keys.get_key_value(&epoch))) {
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

/// Returns the answer that `node` sends with its handshake.
pub fn build_health_list(
    world: &World,
    node: NodeIndex,
    status: &MemberStatus,
    proof: Option<StatusProof>,
) -> HealthList {
    let fault_count = world.deployment.committees[0].fault_count();
    let signed_epoch = proof.as_ref().and_then(|proof| proof.find_accepted_epoch(fault_count));
    HealthList {
        answers: [(CASCADE, build_health(&world.nodes[node], status, signed_epoch))].into(),
        proofs: proof.map(|proof| (CASCADE, proof)).into_iter().collect(),
    }
}

/// Returns a proof for `nonce` alone. Each of `signers` is the index that it lists, with the member that signs.
pub fn build_status_proof(
    world: &World,
    nonce: StatusNonce,
    epoch: Epoch,
    signers: impl IntoIterator<Item = (MemberIndex, NodeIndex)>,
) -> StatusProof {
    let tree = MerkleTree::new(vec![nonce.compute_leaf()]);
    let sign_status = |(member, node): (MemberIndex, NodeIndex)| {
        let node = &world.nodes[node];
        let directory_version = node.directory_version;
        let status = EntryStatus { admission: Ok(epoch), directory_version, open_set: None };
        let statement = StatusStatement { root: tree.root(), status: &status };
        let signature = world.deployment.build_config(node).signer.sign(&statement);
        (member, SignedStatus { status, signature })
    };
    StatusProof {
        path: tree.get_proof(0),
        statuses: signers.into_iter().map(sign_status).collect(),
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
        MemberRequest::OpenEpoch { .. } => encode(&status.epoch),
        MemberRequest::DirectoryVersion => encode(&node.directory_version),
        request => unreachable!("{request:?} needs a stamp or a newer directory"),
    })
}
