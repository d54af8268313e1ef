//! Closes a lane that its owner cannot extend, and gives its rate to the others until the epoch ends.
//!
//! The members repeat a closure in their heartbeats as in a reliable broadcast. So a gateway takes the
//! higher rate only once every honest member will sign it, and will sign nothing in the closed lane. The
//! sum of the lanes' rates thus never rises. See `journal/closed-lanes.md`.

use crate::committee::Committee;
use crate::context::Context;
use crate::ids::{MemberIndex, MemberSet};

/// The multiples of a lane's rate that the member takes as a gateway, and that it allows the other lanes.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct RateFactors {
    pub own: f64,
    pub others: f64,
}

impl RateFactors {
    pub const NEUTRAL: Self = Self { own: 1.0, others: 1.0 };
}

/// The closures of one epoch. None is ever undone.
#[derive(Debug, Default)]
pub struct Closures {
    /// The member signs no further block of these lanes.
    pub closed: MemberSet,
    /// A quorum has closed these.
    confirmed: MemberSet,
}

impl Closures {
    /// `claims` has the lanes that each other member has closed.
    pub fn handle_claims(
        &mut self,
        context: &Context,
        claims: impl Iterator<Item = (MemberIndex, MemberSet)> + Clone,
    ) {
        let committee = context.committee();
        for lane in committee.members().iter() {
            let claimants = claims.clone().filter(|(_, lanes)| lanes.contains(lane));
            let claimants = MemberSet::from_iter(claimants.map(|(member, _)| member));
            if claimants.contains(lane) || claimants.len() > committee.fault_count() {
                self.closed.insert(lane);
            }
            if claimants.union(MemberSet::of(context.own_index())).len() >= committee.quorum_size()
            {
                self.confirmed.insert(lane);
            }
        }
    }

    pub fn compute_rate_factors(&self, committee: &Committee) -> RateFactors {
        let lane_count = committee.member_count();
        let [own, others] = [self.confirmed, self.closed].map(|lanes| {
            lane_count as f64 / (lane_count - lanes.len().min(committee.fault_count())) as f64
        });
        RateFactors { own, others }
    }
}
