//! The times at which an open page sends. See `journal/page-interval.md`.
//!
//! A newsroom and an observer can intersect the senders of the batches that hold a source's linked
//! packets. So every page sends in every batch, and no two packets of one tip share a batch.

use std::time::Duration;

use qmix_protocol::directory::Parameters;
use rand::Rng;
use rand_distr::Exp1;

use crate::SourceCore;

pub(super) const MAX_SLOT_INTERVAL: Duration =
    Duration::from_millis(Parameters::MAX_PAGE_INTERVAL_MS as u64);
/// The maximum relative deviation of a slot's delay from the interval. A constant delay would let
/// gateways link a page's Tor circuits by their phase.
const SLOT_JITTER: f64 = 0.1;
/// The interval doubles after a slot with an overload, and shrinks by this factor after any other.
const RECOVERY_FACTOR: f64 = 0.75;
/// The random part of the gap between two packets of tips is the sum of this many exponential delays.
const GAP_TERM_COUNT: u32 = 3;
const RESUME_SLOT_COUNT: u32 = 10;
const MIN_DIRECTORY_RESUME_DELAY: Duration = Duration::from_secs(20);
const MAX_RESUME_DELAY: Duration = Duration::from_secs(30);

/// Whether a scheduler sends cover, and how often.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CoverMode {
    /// Tips are sent at once, without cover.
    Off,
    /// One packet per `page_interval_ms` or `proxy_page_interval_ms` of the directory, or per
    /// interval of the open set.
    Directory,
    Fixed(Duration),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Pacing {
    /// The mean time between two slots without an overload.
    base_interval: Duration,
    /// The interval on which the gap between tips is based. A proxy's shorter one does not lower it.
    tip_delay_unit: Duration,
    batch_interval: Duration,
    min_resume_delay: Duration,
    overload_factor: f64,
}

impl Pacing {
    pub fn new(parameters: &Parameters, has_proxy: bool) -> Self {
        let interval_ms =
            if has_proxy { parameters.proxy_page_interval_ms } else { parameters.page_interval_ms };
        Self {
            base_interval: Duration::from_millis(interval_ms.into()),
            tip_delay_unit: Duration::from_millis(
                interval_ms.max(parameters.page_interval_ms).into(),
            ),
            batch_interval: parameters.get_batch_wait().max(parameters.get_min_batch_interval()),
            min_resume_delay: MIN_DIRECTORY_RESUME_DELAY,
            overload_factor: 1.0,
        }
    }

    /// Returns `None` without cover. The cascade in use with the longest interval decides, so that
    /// adding one with default parameters does not overload a large network.
    pub(crate) fn select(mode: CoverMode, source: &SourceCore) -> Option<Self> {
        let (directory, has_proxy) = (source.get_directory(), source.has_proxy);
        let pacing = (directory.iter_standard_cascades())
            .map(|cascade| (cascade.state, Self::new(&cascade.parameters, has_proxy)))
            .max_by_key(|(state, pacing)| (state.is_in_use(), pacing.base_interval))
            .map_or_else(|| Self::new(&Parameters::default(), has_proxy), |(_, pacing)| pacing);
        match mode {
            CoverMode::Off => None,
            CoverMode::Directory => {
                let interval = source.get_page_interval().unwrap_or_default();
                Some(Self {
                    base_interval: pacing.base_interval.max(interval),
                    tip_delay_unit: pacing.tip_delay_unit.max(interval),
                    ..pacing
                })
            }
            CoverMode::Fixed(interval) => Some(Self {
                base_interval: interval,
                tip_delay_unit: interval,
                min_resume_delay: Duration::ZERO,
                ..pacing
            }),
        }
    }

    /// Returns `self` with the next `overload_factor` after that of `previous`. `was_overloaded`
    /// means that f+1 gateways reported an overload in the last slot.
    pub(crate) fn adjust_for_overload(self, previous: &Self, was_overloaded: bool) -> Self {
        let factor = previous.overload_factor * if was_overloaded { 2.0 } else { RECOVERY_FACTOR };
        let max_factor = MAX_SLOT_INTERVAL.div_duration_f64(self.base_interval);
        Self { overload_factor: factor.min(max_factor).max(1.0), ..self }
    }

    pub(crate) fn is_slowed(&self) -> bool {
        self.overload_factor > 1.0
    }

    pub fn get_slot_interval(&self) -> Duration {
        self.base_interval.mul_f64(self.overload_factor)
    }

    /// Returns the interval as a multiple of the default one, and at least 1.
    pub(crate) fn compute_slowdown(&self) -> f64 {
        let default_interval = Duration::from_millis(Parameters::default().page_interval_ms.into());
        self.tip_delay_unit.div_duration_f64(default_interval).max(1.0) * self.overload_factor
    }

    pub fn draw_slot_delay(&self, rng: &mut impl Rng) -> Duration {
        self.get_slot_interval().mul_f64(1.0 + rng.random_range(-SLOT_JITTER..SLOT_JITTER))
    }

    /// Returns the time after the receipt of a tip's packet during which slots carry only cover. It
    /// nearly always outlasts that packet's batch.
    pub fn draw_tip_gap(&self, rng: &mut impl Rng) -> Duration {
        // The gap has a smooth density and no upper bound. With a bound, an observer could exclude
        // the pages whose slot times do not fit it.
        let delays = (0..GAP_TERM_COUNT).map(|_| rng.sample::<f64, _>(Exp1));
        self.get_min_tip_gap().mul_f64(1.0 + delays.sum::<f64>())
    }

    /// Estimates the time between two packets of tips.
    pub(crate) fn estimate_tip_interval(&self) -> Duration {
        (1 + GAP_TERM_COUNT) * self.get_min_tip_gap() + self.get_slot_interval()
    }

    /// Returns the time after a start in which the user can still discard an earlier run's tip.
    pub(crate) fn get_resume_delay(&self) -> Duration {
        (self.base_interval * RESUME_SLOT_COUNT).clamp(self.min_resume_delay, MAX_RESUME_DELAY)
    }

    pub(crate) fn get_min_tip_gap(&self) -> Duration {
        self.batch_interval.min(2 * self.tip_delay_unit)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn overload_doubles_the_interval_up_to_its_limit_and_recovery_restores_it() {
        let base =
            Pacing::new(&Parameters { page_interval_ms: 2000, ..Parameters::default() }, false);
        let (mut pacing, mut seconds) = (base, Vec::new());
        for _ in 0..7 {
            pacing = base.adjust_for_overload(&pacing, true);
            seconds.push(pacing.get_slot_interval().as_secs());
        }
        assert_eq!(seconds, [4, 8, 16, 32, 64, 120, 120]);
        assert_eq!(
            (0..15).fold(pacing, |pacing, _| base.adjust_for_overload(&pacing, false)),
            base
        );
    }
}
