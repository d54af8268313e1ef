//! Blob and output writes, which run concurrently but keep their order for each target.

use std::collections::HashMap;
use std::fmt::Display;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use qmix_protocol::Input;
use qmix_protocol::blob::BlobId;
use tokio::sync::{Semaphore, oneshot};
use tokio::task::JoinHandle;

use super::effects::Effect;
use crate::input_queue::InputQueue;
use crate::runtime::scope::Scope;
use crate::services::Services;

/// Upper bound on the threads that one member's writes occupy.
const MAX_CONCURRENT_WRITE_COUNT: usize = 16;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Target {
    Blob(BlobId),
    Output(qmix_protocol::BatchNumber),
    Certificates,
}

pub struct WriteQueue {
    shared: Arc<Shared>,
    /// The latest operation on each target.
    tails: HashMap<Target, JoinHandle<()>>,
}

struct Shared {
    scope: Scope,
    services: Arc<Services>,
    inputs: Arc<InputQueue>,
    slots: Semaphore,
    pending_bytes: AtomicUsize,
}

impl WriteQueue {
    pub fn new(scope: Scope, services: Arc<Services>, inputs: Arc<InputQueue>) -> Self {
        let slots = Semaphore::new(MAX_CONCURRENT_WRITE_COUNT);
        let shared = Shared { scope, services, inputs, slots, pending_bytes: AtomicUsize::new(0) };
        Self { shared: Arc::new(shared), tails: HashMap::new() }
    }

    /// Retries `write` until it succeeds, and then gives `completion` to the member.
    pub fn start_write<E: Display>(
        &mut self,
        target: Target,
        byte_count: usize,
        completion: Input,
        write: impl FnMut() -> Result<(), E> + Send + 'static,
    ) {
        self.shared.pending_bytes.fetch_add(byte_count, Ordering::Relaxed);
        self.enqueue_operation(target, None, move |shared| {
            if shared.services.disk.retry_write(&shared.scope, write) {
                shared.pending_bytes.fetch_sub(byte_count, Ordering::Relaxed);
                shared.inputs.push_local(completion);
            }
        });
    }

    /// Reserves the next position in the order of `target` for `write`, which starts once the
    /// returned effect is executed.
    pub fn defer_write<E: Display>(
        &mut self,
        target: Target,
        write: impl FnMut() -> Result<(), E> + Send + 'static,
    ) -> Effect {
        let (sender, receiver) = oneshot::channel();
        self.enqueue_operation(target, Some(receiver), move |shared| {
            let _is_written = shared.services.disk.retry_write(&shared.scope, write);
        });
        Effect::Call(Box::new(move || {
            // The receiver is gone only when the member is stopping.
            let _ = sender.send(());
        }))
    }

    fn enqueue_operation(
        &mut self,
        target: Target,
        release: Option<oneshot::Receiver<()>>,
        operation: impl FnOnce(&Shared) + Send + 'static,
    ) {
        let (previous, shared) = (self.tails.remove(&target), self.shared.clone());
        let task = self.shared.scope.spawn_task(async move {
            if let Some(previous) = previous
                && previous.await.is_err()
            {
                return;
            }
            if let Some(release) = release
                && release.await.is_err()
            {
                return;
            }
            let _slot = shared.slots.acquire().await;
            let owner = shared.clone();
            // The scope reports a panic of the operation.
            let _ = shared.scope.spawn_blocking(move || operation(&owner)).await;
        });
        self.tails.insert(target, task);
    }

    pub fn remove_finished_tails(&mut self) {
        self.tails.retain(|_, task| !task.is_finished());
    }

    pub fn count_pending_bytes(&self) -> usize {
        self.shared.pending_bytes.load(Ordering::Relaxed)
    }
}
