//! One machine's sources and newsrooms.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use qmix_client::source::Source;
use qmix_newsroom::{ExitNetwork, Follower, Inbox};
use rayon::prelude::*;
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::sleep;

use super::agent::Agent;
use super::load::Load;
use super::outcomes::Outcomes;
use super::record::{Record, TABLE_INTERVAL};
use super::usage::measure_process;

const DRAIN_POLL_INTERVAL: Duration = Duration::from_millis(200);
/// Newsrooms keep fetching for this long after the last tip, which would reveal a late repeat.
const LINGER_DURATION: Duration = Duration::from_secs(3);
/// This many followers of a machine, which have its busiest buckets, get connections of their own, as
/// real newsrooms have. The others share one set, and with it one TCP window for each member.
const SEPARATE_FOLLOWER_COUNT: usize = 32;
/// Limit on those followers times the cascades, each of which takes a socket for every exit member.
/// With more cascades a bucket's pages are smaller, so fewer followers need a window of their own.
const MAX_SEPARATE_SUBSCRIPTION_COUNT: usize = 192;
/// Later mailboxes have such small pages that they always share connections. Each set of connections
/// verifies every batch certificate, which a small machine with few mailboxes cannot afford.
const MAX_SEPARATE_MAILBOX_COUNT: u32 = 512;

/// The newsrooms stop when this is dropped.
struct Newsrooms {
    _tasks: JoinSet<()>,
    /// Each set of connections, with the number of followers that use it.
    networks: Vec<(ExitNetwork, u64)>,
}

/// Records what the clients have observed, even if the run is cancelled.
struct FlushGuard {
    load: Arc<Load>,
    newsrooms: Newsrooms,
    start_cpu_ms: u64,
}

impl Drop for FlushGuard {
    fn drop(&mut self) {
        let outcomes = &self.load.outcomes;
        outcomes.flush_tables();
        for (network, follower_count) in &self.newsrooms.networks {
            let cascades = network.list_received_bytes().into_iter();
            outcomes.agent.recorder.record(Record::Downloads {
                follower_count: *follower_count,
                member_bytes: cascades.map(|(cascade, bytes)| (cascade.0, bytes)).collect(),
            });
        }
        outcomes.agent.recorder.record(Record::ClientTotals {
            cpu_ms: get_cpu_ms().saturating_sub(self.start_cpu_ms),
            invalid_packet_count: self.load.get_invalid_packet_count(),
            resubmission_count: self.load.get_resubmission_count(),
        });
    }
}

fn get_cpu_ms() -> u64 {
    measure_process(std::process::id()).map_or(0, |usage| usage.cpu_ms)
}

/// Offers the load, and returns when this machine's newsrooms have their tips or at the timeout.
/// `wait_for_start` is awaited once the clients are ready, and must leave the clock started.
pub async fn run_clients(
    agent: &Arc<Agent>,
    wait_for_start: impl Future<Output = Result<()>>,
) -> Result<()> {
    let outcomes = Arc::new(Outcomes::new(agent.clone()));
    let expected_tips = list_expected_tips(&outcomes);
    let config = agent.client_config.clone();
    let source = Source::open(&config).await?;
    let exit_network =
        agent.newsroom_runtime.spawn(async move { ExitNetwork::open(&config).await });
    let newsrooms = start_newsrooms(&outcomes, &exit_network.await??)?;
    wait_for_start.await?;
    agent.clock.sleep_until(0.0).await;

    let load = Arc::new(Load::new(outcomes.clone(), source));
    let _guard = FlushGuard { load: load.clone(), newsrooms, start_cpu_ms: get_cpu_ms() };
    let drain = async {
        tokio::spawn(load.run()).await?;
        for tip in expected_tips {
            while !outcomes.is_settled(tip) {
                sleep(DRAIN_POLL_INTERVAL).await;
            }
        }
        sleep(LINGER_DURATION).await;
        Ok(())
    };
    let flush_periodically = async {
        loop {
            sleep(TABLE_INTERVAL).await;
            outcomes.flush_tables();
        }
    };
    tokio::select! {
        result = drain => result,
        result = flush_periodically => result,
        () = agent.clock.sleep_until(agent.get_timeout_seconds()) => Ok(()),
    }
}

/// Returns the tips for this machine's mailboxes.
fn list_expected_tips(outcomes: &Outcomes) -> Vec<u64> {
    let Outcomes { agent, workload, .. } = outcomes;
    let is_expected = |&index: &u64| {
        agent.placement.clients.get_newsroom_machine(workload.get_tip(index).mailbox)
            == agent.machine
    };
    (0..workload.tip_count()).into_par_iter().filter(is_expected).collect()
}

fn start_newsrooms(outcomes: &Arc<Outcomes>, network: &ExitNetwork) -> Result<Newsrooms> {
    let _runtime_guard = outcomes.agent.newsroom_runtime.enter();
    let Agent { scenario, placement, machine, .. } = &*outcomes.agent;
    let local_mailboxes: Vec<u32> = (0..scenario.traffic.mailboxes)
        .filter(|&mailbox| placement.clients.get_newsroom_machine(mailbox) == *machine)
        .collect();
    let open_inbox = |&mailbox: &u32| Ok((mailbox, Inbox::open_in_memory()?));
    let inboxes: Vec<_> = local_mailboxes.par_iter().map(open_inbox).collect::<Result<_>>()?;
    let separate_count = SEPARATE_FOLLOWER_COUNT
        .min(MAX_SEPARATE_SUBSCRIPTION_COUNT / scenario.topology.cascades as usize);
    let (mut tasks, mut networks) = (JoinSet::new(), vec![(network.clone(), 0)]);
    for (index, shared_inboxes) in
        inboxes.chunks(placement.clients.mailboxes_per_follower as usize).enumerate()
    {
        let (offline, online): (Vec<_>, Vec<_>) = (shared_inboxes.iter().cloned())
            .partition(|(mailbox, _)| scenario.traffic.is_mailbox_offline(*mailbox));
        for (inboxes, start_seconds) in
            [(online, f64::NEG_INFINITY), (offline, scenario.duration_seconds)]
        {
            let Some(&(first_mailbox, _)) = inboxes.first() else { continue };
            let network = if index < separate_count && first_mailbox < MAX_SEPARATE_MAILBOX_COUNT {
                networks.push((network.open_separate_connections(), 0));
                networks.last_mut().expect("it was just added")
            } else {
                &mut networks[0]
            };
            network.1 += 1;
            let (outcomes, network) = (outcomes.clone(), network.0.clone());
            tasks.spawn(async move {
                outcomes.agent.clock.sleep_until(start_seconds).await;
                let result = follow_mailboxes(&outcomes, &network, inboxes).await;
                if let Err(error) = result.context(format!("newsroom {first_mailbox} failed")) {
                    outcomes.agent.recorder.record_failure(&error);
                }
            });
        }
    }
    Ok(Newsrooms { _tasks: tasks, networks })
}

async fn follow_mailboxes(
    outcomes: &Arc<Outcomes>,
    network: &ExitNetwork,
    inboxes: Vec<(u32, Inbox)>,
) -> Result<()> {
    let spec = &outcomes.agent.placement.spec;
    let recipients =
        inboxes.iter().map(|(mailbox, inbox)| (spec.derive_newsroom_key(*mailbox), inbox.clone()));
    let mut follower = Follower::dangerously_start_without_spool(network, recipients.collect())?;
    loop {
        let (index, tips) = follower.next_tips().await?;
        let (outcomes, (mailbox, inbox)) = (outcomes.clone(), inboxes[index].clone());
        spawn_blocking(move || {
            outcomes.record_deliveries(mailbox, &tips);
            // This bounds memory. The inbox keeps the hashes with which it discards repeats.
            inbox.delete_tips(&tips.iter().map(|tip| tip.sequence).collect::<Vec<_>>())
        })
        .await??;
    }
}
