//! `qmix source replies`.

use std::fmt::Write;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, anyhow};
use qmix_client::config::ClientConfig;
use qmix_client::files::read_text;
use qmix_client::replies::{CheckError, OpenedReply, ReplyError, ReplyReader};
use qmix_client::source::{Passphrase, Source};
use qmix_client::threads::run_blocking;
use qmix_crypto::ReplySeed;
use qmix_source_api::Reply;
use qmix_ui::console::write_output;
use qmix_ui::errln;
use qmix_ui::exit::{ExitStatus, WithExitStatus};
use qmix_ui::passphrase::prompt_passphrase;

use crate::{ConfigArgument, open_source};

#[derive(Debug, clap::Args)]
#[command(after_help = "Exit codes: 0 all replies were searched; 2 bad input; \
3 the search is incomplete, so a reply may be missing.")]
pub struct RepliesArguments {
    #[command(flatten)]
    config: ConfigArgument,
    /// The newsroom that you wrote to. Without it, everyone's replies are downloaded, if they are few
    #[arg(long, value_name = "NAME")]
    from: Option<String>,
    /// Read the passphrase from this file or pipe instead of the terminal
    #[arg(long, value_name = "FILE")]
    passphrase_file: Option<PathBuf>,
    /// Print one JSON object per reply, with mailbox, text, age_seconds, is_signer_current and
    /// has_omitted_predecessor
    #[arg(long)]
    json: bool,
}

impl RepliesArguments {
    pub async fn run(self) -> anyhow::Result<()> {
        let config = self.config.load_config()?;
        errln!(
            "note: an observer can see that this computer looks for replies, but not whether it \
             has one"
        );
        let passphrase = read_passphrase(self.passphrase_file.as_deref())?;
        let source = open_source(&config, None).await?;
        let network = config.authorities.network;
        let derive_seed = move || passphrase.derive_seed(network);
        let (replies, failure) = match &self.from {
            Some(name) => match source.check_replies(derive_seed, name).await {
                (_, Some(CheckError::Input(error))) => {
                    return Err(error).with_exit_status(ExitStatus::BadInput);
                }
                (replies, error) => (replies, error.map(|error| error.to_string())),
            },
            None => search_all_replies(&source, &config, derive_seed).await?,
        };
        let replies = Vec::from_iter(replies.into_iter().map(Reply::from));
        let mut output = String::new();
        for reply in &replies {
            match self.json {
                true => writeln!(output, "{}", serde_json::to_string(reply)?)?,
                false => write_reply(reply, &mut output)?,
            }
        }
        write_output(&output)?;
        if let Some(cause) = failure {
            let error = anyhow!("a reply may be missing, so try again later: {cause}");
            return Err(error).with_exit_status(ExitStatus::Refused);
        }
        errln!("replies for this passphrase: {}", replies.len());
        Ok(())
    }
}

fn write_reply(reply: &Reply, output: &mut String) -> std::fmt::Result {
    if reply.has_omitted_predecessor {
        writeln!(
            output,
            "Earlier replies are left out: only a conversation's newest can be read.\n"
        )?;
    }
    let age = humantime::format_duration(Duration::from_mins(reply.age_seconds.div_ceil(60)));
    writeln!(output, "Reply from {}, {age} ago", reply.mailbox)?;
    if !reply.is_signer_current {
        writeln!(output, "Warning: its key is no longer in use; a thief may have signed this.")?;
    }
    // The prefix keeps a reply from imitating the header of another.
    reply.text.lines().try_for_each(|line| writeln!(output, "  | {line}"))?;
    writeln!(output)
}

/// Searches everyone's replies, for a source that does not name the newsroom.
async fn search_all_replies(
    source: &Source,
    config: &ClientConfig,
    derive_seed: impl FnOnce() -> ReplySeed + Send + 'static,
) -> anyhow::Result<(Vec<OpenedReply>, Option<String>)> {
    errln!("downloading everyone's replies, which can take minutes; `--from NAME` takes seconds");
    let mut reader = ReplyReader::new(config, source.get_directory());
    let error = reader.download_with_search(source).await.err();
    if let Some(error @ ReplyError::TooManyReplies(_)) = error {
        let error = anyhow!("{error}; name the newsroom that you wrote to with `--from NAME`");
        return Err(error).with_exit_status(ExitStatus::BadInput);
    }
    let replies = run_blocking(move || reader.open_replies(&derive_seed())).await;
    Ok((replies, error.map(|error| error.to_string())))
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
