//! Keeps one report request open to each of some entry members.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use qmix_client::connection::Connection;
use qmix_protocol::directory::{Directory, RelayDescriptor};
use qmix_protocol::open_set::{
    EntryMember, MAX_REPORT_BYTES, MIN_REQUEST_INTERVAL, MemberReport, ROUND_TRIP_TIMEOUT,
    ReportRequest, ReportSummary,
};
use qmix_protocol::{CascadeId, MemberIndex};
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tokio_util::sync::DropGuard;

use super::route::format_path;
use crate::runtime::scope::Scope;

const RECONNECT_DELAY: Duration = Duration::from_millis(500);

pub trait ReportConsumer: Send + Sync + 'static {
    /// `known_summary` is that of the previous report on the connection.
    fn build_request(&self, to: CascadeId, known_summary: Option<ReportSummary>) -> ReportRequest;

    fn handle_report(&self, from: EntryMember, report: MemberReport);
}

/// Dropping it ends all requests.
pub struct Pollers<C> {
    scope: Scope,
    consumer: Arc<C>,
    /// A member never asks itself.
    own: Option<EntryMember>,
    tasks: BTreeMap<CascadeId, (Vec<RelayDescriptor>, DropGuard)>,
}

impl<C: ReportConsumer> Pollers<C> {
    pub fn new(scope: &Scope, consumer: Arc<C>, own: Option<EntryMember>) -> Self {
        Self { scope: scope.clone(), consumer, own, tasks: BTreeMap::new() }
    }

    /// Asks the entry members of exactly `cascades`, at their addresses in `directory`.
    pub fn set_cascades(&mut self, directory: &Directory, cascades: &[CascadeId]) {
        let find_relays = |id| Some(&directory.get_cascade(id)?.groups[0]);
        (self.tasks)
            .retain(|&id, (relays, _)| cascades.contains(&id) && find_relays(id) == Some(relays));
        for &cascade in cascades {
            let Some(relays) = find_relays(cascade).filter(|_| !self.tasks.contains_key(&cascade))
            else {
                continue;
            };
            let scope = self.scope.create_child();
            for (member, relay) in (0..).map(MemberIndex).zip(relays) {
                let peer = EntryMember { cascade, member };
                if Some(peer) != self.own {
                    scope.spawn_task(poll_member(self.consumer.clone(), peer, relay.clone()));
                }
            }
            self.tasks.insert(cascade, (relays.clone(), scope.cancel_on_drop()));
        }
    }
}

async fn poll_member(
    consumer: Arc<impl ReportConsumer>,
    peer: EntryMember,
    relay: RelayDescriptor,
) {
    loop {
        // The consumer sees a failure as the absence of reports.
        poll_connection(&*consumer, peer, &relay).await.ok();
        sleep(RECONNECT_DELAY).await;
    }
}

async fn poll_connection(
    consumer: &impl ReportConsumer,
    peer: EntryMember,
    relay: &RelayDescriptor,
) -> Result<()> {
    let mut connection = timeout(ROUND_TRIP_TIMEOUT, Connection::open(relay, None)).await??;
    let (path, mut known_summary) = (format_path(peer.cascade), None);
    loop {
        let (start, request) =
            (Instant::now(), consumer.build_request(peer.cascade, known_summary));
        let response = connection.post_borsh(&path, &request, MAX_REPORT_BYTES);
        let report: MemberReport = timeout(request.get_timeout(), response).await??;
        // After a pause of this process, `timeout` yields a buffered response instead of an error.
        anyhow::ensure!(start.elapsed() <= request.get_timeout(), "the report is too old");
        known_summary = Some(report.summary);
        consumer.handle_report(peer, report);
        sleep_until(start + MIN_REQUEST_INTERVAL).await;
    }
}
