//! Keeps a copy of the reply cascade's table at a member of another exit group.
//!
//! Sources take the table's root from the reply cascade, so a copy that is wrong or late hides nothing. It
//! is in memory only, and is downloaded again after a restart.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use parking_lot::Mutex;
use qmix_client::buckets::ExitGroup;
use qmix_protocol::committee::select_honest_lower_bound;
use qmix_protocol::directory::Directory;
use qmix_protocol::replies::{ReplyLog, ReplyStatus};
use qmix_protocol::{CascadeId, Epoch, MemberIndex};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use super::exchange::query_member;
use super::tables::TableList;
use crate::buckets::BucketStore;

/// Limit on one download, which a member that sends each part just in time could stretch to an hour.
const DOWNLOAD_TIMEOUT: Duration = Duration::from_mins(10);

/// What a member of the reply cascade has reported.
#[derive(Clone, Copy, Default)]
struct OriginStatus {
    head_epoch: Option<Epoch>,
    expiry_epoch: Epoch,
}

/// The reply cascade's exit group, and the files that have arrived from it.
struct Origin {
    group: ExitGroup,
    /// Only the replies' thread writes it.
    log: watch::Sender<ReplyLog>,
    statuses: Mutex<Vec<OriginStatus>>,
}

impl BucketStore {
    pub(super) async fn run_copy_loop(self: &Arc<Self>) -> Option<()> {
        let (own_id, mut directories) = (self.group.committee.cascade, self.directory.clone());
        let find_origin = |directory: &Directory| {
            let id = directory.get_reply_cascade()?.id;
            directory.list_reply_copies(id).contains(&own_id).then_some(id)
        };
        loop {
            let directory = directories.borrow_and_update().clone();
            let origin_id = find_origin(&directory);
            let copy_table = async { self.copy_table(&directory, origin_id?).await };
            tokio::select! {
                result = directories.wait_for(|item| find_origin(item) != origin_id) => {
                    result.ok()?;
                }
                Some(()) = copy_table => {}
            }
        }
    }

    /// Runs until it is dropped, which frees the copy.
    async fn copy_table(self: &Arc<Self>, directory: &Directory, id: CascadeId) -> Option<()> {
        let exits = directory.get_bucket_group(id)?;
        let committee = exits.build_committee(directory.network).ok()?;
        let origin = &Origin {
            group: ExitGroup::new(committee.clone(), exits.relays, None),
            log: watch::Sender::new(ReplyLog::new(committee.clone())),
            statuses: vec![OriginStatus::default(); exits.relays.len()].into(),
        };
        let tables = Arc::<TableList>::default();
        *self.replies.copied_tables.lock() = Arc::downgrade(&tables);
        tokio::join!(
            join_all(committee.members().iter().map(|member| self.poll_origin(origin, member))),
            self.run_download_loop(origin),
            self.run_table_loop(origin.log.subscribe(), tables),
        );
        None
    }

    async fn poll_origin(self: &Arc<Self>, origin: &Origin, member: MemberIndex) {
        let group = &origin.group;
        loop {
            let (status, expiry_epoch) = tokio::join!(
                query_member::<ReplyStatus>(group, member, "reply-status", &()),
                query_member(group, member, "reply-expiry", &()),
            );
            let head_epoch = status.and_then(|status| Some(status.head?.statement.epoch));
            origin.statuses.lock()[member.index()] =
                OriginStatus { head_epoch, expiry_epoch: expiry_epoch.unwrap_or_default() };
            sleep(self.limits.maintenance_interval).await;
            if let Some(exits) = self.directory.borrow().get_bucket_group(group.committee.cascade) {
                group.update_relays(exits.relays);
            }
        }
    }

    /// Each download goes to the member that has taken the least time so far, among those that claim a
    /// missing file. So cheaters get only their share of the time.
    async fn run_download_loop(self: &Arc<Self>, origin: &Origin) {
        let members = origin.group.committee.members().iter();
        let mut members = Vec::from_iter(members.map(|member| (Duration::ZERO, member)));
        // The members of a copying group start with different ones.
        let own_index = self.replies.signer.index.index() % members.len();
        members.rotate_left(own_index);
        loop {
            let (statuses, log) = (origin.statuses.lock().clone(), origin.log.borrow().clone());
            let expiry_epoch =
                log.select_expiry_epoch(statuses.iter().map(|item| item.expiry_epoch).collect());
            if expiry_epoch > log.get_expiry_epoch() {
                self.update_copy(origin, move |log| log.raise_expiry_epoch(expiry_epoch)).await;
            }
            let next_epoch = log.get_head().map(|head| head.epoch.next()).unwrap_or_default();
            let needed_epoch = log.list_missing_epochs().first().copied().unwrap_or(next_epoch);
            // A cheater that claims a file first, or one that does not exist, would get every request.
            let head_epochs = statuses.iter().map(|item| item.head_epoch);
            let known_epoch = select_honest_lower_bound(log.committee.fault_count(), head_epochs);
            let get_head_epoch =
                |member: MemberIndex| statuses[member.index()].head_epoch.min(known_epoch);
            let holders = members.iter_mut().filter_map(|(total_time, member)| {
                let head_epoch = get_head_epoch(*member).filter(|&epoch| epoch >= needed_epoch)?;
                Some((total_time, *member, head_epoch))
            });
            let Some((total_time, member, last_epoch)) = holders.min_by_key(|item| *item.0) else {
                sleep(self.limits.maintenance_interval / 4).await;
                continue;
            };
            let start_time = Instant::now();
            let download = self.download_files(&origin.group, &origin.log, member, last_epoch);
            let files = timeout(DOWNLOAD_TIMEOUT, download).await.ok().flatten();
            let insert_files = |log: &mut ReplyLog| {
                let mut files = files.into_iter().flatten();
                drop(files.try_for_each(|file| log.insert_file(file)));
            };
            self.update_copy(origin, insert_files).await;
            if origin.log.borrow().iter_files(..).count() <= log.iter_files(..).count() {
                sleep(self.limits.maintenance_interval / 4).await;
            }
            *total_time += start_time.elapsed();
        }
    }

    async fn update_copy(
        self: &Arc<Self>,
        origin: &Origin,
        update: impl FnOnce(&mut ReplyLog) + Send + 'static,
    ) {
        let sender = origin.log.clone();
        let update_log = move |_: &Self| {
            let mut log = sender.borrow().clone();
            update(&mut log);
            sender.send_replace(log);
            Ok(())
        };
        self.run_in_pool(&self.replies.thread, update_log).await.ok();
    }
}
