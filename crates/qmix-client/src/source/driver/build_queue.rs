//! Construction of packets, in batches on rayon's threads.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use qmix_source_core::{InputError, Packet, Payload, VerifiedEpoch};
use tokio::sync::oneshot;

use super::lock_value;

/// Time for which the first request of a batch waits for others. A packet costs several times less
/// in a full batch than alone.
const BATCH_DELAY: Duration = Duration::from_millis(30);
const MAX_BATCH_SIZE: usize = 128;

type BuildRequest = (Payload, oneshot::Sender<Result<Packet, InputError>>);

/// The waiting requests by the address of their epoch, which the task that flushes them keeps allocated.
#[derive(Default)]
pub(super) struct BuildQueue(Mutex<HashMap<usize, Vec<BuildRequest>>>);

impl BuildQueue {
    pub async fn build_packet(
        self: &Arc<Self>,
        epoch: Arc<VerifiedEpoch>,
        payload: Payload,
    ) -> Result<Packet, InputError> {
        let (sender, receiver) = oneshot::channel();
        let request_count = {
            let mut queues = lock_value(&self.0);
            let requests = queues.entry(Arc::as_ptr(&epoch).addr()).or_default();
            requests.push((payload, sender));
            requests.len()
        };
        if request_count >= MAX_BATCH_SIZE {
            self.flush_requests(epoch);
        } else if request_count == 1 {
            let queue = self.clone();
            tokio::spawn(async move {
                tokio::time::sleep(BATCH_DELAY).await;
                queue.flush_requests(epoch);
            });
        }
        receiver.await.expect("every queued request is answered")
    }

    fn flush_requests(&self, epoch: Arc<VerifiedEpoch>) {
        let Some(requests) = lock_value(&self.0).remove(&Arc::as_ptr(&epoch).addr()) else {
            return;
        };
        rayon::spawn(move || {
            let (payloads, senders): (_, Vec<_>) = requests.into_iter().unzip();
            let results = epoch.build_packets(&mut rand::rng(), payloads);
            for (sender, result) in senders.into_iter().zip(results) {
                // The receiver is gone if the caller has stopped.
                drop(sender.send(result));
            }
        });
    }
}
