//! Heartbeats, and what a member concludes from them. Safety never depends on this module.

use std::collections::BTreeMap;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::api::{MemberStatus, RefusalReason};
use crate::committee::Committee;
use crate::context::Context;
use crate::driver::Event;
use crate::ids::{BatchNumber, GroupIndex, MemberIndex, MemberSet, Peer, Time};
use crate::transfer::CONGESTED_TIMEOUT_PERCENT;

const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(400);
/// A peer that is silent for this long gets no more work.
const UNREACHABLE_TIMEOUT: Duration = Duration::from_millis(1800);
/// A peer that is silent for this long no longer counts toward its group's quorum.
const QUORUM_TIMEOUT: Duration = Duration::from_secs(4);
/// Penalty for the first stall. It doubles with each repeat, up to `MAX_PENALTY`.
const MIN_PENALTY: Duration = Duration::from_secs(60);
const DISPUTE_PENALTY: Duration = Duration::from_secs(90);
const WITHHOLDING_PENALTY: Duration = Duration::from_secs(180);
const MAX_PENALTY: Duration = Duration::from_secs(250);

/// What a member states about itself.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct OwnState {
    pub retired_batch: BatchNumber,
    /// It does not sign everything yet, and needs further batches to get there.
    pub is_abstaining: bool,
    /// It lacks keys or hashes, and cannot mix.
    pub is_lagging: bool,
    pub is_disk_low: bool,
    /// The members that its plan assigns to the last layer.
    pub output_sources: MemberSet,
    /// The length of its transfer timeouts, in percent of their base value.
    pub timeout_percent: u16,
}

/// What a member concludes about its own group and all later ones.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CascadeHealth {
    pub unavailable: Option<RefusalReason>,
    /// The last batch that the exit group has certified.
    pub delivered_batch: BatchNumber,
    pub is_batch_requested: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Heartbeat {
    pub state: OwnState,
    pub cascade: CascadeHealth,
    /// For each member of the sender's group, how strongly the sender wants it off the mixing
    /// plan: 255 if it is unreachable or lagging, otherwise the remaining seconds of its penalty.
    pub penalties: [u8; 7],
    /// The sender receives no heartbeats, so it counts as unreachable although its own arrive.
    pub is_isolated: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Offense {
    Stalled,
    /// Other workers contradict it, and this member cannot tell yet who is right.
    Disputed,
    /// It outranks `Stalled`, because a withholder makes its receivers look slow.
    Withheld,
    Lied,
}

#[derive(Debug)]
struct Penalty {
    offense: Offense,
    duration: Duration,
    end: Time,
}

#[derive(Debug, Default)]
struct PeerHealth {
    last_message_time: Time,
    is_reachable: bool,
    heartbeat: Heartbeat,
}

#[derive(Debug, Default)]
pub struct Health {
    peers: BTreeMap<Peer, PeerHealth>,
    penalties: BTreeMap<MemberIndex, Penalty>,
    own: Heartbeat,
    next_heartbeat: Time,
    first_poll_time: Option<Time>,
    excluded: MemberSet,
    has_open_accusation: bool,
    timeout_percent: u16,
    /// A heartbeat or an offense has arrived since the last evaluation.
    is_outdated: bool,
}

/// Returns the (f+1)-th highest value, which an honest member reached or exceeded.
fn select_vouched<T: Ord + Default>(committee: &Committee, values: impl Iterator<Item = T>) -> T {
    let mut values: Vec<T> = values.collect();
    values.sort_unstable();
    values.into_iter().nth_back(committee.fault_count()).unwrap_or_default()
}

impl Health {
    /// A peer that has just started would otherwise miss this member for a heartbeat interval.
    pub fn handle_connected(&self, context: &mut Context, peer: Peer) {
        if self.first_poll_time.is_some() {
            context.send(peer, self.own.clone());
        }
    }

    pub fn handle_heartbeat(&mut self, now: Time, from: Peer, heartbeat: Heartbeat) {
        let is_reachable = !heartbeat.is_isolated;
        self.peers.insert(from, PeerHealth { last_message_time: now, is_reachable, heartbeat });
        self.is_outdated = true;
    }

    /// Records that a member of this group delayed a batch, withheld data or attested a wrong digest.
    pub fn penalize(&mut self, context: &mut Context, member: MemberIndex, offense: Offense) {
        let previous = self.penalties.get(&member);
        let is_penalized = previous.is_some_and(|previous| previous.end > context.now);
        if member == context.own_index()
            || is_penalized
                && previous.is_some_and(|previous| {
                    previous.offense > offense || offense == Offense::Stalled
                })
        {
            return;
        }
        let duration = match (offense, previous) {
            (Offense::Lied, _) => MAX_PENALTY,
            (Offense::Disputed, _) => DISPUTE_PENALTY,
            (Offense::Withheld, _) => WITHHOLDING_PENALTY,
            (_, Some(previous)) if context.now < previous.end + MAX_PENALTY => {
                MAX_PENALTY.min(previous.duration * 2)
            }
            _ => MIN_PENALTY,
        };
        if !is_penalized || previous.is_some_and(|previous| previous.offense < offense) {
            let reason = match offense {
                Offense::Stalled => "it delayed a batch",
                Offense::Disputed => "other workers attested another digest",
                Offense::Withheld => "it did not deliver data that it had attested",
                Offense::Lied => "it attested a wrong digest",
            };
            context.emit(Event::Suspected { member, reason: reason.into() });
            self.next_heartbeat = context.now;
        }
        self.penalties.insert(member, Penalty { offense, duration, end: context.now + duration });
        self.is_outdated = true;
    }

    /// A member is never reachable to itself.
    pub fn is_reachable(&self, peer: Peer) -> bool {
        self.peers.get(&peer).is_some_and(|health| health.is_reachable)
    }

    /// Returns the members of `group` whose heartbeat is recent and satisfies `predicate`.
    pub fn select_members(
        &self,
        group: GroupIndex,
        predicate: impl Fn(&OwnState) -> bool,
    ) -> MemberSet {
        let peers = self.peers.iter().filter(|(peer, health)| {
            peer.group == group && health.is_reachable && predicate(&health.heartbeat.state)
        });
        peers.map(|(peer, _)| peer.member).collect()
    }

    /// Returns the members, at most f, that get no layers to compute.
    pub fn excluded(&self) -> MemberSet {
        self.excluded
    }

    /// Returns whether this group or the previous one has a member that is accused by too few others
    /// to be left out of the plan.
    pub fn has_open_accusation(&self) -> bool {
        self.has_open_accusation
    }

    /// Returns the length of the timeouts that f+1 members of this group have reached.
    pub fn timeout_percent(&self) -> u16 {
        self.timeout_percent
    }

    pub fn cascade(&self) -> &CascadeHealth {
        &self.own.cascade
    }

    /// Returns the members that f+1 members of `committee` name as sources of its output.
    pub fn get_output_sources(&self, committee: &Committee) -> MemberSet {
        let is_named = |&member: &MemberIndex| {
            let naming =
                self.select_members(committee.group, |s| s.output_sources.contains(member));
            naming.len() > committee.fault_count()
        };
        committee.members().iter().filter(is_named).collect()
    }

    /// Returns the recent heartbeats of `group`, including this member's own.
    fn iter_heartbeats(
        &self,
        context: &Context,
        group: GroupIndex,
    ) -> impl Iterator<Item = &Heartbeat> + Clone + use<'_> {
        let now = context.now;
        let peers = self.peers.iter().filter(move |(peer, health)| {
            peer.group == group && now.since(health.last_message_time) < QUORUM_TIMEOUT
        });
        let own = (group == context.own_group()).then_some(&self.own);
        peers.map(|(_, health)| &health.heartbeat).chain(own)
    }

    pub fn poll(&mut self, context: &mut Context, state: OwnState) {
        let is_heartbeat_due = context.is_due(self.next_heartbeat);
        if !std::mem::take(&mut self.is_outdated) && !is_heartbeat_due {
            return;
        }
        // A member that has only just started is not isolated.
        self.own.is_isolated = !self.peers.is_empty();
        for health in self.peers.values_mut() {
            let is_recent = context.now.since(health.last_message_time) < UNREACHABLE_TIMEOUT;
            health.is_reachable = is_recent && !health.heartbeat.is_isolated;
            self.own.is_isolated &= !is_recent;
        }
        self.own.state = state;
        self.update_timeout_percent(context);
        self.own.penalties =
            std::array::from_fn(|index| self.rate(context, MemberIndex(index as u8)));
        self.first_poll_time.get_or_insert(context.now);
        let cascade = self.evaluate_cascade(context);
        let has_recovered = self.own.cascade.unavailable.is_some() && cascade.unavailable.is_none();
        self.own.cascade = cascade;
        self.excluded = self.choose_excluded(context);
        self.has_open_accusation = (context.upstream().into_iter().chain([context.committee()]))
            .any(|committee| self.find_open_accusation(context, committee).is_some());
        if is_heartbeat_due || has_recovered {
            self.next_heartbeat = context.now + HEARTBEAT_INTERVAL;
            context.is_due(self.next_heartbeat);
            for group in context.list_linked_groups() {
                context.send_to_group(group, self.own.clone());
            }
        }
    }

    /// Penalties for delays are withdrawn when congestion turns out to be their cause.
    fn update_timeout_percent(&mut self, context: &Context) {
        let heartbeats = self.iter_heartbeats(context, context.own_group());
        let percents = heartbeats.map(|heartbeat| heartbeat.state.timeout_percent);
        let percent = select_vouched(context.committee(), percents);
        if self.timeout_percent < CONGESTED_TIMEOUT_PERCENT && percent >= CONGESTED_TIMEOUT_PERCENT
        {
            self.penalties
                .retain(|_, item| matches!(item.offense, Offense::Disputed | Offense::Lied));
        }
        self.timeout_percent = percent;
    }

    fn rate(&self, context: &Context, member: MemberIndex) -> u8 {
        let is_unable = if member == context.own_index() {
            self.own.state.is_lagging
        } else {
            let health = self.peers.get(&Peer { group: context.own_group(), member });
            health.is_none_or(|health| !health.is_reachable || health.heartbeat.state.is_lagging)
        };
        let penalty = self.penalties.get(&member).map(|penalty| penalty.end.since(context.now));
        if is_unable { u8::MAX } else { penalty.unwrap_or_default().as_secs() as u8 }
    }

    fn choose_excluded(&self, context: &Context) -> MemberSet {
        let committee = context.committee();
        let heartbeats = self.iter_heartbeats(context, committee.group);
        let rank = |member: MemberIndex| {
            let penalties = heartbeats.clone().map(|heartbeat| heartbeat.penalties[member.index()]);
            (select_vouched(committee, penalties), member)
        };
        let mut ranking: Vec<_> = committee.members().iter().map(rank).collect();
        ranking.sort_unstable();
        let worst = ranking.into_iter().rev().take(committee.fault_count());
        worst.filter(|&(penalty, _)| penalty > 0).map(|(_, member)| member).collect()
    }

    fn find_open_accusation(
        &self,
        context: &Context,
        committee: &Committee,
    ) -> Option<MemberIndex> {
        let heartbeats = self.iter_heartbeats(context, committee.group);
        let is_down = |member: &MemberIndex| {
            let penalties = heartbeats.clone().map(|item| item.penalties[member.index()]);
            select_vouched(committee, penalties) == u8::MAX
        };
        // With f members down, the others are honest.
        if committee.members().iter().filter(is_down).count() >= committee.fault_count() {
            return None;
        }
        committee.members().iter().find(|member| {
            let mut penalties = heartbeats.clone().map(|item| item.penalties[member.index()]);
            select_vouched(committee, penalties.clone()) == 0
                && penalties.any(|penalty| (1..u8::MAX).contains(&penalty))
        })
    }

    fn evaluate_group(&self, context: &Context, committee: &Committee) -> Option<RefusalReason> {
        let group = committee.group;
        // The recovery check has just reached a quorum, whose heartbeats may not have arrived yet.
        let uptime = context.now.since(self.first_poll_time.unwrap_or(context.now));
        if group == context.own_group() && uptime < UNREACHABLE_TIMEOUT {
            return None;
        }
        let states = self.iter_heartbeats(context, group).map(|heartbeat| &heartbeat.state);
        let signers = states.filter(|state| !state.is_abstaining);
        if signers.clone().count() < committee.quorum_size() {
            Some(RefusalReason::NoQuorum { group })
        } else if signers.filter(|state| !state.is_disk_low).count() < committee.quorum_size() {
            Some(RefusalReason::DiskLow { group })
        } else {
            None
        }
    }

    fn evaluate_cascade(&self, context: &Context) -> CascadeHealth {
        let mut own_group = self.iter_heartbeats(context, context.own_group());
        let mut health = CascadeHealth {
            unavailable: self.evaluate_group(context, context.committee()),
            delivered_batch: self.own.state.retired_batch,
            is_batch_requested: own_group.any(|heartbeat| heartbeat.state.is_abstaining),
        };
        if let Some(downstream) = context.downstream() {
            let views = self.iter_heartbeats(context, downstream.group).map(|beat| &beat.cascade);
            let mut reasons = views.clone().filter_map(|view| view.unavailable.clone());
            health.unavailable = (health.unavailable)
                .or_else(|| self.evaluate_group(context, downstream))
                .or_else(|| reasons.nth(downstream.fault_count()));
            let delivered = select_vouched(downstream, views.clone().map(|v| v.delivered_batch));
            health.delivered_batch = delivered.max(self.own.cascade.delivered_batch);
            health.is_batch_requested |=
                select_vouched(downstream, views.map(|view| view.is_batch_requested));
        }
        health
    }

    pub fn update_status(&self, context: &Context, status: &mut MemberStatus) {
        let reachable = self.select_members(context.own_group(), |_| true);
        status.unreachable_members = context.other_members().difference(reachable);
        for (&member, penalty) in self.penalties.iter().filter(|(_, p)| p.end > context.now) {
            match penalty.offense {
                Offense::Stalled | Offense::Disputed | Offense::Withheld => {
                    status.slow_members.insert(member)
                }
                Offense::Lied => status.lying_members.insert(member),
            }
        }
    }
}
