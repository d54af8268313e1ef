//! Which members need the entry's messages again, and which must repeat theirs.

use std::collections::BTreeMap;
use std::mem;
use std::time::Duration;

use super::Message;
use crate::context::Context;
use crate::ids::{MemberIndex, MemberSet, Time};

/// Minimum time between two resends to one member.
const RESEND_INTERVAL: Duration = Duration::from_secs(1);

/// A message was too far ahead of the member's decisions to be buffered.
#[derive(Debug)]
pub(super) struct TooFarAhead;

#[derive(Debug, Default)]
pub(super) struct Resends {
    /// Members that sent a message [`TooFarAhead`] since the last decision.
    pub dropped_senders: MemberSet,
    /// Members that may have missed messages.
    pub receivers: MemberSet,
    next_resend_times: BTreeMap<MemberIndex, Time>,
}

impl Resends {
    pub fn request_dropped_messages(&mut self, context: &mut Context) {
        for member in mem::take(&mut self.dropped_senders).iter() {
            context.send_to_member(member, Message::RequestResend);
        }
    }

    pub fn pop_due_receiver(&mut self, context: &mut Context) -> Option<MemberIndex> {
        let member = self.receivers.iter().find(|member| {
            self.next_resend_times.get(member).is_none_or(|&time| context.is_due(time))
        })?;
        self.receivers.remove(member);
        self.next_resend_times.insert(member, context.now + RESEND_INTERVAL);
        Some(member)
    }
}
