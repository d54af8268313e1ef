//! `qmix newsroom`.

mod fetch;
mod files;
mod format;
mod keys;
mod mailbox;
mod serve;
mod tip_api;

use anyhow::Result;

use keys::KeyArguments;

#[derive(Debug, clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(Debug, clap::Subcommand)]
enum Command {
    /// Create a mailbox key and print its public key, which the directory authority needs
    Keygen(KeyArguments),
    /// Add a new key to the key file and print its public key, to replace a leaked key
    AddKey(KeyArguments),
    /// Print the public key of the newest key in the key file
    PublicKey(KeyArguments),
    /// Download, store and print new tips
    Fetch(fetch::Arguments),
    /// Print every stored tip
    List(files::ListArguments),
    /// Receive tips continuously and show them in a page on this computer
    Serve(serve::Arguments),
    /// Write stored tips to a file
    Export(files::ExportArguments),
    /// Write the secret key and the inbox to one file
    Backup(files::BackupArguments),
    /// Recreate the secret key and the inbox from a backup
    Restore(files::RestoreArguments),
    /// Print and remove the notices about missing tips and other inboxes
    Dismiss(files::StoreArguments),
}

impl Arguments {
    pub async fn run(self) -> Result<()> {
        match self.command {
            Command::Keygen(arguments) => arguments.generate_key(),
            Command::AddKey(arguments) => arguments.add_key(),
            Command::PublicKey(arguments) => arguments.print_public_key(),
            Command::Fetch(arguments) => arguments.run().await,
            Command::Serve(arguments) => arguments.run().await,
            Command::Export(arguments) => arguments.run(),
            Command::Backup(arguments) => arguments.run(),
            Command::Restore(arguments) => arguments.run(),
            Command::List(arguments) => arguments.run(),
            Command::Dismiss(arguments) => arguments.dismiss_notices(),
        }
    }
}
