//! `qmix source send` and `qmix source resume`.

use std::fs::File;
use std::io::{self, IsTerminal, Read};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, anyhow};
use qmix_client::source::{InputError, Outbox, Saved, SendError, Source, Tip};
use qmix_crypto::{MAX_TIP_BYTES, TipId};
use qmix_protocol::api::Receipt;
use qmix_protocol::context::encode;
use qmix_relay::process::wait_for_shutdown;
use serde_json::json;
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;

use super::ClientArguments;
use crate::arguments::parse_seconds;
use crate::exit::{ExitStatus, WithExitStatus};

/// Time that earlier tips get after the new one is saved.
const RESUME_GRACE_PERIOD: Duration = Duration::from_secs(10);
const PROGRESS_INTERVAL: Duration = Duration::from_secs(10);
/// Input beyond this length is not counted, so that an endless stream gets its error too.
const MAX_COUNTED_BYTES: u64 = 1 << 30;

#[derive(Debug, clap::Args)]
#[command(after_help = "Exit codes: 0 saved; 2 bad input; 3 refused, nothing was posted; \
4 posted without a receipt: run `qmix source resume` instead of sending the tip again.")]
pub struct SendArguments {
    #[command(flatten)]
    common: ResumeArguments,
    /// The newsroom's mailbox
    #[arg(long, value_name = "NAME")]
    to: String,
    /// The tip, 1 to 2048 bytes [default: standard input]
    file: Option<PathBuf>,
}

#[derive(Debug, clap::Args)]
pub struct ResumeArguments {
    #[command(flatten)]
    client: ClientArguments,
    /// Time to wait for a receipt
    #[arg(long, value_name = "SECONDS", default_value = "120", value_parser = parse_seconds)]
    timeout: Duration,
    /// Print a JSON object with tip_id and receipt
    #[arg(long)]
    json: bool,
}

impl SendArguments {
    pub async fn run(self) -> anyhow::Result<()> {
        let tip =
            read_tip(&self.to, self.file.as_deref()).with_exit_status(ExitStatus::BadInput)?;
        let (source, outbox) = self.common.client.open_client().await?;
        let stop = create_stop_token(self.common.timeout);
        let mut earlier_tips = resume_entries(&source, &outbox, &stop)?;
        let id = tip.id();
        let result = show_progress(source.send_with_outbox(tip, &outbox, stop.cancelled())).await;
        self.common.print_outcome(Some(id), &result);
        cancel_after(&stop, if result.is_ok() { RESUME_GRACE_PERIOD } else { Duration::ZERO });
        while let Some(task) = earlier_tips.join_next().await {
            let (id, result) = task?;
            let outcome = result.map_or_else(|error| error.to_string(), |_| "saved".into());
            eprintln!("earlier {}: {outcome}", describe_tip(id));
        }
        result.map(drop).or_else(|error| convert_error(error, &outbox))
    }
}

impl ResumeArguments {
    pub async fn run(self) -> anyhow::Result<()> {
        let (source, outbox) = self.client.open_client().await?;
        let mut tasks = resume_entries(&source, &outbox, &create_stop_token(self.timeout))?;
        eprintln!("tips to resume from {}: {}", outbox.path().display(), tasks.len());
        let (mut pending_count, mut failed_count) = (0, 0);
        while let Some(task) = show_progress(tasks.join_next()).await {
            let (id, result) = task?;
            self.print_outcome(id, &result);
            let Err(error) = result else { continue };
            eprintln!("{}: {error}", describe_tip(id));
            match error {
                SendError::Excluded | SendError::Input(_) => failed_count += 1,
                _ => pending_count += 1,
            }
        }
        anyhow::ensure!(failed_count == 0, "tips that will not be delivered: {failed_count}");
        if pending_count > 0 {
            let error = anyhow!("tips that stay in the outbox: {pending_count}");
            return Err(error).with_exit_status(ExitStatus::Pending);
        }
        Ok(())
    }

    fn print_outcome(&self, id: Option<TipId>, result: &Result<Saved, SendError>) {
        match result {
            Ok(saved) if self.json => {
                println!("{}", json!({"tip_id": id, "receipt": describe_receipt(saved)}));
            }
            Err(SendError::Pending { .. }) if self.json => {
                println!("{}", json!({"tip_id": id, "receipt": null}));
            }
            Ok(saved) => println!(
                "saved: {} has a receipt from {} members of cascade {}",
                describe_tip(id),
                saved.receipt.get_signers().len(),
                saved.packet.cascade
            ),
            Err(_) => {}
        }
    }
}

/// `id` is `None` if the outbox held only the packet.
fn describe_tip(id: Option<TipId>) -> String {
    format!("tip {}", id.map_or("without stored text".into(), |id| hex::encode(id.0)))
}

fn describe_receipt(Saved { packet, receipt, .. }: &Saved) -> serde_json::Value {
    let signers: Vec<_> = receipt.get_signers().iter().collect();
    let block = match receipt {
        Receipt::Lane(receipt) => Some(&receipt.certificate.statement),
        Receipt::Decided(_) => None,
    };
    json!({
        "cascade": packet.cascade,
        "epoch": packet.epoch,
        "lane": block.map(|block| block.lane),
        "height": block.map(|block| block.height),
        "packet_hash": packet.build_query().packet_hash,
        "signer_count": signers.len(),
        "signers": signers,
        "encoding": hex::encode(encode(receipt)),
    })
}

fn convert_error(error: SendError, outbox: &Outbox) -> anyhow::Result<()> {
    let (status, error) = match error {
        SendError::Input(_) => (ExitStatus::BadInput, anyhow!(error)),
        SendError::Refused(_) => {
            (ExitStatus::Refused, anyhow!("{error}. The tip was not posted; try again later"))
        }
        SendError::Pending { .. } => {
            let advice = "run `qmix source resume` later, and do not send the tip again";
            let path = outbox.path().display();
            (ExitStatus::Pending, anyhow!("{error}. It stays in {path}; {advice}"))
        }
        SendError::Excluded | SendError::Outbox(_) => (ExitStatus::Failure, anyhow!(error)),
    };
    Err(error).with_exit_status(status)
}

fn read_tip(mailbox: &str, path: Option<&Path>) -> anyhow::Result<Tip> {
    let path = path.filter(|&path| path != Path::new("-"));
    let name = path.map_or("standard input".into(), |path| path.display().to_string());
    let read = || -> io::Result<(Vec<u8>, u64)> {
        let mut reader: Box<dyn Read> = match path {
            Some(path) => Box::new(File::open(path)?),
            None => Box::new(io::stdin()),
        };
        let mut body = Vec::with_capacity(MAX_TIP_BYTES + 1);
        reader.by_ref().take(MAX_TIP_BYTES as u64 + 1).read_to_end(&mut body)?;
        let excess_limit = if body.len() > MAX_TIP_BYTES { MAX_COUNTED_BYTES } else { 0 };
        Ok((body, io::copy(&mut reader.take(excess_limit), &mut io::sink())?))
    };
    if path.is_none() && io::stdin().is_terminal() {
        eprintln!("Type the tip, then press Ctrl-D on an empty line.");
    }
    let (body, excess_length) = read().with_context(|| format!("cannot read {name}"))?;
    anyhow::ensure!(
        excess_length < MAX_COUNTED_BYTES,
        "the tip has over {MAX_COUNTED_BYTES} bytes; expected 1 to {MAX_TIP_BYTES}"
    );
    if excess_length > 0 {
        return Err(InputError::TipLength { length: body.len() + excess_length as usize }.into());
    }
    Ok(Tip::new(mailbox, body)?)
}

/// Awaits `future`, and reports on standard error while it takes longer than usual.
async fn show_progress<T>(future: impl Future<Output = T>) -> T {
    let (mut future, start_time) = (std::pin::pin!(future), std::time::Instant::now());
    loop {
        if let Ok(output) = tokio::time::timeout(PROGRESS_INTERVAL, &mut future).await {
            return output;
        }
        let seconds = start_time.elapsed().as_secs();
        eprintln!(
            "no receipt after {seconds} s; still trying (Ctrl-C keeps a posted tip in the outbox)"
        );
    }
}

/// Returns a token that is cancelled after `timeout`, or by SIGINT or SIGTERM.
fn create_stop_token(timeout: Duration) -> CancellationToken {
    let stop = CancellationToken::new();
    cancel_after(&stop, timeout);
    let token = stop.clone();
    tokio::spawn(async move {
        wait_for_shutdown().await;
        token.cancel();
    });
    stop
}

fn cancel_after(stop: &CancellationToken, delay: Duration) {
    let token = stop.clone();
    tokio::spawn(async move {
        tokio::time::sleep(delay).await;
        token.cancel();
    });
}

type ResumeOutcome = (Option<TipId>, Result<Saved, SendError>);

fn resume_entries(
    source: &Source,
    outbox: &Outbox,
    stop: &CancellationToken,
) -> anyhow::Result<JoinSet<ResumeOutcome>> {
    let entries = outbox.claim_entries(source.get_directory().network);
    let tasks = entries.with_exit_status(ExitStatus::BadInput)?.into_iter().map(|entry| {
        let (source, stop) = (source.clone(), stop.clone());
        async move { (entry.tip_id(), source.resume(entry, stop.cancelled()).await) }
    });
    Ok(tasks.collect())
}
