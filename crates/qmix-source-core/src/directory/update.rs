//! Fetching a newer directory version from the mirror or from entry members.

use std::time::Duration;

use futures_util::future::{join, join_all};
use qmix_protocol::CascadeId;

use super::view::{CascadeView, DirectoryView};
use crate::health::Admission;
use crate::selection::MAX_RETRIED_CASCADE_COUNT;
use crate::source::Session;
use crate::task::connection::Connection;
use crate::{MemberRequest, MirrorScope, Operation, RefusalError, lock_value};

/// Minimum time between fetches from the mirror when relays indicate a newer version.
pub const OUTDATED_REFRESH_INTERVAL: Duration = Duration::from_secs(1);
/// Minimum time between searches for a newer version, as when every cascade refuses for another reason.
const REFUSED_REFRESH_INTERVAL: Duration = Duration::from_secs(30);

/// A member's directory version, and the connection on which it answered.
type VersionAnswer = (u64, Connection);

impl Session {
    /// Asks all mirrors, and the entry members of a few cascades, since the first mirror may be
    /// stale. Does nothing within `REFUSED_REFRESH_INTERVAL` of the previous search.
    pub async fn search_newer_directory(&self) {
        if !self.try_start_search() {
            return;
        }
        let view = self.network.get_view();
        let (mut ids, mut other_ids) = view.partition_cascades(false);
        for ids in [&mut ids, &mut other_ids] {
            self.shuffle(ids);
            ids.truncate(MAX_RETRIED_CASCADE_COUNT);
        }
        let fetches = (ids.into_iter().chain(other_ids))
            .map(|id| self.fetch_from_members(&view, id, view.directory.version + 1));
        join(self.poll_mirror(MirrorScope::All), join_all(fetches)).await;
        self.update_view().await;
    }

    /// Fetches the newer version that `admission` names, if any. Fails if `view` must not be used.
    pub async fn update_directory(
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
                self.refresh_directory(OUTDATED_REFRESH_INTERVAL).await;
            }
            return Err(RefusalError::DirectoryOutdated { version, required_version });
        }
        // The claim may be one member's lie, so it gets little time and alone cannot cause a refusal.
        let Admission { claimed_directory_version: claimed_version, route, .. } = admission;
        if version < *claimed_version
            && !self.fetch_from_mirror(*claimed_version).await
            && let Some(cascade) = view.get_cascade(cascade)
        {
            if let Some((member, connection)) = route.gateway.take() {
                route.suspects.insert(member);
                self.download_from_member(connection, self.timing.post_hedge_delay).await;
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
        let is_replaced = async || {
            let newest = self.io.execute(Operation::ReadDirectory).await;
            newest.is_some_and(|newest| newest.version > version)
        };
        let (fault_count, required_version) =
            (cascade.entry_committee().fault_count(), version + 1);
        let mut holders = Vec::new();
        for duration in [self.timing.health_hedge_delay, self.timing.health_timeout] {
            let answers = if is_replaced().await {
                Vec::new()
            } else {
                self.query_versions(cascade, duration).await
            };
            let answer_count = answers.len();
            holders = self.select_holders(answers, required_version);
            if is_replaced().await || answer_count > 2 * fault_count || holders.len() > fault_count
            {
                break;
            } else if duration == self.timing.health_timeout {
                return Err(RefusalError::DirectoryOutdated { version, required_version });
            }
        }
        let mut failure_count = 0;
        if holders.len() > fault_count {
            for connection in holders {
                if is_replaced().await || failure_count > fault_count {
                    break;
                }
                let has_arrived =
                    self.download_from_member(connection, self.timing.post_hedge_delay).await;
                failure_count += usize::from(!has_arrived);
            }
        }
        self.update_view().await;
        match failure_count > fault_count {
            true => Err(RefusalError::DirectoryOutdated { version, required_version }),
            false => Ok(()),
        }
    }

    /// Tries to get `min_version` or a later one from the mirror, and then from the entry members.
    pub async fn fetch_version(&self, view: &DirectoryView, cascade: CascadeId, min_version: u64) {
        if !self.fetch_from_mirror(min_version).await {
            self.fetch_from_members(view, cascade, min_version).await;
        }
    }

    async fn fetch_from_members(&self, view: &DirectoryView, cascade: CascadeId, min_version: u64) {
        let Some(cascade) = view.get_cascade(cascade) else { return };
        for connection in self.list_holders(cascade, min_version).await {
            if self.network.get_version() >= min_version {
                break;
            }
            self.download_from_member(connection, self.timing.health_timeout).await;
        }
    }

    /// Returns the entry members that claim `min_version` or a later one, in random order.
    async fn list_holders(&self, cascade: &CascadeView, min_version: u64) -> Vec<Connection> {
        self.select_holders(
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
            let mut connection = self.connect_member(cascade, member, None).await.ok()?;
            let version = connection.request_value(MemberRequest::DirectoryVersion).await.ok()?;
            Some((version, connection))
        };
        let requests = (cascade.entry_committee().members().iter())
            .map(|member| self.io.run_with_timeout(duration, query_version(member)));
        // A download would keep the other requests from running, so they finish first.
        join_all(requests).await.into_iter().flatten().flatten().collect()
    }

    /// Returns whether the source now has `min_version` or a later one. The mirror comes first to
    /// spare the gateways' bandwidth.
    async fn fetch_from_mirror(&self, min_version: u64) -> bool {
        if self.network.get_version() < min_version && !self.take_recent_load() {
            self.wait_for_refresh(OUTDATED_REFRESH_INTERVAL).await;
        }
        self.network.get_version() >= min_version
    }

    /// Returns whether the member's file arrived within `timeout`, valid or not.
    async fn download_from_member(&self, mut connection: Connection, timeout: Duration) -> bool {
        let download = connection.request_bytes(MemberRequest::DirectoryFile);
        let Some(Ok(bytes)) = self.io.run_with_timeout(timeout, download).await else {
            return false;
        };
        let relay = connection.relay.clone();
        self.io.execute(|responder| Operation::ImportDirectory { bytes, relay, responder }).await;
        self.update_view().await;
        true
    }

    /// Returns the connections of `answers` that claim `min_version` or a later one, in random order.
    fn select_holders(&self, answers: Vec<VersionAnswer>, min_version: u64) -> Vec<Connection> {
        let holders = answers.into_iter().filter(|&(version, _)| version >= min_version);
        let mut holders = Vec::from_iter(holders.map(|(_, connection)| connection));
        self.shuffle(&mut holders);
        holders
    }

    /// Returns `false` if it returned `true` less than `REFUSED_REFRESH_INTERVAL` ago.
    fn try_start_search(&self) -> bool {
        let (mut search_time, now) = (lock_value(&self.search_time), self.io.get_time());
        let is_due = search_time.is_none_or(|time| now.since(time) >= REFUSED_REFRESH_INTERVAL);
        if is_due {
            *search_time = Some(now);
        }
        is_due
    }
}
