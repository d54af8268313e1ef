//! A limited number of threads for blocking calls.
//!
//! SQLite allocates from the C library, which keeps freed memory in an arena for each thread.
//! Tokio's shared pool would spread the calls over more than a hundred threads. See `journal/memory.md`.
//! Rayon's threads would spin after each call. See `journal/relay-cpu-time.md`.

use anyhow::{Context, Result};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::oneshot;

/// Uses only the blocking threads of its runtime, which is `None` while the pool is dropped.
pub struct ThreadPool(Option<Runtime>);

impl ThreadPool {
    pub fn new(thread_name: &'static str, thread_count: usize) -> Result<Self> {
        let mut builder = Builder::new_current_thread();
        Ok(Self(Some(builder.max_blocking_threads(thread_count).thread_name(thread_name).build()?)))
    }

    /// Operations start in the order of their calls. One whose call is cancelled before it starts
    /// is skipped.
    pub async fn run_operation<T: Send + 'static>(
        &self,
        operation: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let (sender, receiver) = oneshot::channel();
        self.0.as_ref().expect("the pool is not dropped").spawn_blocking(move || {
            if !sender.is_closed() {
                drop(sender.send(operation()));
            }
        });
        receiver.await.context("a blocking operation panicked")?
    }
}

impl Drop for ThreadPool {
    /// A runtime's own destructor would wait for the running operations.
    fn drop(&mut self) {
        self.0.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use futures_util::FutureExt;

    use super::*;

    #[tokio::test]
    async fn cancelled_operation_is_skipped() {
        let pool = ThreadPool::new("test", 1).unwrap();
        let (release_sender, release_receiver) = mpsc::channel::<()>();
        let mut blocked = Box::pin(pool.run_operation(move || Ok(release_receiver.recv()?)));
        assert!(blocked.as_mut().now_or_never().is_none());
        let (sender, receiver) = mpsc::channel();
        assert!(pool.run_operation(move || Ok(sender.send(())?)).now_or_never().is_none());
        release_sender.send(()).unwrap();
        blocked.await.unwrap();
        assert_eq!(receiver.recv(), Err(mpsc::RecvError));
    }

    #[tokio::test]
    async fn panic_fails_only_its_operation() {
        let pool = ThreadPool::new("test", 1).unwrap();
        assert!(pool.run_operation::<()>(|| panic!("expected by the test")).await.is_err());
        assert_eq!(pool.run_operation(|| Ok(7)).await.unwrap(), 7);
    }
}
