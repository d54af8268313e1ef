//! `qmix authority keys`.

use anyhow::{Context, Result};
use qmix_crypto::Digest;
use qmix_protocol::directory::{Authorities, AuthorityKey, Directory};

use crate::authority::{Workspace, list_authority_sets};

#[derive(Debug, clap::Args)]
pub struct KeyArguments {
    /// An authority's public key; repeat it for each authority
    #[arg(long = "authority", value_name = "PUBLIC_KEY", required = true, value_parser = parse_key)]
    keys: Vec<AuthorityKey>,
    /// The number of signatures that a directory needs [default: a majority]
    #[arg(long, value_name = "COUNT")]
    threshold: Option<usize>,
}

#[derive(Debug, clap::Subcommand)]
pub enum KeysCommand {
    /// Replace the set of keys; the thresholds of both the old and the new set must sign
    Replace(KeyArguments),
}

fn parse_key(text: &str) -> Result<AuthorityKey> {
    let key = hex::FromHex::from_hex(text.trim());
    key.map(AuthorityKey)
        .context("expected the 64 hexadecimal digits that `qmix authority keygen` prints")
}

impl KeyArguments {
    pub fn into_authorities(self, network: Digest) -> Authorities {
        let threshold = self.threshold.unwrap_or(self.keys.len() / 2 + 1);
        Authorities { network, keys: self.keys, threshold }
    }
}

impl KeysCommand {
    pub fn apply(self, workspace: &Workspace, draft: &mut Directory) -> Result<()> {
        let Self::Replace(arguments) = self;
        let published = workspace.published.as_ref();
        let published =
            published.context("no directory is published yet; edit client.toml instead")?;
        let successor = arguments.into_authorities(draft.network);
        successor.validate()?;
        draft.authority_sets = list_authority_sets(published, &workspace.config.authorities);
        draft.authority_sets.push(successor.to_set());
        Ok(())
    }
}
