//! The time, the random generator and the driver, as a task's steps see them.

use std::collections::{BTreeMap, VecDeque};
use std::convert::Infallible;
use std::future::pending;
use std::pin::pin;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use futures_channel::oneshot;
use futures_util::FutureExt;
use futures_util::future::{Shared, select};
use qmix_protocol::Time;

use super::operation::{ConnectionId, Operation, Responder};
use super::{Action, BoxedRng, Event, Now, OperationId};
use crate::lock_value;

#[derive(Clone)]
pub struct Io(Arc<Inner>);

struct Inner {
    state: Mutex<State>,
    rng: Mutex<BoxedRng>,
    stop: Signal,
    proxy_requirement: Signal,
}

#[derive(Default)]
struct State {
    now: Now,
    id_count: u64,
    actions: VecDeque<Action<Infallible>>,
    /// By deadline and identifier. A timer fires when its sender is dropped.
    timers: BTreeMap<(Time, u64), oneshot::Sender<()>>,
}

/// A flag that is set once.
struct Signal {
    sender: Mutex<Option<oneshot::Sender<()>>>,
    receiver: Shared<oneshot::Receiver<()>>,
}

impl Signal {
    fn new() -> Self {
        let (sender, receiver) = oneshot::channel();
        Self { sender: Some(sender).into(), receiver: receiver.shared() }
    }

    fn set(&self) {
        lock_value(&self.sender).take();
    }

    async fn wait(&self) {
        self.receiver.clone().await.ok();
    }
}

/// Calls its function when it is dropped, unless that was taken.
struct DropGuard<F: FnOnce()>(Option<F>);

impl<F: FnOnce()> Drop for DropGuard<F> {
    fn drop(&mut self) {
        if let Some(function) = self.0.take() {
            function();
        }
    }
}

/// Returns the output of the future that completes first, or that of `preferred` if both can.
pub async fn race<T>(preferred: impl Future<Output = T>, other: impl Future<Output = T>) -> T {
    select(pin!(preferred), pin!(other)).await.factor_first().0
}

impl Io {
    pub(super) fn new(rng: BoxedRng) -> Self {
        let (stop, proxy_requirement) = (Signal::new(), Signal::new());
        Self(Arc::new(Inner { state: Mutex::default(), rng: rng.into(), stop, proxy_requirement }))
    }

    pub(super) fn handle_event(&self, now: Now, event: Event) {
        match event {
            Event::Timeout => {}
            Event::Completed(completion) => completion.deliver(),
            Event::Stop => self.0.stop.set(),
            Event::ProxyRequired => self.0.proxy_requirement.set(),
        }
        let state = &mut *self.lock_state();
        state.now = Now { time: now.time.max(state.now.time), ..now };
        state.timers.retain(|&(deadline, _), _| deadline > now.time);
    }

    pub(super) fn poll_action<T>(&self) -> Option<Action<T>> {
        Some(match self.lock_state().actions.pop_front()? {
            Action::Start(id, operation) => Action::Start(id, operation),
            Action::Cancel(id) => Action::Cancel(id),
            Action::Close(id) => Action::Close(id),
        })
    }

    pub(super) fn get_next_timer(&self) -> Option<Time> {
        self.lock_state().timers.keys().next().map(|&(deadline, _)| deadline)
    }

    pub(super) fn allocate_id(&self) -> u64 {
        let state = &mut *self.lock_state();
        state.id_count += 1;
        state.id_count
    }

    pub(super) fn close_connection(&self, id: ConnectionId) {
        self.lock_state().actions.push_back(Action::Close(id));
    }

    /// Returns the time of the current event.
    pub fn get_now(&self) -> Now {
        self.lock_state().now
    }

    pub fn get_time(&self) -> Time {
        self.get_now().time
    }

    pub fn lock_rng(&self) -> MutexGuard<'_, BoxedRng> {
        lock_value(&self.0.rng)
    }

    /// Has the driver execute an operation. Dropping the future cancels it.
    pub async fn execute<T>(&self, build_operation: impl FnOnce(Responder<T>) -> Operation) -> T {
        let (id, (sender, receiver)) = (OperationId(self.allocate_id()), oneshot::channel());
        let operation = build_operation(Responder(sender));
        self.lock_state().actions.push_back(Action::Start(id, operation));
        let mut guard = DropGuard(Some(|| self.lock_state().actions.push_back(Action::Cancel(id))));
        // A driver may drop the responder of an operation that never completes.
        let Ok(result) = receiver.await else { return pending().await };
        guard.0 = None;
        result
    }

    /// Returns the result of `function`, which the driver may run on another thread.
    pub async fn compute<T: Send + 'static>(
        &self,
        function: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        self.execute(|responder| Operation::Compute(Box::new(|| responder.complete(function()))))
            .await
    }

    pub async fn sleep_until(&self, deadline: Time) {
        if deadline > self.get_time() {
            let (key, (sender, receiver)) = ((deadline, self.allocate_id()), oneshot::channel());
            self.lock_state().timers.insert(key, sender);
            let _guard = DropGuard(Some(|| drop(self.lock_state().timers.remove(&key))));
            receiver.await.ok();
        }
    }

    pub async fn sleep(&self, duration: Duration) {
        self.sleep_until(self.get_time() + duration).await;
    }

    /// Returns `None` if `future` has not completed at `deadline`, if there is one.
    pub async fn run_until<T>(
        &self,
        deadline: Option<Time>,
        future: impl Future<Output = T>,
    ) -> Option<T> {
        let timeout = async {
            self.sleep_until(match deadline {
                Some(deadline) => deadline,
                None => pending().await,
            })
            .await;
            None
        };
        race(future.map(Some), timeout).await
    }

    /// Returns `None` if `future` does not complete within `timeout`.
    pub async fn run_with_timeout<T>(
        &self,
        timeout: Duration,
        future: impl Future<Output = T>,
    ) -> Option<T> {
        self.run_until(Some(self.get_time() + timeout), future).await
    }

    /// Completes after [`Event::Stop`].
    pub async fn wait_for_stop(&self) {
        self.0.stop.wait().await;
    }

    /// Completes after [`Event::ProxyRequired`].
    pub async fn wait_for_proxy_requirement(&self) {
        self.0.proxy_requirement.wait().await;
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        lock_value(&self.0.state)
    }
}
