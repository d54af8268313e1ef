//! The source's page and the embeddable module for one network, from the output of
//! `crates/qmix-web/build.js`. Equal inputs yield equal bytes.

use std::io::Write;
use std::str::FromStr;

use anyhow::{Result, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use flate2::Compression;
use flate2::write::GzEncoder;
use qmix_client::config::ClientConfig;
use qmix_client::directory::DirectoryLoader;
use serde_json::json;
use sha2::{Digest, Sha256};
use url::Url;

const CORE: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/core.wasm"));
const PAGE_HTML: &str = include_str!(concat!(env!("OUT_DIR"), "/page.html"));
const PAGE_SCRIPT: &str = include_str!(concat!(env!("OUT_DIR"), "/page.js"));
const MODULE_SCRIPT: &str = include_str!(concat!(env!("OUT_DIR"), "/module.js"));
pub const MODULE_TYPES: &str = include_str!("../../qmix-web/src/js/qmix.d.ts");

/// A URL that a browser and a content security policy accept.
#[derive(Clone, Debug)]
pub struct BridgeUrl(Url);

impl FromStr for BridgeUrl {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let url = Url::parse(text).ok().filter(|url| matches!(url.scheme(), "ws" | "wss"));
        let Some(url) = url else {
            anyhow::bail!("expected a URL that starts with ws:// or wss://")
        };
        let is_name_byte = |byte: u8| byte.is_ascii_alphanumeric() || b".-".contains(&byte);
        ensure!(
            url.host_str().is_some_and(|host| host.bytes().all(is_name_byte)),
            "the host must be a DNS name or an IPv4 address"
        );
        ensure!(
            !url.authority().contains('@') && url.query().is_none() && url.fragment().is_none(),
            "the URL must have no credentials, query or fragment"
        );
        Ok(Self(url))
    }
}

/// Fails with instructions if this program lacks the page.
pub fn check_build() -> Result<()> {
    ensure!(
        !CORE.is_empty(),
        "this qmix was built without the page for browsers. To include it, install clang, \
             llvm-ar and Node.js 20, run these commands in the source tree, and then build or install qmix again:\n  \
             rustup target add wasm32-unknown-unknown\n  npm ci && npm run build"
    );
    Ok(())
}

pub struct WebAssets {
    pub directory_version: u64,
    /// The declaration that a bundle expects before it.
    prelude: String,
    bridge_origins: Vec<String>,
}

impl WebAssets {
    /// Downloads the directory, which lets the page start without waiting for the network.
    pub async fn load(config: &ClientConfig, bridges: &[BridgeUrl]) -> Result<Self> {
        check_build()?;
        // A cached copy could hide that no mirror answers.
        let loader = DirectoryLoader::new(ClientConfig { cache: None, ..config.clone() });
        loader.load_and_log_warning().await?;
        let file = loader.watch_file().borrow().clone().expect("the load has succeeded");
        let urls = bridges.iter().map(|BridgeUrl(url)| url.as_str().trim_end_matches('/'));
        let assets = json!({
            "authorities": config.authorities,
            "bridge_urls": Vec::from_iter(urls),
            "core": compress_to_text(CORE)?,
            "directory": compress_to_text(&file.bytes)?,
        });
        let get_origin = |BridgeUrl(url): &BridgeUrl| url.origin().ascii_serialization();
        Ok(Self {
            directory_version: file.directory.version,
            prelude: format!("const QMIX_ASSETS = {assets};\n"),
            bridge_origins: bridges.iter().map(get_origin).collect(),
        })
    }

    pub fn build_page(&self) -> String {
        let script = format!("{}{PAGE_SCRIPT}", self.prelude);
        let policy = format!(
            "script-src 'sha256-{}' 'wasm-unsafe-eval'; connect-src {}",
            BASE64_STANDARD.encode(Sha256::digest(&script)),
            self.bridge_origins.join(" ")
        );
        PAGE_HTML.replacen("{{POLICY}}", &policy, 1).replacen("{{SCRIPT}}", &script, 1)
    }

    pub fn build_module(&self) -> String {
        format!("{}{MODULE_SCRIPT}", self.prelude)
    }
}

/// Returns the length and the bytes of the gzip encoding, as big-endian words with five digits in base 85
/// each. That makes the page 115 KB smaller than Base64. No digit can end a string or a script.
fn compress_to_text(bytes: &[u8]) -> Result<String> {
    let mut encoder = GzEncoder::new(Vec::new(), Compression::best());
    encoder.write_all(bytes)?;
    let compressed = encoder.finish()?;
    let content =
        [&u32::try_from(compressed.len())?.to_be_bytes()[..], &compressed, &[0; 3]].concat();
    let digits = Vec::from_iter(('('..='~').filter(|digit| !['<', '\\'].contains(digit)));
    let words = content.as_chunks().0.iter().map(|&word| u32::from_be_bytes(word));
    let encode_word =
        |word: u32| [4, 3, 2, 1, 0].map(|power| digits[(word / 85_u32.pow(power) % 85) as usize]);
    Ok(words.flat_map(encode_word).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bridge_url_cannot_change_the_policy_or_end_the_script() {
        let invalid_urls = [
            "https://a.example",
            "a.example",
            "ws://a;b",
            "ws://a\"b",
            "ws://*",
            "ws://[::1]",
            "ws://u@a",
            "ws://a/?b",
            "ws://a/#b",
        ];
        for text in invalid_urls {
            assert!(text.parse::<BridgeUrl>().is_err(), "{text}");
        }
        let BridgeUrl(url) = "wss://a.example/</script>".parse().unwrap();
        assert_eq!(url.as_str(), "wss://a.example/%3C/script%3E");
    }
}
