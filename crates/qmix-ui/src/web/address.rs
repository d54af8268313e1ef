//! The addresses of a page.
//!
//! While qmix is stopped, another local user can listen on its port. A reload then gives that user
//! the token in the URL, and lets them install a service worker that sees later URLs of that origin.
//! So each run has new tokens, and prints a URL with a new origin: a new port, or for a fixed
//! port a new loopback address. It also listens on the addresses of earlier runs, where a tab that
//! stayed open gets a new token with a key that is in no URL.

use std::net::Ipv4Addr;
use std::path::Path;
use std::sync::Mutex;

use anyhow::Context;
use aws_lc_rs::aead::{AES_256_GCM, Aad, RandomizedNonceKey};
use qmix_client::files::{read_toml, replace_secret_file};
use qmix_crypto::Digest;
use serde::{Deserialize, Serialize};
use tokio::net::TcpListener;

/// The addresses that were printed or used most recently stay open.
const MAX_EARLIER_ADDRESSES: usize = 8;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct PageAddress {
    #[serde(default = "get_default_ip")]
    pub(super) ip: Ipv4Addr,
    pub port: u16,
    /// Valid only for the process that generated it.
    #[serde(with = "hex")]
    token: [u8; 16],
    /// Shared with the scripts of the tabs at this address. Each has its own, so the holder of one
    /// address cannot forward a challenge to another.
    #[serde(with = "hex")]
    pub(super) key: [u8; 32],
}

#[derive(Serialize, Deserialize)]
struct AddressFile {
    #[serde(flatten)]
    current: PageAddress,
    /// The network of the run that wrote the file. Earlier releases omit it.
    network: Option<Digest>,
    /// The most recently printed or used one comes first.
    earlier: Vec<PageAddress>,
}

pub(super) struct PageListener {
    pub address: PageAddress,
    pub socket: TcpListener,
}

/// Listens on `port`, or on a new port if it is 0, and on the free addresses that the file at `path`
/// lists, unless that is for another `network`. The first listener is the one to print.
pub(super) async fn bind_listeners(
    port: u16,
    path: &Path,
    network: Digest,
) -> anyhow::Result<Vec<PageListener>> {
    let stored_addresses = (read_toml::<AddressFile>(path).ok())
        .filter(|file| file.network.is_none_or(|stored| stored == network))
        .map_or_else(Vec::new, |file| [vec![file.current], file.earlier].concat());
    let (fixed_addresses, earlier_addresses): (Vec<_>, Vec<_>) = (stored_addresses.into_iter())
        .partition(|address| (address.ip, address.port) == (Ipv4Addr::LOCALHOST, port));
    // The earlier addresses are bound first, so that the new one is none of them.
    let mut listeners = Vec::new();
    for address in earlier_addresses.iter().take(MAX_EARLIER_ADDRESSES) {
        listeners.extend(bind_listener(address.ip, address.port, address.key).await);
    }
    let key = fixed_addresses.first().map_or_else(rand::random, |address| address.key);
    listeners.insert(0, bind_listener(Ipv4Addr::LOCALHOST, port, key).await?);
    // This fails on macOS, which has only 127.0.0.1.
    if port != 0
        && let Ok(mut listener) = bind_listener(draw_loopback_ip(), port, rand::random()).await
    {
        // The printed token is also valid at 127.0.0.1, where a tunnel ends.
        listener.address.token = listeners[0].address.token;
        listeners.insert(0, listener);
    }
    let earlier = listeners[1..].iter().map(|listener| listener.address).collect();
    write_address_file(
        path,
        &AddressFile { current: listeners[0].address, network: Some(network), earlier },
    );
    Ok(listeners)
}

/// Moves `address` to the front of the earlier ones in the file at `path`, so that it stays open
/// for as long as a tab uses it.
pub(super) fn record_address_use(path: &Path, address: &PageAddress) {
    static WRITE_LOCK: Mutex<()> = Mutex::new(());
    let _guard = WRITE_LOCK.lock();
    // Another process may have replaced the file.
    if let Ok(mut file) = read_toml::<AddressFile>(path)
        && let Some(index @ 1..) = file.earlier.iter().position(|item| item.key == address.key)
    {
        file.earlier[..=index].rotate_right(1);
        write_address_file(path, &file);
    }
}

fn write_address_file(path: &Path, file: &AddressFile) {
    let content = toml::to_string(file).expect("the addresses are valid TOML");
    // A full disk must not keep the user from opening the page to delete tips.
    if let Err(error) = replace_secret_file(path, content.as_bytes()) {
        tracing::warn!("open tabs may not continue after the next start: {error}");
    }
}

/// Omits the broadcast address, and 127.0.0.0/16, which has the addresses of system services.
fn draw_loopback_ip() -> Ipv4Addr {
    Ipv4Addr::new(127, rand::random_range(1..255), rand::random(), rand::random_range(1..255))
}

fn get_default_ip() -> Ipv4Addr {
    Ipv4Addr::LOCALHOST
}

async fn bind_listener(ip: Ipv4Addr, port: u16, key: [u8; 32]) -> anyhow::Result<PageListener> {
    let socket = TcpListener::bind((ip, port)).await;
    let socket = socket.with_context(|| format!("cannot listen on {ip}:{port}"))?;
    let address = PageAddress { ip, port: socket.local_addr()?.port(), token: rand::random(), key };
    Ok(PageListener { address, socket })
}

impl PageAddress {
    /// Returns `/TOKEN/`, with which every path starts.
    pub fn get_path_prefix(&self) -> String {
        format!("/{}/", hex::encode(self.token))
    }

    pub fn get_url(&self) -> String {
        format!("http://{}:{}{}", self.ip, self.port, self.get_path_prefix())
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
