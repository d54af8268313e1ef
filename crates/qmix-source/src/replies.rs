//! `qmix source replies`, and the search for replies that the page shares with it.

use std::fmt::Write;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, anyhow};
use qmix_client::files::read_text;
use qmix_client::replies::ReplyFeed;
use qmix_client::source::Passphrase;
use qmix_crypto::Digest;
use qmix_source_api::Reply;
use qmix_ui::console::write_output;
use qmix_ui::errln;
use qmix_ui::exit::{ExitStatus, WithExitStatus};
use qmix_ui::passphrase::prompt_passphrase;
use qmix_ui::text::decode_text;

use crate::{ConfigArgument, open_source};

#[derive(Debug, clap::Args)]
#[command(after_help = "Exit codes: 0 all replies were searched; 2 bad input; \
3 the download is incomplete, so a reply may be missing.")]
pub struct RepliesArguments {
    #[command(flatten)]
    config: ConfigArgument,
    /// Read the passphrase from this file or pipe instead of the terminal
    #[arg(long, value_name = "FILE")]
    passphrase_file: Option<PathBuf>,
    /// Print one JSON object per reply, with mailbox, text, age_seconds and is_signer_current
    #[arg(long)]
    json: bool,
}

impl RepliesArguments {
    pub async fn run(self) -> anyhow::Result<()> {
        let config = self.config.load_config()?;
        errln!(
            "note: an observer can see that this computer looks for replies, but not whether it \
             has one; `qmix source serve` hides both"
        );
        let passphrase = read_passphrase(self.passphrase_file.as_deref())?;
        let source = open_source(&config, None).await?;
        errln!("downloading everyone's replies, which can take minutes");
        let feed = ReplyFeed::start(&source, &config);
        let status = feed.wait_for_round().await;
        let replies = open_replies(feed, passphrase, config.authorities.network).await;
        let mut output = String::new();
        for reply in &replies {
            match self.json {
                true => writeln!(output, "{}", serde_json::to_string(reply)?)?,
                false => write_reply(reply, &mut output)?,
            }
        }
        write_output(&output)?;
        if !status.is_complete {
            let cause = status.error.as_deref().unwrap_or("the download is out of date");
            let error = anyhow!("a reply may be missing, so try again later: {cause}");
            return Err(error).with_exit_status(ExitStatus::Refused);
        }
        errln!("replies for this passphrase: {}", replies.len());
        Ok(())
    }
}

fn write_reply(reply: &Reply, output: &mut String) -> std::fmt::Result {
    let age = humantime::format_duration(Duration::from_mins(reply.age_seconds.div_ceil(60)));
    writeln!(output, "Reply from {}, {age} ago", reply.mailbox)?;
    if !reply.is_signer_current {
        writeln!(output, "Warning: its key is no longer in use; a thief may have signed this.")?;
    }
    // The prefix keeps a reply from imitating the header of another.
    reply.text.lines().try_for_each(|line| writeln!(output, "  | {line}"))?;
    writeln!(output)
}

/// Searches the files that `feed` has, on threads that neither send packets nor download.
pub async fn open_replies(feed: ReplyFeed, passphrase: Passphrase, network: Digest) -> Vec<Reply> {
    let search = move || feed.open_replies(&passphrase.derive_seed(network));
    let replies = tokio::task::spawn_blocking(search).await.expect("the search does not panic");
    Vec::from_iter(replies.into_iter().map(|reply| Reply {
        mailbox: reply.mailbox,
        text: decode_text(&reply.text),
        age_seconds: reply.age.as_secs(),
        is_signer_current: reply.is_signer_current,
    }))
}

/// Asks on the terminal if `path` is `None`. No option takes the words, since shells record those.
pub fn read_passphrase(path: Option<&Path>) -> anyhow::Result<Passphrase> {
    let read = || {
        let text = match path {
            Some(path) => read_text(path)?,
            None => {
                let is_complete = |text: &str| !Passphrase::is_incomplete(text);
                prompt_passphrase("Passphrase", "--passphrase-file", is_complete)?
            }
        };
        Passphrase::extract(&text).context("invalid passphrase")
    };
    read().with_exit_status(ExitStatus::BadInput)
}
