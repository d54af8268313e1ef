//! `qmix newsroom fetch`.

use std::io::{self, Stdout};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use qmix_client::newsroom::{CascadeProgress, Follower, Inbox, drain_spool};
use qmix_protocol::CascadeId;
use tokio::time::{Instant, interval_at, timeout};

use super::MailboxArguments;
use super::format::{TipFormat, TipWriter, describe_tip_count};
use crate::arguments::parse_seconds;
use crate::exit::{ExitStatus, WithExitStatus};

/// The command gives up on a cascade that makes no progress for this long.
const STALL_TIMEOUT: Duration = Duration::from_secs(30);
const PROGRESS_INTERVAL: Duration = Duration::from_secs(3);
const PAGE_TIP_COUNT: usize = 4096;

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

/// Prints the tips that an inbox gains.
struct Printer {
    writer: TipWriter<Stdout>,
    inbox: Inbox,
    printed_sequence: u64,
    tip_count: u64,
}

impl Printer {
    fn new(format: TipFormat, inbox: Inbox) -> Result<Self> {
        let writer = TipWriter::new(format, io::stdout())?;
        Ok(Self { writer, printed_sequence: inbox.get_last_sequence()?, inbox, tip_count: 0 })
    }

    fn print_new_tips(&mut self) -> Result<()> {
        while let tips @ [.., last] =
            &self.inbox.list_tips(self.printed_sequence, PAGE_TIP_COUNT)?[..]
        {
            self.printed_sequence = last.sequence;
            self.tip_count += tips.len() as u64;
            let result = tips.iter().try_for_each(|tip| self.writer.write_tip(tip));
            (result.and_then(|()| self.writer.flush()))
                .context("the tips are stored but cannot be printed; use `qmix newsroom list`")?;
        }
        Ok(())
    }
}

impl Arguments {
    pub async fn run(self) -> Result<()> {
        let start_time = Instant::now();
        let mailbox = self.mailbox.open_mailbox().await?;
        let format = if self.json { TipFormat::Json } else { TipFormat::Text };
        let mut printer = Printer::new(format, mailbox.inbox.clone())?;
        let start = if self.wait.is_some_and(|wait| !wait.is_zero()) {
            Follower::start
        } else {
            Follower::start_download
        };
        let mut follower = start(&mailbox.network, mailbox.key.clone(), mailbox.inbox.clone())
            .with_exit_status(ExitStatus::BadInput)?;
        let download = async {
            let monitor = follower.get_monitor();
            let mut stalled_cascades = catch_up(&mut follower).await?;
            let remaining_wait = self.wait.unwrap_or_default().saturating_sub(start_time.elapsed());
            if !remaining_wait.is_zero() {
                printer.print_new_tips()?;
                if printer.tip_count == 0 {
                    timeout(remaining_wait, follower.next_tips()).await.ok().transpose()?;
                    printer.print_new_tips()?;
                    stalled_cascades = catch_up(&mut follower).await?;
                }
            }
            follower.finish().await;
            anyhow::Ok((stalled_cascades, monitor.get_progress()))
        };
        let result = download.await;
        // The time for storing and printing depends on the tips, so no connection may stay open.
        drop(mailbox.network);
        let drain_result = drain_spool(&mailbox.key, &mailbox.inbox);
        printer.print_new_tips()?;
        let (stalled_cascades, progress) = result?;
        drain_result?;
        for CascadeProgress { cascade, stored_batch, skipped_batch, .. } in progress {
            mailbox.inbox.verify_cursor(cascade, stored_batch)?;
            if let Some(batch) = skipped_batch {
                eprintln!(
                    "note: cascade {cascade} had deleted the batches up to {batch}. They are older \
                     than this mailbox, another inbox with this key has received them, or this \
                     inbox lost its record of them."
                );
            }
        }
        if !self.json {
            eprintln!("Fetched {} for {}.", describe_tip_count(printer.tip_count), mailbox.name);
        }
        if !stalled_cascades.is_empty() {
            let names: Vec<_> = stalled_cascades.iter().map(CascadeId::to_string).collect();
            bail!(
                "the exit group of cascade {} did not answer for {} s; it keeps any tips that it \
                 has for the next fetch",
                names.join(", "),
                STALL_TIMEOUT.as_secs()
            );
        }
        Ok(())
    }
}

/// Prints progress until the follower is current. Returns the cascades that stalled.
async fn catch_up(follower: &mut Follower) -> Result<Vec<CascadeId>> {
    let monitor = follower.get_monitor();
    let mut completion = std::pin::pin!(monitor.wait_until_caught_up(STALL_TIMEOUT));
    let mut ticks = interval_at(Instant::now() + PROGRESS_INTERVAL, PROGRESS_INTERVAL);
    loop {
        tokio::select! {
            biased;
            _ = ticks.tick() => match count_remaining_batches(&monitor.get_progress()) {
                0 => eprintln!("waiting for the relays"),
                count => eprintln!("{count} batches to go"),
            },
            result = follower.next_tips() => drop(result?),
            stalled_cascades = &mut completion => return Ok(stalled_cascades),
        }
    }
}

pub(super) fn count_remaining_batches(progress: &[CascadeProgress]) -> u64 {
    progress
        .iter()
        .map(|cascade| cascade.latest_batch.0.saturating_sub(cascade.stored_batch.0))
        .sum()
}
