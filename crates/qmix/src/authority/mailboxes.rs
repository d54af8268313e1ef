//! Changes to the mailboxes of a draft.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroUsize;

use anyhow::{Context, Result, ensure};
use qmix_newsroom::NewsroomPublicKey;
use qmix_protocol::directory::{Directory, Mailbox, MailboxState, compute_skeletons};
use qmix_protocol::ids::BucketIndex;

use super::Newsroom;
use super::buckets::{Bucket, DEFAULT_BUCKET_SIZE, assign_buckets};

const POPULARITY_REASON: &str = "A popular newsroom that shares a bucket with small ones is the \
obvious recipient of its tips, and a published mailbox never changes its bucket";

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
            has_key(mailbox, &newsroom.key),
            "mailbox {:?} is listed with another key; correct the list, or run `qmix authority mailbox replace`",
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
        build_mailbox(&newsroom.name, &newsroom.key, bucket, directory.version)
    }));
    Ok(())
}

/// Like [`add_mailboxes`], but requires popularities wherever there is a choice of bucket, and
/// raises the seal versions of listed mailboxes.
pub fn import_mailboxes(
    directory: &mut Directory,
    newsrooms: &[Newsroom],
    bucket_size: NonZeroUsize,
) -> Result<()> {
    let listed = directory.mailboxes.clone();
    add_mailboxes(directory, newsrooms, bucket_size)?;
    let rows: BTreeMap<_, _> = newsrooms.iter().map(|row| (row.key.sealing_key, row)).collect();
    for mailbox in &mut directory.mailboxes {
        if let Some(row) = rows.get(&mailbox.sealing_key) {
            mailbox.seal_version = mailbox.seal_version.max(row.key.seal_version);
        }
    }
    if directory.mailboxes.len() == listed.len()
        || list_open_buckets(&directory.mailboxes).len() == 1
    {
        return Ok(());
    }
    ensure!(
        newsrooms.iter().all(|newsroom| newsroom.popularity.is_some()),
        "the list needs a `popularity` column, such as the number of readers. {POPULARITY_REASON}"
    );
    let buckets = list_open_buckets(&listed);
    let ranked_buckets =
        list_open_buckets(listed.iter().filter(|mailbox| rows.contains_key(&mailbox.sealing_key)));
    if let Some(bucket) = buckets.difference(&ranked_buckets).next() {
        ensure!(
            buckets.len() == 1,
            "the list has no newsroom of bucket {bucket}; keep the listed newsrooms in it. {POPULARITY_REASON}"
        );
    }
    Ok(())
}

/// Adds one mailbox to the bucket of the mailbox called `like`, or to the only bucket.
pub fn add_mailbox(
    directory: &mut Directory,
    name: String,
    key: NewsroomPublicKey,
    like: Option<&str>,
) -> Result<()> {
    ensure!(
        directory.get_mailbox(&name).is_none(),
        "mailbox {name:?} is already listed; `qmix authority mailbox replace` gives it a new key"
    );
    let Some(like) = like else {
        ensure!(
            list_open_buckets(&directory.mailboxes).len() <= 1,
            "pass --like with a mailbox that is about as popular as {name:?}. {POPULARITY_REASON}"
        );
        return add_mailboxes(
            directory,
            &[Newsroom { name, key, popularity: None }],
            DEFAULT_BUCKET_SIZE,
        );
    };
    let other = directory.get_mailbox(like).filter(|mailbox| mailbox.state == MailboxState::Open);
    let bucket = other.with_context(|| format!("--like {like:?} is not an open mailbox"))?.bucket;
    directory.mailboxes.push(build_mailbox(&name, &key, bucket, directory.version));
    Ok(())
}

/// Closes the mailbox's current entry and lists `key` under its name, in its bucket. If `key` is the
/// current one, only raises the seal version. Returns whether a published key was replaced.
pub fn replace_mailbox_key(
    directory: &mut Directory,
    name: &str,
    key: &NewsroomPublicKey,
) -> Result<bool> {
    let version = directory.version;
    let current = find_mailbox(directory, name)?;
    let successor = build_mailbox(name, key, current.bucket, version);
    if current.added_version == version {
        *current = successor;
        return Ok(false);
    }
    if has_key(current, key) {
        ensure!(
            current.state == MailboxState::Open && key.seal_version > current.seal_version,
            "mailbox {name:?} already has this key"
        );
        current.seal_version = key.seal_version;
        return Ok(false);
    }
    if current.state == MailboxState::Open {
        (current.state, current.is_closed_by_replacement) = (MailboxState::Closed, true);
    }
    directory.mailboxes.push(successor);
    Ok(true)
}

/// Closes the mailbox's current key, and the replaced ones that sources may still use.
pub fn close_mailbox(directory: &mut Directory, name: &str) -> Result<()> {
    find_mailbox(directory, name)?.state = MailboxState::Closed;
    let entries = directory.mailboxes.iter_mut().filter(|mailbox| mailbox.name == name);
    entries.for_each(|mailbox| mailbox.is_closed_by_replacement = false);
    Ok(())
}

/// Retires the replaced keys of a mailbox, and its current key too unless `keeps_current_key`.
pub fn retire_mailbox(
    directory: &mut Directory,
    name: &str,
    keeps_current_key: bool,
) -> Result<()> {
    find_mailbox(directory, name)?;
    let entries = directory.mailboxes.iter_mut().rev().filter(|mailbox| mailbox.name == name);
    let mut entries = entries.skip(keeps_current_key.into()).peekable();
    ensure!(entries.peek().is_some(), "mailbox {name:?} has no replaced key");
    entries.for_each(|mailbox| mailbox.state = MailboxState::Retired);
    Ok(())
}

/// Refuses a new name that a source could mistake for another one. Readers do not check this: a
/// published directory may have such names, and Unicode's tables change between releases.
pub(super) fn check_new_names(published: Option<&Directory>, draft: &Directory) -> Result<()> {
    let published_names: BTreeSet<_> =
        published.iter().flat_map(|item| &item.mailboxes).map(|mailbox| &mailbox.name).collect();
    let names = draft.mailboxes.iter().map(|mailbox| &mailbox.name);
    let new_names = names.filter(|name| !published_names.contains(name));
    let mut owners = BTreeMap::new();
    for &name in &published_names {
        owners.extend(compute_skeletons(name).map(|skeleton| (skeleton, name)));
    }
    for name in new_names {
        for skeleton in compute_skeletons(name) {
            ensure!(!skeleton.is_empty(), "mailbox name {} is invisible", quote_name(name));
            let owner = *owners.entry(skeleton).or_insert(name);
            ensure!(
                owner == name,
                "mailbox name {} is confusable with {}",
                quote_name(name),
                quote_name(owner)
            );
        }
    }
    Ok(())
}

/// Adds the code points of non-ASCII characters, since confusable names print alike.
fn quote_name(name: &str) -> String {
    if name.is_ascii() {
        format!("{name:?}")
    } else {
        format!("{name:?} ({})", name.escape_default())
    }
}

fn list_open_buckets<'a>(
    mailboxes: impl IntoIterator<Item = &'a Mailbox>,
) -> BTreeSet<BucketIndex> {
    let open = mailboxes.into_iter().filter(|mailbox| mailbox.state == MailboxState::Open);
    open.map(|mailbox| mailbox.bucket).collect()
}

fn find_mailbox<'a>(directory: &'a mut Directory, name: &str) -> Result<&'a mut Mailbox> {
    let mailbox = directory.mailboxes.iter_mut().rfind(|mailbox| mailbox.name == name);
    mailbox.with_context(|| format!("the directory has no mailbox {name:?}"))
}

fn has_key(mailbox: &Mailbox, key: &NewsroomPublicKey) -> bool {
    (mailbox.sealing_key, mailbox.acknowledgement_key) == (key.sealing_key, key.acknowledgement_key)
}

fn build_mailbox(
    name: &str,
    key: &NewsroomPublicKey,
    bucket: BucketIndex,
    added_version: u64,
) -> Mailbox {
    let &NewsroomPublicKey { sealing_key, acknowledgement_key, seal_version } = key;
    let (name, state) = (name.to_owned(), MailboxState::Open);
    Mailbox {
        name,
        bucket,
        sealing_key,
        acknowledgement_key,
        added_version,
        state,
        seal_version,
        is_closed_by_replacement: false,
    }
}
