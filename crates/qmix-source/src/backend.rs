//! The page's backend in the local program.

use qmix_client::source::{Scheduler, Source};
use qmix_crypto::TipId;
use qmix_source_api::Backend;
use qmix_source_core::{
    DriverError, EntryName, Now, Passphrase, ReplyFeed, SchedulerStatus, SendError, SourceCore,
    Thread, Tip,
};

pub struct ProgramBackend {
    pub source: Source,
    pub scheduler: Scheduler,
    pub reply_feed: ReplyFeed,
    pub keeps_text: bool,
}

impl Backend for ProgramBackend {
    fn get_source(&self) -> &SourceCore {
        self.source.get_core()
    }

    fn get_proxy(&self) -> Option<&str> {
        self.source.get_proxy()
    }

    fn keeps_text(&self) -> bool {
        self.keeps_text
    }

    fn get_status(&self) -> SchedulerStatus {
        self.scheduler.get_status()
    }

    async fn derive_thread(
        &self,
        passphrase: Passphrase,
        is_follow_up: bool,
    ) -> Result<Thread, DriverError> {
        let network = self.source.get_directory().network;
        Ok(qmix_client::source::Thread::derive(passphrase, network, is_follow_up).await.into())
    }

    async fn enqueue_tip(&self, tip: Tip, entry_name: EntryName) -> Result<TipId, SendError> {
        self.scheduler.enqueue_entry(tip, entry_name).await
    }

    async fn discard_tip(&self, id: TipId, saved_part_count: usize) -> Result<bool, DriverError> {
        Ok(self.scheduler.cancel_remaining_parts(id, saved_part_count).await?)
    }

    fn confirm_tip(&self, id: TipId, excluded_names: &[String]) -> bool {
        self.scheduler.confirm_tip(id, excluded_names)
    }

    fn accept_tracing_risk(&self, id: TipId) -> bool {
        self.scheduler.accept_tracing_risk(id)
    }

    fn send_tip_now(&self, id: TipId) -> bool {
        self.scheduler.send_tip_now(id)
    }

    fn get_reply_feed(&self) -> &ReplyFeed {
        &self.reply_feed
    }

    fn read_clocks(&self) -> Now {
        self.source.read_clocks()
    }
}
