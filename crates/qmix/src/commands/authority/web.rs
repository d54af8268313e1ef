//! `qmix authority web-page` and `qmix authority web-module`.

use std::path::PathBuf;

use anyhow::Result;
use qmix_client::config::ClientConfig;
use qmix_client::files::write_public_file;
use sha2::{Digest, Sha256};

use crate::outln;
use crate::web_page::{BridgeUrl, MODULE_TYPES, WebAssets};

#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// The network's client.toml
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// The ws:// or wss:// URL of a `qmix bridge`; give several, so that one may fail
    #[arg(long, value_name = "URL", required = true, num_args = 1..)]
    bridge: Vec<BridgeUrl>,
    /// The file to create or replace
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
}

impl Arguments {
    pub async fn write_page(self) -> Result<()> {
        self.write_output(WebAssets::build_page).await
    }

    pub async fn write_module(self) -> Result<()> {
        self.write_output(WebAssets::build_module).await?;
        let is_mjs = self.output.extension().is_some_and(|extension| extension == "mjs");
        let types_path = self.output.with_extension(if is_mjs { "d.mts" } else { "d.ts" });
        write_public_file(&types_path, MODULE_TYPES.as_bytes())?;
        outln!("Wrote its types to {}.", types_path.display());
        Ok(())
    }

    async fn write_output(&self, build_content: fn(&WebAssets) -> String) -> Result<()> {
        let assets = WebAssets::load(&ClientConfig::load(&self.config)?, &self.bridge).await?;
        let content = build_content(&assets);
        write_public_file(&self.output, content.as_bytes())?;
        outln!(
            "Wrote {}: {} bytes, directory version {}, SHA-256 {}",
            self.output.display(),
            content.len(),
            assets.directory_version,
            hex::encode(Sha256::digest(&content))
        );
        Ok(())
    }
}
