//! Checks every action of the honest members, and what reaches the mailbox.

mod delivery;
mod handoffs;
mod messages;
mod rollback;
mod transfers;
mod view_end;

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Result, bail, ensure};
use qmix_crypto::{Digest, hash_value};
use qmix_protocol::committee::Committee;
use qmix_protocol::directory::Parameters;
use qmix_protocol::driver::Event;
use qmix_protocol::transfer::ObjectId;
use qmix_protocol::{
    Action, BatchNumber, Epoch, GroupIndex, MemberIndex, MemberSet, Message, Peer, Time, agreement,
    entry,
};

use super::Summary;
use super::deployment::Deployment;
use super::node::Node;
use super::plan::Plan;
use super::world::format_peer;
pub use delivery::{Deliveries, OpenedBatch};
use handoffs::Ciphertexts;
use messages::Slot;
pub use rollback::Rollbacks;
use transfers::SentFragments;
use view_end::ViewMessages;

/// The epoch, lane and height of a block.
type BlockPosition = (Epoch, MemberIndex, u64);

pub struct Checker {
    pub deliveries: Deliveries,
    pub rollbacks: Rollbacks,
    parameters: Parameters,
    committees: Vec<Arc<Committee>>,
    /// What each honest member signed in each slot.
    member_slots: BTreeMap<(Peer, Slot), Digest>,
    view_messages: ViewMessages,
    /// Results on which all honest members of a group must agree.
    group_slots: BTreeMap<(GroupIndex, Slot), Digest>,
    /// What the honest members of each group have sent of each object.
    fragments: BTreeMap<(GroupIndex, ObjectId), SentFragments>,
    ciphertexts: Ciphertexts,
    decision_views: BTreeMap<(GroupIndex, BatchNumber), u64>,
    certified_outputs: BTreeMap<(GroupIndex, BatchNumber), Digest>,
    /// The exit members that have given each output to their bucket stores.
    storing_members: BTreeMap<BatchNumber, MemberSet>,
    decided_heights: BTreeMap<(Epoch, MemberIndex), u64>,
    /// The highest `total_packet_count` of the forks that honest members have acknowledged.
    total_packet_counts: BTreeMap<BlockPosition, u64>,
    /// The last batch for which each entry member has reported.
    reported_batches: BTreeMap<MemberIndex, BatchNumber>,
    /// That batch at the time when the member signed a block's receipt.
    receipt_signers: BTreeMap<(BlockPosition, MemberIndex), BatchNumber>,
}

/// Returns the batch of the report that `action` sends.
fn get_report_batch(action: &Action) -> Option<BatchNumber> {
    let Action::Send { message: Message::Agreement(message), .. } = action else { return None };
    let agreement::Message::Report(signed) = message else { return None };
    Some(signed.report.batch)
}

impl Checker {
    pub fn new(plan: &Plan, deployment: &Deployment) -> Self {
        Self {
            deliveries: Deliveries::new(plan, deployment),
            rollbacks: Rollbacks::default(),
            parameters: plan.parameters.clone(),
            committees: deployment.committees.clone(),
            member_slots: BTreeMap::new(),
            view_messages: ViewMessages::default(),
            group_slots: BTreeMap::new(),
            fragments: BTreeMap::new(),
            ciphertexts: Ciphertexts::default(),
            decision_views: BTreeMap::new(),
            certified_outputs: BTreeMap::new(),
            storing_members: BTreeMap::new(),
            decided_heights: BTreeMap::new(),
            total_packet_counts: BTreeMap::new(),
            reported_batches: BTreeMap::new(),
            receipt_signers: BTreeMap::new(),
        }
    }

    /// Sees the actions of one poll when the member queues them. A power loss may discard them.
    pub fn observe_queued_actions(
        &mut self,
        now: Time,
        node: &Node,
        actions: &[Action],
    ) -> Result<()> {
        let member = node.peer.member;
        for action in actions {
            self.rollbacks.observe_queued_action(node.peer, action);
            match *action {
                Action::Emit(ref event) => self.observe_event(node, event)?,
                Action::StoreOutput { batch, .. } => {
                    self.storing_members.entry(batch).or_default().insert(member);
                }
                Action::Send {
                    to,
                    message: Message::Entry(entry::Message::ReceiptShare { epoch, height, .. }),
                } => {
                    // A poll is atomic, so its report for an earlier epoch precedes the signature.
                    let batches = actions.iter().filter_map(get_report_batch).filter(|&batch| {
                        let status = node.get_status(now).expect("the member has just been polled");
                        // A report for an earlier batch than the open one is a repeat.
                        batch == status.open_batch && status.epoch < epoch
                    });
                    let batch = batches.chain(self.reported_batches.get(&member).copied()).max();
                    let block = (epoch, to.member, height);
                    self.receipt_signers.insert((block, member), batch.unwrap_or_default());
                }
                _ => {}
            }
        }
        if node.is_honest() && !self.rollbacks.is_undetected(node.peer) {
            self.view_messages.check_queued_actions(node.peer, actions)?;
        }
        Ok(())
    }

    pub fn observe_start(&mut self, node: &Node) {
        self.rollbacks.observe_start(node);
        self.view_messages.observe_start(node);
    }

    /// The inner members of faulty nodes are unmodified, so their events are checked too.
    fn observe_event(&mut self, node: &Node, event: &Event) -> Result<()> {
        let Peer { group, member } = node.peer;
        match *event {
            Event::Reported { batch } if group == GroupIndex(0) && node.is_following_protocol() => {
                // A freeze counts as a report, so an early one would weaken `find_next_batch`.
                let is_decided = |batch| self.decision_views.contains_key(&(group, batch));
                ensure!(
                    batch.previous().and_then(BatchNumber::previous).is_none_or(is_decided),
                    "member {member} froze batch {batch} with two undecided batches before it"
                );
                let reported = self.reported_batches.entry(member).or_default();
                *reported = batch.max(*reported);
            }
            Event::Decided { batch, view } => {
                self.decision_views.entry((group, batch)).or_insert(view);
            }
            Event::LanesDecided { epoch, ref lane_heights, .. } => {
                for (lane, &height) in (0..).map(MemberIndex).zip(lane_heights) {
                    let decided = self.decided_heights.entry((epoch, lane)).or_default();
                    *decided = height.max(*decided);
                }
            }
            Event::Certified { batch, packet_count, digest, .. } => {
                let min_batch_size = self.parameters.min_batch_size;
                ensure!(
                    packet_count >= min_batch_size,
                    "group {group} certified batch {batch} with {packet_count} packets, below \
                     min_batch_size {min_batch_size}"
                );
                let first = *self.certified_outputs.entry((group, batch)).or_insert(digest);
                ensure!(first == digest, "group {group} certified two outputs for batch {batch}");
                // The exit retires a batch on this certificate alone.
                let copy_count = self.storing_members.get(&batch).map_or(0, |item| item.len());
                ensure!(
                    group.next().index() < self.committees.len()
                        || copy_count >= self.committees[group.index()].quorum_size(),
                    "the exit certified batch {batch} when only {copy_count} members stored it"
                );
            }
            Event::Alarm { ref reason } if node.is_honest() => {
                bail!("member {} raised an alarm: {reason}", format_peer(node.peer));
            }
            _ => {}
        }
        Ok(())
    }

    /// Returns the first batch for which no honest signer had reported when it signed the receipt.
    pub fn find_next_batch(
        &self,
        block: BlockPosition,
        signers: impl Iterator<Item = MemberIndex>,
    ) -> BatchNumber {
        // The gateway's own signature crosses no link, so its latest report stands in.
        let get_reported = |signer| {
            self.receipt_signers.get(&(block, signer)).or(self.reported_batches.get(&signer))
        };
        signers.filter_map(get_reported).max().copied().unwrap_or_default().next()
    }

    /// Returns the reason for which the run is not finished.
    pub fn check_progress(&self, now: Time, nodes: &[Node]) -> Result<(), String> {
        let last_batch = self.deliveries.check_progress(nodes)?;
        for node in nodes.iter().filter(|node| node.is_honest() && !node.is_stopped) {
            let is_current = node.get_status(now).is_some_and(|status| {
                status.is_signing()
                    && status.missing_data.is_empty()
                    && status.retired_batch >= last_batch
            });
            if !is_current {
                let name = format_peer(node.peer);
                return Err(format!(
                    "member {name} abstains, lacks data or has not retired batch {last_batch}"
                ));
            }
        }
        Ok(())
    }

    pub fn finish(
        &self,
        now: Time,
        event_count: u64,
        cancelled_shard_count: usize,
    ) -> Result<Summary> {
        let fault_count = self.committees[0].fault_count() as u64;
        let count_views =
            |min_view| self.decision_views.values().filter(|&&v| v >= min_view).count();
        let (detected_rollback_count, undetected_rollback_count) = self.rollbacks.get_counts();
        Ok(Summary {
            virtual_time: now.0,
            event_count,
            cancelled_shard_count,
            decision_count: count_views(0),
            view_change_count: count_views(1),
            coin_decision_count: count_views(fault_count + 1),
            tip_count: self.deliveries.check_deadlines()?,
            detected_rollback_count,
            undetected_rollback_count,
            digest: hash_value("qmix/simulator-run", &self.group_slots),
        })
    }
}
