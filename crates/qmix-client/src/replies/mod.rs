//! Posting and reading newsrooms' replies. `docs/replies.md` specifies the protocol.

pub mod disk;
mod exits;
mod mirrors;
mod post;
mod reader;

use qmix_protocol::{CascadeId, Epoch};

pub use post::{
    PostedReply, Publication, check_replies, find_replies, post_reply, wait_for_reply_epoch,
};
pub use qmix_source_core::{CheckError, FeedStatus, OpenedReply, ReplyFeed};
pub use reader::ReplyReader;

use crate::source::SendError;

#[derive(Debug, thiserror::Error)]
pub enum ReplyError {
    #[error("no cascade accepts replies yet")]
    NoReplyCascade,
    #[error("the key is not an open mailbox's key in the cascade's current epoch")]
    KeyNotOpen,
    #[error(transparent)]
    Send(#[from] SendError),
    #[error("fewer than 2f+1 exit members of cascade {0} answered")]
    NoQuorum(CascadeId),
    #[error("no server has the reply file of epoch {epoch} of cascade {cascade}")]
    MissingFile { cascade: CascadeId, epoch: Epoch },
    #[error("cascade {0} has too many replies to download them all")]
    TooManyReplies(CascadeId),
    #[error("fewer than f+1 exit members of cascade {0} agree on which replies are published")]
    NoAgreement(CascadeId),
    #[error("the exit members of cascade {0} have not published the replies of recent epochs")]
    Stalled(CascadeId),
    #[error("no exit member serves directory version {0}")]
    OutdatedDirectory(u64),
}
