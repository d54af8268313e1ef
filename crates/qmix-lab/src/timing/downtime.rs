//! The times at which relays were down or cut off, after which they catch up on old batches.

use std::collections::BTreeMap;
use std::ops::Range;

use qmix::devnet::RelayId;

use crate::report::FaultSummary;
use crate::runner::record::MachineHistory;

pub(super) struct Downtimes(BTreeMap<RelayId, Vec<Range<f64>>>);

impl Downtimes {
    pub fn new(histories: &[MachineHistory], faults: &[FaultSummary]) -> Self {
        let mut intervals = BTreeMap::<_, Vec<_>>::new();
        for fault in faults.iter().filter(|fault| !fault.kind.slows_member()) {
            let end_seconds = fault.at_seconds + fault.duration_seconds.unwrap_or(f64::INFINITY);
            for &relay in &fault.members {
                intervals.entry(relay).or_default().push(fault.at_seconds..end_seconds);
            }
        }
        for history in histories {
            let Some(seconds) = history.find_resume_seconds() else { continue };
            let relays = history.header.relay_machines.iter();
            for (&relay, _) in relays.filter(|(_, machine)| **machine == history.header.machine) {
                intervals.entry(relay).or_default().push(seconds..seconds);
            }
        }
        Self(intervals)
    }

    pub fn overlaps(&self, relay: RelayId, seconds: Range<f64>) -> bool {
        let mut intervals = self.0.get(&relay).into_iter().flatten();
        intervals.any(|interval| interval.start < seconds.end && seconds.start < interval.end)
    }
}
