//! Construction of packets, in batches on rayon's threads.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use qmix_crypto::packet::{SelectorRanges, build_cover_body, encode_body, wrap_packets};
use qmix_crypto::{CryptoError, MailboxPublicKey, TipPart, seal_marked_part, seal_tip};
use qmix_protocol::directory::Mailbox;
use tokio::sync::oneshot;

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
    Cover,
}

struct BuildRequest {
    payload: Payload,
    response: oneshot::Sender<Result<Packet, InputError>>,
}

#[derive(Default)]
pub(super) struct BuildQueue(Mutex<Vec<BuildRequest>>);

impl VerifiedEpoch {
    /// Returns the body that the exit group decodes to the bucket entry `entry`.
    pub fn encode_body(&self, entry: &[u8]) -> Result<Vec<u8>, CryptoError> {
        encode_body(&mut rand::rng(), SelectorRanges::new(self.bucket_count), entry)
    }

    /// Returns the packet of each of `bodies`. It runs on the calling thread.
    pub fn wrap_bodies(&self, bodies: &[Vec<u8>]) -> Vec<Packet> {
        let (cascade, epoch) = (self.cascade, self.epoch);
        let packets = wrap_packets(&mut rand::rng(), &self.envelopes, bodies).into_iter();
        packets.map(|bytes| Packet { cascade, epoch, bytes: bytes.into() }).collect()
    }

    /// An exit group that does not know `mailbox` or its bucket would delete its tips unread.
    pub(super) fn check_mailbox(&self, mailbox: &Mailbox) -> Result<(), RefusalError> {
        if mailbox.added_version > self.min_directory_version
            || mailbox.bucket.0 >= self.bucket_count
        {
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
        receiver.await.expect("every queued request is answered")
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

    fn build_body(&self, payload: Payload) -> Result<Vec<u8>, InputError> {
        let (rng, context) = (&mut rand::rng(), &self.seal_context);
        match payload {
            Payload::Tip { tip, bucket, key, reply_key } => {
                let body = &tip.body;
                match reply_key.map(|reply_key| TipPart { index: 0, count: 1, reply_key }) {
                    Some(part) => {
                        let header = (part, None, super::sealed::starts_thread(&tip));
                        seal_marked_part(rng, context.network, bucket, &key, tip.id, header, body)
                    }
                    None => seal_tip(rng, context, bucket, &key, tip.id, body),
                }
                .and_then(|entry| self.encode_body(&entry))
                .map_err(|_| InputError::InvalidMailboxKey { name: tip.mailbox.clone() })
            }
            Payload::Entry(entry) => {
                self.encode_body(&entry).map_err(InputError::InvalidStoredEntry)
            }
            Payload::Cover => Ok(build_cover_body(rng, context)),
        }
    }

    fn build_batch(&self, requests: Vec<BuildRequest>) {
        let (mut bodies, mut responses) = (Vec::new(), Vec::new());
        for BuildRequest { payload, response } in requests {
            match self.build_body(payload) {
                Ok(body) => {
                    bodies.push(body);
                    responses.push(response);
                }
                Err(error) => drop(response.send(Err(error))),
            }
        }
        for (response, packet) in responses.into_iter().zip(self.wrap_bodies(&bodies)) {
            // The receiver is gone if the caller has stopped.
            drop(response.send(Ok(packet)));
        }
    }
}
