//! `qmix relay`.

mod check;
mod echo;
mod files;
mod host;
mod init;
mod relocate;
mod set_bandwidth;
mod storage;

use std::path::PathBuf;

use qmix_client::directory::LoadError;
use qmix_protocol::directory::DirectoryError;

use crate::devnet::RelayFile;
use crate::exit::{ExitStatus, WithExitStatus};

const CONFIG_FILE: &str = "relay.toml";
const DESCRIPTOR_FILE: &str = "descriptor.toml";

#[derive(Debug, clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(Debug, clap::Subcommand)]
enum Command {
    /// Create a relay's identity key, configuration and public descriptor
    Init(init::Arguments),
    /// Test this machine's CPU, link, disk, limits, clock and ports against its cascade's needs
    Check(check::Arguments),
    /// Send back all data for 10 minutes, so that another machine can measure its link
    Echo(echo::Arguments),
    /// Change the bandwidth in a relay's configuration and descriptor
    SetBandwidth(set_bandwidth::Arguments),
    /// Change a relay's host or ports, and keep its identity and all other settings
    Move(relocate::Arguments),
    /// Run a relay until SIGINT or SIGTERM
    Run {
        /// The relay's configuration file
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
    },
}

impl Arguments {
    /// Must be called outside a Tokio runtime: a relay sizes its own from its configuration.
    pub fn run(self) -> anyhow::Result<()> {
        match self.command {
            Command::Init(arguments) => arguments.run().with_exit_status(ExitStatus::BadInput),
            Command::Check(arguments) => super::run_async(arguments.run()),
            Command::Echo(arguments) => super::run_async(arguments.run()),
            Command::SetBandwidth(arguments) => {
                arguments.run().with_exit_status(ExitStatus::BadInput)
            }
            Command::Move(arguments) => arguments.run().with_exit_status(ExitStatus::BadInput),
            Command::Run { config } => {
                let file = RelayFile::load(&config).with_exit_status(ExitStatus::BadInput)?;
                if let Some(archive) = &file.config.archive {
                    let runtime =
                        tokio::runtime::Builder::new_current_thread().enable_all().build()?;
                    let result =
                        runtime.block_on(archive.check_new_settings(&file.config.data_directory));
                    // A write to a network file system may never return.
                    runtime.shutdown_background();
                    result.with_exit_status(ExitStatus::BadInput)?;
                }
                match file.run_relay() {
                    Err(error) if is_wrong_network(&error) => {
                        let context = format!("check `network` in {}", config.display());
                        Err(error.context(context)).with_exit_status(ExitStatus::BadInput)
                    }
                    result => result,
                }
            }
        }
    }
}

fn is_wrong_network(error: &anyhow::Error) -> bool {
    matches!(
        error.downcast_ref(),
        Some(LoadError::Refused { cause: DirectoryError::WrongNetwork { .. }, .. })
    )
}
