//! A newsroom's posting of one reply, and the check that it was published.

use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use qmix_crypto::SealedReply;
use qmix_protocol::api::RefusalReason;
use qmix_protocol::directory::{Directory, Mailbox, MailboxState};
use qmix_protocol::mailbox::AcknowledgementSecret;
use qmix_protocol::replies::{MAX_FILE_REPLY_COUNT, Reply, ReplyLog};
use qmix_protocol::{CascadeId, Epoch};
use tokio::time::{Instant, sleep};

use super::ReplyError;
use super::exits::{ExitClient, create_log};
use crate::source::{RefusalError, SendError, Source, VerifiedEpoch};
use crate::threads::run_blocking;

const OPENING_TIMEOUT: Duration = Duration::from_secs(120);
const OPENING_POLL_INTERVAL: Duration = Duration::from_secs(3);
/// Exceeds the time from the end of an epoch to the certificate of its file.
const CERTIFICATION_TIMEOUT: Duration = Duration::from_secs(60);

/// The only file in which a posted reply can appear.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PostedReply {
    pub cascade: CascadeId,
    pub epoch: Epoch,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Publication {
    /// The file is not certified yet.
    Pending,
    Published,
    /// The file has room and lacks the reply: the key has used its quota, or was replaced.
    OverQuota,
    /// The file is full, has expired or may never exist. Post the reply again.
    Missing,
}

/// Returns the open epoch of the reply cascade, once the exits accept replies from `key` in it. After
/// a replacement of the key or of the cascade, that takes a few batches.
pub async fn wait_for_reply_epoch(
    source: &Source,
    key: [u8; 32],
) -> Result<Arc<VerifiedEpoch>, ReplyError> {
    let deadline = Instant::now() + OPENING_TIMEOUT;
    loop {
        let directory = source.refresh_directory().await;
        let listing = directory.reply_cascades.last().ok_or(ReplyError::NoReplyCascade)?;
        let mailbox = (directory.mailboxes.iter())
            .find(|item| item.acknowledgement_key == key && item.state == MailboxState::Open)
            .ok_or(ReplyError::KeyNotOpen)?;
        let error = match source.check_cascade_by_votes(listing.id).await {
            Ok(keys) if keys.min_directory_version < listing.added_version => {
                ReplyError::NoReplyCascade
            }
            Ok(keys) if keys.min_directory_version < mailbox.added_version => {
                ReplyError::KeyNotOpen
            }
            Ok(keys) => return Ok(keys),
            // The relays and the mirror have different versions.
            Err(error @ RefusalError::Refusing { reason: RefusalReason::Inactive, .. })
                if directory.is_cascade_active(listing.id) =>
            {
                SendError::from(error).into()
            }
            Err(error) => return Err(SendError::from(error).into()),
        };
        if Instant::now() >= deadline {
            return Err(error);
        }
        sleep(OPENING_POLL_INTERVAL).await;
    }
}

/// Signs `sealed` for the open epoch, and posts it until it has a receipt. After an error, call it
/// again later: readers show a reply once, however often it is published.
pub async fn post_reply(
    source: &Source,
    secret: &AcknowledgementSecret,
    sealed: &SealedReply,
    timeout: Duration,
) -> Result<PostedReply, ReplyError> {
    let keys = wait_for_reply_epoch(source, secret.get_public()).await?;
    let (cascade, epoch) = (keys.cascade, keys.epoch);
    let unix_seconds = UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
    let entry = Reply::sign(secret, &keys.seal_context, unix_seconds, sealed.clone()).to_entry();
    let body = keys.encode_body(&entry).expect("every entry of the reply bucket has an encoding");
    let packet = run_blocking(move || keys.wrap_bodies(&[body])).await.remove(0);
    source.post_packet(packet, timeout).await?;
    Ok(PostedReply { cascade, epoch })
}

/// Looks for `sealed` in the verified file that `posted` names. It counts only with a signature of
/// `mailbox_name`, since a source does not open a copy that another newsroom has signed.
pub async fn check_reply(
    source: &Source,
    mailbox_name: &str,
    posted: PostedReply,
    sealed: &SealedReply,
) -> Result<Publication, ReplyError> {
    let (PostedReply { cascade, epoch }, directory) = (posted, source.refresh_directory().await);
    let Some(mut log) = create_log(&directory, cascade) else { return Ok(Publication::Missing) };
    let exits = ExitClient::new(&directory, cascade, source.get_proxy());
    let is_own_reply = |reply: &Reply| {
        reply.sealed == *sealed && find_signer(&directory, mailbox_name, reply).is_some()
    };
    let check = async {
        exits.fetch_head(&mut log).await?;
        if log.get_head().is_none_or(|head| head.epoch < epoch) {
            return Ok(Publication::Pending);
        }
        if log.is_missing(epoch) {
            exits.fetch_files(&mut log, vec![epoch]).await?;
        }
        Ok(match log.get_file(epoch).map(|file| &file.replies) {
            Some(replies) if replies.iter().any(is_own_reply) => Publication::Published,
            Some(replies) if replies.len() < MAX_FILE_REPLY_COUNT => Publication::OverQuota,
            _ => Publication::Missing,
        })
    };
    let is_replaced = directory.get_reply_cascade().is_none_or(|current| current.id != cascade);
    match check.await {
        Ok(Publication::Pending) | Err(_) if is_replaced => Ok(Publication::Missing),
        result => result,
    }
}

fn find_signer<'a>(directory: &'a Directory, name: &str, reply: &Reply) -> Option<&'a Mailbox> {
    let mut entries = directory.mailboxes.iter();
    entries.find(|entry| entry.name == name && entry.acknowledgement_key == reply.key)
}

/// Looks for each of `replies` in the files from `first` on, or in all files, up to the open epoch
/// `current`. Returns each one's first file, and the `added_version` of the key that signed it.
pub async fn find_replies(
    source: &Source,
    mailbox_name: &str,
    replies: &[&SealedReply],
    first: Option<PostedReply>,
    current: PostedReply,
) -> Result<Vec<Option<(PostedReply, u64)>>, ReplyError> {
    let (directory, mut results) = (source.get_directory(), vec![None; replies.len()]);
    for cascade in directory.reply_cascades.iter().rev().map(|listing| listing.id) {
        let Some(mut log) = create_log(&directory, cascade) else { continue };
        let first_epoch = first.filter(|first| first.cascade == cascade).map(|first| first.epoch);
        let open_epoch = (cascade == current.cascade).then_some(current.epoch);
        let exits = ExitClient::new(&directory, cascade, source.get_proxy());
        match fetch_closed_epochs(&exits, &mut log, first_epoch.unwrap_or_default(), open_epoch)
            .await
        {
            // A source cannot read these files either, so the reply must be posted again.
            Err(ReplyError::MissingFile { .. }) => {}
            Err(_) if open_epoch.is_none() => {}
            result => result?,
        }
        for file in log.iter_files(..).rev() {
            let posted = PostedReply { cascade, epoch: file.header().epoch };
            for reply in &file.replies {
                if let Some(index) = replies.iter().position(|&sealed| *sealed == reply.sealed)
                    && let Some(signer) = find_signer(&directory, mailbox_name, reply)
                {
                    results[index] = Some((posted, signer.added_version));
                }
            }
        }
        if first_epoch.is_some() {
            break;
        }
    }
    Ok(results)
}

/// Downloads the files from `first_epoch` on, once the one before `open_epoch` is certified.
async fn fetch_closed_epochs(
    exits: &ExitClient<'_>,
    log: &mut ReplyLog,
    first_epoch: Epoch,
    open_epoch: Option<Epoch>,
) -> Result<(), ReplyError> {
    let deadline = Instant::now() + CERTIFICATION_TIMEOUT;
    exits.fetch_head(log).await?;
    while log.get_head().zip(open_epoch).is_some_and(|(head, epoch)| head.epoch.next() < epoch) {
        if Instant::now() >= deadline {
            return Err(ReplyError::Stalled(log.committee.cascade));
        }
        sleep(OPENING_POLL_INTERVAL).await;
        exits.fetch_head(log).await?;
    }
    let epochs = log.list_missing_epochs().into_iter().filter(|&epoch| epoch >= first_epoch);
    exits.fetch_files(log, epochs.collect()).await
}
