//! What the page's requests need from the program or browser that runs the source.

use qmix_crypto::TipId;
use qmix_source_core::{
    DriverError, EntryName, Now, Passphrase, ReplyFeed, SchedulerStatus, SendError, SourceCore,
    Thread, Tip,
};

/// A running [`qmix_source_core::SchedulerCore`] with its outbox, and the reader of replies.
pub trait Backend: Send + Sync + 'static {
    fn get_source(&self) -> &SourceCore;

    /// Returns the address through which every packet leaves, if that hides the source's own.
    fn get_proxy(&self) -> Option<&str>;

    /// Returns whether the outbox stores sealed tips, and not only packets.
    fn keeps_text(&self) -> bool;

    fn get_status(&self) -> SchedulerStatus;

    /// Calls [`Thread::derive`] without delaying any packet.
    fn derive_thread(
        &self,
        passphrase: Passphrase,
        is_follow_up: bool,
    ) -> impl Future<Output = Result<Thread, DriverError>> + Send;

    /// Stores `tip` durably and queues it. Returns its identifier, or that of the listed tip that
    /// [`qmix_source_core::SchedulerCore::find_listed_tip`] finds.
    fn enqueue_tip(
        &self,
        tip: Tip,
        entry_name: EntryName,
    ) -> impl Future<Output = Result<TipId, SendError>> + Send;

    /// Calls [`qmix_source_core::SchedulerCore::discard_tip`], and removes the entry.
    fn discard_tip(
        &self,
        id: TipId,
        saved_part_count: usize,
    ) -> impl Future<Output = Result<bool, DriverError>> + Send;

    /// See [`qmix_source_core::SchedulerCore::confirm_tip`].
    fn confirm_tip(&self, id: TipId, excluded_names: &[String]) -> bool;

    /// See [`qmix_source_core::SchedulerCore::accept_tracing_risk`].
    fn accept_tracing_risk(&self, id: TipId) -> bool;

    /// See [`qmix_source_core::SchedulerCore::send_tip_now`].
    fn send_tip_now(&self, id: TipId) -> bool;

    /// Returns a result of [`SourceCore::start_reply_feed`], whose task is running.
    fn get_reply_feed(&self) -> &ReplyFeed;

    /// Returns the time that the source's tasks would get now.
    fn read_clocks(&self) -> Now;
}
