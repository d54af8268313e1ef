//! The Prometheus gauges of a relay's status.

use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use qmix_protocol::api::RefusalReason;
use qmix_protocol::directory::{CascadeState, Directory};

use super::{MemberDetails, RelayStatus};
use crate::metrics::{Labels, Metrics};

type MemberGauge = (&'static str, &'static str, fn(&MemberDetails) -> Option<u64>);

/// The name, the help text and the value of each gauge that has a `cascade` label.
#[rustfmt::skip]
const MEMBER_GAUGES: &[MemberGauge] = &[
    ("open_batch", "The first undecided batch", |m| Some(m.status.open_batch.0)),
    ("retired_batch", "The last batch that has left the group", |m| Some(m.status.retired_batch.0)),
    ("epoch", "The epoch of the open batch", |m| Some(m.status.epoch.0)),
    ("seed_generation", "The number of seedings", |m| Some(m.status.seed_generation)),
    ("catching_up", "1 while the member does not sign or store everything",
        |m| Some(m.find_recovery_reason().is_some().into())),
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

/// Returns `metrics`, and the gauges of `status`, in the OpenMetrics text format.
pub fn encode_metrics(metrics: &Metrics, status: &RelayStatus, directory: &Directory) -> String {
    let mut registry = metrics.build_registry();
    for (name, help, value) in [
        ("directory_version", "The version of the directory in use", status.directory_version),
        ("disk_free_bytes", "Free space under data_directory", status.disk.free_bytes),
        ("disk_low", "1 while space is low or writes fail", status.disk.is_low.into()),
    ] {
        registry.register(name, help, ConstGauge::new(value as i64));
    }
    let mut register =
        |name: &str, help: &str, get_value: &dyn Fn(&MemberDetails) -> Option<u64>| {
            let family = Family::<Labels, Gauge>::default();
            for member in &status.members {
                if let Some(value) = get_value(member) {
                    let labels = vec![("cascade", member.status.cascade.to_string())];
                    family.get_or_create(&labels).set(value as i64);
                }
            }
            registry.register(name, help, family);
        };
    MEMBER_GAUGES.iter().for_each(|(name, help, get_value)| register(name, help, get_value));
    register("draining", "1 if the cascade is draining, after which its epochs stop", &|member| {
        let cascade = directory.get_cascade(member.status.cascade)?;
        Some((cascade.state == CascadeState::Draining).into())
    });
    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, &registry)
        .expect("writing to a String cannot fail");
    text
}
