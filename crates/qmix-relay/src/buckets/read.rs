//! Answers reads from whichever tier has the pages.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use qmix_protocol::BatchNumber;
use qmix_protocol::certificate::BatchCertificate;
use qmix_protocol::ids::BucketIndex;
use qmix_protocol::mailbox::{
    MAX_READ_BATCH_COUNT, MAX_WAIT_MS, Page, REFILL_WAIT_MS, ReadQuery, ReadReply,
    TARGET_REPLY_BYTES,
};
use tokio::sync::OwnedSemaphorePermit;

use super::BucketStore;
use super::backlog::Record;
use super::outputs::{OutputFile, is_file_absent, is_read_error};
use super::state::BucketRange;

/// Bounds the number of replies that are in memory and do not count toward the server's limits yet.
pub(super) type ReadSlot = Option<Arc<OwnedSemaphorePermit>>;

pub(super) enum Lookup {
    Found(Box<Page>),
    Archived(Record),
    /// The store has the page or will fetch it again, but cannot read it now.
    Unavailable,
    Missing,
}

struct Reply {
    query: ReadQuery,
    pages: Vec<Page>,
    byte_count: usize,
    /// The page after `pages` is [`Lookup::Unavailable`].
    is_interrupted: bool,
}

impl Reply {
    fn new(query: ReadQuery) -> Self {
        Self { query, pages: Vec::new(), byte_count: 0, is_interrupted: false }
    }

    /// Returns `None` if the reply is full.
    fn get_next_batch(&self) -> Option<BatchNumber> {
        let page_count = self.pages.len() as u32;
        let has_capacity = page_count < self.query.batch_count.min(MAX_READ_BATCH_COUNT)
            && self.byte_count < TARGET_REPLY_BYTES;
        self.query.batch.0.checked_add(page_count.into()).filter(|_| has_capacity).map(BatchNumber)
    }

    fn push_page(&mut self, page: Page) {
        self.byte_count += page.entries.len();
        self.pages.push(page);
    }
}

impl BucketStore {
    /// Returns only pages that match their certificate. It never claims that a batch is empty or
    /// absent without a proof, so a store that is still refilling cannot give a wrong answer.
    pub(super) async fn read_pages(
        self: &Arc<Self>,
        query: ReadQuery,
    ) -> Result<(ReadReply, ReadSlot)> {
        let get_floor = || self.lock_state().floors.get(query.bucket);
        if query.batch > get_floor() && !self.wait_until_served(query.batch, query.wait_ms).await {
            return Ok((ReadReply::Pages(Vec::new()), None));
        }
        // A refill may end during the search.
        let refilled_batch = self.find_unrefillable_batch(&query);
        let mut reply = Reply::new(query);
        let mut slot = self.local_read_slots.clone().acquire_owned().await?;
        loop {
            let object;
            (reply, object) =
                self.run_in_pool(&self.read_threads, |store| store.read_local(reply)).await?;
            let Some(object) = object else { break };
            if !Arc::ptr_eq(slot.semaphore(), &self.archive_read_slots) {
                // A read without a slot holds no pages, so it starts again.
                reply = Reply::new(query);
                drop(slot);
                slot = self.archive_read_slots.clone().acquire_owned().await?;
                continue;
            }
            let page_count = reply.pages.len();
            let pages = self.read_object(object).await;
            reply.is_interrupted = pages.is_none();
            for page in pages.into_iter().flatten() {
                if reply.get_next_batch() == Some(page.get_batch()) {
                    reply.push_page(page);
                }
            }
            if reply.pages.len() == page_count {
                break;
            }
        }
        let floor = get_floor();
        if !reply.pages.is_empty() || reply.is_interrupted || query.batch > floor {
            return Ok((ReadReply::Pages(reply.pages), Some(slot.into())));
        }
        // An inbox skips a deleted page for good, so one that may still be refilled is not deleted. Peers
        // must learn of its absence, or refilling members would wait for each other.
        let final_batch = match query.wait_ms {
            REFILL_WAIT_MS => floor,
            _ => {
                let find = move |store: &Self| store.find_final_batch(refilled_batch);
                self.run_in_pool(&self.read_threads, find).await?
            }
        };
        if query.batch > final_batch {
            return Ok((ReadReply::Pages(Vec::new()), None));
        }
        let last_batch = floor.min(final_batch);
        let find = move |store: &Self| store.find_stored_batch(query.bucket, query.batch.next());
        let next_batch = self.run_in_pool(&self.read_threads, find).await?;
        let end_batch = next_batch.and_then(BatchNumber::previous).unwrap_or(last_batch);
        Ok((ReadReply::DeletedThrough(end_batch.clamp(query.batch, last_batch)), None))
    }

    /// Returns false if `batch` is still not served after `wait_ms`, or after [`MAX_WAIT_MS`].
    pub(super) async fn wait_until_served(&self, batch: BatchNumber, wait_ms: u32) -> bool {
        let mut served_batch = self.served_batch.subscribe();
        let arrival = served_batch.wait_for(|&served| served >= batch);
        let wait = Duration::from_millis(wait_ms.min(MAX_WAIT_MS).into());
        tokio::time::timeout(wait, arrival).await.is_ok()
    }

    /// Returns the first batch from `first_batch` on of which some tier has a page of `bucket`.
    pub(super) fn find_stored_batch(
        &self,
        bucket: BucketIndex,
        first_batch: BatchNumber,
    ) -> Result<Option<BatchNumber>> {
        let recent = self.lock_state().find_certified_batch(first_batch);
        let record = self.backlog.list_records(bucket, first_batch, 1)?.pop();
        let retained = self.retained_files.find_batch(first_batch);
        Ok([recent, record.map(|record| record.range.first_batch), retained]
            .into_iter()
            .flatten()
            .min())
    }

    /// Returns the last known certificate that names a directory version below `version`. It proves
    /// that no batch up to its own has a tip for a mailbox that `version` added.
    pub(super) fn find_certificate_before(&self, version: u64) -> Result<Option<BatchCertificate>> {
        let (mut certificates, floors) = {
            let state = self.lock_state();
            (state.list_certificates(), state.floors.clone())
        };
        certificates.extend(self.backlog.find_certificate_before(version)?);
        // A store that did not see the version change still has the pages that such a mailbox holds.
        let directory = self.directory.borrow().clone();
        let added = directory.mailboxes.iter().filter(|mailbox| mailbox.added_version == version);
        if let Some((floor, bucket)) =
            added.map(|item| (floors.get(item.bucket), item.bucket)).min()
            && let Lookup::Found(page) = self.find_page(bucket, floor.next(), 0)?
        {
            certificates.push(page.certificate);
        }
        certificates.retain(|item| item.statement.directory_version < version);
        Ok(certificates.into_iter().max_by_key(|item| item.statement.position.number))
    }

    /// Adds the next pages that are on this disk, and returns the archived object that follows them.
    fn read_local(&self, mut reply: Reply) -> Result<(Reply, Option<Record>)> {
        let served_batch = *self.served_batch.borrow();
        while let Some(batch) = reply.get_next_batch().filter(|&batch| batch <= served_batch) {
            match self.find_page(reply.query.bucket, batch, reply.query.page_index)? {
                Lookup::Found(page) => reply.push_page(*page),
                Lookup::Archived(object) => return Ok((reply, Some(object))),
                Lookup::Unavailable => return Ok((Reply { is_interrupted: true, ..reply }, None)),
                Lookup::Missing => break,
            }
        }
        Ok((reply, None))
    }

    /// Looks in the tiers in the order in which data moves, so a concurrent move hides nothing.
    pub(super) fn find_page(
        &self,
        bucket: BucketIndex,
        batch: BatchNumber,
        page_index: u32,
    ) -> Result<Lookup> {
        let certified_output = self.lock_state().get_certified_output(batch);
        let mut absence = Lookup::Missing;
        if let Some((output, certificate)) = certified_output {
            let read_page = || output.read_page(&certificate, bucket, page_index);
            match self.file_reads.run_operation(read_page) {
                Ok(page) => return Ok(page.map_or(absence, |page| Lookup::Found(page.into()))),
                Err(error) if is_file_absent(&error) => {}
                // A damaged file is reported when it expires.
                Err(_) => absence = Lookup::Unavailable,
            }
        }
        let read_page = |file: &OutputFile, certificate: &BatchCertificate| {
            file.read_page(certificate, bucket, page_index)
        };
        let read_retained = || self.retained_files.read_file(batch, read_page).map(Option::flatten);
        match self.backlog.find_page(bucket, batch, page_index)? {
            Some((record, Some(encoding))) => match decode_page(&record, &encoding) {
                Some(page) => Ok(Lookup::Found(page.into())),
                None if self.report_damage(record.range, "the backlog")
                    && self.is_repair_expected() =>
                {
                    Ok(Lookup::Unavailable)
                }
                None => Ok(absence),
            },
            Some((object, None)) => match read_retained() {
                Ok(Some(page)) if self.verify_signature(&page.certificate) => {
                    Ok(Lookup::Found(page.into()))
                }
                _ => Ok(Lookup::Archived(object)),
            },
            None => match read_retained() {
                Ok(page) => Ok(page.map_or(absence, |page| Lookup::Found(page.into()))),
                Err(error) => {
                    let is_pending = self.report_file_damage(bucket, batch, &error)?
                        && self.is_repair_expected();
                    Ok(if is_pending || is_read_error(&error) {
                        Lookup::Unavailable
                    } else {
                        absence
                    })
                }
            },
        }
    }
}

/// Returns the page of the local `record`, unless its content is damaged.
pub(super) fn decode_page(record: &Record, encoding: &[u8]) -> Option<Page> {
    let page: Page = borsh::from_slice(encoding).ok()?;
    let BucketRange { bucket, first_batch, last_batch } = record.range;
    let is_valid = page.check_content(bucket, last_batch, record.page_index).is_ok();
    (is_valid && first_batch == last_batch).then_some(page)
}
