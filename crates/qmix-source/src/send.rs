//! `qmix source send` and `qmix source resume`.

use std::fmt;
use std::fs::File;
use std::io::{self, IsTerminal, Read};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, anyhow};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use qmix_client::shutdown::wait_for_shutdown;
use qmix_client::source::{
    ClaimedEntry, ContentKind, InputError, Outbox, Saved, SendError, Source, Tip, TipClaim,
};
use qmix_crypto::{MAX_TIP_BYTES, TipId};
use qmix_protocol::api::Receipt;
use qmix_protocol::context::encode;
use qmix_ui::arguments::parse_seconds;
use qmix_ui::exit::{ExitStatus, WithExitStatus};
use qmix_ui::{errln, outln};
use serde_json::json;
use tokio_util::sync::CancellationToken;

use crate::ClientArguments;

/// Time that earlier tips get after the new one is saved.
const RESUME_GRACE_PERIOD: Duration = Duration::from_secs(10);
const PROGRESS_INTERVAL: Duration = Duration::from_secs(10);
/// Input beyond this length is not counted, so that an endless stream gets its error too.
const MAX_COUNTED_BYTES: u64 = 1 << 30;

#[derive(Debug, clap::Args)]
#[command(after_help = "Exit codes: 0 saved; 2 bad input; 3 refused, nothing was posted; \
4 posted without a receipt: run `qmix source resume`, or the same command again.")]
pub struct SendArguments {
    #[command(flatten)]
    common: CommonArguments,
    /// The newsroom's mailbox
    #[arg(long, value_name = "NAME")]
    to: String,
    /// The tip, 1 to 2048 bytes [default: standard input]
    file: Option<PathBuf>,
}

#[derive(Debug, clap::Args)]
pub struct ResumeArguments {
    #[command(flatten)]
    common: CommonArguments,
    /// State that no stored tip is for this mailbox, which has closed or replaced its key
    #[arg(long, value_name = "NAME")]
    not_to: Vec<String>,
}

#[derive(Debug, clap::Args)]
struct CommonArguments {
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
        let (source, outbox) = self.common.client.open_client(Some(self.common.timeout)).await?;
        let stop = create_stop_token(self.common.timeout);
        let directory = source.get_directory();
        let name = directory.match_mailbox(&self.to).map_or(&self.to, |mailbox| &mailbox.name);
        let claim = outbox.claim_tip(tip.with_mailbox(name), directory.network)?;
        // A user who repeats one pending tip will repeat the others, which must then still be found.
        let is_new = matches!(claim, TipClaim::New(_));
        let earlier_claims = if is_new { claim_entries(&source, &outbox)? } else { Vec::new() };
        let id = Some(claim.tip_id());
        let send = async {
            let result = show_progress(source.send_claim(claim, stop.cancelled())).await;
            self.common.print_outcome(id, ContentKind::Tip, &result);
            if let Err(SendError::Refused(_)) = result {
                stop.run_until_cancelled(source.wait_for_mirror()).await;
            }
            cancel_after(&stop, if result.is_ok() { RESUME_GRACE_PERIOD } else { Duration::ZERO });
            result
        };
        let (result, outcomes) =
            tokio::join!(send, resume_entries(&source, earlier_claims, &stop, |_| ()));
        outcomes.iter().for_each(|outcome| errln!("earlier {outcome}"));
        result.map(drop).or_else(|error| convert_error(error, &source, &outbox))
    }
}

impl ResumeArguments {
    pub async fn run(self) -> anyhow::Result<()> {
        let Self { common, not_to } = self;
        let (source, outbox) = common.client.open_client(Some(common.timeout)).await?;
        let stop = create_stop_token(common.timeout);
        let mut claims = claim_entries(&source, &outbox)?;
        claims
            .iter_mut()
            .for_each(|claim| claim.exclude_recipients(&source.get_directory(), &not_to));
        let tip_count = claims.iter().filter(|claim| claim.kind() != ContentKind::Cover).count();
        errln!("tips to resume from {}: {tip_count}", outbox.path().display());
        let report_outcome = |outcome: &ResumeOutcome| {
            common.print_outcome(outcome.id, outcome.kind, &outcome.result);
            if outcome.result.is_err() {
                errln!("{outcome}");
            }
        };
        let (mut pending_count, mut failed_count) = (0, 0);
        for outcome in show_progress(resume_entries(&source, claims, &stop, report_outcome)).await {
            match outcome.result {
                Ok(_) => {}
                Err(SendError::Pending { .. } | SendError::Refused(_) | SendError::Outbox(_)) => {
                    pending_count += 1
                }
                Err(_) => failed_count += 1,
            }
        }
        anyhow::ensure!(failed_count == 0, "tips that cannot be resumed: {failed_count}");
        if pending_count > 0 {
            let error = anyhow!("tips that stay in the outbox: {pending_count}");
            return Err(error).with_exit_status(ExitStatus::Pending);
        }
        Ok(())
    }
}

impl CommonArguments {
    /// Only `--json` prints `id`, since a terminal's history would link this computer to the tip.
    fn print_outcome(
        &self,
        id: Option<TipId>,
        kind: ContentKind,
        result: &Result<Saved, SendError>,
    ) {
        match result {
            Ok(saved) if self.json => {
                outln!("{}", json!({"tip_id": id, "receipt": describe_receipt(saved)}));
            }
            Err(SendError::Pending { .. }) if self.json => {
                outln!("{}", json!({"tip_id": id, "receipt": null}));
            }
            Ok(saved) => outln!(
                "saved: the {} has a receipt from {} members of cascade {}",
                describe_kind(kind),
                saved.receipt.get_signers().len(),
                saved.packet.cascade
            ),
            Err(_) => {}
        }
    }
}

fn describe_kind(kind: ContentKind) -> &'static str {
    if kind == ContentKind::Tip { "tip" } else { "packet (a tip or cover, from an older qmix)" }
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

fn convert_error(error: SendError, source: &Source, outbox: &Outbox) -> anyhow::Result<()> {
    let (status, error) = match error {
        SendError::Input(InputError::UnknownMailbox { ref name, .. })
            if let Some(mailbox) = source.get_directory().suggest_mailbox(name) =>
        {
            (ExitStatus::BadInput, anyhow!("{error}; did you mean {:?}?", mailbox.name))
        }
        SendError::Input(_) => (ExitStatus::BadInput, anyhow!(error)),
        SendError::Refused(_) => {
            (ExitStatus::Refused, anyhow!("{error}. The tip was not posted; try again later"))
        }
        SendError::Pending { .. } => {
            let advice = "run `qmix source resume` later";
            let path = outbox.path().display();
            (ExitStatus::Pending, anyhow!("{error}. It stays in {path}; {advice}"))
        }
        _ => (ExitStatus::Failure, anyhow!(error)),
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
        errln!("Type the tip, then press Ctrl-D on an empty line.");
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
        errln!(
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

struct ResumeOutcome {
    id: Option<TipId>,
    kind: ContentKind,
    path: PathBuf,
    result: Result<Saved, SendError>,
}

impl fmt::Display for ResumeOutcome {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} in {}: ", describe_kind(self.kind), self.path.display())?;
        let Err(error) = &self.result else { return formatter.write_str("saved") };
        let advice = match error {
            SendError::UncertainRecipient { .. } => {
                "; if it is not, run `qmix source resume --not-to NAME`, and otherwise delete the file"
            }
            SendError::Expired | SendError::ClosedRecipient => "; send it again or delete the file",
            _ => "",
        };
        write!(formatter, "{error}{advice}")
    }
}

fn claim_entries(source: &Source, outbox: &Outbox) -> anyhow::Result<Vec<ClaimedEntry>> {
    outbox.claim_entries(source.get_directory().network).with_exit_status(ExitStatus::BadInput)
}

/// Resumes cover too, or a gateway would learn which packets are tips. It has no outcome.
async fn resume_entries(
    source: &Source,
    claims: Vec<ClaimedEntry>,
    stop: &CancellationToken,
    report_outcome: impl Fn(&ResumeOutcome),
) -> Vec<ResumeOutcome> {
    let resume = async |claim: ClaimedEntry| {
        let (id, kind, path) = (claim.tip_id(), claim.kind(), claim.path().into());
        ResumeOutcome { id, kind, path, result: source.resume(claim, stop.cancelled()).await }
    };
    let outcomes: FuturesUnordered<_> = claims.into_iter().map(resume).collect();
    let outcomes =
        outcomes.filter(|outcome| std::future::ready(outcome.kind != ContentKind::Cover));
    outcomes.inspect(report_outcome).collect().await
}
