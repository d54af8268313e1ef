//! The open set and the load of a network with reserve cascades.

use qmix_protocol::committee::select_honest_lower_bound;
use qmix_protocol::directory::{Cascade, CascadeState, Directory};
use qmix_protocol::open_set::{CascadeLoad, OpenSet};
use qmix_relay::monitoring::MemberDetails;
use serde::Serialize;

use super::Answers;

#[derive(Debug, Serialize)]
pub struct OpenSetReport {
    #[serde(flatten)]
    pub set: OpenSet,
    /// The reserve cascades that are not in the set.
    pub closed_count: usize,
    /// The packets per second that sources offer to the set's cascades, and that those admit.
    pub offered_rate: u64,
    pub admitted_rate: u64,
}

impl OpenSetReport {
    /// Returns the newest set that f+1 members of one entry group confirm.
    pub fn build(directory: &Directory, answers: &Answers) -> Option<Self> {
        let find_set = |cascade: &Cascade| {
            let details = list_entry_details(cascade, answers);
            let sets = Vec::from_iter(details.iter().filter_map(|item| item.open_set.as_ref()));
            let is_confirmed = |set: &&OpenSet| {
                sets.iter().filter(|other| *other == set).count() > get_fault_count(cascade)
            };
            sets.iter().copied().filter(is_confirmed).max_by_key(|set| set.sequence).cloned()
        };
        let set =
            directory.cascades.iter().filter_map(find_set).max_by_key(OpenSet::compute_rank)?;
        let sum_rates = |get_rate: fn(CascadeLoad) -> u32| {
            let select_rate = |cascade: &Cascade| {
                let details = list_entry_details(cascade, answers).into_iter();
                let rates = details.map(|item| get_rate(CascadeLoad::from_status(&item.status)));
                u64::from(select_honest_lower_bound(get_fault_count(cascade), rates))
            };
            set.cascades.iter().filter_map(|&id| directory.get_cascade(id)).map(select_rate).sum()
        };
        let is_closed = |cascade: &&Cascade| {
            cascade.state == CascadeState::Reserve && !set.cascades.contains(&cascade.id)
        };
        Some(Self {
            closed_count: directory.cascades.iter().filter(is_closed).count(),
            offered_rate: sum_rates(|load| load.offered_rate),
            admitted_rate: sum_rates(|load| load.admitted_rate),
            set,
        })
    }

    pub fn format_summary(&self) -> String {
        let Self { set, closed_count, offered_rate, admitted_rate } = self;
        format!(
            "open set {}: {set}; {closed_count} in reserve; load {offered_rate} of {admitted_rate} \
             packets/s",
            set.sequence
        )
    }
}

fn get_fault_count(cascade: &Cascade) -> usize {
    (cascade.groups[0].len() - 1) / 3
}

fn list_entry_details<'a>(cascade: &Cascade, answers: &'a Answers) -> Vec<&'a MemberDetails> {
    let statuses = (cascade.groups[0].iter())
        .filter_map(|relay| answers.get(&relay.identity.signing_key)?.as_ref().ok());
    statuses
        .filter_map(|relay| relay.members.iter().find(|item| item.status.cascade == cascade.id))
        .collect()
}
