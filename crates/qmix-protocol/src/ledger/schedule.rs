//! The leader schedule, which only decided values change.

use std::collections::VecDeque;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::ids::{BatchNumber, MemberIndex, MemberSet};
use crate::report::Value;

/// The 2f+1 members that lead in rotation, and the queue of the f that do not.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Schedule {
    active: Vec<MemberIndex>,
    suspended: VecDeque<MemberIndex>,
}

impl Schedule {
    /// `member_count` must be 3f+1.
    pub fn new(member_count: usize) -> Self {
        let mut active: Vec<_> = MemberSet::all(member_count).iter().collect();
        let suspended = active.split_off(member_count - member_count / 3).into();
        Self { active, suspended }
    }

    pub fn suspended(&self) -> MemberSet {
        self.suspended.iter().copied().collect()
    }

    /// Returns the leader of `view`, or `None` if it is a coin view.
    pub fn get_leader(&self, batch: BatchNumber, view: u64) -> Option<MemberIndex> {
        let (fault_count, slot_count) = (self.suspended.len() as u64, self.active.len() as u64);
        (view <= fault_count).then(|| {
            self.active[((fault_count * (batch.0 % slot_count) + view) % slot_count) as usize]
        })
    }

    /// Suspends and returns every active member that f+1 reports of `value` suspect.
    pub fn apply(&mut self, value: &Value) -> MemberSet {
        let mut replaced = MemberSet::EMPTY;
        for slot in &mut self.active {
            let reporters = value.iter_reports().filter(|report| report.suspects.contains(*slot));
            if reporters.count() > self.suspended.len() {
                replaced.insert(*slot);
                self.suspended.push_back(*slot);
                *slot = self.suspended.pop_front().expect("a member was just appended");
            }
        }
        replaced
    }
}
