//! Whether the group can still deliver new packets, and whether the member's own lane still advances.

use std::time::Duration;

use crate::context::Context;
use crate::entry::View;
use crate::entry::lanes::STALL_TIMEOUT;
use crate::ids::{Epoch, Time};

/// Members notice an outage at slightly different times. For this long they still acknowledge the
/// blocks of gateways that have not.
const OUTAGE_GRACE: Duration = Duration::from_millis(800);

#[derive(Debug, Default)]
pub(in crate::entry) struct Progress {
    unavailable_since: Option<Time>,
    /// The start of the time in which certified packets have waited and no batch was decided.
    undecided_since: Option<Time>,
    /// The certified tip of the member's lane while it has higher blocks, and since when it has.
    own_tip: Option<((Epoch, u64), Time)>,
    /// The agreement takes longer than f faults can cause, so the gateway takes no packets.
    pub is_agreement_stalled: bool,
    /// The member acknowledges no block, so that a Byzantine gateway gets no receipts either.
    pub is_halted: bool,
    /// The other members do not acknowledge the member's lane, as after an invalid block or a fork.
    pub is_lane_stopped: bool,
}

impl Progress {
    pub fn handle_decision(&mut self) {
        self.undecided_since = None;
    }

    /// `max_decision_time` bounds the time from a packet's certificate to its decision with f faults.
    pub fn poll_group(
        &mut self,
        context: &mut Context,
        view: &View,
        has_waiting_packets: bool,
        max_decision_time: Duration,
    ) {
        let (now, is_unavailable) = (context.now, view.unavailable.is_some());
        self.unavailable_since = is_unavailable.then(|| self.unavailable_since.unwrap_or(now));
        self.undecided_since =
            (has_waiting_packets && !is_unavailable).then(|| self.undecided_since.unwrap_or(now));
        let stall_time = self.undecided_since.map(|since| since + max_decision_time);
        self.is_agreement_stalled = stall_time.is_some_and(|time| context.is_due(time));
        // If more members see no outage, honest gateways take packets and need this acknowledgement.
        let is_outage_confirmed = view.available_member_count <= context.committee().fault_count();
        self.is_halted = (self.unavailable_since.filter(|_| is_outage_confirmed).or(stall_time))
            .is_some_and(|time| context.is_due(time + OUTAGE_GRACE));
    }

    /// `own_tip` is the epoch and the certified height of the member's lane, if it has higher blocks.
    pub fn poll_lane(&mut self, context: &mut Context, own_tip: Option<(Epoch, u64)>) {
        let is_group_working = self.unavailable_since.is_none() && !self.is_agreement_stalled;
        self.own_tip = own_tip.filter(|_| is_group_working).map(|tip| {
            self.own_tip.filter(|(known_tip, _)| *known_tip == tip).unwrap_or((tip, context.now))
        });
        self.is_lane_stopped =
            self.own_tip.is_some_and(|(_, since)| context.is_due(since + STALL_TIMEOUT));
    }
}
