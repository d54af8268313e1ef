//! The commands and the page with which a source sends tips: `qmix source`.

// These macros panic on a full or closed stream.
#![deny(clippy::print_stdout, clippy::print_stderr)]

mod backend;
mod replies;
mod send;
pub mod serve;
mod threads;

use std::path::PathBuf;
use std::time::Duration;

use qmix_client::config::{ClientConfig, DirectoryLocation};
use qmix_client::files::get_parent_directory;
use qmix_client::source::{Outbox, Source};
use qmix_ui::errln;
use qmix_ui::exit::{ExitStatus, WithExitStatus};
use tokio::runtime::Runtime;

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
    /// Print the replies for one passphrase, without showing anyone which they are
    Replies(replies::RepliesArguments),
    /// Serve a page on this machine for tips and replies, and send cover while it runs
    Serve(serve::ServeArguments),
}

impl Arguments {
    /// Returns the runtime for [`Self::run`]. A command that posts at once also starts its other threads.
    pub fn start_runtime(&self) -> anyhow::Result<Runtime> {
        match self.command {
            Command::Send(_) | Command::Resume(_) => threads::start_threads(),
            Command::Replies(_) | Command::Serve(_) => Ok(Runtime::new()?),
        }
    }

    pub async fn run(self) -> anyhow::Result<()> {
        match self.command {
            Command::Send(arguments) => arguments.run().await,
            Command::Resume(arguments) => arguments.run().await,
            Command::Replies(arguments) => arguments.run().await,
            Command::Serve(arguments) => arguments.run().await,
        }
    }
}

#[derive(Debug, clap::Args)]
struct ConfigArgument {
    /// The network's client.toml
    #[arg(id = "config", long, value_name = "FILE")]
    path: PathBuf,
}

impl ConfigArgument {
    fn load_config(&self) -> anyhow::Result<ClientConfig> {
        ClientConfig::load(&self.path).with_exit_status(ExitStatus::BadInput)
    }
}

#[derive(Debug, clap::Args)]
struct ClientArguments {
    #[command(flatten)]
    config: ConfigArgument,
    /// Directory for tips without a receipt [default: "outbox" next to the configuration]
    #[arg(long, value_name = "DIR")]
    outbox: Option<PathBuf>,
    /// Keep no sealed copy of a tip in the outbox; an interrupted tip may then have to be sent again
    #[arg(long)]
    no_stored_text: bool,
    /// Send the tips that release 0.1 or 0.2 stored without a proxy, although they may be written for one
    #[arg(long)]
    allow_direct: bool,
}

impl ClientArguments {
    /// Binds the waiting tips to a configured proxy, before any request can fail.
    fn open_config_and_outbox(&self) -> anyhow::Result<(ClientConfig, Outbox)> {
        let config = self.config.load_config()?;
        let default_path = get_parent_directory(&self.config.path).join("outbox");
        let outbox = Outbox::open(self.outbox.as_ref().unwrap_or(&default_path));
        let mut outbox = outbox.with_exit_status(ExitStatus::BadInput)?;
        // The run continues, since it may send those tips through the proxy.
        if config.proxy.is_some()
            && let Err(error) = outbox.require_proxy(config.authorities.network)
        {
            errln!("warning: a later run could send a waiting tip without a proxy: {error}");
        }
        if self.allow_direct {
            outbox = outbox.allow_direct_route();
        }
        Ok((config, if self.no_stored_text { outbox.without_text() } else { outbox }))
    }
}

/// `timeout` is given by a command that posts at once.
async fn open_source(config: &ClientConfig, timeout: Option<Duration>) -> anyhow::Result<Source> {
    let result = match timeout {
        Some(timeout) => Source::open_in_fixed_time(config, timeout).await,
        None => Source::open(config).await,
    };
    // A mirror's invalid file, as during an upload, is no mistake of the user.
    let is_url = matches!(config.directory, DirectoryLocation::Url(_));
    result.with_exit_status(if is_url { ExitStatus::Refused } else { ExitStatus::BadInput })
}
