//! Which health checks a gateway refuses while it is still below its limits, so that their sources use
//! another cascade. See `journal/request-priorities.md`.

use std::ops::Range;

use crate::priority::Priority;

/// Over this range of the lane's bucket, the gateway refuses first and then second requests. Posts follow
/// their health checks by a second, so a single threshold would overshoot.
const BURST_SECONDS: Range<f64> = 0.5..super::Check::HEALTH.burst_seconds;
/// Above the start of this range, too little of the 30 s is left for a slow receipt and the download.
const PREDICTED_SECONDS: Range<f64> = 17.0..23.0;
/// A slow cascade keeps a part of its crowd, whatever cheaters and a flood do.
const MAX_BALANCED_FRACTION: f64 = 0.75;
/// Over this range, a starved member leaves its sources' TLS handshakes to other gateways.
const PEELING_UTILIZATION: Range<f64> = crate::health::MAX_PEELING_UTILIZATION..0.8;
/// With a smaller ratio of packets to cover, refusals would thin the crowd and hardly shorten a batch's time.
const COVER_RATIO: Range<f64> = 0.25..0.5;
/// A cascade whose nominal rate is below that of the cover sheds from this part of its rate on.
const LOAD_FRACTION: Range<f64> = 0.4..0.6;

pub(super) struct Pressure {
    /// The seconds by which the member's lane is ahead of its rate.
    pub burst_seconds: f64,
    /// From a packet's receipt to the exit's certificate.
    pub predicted_seconds: f64,
    pub peeling_utilization: f64,
    /// The load of the (f+1)-th busiest lane, divided by its nominal rate.
    pub load_fraction: f64,
    /// The load of 2f+1 such lanes, divided by the rate of the cover.
    pub cover_ratio: f64,
}

/// Returns 0 up to the start of `range`, and 1 from its end on.
fn normalize_value(value: f64, range: Range<f64>) -> f64 {
    ((value - range.start) / (range.end - range.start)).clamp(0.0, 1.0)
}

impl Pressure {
    pub fn compute_min_priority(&self) -> Priority {
        let balanced_fraction =
            MAX_BALANCED_FRACTION * normalize_value(self.predicted_seconds, PREDICTED_SECONDS);
        let max_fraction = normalize_value(self.cover_ratio, COVER_RATIO)
            .max(normalize_value(self.load_fraction, LOAD_FRACTION));
        let moved_fraction = (normalize_value(self.peeling_utilization, PEELING_UTILIZATION))
            .max(balanced_fraction)
            .min(max_fraction);
        let class_count = 2.0 * normalize_value(self.burst_seconds, BURST_SECONDS);
        Priority::from_refused_classes(class_count.max(moved_fraction))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LOADED: Pressure = Pressure {
        burst_seconds: 0.4,
        predicted_seconds: 16.0,
        peeling_utilization: 0.45,
        load_fraction: 1.0,
        cover_ratio: 0.0,
    };

    #[test]
    fn each_cause_refuses_in_proportion_and_only_a_full_lane_refuses_retries() {
        for (pressure, expected_priority) in [
            (LOADED, 0),
            (Pressure { predicted_seconds: 20.0, ..LOADED }, 48),
            (Pressure { predicted_seconds: 99.0, ..LOADED }, 96),
            (Pressure { peeling_utilization: 1.0, ..LOADED }, 128),
            (Pressure { burst_seconds: 1.25, ..LOADED }, 128),
            (Pressure { burst_seconds: 9.0, load_fraction: 0.0, ..LOADED }, 255),
        ] {
            assert_eq!(pressure.compute_min_priority(), Priority(expected_priority));
        }
    }

    #[test]
    fn delay_does_not_thin_the_crowd_of_a_lightly_loaded_cascade() {
        let slow = Pressure { predicted_seconds: 99.0, peeling_utilization: 1.0, ..LOADED };
        let light = Pressure { load_fraction: 0.4, cover_ratio: 0.25, ..slow };
        assert_eq!(light.compute_min_priority(), Priority::MIN);
    }
}
