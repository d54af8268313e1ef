//! Text that an authority reviews before it signs.

use std::collections::BTreeMap;

use qmix_newsroom::NewsroomPublicKey;
use qmix_protocol::directory::{
    AuthoritySet, Cascade, CascadeState, Directory, EndedCascade, Mailbox, MailboxState,
    Parameters, RelayDescriptor, RemovedCascade,
};

use super::admission_rate::derive_rate;

/// Returns one line for each cascade, group, relay and mailbox.
pub fn describe_directory(directory: &Directory) -> Vec<String> {
    let cascades = directory.cascades.iter().flat_map(describe_cascade);
    (directory.authority_sets.last().into_iter().flat_map(|set| describe_authorities(set, set)))
        .chain(cascades)
        .chain(directory.removed_cascades.iter().map(describe_removed_cascade))
        .chain(
            directory
                .ended_cascades
                .iter()
                .map(|item| format!("no relay serves {}", describe_ended_cascade(item))),
        )
        .chain(describe_reply_cascades(directory))
        .chain(directory.bridge_addresses.iter().map(|address| format!("bridge {address}")))
        .chain(directory.mailboxes.iter().map(describe_mailbox))
        .collect()
}

/// Returns lines that cover every difference that a valid successor can have.
pub fn list_changes(published: Option<&Directory>, draft: &Directory) -> Vec<String> {
    let Some(published) = published else { return describe_directory(draft) };
    let mut lines = Vec::new();
    if let [.., previous, current] = &draft.authority_sets[..]
        && draft.authority_sets != published.authority_sets
    {
        lines.extend(describe_authorities(previous, current));
    }
    lines.extend(list_cascade_changes(published, draft));
    if draft.reply_cascades != published.reply_cascades {
        lines.push(describe_reply_cascades(draft).unwrap_or("no cascade carries replies".into()));
    }
    let (old, new) = (&published.bridge_addresses, &draft.bridge_addresses);
    lines.extend(new.difference(old).map(|address| format!("add bridge {address}")));
    lines.extend(old.difference(new).map(|address| format!("remove bridge {address}")));
    lines.extend(list_mailbox_changes(published, draft));
    lines
}

fn list_cascade_changes(published: &Directory, draft: &Directory) -> Vec<String> {
    let mut lines = Vec::new();
    for cascade in &draft.cascades {
        let id = cascade.id;
        let Some(known) = published.get_cascade(id) else {
            let mut description = describe_cascade(cascade);
            description[0].insert_str(0, "add ");
            lines.extend(description);
            continue;
        };
        if known.state != cascade.state {
            lines.push(format!(
                "cascade {id}: {} -> {}",
                get_state_name(known.state),
                get_state_name(cascade.state)
            ));
        }
        let (mut old, mut new) = (known.parameters.clone(), cascade.parameters.clone());
        for ((name, old), (_, new)) in old.list_named_fields().zip(new.list_named_fields()) {
            if old != new {
                lines.push(format!("cascade {id}: {name} {old} -> {new}"));
            }
        }
        for (old, new) in
            known.iter_members().zip(cascade.iter_members()).filter(|(old, new)| old != new)
        {
            lines.push(format!("cascade {id}: {} -> {}", describe_relay(old), describe_relay(new)));
        }
    }
    let removed = published.cascades.iter().filter(|known| draft.get_cascade(known.id).is_none());
    lines.extend(removed.map(|known| format!("remove cascade {}", known.id)));
    let (known, current) = (&published.removed_cascades, &draft.removed_cascades);
    lines.extend(current.iter().filter(|item| !known.contains(item)).map(describe_removed_cascade));
    let ended = draft.ended_cascades.iter().filter(|item| !published.ended_cascades.contains(item));
    lines.extend(
        ended.map(|item| format!("delete the buckets of {}", describe_ended_cascade(item))),
    );
    let dropped = known.iter().filter(|known| draft.iter_cascade_ids().all(|id| id != known.id));
    lines
        .extend(dropped.map(|known| format!("delete the buckets of removed cascade {}", known.id)));
    lines
}

fn list_mailbox_changes(published: &Directory, draft: &Directory) -> Vec<String> {
    let mut lines = Vec::new();
    let listed: BTreeMap<_, _> =
        published.mailboxes.iter().map(|mailbox| (mailbox.sealing_key, mailbox)).collect();
    for mailbox in &draft.mailboxes {
        let name = &mailbox.name;
        let Some(known) = listed.get(&mailbox.sealing_key) else {
            let action = if published.get_mailbox(name).is_some() { "new key for" } else { "add" };
            lines.push(format!("{action} {}", describe_mailbox(mailbox)));
            continue;
        };
        let is_closure_advanced = mailbox.state == MailboxState::Closed
            && known.is_closed_by_replacement != mailbox.is_closed_by_replacement;
        if known.state != mailbox.state || is_closure_advanced {
            let verb = if mailbox.state == MailboxState::Closed { "close" } else { "retire" };
            let part = if draft.get_mailbox(name) == Some(mailbox) { "" } else { "an old key of " };
            let time = match (mailbox.state, mailbox.is_closed_by_replacement) {
                (MailboxState::Closed, true) => " once its new key has opened",
                (MailboxState::Closed, false) => " at once",
                _ => "",
            };
            lines.push(format!("{verb} {part}mailbox {name:?}{time}"));
        }
        let (old_seal, seal) = (known.seal_version, mailbox.seal_version);
        if old_seal != seal {
            lines.push(format!("mailbox {name:?}: seal version {old_seal} -> {seal}"));
        }
    }
    if draft.bucket_count != published.bucket_count {
        lines.push(format!("buckets: {} -> {}", published.bucket_count, draft.bucket_count));
    }
    lines
}

fn describe_authorities(previous: &AuthoritySet, current: &AuthoritySet) -> Vec<String> {
    let describe_key = |key| match (previous.keys.contains(key), current.keys.contains(key)) {
        (true, true) => format!("  key {key}"),
        (true, false) => format!("  remove key {key}"),
        (false, _) => format!("  add key {key}"),
    };
    let title =
        format!("authorities: {} of {} keys must sign", current.threshold, current.keys.len());
    [title].into_iter().chain(previous.keys.union(&current.keys).map(describe_key)).collect()
}

fn describe_removed_cascade(removed: &RemovedCascade) -> String {
    let RemovedCascade { id, last_batch, custodian, .. } = removed;
    let extent = match removed.undrained_version.is_some() {
        true => ", although it had not drained".into(),
        false => format!(" up to batch {last_batch}"),
    };
    format!("cascade {id} is removed; cascade {custodian} serves its buckets{extent}")
}

fn describe_ended_cascade(&EndedCascade { id, last_batch, .. }: &EndedCascade) -> String {
    match last_batch {
        Some(batch) => format!("removed cascade {id}, whose last batch is {batch}"),
        None => format!("removed cascade {id}, which had not drained"),
    }
}

fn describe_reply_cascades(directory: &Directory) -> Option<String> {
    let ids = Vec::from_iter(directory.reply_cascades.iter().map(|cascade| cascade.id.0));
    Some(format!("replies: newsrooms post to cascade {}; sources read {ids:?}", ids.last()?))
}

fn get_state_name(state: CascadeState) -> &'static str {
    match state {
        CascadeState::Active => "active",
        CascadeState::Standby => "standby",
        CascadeState::Draining => "draining",
        CascadeState::Reserve => "reserve",
    }
}

fn describe_cascade(cascade: &Cascade) -> Vec<String> {
    let mut lines = vec![format!("cascade {}: {}", cascade.id, get_state_name(cascade.state))];
    let to_table = |parameters: &Parameters| {
        toml::Table::try_from(parameters).expect("parameters are integers")
    };
    let mut defaults = Parameters::default();
    if cascade.has_large_packets() {
        defaults = defaults.with_large_packets(cascade.parameters.packet_bytes);
        lines[0] += &format!(", large packets of {} bytes", defaults.packet_bytes);
    }
    if let Ok((rate, _)) = derive_rate(cascade) {
        defaults.admission_rate = rate;
    }
    let defaults = to_table(&defaults);
    for (name, value) in to_table(&cascade.parameters) {
        if value != defaults[&name] {
            lines.push(format!("  {name} = {value} (default {})", defaults[&name]));
        } else if name == "admission_rate" {
            lines.push(format!("  {name} = {value} (derived)"));
        }
    }
    for (group, members) in cascade.groups.iter().enumerate() {
        lines.push(format!("  group {group}"));
        lines.extend(
            (members.iter().enumerate())
                .map(|(member, relay)| format!("    {member} {}", describe_relay(relay))),
        );
    }
    lines
}

fn describe_relay(relay: &RelayDescriptor) -> String {
    let RelayDescriptor { name, identity, peer_address, public_address, bandwidth_mbit } = relay;
    let bandwidth =
        bandwidth_mbit.map(|mbit| format!(" bandwidth {mbit} Mbit/s")).unwrap_or_default();
    let (peer_address, public_address) =
        (peer_address.escape_debug(), public_address.escape_debug());
    format!(
        "{name:?} peer {peer_address} public {public_address}{bandwidth} fingerprint {}",
        identity.compute_fingerprint()
    )
}

fn describe_mailbox(mailbox: &Mailbox) -> String {
    let key = NewsroomPublicKey {
        sealing_key: mailbox.sealing_key,
        acknowledgement_key: mailbox.acknowledgement_key,
        seal_version: mailbox.seal_version,
    };
    let state = match mailbox.state {
        MailboxState::Open => "",
        MailboxState::Closed => " (closed)",
        MailboxState::Retired => " (retired)",
    };
    format!("mailbox {:?}{state} bucket {} {key}", mailbox.name, mailbox.bucket)
}
