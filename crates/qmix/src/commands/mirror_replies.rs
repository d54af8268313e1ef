//! `qmix mirror-replies`.

use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;

use anyhow::Result;
use qmix_client::config::ClientConfig;
use qmix_client::directory::DirectoryLoader;
use qmix_client::replies::{ReplyReader, disk};
use qmix_client::shutdown::wait_for_shutdown;
use qmix_protocol::directory::Directory;
use qmix_protocol::replies::ReplyLog;
use qmix_protocol::{CascadeId, Epoch};

use crate::exit::{ExitStatus, WithExitStatus};

#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// The network's client.toml
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// The directory from which the web server serves the signed directory file
    #[arg(long, value_name = "DIR")]
    output: PathBuf,
}

impl Arguments {
    pub async fn run(self) -> Result<()> {
        let config = ClientConfig::load(&self.config).with_exit_status(ExitStatus::BadInput)?;
        tokio::select! {
            result = self.mirror_files(config) => result,
            () = wait_for_shutdown() => Ok(()),
        }
    }

    async fn mirror_files(&self, config: ClientConfig) -> Result<()> {
        let loader = DirectoryLoader::new(config.clone());
        let mut directory = loader.load().await?.directory;
        let mut reader = ReplyReader::new(&config, directory.clone());
        for (&cascade, log) in &mut reader.logs {
            disk::load_files(&self.get_cascade_path(cascade), log);
        }
        loop {
            self.remove_ended_cascades(&directory);
            let stored_logs = reader.logs.clone();
            if let Err(error) = reader.download_files().await {
                tracing::warn!("{error}");
            }
            self.write_changes(&stored_logs, &reader)?;
            tokio::time::sleep(config.get_poll_interval()).await;
            directory = loader.load().await?.directory;
            reader.update_directory(directory.clone());
        }
    }

    fn write_changes(
        &self,
        stored_logs: &BTreeMap<CascadeId, ReplyLog>,
        reader: &ReplyReader,
    ) -> Result<()> {
        for (cascade, log) in &reader.logs {
            let (path, stored_log) = (self.get_cascade_path(*cascade), stored_logs.get(cascade));
            for file in log.iter_files(..) {
                if stored_log.is_none_or(|stored| stored.is_missing(file.header().epoch)) {
                    disk::write_file(&path, file)?;
                }
            }
            disk::remove_files_before(&path, log.get_first_retained_epoch())?;
        }
        Ok(())
    }

    /// Identifiers only rise, so a cascade above those of `directory` is from a later version.
    fn remove_ended_cascades(&self, directory: &Directory) {
        let last_id = directory.iter_cascade_ids().max();
        let entries = fs::read_dir(self.output.join("replies")).into_iter().flatten().flatten();
        let ids =
            entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok().map(CascadeId));
        for id in ids.filter(|&id| Some(id) <= last_id && directory.get_bucket_group(id).is_none())
        {
            let path = self.get_cascade_path(id);
            if let Err(error) = disk::remove_files_before(&path, Epoch(u64::MAX)) {
                tracing::warn!("{error}");
            }
            // This fails if the operator keeps other files there.
            fs::remove_dir(path).ok();
        }
    }

    fn get_cascade_path(&self, cascade: CascadeId) -> PathBuf {
        self.output.join(format!("replies/{cascade}"))
    }
}
