//! Prometheus metrics. None of them has a finer resolution than a batch or a link.

use std::sync::atomic::AtomicU64;

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;
use qmix_protocol::CascadeId;
use qmix_protocol::driver::Event;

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
    pub throttled_frames: Counter,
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
            throttled_frames: Counter::default(),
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
    pub fn build_registry(&self) -> Registry {
        let mut registry = Registry::with_prefix("qmix");
        for (name, help, counter) in [
            ("peer_sent_bytes", "Frames sent to relays", &self.sent_bytes),
            ("peer_received_bytes", "Frames received from relays", &self.received_bytes),
            ("peer_quic_bytes", "QUIC datagrams of outgoing connections", &self.quic_bytes),
            ("peer_parity_bytes", "Parity, in addition", &self.parity_bytes),
            ("response_bytes", "HTTPS response bodies", &self.response_bytes),
            ("link_sessions", "Links established", &self.sessions),
            ("link_overflows", "Send queues that overflowed", &self.queue_overflows),
            ("invalid_frames", "Oversized or malformed frames", &self.invalid_frames),
            ("throttled_frames", "Frames beyond a peer's budget", &self.throttled_frames),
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
        registry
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
