//! One simulated machine.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use qmix_protocol::api::MemberStatus;
use qmix_protocol::blob::BlobId;
use qmix_protocol::driver::StateMachine;
use qmix_protocol::{Input, Peer, Time};

use super::disk::{BulkWrite, Disk, Step};
use super::plan::Role;
use crate::byzantine::Controller;

const SCHEDULING_PERIOD: Duration = Duration::from_millis(100);

/// Index into the list of nodes. Members come first, in order, then the second instances of twins.
pub type NodeIndex = usize;

/// What a power loss destroys.
pub struct Process {
    pub machine: Box<dyn StateMachine>,
    pub start_time: Time,
    pub inputs: Vec<Input>,
    pub next_poll: Time,
    pub steps: VecDeque<Step>,
    pub is_syncing: bool,
    /// Unfinished writes in order, by blob; `None` is the bucket store.
    pub bulk_writes: BTreeMap<Option<BlobId>, VecDeque<BulkWrite>>,
}

pub struct Node {
    pub peer: Peer,
    pub role: Option<Role>,
    /// Starts and stops the attacks of a scenario.
    pub controller: Arc<Controller>,
    pub disk: Disk,
    pub directory_version: u64,
    pub snapshot: Option<Disk>,
    pub process: Option<Process>,
    /// Increases with each power loss, which invalidates the node's pending events.
    pub incarnation: u32,
    pub is_stopped: bool,
    pub pause_end: Time,
    /// A scenario's partition cuts the node off from clients until this time.
    pub partition_end: Time,
    pub slow_disk_end: Time,
    /// The time that a scenario adds to each sync.
    pub sync_duration: Duration,
    /// The process runs for this part of every [`SCHEDULING_PERIOD`].
    pub processor_share: f64,
    /// No write finishes before this time.
    pub full_disk_end: Time,
    /// The peers with which an instance of a twin exchanges messages; `None` is all.
    pub reachable_peers: Option<BTreeSet<Peer>>,
}

impl Node {
    pub fn new(peer: Peer, role: Option<Role>) -> Self {
        Self {
            peer,
            role,
            controller: Controller::new(),
            disk: Disk::default(),
            directory_version: 1,
            snapshot: None,
            process: None,
            incarnation: 0,
            is_stopped: false,
            pause_end: Time::default(),
            partition_end: Time::default(),
            slow_disk_end: Time::default(),
            sync_duration: Duration::ZERO,
            processor_share: 1.0,
            full_disk_end: Time::default(),
            reachable_peers: None,
        }
    }

    /// Returns whether the node is the only holder of its key and runs unmodified code.
    pub fn is_honest(&self) -> bool {
        !matches!(self.role, Some(Role::Byzantine(_) | Role::Attacker | Role::Twin))
    }

    /// Returns whether the node is honest at present. Its state may stem from an earlier attack.
    pub fn is_following_protocol(&self) -> bool {
        self.is_honest() || self.role == Some(Role::Attacker) && !self.controller.is_attacking()
    }

    /// Colluders can assemble a certificate before any honest member, and serve it to no newsroom.
    pub fn is_serving_newsrooms(&self, now: Time) -> bool {
        self.is_following_protocol() && now >= self.partition_end
    }

    /// Returns the first time from `time` on at which the process runs.
    pub fn find_running_time(&self, time: Time) -> Time {
        let time = time.max(self.pause_end);
        let phase = Duration::from_nanos((time.0.as_nanos() % SCHEDULING_PERIOD.as_nanos()) as u64);
        let is_running = phase < SCHEDULING_PERIOD.mul_f64(self.processor_share);
        if is_running { time } else { time + (SCHEDULING_PERIOD - phase) }
    }

    pub fn can_reach(&self, peer: Peer) -> bool {
        self.reachable_peers.as_ref().is_none_or(|peers| peers.contains(&peer))
    }

    pub fn get_status(&self, now: Time) -> Option<MemberStatus> {
        let process = self.process.as_ref()?;
        Some(process.machine.get_status(Time(now.since(process.start_time))))
    }
}
