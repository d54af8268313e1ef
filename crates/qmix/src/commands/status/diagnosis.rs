//! Turns the relays' answers into findings.
//!
//! Up to f members of a group may report false values. So a finding about another member, a mailbox
//! or the group needs f+1 of them, and a relay's own text is always printed with escapes.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroU32;

use qmix_crypto::LayerLayout;
use qmix_protocol::api::{MemberStatus, RefusalReason};
use qmix_protocol::directory::{Cascade, Directory, RelayDescriptor};
use qmix_protocol::{GroupIndex, MemberIndex, MemberSet, Peer};
use qmix_relay::buckets;
use qmix_relay::monitoring::{MemberDetails, RelayStatus};

use super::open_set::OpenSetReport;
use super::report::ProblemKind::{self, *};
use super::report::{
    CascadeReport, GroupReport, Health, MemberReport, NetworkReport, Problem, format_bytes,
    format_duration,
};
use super::sizing::{MedianClock, Sizing};
use crate::authority::{check_cascade_is_drained, find_member_status};

/// A member that has retired this many batches fewer than its group is behind.
const MAX_LAG_BATCH_COUNT: u64 = 20;
/// A disk that lasts less than this is a problem.
const MIN_REMAINING_SECONDS: u64 = 3 * 24 * 3600;
const MAX_LISTED_ALARM_COUNT: usize = 5;
const MAX_LISTED_MAILBOX_COUNT: usize = 5;

/// Each relay's status or the reason that there is none, by its signing key.
pub type Answers = BTreeMap<[u8; 32], Result<RelayStatus, String>>;

pub fn diagnose_network(directory: &Directory, answers: &Answers) -> NetworkReport {
    let clock = MedianClock::compute(answers, None);
    let diagnose_cascade = |cascade: &Cascade| {
        let peer_protocol = find_common_protocol(cascade, answers);
        let groups = (0..).zip(&cascade.groups).map(|(index, relays)| {
            let relays = relays.iter().map(|relay| Relay::new(cascade, relay, answers)).collect();
            Group {
                directory,
                cascade,
                answers,
                clock,
                peer_protocol,
                index: GroupIndex(index),
                relays,
            }
            .diagnose_group()
        });
        let groups: Vec<_> = groups.collect();
        let health = groups.iter().map(|group| group.health).max().unwrap_or(Health::Down);
        let is_drained = is_drained(cascade, directory.version, answers);
        CascadeReport { cascade: cascade.id, state: cascade.state, is_drained, health, groups }
    };
    let cascades: Vec<_> = directory.cascades.iter().map(diagnose_cascade).collect();
    let open_set = OpenSetReport::build(directory, answers);
    let is_open_set_missing = directory.has_reserve_cascade() && open_set.is_none();
    let health = Health::classify(
        cascades.iter().all(|cascade| cascade.health == Health::Down),
        is_open_set_missing || cascades.iter().any(|cascade| cascade.health != Health::Healthy),
    );
    let directory_version = directory.version;
    NetworkReport { health, directory_version, is_open_set_missing, open_set, cascades }
}

/// Returns whether `cascade` can save no further tip, and 2f+1 exit members have retired its last batch.
/// Their stores learn of a batch from its publication already, which one honest copy suffices for.
fn is_drained(cascade: &Cascade, directory_version: u64, answers: &Answers) -> bool {
    let Some(exit_relays) = cascade.groups.last() else { return false };
    let statuses = exit_relays.iter().flat_map(|relay| &answers[&relay.identity.signing_key]);
    let find_stored_batch = |status: &RelayStatus| {
        let retired_batch = find_member_status(status, cascade.id)?.retired_batch;
        Some(status.get_buckets(cascade.id)?.latest_batch.min(retired_batch))
    };
    let stored_batches = statuses.filter_map(find_stored_batch);
    check_cascade_is_drained(cascade, directory_version, None, answers).is_ok_and(|last_batch| {
        let complete_count = stored_batches.filter(|&batch| batch >= last_batch).count();
        complete_count > 2 * (exit_relays.len() / 3)
    })
}

fn find_common_protocol<'a>(cascade: &Cascade, answers: &'a Answers) -> &'a str {
    let statuses = cascade.iter_members().flat_map(|relay| &answers[&relay.identity.signing_key]);
    let mut counts = BTreeMap::<&str, usize>::new();
    statuses.for_each(|status| *counts.entry(&status.peer_protocol).or_default() += 1);
    counts.into_iter().max_by_key(|&(_, count)| count).unwrap_or_default().0
}

fn has_kind(problems: &[Problem], kinds: &[ProblemKind]) -> bool {
    problems.iter().any(|problem| kinds.contains(&problem.kind))
}

struct Relay<'a> {
    descriptor: &'a RelayDescriptor,
    answer: Result<&'a RelayStatus, &'a String>,
    details: Option<&'a MemberDetails>,
}

impl<'a> Relay<'a> {
    fn new(cascade: &Cascade, descriptor: &'a RelayDescriptor, answers: &'a Answers) -> Self {
        let answer = answers[&descriptor.identity.signing_key].as_ref();
        let mut members = answer.into_iter().flat_map(|status| &status.members);
        let details = members.find(|member| member.status.cascade == cascade.id);
        Self { descriptor, answer, details }
    }
}

struct Group<'a> {
    directory: &'a Directory,
    cascade: &'a Cascade,
    answers: &'a Answers,
    clock: Option<MedianClock>,
    /// The most frequent one in the cascade.
    peer_protocol: &'a str,
    index: GroupIndex,
    relays: Vec<Relay<'a>>,
}

impl Group<'_> {
    fn fault_count(&self) -> usize {
        (self.relays.len() - 1) / 3
    }

    fn iter_details(&self) -> impl Iterator<Item = &MemberDetails> {
        self.relays.iter().filter_map(|relay| relay.details)
    }

    /// Returns the (f+1)-th highest value, which an honest member has reached.
    fn select_honest_lower_bound<T: Ord>(&self, values: impl Iterator<Item = T>) -> Option<T> {
        let mut values: Vec<T> = values.collect();
        values.sort_unstable();
        values.into_iter().nth_back(self.fault_count())
    }

    fn get_honest_lower_bound<T: Ord + Default>(&self, get_value: fn(&MemberStatus) -> T) -> T {
        let values = self.iter_details().map(|details| get_value(&details.status));
        self.select_honest_lower_bound(values).unwrap_or_default()
    }

    fn diagnose_group(&self) -> GroupReport {
        let members = (0..).zip(&self.relays);
        let members: Vec<_> =
            members.map(|(index, relay)| self.diagnose_member(MemberIndex(index), relay)).collect();
        let open_batch = self.get_honest_lower_bound(|status| status.open_batch);
        let up_count = members.iter().filter(|member| member.health != Health::Down).count();
        let quorum_size = 2 * self.fault_count() + 1;
        let mut problems = Vec::new();
        if up_count < quorum_size {
            let reason = format!("{up_count} members are up, and a batch needs {quorum_size}");
            problems.push(Problem::new(NoQuorum, reason));
        }
        // Up to f members may have lost their disks, and up to f may claim a false proof.
        let (in_ceremony, past_ceremony): (Vec<_>, Vec<_>) =
            self.iter_details().partition(|details| details.status.is_in_ceremony());
        if in_ceremony.len() > self.fault_count() && past_ceremony.len() <= self.fault_count() {
            problems.push(Problem::new(Ceremony, "the key ceremony has not finished"));
        }
        let is_down = !problems.is_empty();
        problems.extend(self.find_refusal().filter(|_| self.index == GroupIndex(0)));
        // An offline newsroom is normal. It needs attention only when disk space does.
        let mut notices = self.find_lagging_mailboxes();
        if members.iter().any(|member| has_kind(&member.problems, &[Disk])) {
            problems.append(&mut notices);
        }
        notices.extend(self.find_undersized_members(&members));
        let has_problem =
            !problems.is_empty() || members.iter().any(|member| member.health != Health::Healthy);
        GroupReport {
            group: self.index,
            health: Health::classify(is_down, has_problem),
            epoch: self.get_honest_lower_bound(|status| status.epoch),
            open_batch,
            retired_batch: self.get_honest_lower_bound(|status| status.retired_batch),
            retained_seconds: self.select_honest_lower_bound(
                self.iter_details()
                    .filter_map(|details| Some(details.buckets.as_ref()?.retained_seconds)),
            ),
            problems,
            notices,
            members,
        }
    }

    /// Reports the members whose link or machine is too small for `admission_rate`. They keep up
    /// with a lower load.
    fn find_undersized_members(&self, members: &[MemberReport]) -> Vec<Problem> {
        let Cascade { parameters, .. } = self.cascade;
        let Ok(layout) = LayerLayout::new(self.fault_count()) else { return Vec::new() };
        let rate = self.cascade.compute_admitted_rate(layout);
        let core_count = Sizing::new(parameters.compute_standard_rate(rate)).core_count;
        let is_slow =
            |mbit: NonZeroU32| parameters.derive_admission_rate(layout, mbit.get()) < rate;
        let build_notice = |kind, resource: String, is_short: &dyn Fn(&MemberReport) -> bool| {
            let indexes = members.iter().filter(|item| is_short(item)).map(|item| item.member.0);
            let indexes = Vec::from_iter(indexes);
            let reason =
                format!("members {indexes:?} lack the {resource} for admission_rate {rate}");
            (!indexes.is_empty()).then(|| Problem::new(kind, reason))
        };
        let cores = build_notice(FewCores, format!("{core_count} cores"), &|member| {
            member.machine.is_some_and(|machine| machine.core_count < core_count)
        });
        let links = build_notice(SlowLink, "bandwidth".into(), &|member| {
            member.bandwidth_mbit.is_some_and(is_slow)
        });
        cores.into_iter().chain(links).collect()
    }

    fn find_refusal(&self) -> Option<Problem> {
        let refusals = self.iter_details().filter_map(|details| details.status.refusal.as_ref());
        // A standby or draining cascade refuses packets by design.
        let reasons = refusals.map(|refusal| &refusal.reason);
        let reasons: Vec<_> =
            reasons.filter(|&reason| *reason != RefusalReason::Inactive).collect();
        let count_equal = |reason| reasons.iter().filter(|&other| other == reason).count();
        let reason = reasons.iter().max_by_key(|&reason| count_equal(reason))?;
        let text = format!("{} gateways refuse new tips: {reason}", reasons.len());
        (reasons.len() > self.fault_count()).then(|| Problem::new(Refusing, text))
    }

    fn find_lagging_mailboxes(&self) -> Vec<Problem> {
        let mut claims = BTreeMap::<&str, Vec<&buckets::LaggingMailbox>>::new();
        for buckets in self.iter_details().filter_map(|details| details.buckets.as_ref()) {
            let mut names = BTreeSet::new();
            for mailbox in buckets.lagging_mailboxes.iter().filter(|item| names.insert(&item.name))
            {
                claims.entry(&mailbox.name).or_default().push(mailbox);
            }
        }
        let confirmed = claims.iter().filter_map(|(name, claims)| {
            let backlog_bytes =
                self.select_honest_lower_bound(claims.iter().map(|item| item.backlog_bytes))?;
            let batch =
                self.select_honest_lower_bound(claims.iter().map(|item| item.acknowledged_batch))?;
            Some((std::cmp::Reverse(backlog_bytes), name, batch))
        });
        let describe = |(backlog_bytes, name, batch): (std::cmp::Reverse<u64>, &&str, _)| {
            let size = format_bytes(backlog_bytes.0);
            let reason = format!(
                "mailbox {name:?} holds back the deletion of {size}; it has acknowledged nothing \
                 after batch {batch}"
            );
            Problem::new(LaggingMailbox, reason)
        };
        let largest = BTreeSet::from_iter(confirmed).into_iter().take(MAX_LISTED_MAILBOX_COUNT);
        largest.map(describe).collect()
    }

    fn diagnose_member(&self, member: MemberIndex, relay: &Relay) -> MemberReport {
        let mut problems = self.find_peer_reported_problems(member);
        problems.extend(self.find_send_backlog(member, relay));
        let mut is_down = has_kind(&problems, &[Unreachable, Lying]);
        match (relay.answer, relay.details) {
            (Err(error), _) => {
                let reason = format!("no status: {}", error.escape_debug());
                problems.push(Problem::new(NoAnswer, reason));
                // The member still counts if only its public port is affected.
                let observers = self.iter_details().map(|details| &details.status);
                let observers = observers.filter(|status| {
                    !status.is_recovering && !status.unreachable_members.contains(member)
                });
                is_down |= observers.count() <= self.fault_count();
            }
            (Ok(_), None) => {
                problems.push(Problem::new(NotRunning, "the relay does not run this cascade"));
                is_down = true;
            }
            (Ok(_), Some(details)) => {
                problems.extend(self.find_member_problems(details));
                for (group, members) in self.list_failed_links(details) {
                    let indexes = Vec::from_iter(members.iter().map(|member| member.0));
                    let reason = format!("it cannot reach members {indexes:?} of group {group}");
                    problems.push(Problem::new(FailedLinks, reason));
                    is_down |= members.len() > 2 * self.fault_count();
                }
            }
        }
        problems.extend(relay.answer.into_iter().flat_map(|item| self.find_relay_problems(item)));
        if has_kind(&problems, &[ProtocolMismatch]) {
            problems.retain(|problem| ![Unreachable, FailedLinks].contains(&problem.kind));
            is_down = true;
        }
        let disk = relay.answer.ok().map(|status| &status.disk);
        // A member that only lacks data still counts toward the quorum.
        is_down |= relay.details.is_some_and(|details| !details.status.is_signing())
            || disk.is_some_and(|disk| disk.write_error.is_some());
        MemberReport {
            member,
            name: relay.descriptor.name.clone(),
            health: Health::classify(is_down, !problems.is_empty()),
            software_version: relay.answer.ok().map(|status| status.software_version.clone()),
            peer_protocol: relay.answer.ok().map(|status| status.peer_protocol.clone()),
            machine: relay.answer.ok().and_then(|status| status.machine),
            bandwidth_mbit: relay.descriptor.bandwidth_mbit,
            disk_free_bytes: disk.map(|disk| disk.free_bytes),
            disk_remaining_seconds: disk.and_then(|disk| disk.remaining_seconds),
            problems,
        }
    }

    fn find_peer_reported_problems(&self, member: MemberIndex) -> Vec<Problem> {
        type GetSet = fn(&MemberStatus) -> MemberSet;
        let report_kinds: [(_, _, GetSet); 4] = [
            (Unreachable, "cannot reach it", |status| status.unreachable_members),
            (Lying, "got wrong data from it", |status| status.lying_members),
            (Slow, "get no fragments from it", |status| status.slow_members),
            (MissingDealing, "lack its seed dealing", |status| status.missing_dealers),
        ];
        let evaluate = |(kind, text, get_set): (_, _, GetSet)| {
            // A member with another peer protocol reaches none of the majority.
            let peers = self.relays.iter().filter(|relay| {
                relay.answer.is_ok_and(|status| status.peer_protocol == self.peer_protocol)
            });
            let reporters = peers
                .filter_map(|relay| relay.details)
                .filter(|item| get_set(&item.status).contains(member));
            let count = reporters.count();
            (count > self.fault_count())
                .then(|| Problem::new(kind, format!("{count} members {text}")))
        };
        report_kinds.into_iter().filter_map(evaluate).collect()
    }

    /// Lists each adjacent group with more than f members that their own group reaches, and the member
    /// of `details` does not. Other findings cover the members that are down.
    fn list_failed_links(&self, details: &MemberDetails) -> Vec<(GroupIndex, MemberSet)> {
        let has_failed = |details: &MemberDetails, peer| {
            details.link_failures.iter().any(|failure| failure.peer == peer)
        };
        let groups = (0..).map(GroupIndex).zip(&self.cascade.groups);
        let failures = groups.filter(|(group, _)| group.0.abs_diff(self.index.0) == 1).map(
            |(group, relays)| {
                let get_details = |relay| Relay::new(self.cascade, relay, self.answers).details;
                let observers = relays.iter().filter_map(get_details);
                let members = (0..).map(MemberIndex).zip(relays).filter(|&(member, relay)| {
                    let peer = Peer { group, member };
                    let observer_count =
                        observers.clone().filter(|item| !has_failed(item, peer)).count();
                    has_failed(details, peer)
                        && get_details(relay).is_some()
                        && observer_count > 2 * self.fault_count()
                });
                (group, members.map(|(member, _)| member).collect::<MemberSet>())
            },
        );
        failures.filter(|(_, members)| members.len() > self.fault_count()).collect()
    }

    /// A slow downlink shows in the queues of the other members, and a slow uplink in its own.
    fn find_send_backlog(&self, member: MemberIndex, relay: &Relay) -> Option<Problem> {
        let list_members = |details: &MemberDetails| -> MemberSet {
            let peers = details.backlogged_peers.iter().filter(|peer| peer.group == self.index);
            peers.map(|peer| peer.member).filter(|item| item.index() < self.relays.len()).collect()
        };
        let sender_count =
            self.iter_details().filter(|details| list_members(details).contains(member)).count();
        let receiver_count = relay.details.map_or(0, |details| list_members(details).len());
        let evidence = if sender_count > self.fault_count() {
            format!("the data of {sender_count} members waits for it")
        } else if receiver_count > self.fault_count() {
            format!("its data for {receiver_count} members waits")
        } else {
            return None;
        };
        let stated = relay.descriptor.bandwidth_mbit;
        let need = stated.map_or("its cascade needs".into(), |mbit| {
            format!("the {mbit} Mbit/s in its descriptor")
        });
        Some(Problem::new(BelowStatedBandwidth, format!("it is slower than {need}: {evidence}")))
    }

    fn find_member_problems(&self, details: &MemberDetails) -> Vec<Problem> {
        let status = &details.status;
        let group_batch = self.get_honest_lower_bound(|status| status.retired_batch);
        let lag = group_batch.0.saturating_sub(status.retired_batch.0);
        let mut problems = Vec::new();
        if let Some(reason) = details.find_recovery_reason() {
            problems.push(Problem::new(Recovering, format!("it is {}", reason.escape_debug())));
        } else if lag > MAX_LAG_BATCH_COUNT {
            problems.push(Problem::new(Behind, format!("it is {lag} batches behind its group")));
        }
        // A gateway that has just started does not see the later groups yet. Until it does, the
        // restart of another one would make f+1 refusals.
        if let Some(refusal) = &status.refusal
            && matches!(refusal.reason, RefusalReason::NoQuorum { .. })
            && self.find_refusal().is_none()
        {
            problems
                .push(Problem::new(Refusing, format!("it refuses new tips: {}", refusal.reason)));
        }
        let alarms = details.iter_alarms().take(MAX_LISTED_ALARM_COUNT);
        problems.extend(alarms.map(|alarm| Problem::new(Alarm, format!("it reports {alarm:?}"))));
        problems
    }

    fn find_relay_problems(&self, status: &RelayStatus) -> Vec<Problem> {
        let (disk, free) = (&status.disk, format_bytes(status.disk.free_bytes));
        let remaining = disk.remaining_seconds.filter(|&seconds| seconds < MIN_REMAINING_SECONDS);
        let disk_reason = match (&disk.write_error, remaining) {
            (Some(error), _) => Some(format!("its writes fail: {error:?}")),
            _ if disk.is_low => Some(format!("disk space is low: {free} free")),
            (None, remaining) => remaining.map(|seconds| {
                format!("its disk lasts {} at the current rate", format_duration(seconds))
            }),
        };
        let mut problems = Vec::from_iter(disk_reason.map(|reason| Problem::new(Disk, reason)));
        if let Some(reason) = status.find_custody_reason() {
            problems.push(Problem::new(Recovering, format!("it is {}", reason.escape_debug())));
        }
        let clocks = self.clock.zip(status.unix_minute);
        if let Some(error) = clocks.and_then(|(clock, minute)| clock.describe_error(minute)) {
            problems.push(Problem::new(WrongClock, format!("its clock is {error}")));
        }
        let parameters = &self.cascade.parameters;
        let sizing = Sizing::new(parameters.compute_standard_rate(parameters.admission_rate));
        if let Some(machine) = status.machine
            && !sizing.is_memory_sufficient(machine.memory_bytes)
        {
            let [size, min_size] = [machine.memory_bytes, sizing.memory_bytes].map(format_bytes);
            let reason =
                format!("it has {size} of memory; the cascade's admission_rate needs {min_size}");
            problems.push(Problem::new(LowMemory, reason));
        }
        let (version, expected) = (status.directory_version, self.directory.version);
        if version < expected {
            let reason = format!("it uses directory version {version}, not {expected}");
            problems.push(Problem::new(OldDirectory, reason));
        }
        let (protocol, expected) = (&status.peer_protocol, self.peer_protocol);
        if protocol != expected {
            let reason =
                format!("its peer protocol is {protocol:?}; most of its cascade has {expected:?}");
            problems.push(Problem::new(ProtocolMismatch, reason));
        }
        let alarms = status.removed_cascades.iter().flat_map(|(id, buckets)| {
            buckets
                .alarms
                .iter()
                .map(move |alarm| format!("for the removed cascade {id} it reports {alarm:?}"))
        });
        problems
            .extend(alarms.take(MAX_LISTED_ALARM_COUNT).map(|reason| Problem::new(Alarm, reason)));
        problems
    }
}
