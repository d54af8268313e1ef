//! `qmix status`.

mod adaptive_timeout;
mod diagnosis;
mod open_set;
mod report;
pub mod sizing;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use qmix_client::config::ClientConfig;
use qmix_client::connection::Connection;
use qmix_client::directory::{DirectoryLoader, RELAY_FILE_PATH};
use qmix_client::source::get_unix_minute;
use qmix_protocol::directory::{Cascade, Directory, MAX_DIRECTORY_BYTES, RelayDescriptor};
use qmix_relay::monitoring::RelayStatus;
use rand::seq::SliceRandom;
use tokio::sync::Semaphore;
use tokio::task::JoinSet;

use crate::authority::has_conflicting_version;
use crate::exit::{ExitStatus, WithExitStatus};
use crate::{console, errln};
use adaptive_timeout::AdaptiveTimeout;
pub use diagnosis::Answers;
use diagnosis::diagnose_network;
use report::Health;
pub use report::format_bytes;

const DIRECT_TIMEOUT: Duration = Duration::from_secs(4);
const PROXY_TIMEOUT: Duration = Duration::from_secs(45);
const MAX_STATUS_BYTES: usize = 256 << 10;
/// More than the faulty members of a cascade.
const MAX_DOWNLOAD_COUNT: usize = 7;
/// Stays under the usual limit of 1,024 open files.
const MAX_CONNECTION_COUNT: usize = 900;

#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// The network's client.toml
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
    /// List healthy members too
    #[arg(long, conflicts_with = "json")]
    all: bool,
}

impl Arguments {
    pub async fn run(self) -> Result<()> {
        let config = ClientConfig::load(&self.config).with_exit_status(ExitStatus::BadInput)?;
        let loader = DirectoryLoader::new(config.clone());
        let loaded = loader.load().await?;
        if let Some(warning) = loaded.warning {
            errln!("warning: using the cached directory: {warning}");
        }
        let mut directory = loaded.directory;
        let mut answers = query_relays(iter_relays(&directory), config.proxy.clone()).await;
        let proxy = config.proxy.as_deref();
        if let Some(newer) = fetch_newer_directory(&loader, &directory, &answers, proxy).await {
            let (old_version, version) = (directory.version, newer.version);
            errln!(
                "warning: the mirror has directory version {old_version}, and relays have {version}"
            );
            directory = newer;
            answers = query_relays(iter_relays(&directory), config.proxy.clone()).await;
        }
        let clock = sizing::MedianClock::compute(&answers, None);
        if let Some(error) = clock.and_then(|clock| clock.describe_error(get_unix_minute())) {
            errln!("warning: this computer's clock is {error}");
        }
        let report = diagnose_network(&directory, &answers);
        let text = match self.json {
            true => serde_json::to_string(&report)? + "\n",
            false => report.format_text(self.all),
        };
        console::write_output(&text)?;
        let version = directory.version;
        let digest = loader.watch_file().borrow().as_ref().map(|file| file.digest);
        let is_forked = |digest| has_conflicting_version(&directory, version, digest, &answers);
        ensure!(
            !digest.is_some_and(is_forked),
            "relays have another directory of version {version} than this computer; the authority \
             must publish a new version that continues theirs"
        );
        ensure!(
            answers.is_empty() || answers.values().any(Result::is_ok),
            "no relay has answered, so either this computer's link or all cascades are down"
        );
        let down_count = report.cascades.iter().filter(|item| item.health == Health::Down).count();
        ensure!(down_count == 0, "{down_count} of {} cascades are down", report.cascades.len());
        Ok(())
    }
}

fn iter_relays(directory: &Directory) -> impl Iterator<Item = &RelayDescriptor> {
    directory.cascades.iter().flat_map(Cascade::iter_members)
}

pub fn get_timeout(proxy: Option<&str>) -> Duration {
    if proxy.is_some() { PROXY_TIMEOUT } else { DIRECT_TIMEOUT }
}

/// Downloads from the relays that name a newer version than `directory`. A stale mirror would
/// otherwise hide the active cascades.
async fn fetch_newer_directory(
    loader: &DirectoryLoader,
    directory: &Directory,
    answers: &Answers,
    proxy: Option<&str>,
) -> Option<Arc<Directory>> {
    let get_version = |relay: &RelayDescriptor| {
        answers[&relay.identity.signing_key].as_ref().map_or(0, |status| status.directory_version)
    };
    let mut relays = Vec::from_iter(iter_relays(directory));
    relays.retain(|relay| get_version(relay) > directory.version);
    relays.shuffle(&mut rand::rng());
    for relay in relays.into_iter().take(MAX_DOWNLOAD_COUNT) {
        if get_version(relay) <= loader.get_directory()?.version {
            continue;
        }
        let download = async {
            Connection::open(relay, proxy).await?.get(RELAY_FILE_PATH, MAX_DIRECTORY_BYTES).await
        };
        // A relay's claim may be false, so a failure is no finding.
        if let Ok(Ok(bytes)) = tokio::time::timeout(get_timeout(proxy), download).await {
            loader.import_file(&bytes, &relay.name).ok();
        }
    }
    loader.get_directory().filter(|newest| newest.version > directory.version)
}

/// Asks each relay once, concurrently.
pub async fn query_relays(
    relays: impl Iterator<Item = &RelayDescriptor>,
    proxy: Option<String>,
) -> Answers {
    let relays: BTreeMap<_, _> = relays.map(|relay| (relay.identity.signing_key, relay)).collect();
    let timeout = Arc::new(AdaptiveTimeout::new(relays.len(), get_timeout(proxy.as_deref())));
    let slots = Arc::new(Semaphore::new(MAX_CONNECTION_COUNT));
    let queries = relays.into_iter().map(|(key, relay)| {
        let (relay, proxy, slots) = (relay.clone(), proxy.clone(), slots.clone());
        let timeout = timeout.clone();
        async move {
            let _slot = slots.acquire().await;
            let answer = timeout.run_request(fetch_status(&relay, proxy.as_deref()));
            let answer = match answer.await {
                Ok(result) => result.map_err(|error| error.to_string()),
                Err(timeout) => {
                    Err(format!("{} timed out after {timeout:.0?}", relay.public_address))
                }
            };
            (key, answer)
        }
    });
    queries.collect::<JoinSet<_>>().join_all().await.into_iter().collect()
}

async fn fetch_status(relay: &RelayDescriptor, proxy: Option<&str>) -> Result<RelayStatus> {
    let body = Connection::open(relay, proxy).await?.get("/v1/status", MAX_STATUS_BYTES).await?;
    Ok(serde_json::from_slice(&body)?)
}
