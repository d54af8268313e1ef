//! The periodic exchange of acknowledgements and certificates with the other members.
//!
//! Both are signed, so a Byzantine peer can only withhold them.

use std::sync::Arc;
use std::time::Duration;

use qmix_protocol::mailbox::{SyncPosition, SyncReply, SyncRequest};
use qmix_protocol::{BatchNumber, MemberIndex};
use tokio::time::{sleep, timeout};

use super::BucketStore;

pub(super) const SYNC_TIMEOUT: Duration = Duration::from_secs(15);
const MAX_ACKNOWLEDGEMENT_COUNT: usize = 8192;
const MAX_REQUESTED_CERTIFICATE_COUNT: usize = 64;

impl BucketStore {
    pub(super) fn answer_sync(&self, request: &SyncRequest) -> SyncReply {
        let (acknowledgements, position) =
            self.lock_acknowledgements().list_after(request.position, MAX_ACKNOWLEDGEMENT_COUNT);
        let latest_certificate = self.latest_certificate.borrow().clone();
        let state = self.lock_state();
        let requested = (request.uncertified_batches.iter().take(MAX_REQUESTED_CERTIFICATE_COUNT))
            .filter_map(|batch| state.recent.get(batch)?.certificate.clone());
        let certificates = requested.chain(latest_certificate).map(Arc::unwrap_or_clone).collect();
        SyncReply { position, acknowledgements, certificates }
    }

    pub(super) async fn run_sync_loop(self: &Arc<Self>, peer: MemberIndex) {
        let (mut position, mut directory_version) = (SyncPosition::default(), 0);
        loop {
            // Acknowledgements of mailboxes that the older directory lacked were discarded.
            let current_version = self.lock_acknowledgements().directory_version;
            if std::mem::replace(&mut directory_version, current_version) != current_version {
                position = SyncPosition::default();
            }
            let request = SyncRequest { position, uncertified_batches: self.list_uncertified() };
            let exchange = self.group.post::<SyncReply>(peer, "sync", &request);
            if let Ok(Ok(reply)) = timeout(SYNC_TIMEOUT, exchange).await {
                position = reply.position;
                let apply = move |store: &Self| {
                    store.apply_sync_reply(&request.uncertified_batches, reply);
                    Ok(())
                };
                self.record_outcome("synchronization", self.run_blocking(apply).await);
            }
            sleep(self.limits.maintenance_interval).await;
        }
    }

    fn list_uncertified(&self) -> Vec<BatchNumber> {
        let state = self.lock_state();
        let uncertified = state.recent.iter().filter(|(_, recent)| recent.certificate.is_none());
        uncertified.map(|(&batch, _)| batch).take(MAX_REQUESTED_CERTIFICATE_COUNT).collect()
    }

    fn apply_sync_reply(&self, requested_batches: &[BatchNumber], reply: SyncReply) {
        self.accept_acknowledgements(&reply.acknowledgements);
        for certificate in reply.certificates.into_iter().take(requested_batches.len() + 1) {
            let batch = certificate.statement.position.number;
            if batch > self.group.get_latest_batch() || requested_batches.contains(&batch) {
                if self.group.committee.verify_certificate(&certificate).is_none() {
                    return;
                }
                self.insert_certificate(certificate);
            }
        }
    }
}
