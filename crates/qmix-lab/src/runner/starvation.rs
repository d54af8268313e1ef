//! Finds the tips whose times a starved client machine may have lengthened.
//!
//! The rule does not depend on a tip's outcome: its source's or its newsroom's machine reached a limit of
//! [`resources::list_overloads`] in a window that overlaps the time from its submission to its deadline.

use std::collections::BTreeMap;
use std::ops::Range;

use rayon::prelude::*;

use super::record::MachineHistory;
use crate::checker::resources;
use crate::scenario::Scenario;
use crate::workload::Workload;

pub(super) fn list_starved_tips(
    scenario: &Scenario,
    workload: &Workload,
    histories: &[MachineHistory],
) -> Vec<u64> {
    let mut windows = BTreeMap::<usize, Vec<Range<u32>>>::new();
    for history in histories {
        let starved = resources::list_overloaded_windows(&history.list_machine_rows());
        windows.entry(history.header.machine).or_default().extend(starved);
    }
    let clients = &histories[0].header.clients;
    let deadline_seconds = scenario.expectations.max_delivery_seconds.ceil() as u32;
    let is_starved = |&index: &u64| {
        let tip = workload.get_tip(index);
        let second = tip.time_ms / 1000;
        let machines =
            [clients.get_source_machine(&tip), clients.get_newsroom_machine(tip.mailbox)];
        (machines.iter().filter_map(|machine| windows.get(machine)).flatten())
            .any(|window| second < window.end && window.start <= second + deadline_seconds)
    };
    (0..workload.tip_count()).into_par_iter().filter(is_starved).collect()
}
