//! Requests to an archive that may hang.
//!
//! A call to a file system cannot be cancelled, and takes a thread of the pool on which the relay
//! mixes. So a request runs in a task that outlives its caller, and keeps its permit until it returns.

use std::path::Path;
use std::sync::{Arc, OnceLock, mpsc};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use object_store::ObjectStore;
use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use super::ArchiveConfig;
use super::directory::{ArchiveDirectory, wrap_error};
use crate::buckets::running_operations::RunningOperations;

/// Enough for the readers, the uploads and the checks together.
const MAX_REQUEST_COUNT: usize = 48;
/// Exceeds the limit of the S3 library, and is below that of the HTTPS handler.
pub const REQUEST_TIMEOUT: Duration = Duration::from_secs(35);
pub const LISTING_TIMEOUT: Duration = Duration::from_secs(600);
/// A store opens without its archive directory after this time.
const OPENING_TIMEOUT: Duration = Duration::from_secs(2);

struct Location {
    config: ArchiveConfig,
    /// `None` for S3.
    directory: Option<ArchiveDirectory>,
    objects: OnceLock<Arc<dyn ObjectStore>>,
}

impl Location {
    /// Blocks.
    fn get_objects(&self) -> Result<Arc<dyn ObjectStore>> {
        self.directory.iter().try_for_each(ArchiveDirectory::check_presence)?;
        if let Some(objects) = self.objects.get() {
            return Ok(objects.clone());
        }
        let objects = self.config.open_location().map_err(wrap_error)?;
        Ok(self.objects.get_or_init(|| objects.into()).clone())
    }
}

pub struct Requests {
    location: Arc<Location>,
    permits: Arc<Semaphore>,
    /// Does not include listings.
    running_requests: RunningOperations,
}

impl Requests {
    /// Fails only for invalid S3 settings. Blocks.
    pub fn new(
        config: &ArchiveConfig,
        member_path: &str,
        data_directory: &Path,
        store_path: &Path,
    ) -> Result<Self> {
        let directory = config.get_directory()?;
        let directory = directory
            .map(|path| ArchiveDirectory::new(path, member_path, data_directory, store_path));
        let objects = match directory {
            Some(_) => OnceLock::new(),
            None => OnceLock::from(Arc::from(config.open_location()?)),
        };
        let location = Arc::new(Location { config: config.clone(), directory, objects });
        let ((sender, receiver), copy) = (mpsc::channel(), location.clone());
        std::thread::Builder::new().spawn(move || sender.send(copy.get_objects().is_ok()))?;
        receiver.recv_timeout(OPENING_TIMEOUT).ok();
        let permits = Semaphore::new(MAX_REQUEST_COUNT).into();
        Ok(Self { location, permits, running_requests: RunningOperations::default() })
    }

    #[cfg(test)]
    pub fn use_s3_client(&mut self, client: impl ObjectStore) {
        let objects = OnceLock::from(Arc::new(client) as Arc<dyn ObjectStore>);
        let config = self.location.config.clone();
        self.location = Arc::new(Location { config, directory: None, objects });
    }

    /// Fails while a request has been running for `max_duration`, even if its caller has given up.
    pub fn check_progress(&self, max_duration: Duration) -> Result<()> {
        let count = self.running_requests.count_hung(max_duration);
        ensure!(count == 0, "{count} requests have not returned within {max_duration:?}");
        Ok(())
    }

    pub fn is_directory(&self) -> bool {
        self.location.directory.is_some()
    }

    /// Fails if the disk of an archive directory is not mounted.
    pub async fn check_presence(&self) -> Result<()> {
        self.run_request(REQUEST_TIMEOUT, |_| async { Ok(()) }).await
    }

    /// Runs `request` after the check of [`Self::check_presence`].
    pub async fn run_request<T: Send + 'static, F: Future<Output = Result<T>> + Send>(
        &self,
        duration: Duration,
        request: impl FnOnce(Arc<dyn ObjectStore>) -> F + Send + 'static,
    ) -> Result<T> {
        let location = self.location.clone();
        let run = async {
            let permit = self.permits.clone().acquire_owned().await?;
            let start_time =
                (duration < LISTING_TIMEOUT).then(|| self.running_requests.start_operation());
            let task = tokio::spawn(async move {
                let _guards = (permit, start_time);
                request(spawn_blocking(move || location.get_objects()).await??).await
            });
            task.await?
        };
        let result = timeout(duration, run).await.ok();
        result.with_context(|| format!("the archive did not answer within {duration:?}"))?
    }
}
