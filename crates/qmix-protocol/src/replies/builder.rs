//! The deterministic filter that turns one epoch of the reply bucket into a file.

use std::collections::{BTreeMap, BTreeSet};

use qmix_crypto::SealContext;

use super::{Quota, Reply, ReplyHeader, ReplyLog};
use crate::certificate::BatchStatement;
use crate::directory::Directory;
use crate::ids::{BatchNumber, CascadeId};
use crate::mailbox::VerifiedPage;

/// Its result depends only on certified data, so all honest members compute the same file.
#[derive(Debug)]
pub struct FileBuilder {
    cascade: CascadeId,
    previous_header: Option<ReplyHeader>,
    next_page: (BatchNumber, u32),
    quota: Quota,
    /// The key and encapsulation of each of `replies`.
    reply_ids: BTreeSet<[[u8; 32]; 2]>,
    /// A directory version, and the newest key of each mailbox name in it.
    signers: Option<(u64, BTreeSet<[u8; 32]>)>,
    replies: Vec<Reply>,
}

impl FileBuilder {
    /// Starts the first file of `cascade`. `skipped_batch` must be 0, or a batch whose directory
    /// version is below the `added_version` of the cascade's replies.
    pub fn start_first(cascade: CascadeId, skipped_batch: BatchNumber) -> Self {
        Self {
            cascade,
            previous_header: None,
            next_page: (skipped_batch.next(), 0),
            quota: Quota::default(),
            reply_ids: BTreeSet::new(),
            signers: None,
            replies: Vec::new(),
        }
    }

    /// Starts the file after the head of `log`, unless `log` lacks a file that the quota depends on.
    pub fn start_next(log: &ReplyLog) -> Option<Self> {
        let head = log.get_head()?;
        let mut builder = Self::start_first(log.committee.cascade, head.last_batch);
        builder.previous_header = Some(head);
        builder.quota = Quota::compute(log)?;
        Some(builder)
    }

    /// Returns the batch and the page index that [`Self::add_page`] expects.
    pub fn get_next_page(&self) -> (BatchNumber, u32) {
        self.next_page
    }

    /// Filters the next `page` of the reply bucket, and returns the file's content after
    /// the epoch's last. `directory` must have at least the version that the page's batch names.
    pub fn add_page(
        &mut self,
        directory: &Directory,
        page: &VerifiedPage,
    ) -> Option<(ReplyHeader, Vec<Reply>)> {
        let (is_last_page, page) = (page.is_last_of_batch(), page.page());
        let BatchStatement { position, directory_version: version, .. } =
            page.certificate.statement;
        let (batch, page_index) = self.next_page;
        self.next_page = if is_last_page { (batch.next(), 0) } else { (batch, page_index + 1) };
        // Only the files that a load test has preloaded can be ahead of the batches.
        let has_file = self.previous_header.is_some_and(|header| header.epoch >= position.epoch);
        if has_file || version < directory.find_reply_cascade(self.cascade)?.added_version {
            return None;
        }
        let (network, cascade) = (directory.network, self.cascade.0);
        let context = SealContext { network, cascade, epoch: position.epoch.0 };
        for reply in page.entries.as_chunks().0.iter().map(Reply::from_entry) {
            if self.is_signer(directory, version, &reply.key) {
                self.add_reply(&context, reply);
            }
        }
        (is_last_page && position.is_last_of_epoch).then(|| {
            let previous = self.previous_header;
            let header = ReplyHeader {
                epoch: position.epoch,
                first_epoch: previous.map_or(position.epoch, |header| header.first_epoch),
                last_batch: batch,
                previous_digest: previous.map(|header| header.compute_digest()).unwrap_or_default(),
                replies_digest: ReplyHeader::hash_replies(&self.replies),
            };
            (header, std::mem::take(&mut self.replies))
        })
    }

    /// Ignores the mailboxes' states, which differ between the members' directory versions.
    fn is_signer(&mut self, directory: &Directory, version: u64, key: &[u8; 32]) -> bool {
        self.signers.take_if(|(known_version, _)| *known_version != version);
        let (_, signers) = self.signers.get_or_insert_with(|| {
            let mailboxes = directory.mailboxes.iter().filter(|item| item.added_version <= version);
            let keys = mailboxes.map(|mailbox| (&mailbox.name, mailbox.acknowledgement_key));
            (version, BTreeMap::from_iter(keys).into_values().collect())
        });
        signers.contains(key)
    }

    /// The signature is checked last, since it costs the most.
    fn add_reply(&mut self, context: &SealContext, reply: Reply) {
        let id = [reply.key, reply.sealed.encapsulation];
        if self.quota.is_allowed(&reply) && !self.reply_ids.contains(&id) && reply.verify(context) {
            self.quota.record_reply(&reply);
            self.reply_ids.insert(id);
            self.replies.push(reply);
        }
    }
}
