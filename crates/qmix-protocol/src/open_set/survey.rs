//! The recent reports of entry members, and what follows from those of enough members of one group.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use super::{CascadeLoad, CertifiedOpenSet, EntryMember, ReportSummary, Service};
use crate::committee::select_honest_lower_bound;
use crate::directory::{Cascade, Directory};
use crate::ids::{CascadeId, MemberIndex, Time};

/// A report counts for this long after its arrival. So a group loses its contact with the coordinators
/// at about the time at which they give it up.
pub(super) const REPORT_LIFETIME: Duration = Duration::from_secs(3);

#[derive(Debug)]
struct Record {
    time: Time,
    summary: ReportSummary,
    load: CascadeLoad,
    /// The latest service other than `NotReady`, with the time of its report.
    service: (Time, Service),
    /// The latest set of the member that the receiver has also held.
    set: Option<Arc<CertifiedOpenSet>>,
}

#[derive(Debug, Default)]
pub(super) struct Survey {
    groups: BTreeMap<CascadeId, BTreeMap<MemberIndex, Record>>,
}

/// The recent reports of one entry group.
pub(super) struct GroupReports<'a> {
    records: Vec<&'a Record>,
    fault_count: usize,
    now: Time,
}

impl Survey {
    /// `set` is the one with the rank in `summary`, if the caller has it.
    pub fn insert_report(
        &mut self,
        now: Time,
        from: EntryMember,
        summary: ReportSummary,
        load: CascadeLoad,
        set: Option<Arc<CertifiedOpenSet>>,
    ) {
        let group = self.groups.entry(from.cascade).or_default();
        let previous = group.remove(&from.member);
        let service = match (summary.service, &previous) {
            (Service::NotReady, Some(previous)) => previous.service,
            (service, _) => (now, service),
        };
        let set = set.or(previous.and_then(|previous| previous.set));
        group.insert(from.member, Record { time: now, summary, load, service, set });
    }

    pub fn retain_listed(&mut self, directory: &Directory) {
        self.groups.retain(|id, _| directory.get_cascade(*id).is_some());
    }

    pub fn get_reports(&self, now: Time, cascade: &Cascade) -> GroupReports<'_> {
        let records = self.groups.get(&cascade.id).into_iter().flat_map(BTreeMap::values);
        GroupReports {
            records: records.filter(|record| now.since(record.time) < REPORT_LIFETIME).collect(),
            fault_count: (cascade.groups[0].len() - 1) / 3,
            now,
        }
    }
}

impl GroupReports<'_> {
    pub fn has_quorum(&self) -> bool {
        self.records.len() > 2 * self.fault_count
    }

    /// Returns whether the reports of f+1 members satisfy `predicate`.
    pub fn has_honest_report(&self, predicate: impl Fn(&ReportSummary) -> bool) -> bool {
        self.records.iter().filter(|record| predicate(&record.summary)).count() > self.fault_count
    }

    /// Returns whether f+1 members take packets, or would if the cascade were open.
    pub fn is_ready(&self) -> bool {
        self.has_honest_service(&[Service::Closed, Service::Accepting])
    }

    pub fn is_accepting(&self) -> bool {
        self.has_honest_service(&[Service::Accepting])
    }

    fn has_honest_service(&self, services: &[Service]) -> bool {
        let matches = |record: &&&Record| {
            let (time, service) = record.service;
            self.now.since(time) < REPORT_LIFETIME && services.contains(&service)
        };
        self.records.iter().filter(matches).count() > self.fault_count
    }

    /// Returns rates that f members can move only within the range of the others' rates.
    pub fn compute_load(&self) -> CascadeLoad {
        let select = |get_rate: fn(&CascadeLoad) -> u32| {
            let rates = self.records.iter().map(|record| get_rate(&record.load));
            select_honest_lower_bound(self.fault_count, rates)
        };
        CascadeLoad {
            offered_rate: select(|load| load.offered_rate),
            admitted_rate: select(|load| load.admitted_rate),
        }
    }

    /// Returns the cascades of `current` that the sets of 2f+1 members have.
    pub fn list_advertised(&self, current: &CertifiedOpenSet) -> BTreeSet<CascadeId> {
        let sets = self.records.iter().filter_map(|record| record.set.as_ref());
        let (equal, other): (Vec<_>, Vec<_>) =
            sets.partition(|set| set.cascades == current.cascades);
        let is_advertised = |id: &CascadeId| {
            let other_count = other.iter().filter(|set| set.cascades.contains(id)).count();
            equal.len() + other_count > 2 * self.fault_count
        };
        current.cascades.iter().copied().filter(is_advertised).collect()
    }
}
