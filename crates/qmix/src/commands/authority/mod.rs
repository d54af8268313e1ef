//! `qmix authority`.

mod bridge;
mod edit;
mod embed;
mod keys;
mod mailbox;
mod web;

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use qmix_client::config::{ClientConfig, DirectoryLocation};
use qmix_crypto::{Digest, IdentitySecret};
use qmix_protocol::directory::{AuthorityKey, SignedDirectory};
use qmix_relay::identity_file::{read_identity_file, write_identity_file};

use crate::authority::{
    Workspace, describe_directory, import_public_versions, list_changes, read_signed_directory,
};
use crate::console::write_output;
use crate::exit::{ExitStatus, WithExitStatus};
use crate::{errln, outln};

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
    /// Print the public key of a signing key
    PublicKey {
        /// The secret key file
        #[arg(long, value_name = "FILE")]
        key: PathBuf,
    },
    /// Start a new network and write its client.toml
    Init {
        /// The URL at which the directory will be published, or a path relative to client.toml;
        /// repeat it for each mirror
        #[arg(long = "url", value_name = "URL", required = true)]
        urls: Vec<DirectoryLocation>,
        #[command(flatten)]
        keys: keys::KeyArguments,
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
        /// Do not ask mirrors and relays for newer versions; overwriting one can lose tips
        #[arg(long)]
        force: bool,
    },
    /// Print a client.toml that also lists the entry relays as mirrors
    ClientConfig {
        /// List no web server
        #[arg(long)]
        relays_only: bool,
    },
    /// Create the program that sources download, from qmix-source and a client.toml
    EmbedConfig(embed::Arguments),
    /// Write the source's page for browsers, as one HTML file
    WebPage(web::Arguments),
    /// Write the JavaScript module with which a news site embeds a source, and its types
    WebModule(web::Arguments),
    /// Delete the draft
    Discard,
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
                errln!(
                    "Wrote {}. Keep it offline and back it up. The public key is:",
                    key.display()
                );
                outln!("{}", AuthorityKey::from(&secret));
            }
            Self::PublicKey { key } => {
                write_output(&format!("{}\n", AuthorityKey::from(&read_identity_file(&key)?)))?
            }
            Self::ClientConfig { relays_only } => {
                write_output(
                    &Workspace::open(path)?.build_client_config(!relays_only)?.to_toml()?,
                )?;
            }
            Self::Init { mut urls, keys } => {
                let authorities = keys.into_authorities(Digest(rand::random()));
                let config = ClientConfig::new(urls.remove(0), authorities);
                let config_path =
                    Workspace::create(path, &ClientConfig { mirrors: urls, ..config })?;
                outln!(
                    "Wrote {}. Give it to relay operators, newsrooms and sources.",
                    config_path.display()
                );
            }
            Self::Edit(command) => {
                let mut workspace = Workspace::open(path)?;
                let advice = command.run(&mut workspace).await?;
                outln!("{}", [describe_workspace(&workspace)?, advice].concat().join("\n"));
            }
            Self::Show { file } => {
                let workspace = Workspace::open(path)?;
                let lines = match file {
                    Some(file) => describe_file(&workspace, &file)?,
                    None => describe_workspace(&workspace)?,
                };
                write_output(&(lines.join("\n") + "\n"))?;
            }
            Self::Sign { key } => {
                let workspace = Workspace::open(path)?;
                workspace.sign_draft(&read_identity_file(&key)?)?;
                outln!("{}", describe_workspace(&workspace)?.join("\n"));
            }
            Self::Publish { output, force } => {
                let mut workspace = Workspace::open(path)?;
                if !force {
                    import_public_versions(&mut workspace, &output).await?;
                }
                let version = workspace.publish(&output)?;
                let (output, location) = (output.display(), &workspace.config.directory);
                outln!("Wrote version {version} to {output}. Clients fetch it from {location}.");
                if workspace.get_authority_set() != workspace.config.authorities.to_set() {
                    outln!(
                        "client.toml now has the new keys. Distribute it; the old one keeps working."
                    );
                }
            }
            Self::EmbedConfig(arguments) => arguments.run()?,
            Self::WebPage(arguments) => arguments.write_page().await?,
            Self::WebModule(arguments) => arguments.write_module().await?,
            Self::Discard => Workspace::open(path)?.discard_draft()?,
        }
        Ok(())
    }
}

fn describe_workspace(workspace: &Workspace) -> Result<Vec<String>> {
    let Some(draft) = workspace.read_draft()? else {
        let path = workspace
            .get_published_path()
            .context("there is no directory yet; run `qmix authority build`")?;
        return describe_file(workspace, &path);
    };
    let mut lines = list_changes(workspace.published.as_ref(), draft.get_unverified());
    lines.push(format!("Draft of {}", describe_signatures(workspace, &draft)));
    let index = workspace.published.as_ref().map_or(0, |published| published.count_successions());
    if index < draft.get_unverified().count_successions() {
        let (count, threshold) =
            (draft.count_endorsers(index), workspace.get_authority_set().threshold);
        lines.push(format!(
            "Change of keys: {count} of {threshold} required signatures of the old keys"
        ));
    }
    Ok(lines)
}

fn describe_file(workspace: &Workspace, path: &Path) -> Result<Vec<String>> {
    let signed = read_signed_directory(path)?;
    let mut lines = describe_directory(signed.get_unverified());
    lines.push(format!("Directory {}", describe_signatures(workspace, &signed)));
    let error = signed.verify(&workspace.config.authorities).err();
    lines.extend(error.map(|error| format!("Not valid for client.toml: {error}")));
    Ok(lines)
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
