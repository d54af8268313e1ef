//! Lets an exit member serve the open set to newsrooms. It gets it from its cascade's entry members.

use std::sync::Arc;

use qmix_protocol::CascadeId;
use qmix_protocol::directory::Directory;
use qmix_protocol::open_set::{
    EntryCommittees, EntryMember, MAX_HOLD_TIME, MemberReport, Rank, ReportRequest, ReportSummary,
};
use tokio::sync::watch;

use super::poller::{Pollers, ReportConsumer};
use crate::handle::MemberHandle;

struct Follower {
    member: Arc<MemberHandle>,
    committees: EntryCommittees,
}

impl Follower {
    fn get_rank(&self) -> Rank {
        self.member.open_set.borrow().as_ref().map(|set| set.get_rank()).unwrap_or_default()
    }
}

impl ReportConsumer for Follower {
    fn build_request(&self, _: CascadeId, known_summary: Option<ReportSummary>) -> ReportRequest {
        let hold_ms = MAX_HOLD_TIME.as_millis() as u16;
        ReportRequest { cascade: None, rank: self.get_rank(), known_summary, hold_ms }
    }

    fn handle_report(&self, _: EntryMember, report: MemberReport) {
        let set = report.certificate.and_then(|item| self.committees.verify_certificate(item));
        self.member.open_set.send_if_modified(|own| {
            let is_newer = |set: &_| own.as_ref().is_none_or(|own| own.is_older_than(set));
            set.filter(is_newer).map(|set| own.replace(set.into())).is_some()
        });
    }
}

pub async fn follow_open_set(
    member: Arc<MemberHandle>,
    mut directories: watch::Receiver<Arc<Directory>>,
) {
    loop {
        let directory = directories.borrow_and_update().clone();
        let committees = EntryCommittees::new(directory.clone());
        let certificate =
            member.open_set.borrow().as_ref().and_then(|set| set.get_certificate().cloned());
        member.open_set.send_replace(committees.restore_set(certificate).map(Arc::new));
        let follower = Arc::new(Follower { member: member.clone(), committees });
        let mut pollers = Pollers::new(&member.scope, follower, None);
        if directory.has_reserve_cascade() {
            pollers.set_cascades(&directory, &[member.config.signer.committee.cascade]);
        }
        if directories.changed().await.is_err() {
            return;
        }
    }
}
