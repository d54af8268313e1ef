//! Changes to the mailboxes of a draft.

use std::collections::BTreeMap;
use std::num::NonZeroUsize;

use anyhow::{Context, Result, ensure};
use qmix_protocol::directory::{Directory, Mailbox, MailboxState};

use super::Newsroom;
use super::buckets::{Bucket, assign_buckets};

/// Adds those of `newsrooms` that the directory does not list. The others only say how popular
/// their buckets are. No listed mailbox changes.
pub fn add_mailboxes(
    directory: &mut Directory,
    newsrooms: &[Newsroom],
    bucket_size: NonZeroUsize,
) -> Result<()> {
    let mut buckets = vec![Bucket::default(); directory.bucket_count as usize];
    for mailbox in directory.mailboxes.iter().filter(|mailbox| mailbox.state == MailboxState::Open)
    {
        buckets.get_mut(mailbox.bucket.index()).context("the draft is damaged")?.mailbox_count += 1;
    }
    let listed: BTreeMap<_, _> =
        directory.mailboxes.iter().map(|mailbox| (&mailbox.name, mailbox)).collect();
    let mut additions = Vec::new();
    for newsroom in newsrooms {
        let Some(mailbox) = listed.get(&newsroom.name) else {
            additions.push(newsroom);
            continue;
        };
        ensure!(
            mailbox.sealing_key == newsroom.key.sealing_key,
            "mailbox {:?} is listed with another key; retire it and add the new key under a new name",
            mailbox.name
        );
        if mailbox.state == MailboxState::Open {
            buckets[mailbox.bucket.index()].popularities.extend(newsroom.popularity);
        }
    }
    let popularities: Vec<_> = additions.iter().map(|newsroom| newsroom.popularity).collect();
    let assignments = assign_buckets(&mut buckets, &popularities, bucket_size);
    directory.bucket_count = buckets.len().try_into()?;
    directory.mailboxes.extend(additions.into_iter().zip(assignments).map(|(newsroom, bucket)| {
        Mailbox {
            name: newsroom.name.clone(),
            bucket,
            sealing_key: newsroom.key.sealing_key,
            acknowledgement_key: newsroom.key.acknowledgement_key,
            added_version: directory.version,
            state: MailboxState::Open,
            seal_version: newsroom.key.seal_version,
        }
    }));
    Ok(())
}

pub fn set_mailbox_state(directory: &mut Directory, name: &str, state: MailboxState) -> Result<()> {
    let mailbox = directory.mailboxes.iter_mut().find(|mailbox| mailbox.name == name);
    mailbox.with_context(|| format!("the directory has no mailbox {name:?}"))?.state = state;
    Ok(())
}
