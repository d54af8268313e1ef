//! The third tier: objects in a second directory or in S3-compatible storage.
//!
//! An object holds the format version and the Borsh-encoded pages of one [`Record`].

mod account;
mod changes;
mod directory;
mod health;
mod location;
mod requests;
mod scan;
mod sharing;

use std::path::Path;
use std::sync::Arc;
use std::{fs, io};

use anyhow::{Result, anyhow, bail, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::Error::NotFound;
use object_store::path::Path as ObjectPath;
use object_store::{ObjectStore, ObjectStoreExt};
use parking_lot::Mutex;
use qmix_client::files::replace_secret_file;
use qmix_protocol::committee::Committee;
use qmix_protocol::context::encode;
use qmix_protocol::ids::BucketIndex;
use qmix_protocol::mailbox::{MAX_READ_BATCH_COUNT, MAX_REPLY_BYTES, Page, TARGET_REPLY_BYTES};
use qmix_protocol::{BatchNumber, MemberIndex};
use tokio::time::sleep;

pub use location::{ArchiveConfig, DEFAULT_QUOTA_BYTES};

use super::BucketStore;
use super::backlog::{BucketUsage, Record};
use super::read::Lookup;
use super::state::BucketRange;
use changes::ChangeTracker;
use requests::{REQUEST_TIMEOUT, Requests};
use sharing::BucketSearch;

const FORMAT_VERSION: u32 = 1;
/// In the store's directory. It has the member index of the objects' paths, twice.
const INDEX_FILE_NAME: &str = "archive-member";
/// The task name under which failed reads raise an alarm. The next successful probe clears it.
const READ_TASK: &str = "reading the archive";
const PROBE_TASK: &str = "probing the archive";
/// A shared or versioned location still serves its objects, so these two are no outage.
const SHARING_TASK: &str = "checking who uses the archive";
const ERASURE_TASK: &str = "checking that the archive erases objects";
const WAITING_TASK: &str = "waiting for the archive";
const PRESENCE_TASK: &str = "finding the archive";
const SCAN_TASK: &str = "checking the archive";
/// While one of these has an alarm, the store cannot tell whether its objects exist.
pub(super) const OUTAGE_TASKS: [&str; 4] = [READ_TASK, PROBE_TASK, PRESENCE_TASK, SCAN_TASK];
const CONCURRENT_REQUEST_COUNT: usize = 16;
/// Limits on the work for one bucket in one round, so that a flooded bucket delays no other.
const ROUND_RECORD_COUNT: usize = 4096;
const ROUND_OBJECT_COUNT: usize = 256;
/// Anyone can cancel a read, so this bounds the downloads that readers add to a round of checks.
const MAX_UNREAD_OBJECT_COUNT: usize = 8;

/// An object that a working archive lacks, or that has other content than was uploaded.
#[derive(Debug, thiserror::Error)]
#[error("{0:#}")]
struct DamagedObject(anyhow::Error);

pub(super) struct Archive {
    requests: Requests,
    /// The parent of `member_path`.
    cascade_path: ObjectPath,
    member_path: ObjectPath,
    quota_bytes: u64,
    /// `None` for a directory.
    bucket_search: Option<BucketSearch>,
    changes: ChangeTracker,
    /// Objects that a reader did not get. The next round of checks starts with them.
    unread_objects: Mutex<Vec<Record>>,
}

impl Archive {
    /// The objects keep the index that the store had first, which is `member` unless one is recorded.
    /// A custodian may give the relay another.
    pub fn open(
        config: &ArchiveConfig,
        data_directory: &Path,
        store_path: &Path,
        committee: &Committee,
        member: MemberIndex,
    ) -> Result<Self> {
        let index_path = store_path.join(INDEX_FILE_NAME);
        let member = match fs::read(&index_path).as_deref() {
            Ok(&[index, copy]) if index == copy => MemberIndex(index),
            result => {
                if !result.is_err_and(|error| error.kind() != io::ErrorKind::NotFound) {
                    replace_secret_file(&index_path, &[member.0; 2]).ok();
                }
                member
            }
        };
        let cascade_path =
            ObjectPath::from(format!("{:.16}/cascade-{}", committee.network, committee.cascade));
        let member_path = cascade_path.clone().join(format!("member-{member}"));
        let requests = Requests::new(config, member_path.as_ref(), data_directory, store_path)?;
        let bucket_search = BucketSearch::new(config, &cascade_path, &member_path);
        let quota_bytes = config.bucket_quota_bytes;
        let (changes, unread_objects) =
            (ChangeTracker::load(store_path, &config.location), Mutex::default());
        Ok(Self {
            requests,
            cascade_path,
            member_path,
            quota_bytes,
            bucket_search,
            changes,
            unread_objects,
        })
    }

    /// Only the environment can configure an S3 location, and the tests share theirs.
    #[cfg(test)]
    pub fn use_s3_client(&mut self, client: impl ObjectStore) {
        self.requests.use_s3_client(client);
    }

    fn get_bucket_path(&self, bucket: BucketIndex) -> ObjectPath {
        self.member_path.clone().join(format!("bucket-{bucket}"))
    }

    /// Fails if another member of the group has objects in this location, since it could delete
    /// this member's too.
    async fn check_exclusive_use(&self) -> Result<()> {
        let (cascade_path, member_path) = (self.cascade_path.clone(), self.member_path.clone());
        let check = |objects: Arc<dyn ObjectStore>| async move {
            let listing = objects.list_with_delimiter(Some(&cascade_path)).await?;
            for path in listing.common_prefixes.iter().filter(|&path| *path != member_path) {
                // A local directory stays listed when it is empty.
                ensure!(
                    objects.list(Some(path)).try_next().await?.is_none(),
                    "the archive location also has {path}, so another relay could delete this one's \
                     objects; pages stay on the relay's disk until it has a location of its own"
                );
            }
            Ok(())
        };
        self.requests.run_request(REQUEST_TIMEOUT, check).await?;
        match &self.bucket_search {
            Some(search) => search.check_exclusive_use().await,
            None => Ok(()),
        }
    }

    fn get_path(&self, object: &Record) -> ObjectPath {
        let BucketRange { bucket, first_batch, last_batch } = object.range;
        let name = format!("{first_batch}-{last_batch}-{}.pages", object.page_index);
        self.get_bucket_path(bucket).join(name)
    }

    /// Any error other than [`DamagedObject`] is an outage.
    pub async fn download_object(&self, object: &Record) -> Result<Vec<Page>> {
        // A wrong answer may be from one faulty server of an S3 provider, or from the end of an outage.
        let mut is_last_attempt = self.requests.is_directory();
        loop {
            let result = self.download_once(object).await;
            if !result.as_ref().is_err_and(anyhow::Error::is::<DamagedObject>) {
                return result;
            }
            self.check_availability().await?;
            if std::mem::replace(&mut is_last_attempt, true) {
                return result;
            }
        }
    }

    async fn download_once(&self, object: &Record) -> Result<Vec<Page>> {
        let path = self.get_path(object);
        let download = |objects: Arc<dyn ObjectStore>| async move {
            let download = objects.get(&path).await?;
            let size = download.meta.size;
            if size > MAX_REPLY_BYTES as u64 {
                let error = anyhow!("the object has {size} bytes; the limit is {MAX_REPLY_BYTES}");
                bail!(DamagedObject(error));
            }
            Ok(download.bytes().await?)
        };
        match self.requests.run_request(REQUEST_TIMEOUT, download).await {
            Ok(bytes) => Ok(decode_object(object, &bytes).map_err(DamagedObject)?),
            Err(error) if matches!(error.downcast_ref(), Some(NotFound { .. })) => {
                bail!(DamagedObject(error))
            }
            Err(error) => Err(error),
        }
    }

    /// Like [`Self::download_object`], for a reader, which may give up before the timeout.
    async fn download_for_reader(&self, object: Record) -> Result<Vec<Page>> {
        {
            let mut objects = self.unread_objects.lock();
            if objects.len() < MAX_UNREAD_OBJECT_COUNT && !objects.contains(&object) {
                objects.push(object);
            }
        }
        let pages = self.download_object(&object).await?;
        self.unread_objects.lock().retain(|&item| item != object);
        Ok(pages)
    }

    async fn delete_object(&self, object: Record) -> Result<()> {
        self.delete_path(self.get_path(&object)).await
    }

    async fn delete_path(&self, path: ObjectPath) -> Result<()> {
        self.changes.forget_upload(&path);
        let delete = |objects: Arc<dyn ObjectStore>| async move {
            match objects.delete(&path).await {
                Ok(()) | Err(NotFound { .. }) => Ok(()),
                Err(error) => Err(error.into()),
            }
        };
        self.requests.run_request(REQUEST_TIMEOUT, delete).await
    }
}

fn decode_object(object: &Record, bytes: &[u8]) -> Result<Vec<Page>> {
    let (version, pages): (u32, Vec<Page>) = borsh::from_slice(bytes)?;
    ensure!(version == FORMAT_VERSION, "format version {version} is not {FORMAT_VERSION}");
    let BucketRange { bucket, first_batch, last_batch } = object.range;
    let batches = first_batch.0..=last_batch.0;
    ensure!(pages.len() == batches.clone().count(), "{} pages for {batches:?}", pages.len());
    for (page, batch) in pages.iter().zip(batches) {
        page.check_content(bucket, BatchNumber(batch), object.page_index)?;
    }
    Ok(pages)
}

impl BucketStore {
    /// Returns no pages if the object is gone for good, and `None` if it cannot be read now. A damaged
    /// one is fetched from the peers. An outage only raises an alarm: a refill would copy the archive to
    /// this disk.
    pub(super) async fn read_object(self: &Arc<Self>, object: Record) -> Option<Vec<Page>> {
        let pages = match &self.archive {
            Some(archive) => archive.download_for_reader(object).await,
            None => Err(DamagedObject(anyhow!("the configuration has no archive")).into()),
        };
        match pages {
            Ok(pages) => Some(pages),
            Err(error) if error.is::<DamagedObject>() => {
                let report = move |store: &Self| store.report_object_damage(object, &error);
                let is_pending = self.run_blocking(report).await.ok()?;
                (!is_pending || !self.is_repair_expected()).then(Vec::new)
            }
            Err(error) => {
                self.record_archive_outcome(READ_TASK, Err(error));
                None
            }
        }
    }

    /// Returns false if the store has the pages of `object` nowhere and will not fetch them again.
    fn report_object_damage(&self, object: Record, error: &anyhow::Error) -> Result<bool> {
        let BucketRange { bucket, last_batch, .. } = object.range;
        let floor = self.lock_state().floors.get(bucket);
        // An expired object is deleted before its index entry, and the entry before its release.
        if last_batch <= self.backlog.get_expired_batch(bucket)?.min(floor) {
            return Ok(false);
        }
        let record = self.backlog.find_page(bucket, last_batch, object.page_index)?;
        Ok(record.is_some_and(|(record, _)| {
            record != object
                || self.report_damage(object.range, &format!("the archive ({error:#})"))
        }))
    }

    pub(super) async fn run_archive_loop(self: &Arc<Self>) {
        let Some(archive) = &self.archive else { return };
        loop {
            sleep(self.limits.maintenance_interval).await;
            self.record_archive_outcome(PRESENCE_TASK, archive.requests.check_presence().await);
            self.record_archive_outcome("archiving", self.update_archive(archive).await);
        }
    }

    async fn update_archive(self: &Arc<Self>, archive: &Archive) -> Result<()> {
        let quota_bytes = archive.quota_bytes;
        let (obsolete, planned) =
            self.run_blocking(move |store| store.plan_archive_round(quota_bytes)).await?;
        for objects in obsolete.chunks(ROUND_OBJECT_COUNT).map(<[Record]>::to_vec) {
            let deletions =
                stream::iter(objects.clone()).map(|object| archive.delete_object(object));
            deletions.buffer_unordered(CONCURRENT_REQUEST_COUNT).try_collect::<()>().await?;
            self.run_blocking(move |store| store.backlog.delete_objects(&objects)).await?;
        }
        for objects in planned.chunks(ROUND_OBJECT_COUNT).map(<[Record]>::to_vec) {
            archive.check_exclusive_use().await?;
            if !archive.requests.is_directory() {
                archive.probe_location().await?.check_erasure()?;
            }
            let uploads = stream::iter(objects).map(|object| self.upload_object(archive, object));
            let uploaded: Vec<_> =
                uploads.buffer_unordered(CONCURRENT_REQUEST_COUNT).try_collect().await?;
            let uploaded: Vec<_> = uploaded.into_iter().flatten().collect();
            // Another member may have started at the same time. The next step deletes the pages.
            archive.check_exclusive_use().await?;
            archive.check_availability().await?;
            self.run_blocking(move |store| {
                store.volume.check_writable()?;
                store.backlog.insert_objects(&uploaded)
            })
            .await?;
        }
        Ok(())
    }

    /// Returns whether a refill of `bucket` has to wait for the archive, so that it does not fill the disk.
    pub(super) fn must_archive_first(&self, bucket: BucketIndex) -> Result<bool> {
        let Some(archive) = &self.archive else { return Ok(false) };
        let is_over_quota = |usage: &BucketUsage| usage.local_bytes > archive.quota_bytes;
        Ok(self.volume.measure_free_bytes()? < self.limits.reserved_bytes
            && self.backlog.get_usage()?.get(&bucket).is_some_and(is_over_quota))
    }

    /// Returns the objects to delete and the objects to create.
    fn plan_archive_round(&self, quota_bytes: u64) -> Result<(Vec<Record>, Vec<Record>)> {
        let floors = self.lock_state().floors.clone();
        let (mut obsolete, mut planned) = (Vec::new(), Vec::new());
        for (bucket, usage) in self.backlog.get_usage()? {
            if usage.archived_bytes > 0 {
                let objects = self.backlog.list_oldest_records(bucket, true, ROUND_OBJECT_COUNT)?;
                let expired_batch = self.backlog.get_expired_batch(bucket)?.min(floors.get(bucket));
                let is_obsolete = |object: &Record| object.range.last_batch <= expired_batch;
                obsolete.extend(objects.into_iter().filter(is_obsolete));
            }
            if usage.local_bytes > quota_bytes {
                // Going down to half of the quota makes the objects large and the rounds rare.
                planned.extend(self.plan_objects(bucket, usage.local_bytes - quota_bytes / 2)?);
            }
        }
        Ok((obsolete, planned))
    }

    /// Groups the oldest `byte_count` bytes of `bucket` into objects that each fit in one reply.
    fn plan_objects(&self, bucket: BucketIndex, mut byte_count: u64) -> Result<Vec<Record>> {
        let mut objects: Vec<Record> = Vec::new();
        for page in self.backlog.list_oldest_records(bucket, false, ROUND_RECORD_COUNT)? {
            if byte_count == 0 || objects.len() == ROUND_OBJECT_COUNT {
                break;
            }
            byte_count = byte_count.saturating_sub(page.byte_count);
            let batch = page.range.first_batch;
            match objects.last_mut() {
                Some(object)
                    if (object.page_count, page.page_count) == (1, 1)
                        && object.range.last_batch.next() == batch
                        && batch.0 - object.range.first_batch.0 < MAX_READ_BATCH_COUNT.into()
                        && object.byte_count < TARGET_REPLY_BYTES as u64 =>
                {
                    object.range.last_batch = batch;
                    object.byte_count += page.byte_count;
                }
                _ => objects.push(Record { is_archived: true, ..page }),
            }
        }
        Ok(objects)
    }

    /// Returns `None` if one of the object's pages has been deleted or is damaged.
    async fn upload_object(
        self: &Arc<Self>,
        archive: &Archive,
        object: Record,
    ) -> Result<Option<Record>> {
        let encode_object = move |store: &Self| {
            let mut pages = Vec::new();
            for batch in object.range.first_batch.0..=object.range.last_batch.0 {
                match store.find_page(object.range.bucket, BatchNumber(batch), object.page_index)? {
                    Lookup::Found(page) => pages.push(*page),
                    _ => return Ok(None),
                }
            }
            Ok(Some(encode(&(FORMAT_VERSION, pages))))
        };
        let Some(bytes) = self.run_blocking(encode_object).await? else { return Ok(None) };
        let path = archive.get_path(&object);
        let upload = |objects: Arc<dyn ObjectStore>| async move {
            Ok(objects.put(&path, bytes.into()).await?)
        };
        let result = archive.requests.run_request(REQUEST_TIMEOUT, upload).await?;
        archive.changes.record_upload(archive.get_path(&object), result.e_tag);
        Ok(Some(object))
    }
}
