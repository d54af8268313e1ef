//! The periodic exchange of acknowledgements and certificates with the other members.
//!
//! Both are signed, so a Byzantine peer can only withhold them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use qmix_protocol::certificate::{BatchCertificate, BatchStatement};
use qmix_protocol::mailbox::{SyncPosition, SyncReply, SyncRequest};
use qmix_protocol::{BatchNumber, MemberIndex};
use tokio::time::{sleep, timeout};

use super::BucketStore;

pub(super) const SYNC_TIMEOUT: Duration = Duration::from_secs(15);
const MAX_ACKNOWLEDGEMENT_COUNT: usize = 8192;
const MAX_REQUESTED_CERTIFICATE_COUNT: usize = 64;
const MAX_LAST_CERTIFICATE_COUNT: usize = 1024;
/// Period of [`BucketStore::copy_last_certificates`].
const COMPARISON_INTERVAL: Duration = Duration::from_secs(3600);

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
        let (mut replacements, mut comparison_time) = (self.backlog.watch_replacements(), None);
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
                let is_replaced = replacements.borrow_and_update().has_changed();
                comparison_time.take_if(|time: &mut Instant| {
                    is_replaced || time.elapsed() > COMPARISON_INTERVAL
                });
                if comparison_time.is_none() && self.copy_last_certificates(peer).await.is_some() {
                    comparison_time = Some(Instant::now());
                }
            }
            self.record_survey_attempt(peer, comparison_time.is_some());
            sleep(self.limits.maintenance_interval).await;
        }
    }

    fn record_survey_attempt(&self, peer: MemberIndex, has_answered: bool) {
        let mut state = self.lock_state();
        if !state.survey.is_complete(self.peers) {
            state.require_batch(self.group.get_latest_batch());
            state.survey.record_attempt(peer, has_answered);
        }
    }

    pub(super) fn list_last_certificates(
        &self,
        first_version: u64,
    ) -> Result<Vec<BatchCertificate>> {
        self.backlog.list_last_certificates(first_version, MAX_LAST_CERTIFICATE_COUNT)
    }

    /// Gets the last certificate of each directory version from `peer`. They prove which batches
    /// predate a mailbox, long after those are deleted.
    async fn copy_last_certificates(self: &Arc<Self>, peer: MemberIndex) -> Option<()> {
        let mut first_version = 0;
        loop {
            let request = self.group.post(peer, "last-certificates", &first_version);
            let certificates: Vec<BatchCertificate> =
                timeout(SYNC_TIMEOUT, request).await.ok()?.ok()?;
            let Some(last) = certificates.last() else { return Some(()) };
            let last_version = last.statement.directory_version;
            let merge = move |store: &Self| store.merge_last_certificates(certificates);
            self.run_blocking(merge).await.ok()?;
            first_version = last_version.checked_add(1).filter(|&next| next > first_version)?;
        }
    }

    fn merge_last_certificates(&self, certificates: Vec<BatchCertificate>) -> Result<()> {
        let mut newer = BTreeMap::new();
        for certificate in certificates.into_iter().take(MAX_LAST_CERTIFICATE_COUNT) {
            let BatchStatement { directory_version: version, position, .. } = certificate.statement;
            let own = self.backlog.find_certificate_before(version.saturating_add(1))?;
            let own = own.filter(|own| {
                own.statement.directory_version == version
                    && own.statement.position.number >= position.number
                    && self.verify_signature(own)
            });
            let batch = own.as_ref().map_or(position, |own| own.statement.position).number;
            if own.is_none() {
                ensure!(self.verify_signature(&certificate), "a certificate is invalid");
                newer.insert(version, certificate);
            }
            self.lock_state().last_batches.insert(version, batch);
        }
        self.backlog.replace_last_certificates(&Vec::from_iter(newer.into_values()))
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
