//! `qmix source send` and `qmix source resume`.

use std::fmt;
use std::io::{self, IsTerminal, Read, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, anyhow};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use qmix_client::files::{FileError, is_standard_input, open_input};
use qmix_client::shutdown::{wait_for_hangup, wait_for_shutdown};
use qmix_client::source::{
    ClaimedEntry, ContentKind, InputError, MAX_TEXT_BYTES, Outbox, OutboxScan, Passphrase,
    RefusalError, Saved, SendAttempt, SendError, Source, Thread, Tip, TipClaim, UnclaimedTip,
};
use qmix_crypto::packet::hash_posted_element;
use qmix_crypto::{MAX_TIP_BYTES, TipId, hash_packet};
use qmix_protocol::api::Receipt;
use qmix_protocol::context::encode;
use qmix_ui::arguments::parse_seconds;
use qmix_ui::console::flush_stderr;
use qmix_ui::exit::{ExitStatus, WithExitStatus};
use qmix_ui::{errln, outln};
use serde_json::json;
use tokio_util::sync::CancellationToken;

use crate::replies::read_passphrase;
use crate::{ClientArguments, open_source};

/// Time that earlier tips get after the new one is saved.
const RESUME_GRACE_PERIOD: Duration = Duration::from_secs(10);
const PROGRESS_INTERVAL: Duration = Duration::from_secs(10);
/// Input beyond this length is not counted, so that an endless stream gets its error too.
const MAX_COUNTED_BYTES: u64 = 1 << 30;
const FOLLOW_UP_WARNING: &str = "warning: the newsroom links a follow-up to your earlier tips. If it \
    works with an observer of the network, about three linked packets identify you. Use Tor, and do \
    not write right after a reply appears. qmix cannot check that --to names the newsroom of your \
    earlier tips";

#[derive(Debug, clap::Args)]
#[command(after_help = "Exit codes: 0 saved; 2 bad input; 3 refused, nothing was posted; \
4 pending, the tip may still arrive: run `qmix source resume`.")]
pub struct SendArguments {
    #[command(flatten)]
    common: CommonArguments,
    /// The newsroom's mailbox
    #[arg(long, value_name = "NAME")]
    to: String,
    /// Let the newsroom reply, and first print the passphrase for `qmix source replies`
    #[arg(long, conflicts_with = "follow_up")]
    allow_replies: bool,
    /// Ask for the passphrase of an earlier tip, and continue its thread
    #[arg(long)]
    follow_up: bool,
    /// Read that passphrase from this file or pipe instead of the terminal
    #[arg(long, value_name = "FILE", requires = "follow_up", conflicts_with = "allow_replies")]
    passphrase_file: Option<PathBuf>,
    /// The tip, 1 to 2048 bytes, or to 2014 with a passphrase, or to 16384 in a network with large
    /// packets; "-" is standard input
    #[arg(default_value = "-")]
    file: PathBuf,
}

#[derive(Debug, clap::Args)]
#[command(
    after_help = "Exit codes: 0 every tip of the outbox is saved; 1 a tip cannot be resumed; \
2 bad input; 3 the directory or a thread is unavailable; 4 a tip is still pending."
)]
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
        if self.passphrase_file.as_deref().is_some_and(is_standard_input)
            && is_standard_input(&self.file)
        {
            let error = anyhow!("the tip and --passphrase-file cannot both be standard input");
            return Err(error).with_exit_status(ExitStatus::BadInput);
        }
        let mut tip = read_tip(&self.to, &self.file).with_exit_status(ExitStatus::BadInput)?;
        let (config, outbox) = self.common.client.open_config_and_outbox()?;
        let mut new_passphrase = self.allow_replies.then(Passphrase::generate);
        let passphrase = if self.follow_up {
            errln!("{FOLLOW_UP_WARNING}");
            Some(read_passphrase(self.passphrase_file.as_deref())?)
        } else {
            new_passphrase.clone()
        };
        // From here on, a signal must not end the process before it has removed the attempt's files.
        let stop = create_stop_token();
        let attempt = SendAttempt::start(&outbox);
        // Argon2id runs before the first request, so that its duration does not show in the traffic.
        if let Some(passphrase) = passphrase {
            let network = config.authorities.network;
            tip = tip.with_long_thread(Thread::derive(passphrase, network, self.follow_up).await);
        }
        let (registration, attempt) = match attempt {
            Ok(attempt) => (attempt.register_tip(&tip), Some(attempt)),
            Err(error) => (Err(error.into()), None),
        };
        let source = stop.run_until_cancelled(open_source(&config, Some(self.common.timeout)));
        let source = source.await.ok_or(RefusalError::Stopped);
        let source = match source.with_exit_status(ExitStatus::Refused).flatten() {
            Ok(source) => source,
            Err(error) => {
                let Some(id) = outbox.find_stored_tip(&tip, config.authorities.network)? else {
                    return Err(error);
                };
                // The identifier of a long tip depends on the mailbox's key.
                let id = tip.check_standard_length().is_ok().then_some(id);
                print_outcome(self.common.json, id, ContentKind::Tip, None);
                return report_pending_tip(format!("{error:#}"), &outbox);
            }
        };
        cancel_after(&stop, self.common.timeout);
        let directory = source.get_directory();
        let mailbox = directory.match_mailbox(&self.to);
        let tip = tip.with_mailbox(mailbox.map_or(&self.to, |mailbox| &mailbox.name));
        if let Err(error) = tip.check_standard_length()
            && !directory.takes_large_packets()
            && outbox.find_stored_tip(&tip, directory.network)?.is_none()
        {
            return Err(error).with_exit_status(ExitStatus::BadInput);
        }
        let claim = outbox.claim_tip(tip.clone(), directory.network);
        let claim = claim.context("this run has posted nothing")?;
        let is_new = matches!(claim, TipClaim::New(_));
        // A stored tip is continued, so only a new one can be a second copy.
        if is_new {
            registration.context("this run has posted nothing")?;
        }
        let mut earlier_claims = if is_new { claim_entries(&source, &outbox)? } else { Vec::new() };
        // Only the page gives its tips cover, and the time in which to discard them.
        earlier_claims.retain(|claim| !claim.is_saved() && !claim.is_waiting_for_page());
        if new_passphrase.take_if(|_| !is_new).is_some() {
            errln!(
                "this tip is already pending, so it keeps the first attempt's passphrase, if any"
            );
        }
        if let Some(passphrase) = &new_passphrase {
            (self.common.print_passphrase(passphrase))
                .context("cannot print the passphrase, so the tip was not sent")?;
        }
        let tip = tip.with_id(claim.tip_id());
        let id = mailbox.map_or(tip.id(), |mailbox| tip.compute_public_id(mailbox.sealing_key));
        drop(tip);
        let (id, entry_path) = (Some(id), claim.path().map(Path::to_owned));
        let send = async {
            let sender = self.common.attach_output(&source, id, ContentKind::Tip);
            let result = show_progress(sender.send_claim(claim, stop.cancelled())).await;
            let is_pending =
                result.as_ref().is_err_and(|error| is_tip_pending(error, entry_path.as_deref()));
            if is_pending {
                print_outcome(self.common.json, id, ContentKind::Tip, None);
            } else if new_passphrase.is_some() && !matches!(result, Ok(_) | Err(SendError::Expired))
            {
                errln!("No tip was sent with that passphrase. The next attempt prints a new one.");
            }
            drop(attempt);
            // A run that has posted cover instead of the tip must end like one that saved the tip.
            let mut grace_period = RESUME_GRACE_PERIOD;
            if !source.has_posted() && result.is_err() {
                stop.run_until_cancelled(source.wait_for_mirror()).await;
                grace_period = Duration::ZERO;
            }
            cancel_after(&stop, grace_period);
            (result, is_pending)
        };
        let resume = async |claim| source.resume_in_background(claim, stop.cancelled()).await;
        let ((result, is_pending), outcomes) =
            tokio::join!(send, resume_entries(earlier_claims, resume, |_| ()));
        outcomes.iter().for_each(|outcome| errln!("earlier {outcome}"));
        result.map(drop).or_else(|error| convert_error(error, is_pending, &source, &outbox))
    }
}

impl ResumeArguments {
    pub async fn run(self) -> anyhow::Result<()> {
        let Self { common, not_to } = self;
        let (config, outbox) = common.client.open_config_and_outbox()?;
        let source = open_source(&config, Some(common.timeout)).await?;
        let stop = create_stop_token();
        cancel_after(&stop, common.timeout);
        let scan = outbox.scan_entries(config.authorities.network);
        let OutboxScan { mut claims, unclaimed_tips, errors } =
            scan.with_exit_status(ExitStatus::BadInput)?;
        let directory = source.get_directory();
        let match_name = |name: String| match directory.match_mailbox(&name) {
            Some(mailbox) => Ok(mailbox.name.clone()),
            None => Err(anyhow!("--not-to: the directory has no mailbox {name:?}")),
        };
        let not_to: anyhow::Result<Vec<_>> = not_to.into_iter().map(match_name).collect();
        let not_to = not_to.with_exit_status(ExitStatus::BadInput)?;
        claims.iter_mut().for_each(|claim| claim.exclude_recipients(&directory, &not_to));
        let tip_count = claims.iter().filter(|claim| claim.kind() != ContentKind::Cover).count();
        let tip_count = tip_count + unclaimed_tips.len();
        errln!("tips to resume from {}: {tip_count}", outbox.path().display());
        let report_outcome = |outcome: &ResumeOutcome| {
            if matches!(outcome.result, Err(SendError::Pending { .. })) {
                print_outcome(common.json, outcome.id, outcome.kind, None);
            }
            if outcome.result.is_err() {
                errln!("{outcome}");
            }
        };
        let (mut pending_count, mut failed_count) = (0, 0);
        for UnclaimedTip { path, kind, saved, .. } in unclaimed_tips {
            print_outcome(common.json, None, kind, saved.as_ref());
            if saved.is_none() {
                errln!(
                    "{} in {}: another qmix process has it",
                    describe_kind(kind),
                    path.display()
                );
                pending_count += 1;
            }
        }
        for error in errors {
            errln!("outbox: {error}");
            match error {
                FileError::Invalid { .. } => failed_count += 1,
                _ => pending_count += 1,
            }
        }
        let resume = async |claim: ClaimedEntry| {
            let sender = common.attach_output(&source, claim.tip_id(), claim.kind());
            sender.resume(claim, stop.cancelled()).await
        };
        for outcome in show_progress(resume_entries(claims, resume, report_outcome)).await {
            match outcome.result {
                Ok(_) => {}
                Err(
                    SendError::Pending { .. }
                    | SendError::Refused(_)
                    | SendError::ProxyRequired
                    | SendError::UnknownRoute
                    | SendError::Outbox(_),
                ) => pending_count += 1,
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
    /// Must succeed before the tip is stored or posted, since nothing can recover `passphrase`.
    fn print_passphrase(&self, passphrase: &Passphrase) -> io::Result<()> {
        let (mut stdout, words) = (io::stdout(), passphrase.expose_text());
        if self.json {
            return writeln!(stdout, "{}", json!({"passphrase": words}));
        }
        flush_stderr();
        writeln!(stdout, "passphrase: {words}")?;
        errln!(
            "Write the passphrase down, hide it, and clear this terminal afterwards. It is shown \
             only once, and whoever has it can read your replies and write as you."
        );
        Ok(())
    }

    /// Returns a clone of `source` that prints the receipt of an entry, unless that is cover.
    fn attach_output(&self, source: &Source, id: Option<TipId>, kind: ContentKind) -> Source {
        let is_json = self.json;
        source.clone().with_receipt_handler(move |saved| {
            if kind != ContentKind::Cover {
                print_outcome(is_json, id, kind, Some(saved));
            }
        })
    }
}

/// Only `--json` prints `id`, since a terminal's history would link this computer to the tip.
/// `saved` is `None` for a pending tip.
fn print_outcome(is_json: bool, id: Option<TipId>, kind: ContentKind, saved: Option<&Saved>) {
    if is_json {
        return outln!("{}", json!({"tip_id": id, "receipt": saved.map(describe_receipt)}));
    }
    if let Some(saved) = saved {
        outln!(
            "saved: the {} has a receipt from {} members of cascade {}",
            describe_kind(kind),
            saved.receipt.get_signers().len(),
            saved.packet.cascade
        );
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
    // A packet of format 1 has no element hash, and its inclusion is signed under its packet hash.
    let element_hash = packet.get_size().map(|_| hash_posted_element(&packet.bytes));
    json!({
        "cascade": packet.cascade,
        "epoch": packet.epoch,
        "lane": block.map(|block| block.lane),
        "height": block.map(|block| block.height),
        "packet_hash": hash_packet(&packet.bytes),
        "element_hash": element_hash,
        "signer_count": signers.len(),
        "signers": signers,
        "encoding": hex::encode(encode(receipt)),
    })
}

/// Returns whether the tip may still arrive after `error`. `entry_path` is `None` for an entry of
/// another process.
fn is_tip_pending(error: &SendError, entry_path: Option<&Path>) -> bool {
    match error {
        SendError::Pending { .. } => true,
        SendError::Refused(_)
        | SendError::ProxyRequired
        | SendError::UnknownRoute
        | SendError::Outbox(_) => entry_path.is_none_or(Path::exists),
        _ => false,
    }
}

fn report_pending_tip(cause: impl fmt::Display, outbox: &Outbox) -> anyhow::Result<()> {
    let path = outbox.path().display();
    let error = anyhow!("{cause}. The tip stays in {path}; run `qmix source resume` later");
    Err(error).with_exit_status(ExitStatus::Pending)
}

fn convert_error(
    error: SendError,
    is_pending: bool,
    source: &Source,
    outbox: &Outbox,
) -> anyhow::Result<()> {
    let (status, error) = match error {
        _ if is_pending => return report_pending_tip(error, outbox),
        SendError::Input(InputError::UnknownMailbox { ref name, .. })
            if let Some(mailbox) = source.get_directory().suggest_mailbox(name) =>
        {
            (ExitStatus::BadInput, anyhow!("{error}; did you mean {:?}?", mailbox.name))
        }
        SendError::Input(_) | SendError::ProxyRequired => (ExitStatus::BadInput, anyhow!(error)),
        SendError::Refused(_) => {
            (ExitStatus::Refused, anyhow!("{error}. The tip was not posted; try again later"))
        }
        SendError::ClosedRecipient => {
            let advice = "send it again unless an earlier run said that it may have arrived";
            (ExitStatus::Failure, anyhow!("{error}. This run has not sent the tip; {advice}"))
        }
        _ => (ExitStatus::Failure, anyhow!(error)),
    };
    Err(error).with_exit_status(status)
}

fn read_tip(mailbox: &str, path: &Path) -> anyhow::Result<Tip> {
    let is_stdin = is_standard_input(path);
    let name = if is_stdin { "standard input".into() } else { path.display().to_string() };
    let read = || -> io::Result<(Vec<u8>, u64)> {
        let mut reader = open_input(path)?;
        let mut body = Vec::with_capacity(MAX_TEXT_BYTES + 1);
        reader.by_ref().take(MAX_TEXT_BYTES as u64 + 1).read_to_end(&mut body)?;
        let excess_limit = if body.len() > MAX_TEXT_BYTES { MAX_COUNTED_BYTES } else { 0 };
        Ok((body, io::copy(&mut reader.take(excess_limit), &mut io::sink())?))
    };
    if is_stdin && io::stdin().is_terminal() {
        errln!("Type the tip, then press Ctrl-D on an empty line.");
    }
    let (body, excess_length) = read().with_context(|| format!("cannot read {name}"))?;
    let length = match excess_length {
        MAX_COUNTED_BYTES => format!("over {MAX_COUNTED_BYTES}"),
        _ => (body.len() as u64 + excess_length).to_string(),
    };
    anyhow::ensure!(
        body.len() <= MAX_TEXT_BYTES,
        "the tip has {length} bytes; expected 1 to {MAX_TIP_BYTES}, or to {MAX_TEXT_BYTES} in a \
         network with large packets"
    );
    let tip = Tip::new_long(mailbox, body)?;
    tip.check_no_passphrase()?;
    Ok(tip)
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

/// Returns a token that is cancelled by SIGINT, SIGTERM or SIGHUP.
fn create_stop_token() -> CancellationToken {
    let stop = CancellationToken::new();
    let (token, shutdown, hangup) = (stop.clone(), wait_for_shutdown(), wait_for_hangup());
    tokio::spawn(async move {
        tokio::select! {
            () = shutdown => {}
            () = hangup => {}
        }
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
        let Err(error) = &self.result else {
            return formatter.write_str("saved; run `qmix source resume` to erase its record");
        };
        let advice = match error {
            SendError::UncertainRecipient { .. } => {
                "; if it is not, run `qmix source resume --not-to NAME`, and otherwise delete the file"
            }
            SendError::Expired => "; delete the file to dismiss it",
            SendError::ClosedRecipient => "; delete the file and write the tip again",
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
    claims: Vec<ClaimedEntry>,
    resume: impl AsyncFn(ClaimedEntry) -> Result<Saved, SendError>,
    report_outcome: impl Fn(&ResumeOutcome),
) -> Vec<ResumeOutcome> {
    let resume = async |claim: ClaimedEntry| {
        let (id, kind, path) = (claim.tip_id(), claim.kind(), claim.path().into());
        ResumeOutcome { id, kind, path, result: resume(claim).await }
    };
    let outcomes: FuturesUnordered<_> = claims.into_iter().map(resume).collect();
    let outcomes =
        outcomes.filter(|outcome| std::future::ready(outcome.kind != ContentKind::Cover));
    outcomes.inspect(report_outcome).collect().await
}

#[cfg(test)]
mod tests {
    use qmix_client::source::Packet;
    use qmix_crypto::BlsSignature;
    use qmix_crypto::packet::POSTED_PACKET_BYTES;
    use qmix_protocol::api::IncludedStatement;
    use qmix_protocol::committee::{Certificate, MultiSignature};
    use qmix_protocol::{CascadeId, Epoch, MemberSet};

    use super::*;

    #[test]
    fn included_receipt_names_the_packet_hash_and_the_signed_element_hash() {
        let bytes = vec![9; POSTED_PACKET_BYTES].into();
        let packet = Packet { cascade: CascadeId(0), epoch: Epoch(1), bytes };
        let query = packet.build_query();
        let signature =
            MultiSignature { signers: MemberSet::EMPTY, signature: BlsSignature([0; 48]) };
        let receipt =
            Receipt::Decided(Certificate { statement: IncludedStatement(query), signature });
        let object = describe_receipt(&Saved { packet: packet.clone(), receipt, post_count: 1 });
        assert_eq!(object["packet_hash"], json!(hash_packet(&packet.bytes)));
        assert_eq!(object["element_hash"], json!(query.packet_hash));
        assert_ne!(object["packet_hash"], object["element_hash"]);
    }
}
