//! The output of `qmix status`.

use std::num::NonZeroU32;

use qmix_protocol::directory::CascadeState;
use qmix_protocol::{BatchNumber, CascadeId, Epoch, GroupIndex, MemberIndex};
use qmix_relay::monitoring::MachineStatus;
use serde::Serialize;

use super::open_set::OpenSetReport;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Health {
    Healthy,
    /// It works, and needs attention.
    Degraded,
    Down,
}

impl Health {
    pub fn classify(is_down: bool, has_problem: bool) -> Self {
        match (is_down, has_problem) {
            (true, _) => Self::Down,
            (false, true) => Self::Degraded,
            (false, false) => Self::Healthy,
        }
    }

    fn get_label(self) -> &'static str {
        match self {
            Self::Healthy => "healthy",
            Self::Degraded => "DEGRADED",
            Self::Down => "DOWN",
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum ProblemKind {
    Unreachable,
    FailedLinks,
    NoAnswer,
    NotRunning,
    Recovering,
    Behind,
    Slow,
    BelowStatedBandwidth,
    Lying,
    MissingDealing,
    OldDirectory,
    ProtocolMismatch,
    Disk,
    WrongClock,
    LowMemory,
    FewCores,
    SlowLink,
    Alarm,
    NoQuorum,
    Ceremony,
    Refusing,
    LaggingMailbox,
}

impl ProblemKind {
    fn get_action(self) -> &'static str {
        match self {
            Self::Unreachable => {
                "Start the relay and check that its peer port is open. If it stays down, the \
                 authority replaces it."
            }
            Self::FailedLinks => {
                "Check the firewalls and routes between this relay and the named members' peer ports."
            }
            Self::NoAnswer => "Check that the relay runs and that its public port is open.",
            Self::NotRunning => "Read the relay's log, and check its directory location.",
            Self::Recovering => {
                "Wait, and take no other member down: it catches up by itself while the rest of its \
                 group is reachable."
            }
            Self::Behind | Self::Slow => "Check the relay's CPU, link and disk.",
            Self::BelowStatedBandwidth => {
                "Under load it counts as faulty. Measure its link with `qmix relay check --echo`."
            }
            Self::Lying => "Treat the relay as compromised: the authority replaces it.",
            Self::MissingDealing => "Start or restart the relay.",
            Self::OldDirectory => {
                "Check that the relay reaches its mirror, and that its release reads this directory."
            }
            Self::ProtocolMismatch => "Install the same release on all relays of the cascade.",
            Self::Disk => "Free or add disk space. On an exit relay, configure an archive.",
            Self::WrongClock => "Synchronize the relay's clock with NTP.",
            Self::LowMemory => "Add memory, or the authority must lower admission_rate.",
            Self::FewCores | Self::SlowLink => "Run `qmix relay check` on these relays.",
            Self::Alarm => "Read the relay's log.",
            Self::NoQuorum => "Restore the members below. Saved tips wait until then.",
            Self::Ceremony => "Start every member. The ceremony then continues by itself.",
            Self::Refusing => "Fix the named group. If it is overloaded, add a cascade.",
            Self::LaggingMailbox => {
                "Ask the newsroom to run `qmix newsroom fetch`, or have the authority retire the \
                 mailbox."
            }
        }
    }
}

#[derive(Debug, Serialize)]
pub struct Problem {
    pub kind: ProblemKind,
    pub reason: String,
    pub action: &'static str,
}

impl Problem {
    pub fn new(kind: ProblemKind, reason: impl Into<String>) -> Self {
        Self { kind, reason: reason.into(), action: kind.get_action() }
    }
}

#[derive(Debug, Serialize)]
pub struct NetworkReport {
    pub health: Health,
    pub directory_version: u64,
    /// The directory has a reserve cascade, and no entry group confirms an open set.
    pub is_open_set_missing: bool,
    pub open_set: Option<OpenSetReport>,
    pub cascades: Vec<CascadeReport>,
}

#[derive(Debug, Serialize)]
pub struct CascadeReport {
    pub cascade: CascadeId,
    pub state: CascadeState,
    /// It takes no tips and has none in transit, so its relays can upgrade in any order.
    pub is_drained: bool,
    pub health: Health,
    pub groups: Vec<GroupReport>,
}

/// The batch and epoch numbers are those that f+1 members have reached.
#[derive(Debug, Serialize)]
pub struct GroupReport {
    pub group: GroupIndex,
    pub health: Health,
    pub epoch: Epoch,
    pub open_batch: BatchNumber,
    pub retired_batch: BatchNumber,
    /// In an exit group, the age of the oldest acknowledged batch that f+1 members keep.
    pub retained_seconds: Option<u64>,
    pub problems: Vec<Problem>,
    /// Findings that do not affect `health`.
    pub notices: Vec<Problem>,
    pub members: Vec<MemberReport>,
}

#[derive(Debug, Serialize)]
pub struct MemberReport {
    pub member: MemberIndex,
    pub name: String,
    /// `Down` if the member does not count toward its group's quorum.
    pub health: Health,
    pub software_version: Option<String>,
    pub peer_protocol: Option<String>,
    #[serde(flatten)]
    pub machine: Option<MachineStatus>,
    /// The bandwidth that the directory lists.
    pub bandwidth_mbit: Option<NonZeroU32>,
    pub disk_free_bytes: Option<u64>,
    pub disk_remaining_seconds: Option<u64>,
    pub problems: Vec<Problem>,
}

impl NetworkReport {
    pub fn format_text(&self, includes_healthy_members: bool) -> String {
        let (health, version) = (self.health.get_label(), self.directory_version);
        let mut lines = vec![format!("network: {health} (directory version {version})")];
        lines.extend(self.open_set.as_ref().map(OpenSetReport::format_summary));
        if self.is_open_set_missing {
            lines.push(
                "open set: none, because the entry groups do not reach most of each other's public \
                 ports; only active cascades take tips"
                    .into(),
            );
        }
        for CascadeReport { cascade, state, is_drained, health, groups } in &self.cascades {
            let state =
                if *is_drained { "drained".into() } else { format!("{state:?}").to_lowercase() };
            lines.push(format!("cascade {cascade} ({state}): {}", health.get_label()));
            for group in groups {
                lines.push(group.format_summary());
                lines.extend(format_problems(&group.problems, 4));
                lines.extend(group.notices.iter().map(|item| format!("    note: {}", item.reason)));
                for member in &group.members {
                    if includes_healthy_members || member.health != Health::Healthy {
                        lines.push(member.format_summary());
                        lines.extend(format_problems(&member.problems, 6));
                    }
                }
            }
        }
        lines.join("\n") + "\n"
    }
}

impl GroupReport {
    fn format_summary(&self) -> String {
        let Self { group, health, epoch, retired_batch, members, .. } = self;
        let up_count = members.iter().filter(|member| member.health != Health::Down).count();
        let mut line = format!(
            "  group {group}: {}, {up_count} of {} members up, epoch {epoch}, batch {retired_batch}",
            health.get_label(),
            members.len(),
        );
        if let Some(seconds) = self.retained_seconds {
            line += &format!(", retains {}", format_duration(seconds));
        }
        if let Some(seconds) = members.iter().filter_map(|item| item.disk_remaining_seconds).min() {
            line += &format!(", first disk full in {}", format_duration(seconds));
        }
        line
    }
}

impl MemberReport {
    fn format_summary(&self) -> String {
        let Self { member, name, health, .. } = self;
        let mut line = format!("    member {member} ({name}): {}", health.get_label());
        if let (Some(version), Some(protocol)) = (&self.software_version, &self.peer_protocol) {
            line += &format!(", {}", format_release(version, protocol));
        }
        if let Some(MachineStatus { core_count, memory_bytes, monthly_sent_bytes }) = self.machine {
            let [memory, traffic] = [memory_bytes, monthly_sent_bytes].map(format_bytes);
            line +=
                &format!(", {core_count} cores, {memory} of memory, sends {traffic} in 30 days");
        }
        if let Some(mbit) = self.bandwidth_mbit {
            line += &format!(", {mbit} Mbit/s");
        }
        if let Some(byte_count) = self.disk_free_bytes {
            line += &format!(", {} free", format_bytes(byte_count));
        }
        if let Some(seconds) = self.disk_remaining_seconds {
            line += &format!(" for {}", format_duration(seconds));
        }
        line
    }
}

fn format_problems(problems: &[Problem], indent: usize) -> impl Iterator<Item = String> {
    problems.iter().map(move |Problem { reason, action, .. }| {
        format!("{:indent$}- {reason}\n{:indent$}  {action}", "", "")
    })
}

fn format_release(software_version: &str, peer_protocol: &str) -> String {
    format!("qmix {} ({})", software_version.escape_debug(), peer_protocol.escape_debug())
}

pub fn format_bytes(byte_count: u64) -> String {
    match byte_count as f64 {
        count @ 1e13.. => format!("{:.0} TB", count / 1e12),
        count @ 1e9.. => format!("{:.1} GB", count / 1e9),
        count => format!("{:.1} MB", count / 1e6),
    }
}

pub fn format_duration(seconds: u64) -> String {
    match seconds / 60 {
        minutes @ ..120 => format!("{minutes} min"),
        minutes @ ..2880 => format!("{} hours", minutes / 60),
        minutes => format!("{} days", minutes / 1440),
    }
}
