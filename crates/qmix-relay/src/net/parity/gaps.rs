//! Decides whether a missing frame is late or lost.
//!
//! A frame is lost once it has been missing for the timeout, which follows the reordering of the path.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use super::loss::LossReport;

/// Exceeds the duration of a block, so that its parity arrives first.
pub const MIN_TIMEOUT: Duration = Duration::from_millis(30);
pub const MAX_TIMEOUT: Duration = Duration::from_millis(200);
/// The timeout is this multiple of the longest time for which a frame was late.
const TIMEOUT_FACTOR: f64 = 1.5;
/// The effect of a late frame on the timeout falls by a factor of e in this time.
const HISTORY_DURATION: Duration = Duration::from_secs(300);
pub const MAX_GAP_COUNT: usize = 4096;

/// Consecutive frames that have not arrived. Its key in a map is the first one's sequence number.
#[derive(Clone, Copy)]
struct Gap {
    end: u64,
    /// The time at which a later frame arrived.
    detection_time: Instant,
}

/// Returns the gap that contains a frame, and its key.
fn find_gap(gaps: &BTreeMap<u64, Gap>, sequence: u64) -> Option<(u64, Gap)> {
    let (&start, &gap) = gaps.range(..=sequence).next_back()?;
    (sequence < gap.end).then_some((start, gap))
}

/// Removes one frame from its gap, and returns the gap's `detection_time`.
fn remove_frame(gaps: &mut BTreeMap<u64, Gap>, sequence: u64) -> Option<Instant> {
    let (start, gap) = find_gap(gaps, sequence)?;
    gaps.remove(&start);
    let parts = [(start, Gap { end: sequence, ..gap }), (sequence + 1, gap)];
    gaps.extend(parts.into_iter().filter(|(start, gap)| *start < gap.end));
    Some(gap.detection_time)
}

pub struct GapTracker {
    /// All frames below this sequence number have been sent.
    end: u64,
    open_gaps: BTreeMap<u64, Gap>,
    /// The latest gaps that were counted as lost.
    expired_gaps: BTreeMap<u64, Gap>,
    /// The lengths of the frames in `open_gaps` that parity has repaired.
    repaired_lengths: BTreeMap<u64, usize>,
    timeout: Duration,
    timeout_update_time: Instant,
    pub report: LossReport,
}

impl GapTracker {
    pub fn new(now: Instant) -> Self {
        Self {
            end: 0,
            open_gaps: BTreeMap::new(),
            expired_gaps: BTreeMap::new(),
            repaired_lengths: BTreeMap::new(),
            timeout: MIN_TIMEOUT,
            timeout_update_time: now,
            report: LossReport::default(),
        }
    }

    /// Records that all frames below `end` have been sent.
    pub fn extend_to(&mut self, now: Instant, end: u64) {
        if end > self.end {
            self.open_gaps.insert(self.end, Gap { end, detection_time: now });
            self.end = end;
            self.update_timeout(now, Duration::ZERO);
        }
    }

    pub fn record_arrival(&mut self, now: Instant, sequence: u64) {
        if sequence >= self.end {
            self.extend_to(now, sequence);
            self.end = sequence + 1;
        } else if let Some(detection_time) =
            remove_frame(&mut self.open_gaps, sequence).or_else(|| self.retract_loss(sequence))
        {
            self.repaired_lengths.remove(&sequence);
            self.update_timeout(now, now - detection_time);
        }
    }

    /// Returns the `detection_time` of a frame that was counted as lost.
    fn retract_loss(&mut self, sequence: u64) -> Option<Instant> {
        let previous_count = self.expired_gaps.len() as i64;
        let detection_time = remove_frame(&mut self.expired_gaps, sequence)?;
        self.report.lost_count -= 1;
        self.report.burst_count += self.expired_gaps.len() as i64 - previous_count;
        self.limit_expired_gaps();
        Some(detection_time)
    }

    /// The frame counts as lost only if it does not arrive as well. A repair after the timeout, as when
    /// the sender waits for a core, lengthens the timeout.
    pub fn record_repair(&mut self, now: Instant, sequence: u64, byte_count: usize) {
        match find_gap(&self.expired_gaps, sequence) {
            Some((_, gap)) => self.update_timeout(now, now - gap.detection_time),
            None => _ = self.repaired_lengths.insert(sequence, byte_count),
        }
    }

    fn update_timeout(&mut self, now: Instant, lateness: Duration) {
        let age = now - std::mem::replace(&mut self.timeout_update_time, now);
        let timeout = self.timeout.mul_f64((-age.div_duration_f64(HISTORY_DURATION)).exp());
        self.timeout =
            timeout.max(lateness.mul_f64(TIMEOUT_FACTOR)).clamp(MIN_TIMEOUT, MAX_TIMEOUT);
    }

    /// Returns the time at which the first gap expires.
    pub fn get_deadline(&self) -> Option<Instant> {
        Some(self.open_gaps.first_key_value()?.1.detection_time + self.timeout)
    }

    /// Returns whether a gap must expire before its deadline.
    pub fn is_full(&self) -> bool {
        self.open_gaps.len().max(self.repaired_lengths.len()) > MAX_GAP_COUNT
    }

    /// Counts the frames of the first gap as lost, and returns the sequence number below which no
    /// frame is awaited.
    pub fn expire_gap(&mut self) -> u64 {
        let Some((start, gap)) = self.open_gaps.pop_first() else {
            self.repaired_lengths.clear();
            return self.end;
        };
        self.report.lost_count = self.report.lost_count.saturating_add_unsigned(gap.end - start);
        self.report.burst_count += 1;
        let repaired_lengths = self.repaired_lengths.extract_if(..gap.end, |_, _| true);
        self.report.repaired_bytes +=
            repaired_lengths.map(|(_, length)| length as u64).sum::<u64>();
        self.expired_gaps.insert(start, gap);
        self.limit_expired_gaps();
        gap.end
    }

    fn limit_expired_gaps(&mut self) {
        if self.expired_gaps.len() > MAX_GAP_COUNT {
            self.expired_gaps.pop_first();
        }
    }

    #[cfg(test)]
    pub fn count_entries(&self) -> usize {
        self.open_gaps.len() + self.expired_gaps.len() + self.repaired_lengths.len()
    }
}
