//! Collects the other members' signatures on the next reply file, and the files that are missing.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use qmix_client::buckets::ExitGroup;
use qmix_client::connection::ConnectionError;
use qmix_protocol::certificate::BatchCertificate;
use qmix_protocol::committee::{Certificate, Signer};
use qmix_protocol::replies::{MAX_FILE_REPLY_COUNT, ReplyFile, ReplyHeader, ReplyLog, ReplyStatus};
use qmix_protocol::{Epoch, MemberIndex};
use rand::seq::IteratorRandom;
use tokio::sync::watch;
use tokio::time::timeout;

use super::UNKNOWN_HEAD_STATUS;
use super::serving::{PART_REPLY_COUNT, RefillRequest};
use crate::buckets::BucketStore;
use crate::buckets::sync::SYNC_TIMEOUT;

/// A member that waits for signatures polls this many times per maintenance interval.
const SHARE_POLL_COUNT: u32 = 10;

pub(super) async fn query_member<T: BorshDeserialize>(
    group: &ExitGroup,
    member: MemberIndex,
    operation: &str,
    body: &impl BorshSerialize,
) -> Option<T> {
    timeout(SYNC_TIMEOUT, group.post(member, operation, body)).await.ok()?.ok()
}

impl BucketStore {
    pub(super) async fn run_exchange_loop(self: &Arc<Self>, peer: MemberIndex, added_version: u64) {
        let mut candidates = self.replies.candidate.subscribe();
        loop {
            if self.replies.log.borrow().get_head().is_none() {
                self.skip_batches_before(peer, added_version).await;
            }
            if let Some(status) = self.query_reply_status(peer).await {
                self.collect_share(peer, &status).await;
                self.fetch_reply_files(peer, &status).await;
            }
            let poll_count = if candidates.borrow().is_some() { SHARE_POLL_COUNT } else { 1 };
            timeout(self.limits.maintenance_interval / poll_count, candidates.changed()).await.ok();
        }
    }

    /// Also records which file this member must have.
    async fn query_reply_status(&self, peer: MemberIndex) -> Option<ReplyStatus> {
        let response = timeout(SYNC_TIMEOUT, self.group.post(peer, "reply-status", &())).await;
        let status: Option<ReplyStatus> = match response {
            Ok(Err(ConnectionError::Status { status, .. })) if UNKNOWN_HEAD_STATUS == status => {
                Some(ReplyStatus::default())
            }
            response => response.ok().and_then(Result::ok),
        };
        if let Some(head) = status.as_ref().and_then(|status| status.head.as_ref()) {
            // A member that keeps up may store the newest file a moment after its peers.
            let is_current = self.replies.survey.lock().is_complete(self.peers);
            let epoch = head.statement.epoch;
            let epoch = if is_current { epoch.previous() } else { Some(epoch) };
            let epoch = epoch.filter(|&epoch| epoch >= head.statement.first_epoch);
            let mut required_epoch = self.replies.required_epoch.lock();
            if epoch > *required_epoch && self.group.committee.verify_certificate(head).is_some() {
                *required_epoch = epoch;
            }
        }
        self.replies.survey.lock().record_attempt(peer, status.is_some());
        status
    }

    pub(in crate::buckets) async fn query_peer<T: BorshDeserialize>(
        &self,
        peer: MemberIndex,
        operation: &str,
        body: &impl BorshSerialize,
    ) -> Option<T> {
        query_member(&self.group, peer, operation, body).await
    }

    /// Raises the floor past the batches that precede the first file, which may be deleted.
    async fn skip_batches_before(&self, peer: MemberIndex, added_version: u64) -> Option<()> {
        let response = self.query_peer::<Option<BatchCertificate>>(peer, "before", &added_version);
        let certificate = self.group.committee.verify_certificate(response.await??)?;
        let statement = &certificate.statement;
        (statement.directory_version < added_version)
            .then(|| self.raise_reply_floor(statement.position.number))
    }

    async fn collect_share(
        self: &Arc<Self>,
        peer: MemberIndex,
        status: &ReplyStatus,
    ) -> Option<()> {
        let (header, signature) = status.share?;
        let candidate = self.replies.candidate.borrow().clone();
        let candidate = candidate.filter(|candidate| candidate.header == header)?;
        let add_share =
            move |store: &Self| Ok(candidate.add_share(&store.group.committee, peer, signature));
        let file = self.run_in_pool(&self.replies.thread, add_share).await.ok()??;
        self.store_reply_files(vec![file]).await;
        Some(())
    }

    async fn fetch_reply_files(
        self: &Arc<Self>,
        peer: MemberIndex,
        status: &ReplyStatus,
    ) -> Option<()> {
        self.adopt_certificate(status.head.as_ref()?).await;
        let last_epoch = status.head.as_ref()?.statement.epoch;
        let files = self.download_files(&self.group, &self.replies.log, peer, last_epoch).await?;
        self.store_reply_files(files).await;
        Some(())
    }

    /// Returns unverified files that `log` lacks, from the member `peer` of `group`, which has those up to
    /// `last_epoch`. Starts at a random missing epoch, so that the peers send different files and a file
    /// that none of them has blocks no other.
    pub(super) async fn download_files(
        self: &Arc<Self>,
        group: &ExitGroup,
        log: &watch::Sender<ReplyLog>,
        peer: MemberIndex,
        last_epoch: Epoch,
    ) -> Option<Vec<Arc<ReplyFile>>> {
        let first_epoch: Epoch = {
            let log = log.borrow();
            if log.get_head().is_none_or(|head| head.epoch < last_epoch) {
                last_epoch
            } else {
                let missing = log.list_missing_epochs().into_iter();
                missing.filter(|&epoch| epoch <= last_epoch).choose(&mut rand::rng())?
            }
        };
        let mut files = self.request_refill(group, peer, (first_epoch, last_epoch), None).await?;
        if files.is_empty() {
            files.push(self.fetch_large_file(group, log, peer, first_epoch).await?);
        }
        Some(files.into_iter().map(Arc::new).collect())
    }

    /// Stores the file that this member has built if a peer has its `certificate`, which saves a download.
    async fn adopt_certificate(
        self: &Arc<Self>,
        certificate: &Certificate<ReplyHeader>,
    ) -> Option<()> {
        let candidate = self.replies.candidate.borrow().clone();
        let candidate = candidate.filter(|candidate| candidate.header == certificate.statement)?;
        let certificate = certificate.clone();
        let attach_certificate = move |store: &Self| {
            let certificate = store.group.committee.verify_certificate(certificate);
            Ok(certificate.map(|item| candidate.attach_certificate(item.into_inner())))
        };
        let file = self.run_in_pool(&self.replies.thread, attach_certificate).await.ok()??;
        self.store_reply_files(vec![file]).await;
        Some(())
    }

    /// Requests the parts of one file in turn, for as long as it is missing. Does not verify it.
    async fn fetch_large_file(
        self: &Arc<Self>,
        group: &ExitGroup,
        log: &watch::Sender<ReplyLog>,
        peer: MemberIndex,
        epoch: Epoch,
    ) -> Option<ReplyFile> {
        let mut replies = Vec::new();
        while replies.len() <= MAX_FILE_REPLY_COUNT && log.borrow().is_missing(epoch) {
            let part = self.request_refill(group, peer, (epoch, epoch), Some(replies.len() as u32));
            let ReplyFile { certificate, replies: part } = part.await?.pop()?;
            let is_last = part.len() < PART_REPLY_COUNT;
            replies.extend(part);
            if is_last {
                return Some(ReplyFile { certificate, replies });
            }
            self.adopt_certificate(&certificate).await;
        }
        None
    }

    async fn request_refill(
        &self,
        group: &ExitGroup,
        peer: MemberIndex,
        epochs: (Epoch, Epoch),
        part_start: Option<u32>,
    ) -> Option<Vec<ReplyFile>> {
        let Signer { committee, index: sender, secret } = self.replies.signer.clone();
        let sender_cascade = committee.cascade;
        let request = RefillRequest { sender_cascade, sender, receiver: peer, epochs, part_start };
        let signature = secret.sign(&group.committee.hash_statement(&request));
        query_member(group, peer, "reply-refill", &(&request, signature)).await
    }
}
