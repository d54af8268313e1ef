//! The port and secret token of a page, which a file keeps across restarts.

use std::net::Ipv4Addr;
use std::path::Path;

use anyhow::Context;
use aws_lc_rs::hmac;
use qmix_client::files::{read_toml, replace_secret_file};
use serde::{Deserialize, Serialize};
use tokio::net::TcpListener;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct PageAddress {
    pub port: u16,
    #[serde(with = "hex")]
    token: [u8; 16],
}

impl PageAddress {
    /// Listens on `port`. If it is 0, prefers the port in the file at `path` to any other free
    /// one. A new port gets a new token, because open tabs send the old token to the old port.
    pub async fn bind(port: u16, path: &Path) -> anyhow::Result<(Self, TcpListener)> {
        let listen = |port| TcpListener::bind((Ipv4Addr::LOCALHOST, port));
        if let Ok(address) = read_toml::<Self>(path)
            && [0, address.port].contains(&port)
            && let Ok(listener) = listen(address.port).await
        {
            return Ok((address, listener));
        }
        let listener =
            listen(port).await.with_context(|| format!("cannot listen on 127.0.0.1:{port}"))?;
        let address = Self { port: listener.local_addr()?.port(), token: rand::random() };
        // A full disk must not keep the user from opening the page to delete tips.
        if let Err(error) = replace_secret_file(path, toml::to_string(&address)?.as_bytes()) {
            tracing::warn!("the page's address will change at the next start: {error}");
        }
        Ok((address, listener))
    }

    /// Returns `/TOKEN/`, with which every path starts.
    pub fn get_path_prefix(&self) -> String {
        format!("/{}/", hex::encode(self.token))
    }

    /// Returns the proof that this process has the token, which `request.js` verifies.
    pub fn sign_challenge(&self, challenge: &[u8]) -> Vec<u8> {
        let key = hmac::Key::new(hmac::HMAC_SHA256, self.get_path_prefix().as_bytes());
        hmac::sign(&key, challenge).as_ref().to_vec()
    }

    pub fn get_url(&self) -> String {
        format!("http://127.0.0.1:{}{}", self.port, self.get_path_prefix())
    }
}
