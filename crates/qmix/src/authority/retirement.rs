//! The check that a closed mailbox has fetched every tip that it can get.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures_util::future::try_join_all;
use qmix_client::buckets::{BucketReader, ExitGroup};
use qmix_protocol::BatchNumber;
use qmix_protocol::certificate::{BatchPosition, BatchStatement};
use qmix_protocol::directory::{Cascade, Directory, Mailbox};
use qmix_protocol::mailbox::{BucketGroup, MAX_REPLY_BYTES};

use super::drain::{find_member_status, get_fault_count, get_status};
use crate::commands::status::query_relays;

const TIMEOUT: Duration = Duration::from_secs(60);

/// Requires that `mailbox`, which `closed_version` closed, has acknowledged in every cascade all
/// batches that can hold a tip for it.
pub async fn check_mailbox_is_fetched(
    published: &Directory,
    mailbox: &Mailbox,
    closed_version: u64,
    proxy: &Option<String>,
) -> Result<()> {
    let entries = published.mailboxes.iter().filter(|item| item.name == mailbox.name);
    let successor = entries.skip_while(|item| item.sealing_key != mailbox.sealing_key).nth(1);
    let check_group = async |group: BucketGroup| {
        let committee = group.build_committee(published.network)?;
        let exit_group = Arc::new(ExitGroup::new(committee, group.relays, proxy.clone()));
        // A drained cascade has no last batch, since it can be activated again.
        let removed = published.removed_cascades.iter().find(|item| item.id == group.cascade);
        let check = async {
            let min_closed_epoch = match (published.get_cascade(group.cascade), successor) {
                (Some(cascade), Some(successor)) => {
                    find_epoch_with_version(cascade, successor.added_version, proxy).await?
                }
                _ => 0,
            };
            let mut last_batch = removed.map(|removed| removed.last_batch);
            if removed.is_some_and(|removed| removed.undrained_version.is_some()) {
                let latest = exit_group.fetch_batch_before_version(u64::MAX).await;
                last_batch = last_batch.max(latest.map(|position| position.number));
            }
            check_cascade(exit_group, mailbox, closed_version, min_closed_epoch, last_batch).await
        };
        let result =
            tokio::time::timeout(TIMEOUT, check).await.context("too few exit members answer");
        result.flatten().with_context(|| format!("cascade {}", group.cascade))
    };
    try_join_all(published.list_bucket_groups().into_iter().map(check_group)).await.map(drop)
}

/// Returns an epoch of `cascade` whose keys all name `version` or a later one. Sources use a replaced
/// key until then, and the exit's batches do not show when the other groups got its successor.
async fn find_epoch_with_version(
    cascade: &Cascade,
    version: u64,
    proxy: &Option<String>,
) -> Result<u64> {
    let answers = query_relays(cascade.groups[0].iter(), proxy.clone()).await;
    let find_epoch = |relay| {
        let member = find_member_status(get_status(&answers, relay)?, cascade.id)?;
        let (key_version, epoch) = member.key_version_start?;
        (key_version >= version).then_some(epoch.0)
    };
    let mut epochs: Vec<_> = cascade.groups[0].iter().filter_map(find_epoch).collect();
    epochs.sort();
    // One of the f+1 lowest claims is honest.
    epochs.get(get_fault_count(cascade)).copied().with_context(|| {
        format!("too few entry members report keys of version {version}, which has the new key")
    })
}

/// Returns the epoch of the batch after `position`.
fn get_next_epoch(position: BatchPosition) -> u64 {
    position.epoch.0 + u64::from(position.is_last_of_epoch)
}

/// `last_batch` is that of a removed cascade.
async fn check_cascade(
    group: Arc<ExitGroup>,
    mailbox: &Mailbox,
    closed_version: u64,
    min_closed_epoch: u64,
    last_batch: Option<BatchNumber>,
) -> Result<()> {
    let (acknowledged_batch, before_opening, before_closing, latest) = tokio::join!(
        group.fetch_acknowledged_batch(mailbox.acknowledgement_key),
        group.fetch_batch_before_version(mailbox.added_version),
        group.fetch_batch_before_version(closed_version),
        group.fetch_batch_before_version(u64::MAX),
    );
    let fetched_batch =
        before_opening.map_or(acknowledged_batch, |last| last.number.max(acknowledged_batch));
    if last_batch.is_some_and(|last_batch| fetched_batch >= last_batch) {
        return Ok(());
    }
    // A custodian's new members never saw the certificates around `closed_version`. With their
    // answers, f faulty members could understate `before_closing`.
    ensure!(
        last_batch.is_none(),
        "the newsroom has not fetched batch {} of the removed cascade",
        fetched_batch.next()
    );
    // The first batch that names a version fixes it for the keys of the second epoch after its own.
    // Sources with an older version cannot send in that epoch.
    let first_closed_epoch =
        before_closing.map_or(0, |last| get_next_epoch(last) + 2).max(min_closed_epoch);
    let latest = latest.filter(|&latest| get_next_epoch(latest) >= first_closed_epoch).context(
        "sources with an older directory can send to it for up to three epochs after it closes",
    )?;
    if fetched_batch < latest.number {
        let next = fetch_statement(group, mailbox, fetched_batch.next()).await?;
        ensure!(
            next.position.epoch.0 >= first_closed_epoch && next.directory_version >= closed_version,
            "the newsroom has not fetched batch {}",
            next.position.number
        );
    }
    Ok(())
}

async fn fetch_statement(
    group: Arc<ExitGroup>,
    mailbox: &Mailbox,
    batch: BatchNumber,
) -> Result<BatchStatement> {
    let members = group.committee.members();
    let mut reader =
        BucketReader::start(group, members, mailbox.bucket, batch..=batch, MAX_REPLY_BYTES);
    let page = reader.read_chunk().await.and_then(|mut chunk| chunk.pages.pop());
    let page = page.with_context(|| format!("the exit members have deleted batch {batch}"))?;
    Ok(page.page().certificate.statement.clone())
}
