//! Changes to the cascades of a draft.

use anyhow::{Context, Result, bail, ensure};
use qmix_protocol::CascadeId;
use qmix_protocol::directory::{Cascade, CascadeState, Directory, RelayDescriptor};

use super::Draft;
use super::admission_rate::change_members;

/// Fills groups and then cascades with `relays`, in their order.
pub fn split_into_cascades(
    relays: &[RelayDescriptor],
    group_count: usize,
    group_size: usize,
) -> Result<Vec<Vec<Vec<RelayDescriptor>>>> {
    let (relay_count, cascade_size) = (relays.len(), group_count * group_size);
    ensure!(
        relay_count > 0 && relay_count.is_multiple_of(cascade_size),
        "received {relay_count} descriptors; expected a multiple of {cascade_size} \
         (--groups {group_count} times --group-size {group_size})"
    );
    let split_into_groups =
        |members: &[RelayDescriptor]| members.chunks(group_size).map(Vec::from).collect();
    Ok(relays.chunks(cascade_size).map(split_into_groups).collect())
}

pub fn find_cascade(directory: &mut Directory, id: CascadeId) -> Result<&mut Cascade> {
    let cascade = directory.cascades.iter_mut().find(|cascade| cascade.id == id);
    cascade.with_context(|| format!("the directory has no cascade {id}; see `qmix authority show`"))
}

pub fn set_cascade_state(
    directory: &mut Directory,
    id: CascadeId,
    state: CascadeState,
) -> Result<()> {
    find_cascade(directory, id)?.state = state;
    Ok(())
}

/// Removes a cascade that was never published, or that is draining in the published version.
pub fn remove_cascade(
    directory: &mut Directory,
    published: Option<&Directory>,
    id: CascadeId,
) -> Result<()> {
    find_cascade(directory, id)?;
    let published_cascade = published.and_then(|published| published.get_cascade(id));
    ensure!(
        published_cascade.is_none_or(|cascade| cascade.state == CascadeState::Draining),
        "cascade {id} may hold tips; run `qmix authority cascade drain {id}` and publish that first"
    );
    directory.cascades.retain(|cascade| cascade.id != id);
    Ok(())
}

/// Refuses a `draft` that lacks a cascade of `published` without its removal, since relays would drop
/// its tips. Only a draft that follows from another directory can.
pub(super) fn check_removals(published: &Directory, draft: &Directory) -> Result<()> {
    if let Some(id) = find_dropped_cascade(published, draft) {
        anyhow::bail!(
            "the draft lacks cascade {id} of the published version {}; run `qmix authority discard`, \
             and repeat its changes",
            published.version
        );
    }
    Ok(())
}

/// Returns a cascade of `earlier` that `later` omits, or removes although it was not draining.
pub(super) fn find_dropped_cascade(earlier: &Directory, later: &Directory) -> Option<CascadeId> {
    earlier.iter_cascade_ids().find(|&id| {
        let is_removable =
            earlier.get_cascade(id).is_none_or(|cascade| cascade.state == CascadeState::Draining);
        later.get_cascade(id).is_none()
            && !(is_removable && later.iter_cascade_ids().any(|other| other == id))
    })
}

/// Returns the only cascade that lists relay `name` and is not draining.
pub fn find_member_cascade(directory: &Directory, name: &str) -> Result<CascadeId> {
    let lists_member = |cascade: &&Cascade| {
        cascade.state != CascadeState::Draining
            && cascade.iter_members().any(|relay| relay.name == name)
    };
    let ids: Vec<_> =
        directory.cascades.iter().filter(lists_member).map(|cascade| cascade.id.0).collect();
    match ids[..] {
        [id] => Ok(CascadeId(id)),
        [] => bail!("no active or standby cascade lists relay {name:?}"),
        _ => bail!("cascades {ids:?} list relay {name:?}; choose one with --cascade"),
    }
}

/// Adds a standby copy of cascade `id` with `successor` in the position of relay `name`, and
/// returns the copy's identifier and any advice on its rate.
pub fn replace_member(
    draft: &mut Draft,
    id: CascadeId,
    name: &str,
    successor: RelayDescriptor,
) -> Result<(CascadeId, Option<String>)> {
    let Cascade { groups, parameters, .. } = find_cascade(&mut draft.directory, id)?.clone();
    let copy_id = draft.add_cascade(groups, parameters, CascadeState::Standby);
    let advice = change_members(find_cascade(&mut draft.directory, copy_id)?, |copy| {
        let member = copy.groups.iter_mut().flatten().find(|relay| relay.name == name);
        *member.with_context(|| format!("cascade {id} does not list relay {name:?}"))? = successor;
        Ok(())
    })?;
    Ok((copy_id, advice))
}

/// Sets the name, addresses and bandwidth of the relay that has the identity of `descriptor`. Returns
/// advice on the rates that this changes.
pub fn update_relay(
    directory: &mut Directory,
    descriptor: &RelayDescriptor,
) -> Result<Vec<String>> {
    let is_same = |relay: &RelayDescriptor| relay.identity == descriptor.identity;
    ensure!(
        directory.cascades.iter().flat_map(Cascade::iter_members).any(is_same),
        "no cascade lists the identity of relay {:?}; for a new identity use `qmix authority member replace`",
        descriptor.name
    );
    let update_entries = |cascade: &mut Cascade| {
        let entries = cascade.groups.iter_mut().flatten().filter(|relay| is_same(relay));
        entries.for_each(|relay| relay.clone_from(descriptor));
        Ok(())
    };
    let results = directory.cascades.iter_mut().map(|item| change_members(item, update_entries));
    results.filter_map(Result::transpose).collect()
}
