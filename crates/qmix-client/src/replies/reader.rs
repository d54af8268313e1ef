//! The download of every reply file of a network.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::UNIX_EPOCH;

use qmix_crypto::ReplySeed;
use qmix_protocol::CascadeId;
use qmix_protocol::directory::Directory;
use qmix_protocol::replies::{MAX_LAG_EPOCH_COUNT, ReplyLog, ReplyOrigin};
use qmix_source_core::{OpenedReply, open_replies};

use super::ReplyError;
use super::exits::{ExitClient, create_log};
use super::mirrors::fetch_from_mirrors;
use crate::config::ClientConfig;
use crate::source::Source;

/// Holds the verified files in memory. Its requests depend on no passphrase.
#[derive(Clone)]
pub struct ReplyReader {
    config: ClientConfig,
    directory: Arc<Directory>,
    /// One log for each reply cascade of the directory.
    pub logs: BTreeMap<CascadeId, ReplyLog>,
}

impl ReplyReader {
    pub fn new(config: &ClientConfig, directory: Arc<Directory>) -> Self {
        let mut reader =
            Self { config: config.clone(), directory: directory.clone(), logs: BTreeMap::new() };
        reader.update_directory(directory);
        reader
    }

    /// Adopts `directory` if it is a valid successor of the reader's, which may be newer than its caller's.
    pub fn update_directory(&mut self, directory: Arc<Directory>) {
        if self.directory.validate_successor(&directory).is_ok() {
            let take_log =
                |id| Some((id, self.logs.remove(&id).or_else(|| create_log(&directory, id))?));
            let ids = directory.reply_cascades.iter().map(|cascade| cascade.id);
            self.logs = ids.filter_map(take_log).collect();
            self.directory = directory;
        }
    }

    /// Downloads all missing files. After an error, some replies may be absent from the logs.
    pub async fn download_files(&mut self) -> Result<(), ReplyError> {
        loop {
            let mut outcome = self.fetch_current_directory().await;
            let directory = self.directory.clone();
            for cascade in directory.reply_cascades.iter().rev() {
                outcome = outcome.and(self.download_log(cascade.id).await);
            }
            if self.directory.reply_cascades == directory.reply_cascades {
                return outcome;
            }
        }
    }

    /// Like [`Self::download_files`]. After a failure, it has `source` look for a newer directory, since
    /// the known cascades may have ended.
    pub async fn download_with_search(&mut self, source: &Source) -> Result<(), ReplyError> {
        let Err(error) = self.download_files().await else { return Ok(()) };
        let directory = source.search_directory().await;
        if directory.version <= self.directory.version {
            return Err(error);
        }
        self.update_directory(directory);
        self.download_files().await
    }

    /// Returns the replies to `seed`, in the order of their publication and each once. Blocks, and causes no traffic.
    pub fn open_replies(&self, seed: &ReplySeed) -> Vec<OpenedReply> {
        let files =
            self.logs.iter().flat_map(|(&id, log)| log.iter_files(..).map(move |file| (id, file)));
        let replies = files.flat_map(|(id, file)| {
            let origin = ReplyOrigin { epoch: file.header().epoch, has_omitted_predecessor: false };
            file.replies.iter().map(move |reply| (id, origin, reply))
        });
        open_replies(&self.directory, seed, replies, UNIX_EPOCH.elapsed().unwrap_or_default())
    }

    /// A stale cache or mirror would hide a new reply cascade, and a cascade that has stopped names
    /// no newer version in its batches.
    async fn fetch_current_directory(&mut self) -> Result<(), ReplyError> {
        let Self { config, directory, .. } = self;
        let ids = directory.cascades.iter().map(|cascade| cascade.id);
        let cascade = (directory.reply_cascades.last().map(|cascade| cascade.id))
            .or_else(|| ids.max_by_key(|&id| directory.is_cascade_active(id)))
            .ok_or(ReplyError::NoReplyCascade)?;
        let exits = ExitClient::new(directory, cascade, config.proxy.as_deref());
        if let Some(successor) = exits.fetch_newer_directory(config, directory).await? {
            self.update_directory(successor.into());
        }
        Ok(())
    }

    async fn download_log(&mut self, cascade: CascadeId) -> Result<(), ReplyError> {
        let Self { config, directory, logs } = self;
        let Some(log) = logs.get_mut(&cascade) else { return Ok(()) };
        let exits = ExitClient::new(directory, cascade, config.proxy.as_deref());
        let latest_batch = exits.fetch_head(log).await?;
        fetch_from_mirrors(config, log).await;
        while let Err(error) = exits.fetch_files(log, log.list_missing_epochs()).await {
            // The oldest file may have expired since the status.
            let first_epoch = log.get_first_retained_epoch();
            exits.fetch_head(log).await?;
            if log.get_first_retained_epoch() == first_epoch {
                return Err(error);
            }
        }
        let Some(batch) = latest_batch else { return Ok(()) };
        let lag =
            log.get_head().map_or(0, |head| batch.position.epoch.0.saturating_sub(head.epoch.0));
        // A mirror could otherwise hide a new reply cascade by withholding the directory.
        if batch.directory_version > directory.version {
            let download = exits.fetch_directory(config, directory, batch.directory_version);
            let successor = download.await?;
            self.update_directory(successor.into());
        }
        if lag > MAX_LAG_EPOCH_COUNT && self.directory.is_cascade_active(cascade) {
            return Err(ReplyError::Stalled(cascade));
        }
        Ok(())
    }
}
