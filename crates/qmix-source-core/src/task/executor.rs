//! The event loop of a task, for a driver with an async runtime.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::pin::pin;
use std::task::{Context, Poll};

use futures_util::{FutureExt, select_biased};
use qmix_protocol::Time;

use crate::{Action, ConnectionId, Event, Now, Operation, OperationId, Task};

/// The clocks, connections and storage of one task.
pub trait Executor {
    fn get_now(&self) -> Now;

    /// Never completes without a `timeout`.
    fn sleep_until(&self, timeout: Option<Time>) -> impl Future<Output = ()>;

    /// Dropping the future cancels the operation.
    fn execute(&self, operation: Operation) -> impl Future<Output = Event>;

    fn close_connection(&self, connection: ConnectionId);
}

impl<T> Task<T> {
    /// The task gets [`Event::ProxyRequired`] and [`Event::Stop`] when those futures complete.
    pub async fn run(
        mut self,
        executor: &impl Executor,
        proxy_required: impl Future<Output = ()>,
        stop: impl Future<Output = ()>,
    ) -> T {
        let mut operations = BTreeMap::new();
        let (mut proxy_required, mut stop) = (pin!(proxy_required.fuse()), pin!(stop.fuse()));
        loop {
            let timeout = self.poll_timeout();
            let event = select_biased! {
                () = proxy_required => Event::ProxyRequired,
                event = poll_fn(|context| self.poll_event(&mut operations, context)).fuse() => event,
                () = executor.sleep_until(timeout).fuse() => Event::Timeout,
                () = stop => Event::Stop,
            };
            self.handle_event(executor.get_now(), event);
            while let Some(action) = self.poll_action() {
                match action {
                    Action::Start(id, operation) => {
                        operations.insert(id, Box::pin(executor.execute(operation)));
                    }
                    Action::Cancel(id) => drop(operations.remove(&id)),
                    Action::Close(connection) => executor.close_connection(connection),
                    Action::Finish(output) => return output,
                }
            }
        }
    }

    /// Polls the operations in the order of their start, so that members get the handshakes in the order
    /// that the task has drawn. A task runs only a few at a time.
    fn poll_event(
        &mut self,
        operations: &mut BTreeMap<OperationId, impl Future<Output = Event> + Unpin>,
        context: &mut Context,
    ) -> Poll<Event> {
        for (&id, operation) in operations.iter_mut() {
            if let Poll::Ready(event) = operation.poll_unpin(context) {
                operations.remove(&id);
                return Poll::Ready(event);
            }
        }
        self.poll_wakeup(context).map(|()| Event::Timeout)
    }
}
