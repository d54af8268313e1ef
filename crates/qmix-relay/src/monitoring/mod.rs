//! The routes for operators: `/v1/status`, `/health` and `/metrics`.

mod gauges;
pub(crate) mod log;
mod machine;
mod recovery;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::IntoResponse;
use axum::routing::get;
use axum::{Extension, Json, Router};
use parking_lot::Mutex;
use qmix_client::source::get_unix_minute;
use qmix_crypto::Digest;
use qmix_protocol::api::MemberStatus;
use qmix_protocol::open_set::OpenSet;
use qmix_protocol::{CascadeId, Peer};
use serde::{Deserialize, Serialize};

use crate::buckets::BucketStatus;
use crate::handle::RelayHandle;
use crate::net::tls::PEER_PROTOCOL;
use crate::storage::DiskStatus;
pub use crate::transport::LinkFailure;
pub use machine::MachineStatus;

/// Anyone can read `/metrics`, and fresh byte counters would reveal when a packet arrives.
const METRICS_LIFETIME: Duration = Duration::from_secs(10);
const METRICS_CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// The body of `GET /v1/status`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RelayStatus {
    pub software_version: String,
    /// Only relays with the same value connect.
    #[serde(default = "get_unreported_protocol")]
    pub peer_protocol: String,
    pub directory_version: u64,
    /// The signed digest of that version. It is absent while the relay applies a newer one.
    pub directory_digest: Option<Digest>,
    /// The relay's clock.
    pub unix_minute: Option<u32>,
    pub disk: DiskStatus,
    /// Release 0.2 reports none.
    pub machine: Option<MachineStatus>,
    /// One for each cascade that the relay serves.
    pub members: Vec<MemberDetails>,
    /// The cascades that list the relay, but whose member has not started.
    #[serde(default)]
    pub unstarted_cascades: Vec<CascadeId>,
    /// The bucket stores of the removed cascades that the relay serves.
    #[serde(default)]
    pub removed_cascades: BTreeMap<CascadeId, BucketStatus>,
}

/// Returns the peer protocol of the release whose status has no such field.
fn get_unreported_protocol() -> String {
    "qmix-peer/3".into()
}

impl RelayStatus {
    pub fn get_buckets(&self, cascade: CascadeId) -> Option<&BucketStatus> {
        let member = self.members.iter().find(|member| member.status.cascade == cascade);
        member.and_then(|member| member.buckets.as_ref()).or(self.removed_cascades.get(&cascade))
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct MemberDetails {
    #[serde(flatten)]
    pub status: MemberStatus,
    pub link_failures: Vec<LinkFailure>,
    /// The peers for which data has recently waited for over 5 s.
    #[serde(default)]
    pub backlogged_peers: Vec<Peer>,
    /// The set that an entry member confirms to sources.
    pub open_set: Option<OpenSet>,
    /// Present in an exit group.
    pub buckets: Option<BucketStatus>,
}

impl MemberDetails {
    /// Returns the alarms of the member and of its bucket store.
    pub fn iter_alarms(&self) -> impl Iterator<Item = &String> {
        self.status.alarms.iter().chain(self.buckets.iter().flat_map(|buckets| &buckets.alarms))
    }
}

impl RelayHandle {
    pub fn get_status(&self) -> RelayStatus {
        let (directory, file) = (self.get_directory(), self.gossip.get_file());
        let directory_version = directory.version;
        let unstarted_cascades = directory.cascades.iter().filter(|cascade| {
            self.get_member(cascade.id).is_none()
                && cascade.iter_members().any(|relay| relay.identity == *self.identity)
        });
        let members = self.list_members().into_iter().map(|member| {
            let mut status = MemberStatus::clone(&member.get_status());
            // The member's snapshot may predate that version.
            status.limit_drain_to_version(directory_version);
            let view = status.open_set.take().filter(|view| view.is_current);
            MemberDetails {
                status,
                open_set: view.map(|view| OpenSet::clone(&view.set)),
                link_failures: member.transport.list_failures(),
                backlogged_peers: member.transport.list_backlogged_peers(),
                buckets: member.buckets.as_ref().map(|buckets| buckets.get_status()),
            }
        });
        RelayStatus {
            software_version: env!("CARGO_PKG_VERSION").into(),
            peer_protocol: String::from_utf8_lossy(PEER_PROTOCOL).into(),
            directory_version,
            directory_digest: (file.directory.version == directory_version).then_some(file.digest),
            unix_minute: Some(get_unix_minute()),
            disk: self.services.disk.get_status(),
            machine: MachineStatus::measure(self.get_egress_byte_count()),
            members: members.collect(),
            unstarted_cascades: unstarted_cascades.map(|cascade| cascade.id).collect(),
            removed_cascades: self.services.custody.get_statuses(),
        }
    }
}

type MetricsCache = Arc<Mutex<Option<(Instant, String)>>>;

pub(crate) fn build_router() -> Router<RelayHandle> {
    Router::new()
        .route("/v1/status", get(async |State(relay): State<RelayHandle>| Json(relay.get_status())))
        .route("/health", get(get_health))
        .route("/metrics", get(get_metrics).layer(Extension(MetricsCache::default())))
}

/// Answers 503 with one line for each reason for which this relay does not do its whole job.
async fn get_health(State(relay): State<RelayHandle>) -> (StatusCode, String) {
    let status = relay.get_status();
    let mut reasons = Vec::from_iter(status.find_custody_reason());
    let RelayStatus { disk, members, unstarted_cascades, .. } = status;
    for id in unstarted_cascades {
        reasons.push(format!("cascade {id}: the member has not started; see the relay's log"));
    }
    if members.is_empty() {
        reasons.push("the relay runs no member of any cascade".into());
    }
    if disk.is_low {
        let reason = disk.write_error.unwrap_or(format!("{} bytes are free", disk.free_bytes));
        reasons.push(format!("disk space is low: {reason}"));
    }
    for member in &members {
        let status = &member.status;
        let phase = member.find_recovery_reason().or_else(|| {
            status.is_in_ceremony().then(|| "the key ceremony has not finished".into())
        });
        let problems = phase.iter().chain(member.iter_alarms());
        reasons.extend(problems.map(|reason| format!("cascade {}: {reason}", status.cascade)));
    }
    if reasons.is_empty() {
        (StatusCode::OK, "ok\n".into())
    } else {
        (StatusCode::SERVICE_UNAVAILABLE, reasons.join("\n") + "\n")
    }
}

async fn get_metrics(
    State(relay): State<RelayHandle>,
    Extension(cache): Extension<MetricsCache>,
) -> impl IntoResponse {
    let mut cache = cache.lock();
    cache.take_if(|(time, _)| time.elapsed() >= METRICS_LIFETIME);
    let (_, text) = cache.get_or_insert_with(|| {
        let (status, directory) = (relay.get_status(), relay.get_directory());
        (Instant::now(), gauges::encode_metrics(&relay.services.metrics, &status, &directory))
    });
    ([(header::CONTENT_TYPE, METRICS_CONTENT_TYPE)], text.clone())
}
