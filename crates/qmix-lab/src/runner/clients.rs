//! One machine's sources and newsrooms.

use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use qmix_client::config::ClientConfig;
use qmix_client::source::Source;
use qmix_crypto::load_generator::dangerously_enable_shortcuts;
use qmix_newsroom::{ExitNetwork, Follower, Inbox};
use rayon::prelude::*;
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::{sleep, timeout};

use super::agent::{Agent, get_file_limit};
use super::load::Load;
use super::outcomes::Outcomes;
use super::record::{Record, TABLE_INTERVAL};
use super::usage::measure_process;
use crate::scenario::Scenario;

const DRAIN_POLL_INTERVAL: Duration = Duration::from_millis(200);
/// Newsrooms keep fetching for this long after the last tip, which would reveal a late repeat.
const LINGER_DURATION: Duration = Duration::from_secs(3);
/// Bound on the wait for the newsrooms' first connections, which precede the load.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(20);
/// With `light_clients`, this many followers of a machine, which have its busiest buckets, get
/// connections of their own. The others share one set, and with it one TCP window for each member.
const SEPARATE_FOLLOWER_COUNT: usize = 32;
/// Limit on those followers times the cascades, each of which takes a socket for every exit member.
/// With more cascades a bucket's pages are smaller, so fewer followers need a window of their own.
const MAX_SEPARATE_SUBSCRIPTION_COUNT: usize = 192;

/// The newsrooms stop when this is dropped.
struct Newsrooms {
    _tasks: JoinSet<()>,
    /// Each set of connections, with the number of followers that use it.
    networks: Vec<(ExitNetwork, u64)>,
}

impl Newsrooms {
    /// Waits until each set of connections has had an answer from each cascade.
    async fn wait_until_connected(&self) {
        for (network, _) in &self.networks {
            while network.list_received_bytes().values().any(|bytes| bytes.iter().sum::<u64>() == 0)
            {
                sleep(DRAIN_POLL_INTERVAL).await;
            }
        }
    }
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
        self.load.pages.record_counts(&outcomes.agent.recorder);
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
            connection_count: self.load.get_connection_count(),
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
    let spec = &agent.placement.spec;
    let identities: Vec<_> =
        spec.list_relays().into_par_iter().map(|relay| spec.derive_identity(relay)).collect();
    dangerously_enable_shortcuts(&identities);
    let outcomes = Arc::new(Outcomes::new(agent.clone()));
    let expected_tips = list_expected_tips(&outcomes);
    // A deployed client has a mirror's URL, and polls less often than one with a path.
    let poll_seconds = NonZeroU32::new(ClientConfig::DEFAULT_URL_POLL_SECONDS);
    let config = ClientConfig { poll_seconds, ..agent.client_config.clone() };
    let source = match agent.scenario.traffic.light_clients {
        true => Source::open(&config).await?,
        false => Source::open_in_fixed_time(&config, CONNECT_TIMEOUT).await?,
    };
    let exit_network =
        agent.newsroom_runtime.spawn(async move { ExitNetwork::open(&config).await });
    let newsrooms = start_newsrooms(&outcomes, &exit_network.await??)?;
    tokio::select! {
        _ = timeout(CONNECT_TIMEOUT, newsrooms.wait_until_connected()) => {}
        () = agent.clock.sleep_until(0.0) => {}
    }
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

/// Returns how many followers of this process get connections of their own. Real clients may take
/// half of the limit on open files, which leaves the rest to the sources.
fn compute_separate_follower_count(scenario: &Scenario) -> usize {
    let cascade_count = scenario.topology.cascades as usize;
    if scenario.traffic.light_clients {
        return SEPARATE_FOLLOWER_COUNT.min(MAX_SEPARATE_SUBSCRIPTION_COUNT / cascade_count);
    }
    get_file_limit() / 2 / (cascade_count * usize::from(scenario.topology.group_size))
}

fn start_newsrooms(outcomes: &Arc<Outcomes>, network: &ExitNetwork) -> Result<Newsrooms> {
    let _runtime_guard = outcomes.agent.newsroom_runtime.enter();
    let Agent { scenario, placement, machine, .. } = &*outcomes.agent;
    let local_mailboxes: Vec<u32> = (0..scenario.traffic.mailboxes)
        .filter(|&mailbox| placement.clients.get_newsroom_machine(mailbox) == *machine)
        .collect();
    let open_inbox = |&mailbox: &u32| Ok((mailbox, Inbox::open_in_memory()?));
    let inboxes: Vec<_> = local_mailboxes.par_iter().map(open_inbox).collect::<Result<_>>()?;
    let separate_count = compute_separate_follower_count(scenario);
    let (mut tasks, mut networks) = (JoinSet::new(), vec![(network.clone(), 0)]);
    let get_follower = |(mailbox, _): &(u32, Inbox)| placement.clients.get_follower_index(*mailbox);
    for (index, shared_inboxes) in
        inboxes.chunk_by(|a, b| get_follower(a) == get_follower(b)).enumerate()
    {
        let (offline, online): (Vec<_>, Vec<_>) = (shared_inboxes.iter().cloned())
            .partition(|(mailbox, _)| scenario.traffic.is_mailbox_offline(*mailbox));
        for (inboxes, start_seconds) in
            [(online, f64::NEG_INFINITY), (offline, scenario.duration_seconds)]
        {
            let Some(&(first_mailbox, _)) = inboxes.first() else { continue };
            for _ in inboxes.iter().filter(|_| !scenario.traffic.light_clients) {
                let (agent, network) = (outcomes.agent.clone(), network.clone());
                tasks.spawn(async move {
                    agent.clock.sleep_until(start_seconds.max(0.0)).await;
                    network.run_background_requests().await
                });
            }
            let network = if index < separate_count {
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
