//! An open page without tips and without an outbox, for load generators.

use std::future::pending;
use std::time::Duration;

use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use qmix_protocol::directory::Parameters;
use qmix_source_core::{
    CoverMode, Job, RefusalError, SchedulerAction, SchedulerCore, SchedulerEvent, SlotContent,
};

use super::Source;
use super::driver::create_rng;

const MAX_PAGE_INTERVAL: Duration = Duration::from_millis(Parameters::MAX_PAGE_INTERVAL_MS as u64);

impl Source {
    /// Sends the cover of one more open page until `stop` completes, by the rules of a
    /// [`super::Scheduler`]. It stores nothing, so one process can run thousands. Returns the number of the
    /// page's connections, once its last packets have ended.
    ///
    /// `start_packet` returns `None` to skip a packet, or a function that learns whether it got a receipt.
    pub async fn run_idle_page<F: FnOnce(bool)>(
        &self,
        stop: impl Future<Output = ()>,
        start_packet: impl Fn() -> Option<F>,
    ) -> u64 {
        let page = Self { core: self.core.clone_as_new_page(), ..self.clone_as_new_process() };
        let driver = &page.driver;
        let mut core = SchedulerCore::new(create_rng(), page.core.clone(), CoverMode::Directory);
        let (mut jobs, mut checks) = (FuturesUnordered::new(), FuturesUnordered::new());
        let (mut stop, mut is_stopped) = (std::pin::pin!(stop), false);
        let (mut saved_count, mut resume_time) = (0, driver.get_time());
        core.handle_event(driver.get_time(), SchedulerEvent::Start);
        while !is_stopped || !jobs.is_empty() {
            while !is_stopped && let Some(action) = core.poll_action() {
                match action {
                    SchedulerAction::SendPacket { content, preferred_cascade } => {
                        let Some(finish_packet) = start_packet() else {
                            let (now, error) = (driver.get_time(), RefusalError::Stopped.into());
                            core.handle_event(now, SchedulerEvent::CoverNotCreated(error));
                            // A page that has not learned the interval would try again within seconds.
                            if saved_count == 0 {
                                resume_time = now + MAX_PAGE_INTERVAL;
                            }
                            continue;
                        };
                        let job = match content {
                            SlotContent::Job(job) => *job,
                            _ => Job::new_unstored_cover(rand::random()),
                        };
                        let task = core.start_job(create_rng(), job, preferred_cascade);
                        let outcome = driver.run_task(task, None, pending());
                        jobs.push(outcome.map(|outcome| (outcome, finish_packet)));
                    }
                    SchedulerAction::VerifyOverload => {
                        checks.push(driver.run_query(page.core.start_overload_check(create_rng())));
                    }
                    SchedulerAction::RemoveProxyMarker(()) => {}
                }
            }
            let timeout = core.poll_timeout().map(|time| time.max(resume_time));
            tokio::select! {
                () = &mut stop, if !is_stopped => is_stopped = true,
                Some((outcome, finish_packet)) = jobs.next() => {
                    core.handle_event(driver.get_time(), SchedulerEvent::JobFinished(outcome));
                    let previous_count = saved_count;
                    saved_count = core.get_status(driver.get_time()).saved_cover_count;
                    finish_packet(saved_count > previous_count);
                }
                Some(()) = checks.next() => {}
                () = driver.sleep_until(timeout), if !is_stopped => {
                    core.handle_event(driver.get_time(), SchedulerEvent::Timeout);
                }
            }
        }
        page.get_connection_count()
    }
}
