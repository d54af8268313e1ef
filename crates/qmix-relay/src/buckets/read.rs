//! Answers reads from whichever tier has the pages.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use qmix_protocol::BatchNumber;
use qmix_protocol::ids::BucketIndex;
use qmix_protocol::mailbox::{
    MAX_READ_BATCH_COUNT, MAX_WAIT_MS, Page, ReadQuery, ReadReply, TARGET_REPLY_BYTES,
};

use super::BucketStore;
use super::backlog::Record;

pub(super) enum Lookup {
    Found(Box<Page>),
    Archived(Record),
    Missing,
}

impl BucketStore {
    /// Returns only pages that match their certificate. It never claims that a batch is empty or
    /// absent without a proof, so a store that is still refilling cannot give a wrong answer.
    pub(super) async fn read_pages(self: &Arc<Self>, query: ReadQuery) -> Result<ReadReply> {
        let get_floor = || self.lock_state().floors.get(query.bucket);
        if query.batch > get_floor() {
            let mut served_batch = self.served_batch.subscribe();
            let arrival = served_batch.wait_for(|&served| served >= query.batch);
            let wait = Duration::from_millis(query.wait_ms.min(MAX_WAIT_MS).into());
            if tokio::time::timeout(wait, arrival).await.is_err() {
                return Ok(ReadReply::Pages(Vec::new()));
            }
        }
        let (mut pages, object) = self.run_blocking(move |store| store.read_local(query)).await?;
        if let Some(object) = object.filter(|_| pages.is_empty()) {
            pages = self.read_object(&object).await;
            pages.retain(|page| page.get_batch() >= query.batch);
            pages.truncate(query.batch_count as usize);
        }
        let floor = get_floor();
        let is_deleted = pages.is_empty() && query.batch <= floor;
        Ok(if is_deleted { ReadReply::DeletedThrough(floor) } else { ReadReply::Pages(pages) })
    }

    /// Returns the consecutive pages on this disk, and the archived object that follows them.
    fn read_local(&self, query: ReadQuery) -> Result<(Vec<Page>, Option<Record>)> {
        let (mut pages, mut byte_count) = (Vec::new(), 0);
        let batches = query.batch.0..=self.served_batch.borrow().0;
        for batch in batches.take(query.batch_count.min(MAX_READ_BATCH_COUNT) as usize) {
            match self.find_page(query.bucket, BatchNumber(batch), query.page_index)? {
                Lookup::Found(page) => {
                    byte_count += page.entries.len();
                    pages.push(*page);
                }
                Lookup::Archived(object) => return Ok((pages, Some(object))),
                Lookup::Missing => break,
            }
            if byte_count >= TARGET_REPLY_BYTES {
                break;
            }
        }
        Ok((pages, None))
    }

    /// Looks in the tiers in the order in which data moves, so a concurrent move hides nothing.
    pub(super) fn find_page(
        &self,
        bucket: BucketIndex,
        batch: BatchNumber,
        page_index: u32,
    ) -> Result<Lookup> {
        let certified_output = self.lock_state().get_certified_output(batch);
        // A damaged file is reported when it expires.
        if let Some((output, certificate)) = certified_output
            && let Ok(page) = output.read_page(&certificate, bucket, page_index)
        {
            return Ok(page.map_or(Lookup::Missing, |page| Lookup::Found(page.into())));
        }
        let (record, encoding) = match self.backlog.find_page(bucket, batch, page_index)? {
            None => return Ok(Lookup::Missing),
            Some((object, None)) => return Ok(Lookup::Archived(object)),
            Some((record, Some(encoding))) => (record, encoding),
        };
        match borsh::from_slice::<Page>(&encoding) {
            Ok(page) if page.check_content(bucket, batch, page_index).is_ok() => {
                Ok(Lookup::Found(page.into()))
            }
            _ => {
                self.report_damage(record.range, "the backlog");
                Ok(Lookup::Missing)
            }
        }
    }
}
