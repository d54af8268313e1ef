//! A newsroom's posting of one reply, and the check that it was published.

use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use qmix_crypto::SealedReply;
use qmix_protocol::api::RefusalReason;
use qmix_protocol::directory::{Directory, MailboxState};
use qmix_protocol::mailbox::AcknowledgementSecret;
use qmix_protocol::replies::{LookupRequest, MAX_LOOKUP_COUNT, Reply, ReplyLog, ReplyTag};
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
    tag: ReplyTag,
    timeout: Duration,
) -> Result<PostedReply, ReplyError> {
    let keys = wait_for_reply_epoch(source, secret.get_public()).await?;
    let (cascade, epoch) = (keys.cascade, keys.epoch);
    let unix_seconds = UNIX_EPOCH.elapsed().unwrap_or_default().as_secs() as u32;
    let entry =
        Reply::sign(secret, &keys.seal_context, unix_seconds, tag, sealed.clone()).to_entry();
    let body = keys.encode_body(&entry).expect("every entry of the reply bucket has an encoding");
    let packet = run_blocking(move || keys.wrap_bodies(&[body])).await.remove(0);
    source.post_packet(packet, timeout).await?;
    Ok(PostedReply { cascade, epoch })
}

/// Looks for each of `replies` in the file that `posted` names. One counts only with a signature of
/// `mailbox_name`, since a source does not open a copy that another newsroom has signed.
pub async fn check_replies(
    source: &Source,
    mailbox_name: &str,
    posted: PostedReply,
    replies: &[&SealedReply],
) -> Result<Vec<Publication>, ReplyError> {
    let (PostedReply { cascade, epoch }, directory) = (posted, source.refresh_directory().await);
    let repeat_result = |publication| Ok(vec![publication; replies.len()]);
    let Some(mut log) = create_log(&directory, cascade) else {
        return repeat_result(Publication::Missing);
    };
    let exits = ExitClient::new(&directory, cascade, source.get_proxy());
    let is_replaced = directory.get_reply_cascade().is_none_or(|current| current.id != cascade);
    let check = async {
        exits.fetch_head(&mut log).await?;
        if log.get_head().is_none_or(|head| head.epoch < epoch) {
            return repeat_result(if is_replaced {
                Publication::Missing
            } else {
                Publication::Pending
            });
        } else if !log.is_missing(epoch) {
            return repeat_result(Publication::Missing);
        }
        let lookup =
            look_up_replies(&exits, &log, &directory, mailbox_name, replies, (epoch, epoch));
        let (matches, is_full) = lookup.await?;
        let omission = if is_full { Publication::Missing } else { Publication::OverQuota };
        Ok(matches.iter().map(|item| item.map_or(omission, |_| Publication::Published)).collect())
    };
    match check.await {
        Err(_) if is_replaced => repeat_result(Publication::Missing),
        result => result,
    }
}

/// Returns each reply's first file among `epochs`, with the `added_version` of the key that signed it, and
/// whether the last file is full.
async fn look_up_replies(
    exits: &ExitClient<'_>,
    log: &ReplyLog,
    directory: &Directory,
    mailbox_name: &str,
    replies: &[&SealedReply],
    (first_epoch, last_epoch): (Epoch, Epoch),
) -> Result<(Vec<Option<(PostedReply, u64)>>, bool), ReplyError> {
    let signers =
        Vec::from_iter(directory.mailboxes.iter().filter(|item| item.name == mailbox_name));
    let (mut matches, mut is_full) = (Vec::new(), false);
    for replies in replies.chunks(MAX_LOOKUP_COUNT) {
        let keys = signers.iter().map(|signer| signer.acknowledgement_key).collect();
        let encapsulations = replies.iter().map(|reply| reply.encapsulation).collect();
        let request = LookupRequest { first_epoch, last_epoch, keys, encapsulations };
        let response = exits.look_up_replies(log, &request).await?;
        matches.extend((0..replies.len()).map(|index| {
            let (epoch, key_index) = (*response.matches.get(index)?)?;
            let posted = PostedReply { cascade: log.committee.cascade, epoch };
            Some((posted, signers.get(key_index as usize)?.added_version))
        }));
        is_full = response.is_last_file_full;
    }
    Ok((matches, is_full))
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
        let search = async {
            wait_for_closed_epochs(&exits, &mut log, open_epoch).await?;
            let first_epoch = first_epoch.unwrap_or_default();
            let Some(head) = log.get_head().filter(|head| head.epoch >= first_epoch) else {
                return Ok(Vec::new());
            };
            let lookup = look_up_replies(
                &exits,
                &log,
                &directory,
                mailbox_name,
                replies,
                (first_epoch, head.epoch),
            );
            Ok(lookup.await?.0)
        };
        let matches = match search.await {
            // A source cannot read these files either, so the reply must be posted again.
            Err(ReplyError::NoAgreement(_)) => Vec::new(),
            Err(_) if open_epoch.is_none() => Vec::new(),
            result => result?,
        };
        results.iter_mut().zip(matches).for_each(|(result, found)| *result = found.or(*result));
        if first_epoch.is_some() {
            break;
        }
    }
    Ok(results)
}

/// Raises the head of `log` until the file before `open_epoch` is certified.
async fn wait_for_closed_epochs(
    exits: &ExitClient<'_>,
    log: &mut ReplyLog,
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
    Ok(())
}
