//! A newsroom's posting of one reply, and the check that it was published.

use std::time::{Duration, UNIX_EPOCH};

use qmix_crypto::{SealedReply, wrap_packets};
use qmix_protocol::directory::MailboxState;
use qmix_protocol::mailbox::AcknowledgementSecret;
use qmix_protocol::replies::{MAX_FILE_REPLY_COUNT, Reply};
use qmix_protocol::{CascadeId, Epoch};

use super::ReplyError;
use super::exits::{ExitClient, create_log};
use crate::source::{Packet, SendError, Source};
use crate::threads::run_blocking;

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

/// Signs `sealed` for the open epoch, and posts it until it has a receipt. After an error, call it
/// again later: readers show a reply once, however often it is published.
pub async fn post_reply(
    source: &Source,
    secret: &AcknowledgementSecret,
    sealed: &SealedReply,
    timeout: Duration,
) -> Result<PostedReply, ReplyError> {
    let (directory, key) = (source.refresh_directory().await, secret.get_public());
    let cascade = directory.get_reply_cascade().ok_or(ReplyError::NoReplyCascade)?.id;
    let keys = source.check_cascade(cascade).await.map_err(SendError::from)?;
    let (epoch, version) = (keys.epoch, keys.min_directory_version);
    (directory.find_reply_cascade(cascade).filter(|entry| entry.added_version <= version))
        .ok_or(ReplyError::NoReplyCascade)?;
    (directory.mailboxes.iter().find(|mailbox| mailbox.acknowledgement_key == key))
        .filter(|mailbox| mailbox.state == MailboxState::Open && mailbox.added_version <= version)
        .ok_or(ReplyError::KeyNotOpen)?;
    let unix_seconds = UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
    let entries =
        [Reply::sign(secret, &keys.seal_context, unix_seconds, sealed.clone()).to_entry()];
    let wrap = move || wrap_packets(&mut rand::rng(), &keys.envelopes, &entries).concat();
    let packet = Packet { cascade, epoch, bytes: run_blocking(wrap).await.into() };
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
        let mut signers = directory.mailboxes.iter().filter(|mailbox| mailbox.name == mailbox_name);
        reply.sealed == *sealed && signers.any(|signer| signer.acknowledgement_key == reply.key)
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
