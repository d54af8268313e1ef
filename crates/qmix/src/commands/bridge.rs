//! `qmix bridge`.

use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::Result;
use qmix_client::config::ClientConfig;
use qmix_client::shutdown::wait_for_shutdown;

use crate::bridge::BoundBridge;
use crate::exit::{ExitStatus, WithExitStatus};
use crate::outln;

#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// The network's client.toml
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// The IP address and port for a reverse proxy or an onion service, such as 127.0.0.1:8090
    #[arg(long, value_name = "ADDRESS")]
    listen: SocketAddr,
}

impl Arguments {
    pub async fn run(self) -> Result<()> {
        let config = ClientConfig::load(&self.config).with_exit_status(ExitStatus::BadInput)?;
        let shutdown = wait_for_shutdown();
        let serve = async {
            let bridge = BoundBridge::bind(config, self.listen).await?;
            outln!("ready {}", bridge.url);
            bridge.serve_browsers().await;
            Ok(())
        };
        tokio::select! {
            result = serve => result,
            () = shutdown => Ok(()),
        }
    }
}
