//! Reuse of packet buffers between batches.
//!
//! A buffer fresh from the operating system costs a page fault for every 4 KiB. The pool keeps
//! released buffers up to a limit that follows the latest batch's size, so it shrinks with the load.

#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::sync::{Mutex, MutexGuard, PoisonError};

/// Upper bound of the retention limit, whatever the batch size.
const MAX_RETAINED_BYTES: usize = 192 << 20;
/// Capacities are multiples of this, so that packets of similar length share buffers. Shorter
/// buffers bypass the pool.
const SIZE_CLASS_BYTES: usize = 64 << 10;

static POOL: Mutex<BufferPool> = Mutex::new(BufferPool::new());

struct BufferPool {
    /// Ordered by time of release, oldest first.
    buffers: VecDeque<Vec<u8>>,
    retained_bytes: usize,
    limit_bytes: usize,
}

impl BufferPool {
    const fn new() -> Self {
        Self { buffers: VecDeque::new(), retained_bytes: 0, limit_bytes: 0 }
    }

    fn remove_buffer(&mut self, capacity: usize) -> Option<Vec<u8>> {
        let index = self.buffers.iter().rposition(|buffer| buffer.capacity() == capacity)?;
        self.retained_bytes -= capacity;
        self.buffers.remove(index)
    }

    fn insert_buffer(&mut self, buffer: Vec<u8>) {
        self.retained_bytes += buffer.capacity();
        self.buffers.push_back(buffer);
        self.evict_excess();
    }

    fn set_limit(&mut self, limit_bytes: usize) {
        self.limit_bytes = limit_bytes.min(MAX_RETAINED_BYTES);
        self.evict_excess();
    }

    fn evict_excess(&mut self) {
        while self.retained_bytes > self.limit_bytes {
            let oldest = self.buffers.pop_front().expect("retained_bytes counts these buffers");
            self.retained_bytes -= oldest.capacity();
        }
    }
}

fn lock_pool() -> MutexGuard<'static, BufferPool> {
    POOL.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Sets the retention limit for batches of `batch_bytes`: one working copy and one output, each
/// with a margin for rounding to size classes.
pub(crate) fn set_batch_size(batch_bytes: usize) {
    lock_pool().set_limit(3 * batch_bytes);
}

/// A vector that returns to the pool when dropped.
pub(crate) struct PooledBuffer(pub(crate) Vec<u8>);

impl PooledBuffer {
    /// Returns an empty buffer with at least `capacity` bytes.
    pub(crate) fn with_capacity(capacity: usize) -> Self {
        if capacity < SIZE_CLASS_BYTES {
            return Self(Vec::with_capacity(capacity));
        }
        let capacity = capacity.next_multiple_of(SIZE_CLASS_BYTES);
        let reused = lock_pool().remove_buffer(capacity);
        Self(reused.unwrap_or_else(|| Vec::with_capacity(capacity)))
    }
}

impl AsRef<[u8]> for PooledBuffer {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl Drop for PooledBuffer {
    fn drop(&mut self) {
        if self.0.capacity() >= SIZE_CLASS_BYTES {
            self.0.clear();
            lock_pool().insert_buffer(std::mem::take(&mut self.0));
        }
    }
}
