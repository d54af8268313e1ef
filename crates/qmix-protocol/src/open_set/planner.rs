//! The control law: the number of open cascades and the page interval for a load. See
//! `journal/reserve-cascades.md`.

use std::collections::VecDeque;
use std::time::Duration;

use super::MIN_OPEN_COUNT;
use crate::directory::Parameters;
use crate::ids::Time;

/// Cascades open when the forecast load exceeds this fraction of the open ones' capacity.
const OPENING_UTILIZATION: f64 = 0.5;
/// The forecast load's fraction of the capacity after an opening.
const TARGET_UTILIZATION: f64 = 0.4;
/// A cascade closes if the others would have stayed below this fraction throughout the calm period.
const CLOSING_UTILIZATION: f64 = 0.3;
/// A shorter page interval may raise the load to this fraction of the capacity.
const SHORTENING_UTILIZATION: f64 = 0.45;
/// It is also the longest page interval, so every page has adopted an interval of this age.
pub const CALM_PERIOD: Duration = Duration::from_secs(120);
/// The forecast that starts an opening. Its horizon is the time until an opened cascade takes packets.
const SHORT_FORECAST: Forecast = Forecast { horizon: Duration::from_secs(6), max_load_factor: 2.0 };
/// The forecast for which cascades open. In a rise's first seconds, the measured slope is a fraction of the
/// true one, and each further step would leave the open cascades overloaded for another batch.
const LONG_FORECAST: Forecast =
    Forecast { horizon: Duration::from_secs(40), max_load_factor: 10.0 };
const SLOPE_WINDOW: Duration = Duration::from_secs(2);
/// A return to a load of this age is no rise. The load dips for less time while a cascade is replaced.
const BASELINE_WINDOW: Duration = Duration::from_secs(20);
/// A rise by up to this factor within [`SLOPE_WINDOW`] may be noise, which extrapolation would triple.
const NOISE_FACTOR: f64 = 1.25;
const SAMPLE_INTERVAL: Duration = Duration::from_millis(500);
/// No cascade closes, and no active one returns to the set, sooner after a change of the set.
pub(super) const SETTLING_TIME: Duration = Duration::from_secs(10);
const MIN_LENGTHENING_INTERVAL: Duration = Duration::from_secs(3);
/// A step of the interval by a ratio closer to 1 changes the load too little for an estimate.
const MAX_MEASURED_RATIO: f64 = 0.7;
/// At least this fraction of the load counts as cover, for the error of that estimate.
const MIN_COVER_FRACTION: f64 = 0.1;
/// Intervals are multiples of this, so that a member's vote changes rarely.
const INTERVAL_STEP_MS: u32 = 1000;
/// At the directory's interval, a page sends to each of up to this many cascades.
const MAX_COVERED_CASCADE_COUNT: usize = 4;

#[derive(Clone, Copy, Debug)]
struct Forecast {
    horizon: Duration,
    /// The forecast is at most this multiple of the load, which bounds how thin a burst can make the crowds.
    max_load_factor: f64,
}

/// Rates are in packets per second.
#[derive(Clone, Copy, Debug)]
pub(super) struct Observation {
    pub load: f64,
    /// The sum of the rates that the open cascades admit.
    pub capacity: f64,
    /// The mean rate that a ready cascade admits. It is positive.
    pub cascade_rate: f64,
    pub open_count: usize,
    /// The open cascades that the directory lists as active.
    pub pinned_count: usize,
    pub page_interval_ms: Option<u32>,
    pub directory_interval_ms: u32,
    /// The time since a cascade entered or left the set, or began to close.
    pub membership_age: Duration,
    pub interval_age: Duration,
}

impl Observation {
    /// Returns the number of cascades that are open at any load.
    fn get_min_count(&self) -> usize {
        self.pinned_count.max(MIN_OPEN_COUNT)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Plan {
    pub open_count: usize,
    pub page_interval_ms: Option<u32>,
}

#[derive(Debug, Default)]
pub(super) struct Planner {
    /// The loads of the calm period, and one before it. There is no gap between them.
    samples: VecDeque<(Time, f64)>,
    tip_estimate: TipEstimate,
    /// The `open_count` of the previous observation.
    open_count: Option<usize>,
    /// The last time at which `open_count` grew.
    opening_time: Option<Time>,
}

impl Planner {
    pub fn compute_plan(&mut self, now: Time, observation: &Observation) -> Plan {
        self.record_load(now, observation.load);
        let previous_count = self.open_count.replace(observation.open_count);
        if previous_count.is_some_and(|count| count < observation.open_count) {
            self.opening_time = Some(now);
        }
        Plan {
            open_count: self.compute_open_count(now, observation),
            page_interval_ms: self.compute_page_interval(now, observation),
        }
    }

    fn record_load(&mut self, now: Time, load: f64) {
        let age = self.samples.back().map_or(Duration::MAX, |&(time, _)| now.since(time));
        // A load that the member has not seen may have been high.
        if age > SETTLING_TIME {
            self.samples.clear();
        }
        if age >= SAMPLE_INTERVAL {
            self.samples.push_back((now, load));
        }
        while self.samples.get(1).is_some_and(|&(time, _)| now.since(time) >= CALM_PERIOD) {
            self.samples.pop_front();
        }
    }

    /// Returns the highest load of the calm period, or `None` if the member has not seen all of it.
    fn find_peak_load(&self, now: Time, load: f64) -> Option<f64> {
        let loads = self.samples.iter().map(|&(_, load)| load);
        (now.since(self.samples.front()?.0) >= CALM_PERIOD).then(|| loads.fold(load, f64::max))
    }

    /// Extrapolates a rise above the recent loads.
    fn forecast_load(&self, now: Time, load: f64, forecast: Forecast) -> f64 {
        let is_earlier = |&&(time, _): &&(Time, f64)| {
            (SLOPE_WINDOW..=BASELINE_WINDOW).contains(&now.since(time))
        };
        let mut earlier = self.samples.iter().filter(is_earlier);
        let baseline = earlier.clone().map(|&(_, load)| load).fold(0.0, f64::max);
        let rise = earlier.next_back().map_or(0.0, |&(time, _)| {
            (load - NOISE_FACTOR * baseline) * forecast.horizon.div_duration_f64(now.since(time))
        });
        (load + rise).clamp(load, forecast.max_load_factor * load)
    }

    fn compute_open_count(&self, now: Time, observation: &Observation) -> usize {
        let &Observation { load, capacity, cascade_rate, open_count, .. } = observation;
        // The rise that a shorter page interval causes ends by itself.
        let may_be_shortened =
            observation.interval_age < SETTLING_TIME && open_count <= observation.get_min_count();
        let forecast_load = |forecast| match may_be_shortened {
            true => load,
            false => self.forecast_load(now, load, forecast),
        };
        let is_opening = self.opening_time.is_some_and(|time| now.since(time) < SETTLING_TIME);
        let forecast = if is_opening { LONG_FORECAST } else { SHORT_FORECAST };
        if forecast_load(forecast) > OPENING_UTILIZATION * capacity {
            let missing_capacity = forecast_load(LONG_FORECAST) / TARGET_UTILIZATION - capacity;
            return open_count.saturating_add((missing_capacity / cascade_rate).ceil() as usize);
        }
        let remaining_capacity = capacity * (1.0 - 1.0 / open_count as f64);
        let is_calm = (self.find_peak_load(now, load))
            .is_some_and(|peak| peak < CLOSING_UTILIZATION * remaining_capacity);
        open_count - usize::from(is_calm && observation.membership_age >= SETTLING_TIME)
    }

    fn compute_page_interval(&mut self, now: Time, observation: &Observation) -> Option<u32> {
        let &Observation { load, open_count, page_interval_ms, directory_interval_ms, .. } =
            observation;
        let min_count = observation.get_min_count();
        let min_capacity = observation.cascade_rate * min_count as f64;
        let current_ms = f64::from(page_interval_ms.unwrap_or(0).max(directory_interval_ms));
        let round_up = |milliseconds: f64| {
            let milliseconds = milliseconds.min(Parameters::MAX_PAGE_INTERVAL_MS.into()) as u32;
            milliseconds.next_multiple_of(INTERVAL_STEP_MS)
        };
        // Above this load, further cascades open or stay open.
        let max_load = min_capacity
            * if open_count > min_count { CLOSING_UTILIZATION } else { OPENING_UTILIZATION };
        if load > max_load || page_interval_ms.is_none() {
            self.tip_estimate = TipEstimate::default();
        }
        if load > max_load && observation.interval_age >= MIN_LENGTHENING_INTERVAL {
            let factor = load / (CLOSING_UTILIZATION * min_capacity);
            return Some(round_up(current_ms * factor.max(2.0)));
        }
        let is_relieved = page_interval_ms.is_some()
            && open_count <= min_count
            && observation.interval_age >= self.tip_estimate.get_adoption_time(current_ms);
        let Some(peak_load) = self.find_peak_load(now, load).filter(|_| is_relieved) else {
            return page_interval_ms;
        };
        let recent_load = self.compute_recent_load(now);
        let tip_load = self.tip_estimate.update(current_ms, recent_load).min(recent_load);
        let cover_load = (recent_load - tip_load).max(MIN_COVER_FRACTION * recent_load);
        let spare_capacity = SHORTENING_UTILIZATION * min_capacity - (peak_load - cover_load);
        let shortest_ms = current_ms * cover_load / spare_capacity.max(1.0);
        let covered_count = min_count.min(MAX_COVERED_CASCADE_COUNT) as f64;
        if shortest_ms * covered_count <= directory_interval_ms.into() {
            return None;
        }
        let shortest_ms = round_up(shortest_ms.max(f64::from(directory_interval_ms) + 1.0));
        page_interval_ms.min(Some(shortest_ms))
    }

    fn compute_recent_load(&self, now: Time) -> f64 {
        let recent = self.samples.iter().filter(|&&(time, _)| now.since(time) <= SETTLING_TIME);
        recent.clone().map(|&(_, load)| load).sum::<f64>() / recent.count() as f64
    }
}

/// The network cannot tell cover from tips. But only cover grows when the page interval shortens, so
/// the loads at two intervals show the rate of tips. Until then, all load counts as cover.
#[derive(Debug, Default)]
struct TipEstimate {
    tip_load: f64,
    /// The last page interval that all pages had adopted, in milliseconds, and the load at it.
    last_measurement: Option<(f64, f64)>,
}

impl TipEstimate {
    /// Returns the age from which on all pages use the current interval, and the load shows it. A page
    /// learns of a change when it sends.
    fn get_adoption_time(&self, interval_ms: f64) -> Duration {
        let longest_ms = self.last_measurement.map(|(last_ms, _)| last_ms.max(interval_ms));
        let longest = longest_ms.map(|milliseconds| Duration::from_secs_f64(milliseconds / 1e3));
        longest.map_or(CALM_PERIOD, |longest| (2 * longest).min(CALM_PERIOD)) + 2 * SETTLING_TIME
    }

    /// Returns the estimated rate of tips.
    fn update(&mut self, interval_ms: f64, load: f64) -> f64 {
        if let Some((last_ms, last_load)) = self.last_measurement.replace((interval_ms, load))
            && interval_ms <= MAX_MEASURED_RATIO * last_ms
        {
            let cover_load = (load - last_load) / (1.0 - interval_ms / last_ms);
            self.tip_load = (load - cover_load).clamp(0.0, load);
        }
        self.tip_load
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the planned count for cascades of 1,000 packets/s, after each load has lasted 10 s but the
    /// last. With each load, the paired number of cascades is open.
    fn plan_open_count(steps: &[(f64, usize)]) -> usize {
        let (mut planner, mut now) = (Planner::default(), Time::default());
        let mut compute_count = |&(load, open_count): &(f64, usize)| {
            let observation = Observation {
                load,
                capacity: 1000.0 * open_count as f64,
                cascade_rate: 1000.0,
                open_count,
                pinned_count: 2,
                page_interval_ms: None,
                directory_interval_ms: 1250,
                membership_age: CALM_PERIOD,
                interval_age: CALM_PERIOD,
            };
            now = now + SAMPLE_INTERVAL;
            planner.compute_plan(now, &observation).open_count
        };
        let (last, earlier) = steps.split_last().unwrap();
        earlier.iter().flat_map(|step| [step; 20]).for_each(|step| _ = compute_count(step));
        compute_count(last)
    }

    #[test]
    fn burst_needs_a_quarter_of_the_open_rate_and_opens_for_at_most_ten_times_its_load() {
        let counts = [(0.0, 500.0), (0.0, 590.0), (400.0, 700.0), (900.0, 1100.0)]
            .map(|(earlier_load, load)| plan_open_count(&[(earlier_load, 2), (load, 2)]));
        assert_eq!(counts, [2, 15, 12, 3]);
    }

    #[test]
    fn rise_continues_an_opening_far_below_the_open_rate() {
        let counts = [2, 12].map(|count| plan_open_count(&[(400.0, count), (900.0, 12)]));
        assert_eq!(counts, [23, 12]);
    }

    #[test]
    fn return_of_the_load_after_a_dip_opens_nothing() {
        assert_eq!(plan_open_count(&[(800.0, 2), (400.0, 2), (800.0, 2)]), 2);
    }
}
