//! Parsers for argument values that several commands take.

use std::time::Duration;

/// One year. A much longer duration would overflow the clock.
const MAX_SECONDS: f64 = 31_536_000.0;

/// Parses a non-negative, possibly fractional number of seconds.
pub fn parse_seconds(text: &str) -> Result<Duration, String> {
    let seconds = text.parse().ok().filter(|seconds| (0.0..=MAX_SECONDS).contains(seconds));
    seconds
        .map(Duration::from_secs_f64)
        .ok_or_else(|| format!("expected a number of seconds from 0 to {MAX_SECONDS}"))
}
