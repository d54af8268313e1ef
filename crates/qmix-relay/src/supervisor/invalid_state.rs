//! Decides whether a member may discard records that are invalid despite their checksums, or unreadable.
//!
//! Disks fail independently, but a software defect can give every member the same invalid record.
//! If they all discarded their state, saved tips and the layer keys would be lost. So a member does
//! that only while 2f+1 others are healthy. At least f+1 of those are honest, and they hold every key.

use std::time::Duration;

use futures_util::future::join_all;
use qmix_client::connection::Connection;
use qmix_protocol::Peer;
use qmix_protocol::directory::{Cascade, Directory, RelayDescriptor};
use qmix_protocol::driver::RecordError;
use tokio::time::timeout;

use crate::monitoring::RelayStatus;
use crate::storage::StorageError;

const STATUS_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_STATUS_BYTES: usize = 1 << 20;

#[derive(Debug, thiserror::Error)]
#[error(
    "keeping the invalid records until {quorum_size} other members are healthy; {healthy_count} are"
)]
pub struct NoPeerQuorum {
    healthy_count: usize,
    quorum_size: usize,
}

/// Returns false for an unknown format version, whose data is never discarded.
pub fn is_caused_by_invalid_state(error: &anyhow::Error) -> bool {
    error.is::<RecordError>() || error.downcast_ref().is_some_and(StorageError::is_invalid_state)
}

/// Fails unless 2f+1 other members of the group of `position` report that they have recovered.
pub async fn check_peer_quorum(
    directory: &Directory,
    cascade: &Cascade,
    position: Peer,
) -> anyhow::Result<()> {
    let group_index = position.group.index();
    let quorum_size = cascade.build_committees(directory.network)?[group_index].quorum_size();
    let relays = cascade.groups[group_index].iter().enumerate();
    let peers = relays.filter(|&(index, _)| index != position.member.index());
    let statuses = join_all(peers.map(|(_, relay)| fetch_status(relay))).await;
    let is_healthy = |relay: &&RelayStatus| relay.find_recovery_reason(cascade.id).is_none();
    let healthy_count = statuses.iter().flatten().filter(is_healthy).count();
    anyhow::ensure!(healthy_count >= quorum_size, NoPeerQuorum { healthy_count, quorum_size });
    Ok(())
}

async fn fetch_status(relay: &RelayDescriptor) -> Option<RelayStatus> {
    let request =
        async { Connection::open(relay, None).await?.get("/v1/status", MAX_STATUS_BYTES).await };
    serde_json::from_slice(&timeout(STATUS_TIMEOUT, request).await.ok()?.ok()?).ok()
}
