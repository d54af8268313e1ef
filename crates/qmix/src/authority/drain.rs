//! The checks that a cascade has closed and holds no tip, before it goes on standby or is removed.

use anyhow::{Result, ensure};
use qmix_protocol::BatchNumber;
use qmix_protocol::directory::{Cascade, RelayDescriptor};
use qmix_relay::buckets::BucketStatus;
use qmix_relay::monitoring::MemberDetails;

use crate::commands::status::Answers;

const MAX_LISTED_MAILBOX_COUNT: usize = 5;

fn collect_details<'a>(
    cascade: &Cascade,
    group: Option<&Vec<RelayDescriptor>>,
    min_version: u64,
    answers: &'a Answers,
) -> Vec<&'a MemberDetails> {
    let find_details = |relay: &RelayDescriptor| {
        let status = answers.get(&relay.identity.signing_key)?.as_ref().ok();
        let status = status.filter(|status| status.directory_version >= min_version)?;
        status.members.iter().find(|member| member.status.cascade == cascade.id)
    };
    group.into_iter().flatten().filter_map(find_details).collect()
}

fn get_quorum_size(cascade: &Cascade) -> usize {
    cascade.groups.first().map_or(0, Vec::len) / 3 * 2 + 1
}

/// Requires that 2f+1 entry members have drained, and returns their last batch. A member without
/// `published_version` does not count, since a version that it missed may activate the cascade.
pub fn check_cascade_is_drained(
    cascade: &Cascade,
    published_version: u64,
    answers: &Answers,
) -> Result<BatchNumber> {
    let quorum_size = get_quorum_size(cascade);
    let mut entry_members =
        collect_details(cascade, cascade.groups.first(), published_version, answers);
    entry_members.retain(|member| member.status.is_drained);
    let drained_count = entry_members.len();
    ensure!(
        drained_count >= quorum_size,
        "{drained_count} entry members have drained and have version {published_version}; expected at least {quorum_size}"
    );
    let open_batch = entry_members.iter().map(|member| member.status.open_batch).max();
    Ok(open_batch.and_then(BatchNumber::previous).unwrap_or_default())
}

/// Requires that 2f+1 entry members have drained, and that 2f+1 exit members have received every
/// batch and deleted it, which they do once all of its mailboxes acknowledge it.
///
/// Drained members acknowledge no further block, so the result holds until the draft is published.
pub fn check_cascade_is_empty(
    cascade: &Cascade,
    published_version: u64,
    answers: &Answers,
) -> Result<()> {
    let quorum_size = get_quorum_size(cascade);
    let last_batch = check_cascade_is_drained(cascade, published_version, answers)?;
    let exit_members = collect_details(cascade, cascade.groups.last(), published_version, answers);
    let stores = exit_members.iter().filter_map(|member| member.buckets.as_ref());
    let stores: Vec<&BucketStatus> =
        stores.filter(|store| store.complete_batch >= last_batch).collect();
    ensure!(
        stores.len() >= quorum_size,
        "{} exit members have every batch up to {last_batch}; expected at least {quorum_size}",
        stores.len()
    );
    let empty_count =
        stores.iter().filter(|store| store.stored_bytes == 0 && store.archived_bytes == 0).count();
    let lagging = stores.iter().max_by_key(|store| store.lagging_mailbox_count).into_iter();
    let names = lagging.flat_map(|store| &store.lagging_mailboxes).map(|mailbox| &mailbox.name);
    let names: Vec<_> = names.take(MAX_LISTED_MAILBOX_COUNT).collect();
    let examples = if names.is_empty() { String::new() } else { format!(", among them {names:?}") };
    ensure!(
        empty_count >= quorum_size,
        "some newsrooms have not fetched batch {last_batch}{examples}"
    );
    Ok(())
}
