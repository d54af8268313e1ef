//! The gateways' answers to the health checks of a seeded run, and the check of what sources conclude.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use qmix_protocol::api::{Health, MemberStatus};
use qmix_protocol::signed_status::{StatusNonce, StatusProof};
use qmix_protocol::{Epoch, GroupIndex, MemberIndex, Peer};
use qmix_source_core::HealthList;
use rand::Rng;

use super::operations::{build_health_list, build_status_proof};
use super::packets::list_gateways;
use crate::simulator::deployment::CASCADE;
use crate::simulator::node::NodeIndex;
use crate::simulator::world::World;

#[derive(Default)]
pub struct HealthChecks {
    /// The first answer with f+1 statuses that any gateway has sent.
    first_answer: Option<HealthList>,
    /// For each source, the epochs that honest members have offered since it built its last packet.
    offered_epochs: BTreeMap<usize, BTreeSet<Epoch>>,
}

fn is_member_honest(world: &World, member: MemberIndex) -> bool {
    let nodes = world.find_nodes(Peer { group: GroupIndex(0), member });
    nodes.into_iter().all(|node| world.nodes[node].is_honest())
}

fn get_offered_epoch(list: &HealthList) -> Option<Epoch> {
    match list.answers[&CASCADE] {
        Health::Accepting { epoch, .. } => Some(epoch),
        Health::Refusing(_) => None,
    }
}

impl HealthChecks {
    /// Returns the answer of `node`, or `None` if it is down. It conceals the members' refusals, so that
    /// packets also arrive during faults.
    pub fn build_answer(
        &mut self,
        world: &World,
        source_index: usize,
        node: NodeIndex,
        proof: Option<StatusProof>,
    ) -> Option<HealthList> {
        let status = MemberStatus { refusal: None, ..world.nodes[node].get_status(world.now)? };
        let fault_count = world.deployment.committees[0].fault_count();
        let proof = proof.filter(|proof| proof.find_accepted_epoch(fault_count).is_some());
        let epochs = self.offered_epochs.entry(source_index).or_default();
        let statuses = proof.iter().flat_map(|proof| &proof.statuses);
        let honest_statuses = statuses.filter(|item| is_member_honest(world, *item.0));
        epochs.extend(honest_statuses.filter_map(|item| item.1.status.admission.clone().ok()));
        let list = build_health_list(world, node, &status, proof);
        if list.proofs.is_empty() && world.nodes[node].is_honest() {
            epochs.extend(get_offered_epoch(&list));
        } else if !list.proofs.is_empty() {
            self.first_answer.get_or_insert_with(|| list.clone());
        }
        Some(list)
    }

    /// Returns an answer with which the cheaters offer the epoch of the first answer without asking an
    /// honest member. Returns `None` if `node` is honest, or has chosen to run a round.
    pub fn forge_answer(
        &self,
        world: &mut World,
        node: NodeIndex,
        nonce: StatusNonce,
    ) -> Option<HealthList> {
        let mut list = self.first_answer.clone().filter(|_| !world.nodes[node].is_honest())?;
        let choice = world.rng.random_range(0..4);
        let gateways = list_gateways(world).into_iter();
        let gateways = gateways.map(|index| (world.nodes[index].peer.member, index));
        let signers = match choice {
            0 => return None,
            1 => return Some(list),
            2 => Vec::from_iter(gateways.filter(|item| !world.nodes[item.1].is_honest())),
            _ => Vec::from_iter(gateways.map(|(member, _)| (member, node))),
        };
        let proof = build_status_proof(world, nonce, get_offered_epoch(&list)?, signers);
        list.proofs.insert(CASCADE, proof);
        Some(list)
    }

    /// Fails unless an honest member has offered `epoch` to the source, which builds a packet for it.
    pub fn check_packet(&mut self, source_index: usize, epoch: Epoch) -> Result<()> {
        let epochs = self.offered_epochs.remove(&source_index).unwrap_or_default();
        let tip = source_index + 1;
        ensure!(
            epochs.contains(&epoch),
            "tip {tip} uses epoch {epoch}, which no honest member offered"
        );
        Ok(())
    }
}
