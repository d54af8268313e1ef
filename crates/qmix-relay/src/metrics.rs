//! Prometheus metrics. None of them has a finer resolution than a batch or a link.

use std::sync::atomic::AtomicU64;

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use qmix_protocol::CascadeId;
use qmix_protocol::driver::Event;

pub type Labels = Vec<(&'static str, String)>;

/// The counters of one relay process.
pub struct Metrics {
    pub sent_bytes: Counter,
    pub received_bytes: Counter,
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
