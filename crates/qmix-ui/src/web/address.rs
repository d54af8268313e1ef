//! The addresses of a page.
//!
//! While qmix is stopped, another local user can listen on its port. A reload then gives that user
//! the token in the URL, and lets them install a service worker that sees later URLs of that origin.
//! So each run has new tokens, and prints a URL with a new port. It also listens on the ports of
//! earlier runs, where a tab that stayed open gets a new token with a key that is in no URL.

use std::net::Ipv4Addr;
use std::path::Path;

use anyhow::Context;
use aws_lc_rs::aead::{AES_256_GCM, Aad, RandomizedNonceKey};
use qmix_client::files::{read_toml, replace_secret_file};
use serde::{Deserialize, Serialize};
use tokio::net::TcpListener;

/// Number of restarts across which an open tab keeps working.
const MAX_EARLIER_ADDRESSES: usize = 8;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct PageAddress {
    pub port: u16,
    /// Valid only for the process that generated it.
    #[serde(with = "hex")]
    token: [u8; 16],
    /// Shared with the scripts of the tabs on `port`. Each port has its own, so the holder of one
    /// port cannot forward a challenge to another.
    #[serde(with = "hex")]
    pub(super) key: [u8; 32],
}

#[derive(Serialize, Deserialize)]
struct AddressFile {
    #[serde(flatten)]
    current: PageAddress,
    /// Newest first.
    earlier: Vec<PageAddress>,
}

pub(super) struct PageListener {
    pub address: PageAddress,
    pub socket: TcpListener,
}

/// Listens on `port`, or on a new port if it is 0, and on the free ports that the file at `path`
/// lists. The first listener is that of `port`.
pub(super) async fn bind_listeners(port: u16, path: &Path) -> anyhow::Result<Vec<PageListener>> {
    let stored_addresses = read_toml::<AddressFile>(path)
        .map_or_else(|_| Vec::new(), |file| [vec![file.current], file.earlier].concat());
    // The earlier ports are bound first, so that the new port is none of them.
    let mut listeners = Vec::new();
    let earlier_addresses = stored_addresses.iter().filter(|address| address.port != port);
    for address in earlier_addresses.take(MAX_EARLIER_ADDRESSES) {
        listeners.extend(bind_listener(address.port, address.key).await);
    }
    let earlier = listeners.iter().map(|listener| listener.address).collect();
    let stored_address = stored_addresses.iter().find(|address| address.port == port);
    let key = stored_address.map_or_else(rand::random, |address| address.key);
    listeners.insert(0, bind_listener(port, key).await?);
    let content = toml::to_string(&AddressFile { current: listeners[0].address, earlier })?;
    // A full disk must not keep the user from opening the page to delete tips.
    if let Err(error) = replace_secret_file(path, content.as_bytes()) {
        tracing::warn!("open tabs will not continue after the next start: {error}");
    }
    Ok(listeners)
}

async fn bind_listener(port: u16, key: [u8; 32]) -> anyhow::Result<PageListener> {
    let socket = TcpListener::bind((Ipv4Addr::LOCALHOST, port)).await;
    let socket = socket.with_context(|| format!("cannot listen on 127.0.0.1:{port}"))?;
    let address = PageAddress { port: socket.local_addr()?.port(), token: rand::random(), key };
    Ok(PageListener { address, socket })
}

impl PageAddress {
    /// Returns `/TOKEN/`, with which every path starts.
    pub fn get_path_prefix(&self) -> String {
        format!("/{}/", hex::encode(self.token))
    }

    pub fn get_url(&self) -> String {
        format!("http://127.0.0.1:{}{}", self.port, self.get_path_prefix())
    }

    /// Returns a nonce and the encrypted path prefix, with `challenge` as associated data.
    /// `request.js` decrypts it, which proves that this process has the key.
    pub(super) fn answer_challenge(&self, challenge: &[u8]) -> Vec<u8> {
        let key = RandomizedNonceKey::new(&AES_256_GCM, &self.key).expect("the key has 32 bytes");
        let mut message = self.get_path_prefix().into_bytes();
        let nonce = key.seal_in_place_append_tag(Aad::from(challenge), &mut message);
        [&nonce.expect("the message is short").as_ref()[..], &message].concat()
    }
}
