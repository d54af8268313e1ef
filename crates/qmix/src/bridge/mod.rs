//! An untrusted, stateless forwarder between browsers and relays. See `docs/bridges.md`.
//!
//! It never logs or stores a client's address, nor which relay a client asked for.

mod forwarder;
#[cfg(test)]
mod tests;

use std::net::SocketAddr;
use std::sync::Arc;

use anyhow::{Context, Result};
use qmix_client::config::ClientConfig;
use qmix_client::directory::DirectoryLoader;
use qmix_relay::bind_listener;
use qmix_relay::process::raise_file_limit;
use tokio::net::TcpListener;
use tokio::sync::watch;

pub use forwarder::{Forwarder, Limits, Routes};

/// A bridge that has a directory and a listening socket.
pub struct BoundBridge {
    pub url: String,
    config: ClientConfig,
    loader: DirectoryLoader,
    listener: TcpListener,
    limits: Limits,
}

impl BoundBridge {
    pub async fn bind(config: ClientConfig, address: SocketAddr) -> Result<Self> {
        let limits = Limits::new(raise_file_limit()?);
        let listener =
            bind_listener(address).with_context(|| format!("cannot listen on {address}"))?;
        // Without a cache, the bridge needs no writable path.
        let loader = DirectoryLoader::new(ClientConfig { cache: None, ..config.clone() });
        loader.load_and_log_warning().await?;
        let url = format!("ws://{}", SocketAddr::new(address.ip(), listener.local_addr()?.port()));
        Ok(Self { url, config, loader, listener, limits })
    }

    /// Forwards connections and follows the directory. Never returns.
    pub async fn serve_browsers(self) {
        let Self { config, loader, listener, limits, .. } = self;
        let (sender, routes) = watch::channel(build_routes(&loader));
        let follow_directory = async {
            loop {
                tokio::time::sleep(config.get_poll_interval()).await;
                // This cannot fail once the loader has a directory.
                drop(loader.load_and_log_warning().await);
                sender.send_replace(build_routes(&loader));
            }
        };
        let forwarder = Forwarder { routes, proxy: config.proxy.clone(), limits };
        tokio::join!(follow_directory, Arc::new(forwarder).serve_clients(listener));
    }
}

fn build_routes(loader: &DirectoryLoader) -> Routes {
    let file = loader.watch_file().borrow().clone().expect("`bind` has loaded a directory");
    let members = file.directory.cascades.iter().flat_map(|cascade| cascade.iter_members());
    let relay_addresses = members.map(|member| member.public_address.clone()).collect();
    Routes { relay_addresses, directory_files: file.get_mirror_files().clone() }
}
