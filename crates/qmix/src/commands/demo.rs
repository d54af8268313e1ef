//! `qmix demo`.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use qmix_client::source::{SendError, Source, Tip};
use qmix_crypto::TipId;
use qmix_newsroom::{ExitNetwork, Follower, Inbox, StoredTip};
use qmix_relay::process::wait_for_shutdown;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{Instant, MissedTickBehavior, interval, sleep, timeout};

use crate::devnet::{Devnet, NetworkSpec, get_mailbox_name};
use crate::outln;

const TIP_COUNT: u32 = 200;
const SEND_INTERVAL: Duration = Duration::from_millis(20);
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
const PROGRESS_INTERVAL: Duration = Duration::from_secs(2);
/// Generous, because two cores without AVX-512 take about half a minute for each batch.
const DEMO_TIMEOUT: Duration = Duration::from_secs(900);

#[derive(Debug, clap::Args)]
pub struct Arguments {}

impl Arguments {
    pub async fn run(self) -> Result<()> {
        let shutdown = wait_for_shutdown();
        let root = tempfile::Builder::new().prefix("qmix-demo-").tempdir()?;
        tokio::select! {
            result = timeout(DEMO_TIMEOUT, run_demo(root.path())) => {
                result.with_context(|| format!("the demo did not finish in {DEMO_TIMEOUT:?}"))?
            }
            () = shutdown => bail!("the demo was interrupted"),
        }
    }
}

enum Outcome {
    Saved,
    Delivered { mailbox: u32, tip: StoredTip },
    Failed(anyhow::Error),
}

struct SentTip {
    mailbox: u32,
    body: String,
    send_time: Instant,
    /// The time from the submission to the inbox.
    latency: Option<Duration>,
}

struct Demo {
    source: Source,
    mailbox_count: u32,
    tips: BTreeMap<TipId, SentTip>,
    saved_count: u32,
    delivered_count: u32,
    sender: mpsc::UnboundedSender<Outcome>,
    outcomes: mpsc::UnboundedReceiver<Outcome>,
    tasks: JoinSet<()>,
}

async fn run_demo(root: &Path) -> Result<()> {
    let spec = NetworkSpec::generate_default();
    let mut devnet = Devnet::start(&spec, root, spec.reserve_ports()?).await?;
    outln!(
        "Started {} relay processes in {} groups of {}. They are generating their keys.",
        devnet.processes.len(),
        spec.group_count,
        spec.group_size
    );
    devnet.wait_until_ready().await?;

    let (sender, outcomes) = mpsc::unbounded_channel();
    let mut demo = Demo {
        source: Source::open(&devnet.client_config).await?,
        mailbox_count: spec.mailbox_count,
        tips: BTreeMap::new(),
        saved_count: 0,
        delivered_count: 0,
        sender,
        outcomes,
        tasks: JoinSet::new(),
    };
    let exit_network = ExitNetwork::open(&devnet.client_config).await?;
    for mailbox in 0..spec.mailbox_count {
        let key = spec.derive_newsroom_key(mailbox);
        demo.follow_mailbox(
            mailbox,
            Follower::start(&exit_network, key, Inbox::open_in_memory()?)?,
        );
    }

    outln!("Sending {TIP_COUNT} tips to {} newsrooms.", spec.mailbox_count);
    demo.send_tips(0..TIP_COUNT / 2).await?;
    demo.wait_until(|demo| demo.saved_count == TIP_COUNT / 2).await?;
    for group in 0..spec.group_count {
        let mut members =
            rand::seq::index::sample(&mut rand::rng(), spec.group_size.into(), 2).into_vec();
        members.sort_unstable();
        devnet.processes.retain(|process| {
            process.relay.group != group || !members.contains(&process.relay.member.into())
        });
        outln!("Killed members {} and {} of group {group}.", members[0], members[1]);
    }
    demo.send_tips(TIP_COUNT / 2..TIP_COUNT).await?;
    demo.wait_until(|demo| (demo.saved_count, demo.delivered_count) == (TIP_COUNT, TIP_COUNT))
        .await?;

    let mut latencies: Vec<_> = demo.tips.values().filter_map(|tip| tip.latency).collect();
    latencies.sort_unstable();
    outln!(
        "All {} tips were saved and arrived exactly once, unaltered.\n\
         From submission to inbox: median {:.1?}, slowest {:.1?}.",
        latencies.len(),
        latencies[latencies.len() / 2],
        latencies[latencies.len() - 1]
    );
    Ok(())
}

impl Demo {
    fn follow_mailbox(&mut self, mailbox: u32, mut follower: Follower) {
        let sender = self.sender.clone();
        self.tasks.spawn(async move {
            let error = loop {
                match follower.next_tips().await {
                    Ok((_, tips)) => tips.into_iter().for_each(|tip| {
                        sender.send(Outcome::Delivered { mailbox, tip }).ok();
                    }),
                    Err(error) => break error,
                }
            };
            sender.send(Outcome::Failed(error.into())).ok();
        });
    }

    async fn send_tips(&mut self, numbers: std::ops::Range<u32>) -> Result<()> {
        for number in numbers {
            let (mailbox, body) = (number % self.mailbox_count, format!("Demo tip {number}"));
            let tip = Tip::new(get_mailbox_name(mailbox), body.clone())?;
            self.tips.insert(
                tip.id(),
                SentTip { mailbox, body, send_time: Instant::now(), latency: None },
            );
            let (source, sender) = (self.source.clone(), self.sender.clone());
            self.tasks.spawn(async move {
                let outcome = loop {
                    match source.send(tip.clone(), DEMO_TIMEOUT).await {
                        Ok(_) => break Outcome::Saved,
                        // Nothing was posted, so it is safe to try again.
                        Err(SendError::Refused(_)) => sleep(RETRY_INTERVAL).await,
                        Err(error) => break Outcome::Failed(error.into()),
                    }
                };
                sender.send(outcome).ok();
            });
            sleep(SEND_INTERVAL).await;
        }
        Ok(())
    }

    /// Checks outcomes and prints progress until `is_done` holds and no outcome is waiting.
    async fn wait_until(&mut self, is_done: impl Fn(&Self) -> bool) -> Result<()> {
        let mut progress = interval(PROGRESS_INTERVAL);
        progress.set_missed_tick_behavior(MissedTickBehavior::Delay);
        progress.reset();
        while !is_done(self) || !self.outcomes.is_empty() {
            tokio::select! {
                Some(outcome) = self.outcomes.recv() => self.check_outcome(outcome)?,
                _ = progress.tick() => self.print_progress(),
            }
        }
        self.print_progress();
        Ok(())
    }

    fn print_progress(&self) {
        let Self { tips, saved_count, delivered_count, .. } = self;
        outln!("  sent {:3}  saved {saved_count:3}  delivered {delivered_count:3}", tips.len());
    }

    fn check_outcome(&mut self, outcome: Outcome) -> Result<()> {
        match outcome {
            Outcome::Saved => self.saved_count += 1,
            Outcome::Delivered { mailbox, tip } => {
                let sent = (self.tips.get_mut(&tip.tip_id))
                    .with_context(|| format!("mailbox {mailbox} has a tip that nobody sent"))?;
                ensure!(
                    sent.mailbox == mailbox && sent.body.as_bytes() == tip.body,
                    "{:?} for mailbox {} arrived altered or in mailbox {mailbox}",
                    sent.body,
                    sent.mailbox
                );
                let previous_latency = sent.latency.replace(sent.send_time.elapsed());
                ensure!(previous_latency.is_none(), "{:?} arrived twice", sent.body);
                self.delivered_count += 1;
            }
            Outcome::Failed(error) => return Err(error),
        }
        Ok(())
    }
}
