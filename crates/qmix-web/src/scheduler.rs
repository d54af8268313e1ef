//! Runs a [`SchedulerCore`] on the worker's event loop. One tab owns the whole outbox.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::join;
use qmix_crypto::TipId;
use qmix_protocol::{CascadeId, Time};
use qmix_source_core::{
    ContentKind, CoverMode, EntryName, Job, SchedulerAction, SchedulerCore, SchedulerEvent,
    SendError, SlotContent, SourceCore, Submission, Timing, Tip, UnclaimedCounts,
};
use tokio::sync::{Mutex, Notify};
use wasm_bindgen::JsError;
use wasm_bindgen_futures::spawn_local;

use crate::HostError;
use crate::driver::{Driver, create_rng};
use crate::warm_up::warm_up_source;

/// A WebSocket takes three round trips to the bridge before TLS begins, and the browser may use Tor
/// without the page's knowledge.
pub const BRIDGE_TIMING: Timing = Timing {
    health_hedge_delay: Duration::from_secs(3),
    health_timeout: Duration::from_secs(20),
    hedge_budget: Duration::from_secs(6),
    ..Timing::DIRECT
};

pub struct Scheduler {
    pub source: SourceCore,
    pub driver: Driver,
    core: RefCell<SchedulerCore<EntryName>>,
    /// The entries that a page with onion bridges has stored, if this one has none.
    proxy_entries: Vec<(EntryName, Submission)>,
    /// Locked while a tip is added.
    intake_lock: Mutex<()>,
    /// `core` may have a new action or timeout.
    core_changed: Notify,
}

impl Scheduler {
    /// With `is_onion`, the source follows the rules for a proxy.
    pub async fn open(driver: Driver, is_onion: bool) -> Result<Rc<Self>, JsError> {
        let mut source = SourceCore::from_cache(driver.mirror.get_directory(), is_onion);
        if !is_onion {
            source.timing = BRIDGE_TIMING;
        }
        let mut core = SchedulerCore::new(create_rng(), source.clone(), CoverMode::Directory);
        let (mut entries, mut errors) = (Vec::new(), Vec::new());
        for name in driver.outbox.claim_entries().await? {
            match driver.outbox.read_entry(name) {
                Ok(stored) => entries.extend(stored.map(|stored| (name, stored))),
                Err(error) => errors.push(error),
            }
        }
        entries.sort_by_key(|(_, stored)| stored.number);
        for (name, stored) in entries.extract_if(.., |(_, stored)| source.is_adoptable(stored)) {
            core.handle_event(
                driver.get_time(),
                SchedulerEvent::EntryAdopted(create_job(name, stored)),
            );
        }
        entries.retain(|(_, stored)| stored.kind != ContentKind::Cover);
        core.set_outbox_errors(errors);
        core.set_unclaimed_counts(UnclaimedCounts {
            proxy_tip_count: entries.len(),
            locked_tip_count: 0,
            unreported_tip_count: 0,
        });
        let (core, (intake_lock, core_changed)) = (core.into(), Default::default());
        Ok(Rc::new(Self {
            source,
            driver,
            core,
            proxy_entries: entries,
            intake_lock,
            core_changed,
        }))
    }

    pub async fn enqueue_tip(&self, tip: Tip, name: EntryName) -> Result<TipId, SendError> {
        let (_guard, id) = (self.intake_lock.lock().await, tip.id());
        if let Some(id) = self.update_core(|core, now| core.find_listed_tip(now, &tip, name))? {
            return Ok(id);
        }
        let mut submission = self.update_core(|core, _| {
            let result = core.check_not_stored(&tip, &self.proxy_entries);
            result.map(|()| core.create_submission(tip, true, &self.proxy_entries))
        })?;
        self.source.prepare_for_storage(&mut create_rng(), &mut submission, true)?;
        let result = self.driver.outbox.store_submission(name, &submission).await;
        result.map_err(|error| SendError::Outbox(error.into()))?;
        self.handle_event(SchedulerEvent::TipStored(create_job(name, submission)));
        Ok(id)
    }

    /// After an error, the tip is in the state `Undeleted` until a later slot removes its entry.
    pub async fn discard_tip(&self, id: TipId, saved_part_count: usize) -> Result<bool, HostError> {
        if !self.update_core(|core, _| core.discard_tip(id, saved_part_count)) {
            return Ok(false);
        }
        self.remove_discarded_entries().await.map(|()| true)
    }

    async fn remove_discarded_entries(&self) -> Result<(), HostError> {
        let entries = self.core.borrow().list_discarded_entries();
        for (id, name) in entries {
            let result = self.driver.outbox.remove_entry(name).await;
            let error = result.as_ref().err().map(ToString::to_string);
            self.handle_event(SchedulerEvent::EntryRemoved { id, error });
            result?;
        }
        Ok(())
    }

    /// Runs until the worker ends.
    pub async fn run(self: Rc<Self>) {
        // The page's copy of the directory may be old.
        let refresh = self.driver.run_task(self.source.start_directory_refresh(create_rng()), None);
        join(refresh, warm_up_source(&self.source)).await;
        self.handle_event(SchedulerEvent::Start);
        loop {
            let actions =
                Vec::from_iter(std::iter::from_fn(|| self.core.borrow_mut().poll_action()));
            for action in actions {
                spawn_local(self.clone().execute_action(action));
            }
            let timeout = self.core.borrow().poll_timeout();
            tokio::select! {
                () = self.core_changed.notified() => {}
                () = self.driver.sleep_until(timeout) => self.handle_event(SchedulerEvent::Timeout),
            }
        }
    }

    async fn execute_action(self: Rc<Self>, action: SchedulerAction<EntryName>) {
        match action {
            SchedulerAction::SendPacket { content, preferred_cascade } => {
                self.handle_event(self.send_packet(content, preferred_cascade).await);
                // The tip's state shows an error.
                drop(self.remove_discarded_entries().await);
            }
            SchedulerAction::VerifyOverload => {
                self.driver.run_task(self.source.start_overload_check(create_rng()), None).await;
            }
            SchedulerAction::RemoveProxyMarker(_) => {}
        }
    }

    async fn send_packet(
        &self,
        content: SlotContent<EntryName>,
        preferred_cascade: Option<CascadeId>,
    ) -> SchedulerEvent<EntryName> {
        let job = match content {
            SlotContent::Job(job) => *job,
            SlotContent::NewCover => create_job(rand::random(), Submission::new_cover()),
            SlotContent::ReleasedCover(name) => match self.driver.outbox.read_entry(name) {
                Ok(Some(stored)) => create_job(name, stored),
                _ => return SchedulerEvent::CoverNotClaimed { preferred_cascade },
            },
        };
        let name = job.entry;
        let task = self.core.borrow().start_job(create_rng(), job, preferred_cascade);
        SchedulerEvent::JobFinished(self.driver.run_task(task, Some(name)).await)
    }

    fn handle_event(&self, event: SchedulerEvent<EntryName>) {
        self.update_core(|core, now| core.handle_event(now, event));
    }

    pub fn update_core<T>(
        &self,
        update: impl FnOnce(&mut SchedulerCore<EntryName>, Time) -> T,
    ) -> T {
        self.core_changed.notify_one();
        update(&mut self.core.borrow_mut(), self.driver.get_time())
    }
}

fn create_job(name: EntryName, submission: Submission) -> Job<EntryName> {
    Job::new(name, name, true, submission)
}
