//! How commands get the passphrase, and `qmix newsroom set-passphrase`.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use qmix_client::files::read_text;
use qmix_newsroom::{Inbox, KeyRing, NewsroomError, Passphrase};

use super::classify_error;
use crate::errln;
use crate::exit::{ExitStatus, WithExitStatus};

const MIN_CHARACTER_COUNT: usize = 12;

/// Opens files with the passphrase from a file, or asks for it when a file first needs one.
pub struct Unlocker {
    pub passphrase: Option<Passphrase>,
}

impl Unlocker {
    pub fn new(passphrase_path: Option<&Path>) -> Result<Self> {
        let passphrase = passphrase_path.map(read_passphrase).transpose();
        Ok(Self { passphrase: passphrase.with_exit_status(ExitStatus::BadInput)? })
    }

    pub fn unlock_file<T>(
        &mut self,
        open: impl Fn(Option<&Passphrase>) -> Result<T, NewsroomError>,
    ) -> Result<T> {
        let mut result = open(self.passphrase.as_ref());
        if let Err(error @ NewsroomError::PassphraseRequired { .. }) = &result {
            let passphrase = prompt_passphrase("Passphrase", "--passphrase-file");
            let passphrase = passphrase.map_err(|cause| cause.context(error.to_string()));
            self.passphrase = Some(passphrase.with_exit_status(ExitStatus::BadInput)?);
            result = open(self.passphrase.as_ref());
        }
        classify_error(result)
    }

    /// Opens an existing inbox. If `verify_owner` accepts it and only `keys` have a passphrase, the
    /// inbox gets that too.
    pub fn open_inbox_of(
        &mut self,
        keys: &KeyRing,
        path: &Path,
        verify_owner: impl FnOnce(&Inbox) -> Result<(), NewsroomError>,
    ) -> Result<Inbox> {
        let inbox = self.unlock_file(|passphrase| Inbox::unlock(path, passphrase))?;
        classify_error(verify_owner(&inbox))?;
        match &keys.passphrase {
            Some(passphrase) if !inbox.has_passphrase() => {
                errln!("Encrypting {} with the key file's passphrase.", path.display());
                Ok(inbox.set_passphrase(passphrase)?)
            }
            _ => Ok(inbox),
        }
    }
}

#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// The mailbox's secret key file
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// The inbox file, if there is one yet
    #[arg(long, value_name = "PATH")]
    store: Option<PathBuf>,
    /// Read the new passphrase from this file instead of the terminal
    #[arg(long, value_name = "FILE")]
    new_passphrase_file: Option<PathBuf>,
}

impl Arguments {
    pub fn run(self, unlocker: &mut Unlocker) -> Result<()> {
        let new = self.read_new_passphrase().with_exit_status(ExitStatus::BadInput)?;
        let _lock = classify_error(KeyRing::lock_file(&self.key))?;
        // After an interrupted run, one of the files already has the new passphrase.
        let mut keys = unlocker.unlock_file(|old| {
            KeyRing::load(&self.key, Some(&new)).or_else(|_| KeyRing::load(&self.key, old))
        })?;
        let mut erasure_result = Ok(());
        if let Some(path) = &self.store {
            let inbox = unlocker.unlock_file(|old| {
                Inbox::unlock(path, Some(&new)).or_else(|_| Inbox::unlock(path, old))
            })?;
            classify_error(inbox.verify_owner(&keys))?;
            match inbox.set_passphrase(&new) {
                Err(error @ NewsroomError::PlaintextRemains { .. }) => erasure_result = Err(error),
                result => drop(result?),
            }
            errln!("Set the passphrase of {}.", path.display());
        }
        keys.passphrase = Some(new);
        keys.replace_file(&self.key)
            .context("the key file keeps its passphrase; repeat this command")?;
        errln!(
            "Set the passphrase of {}. Earlier backups and copies do not change.",
            self.key.display()
        );
        Ok(erasure_result?)
    }

    fn read_new_passphrase(&self) -> Result<Passphrase> {
        if let Some(path) = &self.new_passphrase_file {
            return read_passphrase(path);
        }
        prompt_new_passphrase("--new-passphrase-file")?.context("the new passphrase is empty")
    }
}

/// Asks for a passphrase twice. Returns `None` if the first answer is empty.
pub fn prompt_new_passphrase(option_name: &str) -> Result<Option<Passphrase>> {
    let text = qmix_ui::passphrase::prompt_passphrase("New passphrase", option_name, |_| true)?;
    if text.is_empty() {
        return Ok(None);
    }
    let passphrase = parse_passphrase(&text)?;
    let repetition = prompt_passphrase("New passphrase again", option_name)?;
    ensure!(passphrase == repetition, "the passphrases differ");
    Ok(Some(passphrase))
}

pub fn read_passphrase(path: &Path) -> Result<Passphrase> {
    parse_passphrase(&read_text(path)?)
}

pub fn prompt_passphrase(label: &str, option_name: &str) -> Result<Passphrase> {
    parse_passphrase(&qmix_ui::passphrase::prompt_passphrase(label, option_name, |_| true)?)
}

fn parse_passphrase(text: &str) -> Result<Passphrase> {
    ensure!(
        text.trim().chars().count() >= MIN_CHARACTER_COUNT,
        "a passphrase has at least {MIN_CHARACTER_COUNT} characters"
    );
    Ok(Passphrase::new(text.trim()))
}
