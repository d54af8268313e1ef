//! This member's reasons to leave others out of the mixing plan.
//!
//! A change of plan repeats part of every batch in flight, so a rank changes only on new evidence.

use std::collections::BTreeMap;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::api::MemberStatus;
use crate::context::Context;
use crate::driver::Event;
use crate::ids::{MemberIndex, Time};
use crate::rate_limit::RateLimit;

/// Penalty for the first stall. It doubles with each repeat, up to `MAX_PENALTY`.
const MIN_PENALTY: Duration = Duration::from_secs(60);
const DISPUTE_PENALTY: Duration = Duration::from_secs(90);
const WITHHOLDING_PENALTY: Duration = Duration::from_secs(180);
const MAX_PENALTY: Duration = Duration::from_secs(250);
/// A cheater can feign a crash, so a member loses this many penalties in a row, and then one in
/// `MIN_PENALTY`.
const WITHDRAWAL_BURST_COUNT: u32 = 6;
/// A withholder makes its receivers look slow, so it outranks this many later accusations.
const WITHHOLDING_LEAD: u32 = 3;

/// How strongly a member should be left out. Among accusations, later ones rank higher.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub struct Rank(pub u32);

impl Rank {
    pub const NONE: Self = Self(0);
    const LIAR: Self = Self(u32::MAX - 1);
    /// Unreachable or lagging.
    pub const UNABLE: Self = Self(u32::MAX);

    /// Returns whether it stands for an accusation without proof.
    pub fn is_suspicion(self) -> bool {
        Self::NONE < self && self < Self::LIAR
    }

    pub fn is_accusation(self) -> bool {
        self.is_suspicion() || self == Self::LIAR
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Offense {
    Stalled,
    /// It left the plan several times in a short period.
    Flapped,
    /// Other workers contradict it, and this member cannot tell yet who is right.
    Disputed,
    Flooded,
    Withheld,
    Lied,
}

#[derive(Debug)]
struct Penalty {
    offense: Offense,
    /// Congestion or a crash can have caused every offense that it combines.
    is_for_delay: bool,
    rank: Rank,
    duration: Duration,
    end: Time,
}

#[derive(Debug, Default)]
pub struct Penalties {
    penalties: BTreeMap<MemberIndex, Penalty>,
    withdrawal_limits: BTreeMap<MemberIndex, RateLimit>,
    /// The highest suspicion that f+1 members share.
    pub latest_suspicion: Rank,
}

impl Penalties {
    pub fn penalize(&mut self, context: &mut Context, member: MemberIndex, offense: Offense) {
        let previous = self.penalties.get(&member);
        let active = previous.filter(|previous| previous.end > context.now);
        // A flood is one offense. Otherwise each of its requests would raise the rank.
        if offense == Offense::Flooded && active.is_some_and(|active| active.offense >= offense) {
            return;
        }
        if active.is_none_or(|active| active.offense < offense) {
            let reason = match offense {
                Offense::Stalled => "it delayed a batch",
                Offense::Flapped => "it fails and returns repeatedly",
                Offense::Disputed => "other workers attested another digest",
                Offense::Withheld => "it did not deliver data that it had attested",
                Offense::Flooded => "it repeats requests far above the rate limit",
                Offense::Lied => "it attested a wrong digest",
            };
            context.emit(Event::Suspected { member, reason: reason.into() });
        }
        let is_for_delay = matches!(offense, Offense::Stalled | Offense::Withheld)
            && active.is_none_or(|active| active.is_for_delay);
        let offense = active.map_or(offense, |active| active.offense.max(offense));
        let get_next_rank = |lead: u32| {
            Rank(self.latest_suspicion.0.saturating_add(1 + lead).min(Rank::LIAR.0 - 1))
        };
        let (rank, duration) = match (offense, previous) {
            (Offense::Flooded, _) => (get_next_rank(0), MAX_PENALTY),
            (Offense::Lied, _) => (Rank::LIAR, MAX_PENALTY),
            (Offense::Withheld, _) => (get_next_rank(WITHHOLDING_LEAD), WITHHOLDING_PENALTY),
            (Offense::Disputed, _) => (get_next_rank(0), DISPUTE_PENALTY),
            (_, Some(previous)) if context.now < previous.end + MAX_PENALTY => {
                let factor = if active.is_some() { 1 } else { 2 };
                (get_next_rank(0), MAX_PENALTY.min(previous.duration * factor))
            }
            _ => (get_next_rank(0), MIN_PENALTY),
        };
        let end = context.now + duration;
        self.penalties.insert(member, Penalty { offense, is_for_delay, rank, duration, end });
    }

    /// Drops the penalty of `member` if congestion or a crash can have caused it.
    pub fn withdraw_delay_penalty(&mut self, now: Time, member: MemberIndex) {
        let limit = self.withdrawal_limits.entry(member).or_default();
        if self.penalties.get(&member).is_some_and(|penalty| penalty.is_for_delay)
            && limit.try_consume(now, MIN_PENALTY, MIN_PENALTY * (WITHDRAWAL_BURST_COUNT - 1))
        {
            self.penalties.remove(&member);
        }
    }

    pub fn get_rank(&self, now: Time, member: MemberIndex) -> Rank {
        let penalty = self.penalties.get(&member).filter(|penalty| penalty.end > now);
        penalty.map_or(Rank::NONE, |penalty| penalty.rank)
    }

    pub fn update_status(&self, now: Time, status: &mut MemberStatus) {
        for (&member, penalty) in self.penalties.iter().filter(|(_, item)| item.end > now) {
            match penalty.offense {
                Offense::Lied => status.lying_members.insert(member),
                _ => status.slow_members.insert(member),
            }
        }
    }
}
