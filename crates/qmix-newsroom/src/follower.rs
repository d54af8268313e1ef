//! Follows a mailbox in every cascade of the directory.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::{join_all, select_all};
use qmix_protocol::directory::Mailbox;
use qmix_protocol::ids::BucketIndex;
use qmix_protocol::{BatchNumber, CascadeId};
use tokio::sync::{Notify, watch};
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{sleep, timeout};

use super::sink::{Recipient, Sink};
use super::spool::Spool;
use super::subscription::Subscription;
use super::{ExitNetwork, Inbox, NewsroomError, NewsroomKey, StoredTip, find_mailbox};
use qmix_client::threads::run_blocking;

/// Limit on the tips that one call of [`Follower::next_tips`] returns.
const MAX_TIPS_PER_CALL: usize = 4096;
const FINISH_TIMEOUT: Duration = Duration::from_secs(2);

type Subscriptions = BTreeMap<CascadeId, Arc<Subscription>>;

/// Stores and acknowledges a mailbox's tips in the background until it is dropped.
pub struct Follower {
    sink: Arc<Sink>,
    /// The last sequence that was returned for each recipient.
    returned_sequences: Vec<u64>,
    /// The recipient that is served first, so that a busy one does not starve the others.
    next_index: usize,
    monitor: FollowerMonitor,
    tasks: JoinSet<Result<(), NewsroomError>>,
}

/// When a follower opens the entries that it downloads.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Opening {
    BeforeAcknowledgement,
    InBackground,
    Never,
}

/// What a follower downloads.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Scope {
    AllBatches,
    /// For a key that gets no more tips. The follower acknowledges nothing and records no notice.
    OnlyRescan,
}

impl Follower {
    /// Starts to fill `inbox` with the tips for `key`. Must be called in a Tokio runtime.
    pub fn start(
        network: &ExitNetwork,
        key: NewsroomKey,
        inbox: Inbox,
    ) -> Result<Self, NewsroomError> {
        Self::start_checked(network, vec![(key, inbox)], Opening::InBackground)
    }

    /// Like [`Follower::start`], but leaves the entries in the spool, so nothing that the process
    /// does depends on its tips. Disconnect, and then call [`drain_spool`](super::drain_spool).
    /// It stops with [`NewsroomError::SpoolFull`] at an eighth to a quarter of the free disk space.
    pub fn start_download(
        network: &ExitNetwork,
        key: NewsroomKey,
        inbox: Inbox,
    ) -> Result<Self, NewsroomError> {
        Self::start_checked(network, vec![(key, inbox)], Opening::Never)
    }

    /// Starts one download for several mailboxes of the same bucket, for load tests. It waits for
    /// the inboxes, so its pace shows the relays what share of the bucket is theirs.
    pub fn dangerously_start_without_spool(
        network: &ExitNetwork,
        mailboxes: Vec<(NewsroomKey, Inbox)>,
    ) -> Result<Self, NewsroomError> {
        Self::start_checked(network, mailboxes, Opening::BeforeAcknowledgement)
    }

    fn start_checked(
        network: &ExitNetwork,
        mailboxes: Vec<(NewsroomKey, Inbox)>,
        opening: Opening,
    ) -> Result<Self, NewsroomError> {
        let directory = network.get_directory();
        let add_entry =
            |(key, inbox)| find_mailbox(&directory, &key).map(|item| (item, key, inbox));
        let mailboxes = mailboxes.into_iter().map(add_entry).collect::<Result<_, _>>()?;
        Self::start_tasks(network, mailboxes, opening, Scope::AllBatches)
    }

    pub(super) fn start_tasks(
        network: &ExitNetwork,
        mailboxes: Vec<(&Mailbox, NewsroomKey, Inbox)>,
        opening: Opening,
        scope: Scope,
    ) -> Result<Self, NewsroomError> {
        let directory = network.get_directory();
        let (mut buckets, mut recipients, mut returned_sequences) = (vec![], vec![], vec![]);
        let mut added_version = u64::MAX;
        for (mailbox, key, inbox) in mailboxes {
            buckets.push(mailbox.bucket);
            added_version = added_version.min(mailbox.added_version);
            let inbox = inbox.bind_key(&directory, mailbox)?.inbox;
            inbox.reserve_deletion_space();
            inbox.replace_damaged_tables();
            returned_sequences.push(inbox.get_last_sequence()?);
            if let Err(error) = inbox.cancel_false_requests() {
                tracing::warn!("a tip that was unreadable for a time may be stored twice: {error}");
            }
            recipients.push(Recipient { key, inbox, arrival: Notify::new() });
        }
        buckets.dedup();
        let [bucket] = buckets[..] else { return Err(NewsroomError::NotOneBucket { buckets }) };
        let spool = match opening {
            Opening::BeforeAcknowledgement => None,
            _ => Spool::open(directory.network, &recipients[0].key, &recipients[0].inbox)?,
        };
        let has_drain_task = opening == Opening::InBackground;
        let sink =
            Arc::new(Sink::new(directory.network, recipients, spool, has_drain_task, scope)?);
        let (sender, subscriptions) = watch::channel(Subscriptions::new());
        let mut supervisor = Supervisor {
            network: network.clone(),
            bucket,
            added_version,
            sink: sink.clone(),
            subscriptions: sender,
            tasks: JoinSet::new(),
            abort_handles: BTreeMap::new(),
        };
        sink.report_ended_cascades(&directory, added_version)?;
        supervisor.update_subscriptions();
        let (mut tasks, (sender, drained_count)) = (JoinSet::new(), watch::channel(0));
        tasks.spawn(supervisor.run());
        if has_drain_task {
            tasks.spawn(sink.clone().drain_continuously(sender));
        }
        let spooled_count = sink.spooled_count.subscribe();
        let monitor = FollowerMonitor { subscriptions, spooled_count, drained_count };
        Ok(Self { sink, returned_sequences, next_index: 0, monitor, tasks })
    }

    /// Waits for tips that were stored after the start and have not been returned yet. Returns them
    /// with the index of their mailbox, which is 0 unless the follower has several.
    ///
    /// Cancelling the call loses nothing. After an error, drop the follower and start another.
    pub async fn next_tips(&mut self) -> Result<(usize, Vec<StoredTip>), NewsroomError> {
        loop {
            let index = self.wait_for_arrival().await?;
            // The guard restores the notification if this call is cancelled or leaves tips behind.
            let mut guard = ArrivalGuard(Some(self.sink.clone()), index);
            let tips = self.read_new_tips(index).await?;
            if tips.len() < MAX_TIPS_PER_CALL {
                guard.0 = None;
            }
            if !tips.is_empty() {
                return Ok((index, tips));
            }
        }
    }

    /// Waits until an inbox may have new tips, and returns its index.
    pub(super) async fn wait_for_arrival(&mut self) -> Result<usize, NewsroomError> {
        let count = self.sink.recipients.len();
        loop {
            let recipients = self.sink.recipients.iter().cycle().skip(self.next_index).take(count);
            let arrivals = recipients.map(|item| Box::pin(item.arrival.notified()));
            tokio::select! {
                biased;
                (_, offset, _) = select_all(arrivals) => {
                    let index = (self.next_index + offset) % count;
                    self.next_index = index + 1;
                    return Ok(index);
                }
                Some(result) = self.tasks.join_next() => {
                    result.expect("the tasks neither panic nor are aborted")?;
                }
            }
        }
    }

    async fn read_new_tips(&mut self, index: usize) -> Result<Vec<StoredTip>, NewsroomError> {
        let (inbox, after) =
            (self.sink.recipients[index].inbox.clone(), self.returned_sequences[index]);
        let tips = run_blocking(move || inbox.list_tips(after, MAX_TIPS_PER_CALL)).await?;
        self.returned_sequences[index] = tips.last().map_or(after, |tip| tip.sequence);
        Ok(tips)
    }

    pub fn get_monitor(&self) -> FollowerMonitor {
        self.monitor.clone()
    }

    /// Stops, and acknowledges what is stored. The inbox and the spool may have more tips than
    /// `next_tips` returned.
    pub async fn finish(mut self) {
        let subscriptions = self.monitor.list_subscriptions();
        // The caller may have seen the tips of a write whose cursor is not updated yet.
        let _guards = join_all(subscriptions.iter().map(|item| item.write_lock.lock())).await;
        self.tasks.shutdown().await;
        let requests = subscriptions.iter().map(|subscription| subscription.acknowledge_now());
        // A missing acknowledgement only delays deletion, and the next run repeats it.
        timeout(FINISH_TIMEOUT, join_all(requests)).await.ok();
    }
}

struct ArrivalGuard(Option<Arc<Sink>>, usize);

impl Drop for ArrivalGuard {
    fn drop(&mut self) {
        if let Some(sink) = &self.0 {
            sink.recipients[self.1].arrival.notify_one();
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CascadeProgress {
    pub cascade: CascadeId,
    /// The spool or the inbox has every tip up to this batch.
    pub stored_batch: BatchNumber,
    /// The highest batch that is known to be certified.
    pub latest_batch: BatchNumber,
    pub is_reachable: bool,
}

/// Observes a [`Follower`] while another task takes its tips.
#[derive(Clone)]
pub struct FollowerMonitor {
    subscriptions: watch::Receiver<Subscriptions>,
    spooled_count: watch::Receiver<u64>,
    /// Closed if no task drains the spool.
    drained_count: watch::Receiver<u64>,
}

impl FollowerMonitor {
    fn list_subscriptions(&self) -> Vec<Arc<Subscription>> {
        self.subscriptions.borrow().values().cloned().collect()
    }

    pub fn get_progress(&self) -> Vec<CascadeProgress> {
        let describe = |(&cascade, subscription): (_, &Arc<Subscription>)| {
            let stored_batch = *subscription.stored_batch.borrow();
            CascadeProgress {
                cascade,
                stored_batch,
                latest_batch: (subscription.limit_batch(subscription.group.get_latest_batch()))
                    .max(stored_batch),
                is_reachable: subscription.group.is_reachable() || subscription.group.is_dormant(),
            }
        };
        self.subscriptions.borrow().iter().map(describe).collect()
    }

    /// Waits until the follower has downloaded every batch that the members report now, and has
    /// stored their tips if it opens entries. Returns the cascades from which no pages arrived, not
    /// even in part, for `stall_timeout` before that, and those of which at most f members answer.
    pub async fn wait_until_caught_up(&self, stall_timeout: Duration) -> Vec<CascadeId> {
        let wait_for_cascade = |subscription: Arc<Subscription>| async move {
            let mut stored_batch = subscription.stored_batch.subscribe();
            let catch_up = async {
                let (group, members) =
                    (&subscription.group, subscription.group.committee.members());
                // On a slow link the answers can wait behind a backlog. New batches extend no wait,
                // since one member can send them for ever.
                let wait_for_backlog = async {
                    sleep(stall_timeout).await;
                    let known_batch =
                        subscription.limit_batch(group.get_latest_batch().max(BatchNumber(1)));
                    if *stored_batch.borrow() < known_batch {
                        stored_batch.wait_for(|&batch| batch >= known_batch).await.ok();
                        sleep(stall_timeout).await;
                    }
                };
                let refresh = async {
                    tokio::select! {
                        biased;
                        batch = group.refresh_latest_batch() => Some(batch),
                        () = wait_for_backlog => None,
                    }
                };
                let latest_batch =
                    group.run_while_receiving(members, stall_timeout, refresh).await??;
                while *stored_batch.borrow_and_update() < subscription.limit_batch(latest_batch) {
                    group
                        .run_while_receiving(members, stall_timeout, stored_batch.changed())
                        .await?
                        .ok()?;
                }
                subscription.check_earlier_acknowledgements().await;
                Some(())
            };
            catch_up.await.is_none().then_some(subscription.group.committee.cascade)
        };
        let outcomes = join_all(self.list_subscriptions().into_iter().map(wait_for_cascade)).await;
        let spooled_count = *self.spooled_count.borrow();
        self.drained_count.clone().wait_for(|&count| count >= spooled_count).await.ok();
        outcomes.into_iter().flatten().collect()
    }
}

/// Runs one subscription for each cascade in the directory.
struct Supervisor {
    network: ExitNetwork,
    bucket: BucketIndex,
    added_version: u64,
    sink: Arc<Sink>,
    subscriptions: watch::Sender<Subscriptions>,
    tasks: JoinSet<Result<(), NewsroomError>>,
    abort_handles: BTreeMap<CascadeId, AbortHandle>,
}

impl Supervisor {
    async fn run(mut self) -> Result<(), NewsroomError> {
        loop {
            tokio::select! {
                _ = self.network.groups.changed() => {
                    self.update_subscriptions();
                    let (sink, directory, version) = (self.sink.clone(), self.network.get_directory(), self.added_version);
                    run_blocking(move || sink.report_ended_cascades(&directory, version)).await?;
                }
                Some(result) = self.tasks.join_next() => match result {
                    Ok(result) => result?,
                    Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
                    Err(_) => {}
                },
            }
        }
    }

    fn update_subscriptions(&mut self) {
        let groups = self.network.groups.borrow_and_update().clone();
        for (_, handle) in self.abort_handles.extract_if(.., |id, _| !groups.contains_key(id)) {
            handle.abort();
        }
        self.subscriptions.send_modify(|subscriptions| {
            subscriptions.retain(|id, _| groups.contains_key(id));
            for (id, group) in groups {
                subscriptions.entry(id).or_insert_with(|| {
                    let subscription = Arc::new(Subscription::new(group, self.sink.clone()));
                    let groups = self.network.groups.clone();
                    let task = subscription.clone().run(self.bucket, self.added_version, groups);
                    self.abort_handles.insert(id, self.tasks.spawn(task));
                    subscription
                });
            }
        });
    }
}
