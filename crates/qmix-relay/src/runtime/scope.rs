//! Groups of tasks and threads that stop together.

use std::io;
use std::thread;

use tokio::runtime::Handle;
use tokio::task::JoinHandle;
use tokio_util::sync::{CancellationToken, DropGuard};
use tokio_util::task::TaskTracker;

/// A panic in any task of a scope or its children marks all of them as failed.
#[derive(Clone, Debug)]
pub struct Scope {
    runtime: Handle,
    tracker: TaskTracker,
    cancellation: CancellationToken,
    failure: CancellationToken,
}

struct PanicGuard(CancellationToken);

impl Drop for PanicGuard {
    fn drop(&mut self) {
        if thread::panicking() {
            self.0.cancel();
        }
    }
}

impl Scope {
    /// Must be called inside a Tokio runtime.
    pub fn create_root() -> Self {
        Self {
            runtime: Handle::current(),
            tracker: TaskTracker::new(),
            cancellation: CancellationToken::new(),
            failure: CancellationToken::new(),
        }
    }

    /// The child is cancelled with its parent, but its owner must wait for it with [`Self::stop`].
    pub fn create_child(&self) -> Self {
        let cancellation = self.cancellation.child_token();
        Self { tracker: TaskTracker::new(), cancellation, ..self.clone() }
    }

    /// Returns the same scope, whose further tasks run on `runtime`.
    pub fn with_runtime(&self, runtime: &Handle) -> Self {
        Self { runtime: runtime.clone(), ..self.clone() }
    }

    /// Runs `task` until it finishes or the scope is cancelled.
    pub fn spawn_task(&self, task: impl Future<Output = ()> + Send + 'static) -> JoinHandle<()> {
        let (cancellation, failure) = (self.cancellation.clone(), self.failure.clone());
        let guarded = async move {
            let _guard = PanicGuard(failure);
            cancellation.run_until_cancelled(task).await;
        };
        self.tracker.spawn_on(guarded, &self.runtime)
    }

    /// Runs `function` on Tokio's pool of blocking threads.
    pub fn spawn_blocking(&self, function: impl FnOnce() + Send + 'static) -> JoinHandle<()> {
        self.tracker.spawn_blocking_on(self.guard_function(function), &self.runtime)
    }

    /// Runs `function`, which must return soon after cancellation, on a new thread.
    pub fn spawn_thread(
        &self,
        name: &str,
        function: impl FnOnce() + Send + 'static,
    ) -> io::Result<()> {
        let (token, function) = (self.tracker.token(), self.guard_function(function));
        let thread = thread::Builder::new().name(name.into()).spawn(move || {
            function();
            drop(token);
        });
        thread.map(drop)
    }

    fn guard_function<F: FnOnce()>(&self, function: F) -> impl FnOnce() + use<F> {
        let failure = self.failure.clone();
        move || {
            let _guard = PanicGuard(failure);
            function();
        }
    }

    pub fn is_cancelled(&self) -> bool {
        self.cancellation.is_cancelled()
    }

    pub fn cancel_on_drop(&self) -> DropGuard {
        self.cancellation.clone().drop_guard()
    }

    pub async fn wait_for_failure(&self) {
        self.failure.cancelled().await;
    }

    /// Cancels the scope and waits for its tasks and threads.
    pub async fn stop(&self) {
        self.cancellation.cancel();
        self.tracker.close();
        self.tracker.wait().await;
    }
}
