//! The choice of a cascade and of a directory version. Neither depends on the recipient.
//!
//! A mirror can give a source a version that other sources do not have yet, or no longer have. So
//! the entry members decide whether their cascade is active, and supply newer versions. A draining
//! cascade keeps its share of the sources until then, or those with an old version would be alone in it.

use std::sync::Arc;

use futures_util::StreamExt;
use futures_util::future::{join, join_all};
use futures_util::stream::FuturesUnordered;
use qmix_protocol::CascadeId;
use qmix_protocol::api::RefusalReason;

use crate::RefusalError;
use crate::directory::update::OUTDATED_REFRESH_INTERVAL;
use crate::directory::view::DirectoryView;
use crate::health::{Admission, EpochEvidence, OverloadPolicy};
use crate::open_set::CascadeDraw;
use crate::source::Session;

/// While a version spreads among the relays, every cascade may be inactive for a few seconds. The
/// retries are at least `OUTDATED_REFRESH_INTERVAL` apart.
const MAX_INACTIVE_RETRY_COUNT: usize = 5;
/// A retry checks at most this many random active cascades, and as many others.
pub(crate) const MAX_RETRIED_CASCADE_COUNT: usize = 2;
/// A search ends after this many overloaded cascades, and a retry after one fewer.
const MAX_OVERLOADED_CASCADE_COUNT: usize = 3;
/// After a search that found only overloaded cascades, a source searches this often again before it
/// turns to stamps, since a posted packet cannot move to another cascade. The delays add up to about 20 s.
const MAX_OVERLOAD_RETRY_COUNT: usize = 7;

/// How one search treats overloaded cascades.
#[derive(Clone, Copy)]
struct OverloadRules {
    /// An earlier search has found only overloaded cascades.
    is_retry: bool,
    /// The requests start at the lowest priority, because a refusal leaves the source another cascade.
    is_deferrable: bool,
    /// No search follows. So f+1 members of one group must confirm the overload, and stamps are allowed.
    may_use_stamps: bool,
}

impl Session {
    /// Returns a cascade that accepts packets, with a directory that is at least as new as its
    /// certificates require.
    pub async fn choose_cascade(
        &self,
        preferred_id: Option<CascadeId>,
        evidence: EpochEvidence,
        is_large: bool,
    ) -> Result<(Arc<DirectoryView>, Admission), RefusalError> {
        let (mut retry_count, start_time) = (0, self.io.get_time());
        let mut overload_retry_count = 0;
        self.update_view().await;
        loop {
            self.pad_update(start_time).await;
            let view = self.network.get_view();
            let (mut active_ids, mut other_ids) = view.partition_cascades(is_large);
            for ids in [&mut active_ids, &mut other_ids] {
                self.shuffle(ids);
                if retry_count > 0 {
                    ids.truncate(MAX_RETRIED_CASCADE_COUNT);
                }
            }
            let is_view_current = || self.network.get_version() == view.directory.version;
            let (has_alternative, is_retry) =
                (view.partition_cascades(is_large).0.len() > 1, overload_retry_count > 0);
            // A page has its next slot instead.
            let may_retry = !self.tracks_congestion
                && overload_retry_count < MAX_OVERLOAD_RETRY_COUNT
                && has_alternative;
            let rules = OverloadRules {
                is_retry,
                is_deferrable: has_alternative
                    && !is_retry
                    && evidence == EpochEvidence::SignedStatus,
                may_use_stamps: !may_retry,
            };
            let mut result = self
                .find_accepting_cascade(&view, active_ids, is_large, preferred_id, evidence, rules)
                .await;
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
                // A page's standard packets find a newer version, and its large cover would search too often.
                Err(RefusalError::NoActiveCascade) if is_large && self.tracks_congestion => {
                    result = Err(RefusalError::NoLargeCascade);
                }
                Err(RefusalError::NoActiveCascade) => {
                    let refresh = self.wait_for_refresh(OUTDATED_REFRESH_INTERVAL);
                    join(refresh, self.search_newer_directory()).await;
                    if is_large {
                        result = Err(RefusalError::NoLargeCascade);
                    }
                }
                Err(RefusalError::Refusing { reason: RefusalReason::Overloaded, .. }) => {
                    if may_retry {
                        // The first search may not have reached the highest priority.
                        if is_retry {
                            self.wait_for_retry(overload_retry_count).await;
                        }
                        overload_retry_count += 1;
                        continue;
                    }
                }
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

    /// Returns a uniformly random cascade that accepts packets, among `ids` and the draining ones.
    /// If there is none, it returns the first overloaded one, provided that it takes stamps and
    /// `may_use_stamps` is set.
    /// `preferred_id` precedes the other `ids`, but not the draining cascades.
    async fn find_accepting_cascade(
        &self,
        view: &DirectoryView,
        mut ids: Vec<CascadeId>,
        is_large: bool,
        preferred_id: Option<CascadeId>,
        evidence: EpochEvidence,
        OverloadRules { is_retry, is_deferrable, may_use_stamps }: OverloadRules,
    ) -> Result<Admission, RefusalError> {
        let (mut result, mut overloaded_count) =
            (Err(RefusalError::NoActiveCascade), usize::from(is_retry));
        let mut first_overloaded = None;
        ids.extend(view.iter_draining_ids(is_large));
        let mut draw = CascadeDraw::new(self, ids, is_retry, !is_large);
        // An open set lists the draining cascades that still take packets.
        let has_reserve = !is_large && view.directory.has_reserve_cascade();
        let is_active = |id: &CascadeId| has_reserve || view.directory.is_cascade_active(*id);
        if let Some(first_index) = draw.ids.iter().position(is_active)
            && let Some(index) =
                draw.ids.iter().position(|id| Some(*id) == preferred_id && is_active(id))
        {
            draw.ids.swap(first_index, index);
        }
        while !draw.ids.is_empty() {
            // Draining cascades are usually closed, so those ahead of an active one are checked together.
            let draining_count = draw.ids.iter().take_while(|id| !is_active(id)).count();
            let draining_checks = (draw.ids.drain(..draining_count))
                .filter_map(|id| Some(self.check_draining_health(view.get_cascade(id)?)));
            if let Some(admission) = join_all(draining_checks).await.into_iter().flatten().next() {
                return Ok(admission);
            }
            let Some(cascade) = draw.ids.pop_front().and_then(|id| view.get_cascade(id)) else {
                continue;
            };
            // Cheaters can thus send a source on to a random cascade, but only as often as it draws them.
            let policy = if may_use_stamps && first_overloaded.is_none() {
                OverloadPolicy::RequireVotes
            } else {
                OverloadPolicy::TrustOneMember
            };
            // After the refusals of f+1 members, the priority is the highest.
            let failure_count = (is_deferrable && !(may_use_stamps && first_overloaded.is_some()))
                .then_some(overloaded_count);
            let members = self.shuffle_members(cascade.entry_committee().members());
            result =
                self.check_health_with(cascade, &members, evidence, policy, failure_count).await;
            let Err(error) = &result else {
                if Some(cascade.id) == preferred_id || draw.handle_acceptance(cascade.id) {
                    break;
                }
                continue;
            };
            if error.is_overload() {
                first_overloaded.get_or_insert((cascade, members));
                overloaded_count += 1;
            }
            if overloaded_count == MAX_OVERLOADED_CASCADE_COUNT {
                break;
            }
            draw.handle_refusal(cascade.id);
        }
        match (result, first_overloaded) {
            (Err(_), Some((cascade, _))) if !may_use_stamps => Err(RefusalError::Refusing {
                cascade: cascade.id,
                reason: RefusalReason::Overloaded,
            }),
            (Err(error), Some((cascade, members))) => {
                self.check_stamped_health(cascade, &members).await.ok_or(error)
            }
            (result, _) => result,
        }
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
}
