//! Newsrooms' replies, and the files in which an exit group publishes them. See `docs/replies.md`.

mod builder;
mod file;
mod log;
mod reply;

pub use builder::{FileBuilder, MAX_FILE_REPLY_COUNT, QUOTA_EPOCH_COUNT, REPLY_QUOTA};
pub use file::{MAX_FILE_BYTES, ReplyFile, ReplyFileError, ReplyHeader, ReplyStatus};
pub use log::{MAX_LAG_EPOCH_COUNT, MIN_RETAINED_FILE_COUNT, RETENTION_PERIOD, ReplyLog};
pub use reply::{REPLY_BUCKET, REPLY_BYTES, Reply};
