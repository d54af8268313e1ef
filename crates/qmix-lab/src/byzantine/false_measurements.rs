//! Lies in everything from which the entry derives its rate. The member otherwise works, so that another
//! fault can be combined with this one.

use std::time::Duration;

use qmix_protocol::health::{GroupHealth, Probe, Resource};
use qmix_protocol::{BatchNumber, MemberSet, Message, Peer};

use super::adversary::{Adversary, Attack};

/// It makes every link seem as slow as a working one can be.
const PROBE_DELAY: Duration = Duration::from_millis(600);

#[derive(Clone, Copy)]
pub(super) enum FalseMeasurements {
    /// Claims long links, no progress, a rate of 0 and slow machines everywhere.
    Slow,
    /// Claims the opposite. To the victims it still claims a rate of 0, so that the members disagree.
    Fast,
}

impl Attack for FalseMeasurements {
    fn intercept_message(
        &mut self,
        adversary: &mut Adversary,
        to: Peer,
        message: Message,
    ) -> Option<Message> {
        let is_slow = matches!(self, Self::Slow);
        match message {
            Message::Probe(Probe::Response { .. }) if is_slow => {
                adversary.delay_message(to, message, PROBE_DELAY)
            }
            Message::Heartbeat(mut heartbeat) => {
                let everyone = adversary.signer().committee.members();
                let claim = GroupHealth {
                    certified_batch: BatchNumber(if is_slow { 0 } else { u64::MAX }),
                    link_delay_ms: Some(if is_slow { u16::MAX } else { 0 }),
                    packet_nanoseconds: if is_slow { u32::MAX } else { 0 },
                    write_ms: if is_slow { u32::MAX } else { 0 },
                    slow_members: [if is_slow { everyone } else { MemberSet::EMPTY }; 3],
                };
                heartbeat.cascade.groups.fill(claim);
                heartbeat.cascade.delivered_batch = claim.certified_batch;
                heartbeat.state.certified_batch = claim.certified_batch;
                heartbeat.state.link_delay_ms = claim.link_delay_ms;
                heartbeat.state.packet_nanoseconds = claim.packet_nanoseconds;
                heartbeat.state.write_ms = claim.write_ms;
                heartbeat.state.slow_resource = is_slow.then_some(Resource::Disk);
                heartbeat.state.lane_rate_millihertz =
                    Some(if is_slow || adversary.is_victim(to) { 0 } else { u64::MAX });
                adversary.replace_message(heartbeat)
            }
            _ => Some(message),
        }
    }
}
