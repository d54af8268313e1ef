//! Who may send which object to whom.

use super::{ObjectId, Part};
use crate::context::Context;
use crate::ids::{GroupIndex, MemberSet, Peer};
use crate::join::Join;

/// The members from which one member takes the fragments of an object.
#[derive(Clone, Copy, Debug)]
pub struct Senders {
    pub group: GroupIndex,
    pub members: MemberSet,
}

impl Senders {
    pub fn contains(self, peer: Peer) -> bool {
        peer.group == self.group && self.members.contains(peer.member)
    }

    pub fn iter(self) -> impl Iterator<Item = Peer> {
        self.members.iter().map(move |member| Peer { group: self.group, member })
    }
}

/// Returns `None` if `receiver` must not get `object`.
pub fn get_senders(context: &Context, object: ObjectId, receiver: Peer) -> Option<Senders> {
    let committees = &context.config.committees;
    let (group, committee) = (receiver.group, committees.get(receiver.group.index())?);
    match object {
        ObjectId::Batch(_, Part::Step { step, slice }) => {
            let (step, slice_count) = (usize::from(step), committee.layout.max_slice_count());
            (slice < slice_count && committee.get_joiner(step)? == receiver.member)
                .then(|| Senders { group, members: committee.get_holders(step - 1) })
        }
        ObjectId::Batch(_, Part::Handoff) => {
            let upstream = &committees[group.previous()?.index()];
            Some(Senders { group: upstream.group, members: upstream.get_last_holders() })
        }
        ObjectId::Batch(_, Part::Output) if group.next().index() < committees.len() => None,
        _ => Some(Senders {
            group,
            members: committee.members().difference(MemberSet::of(receiver.member)),
        }),
    }
}

/// Returns whether this member may send `object` to `receiver`.
pub fn may_send(context: &Context, object: ObjectId, receiver: Peer) -> bool {
    get_senders(context, object, receiver).is_some_and(|item| item.contains(context.own_position()))
}

/// Returns whether `receiver`, if it may get `object`, gets it without a request.
pub fn is_push_receiver(context: &Context, object: ObjectId, receiver: Peer) -> bool {
    match object {
        ObjectId::Batch(_, Part::Step { .. } | Part::Handoff) => true,
        ObjectId::Batch(_, Part::Output) => {
            !context.committee().get_last_holders().contains(receiver.member)
        }
        _ => false,
    }
}

/// Returns the join that `object` is a step for.
pub fn get_join(context: &Context, object: ObjectId) -> Option<Join> {
    let ObjectId::Batch(_, Part::Step { step, .. }) = object else { return None };
    Join::new(context.committee().layout, step.into())
}

/// Returns whether this member's push of `object` has shards. It sends them on request in any case.
pub fn is_shard_sender(context: &Context, object: ObjectId) -> bool {
    get_join(context, object).is_none_or(|join| join.shard_senders.contains(context.own_index()))
}
