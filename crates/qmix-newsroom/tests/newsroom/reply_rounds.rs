//! A reply is posted until a certified file has it, within the quota and in the order of its thread.

use std::cell::{Cell, RefCell};
use std::sync::LazyLock;

use qmix_client::replies::Publication;
use qmix_crypto::{MailboxPublicKey, ReplySeed, SealedReply};
use qmix_newsroom::{
    Inbox, NewsroomError, ReplyChannel, ReplySlot, TagError, ThreadTag, run_reply_round,
};
use qmix_protocol::replies::{
    GUARANTEED_QUOTA, MAX_THREAD_REPLY_COUNT, QUOTA_EPOCH_COUNT, ReplyTag,
};

use crate::exit_group::{CONTEXT, Workspace};
use crate::threads::receive_tips;

/// One seed stands for many sources, because each derivation of a seed is slow.
static SEED: LazyLock<ReplySeed> = LazyLock::new(|| ReplySeed::derive("seed", CONTEXT.network));

pub fn get_reply_key(source_index: u8) -> [u8; 32] {
    SEED.derive_key(&MailboxPublicKey([source_index; 32]))
}

#[derive(Clone, Copy, PartialEq)]
enum Fault {
    LostReceipt,
    FullFile,
    FailedCheck,
}

/// Exits that have certified the file of every epoch before `epoch`.
#[derive(Default)]
pub struct MockChannel {
    epoch: Cell<u64>,
    key_version: Cell<u64>,
    fault: Cell<Option<Fault>>,
    posts: RefCell<Vec<(ReplySlot, SealedReply, Publication)>>,
}

impl ReplyChannel for MockChannel {
    async fn fetch_slot(&self) -> Result<ReplySlot, NewsroomError> {
        Ok(ReplySlot { cascade: 0, epoch: self.epoch.get(), key_version: self.key_version.get() })
    }

    async fn post_reply(
        &self,
        reply: &SealedReply,
        _: ThreadTag,
    ) -> Result<ReplySlot, NewsroomError> {
        let slot = self.fetch_slot().await?;
        let get_period = |slot: ReplySlot| (slot.key_version, slot.epoch / QUOTA_EPOCH_COUNT);
        let mut posts = self.posts.borrow_mut();
        let published = posts.iter().filter(|post| post.2 == Publication::Published);
        let publication =
            match published.filter(|post| get_period(post.0) == get_period(slot)).count() {
                _ if self.fault.get() == Some(Fault::FullFile) => Publication::Missing,
                GUARANTEED_QUOTA.. => Publication::OverQuota,
                _ => Publication::Published,
            };
        posts.push((slot, reply.clone(), publication));
        self.check_fault(Fault::LostReceipt).map(|()| slot)
    }

    async fn check_replies(
        &self,
        replies: &[&SealedReply],
        slot: ReplySlot,
    ) -> Result<Vec<Publication>, NewsroomError> {
        self.check_fault(Fault::FailedCheck)?;
        let posts = self.posts.borrow();
        let check_reply = |&reply: &&SealedReply| {
            let post = posts.iter().find(|post| (post.0, &post.1) == (slot, reply)).unwrap();
            if slot.epoch < self.epoch.get() { post.2 } else { Publication::Pending }
        };
        Ok(replies.iter().map(check_reply).collect())
    }
}

impl MockChannel {
    fn check_fault(&self, fault: Fault) -> Result<(), NewsroomError> {
        if self.fault.get() == Some(fault) { Err(NewsroomError::NoReplyCascade) } else { Ok(()) }
    }

    pub fn advance_epoch(&self, epoch_count: u64) {
        self.epoch.update(|epoch| epoch + epoch_count);
    }

    /// Returns the states of the replies after the round, and removes the fault.
    pub async fn run_round(&self, inbox: &Inbox) -> Vec<&'static str> {
        let result = run_reply_round(self, inbox).await;
        assert_eq!(
            result.is_err(),
            matches!(self.fault.take(), Some(Fault::LostReceipt | Fault::FailedCheck))
        );
        inbox.list_replies().unwrap().iter().map(|reply| reply.state.get_name()).collect()
    }

    /// Returns the published texts that a source can open, without repeats.
    pub fn open_replies(&self, source_index: u8) -> Vec<String> {
        let posts = self.posts.borrow();
        let published = posts.iter().filter(|post| post.2 == Publication::Published);
        let mut replies = Vec::from_iter(published.map(|post| &post.1));
        replies.dedup();
        let opened = SEED.open_replies(&MailboxPublicKey([source_index; 32]), &replies);
        opened.iter().map(|(_, text)| str::from_utf8(text).unwrap().into()).collect()
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn replies_are_published_once_and_in_order_despite_failures() {
    let Workspace { inbox, .. } = &receive_tips([1, 0].map(get_reply_key)).await;
    inbox.queue_reply(2, "first").unwrap();
    inbox.queue_reply(2, "second").unwrap();
    let channel = MockChannel::default();
    for (epoch_count, fault, expected) in [
        (0, Some(Fault::LostReceipt), ["posting", "queued"]),
        (1, None, ["posted", "queued"]),
        (0, None, ["posted", "queued"]),
        (1, Some(Fault::FailedCheck), ["posted", "queued"]),
        (1, Some(Fault::FullFile), ["published", "posted"]),
        (1, None, ["published", "posted"]),
        (1, None, ["published", "published"]),
    ] {
        channel.advance_epoch(epoch_count);
        channel.fault.set(fault);
        assert_eq!(channel.run_round(inbox).await, expected);
    }
    assert_eq!(channel.posts.borrow().len(), 4);
    assert_eq!(channel.open_replies(0), ["first", "second"]);
    assert!(channel.open_replies(1).is_empty());
}

#[tokio::test(flavor = "multi_thread")]
async fn reply_beyond_the_quota_waits_for_the_next_period_or_key() {
    for is_key_replaced in [false, true] {
        let Workspace { inbox, .. } = &receive_tips((0..18).map(get_reply_key)).await;
        (1..=17).for_each(|sequence| drop(inbox.queue_reply(sequence, "text").unwrap()));
        let channel = MockChannel::default();
        // Only the exits know the quota, so one round's excess is posted and rejected.
        assert_eq!(channel.run_round(inbox).await, ["posted"; 17]);
        inbox.queue_reply(18, "text").unwrap();
        for _ in 0..2 {
            channel.advance_epoch(1);
            let mut states = channel.run_round(inbox).await;
            states.sort_unstable();
            assert_eq!(states, [&["published"; 16][..], &["waiting_for_quota"; 2]].concat());
        }
        assert_eq!(channel.posts.borrow().len(), 17);
        channel.key_version.set(is_key_replaced.into());
        channel.advance_epoch(if is_key_replaced { 0 } else { QUOTA_EPOCH_COUNT });
        channel.run_round(inbox).await;
        assert!((0..18).all(|source_index| channel.open_replies(source_index) == ["text"]));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn thread_with_a_copied_tag_gets_no_reply_that_would_displace_another_threads() {
    let mut keys_by_tag = std::collections::BTreeMap::new();
    let find_collision = |index: u64| {
        let key = qmix_crypto::hash_value("test reply key", &index).0;
        keys_by_tag.insert(ReplyTag::derive(&key, 0), key).map(|earlier| (earlier, key))
    };
    let (victim_key, copied_key) = (0..).find_map(find_collision).unwrap();
    for (second_key, is_held) in [(copied_key, true), (get_reply_key(0), false)] {
        let Workspace { inbox, .. } = &receive_tips([victim_key, second_key]).await;
        let channel = MockChannel::default();
        inbox.queue_reply(1, "to the victim").unwrap();
        for index in 1..MAX_THREAD_REPLY_COUNT {
            inbox.queue_reply(2, &format!("reply {index}")).unwrap();
            channel.run_round(inbox).await;
            channel.advance_epoch(1);
        }
        inbox.queue_reply(2, "one too many").unwrap();
        let result = run_reply_round(&channel, inbox).await;
        let is_collision =
            matches!(result, Err(NewsroomError::HeldReply { cause: TagError::Collision, .. }));
        assert_eq!(is_collision, is_held);
        assert_eq!(channel.posts.borrow().len(), MAX_THREAD_REPLY_COUNT + usize::from(!is_held));
    }
}
