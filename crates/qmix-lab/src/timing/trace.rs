//! The causal trace of one relay. It describes batches and lane blocks, and never a packet.

use std::ops::{AddAssign, Index, IndexMut};

use qmix_protocol::Peer;
use qmix_protocol::driver::Event;
use serde::{Deserialize, Serialize, Serializer};
use strum::{EnumCount, VariantArray};

use crate::scenario::Scenario;

/// Bound on the encoded traces of all relays of a run, before compression.
const MAX_RUN_TRACE_BYTES: f64 = (256 << 20) as f64;
/// A relay of a larger network still gets this much, which holds every batch of 10 minutes.
const MIN_RELAY_TRACE_BYTES: f64 = (1 << 20) as f64;
/// The trace of one relay takes about this much while it records every batch.
const TRACE_BYTES_PER_SECOND: f64 = 1500.0;
/// A relay may use its budget for this time in advance.
const BURST_SECONDS: f64 = 20.0;

/// What an interval of a path was spent on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, EnumCount, VariantArray)]
#[serde(rename_all = "snake_case")]
pub enum Category {
    /// The link's emulated delay, or on a real network the shortest time that a message took.
    LinkDelay,
    /// The rest of a message's time: queues, pacing, transmission, retransmissions and jitter.
    LinkWait,
    Computing,
    /// A thread or job was ready, and its process or machine had no core for it.
    CoreWait,
    Disk,
    /// The member's own timers, or a cheater's deliberate delay.
    Timers,
    Unexplained,
}

/// Seconds by [`Category`].
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Breakdown(pub [f64; Category::COUNT]);

impl Breakdown {
    pub fn from_parts(parts: &[(Category, f64)]) -> Self {
        let mut result = Self::default();
        parts.iter().for_each(|&(category, seconds)| result[category] += seconds);
        result
    }

    pub fn compute_total(&self) -> f64 {
        self.0.iter().sum()
    }

    pub fn scale_by(self, factor: f64) -> Self {
        Self(self.0.map(|seconds| seconds * factor))
    }
}

impl Index<Category> for Breakdown {
    type Output = f64;

    fn index(&self, category: Category) -> &f64 {
        &self.0[category as usize]
    }
}

impl IndexMut<Category> for Breakdown {
    fn index_mut(&mut self, category: Category) -> &mut f64 {
        &mut self.0[category as usize]
    }
}

impl AddAssign for Breakdown {
    fn add_assign(&mut self, other: Self) {
        self.0.iter_mut().zip(other.0).for_each(|(total, seconds)| *total += seconds);
    }
}

impl Serialize for Breakdown {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let rounded = self.0.map(|seconds| (seconds * 1e3).round() / 1e3);
        serializer.collect_map(Category::VARIANTS.iter().zip(rounded))
    }
}

/// Equal at a message's sender and receiver. The shards of one object share it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct MessageKey {
    /// The batch's number, or the lane block's height.
    pub sequence: u32,
    pub hash: u16,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Reception {
    pub from: Peer,
    pub key: MessageKey,
    /// The number of times that `from` had delivered the same message before.
    pub repeat_count: u8,
}

/// What precedes a [`Step`].
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Origin {
    Message(Reception),
    /// A timer that no traced input of the batch precedes.
    Timer,
    Unknown,
}

/// The peers of one member, as a bit mask.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PeerSet(u32);

impl PeerSet {
    fn get_bit(peer: Peer) -> u32 {
        1 << (peer.group.0 % 3 * 8 + peer.member.0 % 8)
    }

    pub fn insert(&mut self, peer: Peer) {
        self.0 |= Self::get_bit(peer);
    }

    pub fn contains(self, peer: Peer) -> bool {
        self.0 & Self::get_bit(peer) != 0
    }
}

/// The end of a phase of a batch at one member.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Milestone {
    Decision,
    Layers,
    Certificate,
}

impl Milestone {
    /// Returns the batch and the milestone that `event` reports, if any.
    pub fn from_event(event: &Event) -> Option<(u32, Self)> {
        let (batch, milestone) = match event {
            Event::Decided { batch, .. } => (batch, Self::Decision),
            Event::StageFinished { batch, stage, .. } if stage == "layers" => (batch, Self::Layers),
            Event::Certified { batch, .. } => (batch, Self::Certificate),
            _ => return None,
        };
        Some((batch.0 as u32, milestone))
    }
}

/// A chain of polls, jobs, writes and timers in one member, from an origin to what it caused.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Step {
    pub origin: Origin,
    /// Indexed by [`Category`].
    pub durations_ms: [u32; Category::COUNT],
    /// When the driver passed `sends` to the transport.
    pub end_ms: i32,
    pub sends: Vec<(MessageKey, PeerSet)>,
    pub milestones: Vec<(u32, Milestone)>,
}

/// About a second of a relay's trace. Its times are milliseconds from `base_seconds`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Trace {
    /// On the monotonic clock in a relay, and on the run's clock in a history.
    pub base_seconds: f64,
    pub steps: Vec<Step>,
    /// The arrivals of some control messages, from which a link's delay follows.
    pub probes: Vec<(i32, Reception)>,
    /// The start and the length of each interval in which the process did not get a core.
    pub stalls: Vec<(i32, u32)>,
}

impl Trace {
    pub fn count_encoded_bytes(&self) -> u64 {
        postcard::to_stdvec(self).expect("every field has an encoding").len() as u64
    }

    pub fn to_offset_ms(&self, seconds: f64) -> i32 {
        ((seconds - self.base_seconds) * 1e3).round() as i32
    }

    pub fn to_seconds(&self, offset_ms: i32) -> f64 {
        self.base_seconds + f64::from(offset_ms) / 1e3
    }
}

/// Keeps the traces of one relay within its share of [`MAX_RUN_TRACE_BYTES`].
#[derive(Clone, Copy)]
pub struct TraceBudget {
    bytes_per_second: f64,
    total_bytes: f64,
}

impl TraceBudget {
    pub fn new(scenario: &Scenario, relay_count: usize) -> Self {
        let total_bytes = MIN_RELAY_TRACE_BYTES.max(MAX_RUN_TRACE_BYTES / relay_count as f64);
        let bytes_per_second = total_bytes / (scenario.duration_seconds + 2.0 * BURST_SECONDS);
        Self { bytes_per_second, total_bytes }
    }

    /// Returns n such that the budget suffices for every n-th batch. It is equal on all machines.
    pub fn compute_batch_stride(&self) -> u32 {
        (TRACE_BYTES_PER_SECOND / self.bytes_per_second).ceil() as u32
    }

    /// Returns the bytes that the relay may have recorded by `seconds` of the run. A cheater's flood
    /// would otherwise use up the budget at once.
    pub fn compute_byte_limit(&self, seconds: f64) -> u64 {
        (self.bytes_per_second * (seconds + BURST_SECONDS)).min(self.total_bytes) as u64
    }
}
