//! Who sends what at each join of a layer order. See `journal/direct-joins.md`.

use qmix_crypto::{JoinKind, LayerLayout};

use crate::ids::{MemberIndex, MemberSet};

/// The transfer of the packets after `step` layers, to the one member that holds the next layer but
/// not the previous one.
#[derive(Clone, Copy, Debug)]
pub struct Join {
    pub step: usize,
    pub joiner: MemberIndex,
    /// The holders of the previous layer. All of them push a header.
    pub holders: MemberSet,
    /// Those of them that also push shards.
    pub shard_senders: MemberSet,
    /// In a direct join, the only shard sender, whose shards are whole chunks. If it is faulty, the
    /// joiner skips its layers until its next join.
    pub direct_sender: Option<MemberIndex>,
}

impl Join {
    /// Returns `None` unless `step` is between two layers.
    pub fn new(layout: LayerLayout, step: usize) -> Option<Self> {
        let kind = layout.get_join_kind(step)?;
        let get_holders = |layer| MemberSet(layout.get_holder_mask(layer));
        let (holders, next_holders) = (get_holders(step - 1), get_holders(step));
        let joiner = next_holders.difference(holders).iter().next()?;
        let shard_senders = match kind {
            JoinKind::Direct => holders.difference(next_holders),
            JoinKind::Without(member) => holders.difference(MemberSet::of(MemberIndex(member))),
            JoinKind::WithoutLastJoiner if step == 1 => holders.intersection(next_holders),
            JoinKind::WithoutLastJoiner => holders.intersection(get_holders(step - 2)),
        };
        let direct_sender = shard_senders.iter().next().filter(|_| kind == JoinKind::Direct);
        Some(Self { step, joiner, holders, shard_senders, direct_sender })
    }

    /// Returns the bytes that `sender` pushes, as a multiple of the step's size.
    pub fn count_copies(&self, sender: MemberIndex) -> f64 {
        match self.direct_sender {
            _ if !self.shard_senders.contains(sender) => 0.0,
            Some(_) => 1.0,
            // Any half of the senders give the step.
            None => 2.0 / self.shard_senders.len() as f64,
        }
    }
}

/// Iterates over all joins, in ascending order of their steps.
pub fn iter_joins(layout: LayerLayout) -> impl Iterator<Item = Join> {
    (1..layout.layer_count()).filter_map(move |step| Join::new(layout, step))
}

/// Returns the copies of a batch that `sender` pushes to `receiver` in all joins.
pub fn count_path_copies(layout: LayerLayout, sender: MemberIndex, receiver: MemberIndex) -> f64 {
    let joins = iter_joins(layout).filter(|join| join.joiner == receiver);
    joins.map(|join| join.count_copies(sender)).sum()
}

/// Returns whether `sender` is the direct sender of a join of `receiver`.
pub fn has_direct_join(layout: LayerLayout, sender: MemberIndex, receiver: MemberIndex) -> bool {
    iter_joins(layout).any(|join| join.joiner == receiver && join.direct_sender == Some(sender))
}

/// Returns the members that, if honest, send `receiver` a header in every batch, whichever f members
/// are faulty. A holder that has joined directly may skip the layer.
pub fn get_regular_senders(layout: LayerLayout, receiver: MemberIndex) -> MemberSet {
    let (mut senders, mut direct_joiners) = (MemberSet::EMPTY, MemberSet::EMPTY);
    for join in iter_joins(layout) {
        if join.joiner == receiver {
            senders = senders.union(join.holders.difference(direct_joiners));
        }
        match join.direct_sender {
            Some(_) => direct_joiners.insert(join.joiner),
            None => direct_joiners.remove(join.joiner),
        }
    }
    senders
}
