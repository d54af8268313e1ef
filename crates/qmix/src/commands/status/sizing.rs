//! What a relay needs: the sizing table of `docs/performance.md`, and a correct clock.

use super::Answers;

/// The clock error above which a relay is reported. Sources tolerate a difference of an hour
/// between relays, but a synchronized clock stays below this value.
pub const MAX_CLOCK_ERROR_MINUTES: u64 = 5;
/// The kernel reserves a part of the installed memory.
const USABLE_MEMORY_FRACTION: f64 = 0.9;

/// The tips per second of the table's two rows that define the interpolation. Above the second, only
/// the memory and the amounts of data grow.
const TIP_RATES: [f64; 2] = [100.0, 2500.0];
const CORE_COUNTS: [f64; 2] = [3.0, 8.0];
/// The sum of a relay's bounds. See `journal/memory.md`.
const MEMORY_BYTES: [f64; 2] = [4e9, 6.2e9];
const MAX_MEMORY_BYTES: u64 = 8_000_000_000;
const MONTHLY_TRAFFIC_BYTES: [f64; 2] = [22e12, 157e12];
const DAILY_ENTRY_BYTES: [f64; 2] = [0.3e9, 7e9];
const DAILY_EXIT_BYTES: [f64; 2] = [78e9, 560e9];

/// The needs of one relay whose cascade runs at its `admission_rate`.
pub struct Sizing {
    pub core_count: usize,
    pub memory_bytes: u64,
    /// In 30 days, each way.
    pub monthly_traffic_bytes: u64,
    pub daily_entry_bytes: u64,
    pub daily_exit_bytes: u64,
}

impl Sizing {
    pub fn new(admission_rate: u32) -> Self {
        let [low_rate, high_rate] = TIP_RATES;
        let weight = ((f64::from(admission_rate) - low_rate) / (high_rate - low_rate)).max(0.0);
        let extrapolate = |[low, high]: [f64; 2]| (low + weight * (high - low)).round() as u64;
        Self {
            core_count: extrapolate(CORE_COUNTS).min(CORE_COUNTS[1] as u64) as usize,
            memory_bytes: extrapolate(MEMORY_BYTES).min(MAX_MEMORY_BYTES),
            monthly_traffic_bytes: extrapolate(MONTHLY_TRAFFIC_BYTES),
            daily_entry_bytes: extrapolate(DAILY_ENTRY_BYTES),
            daily_exit_bytes: extrapolate(DAILY_EXIT_BYTES),
        }
    }

    pub fn is_memory_sufficient(&self, memory_bytes: u64) -> bool {
        memory_bytes as f64 >= USABLE_MEMORY_FRACTION * self.memory_bytes as f64
    }
}

/// The median of the relays' clocks.
#[derive(Clone, Copy)]
pub struct MedianClock(u32);

impl MedianClock {
    /// Returns `None` if no relay other than the one with `excluded_key` has reported its time.
    pub fn compute(answers: &Answers, excluded_key: Option<&[u8; 32]>) -> Option<Self> {
        let answers = answers.iter().filter(|&(key, _)| Some(key) != excluded_key);
        let mut minutes =
            Vec::from_iter(answers.filter_map(|(_, item)| item.as_ref().ok()?.unix_minute));
        minutes.sort_unstable();
        minutes.get(minutes.len() / 2).copied().map(Self)
    }

    /// Returns a description if a clock that shows `unix_minute` is wrong.
    pub fn describe_error(self, unix_minute: u32) -> Option<String> {
        let error_minutes = u64::from(unix_minute.abs_diff(self.0));
        let direction = if unix_minute > self.0 { "ahead of" } else { "behind" };
        (error_minutes > MAX_CLOCK_ERROR_MINUTES).then(|| {
            format!(
                "{} {direction} most relays",
                super::report::format_duration(60 * error_minutes)
            )
        })
    }
}
