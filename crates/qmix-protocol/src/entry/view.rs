//! What the entry reads from the member's other modules.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use crate::api::{EpochKeys, RefusalReason};
use crate::filter::EpochHashes;
use crate::ids::{BatchNumber, Epoch, MemberIndex, MemberSet};
use crate::message::heartbeat::GroupHealth;

#[derive(Debug)]
pub struct View<'a> {
    pub epoch_keys: &'a BTreeMap<Epoch, Arc<EpochKeys>>,
    pub filter: &'a EpochHashes,
    /// Set while a group lacks a quorum or disk space.
    pub unavailable: Option<RefusalReason>,
    /// The reachable members of the group for which `unavailable` is not set.
    pub available_member_count: usize,
    pub reachable_members: MemberSet,
    /// The highest batch that the exit group has certified.
    pub delivered_batch: BatchNumber,
    /// A recovering member of any group asks for batches.
    pub is_batch_requested: bool,
    /// The batches that wait for the agreement of the slowest later group.
    pub undecided_batch_count: u8,
    /// Entry group first. The list is empty before the first heartbeat.
    pub groups: Vec<GroupHealth>,
    /// The mean one-way delay within the groups.
    pub link_delay: Duration,
    /// The (f+1)-th lowest and the (f+1)-th highest rate that the members propose for a lane, if a
    /// quorum proposes one.
    pub lane_rate_bounds: Option<(f64, f64)>,
    /// The part of the recent time in which the member had a peeling job.
    pub peeling_utilization: f64,
    /// The other entry members that are recovering, and need a new epoch.
    pub abstaining_members: MemberSet,
    /// The members whose lanes take packets only in a new epoch, including this one.
    pub stopped_lane_count: usize,
    /// The [`crate::health::OwnState::closed_lanes`] of the other members that name any.
    pub closed_lanes: Vec<(MemberIndex, (Epoch, MemberSet))>,
    /// The highest [`crate::health::OwnState::activation_version`] that f+1 members reach.
    pub activation_version: u64,
}
