//! An open page without tips and without an outbox, for load generators.

use std::future::pending;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use qmix_source_core::{
    CoverMode, Job, SchedulerAction, SchedulerCore, SchedulerEvent, SlotContent,
};

use super::Source;
use super::driver::create_rng;

/// What one page of [`Source::run_idle_page`] did.
#[derive(Clone, Copy, Debug, Default)]
pub struct PageCounts {
    pub saved_cover_count: u64,
    pub connection_count: u64,
}

impl Source {
    /// Sends the cover of one more open page until `stop` completes, by the rules of a
    /// [`super::Scheduler`]. It stores nothing, so one process can run thousands.
    pub async fn run_idle_page(&self, stop: impl Future<Output = ()>) -> PageCounts {
        let page = Self { core: self.core.clone_as_new_page(), ..self.clone_as_new_process() };
        let driver = &page.driver;
        let mut core = SchedulerCore::new(create_rng(), page.core.clone(), CoverMode::Directory);
        let (mut jobs, mut checks) = (FuturesUnordered::new(), FuturesUnordered::new());
        let (mut event, mut stop) = (SchedulerEvent::Start, std::pin::pin!(stop));
        loop {
            core.handle_event(driver.get_time(), event);
            while let Some(action) = core.poll_action() {
                match action {
                    SchedulerAction::SendPacket { content, preferred_cascade } => {
                        let job = match content {
                            SlotContent::Job(job) => *job,
                            _ => Job::new_unstored_cover(rand::random()),
                        };
                        let task = core.start_job(create_rng(), job, preferred_cascade);
                        jobs.push(driver.run_task(task, None, pending()));
                    }
                    SchedulerAction::VerifyOverload => {
                        checks.push(driver.run_query(page.core.start_overload_check(create_rng())));
                    }
                    SchedulerAction::RemoveProxyMarker(()) => {}
                }
            }
            let timeout = core.poll_timeout();
            event = tokio::select! {
                () = &mut stop => break,
                Some(outcome) = jobs.next() => SchedulerEvent::JobFinished(outcome),
                Some(()) = checks.next() => SchedulerEvent::Timeout,
                () = driver.sleep_until(timeout) => SchedulerEvent::Timeout,
            };
        }
        let saved_cover_count = core.get_status(driver.get_time()).saved_cover_count;
        PageCounts { saved_cover_count, connection_count: page.get_connection_count() }
    }
}
