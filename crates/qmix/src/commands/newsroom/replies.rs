//! `qmix newsroom reply`, `delete-reply` and `thread`.

use std::collections::HashMap;
use std::io::{self, IsTerminal};
use std::path::PathBuf;

use anyhow::{Context, Result};
use qmix_client::files::{is_standard_input, read_text};
use qmix_newsroom::{Inbox, NewsroomError, ReplyRefusal, ReplyState, StoredReply};

use super::files::StoreArguments;
use super::format::{TipFormat, TipWriter};
use super::number::Number;
use super::passphrase::Unlocker;
use crate::console::check_output;
use crate::errln;
use crate::exit::{ExitStatus, WithExitStatus};

#[derive(Debug, clap::Args)]
struct TipArguments {
    #[command(flatten)]
    store: StoreArguments,
    /// The tip's number, as in the page and in `list`
    #[arg(long, value_name = "NUMBER")]
    tip: Number,
}

#[derive(Debug, clap::Args)]
pub struct ReplyArguments {
    #[command(flatten)]
    target: TipArguments,
    /// The text of the reply, at most 870 bytes; "-" is standard input
    #[arg(default_value = "-")]
    file: PathBuf,
}

impl ReplyArguments {
    pub fn run(self, unlocker: &mut Unlocker) -> Result<()> {
        let TipArguments { store, tip: Number(tip) } = self.target;
        let inbox = store.open_inbox(unlocker)?;
        if is_standard_input(&self.file) && io::stdin().is_terminal() {
            errln!("Type the reply, and end it with Ctrl-D on a new line.");
        }
        let text = read_text(&self.file).with_exit_status(ExitStatus::BadInput)?;
        let reply = match inbox.queue_reply(tip, &text) {
            result @ Err(NewsroomError::ReplyRefused(_)) => {
                result.with_exit_status(ExitStatus::BadInput)?
            }
            result => result?,
        };
        errln!(
            "Queued reply {} to tip {tip}. `serve` or the next `fetch` posts it, and \
             `qmix newsroom thread` shows its state.",
            reply.reply_id
        );
        Ok(())
    }
}

#[derive(Debug, clap::Args)]
pub struct DeleteReplyArguments {
    #[command(flatten)]
    store: StoreArguments,
    /// The reply's number, as in `thread`
    #[arg(long, value_name = "NUMBER")]
    reply: Number,
}

impl DeleteReplyArguments {
    pub fn run(self, unlocker: &mut Unlocker) -> Result<()> {
        let Self { store, reply: Number(reply) } = self;
        let state = store.open_inbox(unlocker)?.delete_reply(reply)?;
        let state = state.with_context(|| format!("reply {reply} does not exist"));
        let outcome = match state.with_exit_status(ExitStatus::BadInput)? {
            ReplyState::Queued | ReplyState::WaitingForQuota => "It was never posted",
            ReplyState::OverQuota(_) => "It was not published",
            ReplyState::Posting | ReplyState::Unconfirmed(_) | ReplyState::Damaged => {
                "It may have been posted, so the source may still read it"
            }
            ReplyState::Posted(_) | ReplyState::Published(_) => {
                "It was already posted, so the source can still read it"
            }
        };
        errln!("Deleted reply {reply} from the inbox. {outcome}.");
        Ok(())
    }
}

#[derive(Debug, clap::Args)]
pub struct ThreadArguments {
    #[command(flatten)]
    target: TipArguments,
    /// Print one JSON object per tip and reply
    #[arg(long)]
    json: bool,
}

impl ThreadArguments {
    pub fn run(self, unlocker: &mut Unlocker) -> Result<()> {
        let (inbox, sequence) = (self.target.store.open_inbox(unlocker)?, self.target.tip.0);
        (inbox.read_tips(&[sequence])?.pop().context(ReplyRefusal::UnknownTip(sequence)))
            .with_exit_status(ExitStatus::BadInput)?;
        let thread = inbox.read_thread(sequence)?.map(|thread| (thread.sequences, thread.replies));
        let (sequences, replies) = thread.unwrap_or((vec![sequence], Vec::new()));
        let indexes = HashMap::<_, _>::from_iter(sequences.iter().copied().zip(0..));
        let mut replies = replies.iter().peekable();
        let format = if self.json { TipFormat::CompactJson } else { TipFormat::Text };
        let mut writer = TipWriter::new(format, io::stdout().lock())?;
        let tip_result = inbox.visit_selected_tips(&sequences, |tip| {
            let is_earlier = |reply: &&StoredReply| {
                indexes.get(&reply.after_sequence) < indexes.get(&tip.sequence)
            };
            while let Some(reply) = replies.next_if(is_earlier) {
                check_output(writer.write_reply(reply))?;
            }
            check_output(writer.write_tip(tip))
        });
        check_output(replies.try_for_each(|reply| writer.write_reply(reply)))?;
        check_output(writer.flush()).and(tip_result)
    }
}

/// Prints the number of replies that their sources cannot read yet, for a command that ends.
pub fn report_pending_replies(inbox: &Inbox) -> Result<()> {
    let replies = inbox.list_replies()?;
    for reply in replies.iter().filter(|reply| reply.state == ReplyState::Damaged) {
        errln!(
            "warning: reply {} in thread {} is damaged, and the source may or may not have it, so a new \
             one could repeat it; `qmix newsroom delete-reply` ends this report",
            reply.reply_id,
            reply.thread_id
        );
    }
    let pending_count = replies.iter().filter(|reply| reply.state.is_pending()).count();
    if pending_count > 0 {
        errln!(
            "note: replies that are not published yet: {pending_count}; they wait until `serve` or \
             `fetch` runs again"
        );
    }
    Ok(())
}
