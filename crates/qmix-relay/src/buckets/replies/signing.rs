//! Computes and signs the file after the newest certified one.
//!
//! A file is a function of certified data, so a member needs no record of what it has signed.

use std::sync::{Arc, OnceLock};

use anyhow::Result;
use parking_lot::Mutex;
use qmix_crypto::BlsSignature;
use qmix_protocol::MemberIndex;
use qmix_protocol::committee::{Certificate, CertificateCollector, Committee};
use qmix_protocol::mailbox::{MAX_WAIT_MS, Page, ReadQuery, ReadReply};
use qmix_protocol::replies::{FileBuilder, REPLY_BUCKET, Reply, ReplyFile, ReplyHeader};
use tokio::time::sleep;

use crate::buckets::BucketStore;

/// A file that this member has signed, and has not stored with a certificate.
pub(super) struct Candidate {
    pub header: ReplyHeader,
    pub signature: BlsSignature,
    replies: Vec<Reply>,
    collector: Mutex<CertificateCollector<ReplyHeader>>,
    /// Stays here until it is stored, since a write may fail.
    certified_file: OnceLock<Arc<ReplyFile>>,
}

impl Candidate {
    /// Returns the certified file once 2f+1 members have signed it.
    pub fn add_share(
        &self,
        committee: &Committee,
        member: MemberIndex,
        signature: BlsSignature,
    ) -> Option<Arc<ReplyFile>> {
        let mut collector = self.collector.lock();
        match collector.insert(committee, member, self.header, signature) {
            Some(certificate) => Some(self.attach_certificate(certificate.into_inner())),
            None => self.certified_file.get().cloned(),
        }
    }

    /// `certificate` must be valid, and for this header.
    pub fn attach_certificate(&self, certificate: Certificate<ReplyHeader>) -> Arc<ReplyFile> {
        let build_file = || ReplyFile { certificate, replies: self.replies.clone() }.into();
        self.certified_file.get_or_init(build_file).clone()
    }
}

impl BucketStore {
    /// Starts again whenever the log or the floor changes.
    pub(super) async fn run_signing_loop(self: &Arc<Self>) {
        let mut logs = self.replies.log.subscribe();
        loop {
            // The floor is read first: while the log is empty, it precedes the first file.
            let floor = self.lock_state().floors.replies.unwrap_or_default();
            let log = logs.borrow().clone();
            let builder = match log.get_head() {
                Some(_) => FileBuilder::start_next(&log),
                None => Some(FileBuilder::start_first(log.committee.cascade, floor)),
            };
            let sign_file = async {
                if let Some(builder) = builder {
                    let candidate = self.build_candidate(builder).await?;
                    self.replies.candidate.send_replace(Some(candidate.into()));
                    self.record_outcome("signing replies", Ok(()));
                }
                std::future::pending().await
            };
            tokio::select! {
                _ = logs.changed() => drop(self.replies.candidate.send_replace(None)),
                outcome = sign_file => {
                    self.record_outcome("signing replies", outcome);
                    sleep(self.limits.maintenance_interval).await;
                }
            }
        }
    }

    async fn build_candidate(self: &Arc<Self>, mut builder: FileBuilder) -> Result<Candidate> {
        let mut directories = self.directory.clone();
        let (header, replies) = loop {
            let (bucket, (batch, page_index)) = (REPLY_BUCKET, builder.get_next_page());
            let query =
                ReadQuery { bucket, batch, page_index, batch_count: 1, wait_ms: MAX_WAIT_MS };
            let page = self.wait_for_page(query).await?;
            let version = page.certificate.statement.directory_version;
            let directory = directories.wait_for(|item| item.version >= version).await?.clone();
            let filter_page = move |store: &Self| {
                let page = page.verify(&store.group.committee, bucket, batch, page_index)?;
                Ok((builder.add_page(&directory, &page), builder))
            };
            match self.run_in_pool(&self.replies.thread, filter_page).await? {
                (Some(content), _) => break content,
                (None, advanced_builder) => builder = advanced_builder,
            }
        };
        let signer = &self.replies.signer;
        let signature = signer.sign_bls(&header);
        let (collector, certified_file) = Default::default();
        let candidate = Candidate { header, signature, replies, collector, certified_file };
        candidate.add_share(&signer.committee, signer.index, signature);
        Ok(candidate)
    }

    /// Waits until the page is mixed or refilled.
    async fn wait_for_page(self: &Arc<Self>, query: ReadQuery) -> Result<Page> {
        loop {
            if let (ReadReply::Pages(mut pages), _) = self.read_pages(query).await?
                && let Some(page) = pages.pop()
            {
                return Ok(page);
            }
            sleep(self.limits.maintenance_interval).await;
        }
    }
}
