//! Construction of packets, in batches on rayon's threads.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use qmix_crypto::{MailboxPublicKey, TipPart, seal_cover, seal_part, seal_tip, wrap_packets};
use qmix_protocol::directory::Mailbox;
use tokio::sync::oneshot;

use super::network::DirectoryView;
use super::{InputError, Packet, RefusalError, Tip, VerifiedEpoch};

/// Time for which the first request of a batch waits for others. A packet costs several times less
/// in a full batch than alone.
const BATCH_DELAY: Duration = Duration::from_millis(30);
const MAX_BATCH_SIZE: usize = 128;

pub(super) enum Payload {
    Tip {
        tip: Tip,
        bucket: u32,
        key: MailboxPublicKey,
        reply_key: Option<[u8; 32]>,
    },
    /// A bucket entry that is sealed already.
    Entry(Vec<u8>),
    Cover {
        bucket: u32,
    },
}

struct BuildRequest {
    payload: Payload,
    response: oneshot::Sender<Result<Vec<u8>, InputError>>,
}

#[derive(Default)]
pub(super) struct BuildQueue(Mutex<Vec<BuildRequest>>);

impl VerifiedEpoch {
    /// Returns cover for a random bucket of the epoch's directory version. In a later bucket it
    /// would be alone. The first call takes time, so it precedes the packets of tips too.
    pub(super) fn draw_cover(&self, view: &DirectoryView) -> Payload {
        let bucket_count = *(self.bucket_count)
            .get_or_init(|| view.directory.count_buckets_at(self.min_directory_version));
        Payload::Cover { bucket: rand::random_range(0..bucket_count) }
    }

    /// An exit group that does not know `mailbox` would delete its tips unread, and an entry group
    /// that does not know its bucket would send no cover there.
    pub(super) fn check_mailbox(&self, mailbox: &Mailbox) -> Result<(), RefusalError> {
        if mailbox.added_version > self.min_directory_version {
            return Err(RefusalError::MailboxNotOpen { name: mailbox.name.clone() });
        }
        Ok(())
    }

    pub(super) async fn build_packet(
        self: &Arc<Self>,
        payload: Payload,
    ) -> Result<Packet, InputError> {
        let (response, receiver) = oneshot::channel();
        self.enqueue_request(BuildRequest { payload, response });
        let bytes = receiver.await.expect("every queued request is answered")?.into();
        Ok(Packet { cascade: self.cascade, epoch: self.epoch, bytes })
    }

    fn enqueue_request(self: &Arc<Self>, request: BuildRequest) {
        let mut queue = self.build_queue.0.lock().expect("no code panics under the lock");
        queue.push(request);
        let request_count = queue.len();
        drop(queue);
        if request_count >= MAX_BATCH_SIZE {
            self.clone().flush_queue();
        } else if request_count == 1 {
            let epoch = self.clone();
            tokio::spawn(async move {
                tokio::time::sleep(BATCH_DELAY).await;
                epoch.flush_queue();
            });
        }
    }

    fn flush_queue(self: Arc<Self>) {
        let requests =
            std::mem::take(&mut *self.build_queue.0.lock().expect("no code panics under the lock"));
        if !requests.is_empty() {
            rayon::spawn(move || self.build_batch(requests));
        }
    }

    fn build_batch(&self, requests: Vec<BuildRequest>) {
        let rng = &mut rand::rng();
        let (mut entries, mut responses) = (Vec::new(), Vec::new());
        for BuildRequest { payload, response } in requests {
            let entry = match payload {
                Payload::Tip { tip, bucket, key, reply_key } => {
                    let (context, body) = (&self.seal_context, &tip.body);
                    match reply_key.map(|reply_key| TipPart { index: 0, count: 1, reply_key }) {
                        Some(part) => {
                            seal_part(rng, context.network, bucket, &key, tip.id, part, body)
                        }
                        None => seal_tip(rng, context, bucket, &key, tip.id, body),
                    }
                    .map_err(|_| InputError::InvalidMailboxKey { name: tip.mailbox.clone() })
                }
                Payload::Entry(entry) => Ok(entry),
                Payload::Cover { bucket } => Ok(seal_cover(rng, &self.seal_context, bucket)),
            };
            match entry {
                Ok(entry) => {
                    entries.push(entry);
                    responses.push(response);
                }
                Err(error) => drop(response.send(Err(error))),
            }
        }
        let packets = wrap_packets(rng, &self.envelopes, &entries);
        for (response, packet) in responses.into_iter().zip(packets) {
            // The receiver is gone if the caller has stopped.
            drop(response.send(Ok(packet)));
        }
    }
}
