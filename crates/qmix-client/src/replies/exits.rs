//! Requests to the relays that serve one cascade's reply files.

use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use qmix_protocol::certificate::BatchStatement;
use qmix_protocol::directory::{Directory, MAX_DIRECTORY_BYTES, RelayDescriptor, SignedDirectory};
use qmix_protocol::replies::{
    LookupRequest, LookupResponse, MAX_DOWNLOAD_BYTES, ReplyFile, ReplyLog, ReplyStatus,
};
use qmix_protocol::{CascadeId, Epoch};
use rand::seq::SliceRandom;
use tokio::time::{Instant, sleep_until, timeout};

use super::ReplyError;
use crate::config::ClientConfig;
use crate::connection::{Connection, ConnectionError};
use crate::directory::{DirectoryLoader, RELAY_FILE_PATH, RELAY_VERSION_PATH};
use crate::threads::run_blocking;

/// Limit on the download of about 1 MiB, which may pass through Tor.
pub(super) const REQUEST_TIMEOUT: Duration = Duration::from_secs(60);
/// A download that takes longer is also requested from the next member.
const MIN_HEDGE_DELAY: Duration = Duration::from_secs(2);

/// Limit on the download of a directory version that only Byzantine members may have claimed.
const UNCONFIRMED_VERSION_TIMEOUT: Duration = Duration::from_secs(10);

/// Opens a new connection for each download and each status.
pub(super) struct ExitClient<'a> {
    cascade: CascadeId,
    /// In random order.
    relays: Vec<RelayDescriptor>,
    proxy: Option<&'a str>,
}

/// Returns an empty log for `cascade`.
pub(super) fn create_log(directory: &Directory, cascade: CascadeId) -> Option<ReplyLog> {
    directory.get_bucket_group(cascade)?.build_committee(directory.network).ok().map(ReplyLog::new)
}

/// Adds `files` to `log`, up to the first invalid one.
pub(super) async fn insert_files(log: &mut ReplyLog, files: Vec<Arc<ReplyFile>>) {
    let mut copy = log.clone();
    *log = run_blocking(move || {
        files.into_iter().try_for_each(|file| copy.insert_file(file)).ok();
        copy
    })
    .await;
}

impl<'a> ExitClient<'a> {
    pub fn new(directory: &Directory, cascade: CascadeId, proxy: Option<&'a str>) -> Self {
        let group = directory.get_bucket_group(cascade);
        let mut relays = group.map_or_else(Vec::new, |group| group.relays.to_vec());
        relays.shuffle(&mut rand::rng());
        Self { cascade, relays, proxy }
    }

    async fn post<T: BorshDeserialize>(
        &self,
        connection: &mut Connection,
        operation: &str,
        body: impl BorshSerialize,
    ) -> Result<T, ConnectionError> {
        let path = format!("/v1/cascades/{}/buckets/{operation}", self.cascade);
        connection.post_borsh(&path, &body, MAX_DOWNLOAD_BYTES).await
    }

    /// Returns the member's status and its expiry epoch.
    async fn request_status(&self, relay: &RelayDescriptor) -> Option<(ReplyStatus, Epoch)> {
        let connection = &mut Connection::open(relay, self.proxy).await.ok()?;
        let status = self.post(connection, "reply-status", ()).await.ok()?;
        Some((status, self.post(connection, "reply-expiry", ()).await.ok()?))
    }

    async fn request_files(
        &self,
        relay: &RelayDescriptor,
        epochs: (Epoch, Epoch),
    ) -> Result<Vec<Arc<ReplyFile>>, ConnectionError> {
        self.post(&mut Connection::open(relay, self.proxy).await?, "reply-files", epochs).await
    }

    /// Returns the response to `request` that f+1 members give.
    pub async fn look_up_replies(
        &self,
        log: &ReplyLog,
        request: &LookupRequest,
    ) -> Result<LookupResponse, ReplyError> {
        let look_up = |relay| async move {
            let connection = &mut Connection::open(relay, self.proxy).await?;
            self.post::<LookupResponse>(connection, "reply-lookup", request).await
        };
        let requests = self.relays.iter().map(|relay| timeout(REQUEST_TIMEOUT, look_up(relay)));
        let (mut requests, mut responses) = (FuturesUnordered::from_iter(requests), Vec::new());
        while let Some(result) = requests.next().await {
            let Ok(Ok(response)) = result else { continue };
            if responses.iter().filter(|&other| *other == response).count()
                >= log.committee.fault_count()
            {
                return Ok(response);
            }
            responses.push(response);
        }
        Err(ReplyError::NoAgreement(self.cascade))
    }

    /// Raises the head of `log` to the highest among 2f+1 valid responses, of which one is from an
    /// honest signer of the newest file, and its expiry epoch to their median. Returns the latest
    /// batch that they prove.
    pub async fn fetch_head(
        &self,
        log: &mut ReplyLog,
    ) -> Result<Option<BatchStatement>, ReplyError> {
        let request_status = |relay| timeout(REQUEST_TIMEOUT, self.request_status(relay));
        let mut requests = FuturesUnordered::from_iter(self.relays.iter().map(request_status));
        let (mut batches, mut expiry_epochs) = (Vec::new(), Vec::new());
        while batches.len() < log.committee.quorum_size() {
            let response = requests.next().await.ok_or(ReplyError::NoQuorum(self.cascade))?;
            if let Ok(Some((ReplyStatus { head, latest_batch, .. }, expiry_epoch))) = response
                && head.is_none_or(|head| log.raise_head(&head).is_ok())
                && latest_batch.iter().all(|item| log.committee.verify_certificate(item).is_some())
            {
                batches.push(latest_batch.map(|certificate| certificate.statement));
                expiry_epochs.push(expiry_epoch);
            }
        }
        log.raise_expiry_epoch(log.select_expiry_epoch(expiry_epochs));
        Ok(batches.into_iter().flatten().max_by_key(|batch| batch.position.number))
    }

    /// Downloads the files of the ascending `epochs`. Each request goes to the member that has taken
    /// the least time so far, and a member that fails is not asked again. While a request is late,
    /// up to f further members get it too, so that stalled ones delay it only by seconds. On a link
    /// that is too slow for a whole response, it requests fewer files at a time.
    pub async fn fetch_files(
        &self,
        log: &mut ReplyLog,
        mut epochs: Vec<Epoch>,
    ) -> Result<(), ReplyError> {
        let mut members = Vec::from_iter(self.relays.iter().map(|relay| (Duration::ZERO, relay)));
        let (mut hedge_delay, mut hedge_count) = (MIN_HEDGE_DELAY, log.committee.fault_count());
        let (mut max_file_count, mut refusal_count) = (epochs.len(), 0);
        while let Some(&epoch) = epochs.first() {
            let file_count = max_file_count.min(epochs.len());
            let last_epoch = epochs[file_count - 1];
            if members.is_empty() {
                return Err(ReplyError::MissingFile { cascade: self.cascade, epoch });
            }
            members.sort_by_key(|(total_time, _)| *total_time);
            let start_time = Instant::now();
            let get_request_time = |index: usize| start_time + hedge_delay * index as u32;
            let requests =
                members.iter().take(hedge_count + 1).enumerate().map(|(index, member)| {
                    let request_time = get_request_time(index);
                    let request = self.request_files(member.1, (epoch, last_epoch));
                    async move {
                        sleep_until(request_time).await;
                        (index, timeout(REQUEST_TIMEOUT, request).await)
                    }
                });
            let (index, response) =
                FuturesUnordered::from_iter(requests).next().await.expect("a member remains");
            let durations =
                Vec::from_iter((0..=hedge_count).map(|item| get_request_time(item).elapsed()));
            members.iter_mut().zip(&durations).for_each(|(member, time)| member.0 += *time);
            if response.is_err() && hedge_count > 0 {
                // Even the honest member was late, so the local link is too slow for several copies.
                hedge_count = 0;
                continue;
            } else if response.is_err() && file_count > 1 {
                max_file_count = 1;
                continue;
            }
            refusal_count += usize::from(matches!(
                response,
                Ok(Err(ConnectionError::Status { status: 413, .. }))
            ));
            if refusal_count > log.committee.fault_count() {
                return Err(ReplyError::TooManyReplies(self.cascade));
            }
            insert_files(log, response.ok().and_then(Result::ok).unwrap_or_default()).await;
            epochs.retain(|&epoch| log.is_missing(epoch));
            if log.is_missing(epoch) {
                members.remove(index);
            } else {
                hedge_delay = MIN_HEDGE_DELAY.max(2 * durations[index]);
                if durations[index] < REQUEST_TIMEOUT / 4 {
                    max_file_count = max_file_count.saturating_mul(2);
                }
            }
        }
        Ok(())
    }

    /// Asks the members for their directory versions, and returns a successor of `known` if one of
    /// the first 2f+1 that answer has it.
    pub async fn fetch_newer_directory(
        &self,
        config: &ClientConfig,
        known: &Directory,
    ) -> Result<Option<Directory>, ReplyError> {
        let request_version = |relay| async move {
            let mut connection = Connection::open(relay, self.proxy).await.ok()?;
            let version: u64 = connection.get_borsh(RELAY_VERSION_PATH, 1024).await.ok()?;
            Some((version, relay))
        };
        let requests =
            self.relays.iter().map(|relay| timeout(REQUEST_TIMEOUT, request_version(relay)));
        let fault_count = self.relays.len().saturating_sub(1) / 3;
        let mut claims: Vec<_> = FuturesUnordered::from_iter(requests)
            .filter_map(|response| std::future::ready(response.ok().flatten()))
            .take(2 * fault_count + 1)
            .collect()
            .await;
        if claims.len() <= 2 * fault_count {
            return Err(ReplyError::NoQuorum(self.cascade));
        }
        claims.sort_by_key(|&(version, _)| std::cmp::Reverse(version));
        let confirmed_version = claims[fault_count].0;
        for &(version, relay) in
            claims.iter().filter(|claim| claim.0 > known.version.max(confirmed_version))
        {
            let download = self.download_directory(relay, config, known, version);
            if let Ok(Some(directory)) = timeout(UNCONFIRMED_VERSION_TIMEOUT, download).await {
                return Ok(Some(directory));
            }
        }
        if confirmed_version <= known.version {
            return Ok(None);
        }
        self.fetch_directory(config, known, confirmed_version).await.map(Some)
    }

    /// Downloads a successor of `known` that has at least `version`.
    pub async fn fetch_directory(
        &self,
        config: &ClientConfig,
        known: &Directory,
        version: u64,
    ) -> Result<Directory, ReplyError> {
        for relay in &self.relays {
            let download = self.download_directory(relay, config, known, version);
            if let Ok(Some(directory)) = timeout(REQUEST_TIMEOUT, download).await {
                return Ok(directory);
            }
        }
        Err(ReplyError::OutdatedDirectory(version))
    }

    async fn download_directory(
        &self,
        relay: &RelayDescriptor,
        config: &ClientConfig,
        known: &Directory,
        min_version: u64,
    ) -> Option<Directory> {
        let mut connection = Connection::open(relay, self.proxy).await.ok()?;
        let bytes = connection.get(RELAY_FILE_PATH, MAX_DIRECTORY_BYTES).await.ok()?;
        let directory = SignedDirectory::decode(&bytes).ok()?.verify(&config.authorities).ok()?;
        if directory.version < min_version || known.validate_successor(&directory).is_err() {
            return None;
        }
        // Without the cached copy, a later run would accept the authority keys that it replaces.
        if let Err(error) = DirectoryLoader::new(config.clone()).import_file(&bytes, &relay.name) {
            tracing::warn!("directory version {} is not cached: {error}", directory.version);
        }
        Some(directory)
    }
}
