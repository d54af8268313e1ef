//! Newsrooms' replies, the files in which an exit group publishes them, and the table from which sources
//! retrieve them. See `docs/replies.md`.

mod builder;
mod file;
mod log;
mod lookup;
mod query;
mod quota;
mod reply;
mod table;

pub use builder::FileBuilder;
pub use file::{
    MAX_DOWNLOAD_BYTES, MAX_DOWNLOAD_REPLY_COUNT, MAX_FILE_BYTES, MAX_FILE_REPLY_COUNT, ReplyFile,
    ReplyFileError, ReplyHeader, ReplyStatus,
};
pub use log::{
    MAX_LAG_EPOCH_COUNT, MAX_SMALL_LOG_REPLY_COUNT, MIN_RETAINED_FILE_COUNT, RETENTION_PERIOD,
    ReplyLog,
};
pub use lookup::{LookupRequest, LookupResponse, MAX_LOOKUP_COUNT};
pub use query::{
    ReplyOrigin, RowIndexes, SECTION_COUNT, SectionHeader, TableHeader, TableQuery, TableStatus,
};
pub use quota::{GUARANTEED_QUOTA, QUOTA_EPOCH_COUNT, Quota};
pub use reply::{CHECKED_KEY_COUNT, REPLY_BUCKET, REPLY_BYTES, Reply, ReplyTag};
pub use table::{MAX_THREAD_REPLY_COUNT, MAX_WHOLE_TABLE_REPLY_COUNT, ReplyTable};
