//! `qmix newsroom export`, `backup` and `restore`.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use qmix_client::files::{create_secret_file, persist_new_file};
use qmix_client::newsroom::{Inbox, NewsroomKey, restore_backup, write_backup};

use super::format::{TipFormat, describe_tip_count};
use super::write_tips;
use crate::exit::{ExitStatus, WithExitStatus};

const PROGRESS_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Debug, clap::Args)]
pub struct ExportArguments {
    /// The inbox file
    #[arg(long, value_name = "PATH")]
    store: PathBuf,
    #[arg(long, value_enum, default_value = "csv")]
    format: TipFormat,
    /// The file to create
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
}

impl ExportArguments {
    pub fn run(self) -> Result<()> {
        let inbox = Inbox::open_existing(&self.store).with_exit_status(ExitStatus::BadInput)?;
        let file = create_secret_file(&self.output).with_exit_status(ExitStatus::BadInput)?;
        let total_count = inbox.count_tips()?.total;
        let (mut report_progress, mut tip_count) = (build_progress_reporter(), 0);
        let report_tip = || {
            tip_count += 1;
            report_progress(tip_count as f64 / total_count.max(tip_count) as f64);
        };
        let damage = write_tips(&inbox, self.format, file.as_file(), report_tip)
            .with_context(|| format!("cannot export to {}", self.output.display()))?;
        persist_new_file(file, &self.output)?;
        eprintln!("Wrote {} to {}.", describe_tip_count(tip_count), self.output.display());
        damage.map_or(Ok(()), Err).context("the export is incomplete")
    }
}

#[derive(Debug, clap::Args)]
pub struct BackupArguments {
    /// The mailbox's secret key file
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// The inbox file
    #[arg(long, value_name = "PATH")]
    store: PathBuf,
    /// The backup file to create
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
}

impl BackupArguments {
    pub fn run(self) -> Result<()> {
        let key = NewsroomKey::load(&self.key).with_exit_status(ExitStatus::BadInput)?;
        let inbox = Inbox::open_existing(&self.store).with_exit_status(ExitStatus::BadInput)?;
        write_backup(&key, &inbox, &self.output, build_progress_reporter())
            .with_exit_status(ExitStatus::BadInput)?;
        eprintln!(
            "Wrote the secret key and {} to {}. The file is not encrypted.",
            describe_tip_count(inbox.count_tips()?.total),
            self.output.display()
        );
        Ok(())
    }
}

#[derive(Debug, clap::Args)]
pub struct RestoreArguments {
    /// The backup file
    #[arg(long, value_name = "FILE")]
    input: PathBuf,
    /// The secret key file to create
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// The inbox file to create
    #[arg(long, value_name = "PATH")]
    store: PathBuf,
}

impl RestoreArguments {
    pub fn run(self) -> Result<()> {
        let inbox = restore_backup(&self.input, &self.key, &self.store, build_progress_reporter())
            .with_exit_status(ExitStatus::BadInput)?;
        eprintln!(
            "Restored the secret key to {} and {} to {}.",
            self.key.display(),
            describe_tip_count(inbox.count_tips()?.total),
            self.store.display()
        );
        Ok(())
    }
}

/// Returns a function that prints the fraction that is done, at most once per interval.
fn build_progress_reporter() -> impl FnMut(f64) {
    let mut last_time = Instant::now();
    move |fraction| {
        if last_time.elapsed() >= PROGRESS_INTERVAL {
            eprintln!("{:.0}% done", fraction * 100.0);
            last_time = Instant::now();
        }
    }
}
