//! `qmix newsroom`.

mod fetch;
mod files;
mod format;
mod serve;

use std::io::{self, Write};
use std::path::PathBuf;

use anyhow::Result;
use qmix_client::config::ClientConfig;
use qmix_client::newsroom::{
    ExitNetwork, Follower, Inbox, NewsroomError, NewsroomKey, find_mailbox,
};
use qmix_protocol::directory::MailboxState;

use crate::exit::{ExitStatus, WithExitStatus};
use format::{TipFormat, TipWriter};

#[derive(Debug, clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(Debug, clap::Subcommand)]
enum Command {
    /// Create a mailbox key and print its public key, which the directory authority needs
    Keygen {
        /// The secret key file to create
        #[arg(long, value_name = "FILE")]
        key: PathBuf,
    },
    /// Print the public key of an existing mailbox key
    PublicKey {
        /// The secret key file
        #[arg(long, value_name = "FILE")]
        key: PathBuf,
    },
    /// Download, store and print new tips
    Fetch(fetch::Arguments),
    /// Print every stored tip
    List {
        /// The inbox file
        #[arg(long, value_name = "PATH")]
        store: PathBuf,
        /// Print one JSON object per tip
        #[arg(long)]
        json: bool,
    },
    /// Receive tips continuously and show them in a page on this computer
    Serve(serve::Arguments),
    /// Write every stored tip to a file
    Export(files::ExportArguments),
    /// Write the secret key and the inbox to one file
    Backup(files::BackupArguments),
    /// Recreate the secret key and the inbox from a backup
    Restore(files::RestoreArguments),
}

impl Arguments {
    pub async fn run(self) -> Result<()> {
        match self.command {
            Command::Keygen { key: path } => {
                let key = NewsroomKey::generate();
                key.save(&path).with_exit_status(ExitStatus::BadInput)?;
                eprintln!(
                    "Wrote the secret key to {}. Back it up: no tip can be read without it.\n\
                     Send this public key to the directory authority:",
                    path.display()
                );
                println!("{}", key.get_public());
                Ok(())
            }
            Command::PublicKey { key } => {
                let key = NewsroomKey::load(&key).with_exit_status(ExitStatus::BadInput)?;
                println!("{}", key.get_public());
                Ok(())
            }
            Command::Fetch(arguments) => arguments.run().await,
            Command::Serve(arguments) => arguments.run().await,
            Command::Export(arguments) => arguments.run(),
            Command::Backup(arguments) => arguments.run(),
            Command::Restore(arguments) => arguments.run(),
            Command::List { store, json } => {
                let inbox = Inbox::open_existing(&store).with_exit_status(ExitStatus::BadInput)?;
                let format = if json { TipFormat::Json } else { TipFormat::Text };
                match write_tips(&inbox, format, io::stdout().lock(), || ()) {
                    Err(error) if is_broken_pipe(&error) => Ok(()),
                    result => result?.map_or(Ok(()), |damage| Err(damage.into())),
                }
            }
        }
    }
}

fn is_broken_pipe(error: &anyhow::Error) -> bool {
    error.downcast_ref::<io::Error>().is_some_and(|error| error.kind() == io::ErrorKind::BrokenPipe)
}

/// Writes every intact tip and calls `report_tip` for each. Returns the error that describes the
/// damaged tips, if any were omitted.
fn write_tips(
    inbox: &Inbox,
    format: TipFormat,
    output: impl Write,
    mut report_tip: impl FnMut(),
) -> Result<Option<NewsroomError>> {
    let mut writer = TipWriter::new(format, output)?;
    let result = inbox.visit_tips(|tip| {
        report_tip();
        anyhow::Ok(writer.write_tip(tip)?)
    });
    writer.flush()?;
    match result.err().map(anyhow::Error::downcast).transpose()? {
        damage @ (None | Some(NewsroomError::DamagedTip { .. })) => Ok(damage),
        Some(error) => Err(error.into()),
    }
}

/// The arguments of every command that follows a mailbox.
#[derive(Debug, clap::Args)]
struct MailboxArguments {
    /// The network's client configuration
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// The mailbox's secret key file
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// The inbox file, which is created if it does not exist
    #[arg(long, value_name = "PATH")]
    store: PathBuf,
}

struct OpenMailbox {
    name: String,
    network: ExitNetwork,
    key: NewsroomKey,
    inbox: Inbox,
}

impl OpenMailbox {
    fn start_follower(&self) -> Result<Follower, NewsroomError> {
        Follower::start(&self.network, self.key.clone(), self.inbox.clone())
    }
}

impl MailboxArguments {
    async fn open_mailbox(&self) -> Result<OpenMailbox> {
        let config = ClientConfig::load(&self.config).with_exit_status(ExitStatus::BadInput)?;
        let key = NewsroomKey::load(&self.key).with_exit_status(ExitStatus::BadInput)?;
        let network = ExitNetwork::open(&config).await?;
        let directory = network.get_directory();
        let mailbox = find_mailbox(&directory, &key).with_exit_status(ExitStatus::BadInput)?;
        if mailbox.state != MailboxState::Open {
            eprintln!("warning: mailbox {:?} is closed, so sources refuse it", mailbox.name);
        }
        let inbox = Inbox::open(&self.store).with_exit_status(ExitStatus::BadInput)?;
        Ok(OpenMailbox { name: mailbox.name.clone(), network, key, inbox })
    }
}
