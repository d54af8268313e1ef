//! `qmix relay echo`: the other end of the link measurement of `qmix relay check`.

use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Context, Result};
use tokio::io::BufReader;
use tokio::net::TcpListener;
use tokio::time::timeout;

use crate::outln;

/// The server exits after this time, because it accepts unauthenticated clients.
const LIFETIME: Duration = Duration::from_secs(600);
const BUFFER_BYTES: usize = 64 << 10;

#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// The local address, such as 0.0.0.0:7401
    #[arg(long, value_name = "IP:PORT")]
    listen: SocketAddr,
}

impl Arguments {
    pub async fn run(self) -> Result<()> {
        let listener = TcpListener::bind(self.listen).await;
        let listener = listener.with_context(|| format!("cannot listen on {}", self.listen))?;
        outln!("ready {}", listener.local_addr()?);
        timeout(LIFETIME, serve_connections(listener)).await.unwrap_or(Ok(()))
    }
}

async fn serve_connections(listener: TcpListener) -> Result<()> {
    loop {
        let (reader, mut writer) = listener.accept().await?.0.into_split();
        let mut reader = BufReader::with_capacity(BUFFER_BYTES, reader);
        tokio::spawn(async move { tokio::io::copy_buf(&mut reader, &mut writer).await });
    }
}
