//! Drives the [`OpenSetTracker`] of an entry member.

use std::path::PathBuf;
use std::sync::Arc;

use parking_lot::Mutex;
use qmix_protocol::directory::Directory;
use qmix_protocol::open_set::{
    CascadeLoad, EntryCommittees, EntryMember, MemberReport, OpenSetTracker, OpenSetView,
    POLL_INTERVAL, ReportRequest, ReportSummary, Service,
};
use qmix_protocol::{CascadeId, Input, Time};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use super::poller::{Pollers, ReportConsumer};
use super::stored::{FILE_NAME, read_certificate, store_certificates};
use crate::handle::MemberHandle;

struct SharedTracker {
    start: Instant,
    tracker: Mutex<OpenSetTracker>,
}

impl SharedTracker {
    fn with_tracker<T>(&self, function: impl FnOnce(&mut OpenSetTracker, Time) -> T) -> T {
        let mut tracker = self.tracker.lock();
        function(&mut tracker, Time(self.start.elapsed()))
    }
}

impl ReportConsumer for SharedTracker {
    fn build_request(&self, to: CascadeId, known_summary: Option<ReportSummary>) -> ReportRequest {
        self.tracker.lock().build_request(to, known_summary)
    }

    fn handle_report(&self, from: EntryMember, report: MemberReport) {
        self.with_tracker(|tracker, now| tracker.handle_report(now, from, report));
    }
}

/// Runs a tracker whenever the directory has a reserve cascade.
pub async fn track_open_set(
    member: Arc<MemberHandle>,
    mut directories: watch::Receiver<Arc<Directory>>,
    cascade_directory: PathBuf,
) {
    let path = cascade_directory.join(FILE_NAME);
    member.scope.spawn_task(store_certificates(path.clone(), member.watch_open_set()));
    while directories.wait_for(|directory| directory.has_reserve_cascade()).await.is_ok() {
        let path = path.clone();
        let stored = tokio::task::spawn_blocking(move || read_certificate(&path)).await;
        let committees = Arc::new(EntryCommittees::new(directories.borrow_and_update().clone()));
        let signer = member.config.signer.clone();
        let tracker =
            OpenSetTracker::new(Time::default(), signer, committees, stored.ok().flatten());
        if let Some(tracker) = tracker {
            run_tracker(&member, tracker, &mut directories).await;
        }
        member.inputs.push_local(Input::OpenSet(None));
        member.report_source.send_replace(None);
        member.open_set.send_replace(None);
    }
}

/// Returns at the first directory without a reserve cascade.
async fn run_tracker(
    member: &MemberHandle,
    tracker: OpenSetTracker,
    directories: &mut watch::Receiver<Arc<Directory>>,
) {
    let signer = &member.config.signer;
    let own = EntryMember { cascade: signer.committee.cascade, member: signer.index };
    let shared = Arc::new(SharedTracker { start: Instant::now(), tracker: Mutex::new(tracker) });
    let mut pollers = Pollers::new(&member.scope, shared.clone(), Some(own));
    let mut last_view = None;
    loop {
        let status = member.get_status();
        let service = match member.has_too_few_links() {
            true if !status.is_recovering => Service::Outage,
            _ => Service::from_status(&status),
        };
        let load = CascadeLoad::from_status(&status);
        let (output, cascades) = shared.with_tracker(|tracker, now| {
            (tracker.poll(now, service, load), tracker.list_polled_cascades())
        });
        pollers.set_cascades(&directories.borrow(), &cascades);
        // Held requests wake only for a change that can end them.
        member.report_source.send_if_modified(|source| {
            let previous = source.replace(output.report_source);
            previous.zip(source.as_ref()).is_none_or(|(old, new)| new.differs_beyond_load(&old))
        });
        if last_view.as_ref() != Some(&output.view) {
            log_change(own.cascade, last_view.as_ref(), &output.view);
            let set = &output.view.set;
            member.open_set.send_if_modified(|own| own.replace(set.clone()).as_ref() != Some(set));
            member.inputs.push_local(Input::OpenSet(Some(output.view.clone())));
            last_view = Some(output.view);
        }
        tokio::select! {
            () = sleep(POLL_INTERVAL) => {}
            Ok(()) = directories.changed() => {
                let committees = Arc::new(EntryCommittees::new(directories.borrow().clone()));
                if !shared.with_tracker(|tracker, now| tracker.apply_directory(now, committees)) {
                    return;
                }
            }
        }
    }
}

fn log_change(cascade: CascadeId, previous: Option<&OpenSetView>, view: &OpenSetView) {
    let description = view.set.to_string();
    if previous.is_none_or(|previous| previous.set.to_string() != description) {
        tracing::info!("cascade {cascade}: open set {}: {description}", view.set.sequence);
    }
    if previous.is_some_and(|previous| previous.is_current) && !view.is_current {
        tracing::warn!("cascade {cascade}: lost contact with most entry groups");
    }
}
