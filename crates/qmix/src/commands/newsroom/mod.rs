//! `qmix newsroom`.

mod deletion_api;
mod fetch;
mod files;
mod format;
mod keys;
mod mailbox;
mod number;
mod output;
mod passphrase;
mod replies;
mod selections;
mod serve;
mod signals;
mod thread_api;
mod tip_api;

use std::path::PathBuf;

use anyhow::Result;
use qmix_newsroom::NewsroomError;

use crate::exit::{ExitStatus, WithExitStatus};
use keys::KeyArguments;

#[derive(Debug, clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
    /// Read the passphrase from this file instead of the terminal
    #[arg(long, value_name = "FILE", global = true)]
    passphrase_file: Option<PathBuf>,
}

#[derive(Debug, clap::Subcommand)]
enum Command {
    /// Create a mailbox key and print its public key, which the directory authority needs
    Keygen(keys::KeygenArguments),
    /// Add a new key to the key file and print its public key, to replace a leaked key
    AddKey(KeyArguments),
    /// Print the public key of the newest key in the key file
    PublicKey(KeyArguments),
    /// Encrypt the key file, the inbox and later backups, or change their passphrase
    SetPassphrase(passphrase::Arguments),
    /// Download, store and print new tips
    Fetch(fetch::Arguments),
    /// Print every stored tip
    List(files::ListArguments),
    /// Receive tips continuously and show them in a page on this computer
    Serve(serve::Arguments),
    /// Queue a reply to a tip, which `serve` or the next `fetch` posts
    Reply(replies::ReplyArguments),
    /// Erase a reply from the inbox, which withdraws it only if it has not been posted
    DeleteReply(replies::DeleteReplyArguments),
    /// Print the tips of one source, and the replies to them with their states
    Thread(replies::ThreadArguments),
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
        let unlocker = &mut passphrase::Unlocker::new(self.passphrase_file.as_deref())?;
        if matches!(
            self.command,
            Command::Keygen(_)
                | Command::AddKey(_)
                | Command::SetPassphrase(_)
                | Command::Export(_)
                | Command::Backup(_)
                | Command::Restore(_)
        ) {
            signals::remove_temporary_files_on_signal();
        }
        match self.command {
            Command::SetPassphrase(arguments) => arguments.run(unlocker),
            Command::Keygen(arguments) => arguments.run(unlocker),
            Command::AddKey(arguments) => arguments.add_key(unlocker),
            Command::PublicKey(arguments) => arguments.print_public_key(unlocker),
            Command::Fetch(arguments) => arguments.run(unlocker).await,
            Command::Serve(arguments) => arguments.run(unlocker).await,
            Command::Reply(arguments) => arguments.run(unlocker),
            Command::DeleteReply(arguments) => arguments.run(unlocker),
            Command::Thread(arguments) => arguments.run(unlocker),
            Command::Export(arguments) => arguments.run(unlocker),
            Command::Backup(arguments) => arguments.run(unlocker),
            Command::Restore(arguments) => arguments.run(unlocker),
            Command::List(arguments) => arguments.run(unlocker),
            Command::Dismiss(arguments) => arguments.dismiss_notices(unlocker),
        }
    }
}

/// Gives the error of `result` the exit status for bad input, unless a later run can succeed.
fn classify_error<T>(result: Result<T, impl Into<NewsroomError>>) -> Result<T> {
    match result.map_err(Into::into) {
        Err(error) if error.is_transient() => Err(error.into()),
        result => result.with_exit_status(ExitStatus::BadInput),
    }
}
