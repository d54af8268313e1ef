//! Derives the availability and the progress of the cascade from the heartbeats of this group and the next.

use std::ops::Range;

use super::{CascadeHealth, Health, Heartbeat};
use crate::api::RefusalReason;
use crate::committee::{Committee, select_honest_lower_bound};
use crate::context::Context;
use crate::ids::MemberSet;

fn is_signer(heartbeat: &Heartbeat) -> bool {
    !heartbeat.lacks_senders && !heartbeat.state.is_abstaining && !heartbeat.state.is_disk_stalled
}

/// Returns the outage that more than `fault_count` of `reasons` describe. Gateways repeat it to sources and
/// operators. A reason on which the honest members agree wins, and `DiskLow`, which keeps sources away for
/// longer, needs an honest member.
fn select_outage_reason<'a>(
    reasons: impl Iterator<Item = &'a RefusalReason>,
    groups: Range<usize>,
    fault_count: usize,
) -> Option<RefusalReason> {
    let outages = reasons.map(|reason| match *reason {
        RefusalReason::NoQuorum { group } => Some((false, group)),
        RefusalReason::DiskLow { group } => Some((true, group)),
        _ => None,
    });
    let outages = outages.map(|item| item.filter(|(_, group)| groups.contains(&group.index())));
    Some(match select_honest_lower_bound(fault_count, outages)? {
        (false, group) => RefusalReason::NoQuorum { group },
        (true, group) => RefusalReason::DiskLow { group },
    })
}

impl Health {
    fn evaluate_group(&self, context: &Context, committee: &Committee) -> Option<RefusalReason> {
        let group = committee.group;
        // The recovery check has just reached a quorum, whose heartbeats may not have arrived yet.
        if group == context.own_group() && self.is_starting(context.now) {
            return None;
        }
        let heartbeats = self.iter_heartbeats(context, group).filter(|item| is_signer(item));
        let signers = heartbeats.map(|heartbeat| &heartbeat.state);
        if signers.clone().count() < committee.quorum_size()
            || (group == context.own_group() && !self.has_enough_links(context))
        {
            Some(RefusalReason::NoQuorum { group })
        } else if signers.filter(|state| !state.is_disk_low).count() < committee.quorum_size() {
            Some(RefusalReason::DiskLow { group })
        } else {
            None
        }
    }

    /// Returns whether the proposals of a quorum of this group can get their commit votes, as a coin
    /// view requires. Nobody forwards a proposal or a vote, so it is not enough that each member
    /// hears some quorum. A quorum with working links always passes.
    fn has_enough_links(&self, context: &Context) -> bool {
        let quorum_size = context.committee().quorum_size();
        let peers = self.peers.iter().filter(|(peer, _)| peer.group == context.own_group());
        let mut signers = Vec::from_iter(
            (peers.map(|(peer, (_, heartbeat))| (peer.member, heartbeat)))
                .chain([(context.own_index(), &self.own)])
                .filter(|(_, heartbeat)| is_signer(heartbeat))
                .map(|(member, heartbeat)| (member, heartbeat.unheard_members)),
        );
        // A member that an honest peer hears, and this one does not, may have all its links.
        let hidden_members = Vec::from_iter(self.own.unheard_members.iter().filter(|&member| {
            let receivers = signers.iter().filter(|(_, unheard)| !unheard.contains(member));
            receivers.count() > context.committee().fault_count()
        }));
        signers.extend(hidden_members.into_iter().map(|member| (member, MemberSet::EMPTY)));
        let select_receivers = |senders: MemberSet, min_sender_count| -> MemberSet {
            let receivers = (signers.iter())
                .filter(|(_, unheard)| senders.difference(*unheard).len() >= min_sender_count);
            receivers.map(|&(member, _)| member).collect()
        };
        let proposers = signers.iter().filter(|&&(proposer, _)| {
            let preparers = select_receivers(MemberSet::of(proposer), 1);
            let committers = select_receivers(preparers, quorum_size).intersection(preparers);
            !select_receivers(committers, quorum_size).is_empty()
        });
        proposers.count() >= quorum_size
    }

    /// Returns the number of members of this group that see no outage.
    pub fn count_available_members(&self, context: &Context) -> usize {
        let heartbeats = self.iter_heartbeats(context, context.own_group());
        heartbeats.filter(|heartbeat| heartbeat.cascade.unavailable.is_none()).count()
    }

    pub(super) fn evaluate_cascade(&self, context: &Context) -> CascadeHealth {
        let mut own_group = self.iter_heartbeats(context, context.own_group());
        let mut health = CascadeHealth {
            unavailable: self.evaluate_group(context, context.committee()),
            delivered_batch: self.own.state.retired_batch,
            undecided_batch_count: self.own.state.undecided_batch_count,
            groups: self.evaluate_groups(context),
            is_batch_requested: own_group.any(|heartbeat| heartbeat.state.is_abstaining),
        };
        if let Some(downstream) = context.downstream() {
            let views =
                self.iter_heartbeats(context, downstream.group).map(|heartbeat| &heartbeat.cascade);
            let reasons = views.clone().filter_map(|view| view.unavailable.as_ref());
            let groups = downstream.group.index()..context.config.committees.len();
            health.unavailable = (health.unavailable)
                .or_else(|| self.evaluate_group(context, downstream))
                .or_else(|| select_outage_reason(reasons, groups, downstream.fault_count()));
            let delivered = select_honest_lower_bound(
                downstream.fault_count(),
                views.clone().map(|v| v.delivered_batch),
            );
            health.delivered_batch = delivered.max(self.own.cascade.delivered_batch);
            let undecided_counts = views.clone().map(|view| view.undecided_batch_count);
            health.undecided_batch_count = health
                .undecided_batch_count
                .max(select_honest_lower_bound(downstream.fault_count(), undecided_counts));
            health.is_batch_requested |= select_honest_lower_bound(
                downstream.fault_count(),
                views.map(|view| view.is_batch_requested),
            );
        }
        health
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ids::GroupIndex;

    #[test]
    fn two_cheaters_do_not_choose_the_reason_of_an_outage() {
        let [honest, other_group] =
            [2, 0].map(|group| RefusalReason::NoQuorum { group: GroupIndex(group) });
        for false_reason in [RefusalReason::Inactive, RefusalReason::Overloaded, other_group] {
            let mut reasons = [vec![honest.clone(); 5], vec![false_reason; 2]].concat();
            assert_eq!(select_outage_reason(reasons[5..].iter(), 0..3, 2), None);
            for _ in 0..reasons.len() {
                reasons.rotate_left(1);
                assert_eq!(select_outage_reason(reasons.iter(), 0..3, 2), Some(honest.clone()));
            }
        }
    }
}
