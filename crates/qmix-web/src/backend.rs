//! The page's backend in a browser.

use std::rc::Rc;

use qmix_crypto::TipId;
use qmix_source_api::Backend;
use qmix_source_core::{
    DriverError, EntryName, Now, Passphrase, ReplyFeed, SchedulerStatus, SendError, SourceCore,
    Thread, Tip,
};
use send_wrapper::SendWrapper;

use crate::computation::derive_seed;
use crate::scheduler::Scheduler;

/// The router requires `Send`, although a worker has one thread.
pub struct BrowserBackend {
    pub scheduler: SendWrapper<Rc<Scheduler>>,
    pub is_onion: bool,
    pub reply_feed: ReplyFeed,
}

impl Backend for BrowserBackend {
    fn get_source(&self) -> &SourceCore {
        &self.scheduler.source
    }

    fn get_proxy(&self) -> Option<&str> {
        self.is_onion.then_some("an onion service")
    }

    fn keeps_text(&self) -> bool {
        true
    }

    fn get_status(&self) -> SchedulerStatus {
        let status = self.scheduler.update_core(|core, now| core.get_status(now));
        // Cover is never off here. The first slot is set after the fixed wait for the directory.
        SchedulerStatus { next_slot_seconds: status.next_slot_seconds.or(Some(0.0)), ..status }
    }

    async fn derive_thread(
        &self,
        passphrase: Passphrase,
        is_follow_up: bool,
    ) -> Result<Thread, DriverError> {
        let network = self.get_source().get_directory().network;
        let seed = SendWrapper::new(derive_seed(&passphrase, network)).await?;
        Ok(Thread::from_seed(seed, is_follow_up))
    }

    async fn enqueue_tip(&self, tip: Tip, entry_name: EntryName) -> Result<TipId, SendError> {
        SendWrapper::new(self.scheduler.enqueue_tip(tip, entry_name)).await
    }

    async fn discard_tip(&self, id: TipId, saved_part_count: usize) -> Result<bool, DriverError> {
        Ok(SendWrapper::new(self.scheduler.discard_tip(id, saved_part_count)).await?)
    }

    fn confirm_tip(&self, id: TipId, excluded_names: &[String]) -> bool {
        self.scheduler.update_core(|core, _| core.confirm_tip(id, excluded_names))
    }

    fn accept_tracing_risk(&self, id: TipId) -> bool {
        self.scheduler.update_core(|core, _| core.accept_tracing_risk(id))
    }

    fn send_tip_now(&self, id: TipId) -> bool {
        self.scheduler.update_core(|core, now| core.send_tip_now(now, id))
    }

    fn get_reply_feed(&self) -> &ReplyFeed {
        &self.reply_feed
    }

    fn read_clocks(&self) -> Now {
        self.scheduler.driver.read_clocks()
    }
}
