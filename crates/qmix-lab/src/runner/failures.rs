//! Machines that failed during a run, and the tips whose outcome is unknown because of them.

use std::collections::{BTreeMap, BTreeSet};
use std::str::FromStr;

use anyhow::{Context, Result, ensure};
use rayon::prelude::*;

use super::record::{Header, MachineHistory};
use crate::history::{Event, Observer};
use crate::report::FailedMachine;
use crate::scenario::{Fault, FaultKind, MemberSelector, Scope};
use crate::workload::Workload;

/// A failure that the operator caused or observed.
#[derive(Clone, Debug)]
pub struct DeclaredFailure {
    /// A site's name or a machine's index.
    target: String,
    at_seconds: f64,
}

impl FromStr for DeclaredFailure {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (target, seconds) = text.rsplit_once('=').context("expected TARGET=SECONDS")?;
        let at_seconds: f64 = seconds.parse()?;
        ensure!(at_seconds.is_finite(), "SECONDS {seconds} must be a finite number");
        Ok(Self { target: target.into(), at_seconds })
    }
}

/// Returns the machines without a complete history and those that `declarations` name.
pub fn list_failed_machines(
    histories: &[MachineHistory],
    declarations: &[DeclaredFailure],
) -> Result<Vec<FailedMachine>> {
    let Header { sites, relay_machines, client_machines, .. } = &histories[0].header;
    let mut failure_times = BTreeMap::<usize, f64>::new();
    for DeclaredFailure { target, at_seconds } in declarations {
        let is_named = |&index: &usize| sites[index] == *target || index.to_string() == *target;
        let machines = Vec::from_iter((0..sites.len()).filter(is_named));
        ensure!(!machines.is_empty(), "--failure names {target:?}, which is no site or machine");
        for machine in machines {
            let time = failure_times.entry(machine).or_insert(*at_seconds);
            *time = time.min(*at_seconds);
        }
    }
    let complete_machines: BTreeSet<_> = (histories.iter())
        .filter(|history| history.is_complete())
        .map(|history| history.header.machine)
        .collect();
    let describe_machine = |machine| FailedMachine {
        machine,
        at_seconds: failure_times.get(&machine).copied(),
        is_history_complete: complete_machines.contains(&machine),
        has_clients: client_machines.contains(&machine),
        relays: (relay_machines.iter())
            .filter_map(|(&relay, &owner)| (owner == machine).then_some(relay))
            .collect(),
    };
    let machines = (0..sites.len()).map(describe_machine);
    Ok(machines.filter(|item| item.at_seconds.is_some() || !item.is_history_complete).collect())
}

/// Returns a `kill` for each relay whose machine failed at a known time. An unknown time must not
/// exempt the whole run from the deadline.
pub fn build_faults(machines: &[FailedMachine]) -> impl Iterator<Item = Fault> {
    machines.iter().flat_map(|machine| {
        machine.relays.iter().filter_map(|relay| {
            Some(Fault {
                bandwidth_mbit: None,
                cpu_percent: None,
                sync_ms: None,
                at_seconds: machine.at_seconds?,
                duration_seconds: None,
                cascade: Scope::Indexes(vec![relay.cascade]),
                group: Scope::Indexes(vec![relay.group.into()]),
                members: vec![MemberSelector::Index(relay.member)],
                kind: FaultKind::Kill,
                is_external: true,
            })
        })
    })
}

/// The times are infinite until an event sets them.
#[derive(Clone, Copy)]
struct TipTimes {
    is_saved: bool,
    /// The time of the receipt, or at which the source gave up.
    outcome_seconds: f32,
    delivery_seconds: f32,
}

/// Finds the tips that a failed machine has not recorded.
pub struct UncheckedTips(Vec<TipTimes>);

impl UncheckedTips {
    pub fn new(workload: &Workload) -> Self {
        let (outcome_seconds, delivery_seconds) = (f32::INFINITY, f32::INFINITY);
        let times = TipTimes { is_saved: false, outcome_seconds, delivery_seconds };
        Self(vec![times; workload.tip_count() as usize])
    }

    pub fn observe_event(&mut self, event: &Event) {
        match *event {
            Event::Receipt { time, tip, .. }
            | Event::Refusal { time, tip, .. }
            | Event::Pending { time, tip, .. } => {
                let times = &mut self.0[tip as usize];
                times.is_saved |= matches!(event, Event::Receipt { .. });
                times.outcome_seconds = time as f32;
            }
            Event::Delivery { time, tip: Some(tip), .. } => {
                let times = &mut self.0[tip as usize];
                times.delivery_seconds = times.delivery_seconds.min(time as f32);
            }
            _ => {}
        }
    }

    pub fn list_events(
        &self,
        workload: &Workload,
        header: &Header,
        machines: &[FailedMachine],
    ) -> Vec<Event> {
        let failure_times: BTreeMap<_, _> = (machines.iter())
            .map(|item| (item.machine, item.at_seconds.unwrap_or(f64::INFINITY) as f32))
            .collect();
        let has_failed_by =
            |machine, seconds| failure_times.get(&machine).is_some_and(|&time| time <= seconds);
        let check_tip = |(index, times): (usize, &TipTimes)| {
            let tip = workload.get_tip(index as u64);
            let source = header.clients.get_source_machine(&tip);
            let newsroom = header.clients.get_newsroom_machine(tip.mailbox);
            let has_newsroom_failed = has_failed_by(newsroom, times.delivery_seconds);
            // A receipt that a source obtained after its failure still obliges the network.
            let is_lost =
                times.is_saved && times.delivery_seconds.is_infinite() && !has_newsroom_failed;
            let failed = if has_failed_by(source, times.outcome_seconds) && !is_lost {
                Observer::Source
            } else if times.is_saved && has_newsroom_failed {
                Observer::Newsroom
            } else {
                return None;
            };
            Some(Event::Unchecked { time: f64::from(tip.time_ms) / 1e3, tip: tip.index, failed })
        };
        self.0.par_iter().enumerate().filter_map(check_tip).collect()
    }
}
