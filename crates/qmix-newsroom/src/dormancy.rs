//! Stops the polls of reserve cascades that are closed. See `journal/following-the-open-set.md`.
//!
//! The open set only decides how soon a batch is found. Cursors and a slow check of each closed
//! cascade find every batch, whatever the members say about the set.

use std::borrow::Cow;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::{join, join_all};
use qmix_client::buckets::ExitGroup;
use qmix_client::threads::run_computation;
use qmix_protocol::directory::{CascadeState, Directory};
use qmix_protocol::mailbox::{MAX_WAIT_MS, OpenSetQuery};
use qmix_protocol::open_set::{CertifiedOpenSet, OpenSet, OpenSetCertificate};
use qmix_protocol::{CascadeId, MemberIndex};
use rand::seq::IteratorRandom;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

/// A cascade leaves the open set before its last tips arrive. It is polled for this long after that,
/// and after each batch.
const LINGER_DURATION: Duration = Duration::from_secs(60);
/// The mean time between two checks of a closed cascade is this times the number of reserve cascades,
/// so a newsroom's total rate of checks does not grow with that number.
const CHECK_INTERVAL_PER_CASCADE: Duration = Duration::from_secs(30);
/// Keeps the checks of all newsrooms from loading the relays of a small reserve.
const MIN_CHECK_INTERVAL: Duration = Duration::from_secs(600);
/// All newsrooms learn of an opening at once, so each waits for a random part of this before it connects.
/// The cascade needs two batches until it publishes a tip.
const MAX_CONNECT_DELAY: Duration = Duration::from_secs(6);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);
/// The mean time after which a newsroom asks f+1 members of the open cascades other than the coordinators
/// for the set. It needs them when both coordinators have failed.
const FALLBACK_QUERY_INTERVAL: Duration = Duration::from_secs(5);
/// A faulty member can answer every poll at once.
const MIN_POLL_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Activity {
    /// The cascade is in the open set, or is no reserve cascade.
    Open,
    /// Has the last sequence of the open set with the cascade, so a brief opening changes the value.
    Closed(Option<u64>),
}

struct View {
    directory: Arc<Directory>,
    /// The newest set from a relay.
    certified_set: Option<CertifiedOpenSet>,
}

impl View {
    /// The set is empty in a network without reserve cascades.
    fn get_set(&self) -> Cow<'_, OpenSet> {
        match &self.certified_set {
            Some(set) => Cow::Borrowed(set),
            None => Cow::Owned(OpenSet::build_initial(&self.directory).unwrap_or_default()),
        }
    }

    fn get_activity(&self, id: CascadeId) -> Activity {
        let (state, set) =
            (self.directory.get_cascade(id).map(|cascade| cascade.state), self.get_set());
        match state != Some(CascadeState::Reserve) || set.cascades.contains(&id) {
            true => Activity::Open,
            false => Activity::Closed(set.last_sequences.get(&id).copied()),
        }
    }

    fn is_coordinator(&self, id: CascadeId) -> bool {
        self.get_set().iter_coordinators().any(|item| item == id)
    }
}

/// What one set of connections knows about the open set.
#[derive(Clone)]
pub(super) struct OpenSetWatch(watch::Sender<View>);

impl OpenSetWatch {
    pub fn new(directory: Arc<Directory>) -> Self {
        Self(watch::Sender::new(View { directory, certified_set: None }))
    }

    /// The relays start again at sequence 0 if `directory` lacks the cascade that has certified their set.
    pub fn set_directory(&self, directory: Arc<Directory>) {
        self.0.send_modify(|view| {
            view.certified_set.take_if(|set| {
                set.get_certificate()
                    .is_some_and(|item| directory.get_cascade(item.cascade).is_none())
            });
            view.directory = directory;
        });
    }

    /// Returns whether `id` coordinates the newest certified set.
    pub fn is_coordinator(&self, id: CascadeId) -> bool {
        let view = self.0.borrow();
        view.certified_set.is_some() && view.is_coordinator(id)
    }

    /// The future polls `group` while its cascade may publish batches, and keeps it dormant otherwise.
    /// A cascade that has never been open is dormant at once. The future never completes.
    pub fn watch_group(&self, group: Arc<ExitGroup>) -> impl Future<Output = ()> + use<> {
        let (watch, activity) =
            (self.clone(), self.0.borrow().get_activity(group.committee.cascade));
        group.set_dormant(activity == Activity::Closed(None));
        async move { watch.run_group(&group).await }
    }

    async fn run_group(&self, group: &ExitGroup) {
        if group.is_dormant() {
            // A batch that the first check finds may be old. Readers get it without further polls.
            tokio::select! {
                () = self.check_group(group) => {}
                () = self.wait_for_change(group.committee.cascade, Activity::Closed(None)) => {}
            }
            self.stay_dormant(group, Activity::Closed(None)).await;
        }
        loop {
            let activity = tokio::select! {
                _ = join(group.watch_certificates(), self.poll_open_set(group)) => return,
                activity = self.wait_until_finished(group) => activity,
            };
            self.stay_dormant(group, activity).await;
        }
    }

    /// Returns once the cascade has been closed, reachable and without a batch for [`LINGER_DURATION`].
    async fn wait_until_finished(&self, group: &ExitGroup) -> Activity {
        let id = group.committee.cascade;
        loop {
            let (activity, was_reachable) =
                (self.0.borrow().get_activity(id), group.is_reachable());
            let linger = async {
                sleep(LINGER_DURATION).await;
                group.wait_until_idle(LINGER_DURATION).await;
            };
            tokio::select! {
                () = self.wait_for_change(id, activity) => {}
                () = linger, if activity != Activity::Open => {
                    if was_reachable && group.is_reachable() {
                        return activity;
                    }
                }
            }
        }
    }

    /// Returns once the cascade has been opened, or has a new batch.
    async fn stay_dormant(&self, group: &ExitGroup, activity: Activity) {
        let check_periodically = async {
            loop {
                sleep(self.draw_check_delay()).await;
                self.check_group(group).await;
            }
        };
        let wait_for_opening = async {
            self.wait_for_change(group.committee.cascade, activity).await;
            sleep(MAX_CONNECT_DELAY.mul_f64(rand::random())).await;
        };
        group.set_dormant(true);
        tokio::select! {
            () = check_periodically => {}
            () = wait_for_opening => {}
            _ = group.wait_until_certified(group.get_latest_batch().next()) => {}
        }
        group.set_dormant(false);
    }

    async fn check_group(&self, group: &ExitGroup) {
        let queries = choose_members(group).map(|member| self.query_open_set(group, member, 0));
        timeout(REQUEST_TIMEOUT, join(group.refresh_latest_batch(), join_all(queries))).await.ok();
    }

    async fn wait_for_change(&self, id: CascadeId, activity: Activity) {
        self.0.subscribe().wait_for(|view| view.get_activity(id) != activity).await.ok();
    }

    fn draw_check_delay(&self) -> Duration {
        let cascades = &self.0.borrow().directory.cascades;
        let reserve_count =
            cascades.iter().filter(|item| item.state == CascadeState::Reserve).count();
        let interval = MIN_CHECK_INTERVAL.max(CHECK_INTERVAL_PER_CASCADE * reserve_count as u32);
        interval.mul_f64(rand::random_range(0.5..1.5))
    }

    /// Asks f+1 members for the set while the network has reserve cascades. Only a coordinator gets long
    /// polls, or each change would bring certificates from all open cascades. Never returns.
    async fn poll_open_set(&self, group: &ExitGroup) {
        let id = group.committee.cascade;
        let poll_member = async |member| {
            loop {
                self.0.subscribe().wait_for(|view| view.directory.has_reserve_cascade()).await.ok();
                let open_count = self.0.borrow().get_set().cascades.len().max(1);
                let delay = FALLBACK_QUERY_INTERVAL
                    .mul_f64(open_count as f64 * rand::random_range(0.0..2.0));
                let mut views = self.0.subscribe();
                let is_coordinator =
                    timeout(delay, views.wait_for(|view| view.is_coordinator(id))).await.is_ok();
                let wait_ms = if is_coordinator { MAX_WAIT_MS } else { 0 };
                join(self.query_open_set(group, member, wait_ms), sleep(MIN_POLL_INTERVAL)).await;
            }
        };
        let members = &group.member_order[..=group.committee.fault_count()];
        join_all(members.iter().copied().map(poll_member)).await;
    }

    async fn query_open_set(
        &self,
        group: &ExitGroup,
        member: MemberIndex,
        wait_ms: u32,
    ) -> Option<()> {
        let rank = self.0.borrow().certified_set.as_ref().map(CertifiedOpenSet::get_rank);
        let query = OpenSetQuery { rank: rank.unwrap_or_default(), wait_ms };
        let request = group.post::<Option<OpenSetCertificate>>(member, "open-set", &query);
        let max_duration = REQUEST_TIMEOUT + Duration::from_millis(wait_ms.into());
        let certificate = timeout(max_duration, request).await.ok()?.ok()??;
        let directory = {
            let view = self.0.borrow();
            let known_certificate =
                view.certified_set.as_ref().and_then(|set| set.get_certificate());
            (known_certificate != Some(&certificate)).then(|| view.directory.clone())?
        };
        let set = run_computation(move || certificate.verify_with_directory(&directory)).await?;
        self.0.send_if_modified(|view| {
            let is_newer =
                view.certified_set.as_ref().is_none_or(|known| known.is_older_than(&set));
            is_newer.then(|| view.certified_set = Some(set)).is_some()
        });
        Some(())
    }
}

/// Yields f+1 random members, of which one is honest.
fn choose_members(group: &ExitGroup) -> impl Iterator<Item = MemberIndex> + use<> {
    let members = group.committee.members().iter();
    members.choose_multiple(&mut rand::rng(), group.committee.fault_count() + 1).into_iter()
}
