//! Tells the rollbacks that the recovery check must detect from those that it cannot.

use std::collections::{BTreeMap, BTreeSet};

use qmix_protocol::{Action, MemberSet, Message, Peer, recovery};

use crate::simulator::node::Node;

/// A recovery check that runs on a rolled-back disk.
#[derive(Default)]
struct Check {
    nonce: [u8; 16],
    responders: MemberSet,
    is_rollback_proved: bool,
}

#[derive(Default)]
pub struct Rollbacks {
    /// The log index to which each member's disk was last rolled back.
    log_indexes: BTreeMap<Peer, u64>,
    /// The highest log index of the watermarks that each member has sent.
    sent_log_indexes: BTreeMap<Peer, u64>,
    checks: BTreeMap<Peer, Check>,
    /// These members' disks were old, but no honest reply exceeded them, so they may sign twice.
    undetected: BTreeSet<Peer>,
    detected_count: usize,
}

impl Rollbacks {
    pub fn observe_rollback(&mut self, node: &Node) {
        self.log_indexes.insert(node.peer, node.disk.log_index);
    }

    pub fn observe_start(&mut self, node: &Node) {
        self.checks.remove(&node.peer);
        let log_index = Some(&node.disk.log_index);
        if self.log_indexes.get(&node.peer) == log_index
            && self.sent_log_indexes.get(&node.peer) > log_index
        {
            self.checks.insert(node.peer, Check::default());
        }
    }

    pub(super) fn observe_sent_watermark(&mut self, peer: Peer, log_index: u64) {
        let highest = self.sent_log_indexes.entry(peer).or_default();
        *highest = log_index.max(*highest);
    }

    pub fn observe_delivery(&mut self, sender: &Node, receiver: &Node, message: &Message) {
        if let Message::Recovery(recovery::Message::Reply { nonce, watermark, .. }) = message
            && let Some(check) = self.checks.get_mut(&receiver.peer)
            && *nonce == check.nonce
            && !check.responders.contains(sender.peer.member)
        {
            check.responders.insert(sender.peer.member);
            check.is_rollback_proved |= sender.is_honest()
                && watermark.is_some_and(|item| item.watermark.log_index > receiver.disk.log_index);
        }
    }

    pub(super) fn observe_queued_action(&mut self, peer: Peer, action: &Action) {
        let Some(check) = self.checks.get_mut(&peer) else { return };
        match action {
            Action::Send {
                message: Message::Recovery(recovery::Message::Recover { nonce }),
                ..
            } => {
                check.nonce = *nonce;
            }
            // The first write ends the check.
            Action::PutRecord { .. } => {
                if check.is_rollback_proved {
                    self.detected_count += 1;
                } else {
                    self.undetected.insert(peer);
                }
                self.checks.remove(&peer);
            }
            _ => {}
        }
    }

    pub(super) fn is_rolled_back(&self, peer: Peer) -> bool {
        self.log_indexes.contains_key(&peer)
    }

    pub(super) fn is_undetected(&self, peer: Peer) -> bool {
        self.undetected.contains(&peer)
    }

    /// Returns the numbers of detected and of undetected rollbacks.
    pub(super) fn get_counts(&self) -> (usize, usize) {
        (self.detected_count, self.undetected.len())
    }
}
