//! The alarm that explains why the controller limits the lanes.

use std::fmt::Write;
use std::time::Duration;

use crate::context::Context;
use crate::driver::Event;
use crate::ids::Time;
use crate::message::heartbeat::{GroupHealth, Resource};

/// The alarm lasts this long after the load has last reached the limit.
const ALARM_DURATION: Duration = Duration::from_secs(10);
/// Cheaters can change the text, so it is updated and logged at most once in this time.
const UPDATE_INTERVAL: Duration = Duration::from_secs(5);

/// A limit that the load has reached.
pub(super) struct Restriction<'a> {
    pub is_refusing_all: bool,
    /// The groups that cause the limit. A slow member of another group delays nothing.
    pub slow_groups: &'a [usize],
    pub groups: &'a [GroupHealth],
}

impl Restriction<'_> {
    fn describe(&self) -> String {
        let effect = if self.is_refusing_all { "refuses all tips" } else { "limits new tips" };
        let mut causes = String::new();
        for &group in self.slow_groups {
            let health = self.groups.get(group).copied().unwrap_or_default();
            for (resource, members) in Resource::ALL.iter().zip(health.slow_members) {
                if !members.is_empty() {
                    let indexes = Vec::from_iter(members.iter().map(|member| member.0));
                    let resource = resource.get_name();
                    _ = write!(
                        causes,
                        "; members {indexes:?} of group {group} have a slow {resource}"
                    );
                }
            }
            if health.slow_members.iter().all(|members| members.is_empty()) {
                _ = write!(
                    causes,
                    "; group {group} is slow, but no member finds its own processor, disk or link \
                     slow: check the uplinks, their loss and admission_rate"
                );
            }
        }
        format!("the cascade {effect}, which would be late{causes}")
    }
}

#[derive(Debug, Default)]
pub(super) struct Alarm {
    pub text: Option<String>,
    end_time: Time,
    next_update_time: Time,
}

impl Alarm {
    pub fn poll(&mut self, context: &mut Context, restriction: Option<Restriction>) {
        let Some(restriction) = restriction else {
            self.text.take_if(|_| context.now >= self.end_time);
            return;
        };
        self.end_time = context.now + ALARM_DURATION;
        if context.now >= self.next_update_time {
            self.next_update_time = context.now + UPDATE_INTERVAL;
            let reason = restriction.describe();
            if self.text.replace(reason.clone()).as_ref() != Some(&reason) {
                context.emit(Event::Late { reason });
            }
        }
    }
}
