//! The commands that use an inbox without the network.

use std::io;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use qmix_client::files::{create_secret_file, persist_new_file};
use qmix_client::newsroom::{Inbox, TipFilter, restore_encrypted_backup, write_backup};

use super::format::{TipFormat, describe_tip_count, write_tips};
use super::keys::KeyArguments;
use super::passphrase::Unlocker;
use crate::console::check_output;
use crate::errln;
use crate::exit::{ExitStatus, WithExitStatus};

const PROGRESS_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Debug, clap::Args)]
pub struct StoreArguments {
    /// The inbox file
    #[arg(long, value_name = "PATH")]
    store: PathBuf,
}

impl StoreArguments {
    pub fn open_inbox(&self, unlocker: &mut Unlocker) -> Result<Inbox> {
        unlocker.unlock_file(|passphrase| Inbox::unlock(&self.store, passphrase))
    }

    pub fn dismiss_notices(self, unlocker: &mut Unlocker) -> Result<()> {
        let inbox = self.open_inbox(unlocker)?;
        for (notice_id, notice) in inbox.list_notices()? {
            inbox.dismiss_notices(notice_id)?;
            errln!("Dismissed: {notice}");
        }
        Ok(())
    }
}

#[derive(Debug, clap::Args)]
pub struct ListArguments {
    #[command(flatten)]
    store: StoreArguments,
    /// Print one JSON object per tip
    #[arg(long)]
    json: bool,
}

impl ListArguments {
    pub fn run(self, unlocker: &mut Unlocker) -> Result<()> {
        let inbox = self.store.open_inbox(unlocker)?;
        let format = if self.json { TipFormat::Json } else { TipFormat::Text };
        let sequences = inbox.find_tips(&TipFilter::default())?;
        match write_tips(&inbox, sequences, format, io::stdout().lock(), || ()) {
            Ok(damage) => damage.map_or(Ok(()), |damage| Err(damage.into())),
            Err(error) => check_output(Err(error.downcast()?)),
        }
    }
}

#[derive(Debug, clap::Args)]
pub struct ExportArguments {
    #[command(flatten)]
    store: StoreArguments,
    /// Export only the tips that match, as in the page's search
    #[arg(long, value_name = "TEXT")]
    search: Option<String>,
    #[arg(long, value_enum, default_value = "csv")]
    format: TipFormat,
    /// The file to create
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
}

impl ExportArguments {
    pub fn run(self, unlocker: &mut Unlocker) -> Result<()> {
        let inbox = self.store.open_inbox(unlocker)?;
        let file = create_secret_file(&self.output).with_exit_status(ExitStatus::BadInput)?;
        let filter = TipFilter { text: self.search.unwrap_or_default(), is_unread_only: false };
        let sequences = inbox.find_tips(&filter)?;
        let total_count = sequences.len();
        let (mut report_progress, mut tip_count) = (build_progress_reporter(), 0);
        let report_tip = || {
            tip_count += 1;
            report_progress(tip_count as f64 / total_count as f64);
        };
        let damage = write_tips(&inbox, sequences, self.format, file.as_file(), report_tip)
            .with_context(|| format!("cannot export to {}", self.output.display()))?;
        persist_new_file(file, &self.output)?;
        errln!("Wrote {} to {}.", describe_tip_count(tip_count), self.output.display());
        damage.map_or(Ok(()), Err).context("the export is incomplete")
    }
}

#[derive(Debug, clap::Args)]
pub struct BackupArguments {
    #[command(flatten)]
    key: KeyArguments,
    #[command(flatten)]
    store: StoreArguments,
    /// The backup file to create
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
}

impl BackupArguments {
    pub fn run(self, unlocker: &mut Unlocker) -> Result<()> {
        let keys = self.key.load_keys(unlocker)?;
        let inbox = unlocker.open_inbox_of(&keys, &self.store.store)?;
        write_backup(keys, &inbox, &self.output, build_progress_reporter())
            .with_exit_status(ExitStatus::BadInput)?;
        errln!(
            "Wrote the secret key and {} to {}. The file is {}.",
            describe_tip_count(inbox.count_tips()?.total),
            self.output.display(),
            if inbox.has_passphrase() { "encrypted" } else { "not encrypted" }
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
    pub fn run(self, unlocker: &mut Unlocker) -> Result<()> {
        let inbox = unlocker.unlock_file(|passphrase| {
            let Self { input, key, store } = &self;
            restore_encrypted_backup(input, key, store, passphrase, build_progress_reporter())
        })?;
        errln!(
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
            errln!("{:.0}% done", fraction * 100.0);
            last_time = Instant::now();
        }
    }
}
