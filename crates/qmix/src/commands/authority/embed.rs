//! `qmix authority embed-config`.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;

use anyhow::{Context, Result};
use qmix_client::config::ClientConfig;
use qmix_client::embedded::embed_config;
use qmix_client::files::{read_bytes, write_secret_file};

use crate::outln;

const MAX_PROGRAM_BYTES: usize = 512 << 20;

#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// The network's client.toml, best the one that `qmix authority client-config` prints
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// The file to create
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    /// The qmix-source executable, for any operating system
    program: PathBuf,
}

impl Arguments {
    pub fn run(self) -> Result<()> {
        let config = ClientConfig::load(&self.config)?;
        let mut executable = read_bytes(&self.program, MAX_PROGRAM_BYTES)?;
        embed_config(&mut executable, &config).with_context(|| {
            format!("cannot embed {} in {}", self.config.display(), self.program.display())
        })?;
        write_secret_file(&self.output, &executable)?;
        fs::set_permissions(&self.output, Permissions::from_mode(0o755))?;
        outln!(
            "Wrote {}. Code-sign a file for macOS or Windows before you publish it.",
            self.output.display()
        );
        Ok(())
    }
}
