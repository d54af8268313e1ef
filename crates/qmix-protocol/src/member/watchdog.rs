//! Notices a batch that does not leave the group.

use std::time::Duration;

use crate::context::Context;
use crate::driver::Event;
use crate::ids::{BatchNumber, Time};

/// A batch that is the oldest open one for this long is stuck. It takes more than f faults, or an
/// overload, so no batch waits for this timeout otherwise.
const STUCK_TIMEOUT: Duration = Duration::from_secs(20);

#[derive(Debug, Default)]
pub struct Watchdog {
    oldest_batch: Option<BatchNumber>,
    deadline: Time,
    is_stuck: bool,
}

impl Watchdog {
    /// Returns true once for each [`STUCK_TIMEOUT`] for which `oldest_batch` stays the same.
    pub fn poll(&mut self, context: &mut Context, oldest_batch: Option<BatchNumber>) -> bool {
        if self.oldest_batch != oldest_batch {
            *self = Self { oldest_batch, deadline: context.now + STUCK_TIMEOUT, is_stuck: false };
        }
        let Some(batch) = oldest_batch.filter(|_| context.is_due(self.deadline)) else {
            return false;
        };
        self.deadline = context.now + STUCK_TIMEOUT;
        if !std::mem::replace(&mut self.is_stuck, true) {
            context.emit(Event::Stuck { batch });
        }
        true
    }

    pub fn get_alarm(&self) -> Option<String> {
        let batch = self.oldest_batch.filter(|_| self.is_stuck)?;
        Some(format!(
            "batch {batch} is stuck: it has not left the group for over {} s, so this group or the \
             next is overloaded or has more than f faulty members",
            STUCK_TIMEOUT.as_secs()
        ))
    }
}
