//! `qmix newsroom fetch`.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use qmix_newsroom::{
    Inbox, KeyProblem, NewsroomError, RingFollower, RingProgress, StoredTip, drain_spool,
    send_replies,
};
use qmix_protocol::CascadeId;
use qmix_relay::process::wait_for_shutdown;
use tokio::sync::watch;
use tokio::time::{Instant, interval_at, timeout};

use super::classify_error;
use super::format::{TipFormat, describe_tip_count, format_new_tip};
use super::mailbox::{MailboxArguments, OpenMailbox};
use super::output::RecordOutput;
use super::passphrase::Unlocker;
use super::replies::report_pending_replies;
use crate::arguments::parse_seconds;
use crate::console::flush_stderr;
use crate::errln;
use crate::exit::{ExitStatus, WithExitStatus};

/// The command gives up on a cascade that makes no progress for this long.
const STALL_TIMEOUT: Duration = Duration::from_secs(30);
const PROGRESS_INTERVAL: Duration = Duration::from_secs(3);
/// After a signal, the command waits this long for the reader of a partly printed tip.
const INTERRUPTION_TIMEOUT: Duration = Duration::from_secs(10);
const INTERRUPTION_MESSAGE: &str = "interrupted; the next fetch prints the remaining tips";
const OUTPUT_FAILURE_MESSAGE: &str =
    "cannot print the new tips; they are stored, and the next fetch prints them";

#[derive(Debug, clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    mailbox: MailboxArguments,
    /// If there is no new tip, wait up to this long for one. Exit relays can then see when this
    /// mailbox gets a tip; `serve`, or a fixed schedule without --wait, hides that
    #[arg(long, value_name = "SECONDS", value_parser = parse_seconds)]
    wait: Option<Duration>,
    /// Print one JSON object per tip
    #[arg(long)]
    json: bool,
}

/// Lets SIGINT and SIGTERM end the process only between two tips, so that neither is printed again.
#[derive(Default)]
struct Interruption {
    is_requested: AtomicBool,
    /// Has a receiver while tips are being printed.
    printing: watch::Sender<()>,
}

impl Interruption {
    fn install_handler() -> Arc<Self> {
        let (interruption, signal) = (Arc::new(Self::default()), wait_for_shutdown());
        let state = interruption.clone();
        tokio::spawn(async move {
            signal.await;
            state.is_requested.store(true, Ordering::SeqCst);
            timeout(INTERRUPTION_TIMEOUT, state.printing.closed()).await.ok();
            errln!("error: {INTERRUPTION_MESSAGE}");
            flush_stderr();
            std::process::exit(ExitStatus::Failure as i32)
        });
        interruption
    }
}

/// Prints the tips that no `fetch` has printed. A failure stops only the printing.
struct Printer {
    format: TipFormat,
    output: RecordOutput,
    inbox: Inbox,
    interruption: Arc<Interruption>,
    tip_count: u64,
    result: Result<()>,
}

impl Printer {
    fn print_new_tips(&mut self) {
        if self.result.is_ok() {
            let _printing = self.interruption.printing.subscribe();
            let print_tip = |tip: &StoredTip, may_repeat| {
                ensure!(
                    !self.interruption.is_requested.load(Ordering::SeqCst),
                    INTERRUPTION_MESSAGE
                );
                if self.tip_count == 0 {
                    self.output.end_partial_line().context(OUTPUT_FAILURE_MESSAGE)?;
                }
                let record = format_new_tip(self.format, tip, may_repeat)?;
                self.output.write_record(&record).context(OUTPUT_FAILURE_MESSAGE)?;
                self.tip_count += 1;
                Ok(())
            };
            let sync_output = || self.output.sync_records().context(OUTPUT_FAILURE_MESSAGE);
            self.result = self.inbox.print_and_sync_new_tips(print_tip, sync_output);
        }
    }
}

impl Arguments {
    pub async fn run(self, unlocker: &mut Unlocker) -> Result<()> {
        let start_time = Instant::now();
        let mailbox = self.mailbox.open_mailbox(unlocker).await?;
        let inbox = mailbox.inbox.clone();
        let result = self.fetch_tips(mailbox, start_time).await;
        // The process ends without waiting for the threads that still have a handle.
        result.and(inbox.close().map_err(Into::into))
    }

    async fn fetch_tips(&self, mailbox: OpenMailbox, start_time: Instant) -> Result<()> {
        let format = if self.json { TipFormat::CompactJson } else { TipFormat::Text };
        let (output, inbox) = (RecordOutput::open_stdout()?, mailbox.inbox.clone());
        let interruption = Interruption::install_handler();
        let mut printer =
            Printer { format, output, inbox, interruption, tip_count: 0, result: Ok(()) };
        let (download_result, reply_result) = tokio::join!(
            self.download_bucket(&mailbox, &mut printer, start_time),
            send_replies(&mailbox.config, &mailbox.keys, &mailbox.inbox)
        );
        let reply_result = reply_result.context("a reply stays unconfirmed until the next fetch");
        let key_result = report_key_problems(mailbox.list_key_problems());
        // The time for storing and printing depends on the tips, so no connection may stay open.
        drop(mailbox.network);
        let drain_result = drain_spool(mailbox.keys, &mailbox.inbox);
        printer.print_new_tips();
        if !self.json && printer.result.is_ok() && download_result.is_ok() {
            errln!("Fetched {} for {}.", describe_tip_count(printer.tip_count), mailbox.name);
        }
        let notice_result = report_notices(&mailbox.inbox);
        let progress = download_result?;
        drain_result?;
        if let Err(error) = progress.complete_retired_keys() {
            // The printing may have found a damaged tip, and thereby started a rescan.
            return printer.result.and(Err(error.into()));
        }
        if key_result.is_ok() {
            mailbox.inbox.end_repeat_marks()?;
        }
        key_result.and(printer.result).and(notice_result).and(reply_result)
    }

    /// Downloads until the spool or the inbox has every batch of the relays' newest directory.
    async fn download_bucket(
        &self,
        OpenMailbox { network, keys, inbox, .. }: &OpenMailbox,
        printer: &mut Printer,
        start_time: Instant,
    ) -> Result<RingProgress> {
        let wait = self.wait.unwrap_or_default();
        let start = if wait.is_zero() { RingFollower::start_download } else { RingFollower::start };
        loop {
            let version = network.get_directory().version;
            network.wait_for_version(version).await;
            let mut follower = classify_error(start(network, keys, inbox))?;
            let mut stalled_cascades = catch_up(&mut follower).await?;
            if let Some(remaining_wait) = wait.checked_sub(start_time.elapsed()) {
                timeout(remaining_wait, wait_for_tip(&mut follower, printer))
                    .await
                    .ok()
                    .transpose()?;
                stalled_cascades = catch_up(&mut follower).await?;
            }
            let monitor = follower.get_monitor();
            let (newest_version, ()) = tokio::join!(network.confirm_directory(), follower.finish());
            if newest_version.as_ref().is_ok_and(|&newest| newest > version) {
                continue;
            }
            ensure!(
                stalled_cascades.is_empty(),
                "the exit group of cascade {} did not answer for {} s; it keeps any tips that it \
                 has for the next fetch",
                Vec::from_iter(stalled_cascades.iter().map(CascadeId::to_string)).join(", "),
                STALL_TIMEOUT.as_secs()
            );
            newest_version?;
            return Ok(monitor.get_progress());
        }
    }
}

async fn wait_for_tip(
    follower: &mut RingFollower,
    printer: &mut Printer,
) -> Result<(), NewsroomError> {
    loop {
        printer.print_new_tips();
        if printer.tip_count > 0 || printer.result.is_err() {
            return Ok(());
        }
        follower.wait_for_arrival().await?;
    }
}

/// Prints progress until the follower is current. Returns the cascades that stalled.
async fn catch_up(follower: &mut RingFollower) -> Result<BTreeSet<CascadeId>> {
    let monitor = follower.get_monitor();
    let mut completion = std::pin::pin!(monitor.wait_until_caught_up(STALL_TIMEOUT));
    let mut ticks = interval_at(Instant::now() + PROGRESS_INTERVAL, PROGRESS_INTERVAL);
    loop {
        tokio::select! {
            biased;
            _ = ticks.tick() => match monitor.get_progress().count_undownloaded_batches() {
                0 => errln!("waiting for the relays"),
                count => errln!("{count} batches to go"),
            },
            result = follower.wait_for_arrival() => result?,
            stalled_cascades = &mut completion => return Ok(stalled_cascades),
        }
    }
}

/// Prints `problems`, and fails if the directory lists a wrong key, or one that the key file lacks.
fn report_key_problems(problems: Vec<KeyProblem>) -> Result<()> {
    let mut result = Ok(());
    for problem in problems {
        match problem {
            KeyProblem::Mismatch { .. } | KeyProblem::Replaced(_) if result.is_ok() => {
                result = Err(problem)
            }
            _ => errln!("warning: {problem}"),
        }
    }
    result.with_exit_status(ExitStatus::BadInput)
}

/// Prints the notices of `inbox`, and fails if it may lack tips.
fn report_notices(inbox: &Inbox) -> Result<()> {
    if let count @ 1.. = inbox.count_tips()?.incomplete {
        errln!(
            "note: long tips that lack parts: {count}; `fetch` prints each once no part has arrived \
             for 2 hours, and `qmix newsroom list` shows them now"
        );
    }
    report_pending_replies(inbox)?;
    let notices = inbox.list_notices()?;
    notices.iter().for_each(|(_, notice)| errln!("warning: {notice}"));
    let advice =
        format!("`qmix newsroom dismiss --store {}` ends this report", inbox.path().display());
    ensure!(!notices.iter().any(|(_, notice)| notice.is_error()), "the inbox has a gap; {advice}");
    if !notices.is_empty() {
        errln!("note: {advice}");
    }
    Ok(())
}
