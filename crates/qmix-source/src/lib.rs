//! The commands and the page with which a source sends tips: `qmix source`.

// These macros panic on a full or closed stream.
#![deny(clippy::print_stdout, clippy::print_stderr)]

mod send;
pub mod serve;

use std::path::PathBuf;
use std::time::Duration;

use qmix_client::config::ClientConfig;
use qmix_client::directory::LoadError;
use qmix_client::files::get_parent_directory;
use qmix_client::source::{Outbox, Source};
use qmix_ui::exit::{ExitStatus, WithExitStatus};

#[derive(Debug, clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(Debug, clap::Subcommand)]
enum Command {
    /// Send one tip and wait for its receipt
    Send(send::SendArguments),
    /// Wait for the receipts of the tips in the outbox
    Resume(send::ResumeArguments),
    /// Serve a page on this machine for writing tips, and send cover while it runs
    Serve(serve::ServeArguments),
}

impl Arguments {
    pub async fn run(self) -> anyhow::Result<()> {
        match self.command {
            Command::Send(arguments) => arguments.run().await,
            Command::Resume(arguments) => arguments.run().await,
            Command::Serve(arguments) => arguments.run(drop).await,
        }
    }
}

#[derive(Debug, clap::Args)]
struct ClientArguments {
    /// The network's client.toml
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Directory for tips without a receipt [default: "outbox" next to the configuration]
    #[arg(long, value_name = "DIR")]
    outbox: Option<PathBuf>,
    /// Keep no sealed copy of a tip in the outbox; an interrupted tip may then have to be sent again
    #[arg(long)]
    no_stored_text: bool,
}

impl ClientArguments {
    /// `timeout` is given by a command that posts at once.
    async fn open_client(&self, timeout: Option<Duration>) -> anyhow::Result<(Source, Outbox)> {
        let config = ClientConfig::load(&self.config).with_exit_status(ExitStatus::BadInput)?;
        let default_path = get_parent_directory(&self.config).join("outbox");
        let outbox = Outbox::open(self.outbox.as_ref().unwrap_or(&default_path));
        let outbox = outbox.with_exit_status(ExitStatus::BadInput)?;
        let result = match timeout {
            Some(timeout) => Source::open_in_fixed_time(&config, timeout).await,
            None => Source::open(&config).await,
        };
        let source = match result {
            result @ Err(LoadError::Download { .. }) => {
                result.with_exit_status(ExitStatus::Refused)
            }
            result => result.with_exit_status(ExitStatus::BadInput),
        }?;
        Ok((source, if self.no_stored_text { outbox.without_text() } else { outbox }))
    }
}
