//! Computes and signs the file after the newest certified one.
//!
//! A file is a function of certified data, so a member needs no record of what it has signed.

use std::sync::{Arc, OnceLock};

use anyhow::Result;
use parking_lot::Mutex;
use qmix_crypto::BlsSignature;
use qmix_protocol::committee::{Certificate, CertificateCollector, Committee, MultiSignature};
use qmix_protocol::mailbox::{MAX_WAIT_MS, Page, ReadQuery, ReadReply};
use qmix_protocol::replies::{FileBuilder, REPLY_BUCKET, ReplyFile, ReplyHeader, ReplyLog};
use qmix_protocol::{MemberIndex, MemberSet};
use tokio::time::sleep;

use crate::buckets::BucketStore;

/// A file that this member has signed, and has not stored with a certificate.
pub(super) struct Candidate {
    pub header: ReplyHeader,
    pub signature: BlsSignature,
    /// Its certificate has only `signature`.
    file: Arc<ReplyFile>,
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
        let build_file = || ReplyFile { certificate, replies: self.file.replies.clone() }.into();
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
            let start_file = move |_: &Self| {
                let builder = match log.get_head() {
                    Some(_) => FileBuilder::start_next(&log),
                    None => Some(FileBuilder::start_first(log.committee.cascade, floor)),
                };
                Ok(builder.zip(Some(log)))
            };
            let sign_file = async {
                let start = self.run_in_pool(&self.replies.thread, start_file);
                if let Some((builder, log)) = start.await? {
                    let candidate = self.build_candidate(builder, log).await?;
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

    /// Builds the table of the next file before it signs. So f+1 honest members answer checks from the
    /// moment at which the file is certified.
    async fn build_candidate(
        self: &Arc<Self>,
        mut builder: FileBuilder,
        log: ReplyLog,
    ) -> Result<Candidate> {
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
        let signers = MemberSet::of(signer.index);
        let certificate =
            Certificate { statement: header, signature: MultiSignature { signers, signature } };
        let file = Arc::new(ReplyFile { certificate, replies });
        let (next_file, directory) = (file.clone(), directories.borrow().clone());
        let build_table = move |store: &Self| {
            store.replies.tables.build_table(&log.dangerously_predict_log(next_file), &directory);
            Ok(())
        };
        self.run_in_pool(&self.replies.thread, build_table).await?;
        let (collector, certified_file) = Default::default();
        let candidate = Candidate { header, signature, file, collector, certified_file };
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
