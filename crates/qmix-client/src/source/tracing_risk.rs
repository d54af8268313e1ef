//! When open pages miss batches, so that two packets of one author narrow the author down. The page
//! then holds a tip's later parts and follow-ups. See `qmix-lab open-pages` for the intervals.

use std::time::Duration;

use qmix_protocol::directory::{CascadeState, Directory, Parameters};
use serde::Serialize;

use super::Pacing;

/// Another page may have doubled its interval once more, and recovers in four times that interval.
pub(super) const OVERLOAD_INTERVAL_COUNT: u32 = 8;

/// The reason for which other pages miss batches.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum TracingRisk {
    /// Pages send less often than the directory says, or have done so recently.
    Overload,
    /// Each packet goes to only one of them.
    SeveralCascades,
    /// The directory's page interval is too long for the cascade's batches.
    LongInterval,
}

impl TracingRisk {
    pub(super) fn find_in_directory(directory: &Directory, has_proxy: bool) -> Option<Self> {
        let mut cascades =
            directory.cascades.iter().filter(|cascade| cascade.state == CascadeState::Active);
        let parameters = &cascades.next()?.parameters;
        if cascades.next().is_some() {
            return Some(Self::SeveralCascades);
        }
        let interval = Pacing::new(parameters, has_proxy).get_slot_interval();
        (interval > compute_max_interval(parameters, has_proxy)).then_some(Self::LongInterval)
    }
}

/// Returns the interval that gives a page as many packets in a batch as the defaults do.
fn compute_max_interval(parameters: &Parameters, has_proxy: bool) -> Duration {
    let defaults = Parameters::default();
    let mut batch_interval = parameters.get_min_batch_interval();
    // A test network, whose batches are too small to hide any tip, may also have short ones.
    if parameters.min_batch_size < defaults.min_batch_size {
        batch_interval = batch_interval.max(Parameters::BATCH_INTERVAL);
    }
    let default_interval = Pacing::new(&defaults, has_proxy).get_slot_interval();
    default_interval.mul_f64(batch_interval.div_duration_f64(Parameters::BATCH_INTERVAL))
}
