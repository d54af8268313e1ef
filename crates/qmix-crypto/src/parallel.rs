//! How a computation on a batch's path uses further threads. See `journal/starved-processors.md`.
//!
//! On a contended machine, a thread wakes or resumes tens of milliseconds late. So the calling thread
//! does short passes alone, and shares long ones without depending on any other thread.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

/// The least number of bytes that a pass copies, hashes or encrypts in one task of rayon. A pass over
/// less than twice as much stays on the calling thread.
const MIN_TASK_BYTES: usize = 3 << 20;
/// The least number of tasks of [`map_with_workers`] for each thread that it uses.
const MIN_THREAD_TASK_COUNT: usize = 2;
/// The caller repeats a worker's task once it has waited this long, and as long as it has taken so far.
/// On a saturated machine every thread is slow, and a repetition would only add work.
const MIN_WORKER_TIMEOUT: Duration = Duration::from_millis(10);

/// Returns the argument of rayon's `with_min_len` for a pass over items of `item_byte_count` bytes.
pub fn get_min_task_length(item_byte_count: usize) -> usize {
    MIN_TASK_BYTES.div_ceil(item_byte_count.max(1))
}

struct Tasks<Function> {
    function: Function,
    count: usize,
    next_index: AtomicUsize,
}

impl<Output, Function: Fn(usize) -> Output> Tasks<Function> {
    fn run_next(&self) -> Option<(usize, Output)> {
        let index = self.next_index.fetch_add(1, Ordering::Relaxed);
        (index < self.count).then(|| (index, (self.function)(index)))
    }
}

/// Returns `function` of each index below `count`. It may be called twice with one index.
///
/// The calling thread starts at once, and threads of the rayon pool take tasks from when they wake.
/// Unlike a parallel iterator, this waits neither for one that has not started, nor for long for one
/// that has lost its core.
pub(crate) fn map_with_workers<Output: Send + 'static>(
    count: usize,
    function: impl Fn(usize) -> Output + Send + Sync + 'static,
) -> Vec<Output> {
    let tasks = Arc::new(Tasks { function, count, next_index: AtomicUsize::new(0) });
    let (start, (sender, receiver)) = (Instant::now(), mpsc::channel());
    for _ in 1..(count / MIN_THREAD_TASK_COUNT).min(rayon::current_num_threads()) {
        // A worker that is still queued must not keep the function's secrets.
        let (tasks, sender) = (Arc::downgrade(&tasks), sender.clone());
        rayon::spawn_fifo(move || {
            while let Some(result) = tasks.upgrade().and_then(|tasks| tasks.run_next())
                && sender.send(result).is_ok()
            {}
        });
    }
    let mut outputs = Vec::from_iter((0..count).map(|_| None));
    while let Some(missing_index) = outputs.iter().position(Option::is_none) {
        let (index, output) = (tasks.run_next())
            .or_else(|| receiver.recv_timeout(start.elapsed().max(MIN_WORKER_TIMEOUT)).ok())
            .unwrap_or_else(|| (missing_index, (tasks.function)(missing_index)));
        outputs[index] = Some(output);
    }
    outputs.into_iter().flatten().collect()
}

#[cfg(test)]
mod tests {
    use std::sync::{Barrier, Mutex};
    use std::thread;

    use rayon::ThreadPoolBuilder;

    use super::*;

    #[test]
    fn outputs_are_in_the_order_of_their_indices() {
        for count in [0, 1, 5, 200] {
            assert_eq!(map_with_workers(count, |index| index), Vec::from_iter(0..count));
        }
    }

    #[test]
    fn caller_repeats_the_task_of_a_blocked_worker() {
        let pool = ThreadPoolBuilder::new().num_threads(2).build().unwrap();
        let (release_sender, release_receiver) = mpsc::channel::<()>();
        let (release_receiver, both_started) = (Mutex::new(release_receiver), Barrier::new(2));
        let call_count = Arc::new(AtomicUsize::new(0));
        let shared_call_count = call_count.clone();
        let outputs = pool.install(|| {
            let caller = thread::current().id();
            map_with_workers(6, move |index| {
                if shared_call_count.fetch_add(1, Ordering::SeqCst) < 2 {
                    both_started.wait();
                }
                if thread::current().id() != caller {
                    release_receiver.lock().unwrap().recv().unwrap_err();
                }
                index
            })
        });
        drop(release_sender);
        assert_eq!(outputs, Vec::from_iter(0..6));
        assert_eq!(call_count.load(Ordering::SeqCst), 7);
    }

    #[test]
    fn queued_worker_neither_delays_the_caller_nor_keeps_the_function() {
        let pool = ThreadPoolBuilder::new().num_threads(2).build().unwrap();
        let (barrier, secret) = (Barrier::new(2), Arc::new(7));
        pool.broadcast(|context| {
            if context.index() == 0 {
                let shared_secret = secret.clone();
                let outputs = map_with_workers(6, move |_| *shared_secret);
                let reference_count = Arc::strong_count(&secret);
                barrier.wait();
                assert_eq!((outputs, reference_count), (vec![7; 6], 1));
            } else {
                barrier.wait();
            }
        });
    }
}
