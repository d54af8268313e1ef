//! Derives a run's parameters, faulty members and fault schedule from its seed.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroU32;
use std::ops::Range;
use std::time::Duration;

use qmix_crypto::packet::{POSTED_PACKET_BYTES, PacketSize};
use qmix_protocol::directory::Parameters;
use qmix_protocol::{GroupIndex, MemberIndex, Peer, Time};
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};
use strum::VariantArray;

use super::Random;
use super::byzantine::Behavior;
use super::class::Class;
use super::hardware::Specification;

/// Three groups of seven.
pub const MAX_MEMBER_COUNT: usize = 21;

/// How a member counts toward the f faulty ones of its group. It keeps its role after healing.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Role {
    Byzantine(Vec<Behavior>),
    /// A member with a Byzantine fault of a scenario. No seed draws it.
    Attacker,
    /// Two unmodified members with one key, each of which reaches a part of the cascade.
    Twin,
    /// An unmodified member whose disk is rolled back or wiped.
    Stale,
    /// An unmodified member that stops for good.
    Stopped,
}

#[derive(Clone, Copy, Debug)]
pub enum Effect {
    /// Drops everything, and reports the link as connected only at the end.
    Partition,
    /// Drops messages with this probability, on a link that reconnects.
    Loss(f64),
    /// Drops the messages of each agreement view whose bit is set.
    LossInViews(u64),
    /// Delays each message by up to this long.
    Delay(Duration),
}

/// Applies `effect` to the messages of `classes` from `senders` to `receivers`, until `end`.
#[derive(Clone, Debug)]
pub struct Filter {
    pub senders: BTreeSet<Peer>,
    pub receivers: BTreeSet<Peer>,
    pub classes: Vec<Class>,
    pub effect: Effect,
    pub end: Time,
}

#[derive(Clone, Debug)]
pub enum Fault {
    /// Cuts the power of `peers` at once: now, or just after one of them queues a `trigger` message.
    PowerLoss {
        peers: Vec<Peer>,
        trigger: Option<Class>,
        downtime: Duration,
    },
    Pause {
        peer: Peer,
        end: Time,
    },
    SlowDisk {
        peer: Peer,
        end: Time,
    },
    DiskLow {
        peer: Peer,
        is_low: bool,
    },
    /// Gives one member the next directory version.
    UpdateDirectory(Peer),
    Filter(Filter),
    /// Copies the disk for a later `Rollback`.
    Snapshot(Peer),
    /// Restarts the member from its last snapshot, or with an empty disk if there is none.
    Rollback {
        peer: Peer,
        downtime: Duration,
    },
    Stop(Peer),
    /// Lets each instance of a twin reach the peers in its set.
    SplitTwin {
        peer: Peer,
        sides: [BTreeSet<Peer>; 2],
    },
}

#[derive(Debug, Default)]
pub struct Plan {
    pub member_count: usize,
    pub group_count: usize,
    pub parameters: Parameters,
    /// A member handles its inputs at multiples of this interval.
    pub poll_interval: Duration,
    pub max_link_delay: Duration,
    pub hardware: Option<Specification>,
    /// The link of each node, if `hardware` is set.
    pub bandwidths_mbit: Vec<NonZeroU32>,
    /// What the descriptors state.
    pub declared_bandwidth_mbit: Option<NonZeroU32>,
    /// From this time on, links work and only members with a role fail.
    pub heal_time: Time,
    /// The run also requires this many epochs to start after healing, which takes new keys.
    pub required_epoch_count: u64,
    pub roles: BTreeMap<Peer, Role>,
    pub faults: Vec<(Time, Fault)>,
    /// When each source starts.
    pub source_times: Vec<Time>,
    /// Until this time, a source posts its packet once and gets no response.
    pub source_outage_end: Time,
    /// Whether faulty gateways take invalid copies of every source's packets, or only of the first
    /// source's. Such a block stops the lane, which leaves the lane's other attacks less time.
    pub has_copies_of_every_source: bool,
}

pub fn draw_duration(rng: &mut Random, milliseconds: Range<u64>) -> Duration {
    Duration::from_millis(rng.random_range(milliseconds))
}

pub fn draw_item<T: Copy>(rng: &mut Random, items: &[T]) -> T {
    *items.choose(rng).expect("items is not empty")
}

fn draw_subset<T, C: FromIterator<T>>(
    rng: &mut Random,
    items: impl IntoIterator<Item = T>,
    probability: f64,
) -> C {
    items.into_iter().filter(|_| rng.random_bool(probability)).collect()
}

impl Plan {
    /// Every 64th seed, starting with 0, has no faults, and every 64th, starting with 61, has large
    /// packets.
    pub fn generate(seed: u64, rng: &mut Random) -> Self {
        let parameters = Parameters {
            min_batch_size: if rng.random_ratio(1, 200) { 70 } else { draw_item(rng, &[1, 3]) },
            delta_ms: draw_item(rng, &[0, 60, 350, 350, 350]),
            epoch_seconds: draw_item(rng, &[4, 8, 600]),
            epoch_packet_count: draw_item(rng, &[8, 1 << 24, 1 << 24]),
            reseed_epoch_count: draw_item(rng, &[1, 2, 144]),
            max_batch_wait_ms: draw_item(rng, &[500, 1500]),
            min_batch_interval_ms: draw_item(rng, &[500, 1500]),
            max_lane_backlog: draw_item(rng, &[3, 30_000]),
            packet_bytes: if seed % 64 == 61 { PacketSize::MAX_BYTES } else { POSTED_PACKET_BYTES }
                as u32,
            ..Parameters::default()
        };
        // Long outages span epochs, and outlast the timers that retain data for slow members.
        let time_scale = if rng.random_ratio(1, 32) { 8 } else { 1 };
        let mut plan = Self {
            member_count: if rng.random_ratio(1, 16) { 7 } else { 4 },
            group_count: draw_item(rng, &[1, 1, 2, 2, 2, 3]),
            required_epoch_count: if parameters.epoch_seconds == 4 && rng.random_ratio(1, 6) {
                3
            } else {
                0
            },
            parameters,
            poll_interval: Duration::from_millis(draw_item(rng, &[5, 20, 20, 40])),
            max_link_delay: Duration::from_millis(draw_item(rng, &[20, 100, 250])),
            heal_time: Time(draw_duration(rng, 4000..12_000) * time_scale),
            has_copies_of_every_source: seed % 4 == 3,
            ..Self::default()
        };
        plan.source_times = (0..rng.random_range(3..10)).map(|_| plan.draw_time(rng)).collect();
        plan.source_times.push(plan.heal_time);
        if !seed.is_multiple_of(64) {
            plan.assign_roles(rng);
            for _ in 0..rng.random_range(1..9) {
                plan.add_transient_fault(rng);
            }
        }
        // Only full batches freeze reports, and end an epoch in several stages.
        if rng.random_ratio(1, 4) {
            let source_times: Vec<_> = (0..60).map(|_| plan.draw_time(rng)).collect();
            plan.source_times.extend(source_times);
            plan.parameters.max_lane_backlog = Parameters::default().max_lane_backlog;
        }
        plan
    }

    pub fn iter_peers(&self) -> impl Iterator<Item = Peer> + Clone + use<> {
        let member_count = self.member_count as u8;
        (0..self.group_count as u8).map(GroupIndex).flat_map(move |group| {
            (0..member_count).map(move |member| Peer { group, member: MemberIndex(member) })
        })
    }

    fn list_members(&self, group: GroupIndex) -> Vec<Peer> {
        self.iter_peers().filter(|peer| peer.group == group).collect()
    }

    fn draw_time(&self, rng: &mut Random) -> Time {
        Time(self.heal_time.0.mul_f64(rng.random()))
    }

    fn assign_roles(&mut self, rng: &mut Random) {
        for group in (0..self.group_count as u8).map(GroupIndex) {
            let members = self.list_members(group).into_iter();
            let shared_behaviors: Option<Vec<_>> =
                rng.random_ratio(1, 5).then(|| draw_subset(rng, Behavior::ALL, 0.4));
            for peer in members.choose_multiple(rng, self.member_count / 3) {
                let role = match rng.random_range(0..10) {
                    _ if let Some(behaviors) = &shared_behaviors => {
                        Role::Byzantine(behaviors.clone())
                    }
                    0..3 => Role::Byzantine(draw_subset(rng, Behavior::ALL, 0.4)),
                    3..5 => Role::Twin,
                    5..8 => Role::Stale,
                    8 => Role::Stopped,
                    _ => continue,
                };
                self.add_role_faults(rng, peer, &role);
                self.roles.insert(peer, role);
            }
        }
    }

    fn add_role_faults(&mut self, rng: &mut Random, peer: Peer, role: &Role) {
        match role {
            Role::Byzantine(_) | Role::Attacker => {}
            Role::Stopped => self.faults.push((self.draw_time(rng), Fault::Stop(peer))),
            Role::Stale => {
                for _ in 0..rng.random_range(1..3) {
                    let time = self.draw_time(rng);
                    if rng.random_bool(0.6) {
                        let age = draw_duration(rng, 0..4000);
                        self.faults.push((Time(time.0.saturating_sub(age)), Fault::Snapshot(peer)));
                    }
                    let downtime = draw_duration(rng, 0..1000);
                    self.faults.push((time, Fault::Rollback { peer, downtime }));
                }
            }
            Role::Twin => {
                for _ in 0..rng.random_range(1..4) {
                    let sides = [(); 2].map(|()| draw_subset(rng, self.iter_peers(), 0.7));
                    self.faults.push((self.draw_time(rng), Fault::SplitTwin { peer, sides }));
                }
            }
        }
    }

    fn add_transient_fault(&mut self, rng: &mut Random) {
        let start = self.draw_time(rng);
        let end = self.heal_time.min(start + self.heal_time.0.mul_f64(rng.random_range(0.02..0.7)));
        let group = GroupIndex(rng.random_range(0..self.group_count as u8));
        let members = self.list_members(group);
        let peer = draw_item(rng, &members);
        let all_peers: BTreeSet<_> = self.iter_peers().collect();
        let trigger = rng.random_bool(0.7).then(|| draw_item(rng, Class::VARIANTS));
        let downtime = draw_duration(rng, 0..1500);
        let build_filter = |senders, receivers, classes: &[Class], effect| {
            Fault::Filter(Filter { senders, receivers, classes: classes.to_vec(), effect, end })
        };
        let faults = match rng.random_range(0..15) {
            0..2 => vec![Fault::PowerLoss { peers: vec![peer], trigger, downtime }],
            2..4 => vec![Fault::PowerLoss { peers: members, trigger, downtime }],
            4 => vec![Fault::PowerLoss { peers: self.iter_peers().collect(), trigger, downtime }],
            5 => vec![Fault::Pause { peer, end }],
            6 => members.into_iter().map(|peer| Fault::SlowDisk { peer, end }).collect(),
            7..9 => {
                let mut side: BTreeSet<_> = draw_subset(rng, self.iter_peers(), 0.2);
                side.insert(peer);
                let rest: BTreeSet<_> = &all_peers - &side;
                let directions = [(side.clone(), rest.clone()), (rest, side)].into_iter();
                let partition =
                    |(from, to)| build_filter(from, to, Class::VARIANTS, Effect::Partition);
                draw_subset(rng, directions.map(partition), 0.8)
            }
            9..12 => {
                let [senders, receivers] =
                    [(); 2].map(|()| draw_subset(rng, self.iter_peers(), 0.8));
                let class_probability = draw_item(rng, &[0.1, 0.3, 1.0]);
                let classes: Vec<_> = draw_subset(rng, Class::VARIANTS.to_vec(), class_probability);
                let delay = Effect::Delay(draw_duration(rng, 100..3000));
                let effect = draw_item(rng, &[Effect::Loss(0.1), Effect::Loss(1.0), delay]);
                vec![build_filter(senders, receivers, &classes, effect)]
            }
            12 => {
                self.faults.push((end, Fault::DiskLow { peer, is_low: false }));
                let peers: Vec<_> = draw_subset(rng, all_peers.clone(), 0.6);
                // Relays pass a version on, so the other members get it when the fault ends.
                let late_peers = all_peers.iter().filter(|peer| !peers.contains(peer));
                self.faults.extend(late_peers.map(|&peer| (end, Fault::UpdateDirectory(peer))));
                let updates = peers.into_iter().map(Fault::UpdateDirectory);
                updates.chain([Fault::DiskLow { peer, is_low: true }]).collect()
            }
            _ => return self.isolate_decider(rng, peer),
        };
        self.faults.extend(faults.into_iter().map(|fault| (start, fault)));
    }

    /// Only `decider` gets the commit votes of some views, and its decisions reach nobody. The others
    /// go through further views, in which only their locks protect the decided value.
    fn isolate_decider(&mut self, rng: &mut Random, decider: Peer) {
        let members: BTreeSet<_> = self.list_members(decider.group).into_iter().collect();
        let others = &members - &[decider].into();
        let commit_views = draw_item(rng, &[0b1, 0b1, 0b11, 0b11, 0b10, 0b111]);
        let prepare_views = draw_item(rng, &[0b0, 0b10, 0b10, 0b11, 0b110]);
        let unprepared =
            draw_subset(rng, members.clone(), if prepare_views & 1 == 1 { 0.3 } else { 0.9 });
        let rules = [
            ([decider].into(), others.clone(), Class::Decide, Effect::Loss(1.0)),
            (members.clone(), others, Class::Commit, Effect::LossInViews(commit_views)),
            (members, unprepared, Class::Prepare, Effect::LossInViews(prepare_views)),
        ];
        let (start, end) = (Time(self.draw_time(rng).0 / 2), self.heal_time);
        for (senders, receivers, class, effect) in rules {
            let filter = Filter { senders, receivers, classes: vec![class], effect, end };
            self.faults.push((start, Fault::Filter(filter)));
        }
    }
}
