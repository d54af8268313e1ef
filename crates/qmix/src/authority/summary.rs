//! Text that an authority reviews before it signs.

use std::collections::BTreeMap;

use qmix_client::newsroom::NewsroomPublicKey;
use qmix_protocol::directory::{
    Cascade, CascadeState, Directory, Mailbox, MailboxState, Parameters, RelayDescriptor,
};

/// Returns one line for each cascade, group, relay and mailbox.
pub fn describe_directory(directory: &Directory) -> Vec<String> {
    let cascades = directory.cascades.iter().flat_map(describe_cascade);
    cascades.chain(directory.mailboxes.iter().map(describe_mailbox)).collect()
}

/// Returns lines that cover every difference that a valid successor can have.
pub fn list_changes(published: Option<&Directory>, draft: &Directory) -> Vec<String> {
    let Some(published) = published else { return describe_directory(draft) };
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
        for (old, new) in
            known.iter_members().zip(cascade.iter_members()).filter(|(old, new)| old != new)
        {
            lines.push(format!("cascade {id}: {} -> {}", describe_relay(old), describe_relay(new)));
        }
    }
    let removed = published.cascades.iter().filter(|known| draft.get_cascade(known.id).is_none());
    lines.extend(removed.map(|known| format!("remove cascade {}", known.id)));
    let listed: BTreeMap<_, _> =
        published.mailboxes.iter().map(|mailbox| (&mailbox.name, mailbox)).collect();
    for mailbox in &draft.mailboxes {
        match listed.get(&mailbox.name) {
            None => lines.push(format!("add {}", describe_mailbox(mailbox))),
            Some(known) if *known != mailbox => {
                let verb = if mailbox.state == MailboxState::Closed { "close" } else { "retire" };
                lines.push(format!("{verb} mailbox {:?}", mailbox.name))
            }
            Some(_) => {}
        }
    }
    if draft.bucket_count != published.bucket_count {
        lines.push(format!("buckets: {} -> {}", published.bucket_count, draft.bucket_count));
    }
    lines
}

fn get_state_name(state: CascadeState) -> &'static str {
    match state {
        CascadeState::Active => "active",
        CascadeState::Standby => "standby",
        CascadeState::Draining => "draining",
    }
}

fn describe_cascade(cascade: &Cascade) -> Vec<String> {
    let mut lines = vec![format!("cascade {}: {}", cascade.id, get_state_name(cascade.state))];
    let to_table = |parameters: &Parameters| {
        toml::Table::try_from(parameters).expect("parameters are integers")
    };
    let defaults = to_table(&Parameters::default());
    for (name, value) in to_table(&cascade.parameters) {
        if value != defaults[&name] {
            lines.push(format!("  {name} = {value} (default {})", defaults[&name]));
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
    let RelayDescriptor { name, identity, peer_address, public_address } = relay;
    let (peer_address, public_address) =
        (peer_address.escape_debug(), public_address.escape_debug());
    format!(
        "{name:?} peer {peer_address} public {public_address} fingerprint {}",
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
