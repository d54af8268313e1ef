//! One module per command group. Each has an `Arguments` type with an async `run` method.

pub mod authority;
pub mod demo;
pub mod devnet;
pub mod newsroom;
pub mod relay;
pub mod source;
pub mod status;

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Send tips
    Source(source::Arguments),
    /// Receive and read tips
    Newsroom(newsroom::Arguments),
    /// Set up and run a relay
    Relay(relay::Arguments),
    /// Build and sign the directory
    Authority(authority::Arguments),
    /// Show the health of every group and member
    Status(status::Arguments),
    /// Run a development network on this machine
    Devnet(devnet::Arguments),
    /// Send tips through a local cascade while relays crash
    Demo(demo::Arguments),
}

impl Command {
    pub async fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Source(arguments) => arguments.run().await,
            Self::Newsroom(arguments) => arguments.run().await,
            Self::Relay(arguments) => arguments.run().await,
            Self::Authority(arguments) => arguments.run().await,
            Self::Status(arguments) => arguments.run().await,
            Self::Devnet(arguments) => arguments.run().await,
            Self::Demo(arguments) => arguments.run().await,
        }
    }
}
