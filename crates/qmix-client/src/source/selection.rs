//! The choice of a cascade and of a directory version. Neither depends on the recipient.
//!
//! A mirror can give a source a version that other sources do not have yet, or no longer have. So
//! the entry members decide whether their cascade is active, and supply newer versions. A draining
//! cascade keeps its share of the sources until then, or those with an old version would be alone in it.

use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use qmix_protocol::api::RefusalReason;
use qmix_protocol::directory::MAX_DIRECTORY_BYTES;
use qmix_protocol::{CascadeId, MemberIndex};
use rand::seq::SliceRandom;
use tokio::time::{Instant, timeout};

use super::health::{Admission, EpochEvidence, OverloadPolicy, shuffle_members};
use super::network::{CascadeView, DirectoryView};
use super::{MAX_RESPONSE_BYTES, RefusalError, Source};
use crate::connection::Connection;
use crate::directory::{RELAY_FILE_PATH, RELAY_VERSION_PATH};

/// Minimum time between fetches from the mirror when relays indicate a newer version.
const OUTDATED_REFRESH_INTERVAL: Duration = Duration::from_secs(1);
/// Minimum time between searches for a newer version, as when every cascade refuses for another reason.
const REFUSED_REFRESH_INTERVAL: Duration = Duration::from_secs(30);
/// While a version spreads among the relays, every cascade may be inactive for a few seconds. The
/// retries are at least `OUTDATED_REFRESH_INTERVAL` apart.
const MAX_INACTIVE_RETRY_COUNT: usize = 5;
/// A retry checks at most this many random active cascades, and as many others.
const MAX_RETRIED_CASCADE_COUNT: usize = 2;
/// A source turns to stamps after this many overloaded cascades. The first takes f+1 connections,
/// which proves that the network is short of capacity, and each other one takes one.
const MAX_OVERLOADED_CASCADE_COUNT: usize = 3;

/// A member's directory version, the member, and the connection on which it answered.
type VersionAnswer = (u64, (MemberIndex, Connection));

/// Returns the members of `answers` that claim `min_version` or a later one, in random order.
fn select_holders(answers: Vec<VersionAnswer>, min_version: u64) -> Vec<(MemberIndex, Connection)> {
    let holders = answers.into_iter().filter(|&(version, _)| version >= min_version);
    let mut holders: Vec<_> = holders.map(|(_, holder)| holder).collect();
    holders.shuffle(&mut rand::rng());
    holders
}

impl Source {
    /// Returns a cascade that accepts packets, with a directory that is at least as new as its
    /// certificates require.
    pub(super) async fn choose_cascade(
        &self,
        preferred_id: Option<CascadeId>,
        evidence: EpochEvidence,
    ) -> Result<(Arc<DirectoryView>, Admission), RefusalError> {
        let (mut retry_count, start_time) = (0, Instant::now());
        self.network.update_view();
        loop {
            self.network.mirror.pad_update(self.network.get_version(), start_time).await;
            let view = self.network.get_view();
            let (mut active_ids, mut other_ids) = view.partition_cascades();
            for ids in [&mut active_ids, &mut other_ids] {
                ids.shuffle(&mut rand::rng());
                if retry_count > 0 {
                    ids.truncate(MAX_RETRIED_CASCADE_COUNT);
                }
            }
            let is_view_current = || self.network.get_version() == view.directory.version;
            let mut result =
                self.find_accepting_cascade(&view, active_ids, preferred_id, evidence).await;
            match result {
                Ok(_) => {}
                Err(RefusalError::Refusing { cascade, reason: RefusalReason::Inactive }) => {
                    self.fetch_version(&view, cascade, view.directory.version + 1).await;
                    if !is_view_current() {
                        continue;
                    }
                    // The relays may not have this version yet.
                    if let Some(admission) = self.find_still_active(&view, other_ids).await {
                        result = Ok(admission);
                    } else if retry_count < MAX_INACTIVE_RETRY_COUNT {
                        retry_count += 1;
                        continue;
                    }
                }
                Err(RefusalError::NoActiveCascade) => {
                    let refresh = self.network.wait_for_refresh(OUTDATED_REFRESH_INTERVAL);
                    tokio::join!(refresh, self.search_newer_directory());
                }
                Err(RefusalError::Refusing { reason: RefusalReason::Overloaded, .. }) => {}
                Err(_) => self.search_newer_directory().await,
            }
            if let Ok(admission) = &mut result
                && let Err(error) = self.update_directory(&view, admission).await
            {
                result = Err(error);
            }
            if is_view_current() {
                return result.map(|admission| (view, admission));
            }
        }
    }

    /// Asks all mirrors, and the entry members of a few cascades, since the first mirror may be
    /// stale. Does nothing within `REFUSED_REFRESH_INTERVAL` of the previous search.
    pub(super) async fn search_newer_directory(&self) {
        if !self.try_start_search(REFUSED_REFRESH_INTERVAL) {
            return;
        }
        let view = self.network.get_view();
        let (mut ids, mut other_ids) = view.partition_cascades();
        for ids in [&mut ids, &mut other_ids] {
            ids.shuffle(&mut rand::rng());
            ids.truncate(MAX_RETRIED_CASCADE_COUNT);
        }
        let fetches = (ids.into_iter().chain(other_ids))
            .map(|id| self.fetch_from_members(&view, id, view.directory.version + 1));
        tokio::join!(self.network.mirror.poll_all(), join_all(fetches));
        self.network.update_view();
    }

    /// Returns a uniformly random cascade that accepts packets, among `ids` and the draining ones.
    /// If there is none, it returns the first overloaded one, provided that it takes stamps.
    /// `preferred_id` precedes the other `ids`, but not the draining cascades.
    async fn find_accepting_cascade(
        &self,
        view: &DirectoryView,
        mut ids: Vec<CascadeId>,
        preferred_id: Option<CascadeId>,
        evidence: EpochEvidence,
    ) -> Result<Admission, RefusalError> {
        let (mut result, mut overloaded_count) = (Err(RefusalError::NoActiveCascade), 0);
        let mut first_overloaded = None;
        ids.extend(view.iter_draining_ids());
        ids.shuffle(&mut rand::rng());
        let is_active = |id: &CascadeId| view.directory.is_cascade_active(*id);
        if let Some(first_index) = ids.iter().position(is_active)
            && let Some(index) =
                ids.iter().position(|id| Some(*id) == preferred_id && is_active(id))
        {
            ids.swap(first_index, index);
        }
        // Draining cascades are usually closed, so those ahead of an active one are checked together.
        for segment in ids.split_inclusive(is_active) {
            let draining_checks = (segment.iter().filter(|id| !is_active(id)))
                .filter_map(|&id| Some(self.check_draining_health(view.get_cascade(id)?)));
            if let Some(admission) = join_all(draining_checks).await.into_iter().flatten().next() {
                return Ok(admission);
            }
            let active_id = segment.last().copied().filter(is_active);
            let Some(cascade) = active_id.and_then(|id| view.get_cascade(id)) else { continue };
            let overload_policy = if overloaded_count == 0 {
                OverloadPolicy::RequireVotes
            } else {
                OverloadPolicy::TrustOneMember
            };
            let members = shuffle_members(cascade.entry_committee().members());
            result = self.check_health_with(cascade, &members, evidence, overload_policy).await;
            if result.as_ref().is_err_and(RefusalError::is_overload) {
                first_overloaded.get_or_insert((cascade, members));
                overloaded_count += 1;
            }
            if result.is_ok() || overloaded_count == MAX_OVERLOADED_CASCADE_COUNT {
                break;
            }
        }
        if let (Err(_), Some((cascade, members))) = (&result, first_overloaded)
            && let Some(admission) = self.check_stamped_health(cascade, &members, evidence).await
        {
            return Ok(admission);
        }
        result
    }

    /// Returns a cascade of `ids` that is active according to f+1 of its entry members.
    async fn find_still_active(
        &self,
        view: &DirectoryView,
        ids: Vec<CascadeId>,
    ) -> Option<Admission> {
        let cascades = ids.into_iter().filter_map(|id| view.get_cascade(id));
        let mut checks: FuturesUnordered<_> =
            cascades.map(|cascade| self.check_health(cascade, EpochEvidence::Votes)).collect();
        loop {
            if let Ok(admission) = checks.next().await? {
                return Some(admission);
            }
        }
    }

    /// Fetches the newer version that `admission` names, if any. Fails if `view` must not be used.
    async fn update_directory(
        &self,
        view: &DirectoryView,
        admission: &mut Admission,
    ) -> Result<(), RefusalError> {
        let (version, cascade) = (view.directory.version, admission.epoch.cascade);
        let required_version = admission.epoch.directory_version;
        if version < required_version {
            self.fetch_version(view, cascade, required_version).await;
            if self.network.get_version() == version {
                // The connection may be too slow for the time limits of `fetch_version`.
                self.network.refresh(OUTDATED_REFRESH_INTERVAL).await;
            }
            return Err(RefusalError::DirectoryOutdated { version, required_version });
        }
        // The gateway's claim is unsigned, so it gets little time and alone cannot cause a refusal.
        let Admission { gateway_directory_version: claimed_version, route, .. } = admission;
        if version < *claimed_version
            && !self.fetch_from_mirror(*claimed_version).await
            && let Some(cascade) = view.get_cascade(cascade)
        {
            if let Some((member, connection)) = route.gateway.take() {
                route.suspects.insert(member);
                let download = self.download_from_member(cascade, member, connection);
                timeout(self.timing.post_hedge_delay, download).await.ok();
            }
            return self.require_current_version(cascade, version).await;
        }
        Ok(())
    }

    /// Fails if f+1 members offer a successor of `version` that does not arrive in time. It exists,
    /// and may close the recipient's mailbox. It also fails if too few members answer to rule that out.
    async fn require_current_version(
        &self,
        cascade: &CascadeView,
        version: u64,
    ) -> Result<(), RefusalError> {
        let is_replaced = || {
            self.network
                .mirror
                .loader
                .get_directory()
                .is_some_and(|newest| newest.version > version)
        };
        let (fault_count, required_version) =
            (cascade.entry_committee().fault_count(), version + 1);
        let mut holders = Vec::new();
        for duration in [self.timing.health_hedge_delay, self.timing.health_timeout] {
            let answers = if is_replaced() {
                Vec::new()
            } else {
                self.query_versions(cascade, duration).await
            };
            let answer_count = answers.len();
            holders = select_holders(answers, required_version);
            if is_replaced() || answer_count > 2 * fault_count || holders.len() > fault_count {
                break;
            } else if duration == self.timing.health_timeout {
                return Err(RefusalError::DirectoryOutdated { version, required_version });
            }
        }
        let mut failure_count = 0;
        if holders.len() > fault_count {
            for (member, connection) in holders {
                if is_replaced() || failure_count > fault_count {
                    break;
                }
                let download = self.download_from_member(cascade, member, connection);
                let result = timeout(self.timing.post_hedge_delay, download).await;
                failure_count += usize::from(result != Ok(true));
            }
        }
        self.network.update_view();
        match failure_count > fault_count {
            true => Err(RefusalError::DirectoryOutdated { version, required_version }),
            false => Ok(()),
        }
    }

    /// Tries to get `min_version` or a later one from the mirror, and then from the entry members.
    async fn fetch_version(&self, view: &DirectoryView, cascade: CascadeId, min_version: u64) {
        if !self.fetch_from_mirror(min_version).await {
            self.fetch_from_members(view, cascade, min_version).await;
        }
    }

    async fn fetch_from_members(&self, view: &DirectoryView, cascade: CascadeId, min_version: u64) {
        let Some(cascade) = view.get_cascade(cascade) else { return };
        for (member, connection) in self.list_holders(cascade, min_version).await {
            if self.network.get_version() >= min_version {
                break;
            }
            let download = self.download_from_member(cascade, member, connection);
            timeout(self.timing.health_timeout, download).await.ok();
        }
    }

    /// Returns the entry members that claim `min_version` or a later one, in random order.
    async fn list_holders(
        &self,
        cascade: &CascadeView,
        min_version: u64,
    ) -> Vec<(MemberIndex, Connection)> {
        select_holders(
            self.query_versions(cascade, self.timing.health_hedge_delay).await,
            min_version,
        )
    }

    /// Returns the entry members that state their version within `duration`.
    async fn query_versions(
        &self,
        cascade: &CascadeView,
        duration: Duration,
    ) -> Vec<VersionAnswer> {
        let query_version = |member| async move {
            let mut connection = self.connect_member(cascade, member).await.ok()?;
            let version =
                connection.get_borsh(RELAY_VERSION_PATH, MAX_RESPONSE_BYTES).await.ok()?;
            Some((version, (member, connection)))
        };
        let requests = (cascade.entry_committee().members().iter())
            .map(|member| timeout(duration, query_version(member)));
        // A download would keep the other requests from running, so they finish first.
        join_all(requests).await.into_iter().flatten().flatten().collect()
    }

    /// Returns whether the source now has `min_version` or a later one. The mirror comes first to
    /// spare the gateways' bandwidth.
    async fn fetch_from_mirror(&self, min_version: u64) -> bool {
        if self.network.get_version() < min_version && !self.network.mirror.take_recent_load() {
            self.network.wait_for_refresh(OUTDATED_REFRESH_INTERVAL).await;
        }
        self.network.get_version() >= min_version
    }

    /// Returns whether the member's file arrived, valid or not.
    async fn download_from_member(
        &self,
        cascade: &CascadeView,
        member: MemberIndex,
        mut connection: Connection,
    ) -> bool {
        let result = connection.get(RELAY_FILE_PATH, MAX_DIRECTORY_BYTES).await;
        let relay = &cascade.entry_members[member.index()];
        result.map(|bytes| self.network.import_file(&bytes, relay)).is_ok()
    }
}
