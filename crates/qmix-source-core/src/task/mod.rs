//! The state machine that a driver runs for one packet or query.
//!
//! A task's steps are `async` functions, from which the compiler generates the state machine. They
//! await only an [`Io`], which turns each wait into an [`Action`] or a timeout, so they need no
//! runtime. See `journal/source-core.md`.

pub mod connection;
pub mod executor;
pub mod handshake;
pub mod io;
pub mod operation;
pub mod request;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;

use futures_util::future::BoxFuture;
use futures_util::task::AtomicWaker;
use qmix_protocol::Time;
use rand::CryptoRng;

use io::Io;
use operation::{Completion, ConnectionId, Operation};

pub type BoxedRng = Box<dyn CryptoRng + Send>;

/// A reading of the driver's two clocks.
#[derive(Clone, Copy, Debug, Default)]
pub struct Now {
    /// It has one origin for all tasks of a [`crate::SourceCore`], and may stop while the computer sleeps.
    pub time: Time,
    /// The system time since 1970, which may be wrong, and may jump.
    pub unix_time: Duration,
}

impl Now {
    /// Returns the system time in the unit of a member's timestamp.
    pub fn get_unix_minute(&self) -> u32 {
        (self.unix_time.as_secs() / 60) as u32
    }
}

/// Unique within one task.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct OperationId(u64);

#[must_use = "an event has no effect until it is passed to `Task::handle_event`"]
pub enum Event {
    /// The time of [`Task::poll_timeout`] has come. An early one has no effect.
    Timeout,
    /// The result of an operation. That of a cancelled one has no effect.
    Completed(Completion),
    /// The user stops a submission. The task still updates its entry before it finishes.
    Stop,
    /// Another process has bound the entry to its proxy. A driver without a proxy must check that
    /// before the first event, and then watch for it.
    ProxyRequired,
}

#[expect(clippy::large_enum_variant, reason = "most actions are the large one")]
pub enum Action<T> {
    Start(OperationId, Operation),
    /// The result is no longer needed, and may have been delivered. A write that has begun must precede any later one.
    Cancel(OperationId),
    Close(ConnectionId),
    /// The last action.
    Finish(T),
}

/// Ends with an output of type `T`. Dropping it earlier has the effect of a crash.
pub struct Task<T> {
    io: Io,
    /// `None` once it has returned.
    steps: Option<BoxFuture<'static, T>>,
    output: Option<T>,
    wakeup: Arc<Wakeup>,
}

struct Wakeup {
    /// A step can continue.
    is_set: AtomicBool,
    driver: AtomicWaker,
}

impl Wake for Wakeup {
    fn wake(self: Arc<Self>) {
        self.is_set.store(true, Ordering::SeqCst);
        self.driver.wake();
    }
}

impl<T> Task<T> {
    pub(crate) fn new<F>(rng: BoxedRng, build_steps: impl FnOnce(Io) -> F) -> Self
    where
        F: Future<Output = T> + Send + 'static,
    {
        let io = Io::new(rng);
        let wakeup = Arc::new(Wakeup { is_set: true.into(), driver: AtomicWaker::new() });
        Self { steps: Some(Box::pin(build_steps(io.clone()))), io, output: None, wakeup }
    }

    /// The first event starts the task. Call [`Self::poll_action`] until it returns `None`, and then
    /// [`Self::poll_timeout`], after each one.
    pub fn handle_event(&mut self, now: Now, event: Event) {
        // The driver is running, so the wakeups of this call need not reach it.
        self.wakeup.driver.take();
        self.io.handle_event(now, event);
        let waker = Waker::from(self.wakeup.clone());
        while let Some(steps) = &mut self.steps
            && self.wakeup.is_set.swap(false, Ordering::SeqCst)
        {
            if let Poll::Ready(output) = steps.as_mut().poll(&mut Context::from_waker(&waker)) {
                (self.steps, self.output) = (None, Some(output));
            }
        }
    }

    pub fn poll_action(&mut self) -> Option<Action<T>> {
        self.io.poll_action().or_else(|| self.output.take().map(Action::Finish))
    }

    /// Returns the time at which the task needs [`Event::Timeout`]. It may have passed.
    pub fn poll_timeout(&self) -> Option<Time> {
        self.steps.as_ref()?;
        match self.wakeup.is_set.load(Ordering::SeqCst) {
            true => Some(self.io.get_time()),
            false => self.io.get_next_timer(),
        }
    }

    /// Is ready when [`Self::poll_timeout`] is due because of another task of the same source, such as
    /// one that has verified a certificate for both. A driver that reads the timeouts of all its tasks
    /// after each event does not need it.
    pub fn poll_wakeup(&self, context: &mut Context) -> Poll<()> {
        self.wakeup.driver.register(context.waker());
        if self.wakeup.is_set.load(Ordering::SeqCst) { Poll::Ready(()) } else { Poll::Pending }
    }
}
