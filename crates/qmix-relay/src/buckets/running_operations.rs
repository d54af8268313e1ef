//! Finds operations that do not return.

use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// The start time of each running operation, which holds the strong reference.
#[derive(Default)]
pub struct RunningOperations(Mutex<Vec<Weak<Instant>>>);

impl RunningOperations {
    /// The operation ends when the result is dropped.
    pub fn start_operation(&self) -> Arc<Instant> {
        let (mut start_times, start_time) = (self.0.lock(), Arc::new(Instant::now()));
        start_times.retain(|time| time.strong_count() > 0);
        start_times.push(Arc::downgrade(&start_time));
        start_time
    }

    pub fn run_operation<T>(&self, operation: impl FnOnce() -> T) -> T {
        let _guard = self.start_operation();
        operation()
    }

    /// Returns the number of operations that have been running for `duration`.
    pub fn count_hung(&self, duration: Duration) -> usize {
        let start_times = self.0.lock();
        let running = start_times.iter().filter_map(Weak::upgrade);
        running.filter(|time| time.elapsed() >= duration).count()
    }
}
