//! One check: a query to each reply cascade, with the newest directory.

use std::sync::Arc;
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::{BoxFuture, Shared, join, join_all};
use qmix_crypto::ReplySeed;
use qmix_protocol::CascadeId;
use qmix_protocol::directory::Directory;
use qmix_protocol::replies::{CHECKED_KEY_COUNT, Reply, ReplyOrigin, ReplyTag};

use super::{CheckError, OpenedReply, open_replies};
use crate::source::{EntryStorage, Session};
use crate::{BoxedRng, InputError, SourceCore, Task, Thread};

/// The threads of one passphrase with one newsroom.
#[derive(Clone, PartialEq)]
pub(super) struct Conversation {
    pub thread: Thread,
    pub mailbox_name: String,
}

impl Conversation {
    /// Returns the mailbox's name with a tag for each of its newest keys, and with none.
    pub(super) fn list_threads(&self, directory: &Directory) -> Vec<(&str, ReplyTag)> {
        let mailboxes = directory.mailboxes.iter().filter(|item| item.name == self.mailbox_name);
        let keys = Vec::from_iter(mailboxes.map(|mailbox| &mailbox.sealing_key));
        let derive_tag = |index| ReplyTag::derive(&self.thread.seed.derive_key(keys[index]), index);
        let indexes = (0..keys.len()).rev().take(CHECKED_KEY_COUNT);
        let tags = indexes.map(derive_tag).chain([ReplyTag::NONE]);
        tags.map(|tag| (&*self.mailbox_name, tag)).collect()
    }
}

/// `None` makes a dummy check. The value is needed only once the exit members have sent their status.
pub(super) type ConversationFuture = Shared<BoxFuture<'static, Option<Conversation>>>;

/// The content of the rows that a check has retrieved.
pub(super) struct CheckResult {
    pub directory: Arc<Directory>,
    replies: Vec<(CascadeId, ReplyOrigin, Reply)>,
    /// No cascade has other replies.
    pub is_whole: bool,
    pub error: Option<CheckError>,
}

impl CheckResult {
    pub fn open_replies(&self, seed: &ReplySeed, unix_time: Duration) -> Vec<OpenedReply> {
        let replies =
            self.replies.iter().map(|(cascade, origin, reply)| (*cascade, *origin, reply));
        open_replies(&self.directory, seed, replies, unix_time)
    }
}

/// Unlike a tip's recipient, the mailbox may be retired.
pub(super) fn require_mailbox(directory: &Directory, name: &str) -> Result<(), InputError> {
    let mailboxes = &directory.mailboxes;
    let build_error =
        || InputError::UnknownMailbox { name: name.into(), mailbox_count: mailboxes.len() };
    mailboxes.iter().any(|mailbox| mailbox.name == name).then_some(()).ok_or_else(build_error)
}

impl SourceCore {
    /// Checks one conversation. `derive_seed` runs as a computation while the connections open. With an
    /// error, the result has the replies of the cascades that answered.
    pub fn start_reply_check(
        &self,
        rng: BoxedRng,
        derive_seed: impl FnOnce() -> ReplySeed + Send + 'static,
        mailbox_name: String,
    ) -> Task<(Vec<OpenedReply>, Option<CheckError>)> {
        self.start_task(rng, EntryStorage::None, async |session| {
            if let Err(error) = require_mailbox(&session.get_directory(), &mailbox_name) {
                return (Vec::new(), Some(error.into()));
            }
            let io = session.io.clone();
            let thread =
                async move { Thread::from_seed(io.compute(derive_seed).await, true) }.shared();
            let conversation =
                thread.clone().map(|thread| Some(Conversation { thread, mailbox_name }));
            let (thread, result) =
                join(thread, session.run_check(conversation.boxed().shared())).await;
            (result.open_replies(&thread.seed, session.io.get_now().unix_time), result.error)
        })
    }
}

impl Session {
    /// Its requests and their times depend neither on `conversation` nor on the replies that it finds.
    pub(super) async fn run_check(&self, conversation: ConversationFuture) -> CheckResult {
        loop {
            let view = self.network.get_view();
            let result = self.check_cascades(view.directory.clone(), &conversation).await;
            let Some(error) = &result.error else { return result };
            let is_updated = || self.network.get_version() > view.directory.version;
            if let CheckError::OutdatedDirectory(version) = *error
                && let Some(cascade) = select_status_cascade(&view.directory)
            {
                self.fetch_version(&view, cascade, version).await;
            }
            // The known cascades may have ended.
            if !is_updated() {
                self.search_newer_directory().await;
            }
            if !is_updated() {
                return result;
            }
        }
    }

    async fn check_cascades(
        &self,
        directory: Arc<Directory>,
        conversation: &ConversationFuture,
    ) -> CheckResult {
        let mut ids = Vec::from_iter(directory.reply_cascades.iter().map(|cascade| cascade.id));
        if ids.is_empty() {
            // Its members tell whether a newer directory exists, which may have a reply cascade.
            ids.extend(select_status_cascade(&directory));
        }
        let retrievals = ids.iter().map(|&id| self.retrieve_rows(&directory, id, conversation));
        let outcomes = join_all(retrievals).await;
        let mut result =
            CheckResult { directory, replies: Vec::new(), is_whole: true, error: None };
        for (id, outcome) in ids.into_iter().zip(outcomes) {
            let error = match outcome {
                Ok(rows) => {
                    result.replies.extend(
                        rows.replies.into_iter().map(|(origin, reply)| (id, origin, reply)),
                    );
                    result.is_whole &= rows.is_whole;
                    rows.is_stalled.then_some(CheckError::Stalled(id))
                }
                Err(error) => Some(error),
            };
            result.error = error.or(result.error);
        }
        result
    }
}

fn select_status_cascade(directory: &Directory) -> Option<CascadeId> {
    let ids = directory.cascades.iter().map(|cascade| cascade.id);
    (directory.reply_cascades.last().map(|cascade| cascade.id))
        .or_else(|| ids.max_by_key(|&id| directory.is_cascade_active(id)))
}
