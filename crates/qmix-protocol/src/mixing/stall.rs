//! Timers that tell which workers delay a batch, and when its plan has failed.

use std::time::Duration;

use crate::context::Context;
use crate::health::Health;
use crate::ids::{MemberSet, Time};
use crate::transfer::{Transfers, scale_timeout};

/// Total time for which a batch may wait for one worker, besides `ALLOWANCE_PER_MEGABYTE`.
const BASE_ALLOWANCE: Duration = Duration::from_millis(2500);
const ALLOWANCE_PER_MEGABYTE: Duration = Duration::from_millis(45);
/// On slow links the allowance is this many of the member's own downloads, since a worker waits for
/// its inputs.
const ALLOWED_DOWNLOAD_COUNT: u32 = 4;
/// Behind an earlier batch, the waiting time of a larger batch counts only in proportion. Near the
/// capacity honest workers lag, and a plan without them has more transfers.
const MAX_FULLY_TIMED_BYTES: f64 = 20e6;
/// The waiting time counts this much under saturation. Honest workers then have queues, and excluding
/// the slowest would lower the capacity further.
const SATURATED_WEIGHT: f64 = 0.25;
/// Heartbeats cause polls more often, so a longer gap is a pause of this member.
const MAX_POLL_GAP: Duration = Duration::from_millis(500);
const MAX_CLEARING_PLAN_COUNT: usize = 2;

pub struct Verdict {
    pub late_members: MemberSet,
    /// No step was attested for longer than it takes to replace a worker, so the plan has failed.
    pub is_stalled: bool,
}

#[derive(Debug, Default)]
pub struct StallDetector {
    /// The highest attested step, and when it was reached.
    progress: Option<(usize, Time)>,
    awaited: MemberSet,
    last_poll_time: Time,
    /// The time for which the batch has waited for each member.
    delays: [Duration; 8],
    new_plan_count: usize,
}

/// Returns the total time for which a batch of `byte_count` may wait for one worker.
pub fn compute_allowance(byte_count: usize, health: &Health, transfers: &Transfers) -> Duration {
    let allowance = BASE_ALLOWANCE + ALLOWANCE_PER_MEGABYTE * (byte_count / 1_000_000) as u32;
    scale_timeout(allowance, health.timeout_percent())
        .max(transfers.get_download_time() * ALLOWED_DOWNLOAD_COUNT)
}

/// Returns the fraction of a batch's waiting time that counts against the awaited workers.
pub fn compute_delay_weight(byte_count: usize, is_oldest: bool, is_saturated: bool) -> f64 {
    let max_weight = if is_saturated { SATURATED_WEIGHT } else { 1.0 };
    if is_oldest { max_weight } else { (MAX_FULLY_TIMED_BYTES / byte_count as f64).min(max_weight) }
}

impl StallDetector {
    /// Restarts the timer after which the plan counts as failed.
    pub fn restart(&mut self) {
        self.progress = None;
    }

    /// The delays so far may be the fault of a member that the new plan leaves out. They are cleared
    /// only a few times, since faulty members can cause new plans.
    pub fn handle_new_plan(&mut self) {
        self.new_plan_count += 1;
        if self.new_plan_count <= MAX_CLEARING_PLAN_COUNT {
            self.delays = Default::default();
        }
    }

    /// `awaited` are the workers whose attestation of the step after `frontier` is missing.
    pub fn poll(
        &mut self,
        context: &mut Context,
        frontier: usize,
        awaited: MemberSet,
        allowance: Duration,
        weight: f64,
        health: &Health,
    ) -> Verdict {
        let now = context.now;
        let worker_allowance = allowance * health.get_allowance_factor(context.committee());
        for member in std::mem::replace(&mut self.awaited, awaited).iter() {
            self.delays[member.index()] +=
                now.since(self.last_poll_time).min(MAX_POLL_GAP).mul_f64(weight);
        }
        self.last_poll_time = now;
        let late_members = awaited.iter().filter(|member| {
            context.is_due(now + worker_allowance.saturating_sub(self.delays[member.index()]))
        });
        let late_members = late_members.collect();

        self.progress.take_if(|(step, _)| *step != frontier);
        let (_, progress_time) = *self.progress.get_or_insert((frontier, now));
        Verdict {
            late_members,
            is_stalled: context
                .is_due(progress_time + (allowance + worker_allowance).div_f64(weight)),
        }
    }
}
