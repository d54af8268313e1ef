//! Collects the members' signed statuses for the nonces of this gateway's sources, and signs those
//! of the other gateways. Nothing is sent while no source asks.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use qmix_crypto::{Digest, MerkleTree};

use crate::api::Response;
use crate::context::Context;
use crate::directory::MAX_CASCADE_COUNT;
use crate::driver::{Action, RequestId};
use crate::ids::{MemberIndex, MemberSet, Time};
use crate::message::status::Message;
use crate::rate_limit::RateLimit;
use crate::signed_status::{EntryStatus, SignedStatus, StatusNonce, StatusProof, StatusStatement};

/// The minimum time between two rounds of one gateway. A source waits for half of it on average.
const ROUND_INTERVAL: Duration = Duration::from_millis(50);
/// A round ends after this time with the statuses that it has. It exceeds the slowest round trip.
const ROUND_TIMEOUT: Duration = Duration::from_millis(1000);
/// A further nonce gets no proof, so its source asks other members.
const MAX_NONCE_COUNT: usize = 4096;

#[derive(Debug)]
struct Round {
    tree: MerkleTree,
    root: Digest,
    /// The request for each leaf of `tree`.
    requests: Vec<RequestId>,
    /// Verified. They include the gateway's own.
    statuses: BTreeMap<MemberIndex, SignedStatus>,
    /// The members that have replied, also with an invalid signature.
    repliers: MemberSet,
    deadline: Time,
}

impl Round {
    /// Returns the members whose statuses the sources get, or `None` while further ones may help.
    ///
    /// The f fastest replies may be lies. So a newer directory or another open set ends the round only
    /// once 2f+1 members have replied, and a refusal that the gateway does not share needs 2f+1.
    fn select_members(&self, context: &mut Context) -> Option<MemberSet> {
        let own = &self.statuses[&context.own_index()].status;
        let committee = context.committee();
        let find_agreement = |is_counted: &dyn Fn(&EntryStatus) -> bool| {
            let counted = self.statuses.iter().filter(|(_, item)| is_counted(&item.status));
            let select_equal = |(_, first): (_, &SignedStatus)| -> MemberSet {
                (counted.clone())
                    .filter(|(_, item)| {
                        (&item.status.admission, &item.status.open_set)
                            == (&first.status.admission, &first.status.open_set)
                    })
                    .map(|(&member, _)| member)
                    .collect()
            };
            counted.clone().map(select_equal).find(|set| set.len() > committee.fault_count())
        };
        let is_useful =
            |status: &EntryStatus| status.admission.is_ok() || status.admission == own.admission;
        let agreeing_members = find_agreement(&|status| {
            is_useful(status)
                && status.directory_version <= own.directory_version
                && status.open_set == own.open_set
        });
        let refusal_count = self.statuses.values().filter(|item| !is_useful(&item.status)).count();
        let is_final = self.repliers == committee.members()
            || refusal_count >= committee.quorum_size()
            || (self.statuses.len() >= committee.quorum_size()
                && find_agreement(&is_useful).is_some());
        agreeing_members.or_else(|| {
            (is_final || context.is_due(self.deadline))
                .then(|| self.statuses.keys().copied().collect())
        })
    }

    fn respond(&mut self, context: &mut Context, members: MemberSet) {
        self.statuses.retain(|&member, _| members.contains(member));
        for (index, &id) in self.requests.iter().enumerate() {
            let (path, statuses) = (self.tree.get_proof(index), self.statuses.clone());
            let response = Response::Status(Some(StatusProof { path, statuses }));
            context.actions.push(Action::Respond { id, response });
        }
    }
}

#[derive(Debug, Default)]
pub struct StatusRounds {
    /// The leaves for the next round.
    queue: Vec<(RequestId, Digest)>,
    next_round_time: Time,
    rounds: VecDeque<Round>,
    /// The other gateways' roots that the next poll signs.
    unsigned_roots: Vec<(MemberIndex, Digest)>,
    signing_limits: BTreeMap<MemberIndex, RateLimit>,
}

impl StatusRounds {
    pub fn handle_nonce(&mut self, context: &mut Context, id: RequestId, nonce: StatusNonce) {
        if self.queue.len() < MAX_NONCE_COUNT {
            self.queue.push((id, nonce.compute_leaf()));
        } else {
            context.actions.push(Action::Respond { id, response: Response::Status(None) });
        }
    }

    pub fn handle_message(&mut self, context: &Context, from: MemberIndex, message: Message) {
        match message {
            // The burst covers the requests that a delay on the link has brought together.
            Message::Request { root } => {
                let limit = self.signing_limits.entry(from).or_default();
                if limit.try_consume(context.now, ROUND_INTERVAL / 2, ROUND_TIMEOUT) {
                    self.unsigned_roots.push((from, root));
                }
            }
            Message::Reply { root, signed } => {
                let is_awaiting =
                    |round: &&mut Round| round.root == root && !round.repliers.contains(from);
                let Some(round) = self.rounds.iter_mut().find(is_awaiting) else { return };
                round.repliers.insert(from);
                // A longer list could make the sources' answers exceed their limit.
                let cascade_count =
                    signed.status.open_set.as_ref().map_or(0, |set| set.cascades.len());
                if cascade_count <= MAX_CASCADE_COUNT
                    && signed.is_valid(context.committee(), from, root)
                {
                    round.statuses.insert(from, signed);
                }
            }
        }
    }

    /// Returns whether the caller must call [`Self::sign_roots`] in this poll.
    pub fn needs_status(&self, context: &mut Context) -> bool {
        self.is_round_due(context) || !self.unsigned_roots.is_empty()
    }

    fn is_round_due(&self, context: &mut Context) -> bool {
        !self.queue.is_empty() && context.is_due(self.next_round_time)
    }

    /// `status` must be of the current poll, and so later than every root.
    pub fn sign_roots(&mut self, context: &mut Context, status: &EntryStatus) {
        let sign_root = |context: &Context, root| SignedStatus {
            status: status.clone(),
            signature: context.signer().sign(&StatusStatement { root, status }),
        };
        for (member, root) in self.unsigned_roots.drain(..) {
            let signed = sign_root(context, root);
            context.send_to_member(member, Message::Reply { root, signed });
        }
        if self.is_round_due(context) {
            let (requests, leaves) = self.queue.drain(..).unzip();
            let tree = MerkleTree::new(leaves);
            let (root, own_index) = (tree.root(), context.own_index());
            context.broadcast(Message::Request { root });
            self.next_round_time = context.now + ROUND_INTERVAL;
            self.rounds.push_back(Round {
                tree,
                root,
                requests,
                statuses: [(own_index, sign_root(context, root))].into(),
                repliers: MemberSet::of(own_index),
                deadline: context.now + ROUND_TIMEOUT,
            });
        }
    }

    /// Answers the sources of each round that has ended.
    pub fn finish_rounds(&mut self, context: &mut Context) {
        self.rounds.retain_mut(|round| {
            let members = round.select_members(context);
            members.map(|members| round.respond(context, members)).is_none()
        });
    }
}

#[cfg(test)]
mod tests;
