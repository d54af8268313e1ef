//! `qmix newsroom keygen`, `add-key` and `public-key`.

use std::path::PathBuf;

use anyhow::Result;
use qmix_client::newsroom::{KeyRing, NewsroomKey};

use super::passphrase::Unlocker;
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

    pub fn generate_key(&self, unlocker: &mut Unlocker) -> Result<()> {
        let key = NewsroomKey::generate();
        let mut keys = KeyRing::from(&key);
        keys.passphrase = unlocker.passphrase.clone();
        keys.save(&self.key).with_exit_status(ExitStatus::BadInput)?;
        errln!(
            "Wrote the secret key to {}. Back it up: no tip can be read without it.\n\
             Send this public key to the directory authority:",
            self.key.display()
        );
        outln!("{}", key.get_public());
        Ok(())
    }

    pub fn add_key(&self, unlocker: &mut Unlocker) -> Result<()> {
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
