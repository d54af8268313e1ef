//! What the commands that follow a mailbox share.

use std::path::PathBuf;

use anyhow::Result;
use qmix_client::config::ClientConfig;
use qmix_newsroom::{ExitNetwork, Inbox, KeyProblem, KeyRing};

use super::classify_error;
use super::keys::KeyArguments;
use super::passphrase::Unlocker;
use crate::errln;
use crate::exit::{ExitStatus, WithExitStatus};

#[derive(Debug, clap::Args)]
pub struct MailboxArguments {
    /// The network's client configuration
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    #[command(flatten)]
    key: KeyArguments,
    /// The inbox file, which is created if it does not exist
    #[arg(long, value_name = "PATH")]
    pub store: PathBuf,
}

pub struct OpenMailbox {
    pub name: String,
    pub network: ExitNetwork,
    pub keys: KeyRing,
    pub inbox: Inbox,
    pub config: ClientConfig,
}

impl MailboxArguments {
    pub async fn open_mailbox(&self, unlocker: &mut Unlocker) -> Result<OpenMailbox> {
        let config = ClientConfig::load(&self.config).with_exit_status(ExitStatus::BadInput)?;
        let keys = self.key.load_keys(unlocker)?;
        let network = ExitNetwork::open(&config).await?;
        let directory = network.get_directory();
        let mailboxes = keys.list_mailboxes(&directory).with_exit_status(ExitStatus::BadInput)?;
        let name = mailboxes[0].0.name.clone();
        if !self.store.metadata().is_ok_and(|metadata| metadata.len() > 0) {
            classify_error(Inbox::open(&self.store))?;
            errln!("Created the inbox {}.", self.store.display());
        }
        let bind_keys = |inbox: &Inbox| inbox.bind_keys(&directory, &keys);
        let inbox = unlocker.open_inbox_of(&keys, &self.store, bind_keys)?;
        Ok(OpenMailbox { name, network, keys, inbox, config })
    }
}

impl OpenMailbox {
    pub fn list_key_problems(&self) -> Vec<KeyProblem> {
        self.keys.list_problems(&self.network.get_directory())
    }
}
