//! The rules of a source, which `docs/protocol.md` specifies, as state machines without I/O.
//!
//! A *driver* supplies the time, a random generator, connections, storage and threads. `qmix-client`
//! has the driver for Tokio, and `qmix-web` the one for browsers.
//! There are two state machines, each with the methods `handle_event`,
//! `poll_action` and `poll_timeout`:
//!
//! | Type | Lifetime |
//! |---|---|
//! | [`Task`] | One tip or cover packet from the health check to the receipt, or one query. A [`SourceCore`] creates it. |
//! | [`SchedulerCore`] | An open page. It decides when each packet's task starts. |
//!
//! Equal events, times and generators yield equal actions.

mod builder;
mod content;
mod directory;
mod entry_file;
mod epoch;
mod error;
mod health;
mod inclusion;
mod open_set;
mod post;
mod replies;
mod resumption;
mod scheduler;
mod selection;
mod settlement;
mod source;
mod stamp;
mod submission;
mod system_rng;
mod task;
#[cfg(test)]
mod tests;
pub mod text;
mod timing;

pub use builder::Payload;
pub use content::passphrase::{Passphrase, PassphraseError};
pub use content::sealed::Fingerprint;
pub use content::thread::Thread;
pub use content::tip::{MAX_TEXT_BYTES, Tip, TipIdentifiers};
pub use directory::chunks::{CHUNKS_SUFFIX, MirrorFile, MirrorFiles};
pub use directory::download::{
    DownloadError, MirrorAccess, download_directory, download_whole_file,
};
pub use directory::mirror::{MirrorScope, OpenError, OpenOptions};
pub use entry_file::{EntryFileError, EntryName, decode_entry_file, encode_entry_file};
pub use epoch::VerifiedEpoch;
pub use error::{DriverError, InputError, RefusalError, SendError};
pub use health::EpochEvidence;
pub use replies::{CheckError, FeedStatus, OpenedReply, PublishedReply, ReplyFeed, open_replies};
pub use resumption::EntryUse;
pub use scheduler::jobs::{Job, JobOutcome};
pub use scheduler::pacing::{CoverMode, Pacing};
pub use scheduler::status::{SchedulerStatus, TipState, TipStatus, UnclaimedCounts};
pub use scheduler::tracing_risk::TracingRisk;
pub use scheduler::{SchedulerAction, SchedulerCore, SchedulerEvent, SlotContent};
pub use source::SourceCore;
pub use stamp::{CHALLENGE_PATH, Challenge, DEFAULT_HASH_COUNT};
pub use submission::{
    ContentKind, EntryState, Packet, ProxyRequirement, Saved, Submission, find_max_number,
};
pub use task::executor::Executor;
pub use task::handshake::{HealthList, HealthQuery};
pub use task::operation::{
    Completion, ConnectionId, EntryMarkers, EntryRole, Operation, Responder, TransportError,
    TransportErrorKind,
};
pub use task::request::{MemberRequest, RELAY_FILE_PATH, RELAY_VERSION_PATH, format_health_path};
pub use task::{Action, BoxedRng, Event, Now, OperationId, Task};
pub use timing::Timing;

fn lock_value<T>(value: &std::sync::Mutex<T>) -> std::sync::MutexGuard<'_, T> {
    value.lock().expect("no code panics under the lock")
}
