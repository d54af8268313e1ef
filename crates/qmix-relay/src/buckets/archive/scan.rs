//! Compares the archive's objects with the backlog's index. A lost backlog leaves objects without an
//! index entry, and a relay that moved without its archive directory has entries without an object.
//!
//! A listing finds the objects that are missing or have the wrong size. It also finds those that were
//! written again, whose content is then checked. Other damage takes a download, so each round checks
//! a part of the objects. The round after a start checks all objects of a directory.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Result, anyhow};
use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::path::Path as ObjectPath;
use object_store::{ObjectMeta, ObjectStore};
use qmix_protocol::BatchNumber;
use qmix_protocol::ids::BucketIndex;
use qmix_protocol::mailbox::MAX_REPLY_BYTES;
use tokio::time::sleep;

use super::requests::LISTING_TIMEOUT;
use super::{Archive, DamagedObject, SCAN_TASK};
use crate::buckets::BucketStore;
use crate::buckets::backlog::Record;
use crate::buckets::state::BucketRange;
use crate::buckets::verification::RecordCursor;

const CONCURRENT_CHECK_COUNT: usize = 8;
/// The format version and the number of pages.
const OBJECT_HEADER_BYTES: u64 = 8;
/// Providers charge for downloads, so on average a round takes only this much from S3.
const S3_ROUND_BYTES: i64 = 8 << 20;
const S3_FIRST_ROUND_BYTES: i64 = 256 << 20;
/// They also charge for requests, so a smaller object counts as this size.
const MIN_CHARGED_BYTES: u64 = 64 << 10;

/// Returns the last batch and the page index in a result of [`Archive::get_path`].
fn parse_path(path: &ObjectPath) -> Option<(BatchNumber, u32)> {
    let mut numbers = path.filename()?.strip_suffix(".pages")?.split('-').skip(1);
    Some((BatchNumber(numbers.next()?.parse().ok()?), numbers.next()?.parse().ok()?))
}

struct ScanProgress {
    last_listing: Option<Instant>,
    cursor: RecordCursor,
    /// The bytes that may still be downloaded from S3.
    remaining_bytes: i64,
}

impl BucketStore {
    pub(in crate::buckets) async fn run_archive_scan_loop(self: &Arc<Self>) {
        self.wait_for_state(|state| state.is_measured).await;
        let Some(archive) = &self.archive else { return self.run_orphaned_index_loop().await };
        let (cursor, remaining_bytes) = (RecordCursor::default(), S3_FIRST_ROUND_BYTES);
        let mut progress = ScanProgress { last_listing: None, cursor, remaining_bytes };
        loop {
            let outcome = self.scan_archive(archive, &mut progress).await;
            let mut delay = self.limits.refill_interval;
            if outcome.is_ok() {
                self.lock_state().is_archive_verified = true;
                progress.remaining_bytes = progress.remaining_bytes.min(0) + S3_ROUND_BYTES;
                delay = self.limits.verification_interval.min(self.limits.archive_scan_interval);
            }
            self.record_archive_outcome(SCAN_TASK, outcome);
            sleep(delay).await;
        }
    }

    /// Replaces the objects of an archive that the configuration no longer has. Unacknowledged ones may
    /// be large, so the operator first gets one scan interval to restore the table.
    async fn run_orphaned_index_loop(self: &Arc<Self>) {
        let start_time = Instant::now();
        loop {
            let is_due = start_time.elapsed() >= self.limits.archive_scan_interval;
            let outcome = self.run_blocking(move |store| store.report_orphaned_index(is_due)).await;
            self.record_outcome(SCAN_TASK, outcome);
            sleep(self.limits.refill_interval).await;
        }
    }

    fn report_orphaned_index(&self, is_due: bool) -> Result<()> {
        let mut usage = self.backlog.get_usage()?;
        usage.retain(|_, usage| usage.archived_bytes > 0);
        let byte_count: u64 = usage.values().map(|usage| usage.archived_bytes).sum();
        let has_space =
            self.volume.measure_free_bytes()? >= self.limits.reserved_bytes + byte_count;
        let (error, mut is_reported) = (anyhow!("the configuration has no archive"), true);
        for bucket in usage.into_keys() {
            let floor = self.lock_state().floors.get(bucket);
            let expired_batch = self.backlog.get_expired_batch(bucket)?.min(floor);
            let mut objects = self.backlog.list_oldest_records(bucket, true, usize::MAX)?;
            let expired = objects.extract_if(.., |object| object.range.last_batch <= expired_batch);
            self.backlog.delete_objects(&Vec::from_iter(expired))?;
            for object in objects {
                if object.range.last_batch <= floor || (is_due && has_space) {
                    self.report_object_damage(object, &error)?;
                } else {
                    is_reported = false;
                }
            }
        }
        self.lock_state().is_archive_verified = is_reported;
        Ok(())
    }

    async fn scan_archive(
        self: &Arc<Self>,
        archive: &Archive,
        progress: &mut ScanProgress,
    ) -> Result<()> {
        let interval = self.limits.archive_scan_interval;
        let is_listing_due = progress.last_listing.is_none_or(|time| time.elapsed() >= interval);
        if is_listing_due {
            self.scan_buckets(archive).await?;
            progress.last_listing = Some(Instant::now());
        }
        let count_damage = || self.lock_state().damaged_ranges.len();
        let initial_count = count_damage();
        self.verify_next_objects(archive, progress).await?;
        // The whole archive may be lost.
        if count_damage() > initial_count && !is_listing_due {
            self.lock_state().is_archive_verified = false;
            progress.last_listing = None;
            self.scan_buckets(archive).await?;
            progress.last_listing = Some(Instant::now());
        }
        Ok(())
    }

    async fn scan_buckets(self: &Arc<Self>, archive: &Archive) -> Result<()> {
        let usage = self.run_blocking(|store| store.backlog.get_usage()).await?;
        let mut buckets = BTreeSet::from_iter(usage.into_keys());
        buckets.extend(self.lock_state().floors.iter().map(|(bucket, _)| bucket));
        let scans = stream::iter(buckets).then(|bucket| self.scan_bucket(archive, bucket));
        let outcome = scans.try_collect::<()>().await;
        self.save_checks().await.and(outcome)
    }

    async fn save_checks(self: &Arc<Self>) -> Result<()> {
        self.run_blocking(|store| {
            store.archive.iter().for_each(|archive| archive.changes.save());
            Ok(())
        })
        .await
    }

    /// Checks the changed `objects` of one bucket from the oldest on, and records its progress, so that
    /// an outage, a restart or a damaged object does not repeat the download of a whole bucket.
    async fn verify_changed_objects(
        self: &Arc<Self>,
        archive: &Archive,
        mut objects: Vec<(Record, ObjectMeta)>,
    ) -> Result<()> {
        objects.sort_by_key(|(_, item)| item.last_modified);
        let verify = |(object, item): (Record, ObjectMeta)| async move {
            (object.range.bucket, item, self.verify_object(archive, object).await)
        };
        let mut checks = stream::iter(objects).map(verify).buffered(CONCURRENT_CHECK_COUNT);
        let (mut has_damage, mut save_time) = (false, Instant::now());
        while let Some((bucket, item, is_intact)) = checks.next().await {
            if !has_damage {
                archive.changes.record_check_before(bucket, &item);
            }
            if is_intact? {
                archive.changes.record_upload(item.location, item.e_tag);
            } else {
                has_damage = true;
            }
            if save_time.elapsed() >= self.limits.verification_interval {
                self.save_checks().await?;
                save_time = Instant::now();
            }
        }
        Ok(())
    }

    /// Has missing, truncated and overwritten objects refilled, and deletes unindexed ones up to the floor.
    async fn scan_bucket(self: &Arc<Self>, archive: &Archive, bucket: BucketIndex) -> Result<()> {
        // An object is uploaded before it is indexed, so the later listing has each of these.
        let list_index =
            move |store: &Self| store.backlog.list_oldest_records(bucket, true, usize::MAX);
        let index = self.run_blocking(list_index).await?;
        let prefix = archive.get_bucket_path(bucket);
        let list_objects = |objects: Arc<dyn ObjectStore>| async move {
            let listing = objects.list(Some(&prefix)).map_ok(|item| (item.location.clone(), item));
            Ok(listing.try_collect::<BTreeMap<_, _>>().await?)
        };
        let mut listing = archive.requests.run_request(LISTING_TIMEOUT, list_objects).await?;
        archive.requests.check_presence().await?;
        let (mut missing, mut changed, mut listed) = (Vec::new(), Vec::new(), Vec::new());
        for object in index {
            let Some(item) = listing.remove(&archive.get_path(&object)) else {
                missing.push(object);
                continue;
            };
            if item.size != OBJECT_HEADER_BYTES + object.byte_count
                || archive.changes.is_changed(bucket, &item)
            {
                changed.push((object, item.clone()));
            }
            listed.push(item);
        }
        if !missing.is_empty() {
            archive.check_availability().await?;
        }
        let report_missing = move |store: &Self| {
            let error = anyhow!("the object is not listed");
            missing.iter().try_for_each(|&item| store.report_object_damage(item, &error).map(drop))
        };
        self.run_blocking(report_missing).await?;
        self.verify_changed_objects(archive, changed).await?;
        // A restart forgets the damage that is not repaired yet.
        if self.lock_state().damaged_ranges.iter().all(|range| range.bucket != bucket) {
            archive.changes.record_check(bucket, &listed);
        }
        for path in listing.into_keys() {
            self.delete_unindexed_object(archive, bucket, path).await?;
        }
        Ok(())
    }

    async fn delete_unindexed_object(
        self: &Arc<Self>,
        archive: &Archive,
        bucket: BucketIndex,
        path: ObjectPath,
    ) -> Result<()> {
        let floor = self.lock_state().floors.get(bucket);
        // A slow deletion could take effect after the upload of refilled pages under the same name.
        let refilled_batch = self.lock_state().find_refilled_batch(self.limits.get_fault_timeout());
        let final_batch =
            self.run_blocking(move |store| store.find_final_batch(refilled_batch)).await?;
        let key = parse_path(&path).filter(|&(batch, _)| batch <= floor.min(final_batch));
        let Some((batch, page_index)) = key else { return Ok(()) };
        let find = move |store: &Self| store.backlog.find_page(bucket, batch, page_index);
        // An object whose pages are local may be about to get its index entry.
        let is_unused = (self.run_blocking(find).await?)
            .is_none_or(|(record, _)| record.is_archived && archive.get_path(&record) != path);
        if is_unused { archive.delete_path(path).await } else { Ok(()) }
    }

    async fn verify_next_objects(
        self: &Arc<Self>,
        archive: &Archive,
        progress: &mut ScanProgress,
    ) -> Result<()> {
        let unread_objects = std::mem::take(&mut *archive.unread_objects.lock());
        self.verify_objects(archive, &unread_objects).await?;
        let deadline = self.compute_round_deadline(!self.lock_state().is_archive_verified);
        progress.cursor.start_round(self).await?;
        while Instant::now() < deadline
            && (archive.requests.is_directory() || progress.remaining_bytes > 0)
            && let objects = progress.cursor.list_records(self, true).await?
            && !objects.is_empty()
        {
            self.verify_objects(archive, &objects).await?;
            progress.cursor.advance_past(&objects);
            let get_cost = |object: &Record| {
                object.byte_count.clamp(MIN_CHARGED_BYTES, MAX_REPLY_BYTES as u64) as i64
            };
            progress.remaining_bytes -= objects.iter().map(get_cost).sum::<i64>();
        }
        Ok(())
    }

    /// Ends at the first outage, which would otherwise cost a timeout for each of `objects`.
    async fn verify_objects(self: &Arc<Self>, archive: &Archive, objects: &[Record]) -> Result<()> {
        let checks =
            stream::iter(objects.to_vec()).map(|object| self.verify_object(archive, object));
        checks.buffer_unordered(CONCURRENT_CHECK_COUNT).map_ok(drop).try_collect().await
    }

    /// Returns whether `object` is intact.
    async fn verify_object(self: &Arc<Self>, archive: &Archive, object: Record) -> Result<bool> {
        let Some(error) = self.find_object_damage(archive, object).await? else { return Ok(true) };
        self.run_blocking(move |store| store.report_object_damage(object, &error)).await?;
        Ok(false)
    }

    /// Returns whether the index has an object of exactly `range` that is lost or damaged now.
    pub(in crate::buckets) async fn has_damaged_object(
        self: &Arc<Self>,
        range: BucketRange,
    ) -> Result<bool> {
        let find = move |store: &Self| store.backlog.find_page(range.bucket, range.last_batch, 0);
        let record = self.run_blocking(find).await?.map(|(record, _)| record);
        match (record.filter(|record| record.is_archived && record.range == range), &self.archive) {
            (Some(object), Some(archive)) => {
                Ok(self.find_object_damage(archive, object).await?.is_some())
            }
            (object, _) => Ok(object.is_some()),
        }
    }

    /// Returns `None` if `object` is intact, and fails during an outage.
    async fn find_object_damage(
        self: &Arc<Self>,
        archive: &Archive,
        object: Record,
    ) -> Result<Option<anyhow::Error>> {
        let is_outage =
            |result: &Result<_>| result.as_ref().is_err_and(|error| !error.is::<DamagedObject>());
        let mut pages = archive.download_object(&object).await;
        if is_outage(&pages) {
            // An object that stays unreadable in a working archive counts as damaged.
            archive.probe_location().await?;
            pages = archive.download_object(&object).await;
            archive.probe_location().await?;
        }
        self.run_blocking(move |store| {
            Ok(match pages {
                Ok(pages) if pages.iter().all(|page| store.verify_signature(&page.certificate)) => {
                    None
                }
                Ok(_) => Some(anyhow!("a certificate is invalid")),
                Err(error) => Some(error),
            })
        })
        .await
    }
}
