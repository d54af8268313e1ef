//! `qmix authority`.

mod edit;

use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use qmix_client::config::{ClientConfig, DirectoryLocation};
use qmix_crypto::{Digest, IdentitySecret};
use qmix_protocol::directory::{Authorities, AuthorityKey, SignedDirectory};
use qmix_relay::identity_file::{read_identity_file, write_identity_file};

use crate::authority::{Workspace, describe_directory, list_changes, read_signed_directory};
use crate::exit::{ExitStatus, WithExitStatus};

#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// The authority's working directory
    #[arg(long, global = true, value_name = "DIR", default_value = ".")]
    dir: PathBuf,
    #[command(subcommand)]
    command: Command,
}

#[derive(Debug, clap::Subcommand)]
enum Command {
    /// Create a signing key and print its public key
    Keygen {
        /// The secret key file to create
        #[arg(long, value_name = "FILE")]
        key: PathBuf,
    },
    /// Start a new network and write its client.toml
    Init {
        /// The URL at which the directory will be published, or a path relative to client.toml
        #[arg(long, value_name = "URL")]
        url: DirectoryLocation,
        /// An authority's public key; repeat it for each authority
        #[arg(long = "authority", value_name = "PUBLIC_KEY", required = true, value_parser = parse_key)]
        keys: Vec<AuthorityKey>,
        /// The number of signatures that a directory needs [default: a majority]
        #[arg(long, value_name = "COUNT")]
        threshold: Option<usize>,
    },
    #[command(flatten)]
    Edit(edit::Command),
    /// Print the draft's changes, or the published directory if there is no draft
    Show {
        /// Print this directory file instead
        file: Option<PathBuf>,
    },
    /// Sign the draft; this needs no network
    Sign {
        /// The secret key file
        #[arg(long, value_name = "FILE")]
        key: PathBuf,
    },
    /// Write the signed directory to the file that the web server serves
    Publish {
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
    },
    /// Delete the draft
    Discard,
}

fn parse_key(text: &str) -> Result<AuthorityKey> {
    let key = hex::FromHex::from_hex(text.trim());
    key.map(AuthorityKey)
        .context("expected the 64 hexadecimal digits that `qmix authority keygen` prints")
}

impl Arguments {
    pub async fn run(self) -> Result<()> {
        self.command.run(&self.dir).await.with_exit_status(ExitStatus::BadInput)
    }
}

impl Command {
    async fn run(self, path: &Path) -> Result<()> {
        match self {
            Self::Keygen { key } => {
                let secret = IdentitySecret::generate(&mut rand::rng());
                write_identity_file(&key, &secret)?;
                eprintln!(
                    "Wrote {}. Keep it offline and back it up. The public key is:",
                    key.display()
                );
                println!("{}", AuthorityKey::from(&secret));
            }
            Self::Init { url, keys, threshold } => {
                let threshold = threshold.unwrap_or(keys.len() / 2 + 1);
                let authorities = Authorities { network: Digest(rand::random()), keys, threshold };
                let config_path = Workspace::create(path, &ClientConfig::new(url, authorities))?;
                println!(
                    "Wrote {}. Give it to relay operators, newsrooms and sources.",
                    config_path.display()
                );
            }
            Self::Edit(command) => {
                let workspace = Workspace::open(path)?;
                let advice = command.run(&workspace).await?;
                show_workspace(&workspace)?;
                print_lines(advice);
            }
            Self::Show { file: None } => show_workspace(&Workspace::open(path)?)?,
            Self::Show { file: Some(file) } => show_file(&Workspace::open(path)?, &file)?,
            Self::Sign { key } => {
                let workspace = Workspace::open(path)?;
                workspace.sign_draft(&read_identity_file(&key)?)?;
                show_workspace(&workspace)?;
            }
            Self::Publish { output } => {
                let mut workspace = Workspace::open(path)?;
                let version = workspace.publish(&output)?;
                let (output, location) = (output.display(), workspace.config.directory);
                println!("Wrote version {version} to {output}. Clients fetch it from {location}.");
            }
            Self::Discard => Workspace::open(path)?.discard_draft()?,
        }
        Ok(())
    }
}

fn show_workspace(workspace: &Workspace) -> Result<()> {
    let Some(draft) = workspace.read_draft()? else {
        let path = workspace
            .get_published_path()
            .context("there is no directory yet; run `qmix authority build`")?;
        return show_file(workspace, &path);
    };
    print_lines(list_changes(workspace.published.as_ref(), draft.get_unverified()));
    print_lines([format!("Draft of {}", describe_signatures(workspace, &draft))]);
    Ok(())
}

fn show_file(workspace: &Workspace, path: &Path) -> Result<()> {
    let signed = read_signed_directory(path)?;
    print_lines(describe_directory(signed.get_unverified()));
    print_lines([format!("Directory {}", describe_signatures(workspace, &signed))]);
    Ok(())
}

fn describe_signatures(workspace: &Workspace, signed: &SignedDirectory) -> String {
    let (authorities, version) = (&workspace.config.authorities, signed.get_unverified().version);
    let (signature_count, threshold) =
        (signed.count_signers(authorities), signed.get_signing_set(authorities).threshold);
    format!(
        "version {version}, digest {}: {signature_count} of {threshold} required signatures",
        signed.compute_digest()
    )
}

/// Stops early if the reader, such as `head`, closes standard output.
fn print_lines(lines: impl IntoIterator<Item = String>) {
    let mut output = std::io::stdout().lock();
    lines.into_iter().try_for_each(|line| writeln!(output, "{line}")).ok();
}
