//! The checks that a cascade has closed, and that its removal loses no tip or reply.
//!
//! The relays' answers are not signed, so no rule lets f of them force or block a result.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use qmix_client::buckets::ExitGroup;
use qmix_protocol::api::MemberStatus;
use qmix_protocol::directory::{
    Cascade, CascadeState, Directory, EndedCascade, RelayDescriptor, RemovedCascade,
};
use qmix_protocol::{BatchNumber, CascadeId};
use qmix_relay::buckets::BucketStatus;
use qmix_relay::monitoring::RelayStatus;
use tokio::time::timeout;

use super::cascades::remove_cascade;
use crate::commands::status::{Answers, query_relays};

const MAX_LISTED_MAILBOX_COUNT: usize = 5;
const SEARCH_TIMEOUT: Duration = Duration::from_secs(60);

pub(super) fn get_status<'a>(
    answers: &'a Answers,
    relay: &RelayDescriptor,
) -> Option<&'a RelayStatus> {
    answers.get(&relay.identity.signing_key)?.as_ref().ok()
}

pub fn find_member_status(status: &RelayStatus, id: CascadeId) -> Option<&MemberStatus> {
    status.members.iter().map(|member| &member.status).find(|member| member.cascade == id)
}

pub(super) fn get_fault_count(cascade: &Cascade) -> usize {
    cascade.groups[0].len() / 3
}

fn get_exit_group(cascade: &Cascade) -> &[RelayDescriptor] {
    cascade.groups.last().map_or(&[], Vec::as_slice)
}

/// Requires that 2f+1 entry members have drained, and returns their last batch. A member without
/// `published_version` does not count, since a version that it missed may activate the cascade.
///
/// With the result of [`super::Workspace::find_first_inactive_version`], a member also counts while its
/// keys lack later versions, which they do for good if a later group has stopped.
pub fn check_cascade_is_drained(
    cascade: &Cascade,
    published_version: u64,
    first_inactive_version: Option<u64>,
    answers: &Answers,
) -> Result<BatchNumber> {
    let find_open_batch = |relay| {
        let status = get_status(answers, relay)
            .filter(|status| status.directory_version >= published_version)?;
        let member = find_member_status(status, cascade.id)?;
        let is_drained = member.is_drained
            || first_inactive_version.is_some_and(|version| member.is_drained_since(version));
        // One member can request cover batches without end, so `open_batch` may keep advancing.
        is_drained.then_some(member.drained_batch.unwrap_or(member.open_batch))
    };
    let mut open_batches: Vec<_> = cascade.groups[0].iter().filter_map(find_open_batch).collect();
    open_batches.sort();
    // Any 2f+1 drained members include an honest one that acknowledged a given tip and has decided its
    // batch. So those with the lowest numbers suffice, and a higher claim has no effect.
    let (drained_count, quorum_size) = (open_batches.len(), 2 * get_fault_count(cascade) + 1);
    let open_batch = open_batches.get(quorum_size - 1).with_context(|| {
        format!("{drained_count} entry members have drained and have version {published_version}; expected at least {quorum_size}")
    })?;
    Ok(open_batch.previous().unwrap_or_default())
}

/// Removes cascade `id` from `draft`, and assigns the buckets that its exit group serves to another
/// cascade. If `published` lists `id` as removed, it ends the service of its buckets. Returns advice.
///
/// Drained members acknowledge no further block, so the checks hold until the draft is published.
pub async fn remove_published_cascade(
    draft: &mut Directory,
    published: &Directory,
    id: CascadeId,
    first_inactive_version: Option<u64>,
    proxy: Option<String>,
    is_forced: bool,
) -> Result<Vec<String>> {
    let cascade = published.get_cascade(id);
    if cascade.is_some() {
        remove_cascade(draft, Some(published), id)?;
    }
    let exit_relays = published.get_bucket_group(id).into_iter().flat_map(|group| group.relays);
    let relays = cascade.into_iter().flat_map(|cascade| &cascade.groups[0]).chain(exit_relays);
    let answers = &query_relays(relays, proxy.clone()).await;
    let known_count = draft.ended_cascades.len();
    let removal = Removal { published, first_inactive_version, answers, is_forced };
    let advice = removal.update_draft(draft, id)?;
    for ended in &mut draft.ended_cascades[known_count..] {
        let search = timeout(SEARCH_TIMEOUT, find_version_after_tips(published, ended, &proxy));
        ended.ended_version = search.await.ok().flatten().unwrap_or(ended.ended_version);
    }
    Ok(advice)
}

/// Returns the lowest version that a certificate proves to be above that of `ended.last_batch`. A key
/// that it added never fetches the cascade, and must not report a gap. Cheaters can only raise it.
async fn find_version_after_tips(
    published: &Directory,
    ended: &EndedCascade,
    proxy: &Option<String>,
) -> Option<u64> {
    let (last_batch, group) = (ended.last_batch?, published.get_bucket_group(ended.id)?);
    let committee = group.build_committee(published.network).ok()?;
    let exit_group = ExitGroup::new(committee, group.relays, proxy.clone());
    let (mut low_version, mut high_version) = (1, ended.ended_version);
    while low_version < high_version {
        let version = low_version.midpoint(high_version);
        match exit_group.fetch_batch_before_version(version).await {
            Some(position) if position.number >= last_batch => high_version = version,
            _ => low_version = version + 1,
        }
    }
    Some(high_version)
}

struct Removal<'a> {
    published: &'a Directory,
    first_inactive_version: Option<u64>,
    answers: &'a Answers,
    is_forced: bool,
}

impl Removal<'_> {
    /// `draft` no longer lists `id` as a running cascade.
    fn update_draft(&self, draft: &mut Directory, id: CascadeId) -> Result<Vec<String>> {
        let result = match self.published.get_cascade(id) {
            Some(cascade) => self.reassign_buckets(draft, cascade),
            None => {
                let removed =
                    draft.removed_cascades.extract_if(.., |removed| removed.id == id).next();
                let end_service =
                    |removed| self.end_service(draft, &self.extend_to_stored_batch(removed));
                removed.map_or(Ok(()), end_service).map(|()| Vec::new())
            }
        };
        result.with_context(|| {
            format!("cascade {id} may still hold tips or replies; try again later")
        })
    }

    fn reassign_buckets(&self, draft: &mut Directory, cascade: &Cascade) -> Result<Vec<String>> {
        let id = cascade.id;
        let mut unassigned: Vec<_> =
            draft.removed_cascades.extract_if(.., |removed| removed.custodian == id).collect();
        let drained_batch = check_cascade_is_drained(
            cascade,
            self.published.version,
            self.first_inactive_version,
            self.answers,
        );
        unassigned.push(RemovedCascade {
            id,
            exit_identities: get_exit_group(cascade)
                .iter()
                .map(|relay| relay.identity.clone())
                .collect(),
            undrained_version: drained_batch.is_err().then_some(u32::try_from(draft.version)?),
            last_batch: if self.is_forced {
                drained_batch.unwrap_or_default()
            } else {
                drained_batch?
            },
            custodian: id,
        });
        let mut advice = Vec::new();
        for removed in unassigned.into_iter().map(|removed| self.extend_to_stored_batch(removed)) {
            let Some(custodian) = self.find_custodian(draft, cascade, &removed) else {
                self.end_service(draft, &removed).with_context(|| {
                    format!(
                        "too few exit members of any other cascade have the batches of cascade {}",
                        removed.id
                    )
                })?;
                continue;
            };
            advice.push(format!(
                "The exit group of cascade {custodian} keeps serving the tips of cascade {0}. End that \
                 with `qmix authority cascade remove {0}`, a week after every newsroom has fetched them \
                 and 14 days after its last reply.",
                removed.id
            ));
            draft.removed_cascades.push(RemovedCascade { custodian, ..removed });
        }
        Ok(advice)
    }

    /// Returns those of `relays` to which the published version assigns the buckets of cascade `id`.
    fn list_shared_relays(
        &self,
        id: CascadeId,
        relays: &[RelayDescriptor],
    ) -> Vec<&RelayDescriptor> {
        let holders =
            self.published.get_bucket_group(id).into_iter().flat_map(|group| group.relays);
        // A store's index is part of its archive's paths, so it must stay the same.
        let shared =
            holders.zip(relays).filter(|(holder, relay)| holder.identity == relay.identity);
        shared.map(|(holder, _)| holder).collect()
    }

    /// Returns the stores of cascade `id` at the relays of [`Self::list_shared_relays`].
    fn list_stores(&self, id: CascadeId, relays: &[RelayDescriptor]) -> Vec<&BucketStatus> {
        let shared = self.list_shared_relays(id, relays).into_iter();
        shared.filter_map(|relay| get_status(self.answers, relay)?.get_buckets(id)).collect()
    }

    /// An undrained cascade makes batches until its relays learn of the removal. This raises its
    /// `last_batch` to the highest that f+1 stores report.
    fn extend_to_stored_batch(&self, removed: RemovedCascade) -> RemovedCascade {
        let relays =
            self.published.get_bucket_group(removed.id).map_or(&[][..], |group| group.relays);
        let stores = self.list_stores(removed.id, relays);
        let mut batches: Vec<_> = stores.iter().map(|store| store.latest_batch).collect();
        batches.sort();
        let stored_batch = batches
            .into_iter()
            .nth_back(relays.len() / 3)
            .filter(|_| removed.undrained_version.is_some());
        RemovedCascade {
            last_batch: stored_batch.unwrap_or_default().max(removed.last_batch),
            ..removed
        }
    }

    /// Returns a cascade with the shape of `holder` that shares 2f of its exit members, of which enough
    /// have all of `removed`: f+1, which include an honest one, and up to 2f if f failures leave that
    /// many. The other members refill from those. With `is_forced`, one shared member suffices, since a
    /// store that is down or cannot reach its peers reports no batch, whatever it has.
    fn find_custodian(
        &self,
        draft: &Directory,
        holder: &Cascade,
        removed: &RemovedCascade,
    ) -> Option<CascadeId> {
        let count_copies = |cascade: &Cascade| {
            let stores = self.list_stores(removed.id, get_exit_group(cascade));
            stores.iter().filter(|store| store.complete_batch >= removed.last_batch).count()
        };
        let count_shared =
            |cascade: &Cascade| self.list_shared_relays(removed.id, get_exit_group(cascade)).len();
        let has_enough_copies = |cascade: &Cascade| {
            let fault_count = get_fault_count(cascade);
            let shared_count = count_shared(cascade);
            shared_count >= 2 * fault_count
                && count_copies(cascade)
                    >= (shared_count - fault_count).min(2 * fault_count).max(fault_count + 1)
        };
        let candidates = draft.cascades.iter().filter(|cascade| {
            cascade.groups.iter().map(Vec::len).eq(holder.groups.iter().map(Vec::len))
                && (has_enough_copies(cascade) || (self.is_forced && count_shared(cascade) > 0))
        });
        let best = candidates.max_by_key(|cascade| {
            (
                has_enough_copies(cascade),
                count_copies(cascade) > 0,
                cascade.state != CascadeState::Draining,
                count_copies(cascade),
                count_shared(cascade),
            )
        });
        best.map(|cascade| cascade.id)
    }

    /// Lists `removed` as ended, so that an inbox that lacks any of its batches reports a gap.
    fn end_service(&self, draft: &mut Directory, removed: &RemovedCascade) -> Result<()> {
        self.check_unneeded(removed)?;
        let (last_batch, ended_version) = match removed.undrained_version {
            Some(version) => (None, version.into()),
            None => (Some(removed.last_batch), draft.version),
        };
        draft.ended_cascades.push(EndedCascade { id: removed.id, last_batch, ended_version });
        Ok(())
    }

    fn check_unneeded(&self, removed: &RemovedCascade) -> Result<()> {
        if self.is_forced {
            return Ok(());
        }
        let id = removed.id;
        let relays = self.published.get_bucket_group(id).map_or(&[][..], |group| group.relays);
        let (stores, fault_count) = (self.list_stores(id, relays), relays.len() / 3);
        check_fetched(&stores, fault_count, removed.last_batch)?;
        if self.published.find_reply_cascade(id).is_some() {
            check_replies_expired(&stores, fault_count)?;
        }
        check_retention_ended(&stores, fault_count, removed.last_batch)
    }
}

/// Requires f+1 `stores` to report that every mailbox has acknowledged `last_batch`.
fn check_fetched(
    stores: &[&BucketStatus],
    fault_count: usize,
    last_batch: BatchNumber,
) -> Result<()> {
    let fetched_count =
        stores.iter().filter(|store| store.acknowledged_batch >= last_batch).count();
    let lagging = stores.iter().max_by_key(|store| store.lagging_mailbox_count).into_iter();
    let names = lagging.flat_map(|store| &store.lagging_mailboxes).map(|mailbox| &mailbox.name);
    let names: Vec<_> = names.take(MAX_LISTED_MAILBOX_COUNT).collect();
    let examples = if names.is_empty() { String::new() } else { format!(", among them {names:?}") };
    ensure!(
        fetched_count > fault_count,
        "some newsrooms have not fetched batch {last_batch}{examples}"
    );
    Ok(())
}

/// Requires 2f+1 `stores` to report that they retain no batch up to `last_batch`.
fn check_retention_ended(
    stores: &[&BucketStatus],
    fault_count: usize,
    last_batch: BatchNumber,
) -> Result<()> {
    // A store also reports no retained batch while it loads, refills or lacks the acknowledgements.
    let has_ended = |store: &&&BucketStatus| {
        store.complete_batch.min(store.acknowledged_batch) >= last_batch
            && store
                .oldest_retained_batch
                .map_or(store.retained_bytes == 0, |batch| batch > last_batch)
    };
    ensure!(
        stores.iter().filter(has_ended).count() > 2 * fault_count,
        "its tips are fetched, but exit members keep them for restored inboxes, by default for 7 days"
    );
    Ok(())
}

/// Requires 2f+1 `stores` to report no reply of the last 14 days. Nobody knows which ones were read.
fn check_replies_expired(stores: &[&BucketStatus], fault_count: usize) -> Result<()> {
    let mut delays: Vec<_> = stores.iter().filter_map(|store| store.reply_expiry_seconds).collect();
    delays.sort();
    let seconds = delays
        .get(2 * fault_count)
        .context("its tips are fetched, but fewer than 2f+1 exit members report on its replies")?;
    ensure!(
        *seconds == 0,
        "its tips are fetched, but sources may read its replies for {} more hours",
        seconds.div_ceil(3600)
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use qmix_crypto::IdentitySecret;
    use qmix_protocol::directory::SignedDirectory;

    use super::*;

    /// Returns a draining cascade with one group, whose first `shared_count` relays are in every such cascade.
    fn build_cascade(id: u32, shared_count: u8) -> Cascade {
        let build_relay = |seed: u8| RelayDescriptor {
            name: seed.to_string(),
            identity: IdentitySecret::from_seed([seed; 32]).get_public(),
            peer_address: String::new(),
            public_address: String::new(),
            bandwidth_mbit: None,
        };
        Cascade {
            id: CascadeId(id),
            state: CascadeState::Draining,
            parameters: Default::default(),
            groups: vec![(0..shared_count).chain(shared_count + 7..14).map(build_relay).collect()],
        }
    }

    /// Returns `status` as the answer of the first `count` relays of [`build_cascade`].
    fn build_answers(count: usize, status: &RelayStatus) -> Answers {
        let cascade = build_cascade(0, 7);
        let relays = cascade.iter_members().take(count);
        relays.map(|relay| (relay.identity.signing_key, Ok(status.clone()))).collect()
    }

    /// Returns the custodian of cascade 0 if cascade 1 has its first `shared_count` exit relays, and
    /// the first `copy_count` report all its batches.
    fn find_custodian(shared_count: u8, copy_count: usize, is_forced: bool) -> Option<CascadeId> {
        let (holder, successor) = (build_cascade(0, 7), build_cascade(1, shared_count));
        let published = &Directory { cascades: vec![holder.clone()], ..Default::default() };
        let draft = Directory { cascades: vec![successor], ..Default::default() };
        let (id, last_batch) = (holder.id, BatchNumber(9));
        let store = BucketStatus { complete_batch: last_batch, ..Default::default() };
        let status = RelayStatus { removed_cascades: [(id, store)].into(), ..Default::default() };
        let answers = &build_answers(copy_count, &status);
        let removed = RemovedCascade {
            id,
            exit_identities: Vec::new(),
            last_batch,
            custodian: id,
            undrained_version: None,
        };
        Removal { published, first_inactive_version: None, answers, is_forced }
            .find_custodian(&draft, &holder, &removed)
    }

    /// Returns the next version after `cascade remove 0`, as it is read from its file.
    fn remove_first_cascade(
        published: &Directory,
        answers: &Answers,
        is_forced: bool,
    ) -> Result<Directory> {
        let mut draft = Directory { version: published.version + 1, ..published.clone() };
        draft.cascades.retain(|cascade| cascade.id.0 != 0);
        Removal { published, first_inactive_version: None, answers, is_forced }
            .update_draft(&mut draft, CascadeId(0))?;
        let file = SignedDirectory::decode(&SignedDirectory::new(draft).encode())?;
        assert!(!file.has_unknown_values());
        Ok(file.get_unverified().clone())
    }

    #[test]
    fn forced_removal_to_a_custodian_gives_no_last_batch_and_later_batches_are_awaited() {
        let build_reports = |latest_batch, acknowledged_batch| {
            let (latest_batch, acknowledged_batch) =
                (BatchNumber(latest_batch), BatchNumber(acknowledged_batch));
            let store = BucketStatus {
                latest_batch,
                complete_batch: latest_batch,
                acknowledged_batch,
                ..Default::default()
            };
            let removed_cascades = [(CascadeId(0), store)].into();
            build_answers(7, &RelayStatus { removed_cascades, ..Default::default() })
        };
        let cascades = vec![build_cascade(0, 7), build_cascade(1, 6)];
        let published = Directory { cascades, ..Default::default() };
        let published = remove_first_cascade(&published, &build_reports(9, 9), true).unwrap();
        assert_eq!(published.removed_cascades[0].last_batch, BatchNumber(9));
        let error = remove_first_cascade(&published, &build_reports(11, 9), false).unwrap_err();
        assert!(format!("{error:#}").contains("have not fetched batch 11"), "{error:#}");
        let published = remove_first_cascade(&published, &build_reports(11, 11), false).unwrap();
        assert_eq!(published.ended_cascades[0].last_batch, None);
        // The first removal was version 1, so a key of version 1 or 2 has no gap.
        assert_eq!((published.version, published.ended_cascades[0].ended_version), (2, 1));
    }

    #[test]
    fn two_cheaters_and_two_members_without_space_do_not_end_the_retention() {
        let batch = BatchNumber(9);
        let expired =
            BucketStatus { complete_batch: batch, acknowledged_batch: batch, ..Default::default() };
        let retaining = BucketStatus { oldest_retained_batch: Some(batch), ..expired.clone() };
        let has_ended = |expired_count| {
            let stores = [vec![&expired; expired_count], vec![&retaining; 7 - expired_count]];
            check_retention_ended(&stores.concat(), 2, batch).is_ok()
        };
        assert_eq!([4, 5].map(has_ended), [false, true]);
    }

    #[test]
    fn retention_ends_only_with_five_stores_that_have_the_acknowledgements() {
        let batch = BatchNumber(9);
        let unacknowledged = BucketStatus { complete_batch: batch, ..Default::default() };
        let expired = BucketStatus { acknowledged_batch: batch, ..unacknowledged.clone() };
        let has_ended = |expired_count| {
            let stores = [vec![&expired; expired_count], vec![&unacknowledged; 7 - expired_count]];
            check_retention_ended(&stores.concat(), 2, batch).is_ok()
        };
        assert_eq!([4, 5].map(has_ended), [false, true]);
    }

    #[test]
    fn custodian_needs_an_honest_copy_and_tolerates_a_crash_among_four_shared_relays() {
        let count_required_copies = |shared_count, is_forced| {
            (0..=7).find(|&count| find_custodian(shared_count, count, is_forced).is_some())
        };
        let counts = [3, 4, 5, 6, 7].map(|shared_count| count_required_copies(shared_count, false));
        assert_eq!(counts, [None, Some(3), Some(3), Some(4), Some(4)]);
        assert_eq!(
            [0, 1].map(|shared_count| count_required_copies(shared_count, true)),
            [None, Some(0)]
        );
    }
}
