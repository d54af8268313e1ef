//! When open pages miss batches, so that two packets of one author narrow the author down. The page
//! then holds long tips and follow-ups. See `qmix-lab open-pages` for the intervals.

use std::time::Duration;

use qmix_protocol::CascadeId;
use qmix_protocol::directory::{Cascade, CascadeState, Directory, Parameters};
use serde::Serialize;

use crate::{CoverMode, Pacing, SourceCore};

/// Another page may have doubled its interval once more, and recovers in four times that interval.
pub(crate) const OVERLOAD_INTERVAL_COUNT: u32 = 8;
/// A page learns an interval in its next slot, and applies it after the following one.
pub(crate) const LONG_INTERVAL_COUNT: u32 = 3;

/// A slot has a packet for each of at most this many active cascades. Through Tor, that takes five new
/// circuits per second.
const MAX_COVERED_CASCADE_COUNT: usize = 4;

/// The reason for which pages miss batches.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum TracingRisk {
    /// Pages send less often than the directory says, or have done so recently.
    Overload,
    /// More than `MAX_COVERED_CASCADE_COUNT` are open, so a slot reaches only one of them.
    SeveralCascades,
    /// The page interval of the directory or the open set is too long for the cascade's batches, or was
    /// so recently that other pages still wait for their slot.
    LongInterval,
    /// This page skips slots, or has done so recently, so it stands out if it is in every batch of a tip.
    SlowLink,
}

impl TracingRisk {
    /// Returns the risk that follows from the directory and the open set.
    pub(crate) fn find_in_network(source: &SourceCore) -> Option<Self> {
        let (directory, has_proxy) = (source.get_directory(), source.has_proxy);
        let cascades = list_open_cascades(source, &directory);
        if cascades.len() > MAX_COVERED_CASCADE_COUNT {
            return Some(Self::SeveralCascades);
        }
        let interval = Pacing::select(CoverMode::Directory, source)?.get_slot_interval();
        let is_too_long =
            |item: &&Cascade| interval > compute_max_interval(&item.parameters, has_proxy);
        (source.get_page_interval().is_some() || cascades.iter().any(is_too_long))
            .then_some(Self::LongInterval)
    }
}

/// Returns the cascades of the open set, or the active ones if the source knows of none.
pub(super) fn list_open_cascades<'a>(
    source: &SourceCore,
    directory: &'a Directory,
) -> Vec<&'a Cascade> {
    let open_set = source.get_open_set();
    let is_open = |cascade: &&Cascade| match &open_set {
        Some(set) => set.cascades.contains(&cascade.id),
        None => cascade.state == CascadeState::Active,
    };
    directory.iter_standard_cascades().filter(is_open).collect()
}

/// Returns the cascades to each of which a slot sends one packet, so that the page is in all their
/// batches. The list is empty if pages miss batches anyway, and a slot then has a single packet.
pub(crate) fn list_covered_cascades(source: &SourceCore) -> Vec<CascadeId> {
    if TracingRisk::find_in_network(source).is_some() {
        return Vec::new();
    }
    list_open_cascades(source, &source.get_directory()).iter().map(|cascade| cascade.id).collect()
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
