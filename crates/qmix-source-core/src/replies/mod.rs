//! A source's private retrieval of replies. `docs/replies.md` specifies the protocol.

mod check;
mod copies;
mod feed;
mod opening;
mod retrieval;

use qmix_protocol::CascadeId;

pub use feed::{FeedStatus, ReplyFeed};
pub use opening::{OpenedReply, PublishedReply, open_replies};

use crate::InputError;

/// After any of these, a reply may exist that the source has not seen.
#[derive(Debug, thiserror::Error)]
pub enum CheckError {
    #[error(transparent)]
    Input(#[from] InputError),
    #[error("fewer than 2f+1 exit members of cascade {0} answered")]
    NoQuorum(CascadeId),
    #[error("the exit members of cascade {0} have not published the replies of recent epochs")]
    Stalled(CascadeId),
    #[error("fewer than f+1 exit members of cascade {0} have the newest replies ready")]
    NoTable(CascadeId),
    #[error(
        "fewer than f+1 exit members of cascade {0} answered the query correctly; they may be overloaded"
    )]
    NoAnswer(CascadeId),
    #[error("no relay or mirror serves directory version {0}")]
    OutdatedDirectory(u64),
}
