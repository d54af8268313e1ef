//! The commands that use an inbox without the network.

use std::io;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use qmix_client::files::{create_secret_file, persist_new_file};
use qmix_newsroom::{
    Inbox, KeyRing, NewsroomError, Passphrase, TipFilter, restore_inbox, write_backup,
};

use super::classify_error;
use super::format::{TipFormat, describe_tip_count, write_tips};
use super::keys::KeyArguments;
use super::passphrase::{Unlocker, prompt_passphrase, read_passphrase};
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
        let format = if self.json { TipFormat::CompactJson } else { TipFormat::Text };
        let sequences = inbox.find_tips(&TipFilter::default())?;
        match write_tips(&inbox, sequences, format, io::stdout().lock(), || ()) {
            Ok(damage) => Ok(damage.map_or_else(|| inbox.verify_tip_count(0), Err)?),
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
        let file = classify_error(create_secret_file(&self.output))?;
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
        // Damage may have changed the searched word in a tip.
        let verify_others = || match filter.text.is_empty() {
            true => inbox.verify_tip_count(0),
            false => inbox.verify_tips(),
        };
        damage.map_or_else(verify_others, Err).context("the export is incomplete")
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
        let inbox =
            unlocker.open_inbox_of(&keys, &self.store.store, |inbox| inbox.verify_owner(&keys))?;
        // `write_backup` reports an unreadable list of keys.
        let has_bound_key = inbox.is_owned_by(&keys).unwrap_or(true);
        let problems =
            classify_error(write_backup(keys, &inbox, &self.output, build_progress_reporter()))?;
        // A damaged inbox may count tips that the backup lacks.
        let tips = match problems.is_empty() {
            true => describe_tip_count(inbox.count_tips()?.total),
            false => "the readable tips".into(),
        };
        errln!(
            "Wrote the secret key and {tips} to {}. The file is {}.",
            self.output.display(),
            if inbox.has_passphrase() { "encrypted" } else { "not encrypted" }
        );
        if !has_bound_key {
            errln!("note: the key file is new, so the backup lacks the key of the stored tips");
        }
        ensure!(problems.is_empty(), "the backup may lack tips: {}", problems.join("; "));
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
    /// Read the backup's passphrase from this file, if it differs from the key file's
    #[arg(long, value_name = "FILE")]
    backup_passphrase_file: Option<PathBuf>,
}

impl RestoreArguments {
    pub fn run(self, unlocker: &mut Unlocker) -> Result<()> {
        let Self { input, key, store, backup_passphrase_file } = &self;
        let existing_keys =
            key.exists().then(|| unlocker.unlock_file(|passphrase| KeyRing::load(key, passphrase)));
        let existing_keys = existing_keys.transpose()?;
        let restore = |passphrase: Option<&Passphrase>| {
            restore_inbox(
                input,
                key,
                existing_keys.as_ref(),
                store,
                passphrase,
                build_progress_reporter(),
            )
        };
        if let Some(path) = backup_passphrase_file {
            unlocker.passphrase =
                Some(read_passphrase(path).with_exit_status(ExitStatus::BadInput)?);
        }
        let has_key_passphrase = backup_passphrase_file.is_none()
            && existing_keys.as_ref().is_some_and(|keys| keys.passphrase.is_some());
        let inbox = unlocker.unlock_file(|passphrase| match restore(passphrase) {
            Err(NewsroomError::WrongPassphrase { .. }) if has_key_passphrase => Ok(None),
            result => result.map(Some),
        })?;
        let inbox = match inbox {
            Some(inbox) => inbox,
            None => {
                let passphrase =
                    prompt_passphrase("The backup's passphrase", "--backup-passphrase-file")
                        .with_context(|| {
                            format!("{} has another passphrase than the key file", input.display())
                        });
                classify_error(restore(Some(&passphrase.with_exit_status(ExitStatus::BadInput)?)))?
            }
        };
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
