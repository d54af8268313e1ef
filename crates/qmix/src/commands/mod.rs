//! One module per command group. Each has an `Arguments` type with a `run` method.

pub mod authority;
pub mod bridge;
pub mod demo;
pub mod devnet;
pub mod mirror_replies;
pub mod newsroom;
pub mod relay;
pub mod status;

pub use qmix_source as source;
use qmix_ui::program::{run_async, run_on_runtime};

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
    /// Forward the connections of browsers to the relays
    Bridge(bridge::Arguments),
    /// Keep copying the reply files to a static web mirror
    MirrorReplies(mirror_replies::Arguments),
    /// Show the health of every group and member
    Status(status::Arguments),
    /// Run a development network on this machine
    Devnet(devnet::Arguments),
    /// Send tips through a local cascade while relays crash
    Demo(demo::Arguments),
}

impl Command {
    pub fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Source(arguments) => run_on_runtime(arguments.start_runtime()?, arguments.run()),
            Self::Newsroom(arguments) => run_async(arguments.run()),
            Self::Relay(arguments) => arguments.run(),
            Self::Authority(arguments) => run_async(arguments.run()),
            Self::Bridge(arguments) => run_async(arguments.run()),
            Self::MirrorReplies(arguments) => run_async(arguments.run()),
            Self::Status(arguments) => run_async(arguments.run()),
            Self::Devnet(arguments) => run_async(arguments.run()),
            Self::Demo(arguments) => run_async(arguments.run()),
        }
    }
}
