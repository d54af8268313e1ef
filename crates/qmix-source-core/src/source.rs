//! The state that a source's tasks share, and the creation of those tasks.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};

use qmix_protocol::directory::Directory;
use qmix_protocol::{CascadeId, MemberIndex, MemberSet, Time};

use crate::directory::mirror::Mirror;
use crate::directory::view::{CascadeView, DirectoryView};
use crate::health::congestion::CongestionDetector;
use crate::open_set::ConfirmedOpenSet;
use crate::task::connection::Connection;
use crate::task::io::Io;
use crate::{
    BoxedRng, DEFAULT_HASH_COUNT, EpochEvidence, HealthQuery, RefusalError, Saved, SendError,
    Submission, Task, Timing, TransportError, VerifiedEpoch, lock_value,
};

/// A source of one network. Clones share the directory and the caches of verified certificates.
#[derive(Clone)]
pub struct SourceCore {
    pub timing: Timing,
    /// The proof of work for each post to an overloaded cascade. With 0, such a cascade refuses the tip.
    pub stamp_hash_count: u32,
    /// The source is a page with cover, which has slots to skip on a congested link.
    pub(crate) tracks_congestion: bool,
    pub(crate) has_proxy: bool,
    pub(crate) network: Arc<Network>,
    pub(crate) has_posted: Arc<AtomicBool>,
    pub(crate) open_set: Arc<Mutex<Option<ConfirmedOpenSet>>>,
    /// The start of the last search of all mirrors.
    pub(crate) search_time: Arc<Mutex<Option<Time>>>,
}

/// What all clones of a source know.
pub(crate) struct Network {
    pub mirror: Mirror,
    pub congestion: CongestionDetector,
    pub view: Mutex<Arc<DirectoryView>>,
    /// The version that the cache had at the start. It may list a cascade that has since been removed.
    pub cached_directory: Option<Arc<Directory>>,
    /// Whether f+1 members of one entry group have reported an overload of the same request.
    has_overload: AtomicBool,
    /// The f+1 members that have last reported an overload, if not all of them were authenticated.
    pub overload_claim: Mutex<Option<(CascadeId, MemberSet)>>,
}

impl Network {
    fn new(
        view: Arc<DirectoryView>,
        cached_directory: Option<Arc<Directory>>,
        mirror: Mirror,
    ) -> Self {
        let (congestion, has_overload, overload_claim) = Default::default();
        let view = view.into();
        Self { mirror, congestion, view, cached_directory, has_overload, overload_claim }
    }

    pub fn record_overload(&self) {
        self.has_overload.store(true, Ordering::Relaxed);
    }

    /// Returns whether an overload was recorded since the previous call.
    pub fn take_overload(&self) -> bool {
        self.has_overload.swap(false, Ordering::Relaxed)
    }

    pub fn get_view(&self) -> Arc<DirectoryView> {
        lock_value(&self.view).clone()
    }

    pub fn get_version(&self) -> u64 {
        lock_value(&self.view).directory.version
    }
}

impl SourceCore {
    /// Returns a source with a verified `directory` and a local mirror. See [`Self::open`] for others.
    pub fn new(directory: Arc<Directory>, has_proxy: bool) -> Self {
        Self::from_parts(directory, None, Mirror::default(), has_proxy)
    }

    pub(crate) fn from_parts(
        directory: Arc<Directory>,
        cached_directory: Option<Arc<Directory>>,
        mirror: Mirror,
        has_proxy: bool,
    ) -> Self {
        let network = Network::new(DirectoryView::new(directory), cached_directory, mirror);
        Self {
            timing: if has_proxy { Timing::PROXIED } else { Timing::DIRECT },
            stamp_hash_count: DEFAULT_HASH_COUNT,
            tracks_congestion: false,
            has_proxy,
            network: network.into(),
            has_posted: Arc::default(),
            open_set: Arc::default(),
            search_time: Arc::default(),
        }
    }

    /// Returns a clone that opens the connections of a new process.
    pub fn clone_as_new_process(&self) -> Self {
        let (has_posted, open_set, search_time) = Default::default();
        Self { has_posted, open_set, search_time, ..self.clone() }
    }

    /// Like [`Self::clone_as_new_process`], but the clone has also seen no congestion or
    /// overload, and has a local mirror. This is for load generators.
    pub fn clone_as_new_page(&self) -> Self {
        let view = self.network.get_view().clone_without_history();
        let network = Network::new(view, None, Mirror::default()).into();
        Self { network, ..self.clone_as_new_process() }
    }

    pub fn get_directory(&self) -> Arc<Directory> {
        self.network.get_view().directory.clone()
    }

    /// Decodes the members' keys of cascade `id`, which its first packet would otherwise wait for.
    pub fn prepare_cascade(&self, id: CascadeId) {
        self.network.get_view().get_cascade(id);
    }

    /// Returns whether a task of this source or of a clone may have posted a packet, except with
    /// [`crate::EntryUse::Background`]. Unlike the result of a tip, that does not depend on the recipient.
    pub fn has_posted(&self) -> bool {
        self.has_posted.load(Ordering::Relaxed)
    }

    /// Sends `submission` without an outbox, until it is settled or stopped.
    pub fn start_submission(
        &self,
        rng: BoxedRng,
        mut submission: Submission,
    ) -> Task<Result<Saved, SendError>> {
        self.start_task(rng, EntryStorage::None, async move |session| {
            session.submit(&mut submission, false, None).await
        })
    }

    /// Runs the health check of `cascade`, and returns the verified keys for new packets.
    pub fn start_health_check(
        &self,
        rng: BoxedRng,
        cascade: CascadeId,
        evidence: EpochEvidence,
    ) -> Task<Result<Arc<VerifiedEpoch>, RefusalError>> {
        self.start_task(rng, EntryStorage::None, async move |session| {
            session.check_cascade(cascade, evidence).await
        })
    }

    /// See [`crate::SchedulerAction::VerifyOverload`].
    pub fn start_overload_check(&self, rng: BoxedRng) -> Task<()> {
        self.start_task(rng, EntryStorage::None, async |session| {
            session.verify_overload_claim().await
        })
    }

    /// Polls the mirror, and adopts what it has sent within the fixed time.
    pub fn start_directory_refresh(&self, rng: BoxedRng) -> Task<()> {
        self.start_task(rng, EntryStorage::None, async |session| {
            session.refresh_directory(Default::default()).await
        })
    }

    /// Asks all mirrors and some entry members for a newer directory, unless that was done recently.
    pub fn start_directory_search(&self, rng: BoxedRng) -> Task<()> {
        self.start_task(rng, EntryStorage::None, async |session| {
            session.search_newer_directory().await
        })
    }

    pub(crate) fn start_task<F: Future + Send + 'static>(
        &self,
        rng: BoxedRng,
        storage: EntryStorage,
        build_steps: impl FnOnce(Session) -> F,
    ) -> Task<F::Output> {
        Task::new(rng, |io| build_steps(Session { source: self.clone(), io, storage }))
    }
}

/// What the outbox keeps of a task's submission.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum EntryStorage {
    /// The task has no entry.
    None,
    Packet,
    PacketAndSealedTip,
}

impl EntryStorage {
    pub fn for_entry(keeps_text: bool) -> Self {
        if keeps_text { Self::PacketAndSealedTip } else { Self::Packet }
    }
}

/// A source within one task. Its methods are the task's steps.
#[derive(derive_more::Deref)]
pub(crate) struct Session {
    #[deref]
    source: SourceCore,
    pub io: Io,
    pub storage: EntryStorage,
}

impl Session {
    /// Returns `connection`, or a new one to `member` if it is `None`.
    pub async fn ensure_connection(
        &self,
        cascade: &CascadeView,
        member: MemberIndex,
        connection: Option<Connection>,
    ) -> Result<Connection, TransportError> {
        match connection {
            Some(connection) => Ok(connection),
            None => self.connect_member(cascade, member, None).await,
        }
    }

    pub async fn connect_member(
        &self,
        cascade: &CascadeView,
        member: MemberIndex,
        health_query: Option<HealthQuery>,
    ) -> Result<Connection, TransportError> {
        let (relay, start_time) = (&cascade.entry_members[member.index()], self.io.get_time());
        let mut connection = Connection::open(&self.io, relay.clone()).await?;
        if !self.has_proxy {
            self.network.congestion.record_round_trip(self.io.get_time().since(start_time));
        }
        connection.run_handshake(health_query).await?;
        Ok(connection)
    }

    pub fn shuffle_members(&self, members: MemberSet) -> Vec<MemberIndex> {
        let mut members = Vec::from_iter(members.iter());
        self.shuffle(&mut members);
        members
    }

    pub fn shuffle<T>(&self, items: &mut [T]) {
        rand::seq::SliceRandom::shuffle(items, &mut self.io.lock_rng());
    }

    /// Waits for the delay that follows `retry_count` earlier retries.
    pub async fn wait_for_retry(&self, retry_count: usize) {
        let delay = self.timing.draw_retry_delay(&mut self.io.lock_rng(), retry_count);
        self.io.sleep(delay).await;
    }
}
