//! `qmix authority mailbox`.

use std::num::NonZeroUsize;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use qmix_newsroom::NewsroomPublicKey;
use qmix_protocol::directory::{Directory, Mailbox, MailboxState};

use crate::authority::{self, DEFAULT_BUCKET_SIZE, Workspace, read_newsroom_list};

#[derive(Debug, clap::Args)]
pub struct BucketArguments {
    /// The minimum number of mailboxes in a new bucket
    #[arg(long, value_name = "COUNT", default_value_t = DEFAULT_BUCKET_SIZE)]
    bucket_size: NonZeroUsize,
}

#[derive(Debug, clap::Subcommand)]
pub enum MailboxCommand {
    /// Add one mailbox to an existing bucket
    Add {
        name: String,
        /// The key that `qmix newsroom keygen` printed
        public_key: String,
        /// Use the bucket of this mailbox, which is about as popular; required with several buckets
        #[arg(long, value_name = "NAME")]
        like: Option<String>,
    },
    /// Add the newsrooms of a CSV file that are not listed yet
    Import {
        file: PathBuf,
        #[command(flatten)]
        buckets: BucketArguments,
    },
    /// Give a mailbox a new key under its name, and close the old key
    Replace {
        name: String,
        /// The newsroom's new public key
        public_key: String,
    },
    /// Make sources refuse a mailbox; relays still keep its tips
    Close { name: String },
    /// Stop keeping batches for a closed mailbox, once it has fetched all its tips
    Retire {
        name: String,
        /// Retire only the keys that `mailbox replace` has replaced
        #[arg(long)]
        replaced: bool,
        /// Retire it even if it is open or has unfetched tips, which are then lost
        #[arg(long)]
        force: bool,
    },
}

impl MailboxCommand {
    /// Changes `draft` and returns advice on the next steps.
    pub async fn apply(
        self,
        workspace: &Workspace,
        draft: &mut Directory,
    ) -> Result<Option<String>> {
        match self {
            Self::Add { name, public_key, like } => {
                let (name, key) = (authority::normalize_name(&name), parse_key(&public_key)?);
                authority::add_mailbox(draft, name, key, like.as_deref())?;
            }
            Self::Import { file, buckets } => {
                authority::import_mailboxes(
                    draft,
                    &read_newsroom_list(&file)?,
                    buckets.bucket_size,
                )
                .with_context(|| file.display().to_string())?;
            }
            Self::Replace { name, public_key } => {
                if authority::replace_mailbox_key(draft, &name, &parse_key(&public_key)?)? {
                    return Ok(Some(format!(
                        "Confirm the key with the newsroom over a second channel before you sign. \
                         Relays keep the old key's tips until you run \
                         `qmix authority mailbox retire --replaced {name:?}`."
                    )));
                }
            }
            Self::Close { name } => authority::close_mailbox(draft, &name)?,
            Self::Retire { name, replaced, force } => {
                authority::retire_mailbox(draft, &name, replaced)?;
                if !force {
                    check_retirement(workspace, draft, &name).await?;
                }
            }
        }
        Ok(None)
    }
}

/// Not a clap parser, since clap would quote a secret key that was passed by mistake.
fn parse_key(text: &str) -> Result<NewsroomPublicKey> {
    text.parse().context("the public key is invalid")
}

/// Checks each published key of mailbox `name` that `draft` retires.
async fn check_retirement(workspace: &Workspace, draft: &Directory, name: &str) -> Result<()> {
    let Some(published) = &workspace.published else { return Ok(()) };
    let is_retired_by_draft = |known: &&Mailbox| {
        let mut retired = draft.mailboxes.iter().filter(|item| item.state == MailboxState::Retired);
        known.name == name
            && known.state != MailboxState::Retired
            && retired.any(|item| item.sealing_key == known.sealing_key)
    };
    for mailbox in published.mailboxes.iter().rev().filter(is_retired_by_draft) {
        ensure!(
            mailbox.state != MailboxState::Open,
            "mailbox {name:?} may still get tips; publish `mailbox close` first, or pass --replaced \
             for its old keys"
        );
        let version = workspace.find_closed_version(mailbox)?.unwrap_or(published.version);
        let check = authority::check_mailbox_is_fetched(
            published,
            mailbox,
            version,
            &workspace.config.proxy,
        );
        check.await.with_context(|| {
            format!("mailbox {name:?} may have unfetched tips; try again later")
        })?;
    }
    Ok(())
}
