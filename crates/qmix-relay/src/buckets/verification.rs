//! Reads stored pages in the background, to find damage before a newsroom needs them.
//!
//! The round after a start checks everything, and the member's recovery waits for it. Each later one
//! has a time limit, and continues where the last one ended.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow};
use qmix_crypto::hash_value;
use qmix_protocol::BatchNumber;
use qmix_protocol::certificate::BatchCertificate;
use qmix_protocol::ids::BucketIndex;
use qmix_protocol::replies::REPLY_BUCKET;
use rand::seq::IndexedRandom;
use tokio::time::sleep;

use super::BucketStore;
use super::backlog::Record;
use super::outputs::{OutputFile, is_file_absent};
use super::read::decode_page;

pub(super) const VERIFICATION_TASK: &str = "checking stored pages";
/// Longer than the check of any store.
const FIRST_ROUND_DURATION: Duration = Duration::from_hours(365 * 24);
const STEP_RECORD_COUNT: usize = 16;
/// Two months of a quiet cascade's batches, in under 20 MB.
const MAX_CACHED_CERTIFICATE_COUNT: usize = 1_000_000;

/// The position of the check in one tier of the backlog.
#[derive(Default)]
pub(super) struct RecordCursor {
    /// The buckets that the current round has not finished. The last one is next.
    buckets: Vec<BucketIndex>,
    /// The last record that was checked, or `None` if the next round starts at a random bucket.
    previous: Option<Record>,
}

impl RecordCursor {
    pub async fn start_round(&mut self, store: &Arc<BucketStore>) -> Result<()> {
        let usage = store.run_blocking(|store| store.backlog.get_usage()).await?;
        self.buckets = usage.into_keys().rev().collect();
        let random_bucket = self.buckets.choose(&mut rand::rng()).copied();
        let first_bucket = self.previous.map(|record| record.range.bucket).or(random_bucket);
        let later_count = self.buckets.partition_point(|&bucket| Some(bucket) >= first_bucket);
        self.buckets.rotate_left(later_count);
        Ok(())
    }

    /// Returns the next records of a tier, or none at the end of the round.
    pub async fn list_records(
        &mut self,
        store: &Arc<BucketStore>,
        is_archived: bool,
    ) -> Result<Vec<Record>> {
        while let Some(&bucket) = self.buckets.last() {
            let previous = self.previous.filter(|record| record.range.bucket == bucket);
            let list = move |store: &BucketStore| {
                store.backlog.list_records_after(bucket, is_archived, previous, STEP_RECORD_COUNT)
            };
            let records = store.run_blocking(list).await?;
            // A damaged index may return the same records for ever.
            if records.last().is_some_and(|&last| Some(last) != previous) {
                return Ok(records);
            }
            self.buckets.pop();
        }
        self.previous = None;
        Ok(Vec::new())
    }

    pub fn advance_past(&mut self, records: &[Record]) {
        self.previous = records.last().copied();
    }
}

impl BucketStore {
    /// Every bucket's pages repeat the same certificates, so this caches more than the committee does.
    /// The key is short, but nobody else knows its salt.
    pub(super) fn verify_signature(&self, certificate: &BatchCertificate) -> bool {
        let digest = hash_value("qmix/stored-certificate", &(self.cache_salt, certificate));
        let key = u64::from_le_bytes(digest.0.as_chunks().0[0]);
        if self.verified_certificates.lock().contains(&key) {
            return true;
        }
        let is_valid = self.group.committee.verify_certificate(certificate).is_some();
        if is_valid {
            let mut keys = self.verified_certificates.lock();
            if keys.len() >= MAX_CACHED_CERTIFICATE_COUNT {
                keys.clear();
            }
            keys.insert(key);
        }
        is_valid
    }

    pub(super) fn compute_round_deadline(&self, is_first: bool) -> Instant {
        Instant::now()
            + if is_first { FIRST_ROUND_DURATION } else { self.limits.verification_duration }
    }

    pub(super) async fn run_verification_loop(self: &Arc<Self>) {
        // The floors list the buckets after the first round of maintenance.
        self.wait_for_state(|state| state.is_measured).await;
        let (mut record_cursor, mut file_cursor) = (RecordCursor::default(), None);
        loop {
            let is_first = !self.lock_state().is_disk_verified;
            let deadline = self.compute_round_deadline(is_first);
            let (records, files, replies) = tokio::join!(
                self.verify_backlog(&mut record_cursor, deadline),
                self.verify_files(&mut file_cursor, deadline, is_first),
                self.repair_reply_files(deadline),
            );
            let outcome = records.and(files).and(replies);
            let is_verified = outcome.is_ok();
            self.lock_state().is_disk_verified |= is_verified;
            self.finish_round(VERIFICATION_TASK, outcome).await;
            if is_verified {
                sleep(self.limits.verification_interval).await;
            }
        }
    }

    async fn verify_backlog(
        self: &Arc<Self>,
        cursor: &mut RecordCursor,
        deadline: Instant,
    ) -> Result<()> {
        cursor.start_round(self).await?;
        while Instant::now() < deadline
            && let records = cursor.list_records(self, false).await?
            && !records.is_empty()
        {
            let copy = records.clone();
            self.run_blocking(move |store| {
                copy.iter().try_for_each(|item| store.verify_record(item))
            })
            .await?;
            cursor.advance_past(&records);
        }
        Ok(())
    }

    fn verify_record(&self, record: &Record) -> Result<()> {
        let (bucket, batch) = (record.range.bucket, record.range.last_batch);
        if let Some((record, Some(encoding))) =
            self.backlog.find_page(bucket, batch, record.page_index)?
            && !decode_page(&record, &encoding)
                .is_some_and(|page| self.verify_signature(&page.certificate))
        {
            self.report_damage(record.range, "the backlog");
        }
        Ok(())
    }

    /// Checks the retained files below `cursor`. The newest come first, since they stay longest.
    /// Output files are checked when they expire, and so here only `with_outputs`.
    async fn verify_files(
        self: &Arc<Self>,
        cursor: &mut Option<BatchNumber>,
        deadline: Instant,
        with_outputs: bool,
    ) -> Result<()> {
        let batches = Vec::from_iter(self.lock_state().recent.keys().copied());
        for batch in batches.into_iter().filter(|_| with_outputs) {
            self.run_blocking(move |store| store.verify_output_file(batch)).await?;
        }
        while Instant::now() < deadline {
            let end = cursor.take().unwrap_or(BatchNumber(u64::MAX));
            let Some(batch) = self.retained_files.find_previous_batch(end) else { break };
            self.run_blocking(move |store| store.verify_retained_file(batch)).await?;
            *cursor = Some(batch);
        }
        Ok(())
    }

    fn verify_output_file(&self, batch: BatchNumber) -> Result<()> {
        let certified_output = self.lock_state().get_certified_output(batch);
        let _guard = self.file_reads.start_operation();
        certified_output
            .map_or(Ok(()), |(file, certificate)| self.verify_pages(&file, &certificate))
    }

    fn verify_retained_file(&self, batch: BatchNumber) -> Result<()> {
        let verify_file = |file: &OutputFile, certificate: &BatchCertificate| {
            let is_certified = self.verify_signature(certificate);
            let outcome = is_certified.then(|| self.verify_pages(file, certificate));
            outcome.ok_or_else(|| anyhow!("the certificate is invalid"))
        };
        match self.retained_files.read_file(batch, verify_file) {
            Ok(outcome) => outcome.unwrap_or(Ok(())),
            Err(error) => (self.list_stored_buckets(batch).into_iter())
                .try_for_each(|bucket| self.report_file_damage(bucket, batch, &error).map(drop)),
        }
    }

    fn verify_pages(&self, file: &OutputFile, certificate: &BatchCertificate) -> Result<()> {
        for bucket in self.list_stored_buckets(file.batch) {
            let read_page = |page_index| file.read_page(certificate, bucket, page_index).map(drop);
            match (0..file.count_pages(bucket)).try_for_each(read_page) {
                // The file has moved or expired in the meantime.
                Err(error) if is_file_absent(&error) => break,
                Err(error) => drop(self.report_file_damage(bucket, file.batch, &error)?),
                Ok(()) => {}
            }
        }
        Ok(())
    }

    /// Returns the buckets whose pages of `batch` someone may still need.
    fn list_stored_buckets(&self, batch: BatchNumber) -> Vec<BucketIndex> {
        let state = self.lock_state();
        let floors = state.floors.iter();
        let needed = floors.filter(|&(bucket, floor)| bucket != REPLY_BUCKET || floor < batch);
        needed.map(|(bucket, _)| bucket).collect()
    }
}
