//! `qmix newsroom keygen`, `add-key` and `public-key`.

use std::io::{self, IsTerminal};
use std::path::PathBuf;

use anyhow::Result;
use qmix_client::files::FileError;
use qmix_newsroom::{KeyRing, NewsroomKey};

use super::classify_error;
use super::passphrase::{Unlocker, prompt_new_passphrase};
use crate::console::write_output;
use crate::exit::{ExitStatus, WithExitStatus};
use crate::{errln, outln};

#[derive(Debug, clap::Args)]
pub struct KeyArguments {
    /// The mailbox's secret key file
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
}

impl KeyArguments {
    pub fn load_keys(&self, unlocker: &mut Unlocker) -> Result<KeyRing> {
        unlocker.unlock_file(|passphrase| KeyRing::load(&self.key, passphrase))
    }

    pub fn add_key(&self, unlocker: &mut Unlocker) -> Result<()> {
        let _lock = classify_error(KeyRing::lock_file(&self.key))?;
        let mut keys = self.load_keys(unlocker)?;
        keys.add_key(NewsroomKey::generate());
        keys.replace_file(&self.key)?;
        errln!(
            "Added a key to {}, which keeps the earlier ones. Back it up, and restart `serve`.\n\
             Ask the directory authority to replace the mailbox's key with this public key:",
            self.key.display()
        );
        outln!("{}", keys.get_newest_key().get_public());
        Ok(())
    }

    pub fn print_public_key(&self, unlocker: &mut Unlocker) -> Result<()> {
        write_output(&format!("{}\n", self.load_keys(unlocker)?.get_newest_key().get_public()))
    }
}

#[derive(Debug, clap::Args)]
pub struct KeygenArguments {
    /// The secret key file to create
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// Leave the key file unencrypted, instead of asking for a passphrase at a terminal
    #[arg(long, conflicts_with = "passphrase_file")]
    no_passphrase: bool,
}

impl KeygenArguments {
    pub fn run(self, unlocker: &mut Unlocker) -> Result<()> {
        if self.key.exists() {
            return Err(FileError::Exists { path: self.key })
                .with_exit_status(ExitStatus::BadInput);
        }
        let key = NewsroomKey::generate();
        let mut keys = KeyRing::from(&key);
        keys.passphrase = unlocker.passphrase.clone();
        if keys.passphrase.is_none() && !self.no_passphrase && io::stdin().is_terminal() {
            errln!(
                "A passphrase encrypts the key and the inbox. Use several random words; nobody can \
                 recover them.\nPress Enter for none. Whoever copies the files can then read every tip."
            );
            keys.passphrase = prompt_new_passphrase("--passphrase-file")
                .with_exit_status(ExitStatus::BadInput)?;
        }
        classify_error(keys.save(&self.key))?;
        let encryption = match keys.passphrase {
            Some(_) => "It is encrypted",
            None => "It is not encrypted; `qmix newsroom set-passphrase` changes that",
        };
        errln!(
            "Wrote the secret key to {}. {encryption}.\n\
             Back it up: no tip can be read without it.\n\
             Send this public key to the directory authority:",
            self.key.display()
        );
        outln!("{}", key.get_public());
        Ok(())
    }
}
