//! Fetching the directory without letting its mirror choose when a source posts.
//!
//! A download runs in the background, and the source waits a fixed time however long it takes.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures_util::lock::Mutex as AsyncMutex;
use qmix_protocol::Time;
use qmix_protocol::directory::Directory;

use super::view::DirectoryView;
use crate::source::Session;
use crate::task::io::Io;
use crate::{BoxedRng, DriverError, Operation, SourceCore, Task, lock_value};

const DIRECT_WINDOW: Duration = Duration::from_secs(2);
/// Tor first builds a circuit.
const PROXIED_WINDOW: Duration = Duration::from_secs(6);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MirrorScope {
    /// The first mirror that serves a valid file.
    First,
    /// Like `First`, when members have named a newer version. It does not rely on an index without one.
    Newer,
    /// Also further ones, after a mirror that has only the known version.
    All,
}

impl MirrorScope {
    /// Returns 0 or 1. A driver runs at most one download for each value.
    pub fn get_download_index(self) -> usize {
        (self == Self::All).into()
    }
}

pub struct OpenOptions {
    pub has_proxy: bool,
    /// The mirror is a server, and not a local file.
    pub is_mirror_remote: bool,
    pub cached_directory: Option<Arc<Directory>>,
    /// Without a cache, a directory that arrives after the fixed time is an error if this is given. It
    /// limits the wait for that download.
    pub late_timeout: Option<Duration>,
}

#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    /// The error of [`Operation::LoadDirectory`].
    #[error(transparent)]
    Load(DriverError),
    #[error("no answer within {0:?}")]
    Timeout(Duration),
    #[error("it took over {0:?}, which would let the mirror choose when the tip is posted")]
    Late(Duration),
}

#[derive(Default)]
pub(crate) struct Mirror {
    /// The time for which a source waits for a remote mirror. `None` for a local one.
    window: Option<Duration>,
    /// The end of the first wait for a remote mirror, until [`Session::take_recent_load`] is called.
    load_time: Mutex<Option<Time>>,
    /// The time at which the last wait ended. Locked during a wait.
    fetch_time: AsyncMutex<Time>,
    /// The newest version that needs no [`Session::pad_update`].
    padded_version: AtomicU64,
}

fn select_window(has_proxy: bool) -> Duration {
    if has_proxy { PROXIED_WINDOW } else { DIRECT_WINDOW }
}

impl SourceCore {
    /// Like [`Self::open`] with a cached `directory` and a remote mirror, but returns at once. Run
    /// [`Self::start_directory_refresh`] before the first packet.
    pub fn from_cache(directory: Arc<Directory>, has_proxy: bool) -> Self {
        let (window, padded_version) = (Some(select_window(has_proxy)), directory.version.into());
        let mirror = Mirror { window, padded_version, ..Mirror::default() };
        Self::from_parts(directory.clone(), Some(directory), mirror, has_proxy)
    }

    /// Loads the directory. With a cached copy, this takes a time that the mirror does not choose.
    pub fn open(rng: BoxedRng, options: OpenOptions) -> Task<Result<Self, OpenError>> {
        let OpenOptions { has_proxy, is_mirror_remote, cached_directory, late_timeout } = options;
        let window = is_mirror_remote.then_some(select_window(has_proxy));
        Task::new(rng, async move |io| {
            let directory = match (window, &cached_directory) {
                (None, _) => io.execute(Operation::LoadDirectory).await.map_err(OpenError::Load)?,
                (Some(window), None) => download_first(&io, 2 * window, late_timeout).await?,
                (Some(_), Some(cached)) => {
                    poll_mirror(&io, window, MirrorScope::First).await;
                    io.execute(Operation::ReadDirectory).await.unwrap_or_else(|| cached.clone())
                }
            };
            let mirror = Mirror {
                window,
                load_time: Some(io.get_time()).into(),
                fetch_time: io.get_time().into(),
                padded_version: cached_directory.as_ref().unwrap_or(&directory).version.into(),
            };
            Ok(Self::from_parts(directory, cached_directory, mirror, has_proxy))
        })
    }
}

async fn download_first(
    io: &Io,
    window: Duration,
    late_timeout: Option<Duration>,
) -> Result<Arc<Directory>, OpenError> {
    let (start_time, limit) = (io.get_time(), late_timeout.map(|limit| limit.max(window)));
    let download = io.execute(Operation::LoadDirectory);
    let result = io.run_until(limit.map(|limit| start_time + limit), download).await;
    let result = result.ok_or(OpenError::Timeout(limit.unwrap_or_default()))?;
    let directory = result.map_err(OpenError::Load)?;
    if late_timeout.is_some() && io.get_time() > start_time + window {
        return Err(OpenError::Late(window));
    }
    io.sleep_until(start_time + window).await;
    Ok(directory)
}

async fn poll_mirror(io: &Io, window: Option<Duration>, scope: MirrorScope) {
    let end_time = io.get_time() + window.unwrap_or_default();
    io.execute(|responder| Operation::FetchDirectory(scope, responder)).await;
    io.sleep_until(end_time).await;
}

impl Session {
    /// Returns `true`, at most once, if [`SourceCore::open`] has just waited for the mirror.
    pub fn take_recent_load(&self) -> bool {
        let Mirror { window, load_time, .. } = &self.network.mirror;
        (lock_value(load_time).take().zip(*window))
            .is_some_and(|(time, window)| self.io.get_time() < time + 2 * window)
    }

    /// If the version is new, waits until a fixed time after `start_time`. A source from which the
    /// mirror withholds the version uses that time to fetch it from a gateway.
    pub async fn pad_update(&self, start_time: Time) {
        let (mirror, version) = (&self.network.mirror, self.network.get_version());
        if let Some(window) = mirror.window
            && version > mirror.padded_version.load(Relaxed)
        {
            self.io.sleep_until(start_time + window * 3 / 2).await;
            mirror.padded_version.fetch_max(version, Relaxed);
        }
    }

    /// The caller must then call [`Self::update_view`].
    pub async fn poll_mirror(&self, scope: MirrorScope) {
        poll_mirror(&self.io, self.network.mirror.window, scope).await;
    }

    /// Fetches the directory unless the last fetch ended less than `min_interval` ago.
    pub async fn refresh_directory(&self, min_interval: Duration) {
        let mut fetch_time = self.network.mirror.fetch_time.lock().await;
        if self.io.get_time().since(*fetch_time) >= min_interval {
            *fetch_time = self.fetch_directory(MirrorScope::First).await;
        }
    }

    /// Like [`Self::refresh_directory`], but waits for `min_interval` to pass instead of skipping the
    /// fetch. Concurrent callers share one fetch.
    pub async fn wait_for_refresh(&self, min_interval: Duration) {
        let call_time = self.io.get_time();
        let mut fetch_time = self.network.mirror.fetch_time.lock().await;
        if *fetch_time <= call_time {
            self.io.sleep_until(*fetch_time + min_interval).await;
            *fetch_time = self.fetch_directory(MirrorScope::Newer).await;
        }
    }

    /// Returns the time at which it ended.
    async fn fetch_directory(&self, scope: MirrorScope) -> Time {
        self.poll_mirror(scope).await;
        self.update_view().await;
        self.io.get_time()
    }

    /// Adopts the newest version that has arrived. The caller, not the mirror, chooses the time.
    pub async fn update_view(&self) {
        if let Some(directory) = self.io.execute(Operation::ReadDirectory).await {
            let view = &mut *lock_value(&self.network.view);
            if directory.version > view.directory.version {
                *view = DirectoryView::new(directory);
            }
        }
    }
}
