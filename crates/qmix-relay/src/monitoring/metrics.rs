//! Prometheus metrics. None of them has a finer resolution than a batch or a link.

use std::sync::atomic::AtomicU64;

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;
use qmix_protocol::CascadeId;
use qmix_protocol::api::RefusalReason;
use qmix_protocol::driver::Event;

use crate::monitoring::{MemberDetails, RelayStatus};

type MemberGauge = (&'static str, &'static str, fn(&MemberDetails) -> Option<u64>);

/// The name, the help text and the value of each gauge that has a `cascade` label.
#[rustfmt::skip]
const MEMBER_GAUGES: &[MemberGauge] = &[
    ("open_batch", "The first undecided batch", |m| Some(m.status.open_batch.0)),
    ("retired_batch", "The last batch that has left the group", |m| Some(m.status.retired_batch.0)),
    ("epoch", "The epoch of the open batch", |m| Some(m.status.epoch.0)),
    ("seed_generation", "The number of seedings", |m| Some(m.status.seed_generation)),
    ("catching_up", "1 while the member does not sign everything",
        |m| Some((m.status.is_recovering || m.status.is_abstaining).into())),
    ("refusing", "1 while the gateway refuses packets for a reason other than Inactive", |m| {
        let reason = m.status.refusal.as_ref().map(|refusal| &refusal.reason);
        Some(reason.is_some_and(|reason| *reason != RefusalReason::Inactive).into())
    }),
    ("alarms", "The number of active alarms", |m| Some(m.iter_alarms().count() as u64)),
    ("failed_links", "Peers without a connection", |m| Some(m.link_failures.len() as u64)),
    ("unreachable_members", "Silent members of the group",
        |m| Some(m.status.unreachable_members.len() as u64)),
    ("slow_members", "Members that delayed a batch", |m| Some(m.status.slow_members.len() as u64)),
    ("lying_members", "Members that attested a wrong digest",
        |m| Some(m.status.lying_members.len() as u64)),
    ("bucket_stored_bytes", "Bucket data on the disk", |m| Some(m.buckets.as_ref()?.stored_bytes)),
    ("bucket_retained_bytes", "Stored bucket data that is deleted when space is short",
        |m| Some(m.buckets.as_ref()?.retained_bytes)),
    ("bucket_archived_bytes", "Bucket data in the archive",
        |m| Some(m.buckets.as_ref()?.archived_bytes)),
    ("lagging_mailboxes", "Mailboxes that hold back deletion",
        |m| Some(m.buckets.as_ref()?.lagging_mailbox_count as u64)),
];

pub type Labels = Vec<(&'static str, String)>;

/// The counters of one relay process.
pub struct Metrics {
    pub sent_bytes: Counter,
    pub received_bytes: Counter,
    pub quic_bytes: Counter,
    pub parity_bytes: Counter,
    pub response_bytes: Counter,
    pub sessions: Counter,
    pub queue_overflows: Counter,
    pub invalid_frames: Counter,
    pub member_busy_seconds: Counter<f64, AtomicU64>,
    pub commit_seconds: Histogram,
    pub certified_batches: Family<Labels, Counter>,
    pub certified_packets: Family<Labels, Counter>,
    pub view_changes: Family<Labels, Counter>,
    pub suspicions: Family<Labels, Counter>,
    pub stage_seconds: Family<Labels, Histogram>,
}

impl Default for Metrics {
    fn default() -> Self {
        Self {
            sent_bytes: Counter::default(),
            received_bytes: Counter::default(),
            quic_bytes: Counter::default(),
            parity_bytes: Counter::default(),
            response_bytes: Counter::default(),
            sessions: Counter::default(),
            queue_overflows: Counter::default(),
            invalid_frames: Counter::default(),
            member_busy_seconds: Counter::default(),
            commit_seconds: Histogram::new(exponential_buckets(0.000_25, 2.0, 14)),
            certified_batches: Family::default(),
            certified_packets: Family::default(),
            view_changes: Family::default(),
            suspicions: Family::default(),
            stage_seconds: Family::new_with_constructor(|| {
                Histogram::new(exponential_buckets(0.0625, 2.0, 10))
            }),
        }
    }
}

impl Metrics {
    /// Returns the counters, and the gauges of `status`, in the OpenMetrics text format.
    pub fn encode_text(&self, status: &RelayStatus) -> String {
        let mut registry = Registry::with_prefix("qmix");
        for (name, help, counter) in [
            ("peer_sent_bytes", "Frames sent to relays", &self.sent_bytes),
            ("peer_received_bytes", "Frames received from relays", &self.received_bytes),
            ("peer_quic_bytes", "QUIC datagrams of outgoing connections", &self.quic_bytes),
            ("peer_parity_bytes", "Parity and its framing, in addition", &self.parity_bytes),
            ("response_bytes", "HTTPS response bodies", &self.response_bytes),
            ("link_sessions", "Links established", &self.sessions),
            ("link_overflows", "Send queues that overflowed", &self.queue_overflows),
            ("invalid_frames", "Oversized or malformed frames", &self.invalid_frames),
        ] {
            registry.register(name, help, counter.clone());
        }
        for (name, help, family) in [
            ("certified_batches", "Batches that the group certified", &self.certified_batches),
            ("certified_packets", "Their packets, cover included", &self.certified_packets),
            ("view_changes", "Views that ended without a decision", &self.view_changes),
            ("suspicions", "Penalties that this member gave", &self.suspicions),
        ] {
            registry.register(name, help, family.clone());
        }
        let busy_seconds = self.member_busy_seconds.clone();
        registry.register("member_busy_seconds", "Work of the members' threads", busy_seconds);
        registry.register("commit_seconds", "Syncs of the record log", self.commit_seconds.clone());
        registry.register("stage_seconds", "Stages of a batch", self.stage_seconds.clone());
        for (name, help, value) in [
            ("directory_version", "The version of the directory in use", status.directory_version),
            ("disk_free_bytes", "Free space under data_directory", status.disk.free_bytes),
            ("disk_low", "1 while space is low or writes fail", status.disk.is_low.into()),
        ] {
            registry.register(name, help, ConstGauge::new(value as i64));
        }
        for &(name, help, get_value) in MEMBER_GAUGES {
            let family = Family::<Labels, Gauge>::default();
            for member in &status.members {
                if let Some(value) = get_value(member) {
                    let labels = vec![("cascade", member.status.cascade.to_string())];
                    family.get_or_create(&labels).set(value as i64);
                }
            }
            registry.register(name, help, family);
        }
        let mut text = String::new();
        prometheus_client::encoding::text::encode(&mut text, &registry)
            .expect("writing to a String cannot fail");
        text
    }

    pub fn record_event(&self, cascade: CascadeId, event: &Event) {
        let mut labels = vec![("cascade", cascade.to_string())];
        match event {
            Event::Certified { packet_count, .. } => {
                self.certified_batches.get_or_create(&labels).inc();
                self.certified_packets.get_or_create(&labels).inc_by((*packet_count).into());
            }
            Event::Decided { view, .. } => {
                self.view_changes.get_or_create(&labels).inc_by(*view);
            }
            Event::StageFinished { stage, duration, .. } => {
                labels.push(("stage", stage.clone()));
                self.stage_seconds.get_or_create(&labels).observe(duration.as_secs_f64());
            }
            Event::Suspected { member, .. } => {
                labels.push(("member", member.to_string()));
                self.suspicions.get_or_create(&labels).inc();
            }
            _ => {}
        }
    }
}
