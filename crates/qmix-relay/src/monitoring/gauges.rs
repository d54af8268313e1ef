//! The Prometheus gauges of a relay's status.

use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use qmix_protocol::CascadeId;
use qmix_protocol::api::{MemberStatus, RefusalReason};
use qmix_protocol::directory::{CascadeState, Directory};
use qmix_protocol::open_set::CascadeLoad;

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
    ("refusing", "1 while the gateway refuses packets for a reason other than Inactive", |m| {
        let reason = m.status.refusal.as_ref().map(|refusal| &refusal.reason);
        Some(reason.is_some_and(|reason| *reason != RefusalReason::Inactive).into())
    }),
    ("open_cascades", "The number of cascades in the open set",
        |m| Some(m.open_set.as_ref()?.cascades.len() as u64)),
    ("in_open_set", "1 if the open set has this cascade",
        |m| Some(m.open_set.as_ref()?.cascades.contains(&m.status.cascade).into())),
    ("open_set_sequence", "The sequence number of the open set",
        |m| Some(m.open_set.as_ref()?.sequence)),
    ("page_interval_ms", "The page interval of the open set, or 0 for the directory's",
        |m| Some(m.open_set.as_ref()?.page_interval_ms.unwrap_or(0).into())),
    ("offered_rate", "Packets per second that sources offer to the cascade, refused ones included",
        |m| Some(CascadeLoad::from_admission(m.status.load?).offered_rate.into())),
    ("failed_links", "Peers without a connection", |m| Some(m.link_failures.len() as u64)),
    ("unreachable_members", "Silent members of the group",
        |m| Some(m.status.unreachable_members.len() as u64)),
    ("slow_members", "Members that delayed a batch", |m| Some(m.status.slow_members.len() as u64)),
    ("lying_members", "Members that attested a wrong digest",
        |m| Some(m.status.lying_members.len() as u64)),
];

/// Like [`MEMBER_GAUGES`]. The store of a removed cascade and a member that has not started have these too.
#[rustfmt::skip]
const STORAGE_GAUGES: &[MemberGauge] = &[
    ("catching_up", "1 while the member does not sign or store everything",
        |m| Some(m.find_recovery_reason().is_some().into())),
    ("alarms", "The number of active alarms", |m| Some(m.iter_alarms().count() as u64)),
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
        |name: &str, help: &str, values: &mut dyn Iterator<Item = (CascadeId, u64)>| {
            let family = Family::<Labels, Gauge>::default();
            for (cascade, value) in values {
                family.get_or_create(&vec![("cascade", cascade.to_string())]).set(value as i64);
            }
            registry.register(name, help, family);
        };
    let mut stores =
        Vec::from_iter(status.removed_cascades.iter().map(|(&cascade, buckets)| MemberDetails {
            status: MemberStatus { cascade, ..MemberStatus::default() },
            buckets: Some(buckets.clone()),
            ..MemberDetails::default()
        }));
    stores.extend(status.unstarted_cascades.iter().map(|&cascade| MemberDetails {
        status: MemberStatus { cascade, is_recovering: true, ..MemberStatus::default() },
        ..MemberDetails::default()
    }));
    for (gauges, stores) in [(MEMBER_GAUGES, &[][..]), (STORAGE_GAUGES, &stores)] {
        for (name, help, get_value) in gauges {
            let members = status.members.iter().chain(stores);
            register(
                name,
                help,
                &mut members.filter_map(|item| Some((item.status.cascade, get_value(item)?))),
            );
        }
    }
    let cascades =
        status.members.iter().filter_map(|item| directory.get_cascade(item.status.cascade));
    let mut values = cascades.map(|item| (item.id, (item.state == CascadeState::Draining).into()));
    register("draining", "1 if the cascade is draining, after which its epochs stop", &mut values);
    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, &registry)
        .expect("writing to a String cannot fail");
    text
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::buckets::BucketStatus;

    #[test]
    fn store_of_a_removed_cascade_has_gauges_for_its_problems() {
        let (missing_data, alarms) = (Some("refilling".into()), vec!["alarm".into()]);
        let buckets = BucketStatus { missing_data, alarms, ..BucketStatus::default() };
        let removed_cascades = [(CascadeId(3), buckets)].into();
        let status = RelayStatus { removed_cascades, ..RelayStatus::default() };
        let text = encode_metrics(&Metrics::default(), &status, &Directory::default());
        for line in [r#"qmix_catching_up{cascade="3"} 1"#, r#"qmix_alarms{cascade="3"} 1"#] {
            assert!(text.lines().any(|other| other == line), "{line} is missing from {text}");
        }
        assert!(!text.contains("qmix_epoch{"), "{text}");
    }
}
