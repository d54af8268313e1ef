//! The deterministic function from an open set and a quorum's votes to the next set.

use std::collections::{BTreeMap, BTreeSet};

use super::{Condition, MIN_OPEN_COUNT, OpenSet, Vote};
use crate::committee::select_honest_lower_bound;
use crate::ids::CascadeId;

/// A set whose `sequence` is a multiple of this replaces the reserve cascade that has been open for
/// longest. With one renewal every 30 s, that happens every 6 hours.
pub(super) const ROTATION_SEQUENCE_COUNT: u64 = 720;

/// The conditions that the votes give one cascade.
#[derive(Clone, Copy, Debug, Default)]
struct ConditionBounds {
    /// f+1 votes have this condition or a better one, which suffices to open the cascade.
    lower: Condition,
    /// 2f+1 votes have this condition or a worse one, which is required to give it up.
    upper: Condition,
}

fn compute_bounds(votes: &[&Vote], fault_count: usize) -> BTreeMap<CascadeId, ConditionBounds> {
    let ids = BTreeSet::from_iter(votes.iter().flat_map(|vote| vote.conditions.keys().copied()));
    let compute = |id| {
        let get_condition = |vote: &&Vote| vote.conditions.get(&id).copied().unwrap_or_default();
        let mut conditions = Vec::from_iter(votes.iter().map(get_condition));
        conditions.sort_unstable();
        let lower = conditions[conditions.len() - 1 - fault_count];
        (id, ConditionBounds { lower, upper: conditions[2 * fault_count] })
    };
    ids.into_iter().map(compute).collect()
}

/// Returns `None` if `votes` neither change nor renew `base`. There must be at least 2f+1 of them.
pub(super) fn derive_successor(
    base: &OpenSet,
    votes: &[&Vote],
    fault_count: usize,
) -> Option<OpenSet> {
    let bounds = compute_bounds(votes, fault_count);
    let get_bounds = |id: CascadeId| bounds.get(&id).copied().unwrap_or_default();
    let open_counts = votes.iter().map(|vote| vote.open_count as usize);
    let open_count = select_honest_lower_bound(fault_count, open_counts).max(MIN_OPEN_COUNT);
    let intervals = votes.iter().map(|vote| vote.page_interval_ms);
    let is_renewal_due =
        select_honest_lower_bound(fault_count, votes.iter().map(|vote| vote.is_renewal_due));
    let sequence = base.sequence.checked_add(1)?;

    let mut set = base.clone();
    set.page_interval_ms = select_honest_lower_bound(fault_count, intervals);
    set.cascades.retain(|&id| get_bounds(id).upper > Condition::Unavailable);
    let is_closing = |id: &&CascadeId| {
        base.closing.contains(id) || get_bounds(**id).upper == Condition::Draining
    };
    set.closing = set.cascades.iter().filter(is_closing).copied().collect();

    // Closing cascades come first, and then those that have been closed for longest.
    let mut candidates = Vec::from_iter(
        (bounds.keys().copied())
            .filter(|&id| get_bounds(id).lower >= Condition::Ready && !set.is_open(id)),
    );
    candidates.sort_by_key(|id| (!set.closing.contains(id), base.last_sequences.get(id)));
    let (pinned, candidates): (Vec<_>, Vec<_>) =
        candidates.into_iter().partition(|&id| get_bounds(id).lower == Condition::Pinned);
    pinned.into_iter().for_each(|id| open_cascade(&mut set, id));

    let is_unpinned = |id: &CascadeId| get_bounds(*id).upper < Condition::Pinned;
    if sequence % ROTATION_SEQUENCE_COUNT == 0 && !candidates.is_empty() {
        let oldest = set.iter_open().find(is_unpinned);
        set.closing.extend(oldest);
    }
    let missing_count = open_count.saturating_sub(set.iter_open().count());
    candidates.into_iter().take(missing_count).for_each(|id| open_cascade(&mut set, id));
    if set.iter_open().count() > open_count && set.closing.is_empty() {
        let newest = set.iter_open().rfind(is_unpinned);
        set.closing.extend(newest);
    }

    if set.iter_open().next().is_none() || (set == *base && !is_renewal_due) {
        return None;
    }
    set.last_sequences.extend(base.cascades.iter().map(|&id| (id, base.sequence)));
    (set.last_sequences)
        .retain(|id, _| !set.cascades.contains(id) && get_bounds(*id).upper > Condition::Unlisted);
    Some(OpenSet { sequence, ..set })
}

fn open_cascade(set: &mut OpenSet, id: CascadeId) {
    if !set.closing.remove(&id) {
        set.cascades.push(id);
    }
}
