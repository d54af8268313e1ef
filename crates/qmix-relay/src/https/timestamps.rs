//! Signed timestamps with which one gateway shows a source that its epoch did not close long ago.
//!
//! They only spare the source further health requests. No packet's validity depends on them.

use std::cmp::Reverse;
use std::sync::Arc;
use std::time::Duration;

use borsh::BorshDeserialize;
use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use qmix_client::connection::Connection;
use qmix_client::source::get_unix_minute;
use qmix_protocol::api::{EpochTimestamps, SignedTimestamp, TimestampStatement};
use qmix_protocol::directory::Directory;
use qmix_protocol::{Epoch, MemberIndex};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::handle::MemberHandle;

const REFRESH_INTERVAL: Duration = Duration::from_secs(60);
/// The delay after a first failure. It grows by a quarter with each one, up to `REFRESH_INTERVAL`.
const MIN_RETRY_DELAY: Duration = Duration::from_millis(200);
/// The limit on that delay while the member has too few timestamps.
const MAX_URGENT_RETRY_DELAY: Duration = Duration::from_secs(1);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_RESPONSE_BYTES: usize = 128;

impl MemberHandle {
    /// Returns `None` while the member may have voted in a later epoch than it remembers.
    pub(crate) fn get_voting_epoch(&self) -> Option<Epoch> {
        let status = self.get_status();
        (!status.is_recovering && !status.is_abstaining).then_some(status.epoch)
    }

    pub(crate) fn get_own_timestamp(&self) -> Option<SignedTimestamp> {
        self.timestamps.read().get(&self.config.signer.index).copied()
    }

    /// Signs the time of the call, if 2f+1 members are in no later epoch than this one after it.
    ///
    /// The status alone may be hours old: the driver may be blocked, or catching up after a pause.
    /// Any 2f+1 members include an honest one that voted for the latest decided batch.
    pub(crate) async fn sign_timestamp(&self, directory: &Directory) -> Option<SignedTimestamp> {
        let (signer, unix_minute) = (&self.config.signer, get_unix_minute());
        let epoch = self.get_voting_epoch()?;
        let query_epoch = |member| self.query_member::<Epoch>(member, directory, "epoch");
        let mut requests = FuturesUnordered::from_iter(self.iter_peers().map(query_epoch));
        let mut confirmation_count = 1;
        while confirmation_count < signer.committee.quorum_size() {
            let peer_epoch = requests.next().await?;
            confirmation_count += usize::from(peer_epoch.is_some_and(|other| other <= epoch));
        }
        let statement = TimestampStatement { epoch, unix_minute };
        Some(SignedTimestamp { statement, signature: signer.sign(&statement) })
    }

    /// Returns the f+1 latest timestamps that apply to `epoch`.
    pub(crate) fn select_timestamps(&self, epoch: Epoch) -> EpochTimestamps {
        let mut timestamps = Vec::from_iter(self.timestamps.read().clone());
        timestamps.retain(|(_, timestamp)| timestamp.statement.epoch <= epoch);
        timestamps.sort_by_key(|(_, timestamp)| Reverse(timestamp.statement.unix_minute));
        timestamps.into_iter().take(self.config.signer.committee.fault_count() + 1).collect()
    }

    /// Keeps a recent timestamp of every entry member.
    pub(crate) async fn collect_timestamps(
        self: Arc<Self>,
        directory: watch::Receiver<Arc<Directory>>,
    ) {
        let members = self.config.signer.committee.members();
        join_all(members.iter().map(|member| self.poll_timestamps(member, &directory))).await;
    }

    async fn poll_timestamps(
        &self,
        member: MemberIndex,
        directory: &watch::Receiver<Arc<Directory>>,
    ) {
        let mut delay = MIN_RETRY_DELAY;
        loop {
            let directory = directory.borrow().clone();
            let request = timeout(REQUEST_TIMEOUT, self.request_timestamp(member, &directory));
            if let Ok(Some(timestamp)) = request.await {
                self.timestamps.write().insert(member, timestamp);
                delay = REFRESH_INTERVAL;
            } else if self.timestamps.read().len() <= self.config.signer.committee.fault_count() {
                delay = delay.min(MAX_URGENT_RETRY_DELAY);
            }
            sleep(delay).await;
            delay = (delay + delay / 4).min(REFRESH_INTERVAL);
        }
    }

    async fn request_timestamp(
        &self,
        member: MemberIndex,
        directory: &Directory,
    ) -> Option<SignedTimestamp> {
        let committee = &self.config.signer.committee;
        if member == self.config.signer.index {
            return self.sign_timestamp(directory).await;
        }
        let timestamp: SignedTimestamp = self.query_member(member, directory, "timestamp").await?;
        committee.verify(member, &timestamp.statement, &timestamp.signature).and(Some(timestamp))
    }

    async fn query_member<T: BorshDeserialize>(
        &self,
        member: MemberIndex,
        directory: &Directory,
        route: &str,
    ) -> Option<T> {
        let mut connection =
            Connection::open(self.find_relay(member, directory)?, None).await.ok()?;
        let path = format!("/v1/cascades/{}/{route}", self.config.signer.committee.cascade);
        connection.get_borsh(&path, MAX_RESPONSE_BYTES).await.ok()
    }
}
