//! Posts an inbox's replies until each is in a certified file.
//!
//! The number of a newsroom's replies in each epoch is public. Rounds at fixed times keep the moment
//! at which a reply was written out of the network.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, SystemTime};

use futures_util::{StreamExt, stream};
use qmix_crypto::SealedReply;
use qmix_protocol::directory::Directory;
use qmix_protocol::replies::{CHECKED_KEY_COUNT, QUOTA_EPOCH_COUNT, ReplyTag};
use qmix_protocol::{CascadeId, Epoch};

use super::{
    Inbox, KeyRing, NewsroomError, ReplySlot, ReplyState, StoredReply, TagError, ThreadTag,
};
use qmix_client::config::ClientConfig;
use qmix_client::replies::{
    PostedReply, Publication, ReplyError, check_replies, find_replies, post_reply,
    wait_for_reply_epoch,
};
use qmix_client::source::{SendError, Source};
use qmix_client::threads::run_blocking;

const POST_TIMEOUT: Duration = Duration::from_secs(60);
/// At 2 s for a receipt, a round then posts about 10,000 replies in one epoch.
const CONCURRENT_POST_COUNT: usize = 32;

/// The network operations of [`run_reply_round`].
pub trait ReplyChannel {
    /// Returns the slot that a post would get now.
    fn fetch_slot(&self) -> impl Future<Output = Result<ReplySlot, NewsroomError>>;

    fn post_reply(
        &self,
        reply: &SealedReply,
        thread: ThreadTag,
    ) -> impl Future<Output = Result<ReplySlot, NewsroomError>>;

    /// Returns a result for each of `replies`, which were all posted for `slot`.
    fn check_replies(
        &self,
        replies: &[&SealedReply],
        slot: ReplySlot,
    ) -> impl Future<Output = Result<Vec<Publication>, NewsroomError>>;

    /// Returns the slot in which each of `replies` was published, from `first_slot` on, or in any
    /// file, before `current_slot`. A channel that finds none makes the inbox post them again.
    fn find_replies(
        &self,
        replies: &[&SealedReply],
        _first_slot: Option<ReplySlot>,
        _current_slot: ReplySlot,
    ) -> impl Future<Output = Result<Vec<Option<ReplySlot>>, NewsroomError>> {
        std::future::ready(Ok(vec![None; replies.len()]))
    }
}

impl From<ReplySlot> for PostedReply {
    fn from(slot: ReplySlot) -> Self {
        Self { cascade: CascadeId(slot.cascade), epoch: Epoch(slot.epoch) }
    }
}

struct NetworkChannel<'a> {
    source: Source,
    keys: &'a KeyRing,
}

impl NetworkChannel<'_> {
    /// A thread whose key the inbox never had is taken for one of the newest key that the key ring lacks.
    fn compute_tag(
        &self,
        directory: &Directory,
        mailbox_name: &str,
        thread: ThreadTag,
    ) -> Result<ReplyTag, NewsroomError> {
        let mailboxes = directory.mailboxes.iter().filter(|mailbox| mailbox.name == mailbox_name);
        let keys = Vec::from_iter(mailboxes.map(|mailbox| mailbox.sealing_key));
        let own_mailboxes = self.keys.list_mailboxes(directory)?;
        let key_index = keys.iter().rposition(|&key| match thread.sealing_key {
            Some(thread_key) => key == thread_key,
            None => own_mailboxes.iter().all(|(mailbox, _)| mailbox.sealing_key != key),
        });
        match key_index.filter(|index| keys.len() - index <= CHECKED_KEY_COUNT) {
            Some(key_index) => Ok(thread.tag.with_key_index(key_index)),
            None => {
                Err(NewsroomError::HeldReply { reply_id: thread.reply_id, cause: TagError::OldKey })
            }
        }
    }
}

impl ReplyChannel for NetworkChannel<'_> {
    async fn fetch_slot(&self) -> Result<ReplySlot, NewsroomError> {
        let directory = self.source.refresh_directory().await;
        let mailbox = self.keys.find_signing_key(&directory)?.0;
        directory.get_reply_cascade().ok_or(NewsroomError::NoReplyCascade)?;
        let keys = wait_for_reply_epoch(&self.source, mailbox.acknowledgement_key).await?;
        let key_version = mailbox.added_version;
        Ok(ReplySlot { cascade: keys.cascade.0, epoch: keys.epoch.0, key_version })
    }

    async fn post_reply(
        &self,
        reply: &SealedReply,
        thread: ThreadTag,
    ) -> Result<ReplySlot, NewsroomError> {
        let directory = self.source.get_directory();
        let (mailbox, key) = self.keys.find_signing_key(&directory)?;
        let tag = self.compute_tag(&directory, &mailbox.name, thread)?;
        let post =
            || post_reply(&self.source, key.acknowledgement_secret(), reply, tag, POST_TIMEOUT);
        let PostedReply { cascade, epoch } = match post().await {
            // The epoch ended first. Rounds are one epoch apart, so the next could fail in the same way.
            Err(ReplyError::Send(SendError::Excluded)) => post().await,
            result => result,
        }?;
        Ok(ReplySlot { cascade: cascade.0, epoch: epoch.0, key_version: mailbox.added_version })
    }

    async fn check_replies(
        &self,
        replies: &[&SealedReply],
        slot: ReplySlot,
    ) -> Result<Vec<Publication>, NewsroomError> {
        let directory = self.source.get_directory();
        let mailbox_name = &self.keys.list_mailboxes(&directory)?[0].0.name;
        Ok(check_replies(&self.source, mailbox_name, slot.into(), replies).await?)
    }

    async fn find_replies(
        &self,
        replies: &[&SealedReply],
        first_slot: Option<ReplySlot>,
        current_slot: ReplySlot,
    ) -> Result<Vec<Option<ReplySlot>>, NewsroomError> {
        let directory = self.source.get_directory();
        let mailbox_name = &self.keys.list_mailboxes(&directory)?[0].0.name;
        let (first, current) = (first_slot.map(Into::into), current_slot.into());
        let results = find_replies(&self.source, mailbox_name, replies, first, current).await?;
        let build_slot = |(PostedReply { cascade, epoch }, key_version)| ReplySlot {
            cascade: cascade.0,
            epoch: epoch.0,
            key_version,
        };
        Ok(results.into_iter().map(|result| result.map(build_slot)).collect())
    }
}

/// Returns the first time after `now` at which the mailbox posts replies. It has one time per epoch,
/// whose phase spreads the newsrooms and does not depend on when the program started.
pub fn compute_next_round_time(
    directory: &Directory,
    keys: &KeyRing,
    now: SystemTime,
) -> SystemTime {
    let parameters = directory.get_reply_cascade().map(|cascade| cascade.parameters.clone());
    let interval_ms = u128::from(parameters.unwrap_or_default().epoch_seconds) * 1000;
    let key = keys.get_newest_key().get_public().acknowledgement_key;
    let phase_ms = u128::from(u64::from_le_bytes(key.as_chunks().0[0]));
    let now_ms = now.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_millis();
    let next_ms = now_ms + interval_ms - (now_ms + phase_ms) % interval_ms;
    SystemTime::UNIX_EPOCH + Duration::from_millis(next_ms as u64)
}

/// Runs [`run_reply_round`] on the network of `config`. Without an unpublished reply, it sends nothing.
pub async fn send_replies(
    config: &ClientConfig,
    keys: &KeyRing,
    inbox: &Inbox,
) -> Result<(), NewsroomError> {
    if load_replies(inbox).await?.is_empty() {
        return Ok(());
    }
    run_reply_round(&NetworkChannel { source: Source::open(config).await?, keys }, inbox).await
}

/// Checks the posted replies, and posts the oldest others that the quota allows. A reply whose
/// request fails delays only its own thread, and the next round repeats the request.
pub async fn run_reply_round(
    channel: &impl ReplyChannel,
    inbox: &Inbox,
) -> Result<(), NewsroomError> {
    let handle = inbox.clone();
    run_blocking(move || handle.delete_withdrawn_replies()).await?;
    let replies = load_replies(inbox).await?;
    let mut replies_by_slot = BTreeMap::<_, Vec<_>>::new();
    for reply in &replies {
        if let (ReplyState::Posted(slot), Some(sealed)) = (reply.state, &reply.sealed) {
            replies_by_slot.entry(slot).or_default().push((reply, sealed));
        }
    }
    let checks = replies_by_slot
        .into_iter()
        .map(|(slot, replies)| check_publication(channel, inbox, slot, replies));
    let checks = futures_util::future::join_all(checks).await;
    post_replies(channel, inbox).await?;
    checks.into_iter().collect()
}

async fn check_publication(
    channel: &impl ReplyChannel,
    inbox: &Inbox,
    slot: ReplySlot,
    replies: Vec<(&StoredReply, &SealedReply)>,
) -> Result<(), NewsroomError> {
    let (replies, sealed): (Vec<_>, Vec<_>) = replies.into_iter().unzip();
    for (reply, publication) in replies.into_iter().zip(channel.check_replies(&sealed, slot).await?)
    {
        let state = match publication {
            Publication::Pending => continue,
            Publication::Published => ReplyState::Published(slot),
            Publication::OverQuota => ReplyState::OverQuota(slot),
            Publication::Missing => ReplyState::Unconfirmed(slot),
        };
        store_state(inbox, reply, state).await?;
    }
    Ok(())
}

async fn post_replies(channel: &impl ReplyChannel, inbox: &Inbox) -> Result<(), NewsroomError> {
    let replies = load_replies(inbox).await?;
    let needs_post = |reply: &StoredReply| !matches!(reply.state, ReplyState::Posted(_));
    if !replies.iter().any(needs_post) {
        return Ok(());
    }
    let slot = channel.fetch_slot().await?;
    let search_result = search_unconfirmed_replies(channel, inbox, &replies, slot).await;
    let replies = load_replies(inbox).await?;
    let has_quota = has_remaining_quota(&replies, slot);
    let (mut seen_threads, mut due_replies) = (BTreeSet::new(), Vec::new());
    for reply in replies {
        // A file does not keep the order of posts, so a reply waits for the earlier ones of its thread.
        let is_first_of_thread = seen_threads.insert(reply.thread_id);
        if !needs_post(&reply) || needs_search(&reply, slot) {
            continue;
        }
        if has_quota && is_first_of_thread {
            due_replies.push(reply);
        } else if has_quota && reply.state == ReplyState::WaitingForQuota {
            store_state(inbox, &reply, ReplyState::Queued).await?;
        } else if !has_quota && reply.state == ReplyState::Queued {
            store_state(inbox, &reply, ReplyState::WaitingForQuota).await?;
        }
    }
    let handle = inbox.clone();
    let posts = run_blocking(move || handle.attach_tags(due_replies)).await?;
    let posts = Vec::from_iter(
        posts
            .into_iter()
            .map(|(reply, thread)| post_stored_reply(channel, inbox, reply, thread, slot)),
    );
    let results: Vec<_> =
        stream::iter(posts).buffer_unordered(CONCURRENT_POST_COUNT).collect().await;
    results.into_iter().chain([search_result]).collect()
}

/// Returns whether a file before `current_slot` may have `reply`. A second copy would use up the
/// quota, and its rejection would look as if the reply were unpublished.
fn needs_search(reply: &StoredReply, current_slot: ReplySlot) -> bool {
    match reply.state {
        ReplyState::Posting => true,
        ReplyState::Unconfirmed(slot) => {
            slot.cascade != current_slot.cascade || slot.epoch < current_slot.epoch
        }
        _ => false,
    }
}

async fn search_unconfirmed_replies(
    channel: &impl ReplyChannel,
    inbox: &Inbox,
    replies: &[StoredReply],
    current_slot: ReplySlot,
) -> Result<(), NewsroomError> {
    let (replies, sealed): (Vec<_>, Vec<_>) = (replies.iter())
        .filter(|reply| needs_search(reply, current_slot))
        .filter_map(|reply| Some((reply, reply.sealed.as_ref()?)))
        .unzip();
    let first_slots = replies.iter().map(|reply| match reply.state {
        ReplyState::Unconfirmed(slot) if slot.cascade == current_slot.cascade => Some(slot),
        _ => None,
    });
    let Some(first_slot) = first_slots.min_by_key(|slot| slot.map(|slot| slot.epoch)) else {
        return Ok(());
    };
    let slots = channel.find_replies(&sealed, first_slot, current_slot).await?;
    for (reply, slot) in replies.into_iter().zip(slots) {
        let state = slot.map_or(ReplyState::Unconfirmed(current_slot), ReplyState::Published);
        store_state(inbox, reply, state).await?;
    }
    Ok(())
}

async fn post_stored_reply(
    channel: &impl ReplyChannel,
    inbox: &Inbox,
    reply: StoredReply,
    thread: Result<ThreadTag, TagError>,
    current_slot: ReplySlot,
) -> Result<(), NewsroomError> {
    let thread =
        thread.map_err(|cause| NewsroomError::HeldReply { reply_id: reply.reply_id, cause })?;
    let posting = StoredReply { state: ReplyState::Unconfirmed(current_slot), ..reply.clone() };
    if let Some(sealed) = &reply.sealed
        && store_state(inbox, &reply, posting.state).await?
    {
        let slot = channel.post_reply(sealed, thread).await?;
        store_state(inbox, &posting, ReplyState::Posted(slot)).await?;
    }
    Ok(())
}

/// The quota depends on the other newsrooms' replies, so only the exits' rejection shows that it is used up.
fn has_remaining_quota(replies: &[StoredReply], current_slot: ReplySlot) -> bool {
    let get_period =
        |slot: ReplySlot| (slot.cascade, slot.key_version, slot.epoch / QUOTA_EPOCH_COUNT);
    !replies.iter().any(|reply| {
        matches!(reply.state, ReplyState::OverQuota(slot) if get_period(slot) == get_period(current_slot))
    })
}

/// Returns the pending replies.
async fn load_replies(inbox: &Inbox) -> Result<Vec<StoredReply>, NewsroomError> {
    let inbox = inbox.clone();
    run_blocking(move || inbox.list_pending_replies()).await
}

/// Returns false if the stored reply was deleted or no longer has the state of `reply`.
async fn store_state(
    inbox: &Inbox,
    reply: &StoredReply,
    state: ReplyState,
) -> Result<bool, NewsroomError> {
    let (inbox, reply_id, expected_state) = (inbox.clone(), reply.reply_id, reply.state);
    run_blocking(move || inbox.replace_reply_state(reply_id, expected_state, state)).await
}
