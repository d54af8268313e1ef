//! The third tier: objects in a second directory or in S3-compatible storage.
//!
//! An object holds the format version and the Borsh-encoded pages of one [`Record`].

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::aws::AmazonS3Builder;
use object_store::local::LocalFileSystem;
use object_store::path::Path as ObjectPath;
use object_store::{ObjectStore, ObjectStoreExt};
use qmix_client::files::create_directory;
use qmix_protocol::BatchNumber;
use qmix_protocol::committee::Signer;
use qmix_protocol::context::encode;
use qmix_protocol::ids::BucketIndex;
use qmix_protocol::mailbox::{MAX_READ_BATCH_COUNT, MAX_REPLY_BYTES, Page, TARGET_REPLY_BYTES};
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use super::BucketStore;
use super::backlog::Record;
use super::read::Lookup;
use super::state::{BucketRange, Floors};

const FORMAT_VERSION: u32 = 1;
const S3_SCHEME: &str = "s3://";
const CONCURRENT_REQUEST_COUNT: usize = 16;
/// Limits on the work for one bucket in one round, so that a flooded bucket delays no other.
const ROUND_RECORD_COUNT: usize = 4096;
const ROUND_OBJECT_COUNT: usize = 256;
pub(super) const DEFAULT_QUOTA_BYTES: u64 = 8 << 20;

/// The `[archive]` table of a relay's configuration.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ArchiveConfig {
    /// A directory, or `s3://BUCKET/PREFIX` with the endpoint and the credentials in the `AWS_*`
    /// environment variables. Several relays may share a location.
    pub location: String,
    /// A bucket whose backlog exceeds this size moves its oldest entries to the archive.
    #[serde(default = "get_default_quota")]
    pub bucket_quota_bytes: u64,
}

fn get_default_quota() -> u64 {
    DEFAULT_QUOTA_BYTES
}

impl ArchiveConfig {
    /// Makes a relative path in `location` relative to `base_directory`.
    pub fn resolve_location(&mut self, base_directory: &Path) {
        if !self.location.contains("://") {
            self.location = base_directory.join(&self.location).to_string_lossy().into_owned();
        }
    }
}

pub(super) struct Archive {
    objects: Box<dyn ObjectStore>,
    prefix: String,
    quota_bytes: u64,
}

impl Archive {
    /// `s3_builder` has the endpoint and the credentials for an S3 location.
    pub fn open(
        config: &ArchiveConfig,
        signer: &Signer,
        s3_builder: impl FnOnce() -> AmazonS3Builder,
    ) -> Result<Self> {
        let location = &config.location;
        let describe = || format!("cannot use the archive location {location:?}");
        let (objects, prefix): (Box<dyn ObjectStore>, _) = match location.strip_prefix(S3_SCHEME) {
            Some(address) => {
                let (name, prefix) = address.split_once('/').unwrap_or((address, ""));
                // Not every S3-compatible server has the request that deletes several objects.
                let builder = s3_builder().with_bucket_name(name).with_disable_bulk_delete(true);
                (Box::new(builder.build().with_context(describe)?), prefix)
            }
            None if location.is_empty() || location.contains("://") => {
                bail!("the archive location {location:?} is neither a path nor an {S3_SCHEME} URL")
            }
            None => {
                create_directory(location.as_ref(), 0o777).with_context(describe)?;
                let directory =
                    LocalFileSystem::new_with_prefix(location).with_context(describe)?;
                (Box::new(directory.with_fsync(true)), "")
            }
        };
        let (network, cascade) = (signer.committee.network, signer.committee.cascade);
        let prefix = format!("{prefix}/{network:.16}/cascade-{cascade}/member-{}", signer.index);
        Ok(Self { objects, prefix, quota_bytes: config.bucket_quota_bytes })
    }

    fn get_path(&self, object: &Record) -> ObjectPath {
        let BucketRange { bucket, first_batch, last_batch } = object.range;
        let name = format!("{first_batch}-{last_batch}-{}.pages", object.page_index);
        format!("{}/bucket-{bucket}/{name}", self.prefix).into()
    }

    pub async fn download_object(&self, object: &Record) -> Result<Vec<Page>> {
        let download = self.objects.get(&self.get_path(object)).await?;
        let size = download.meta.size;
        ensure!(
            size <= MAX_REPLY_BYTES as u64,
            "the object has {size} bytes; the limit is {MAX_REPLY_BYTES}"
        );
        let bytes = download.bytes().await?;
        let (version, pages): (u32, Vec<Page>) = borsh::from_slice(&bytes)?;
        ensure!(version == FORMAT_VERSION, "format version {version} is not {FORMAT_VERSION}");
        let BucketRange { bucket, first_batch, last_batch } = object.range;
        let batches = first_batch.0..=last_batch.0;
        ensure!(pages.len() == batches.clone().count(), "{} pages for {batches:?}", pages.len());
        for (page, batch) in pages.iter().zip(batches) {
            page.check_content(bucket, BatchNumber(batch), object.page_index)?;
        }
        Ok(pages)
    }

    async fn delete_object(&self, object: Record) -> Result<()> {
        self.delete_path(&self.get_path(&object)).await
    }

    async fn delete_path(&self, path: &ObjectPath) -> Result<()> {
        match self.objects.delete(path).await {
            Ok(()) | Err(object_store::Error::NotFound { .. }) => Ok(()),
            Err(error) => Err(error.into()),
        }
    }

    /// Lists this member's objects, and deletes those that end at or below their bucket's floor.
    async fn delete_obsolete_objects(&self, floors: &Floors) -> Result<()> {
        let prefix = ObjectPath::from(self.prefix.as_str());
        let mut objects = self.objects.list(Some(&prefix));
        while let Some(object) = objects.try_next().await? {
            let name = object.location.as_ref().strip_prefix(prefix.as_ref());
            if let Some((bucket, last_batch)) = name.and_then(parse_object_name)
                && last_batch <= floors.get(bucket)
            {
                self.delete_path(&object.location).await?;
            }
        }
        Ok(())
    }
}

/// Returns the bucket and the last batch in the part of [`Archive::get_path`] after the prefix.
fn parse_object_name(name: &str) -> Option<(BucketIndex, BatchNumber)> {
    let (bucket, numbers) =
        name.strip_prefix("/bucket-")?.strip_suffix(".pages")?.split_once('/')?;
    let last_batch = numbers.split('-').nth(1)?;
    Some((BucketIndex(bucket.parse().ok()?), BatchNumber(last_batch.parse().ok()?)))
}

impl BucketStore {
    /// Returns no pages if the object is unreadable, and has it fetched from the peers then.
    pub(super) async fn read_object(&self, object: &Record) -> Vec<Page> {
        let pages = match &self.archive {
            Some(archive) => archive.download_object(object).await,
            None => Err(anyhow::anyhow!("the configuration has no archive")),
        };
        pages.unwrap_or_else(|error| {
            if object.range.last_batch > self.lock_state().floors.get(object.range.bucket) {
                self.report_damage(object.range, &format!("the archive ({error:#})"));
            }
            Vec::new()
        })
    }

    pub(super) async fn run_archive_loop(self: &Arc<Self>) {
        let Some(archive) = &self.archive else { return };
        loop {
            sleep(self.limits.maintenance_interval).await;
            self.record_outcome("archiving", self.update_archive(archive).await);
        }
    }

    /// Deletes the objects whose index was lost with a backlog, once no mailbox needs them.
    pub(super) async fn run_orphan_scan_loop(&self) {
        let Some(archive) = &self.archive else { return };
        loop {
            sleep(self.limits.orphan_scan_interval).await;
            let floors = self.lock_state().floors.clone();
            // This raises no alarm: nothing else needs the permission to list objects.
            if let Err(error) = archive.delete_obsolete_objects(&floors).await {
                tracing::warn!("cannot delete orphaned archive objects: {error:#}");
            }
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
            let uploads = stream::iter(objects).map(|object| self.upload_object(archive, object));
            let uploaded: Vec<_> =
                uploads.buffer_unordered(CONCURRENT_REQUEST_COUNT).try_collect().await?;
            let uploaded: Vec<_> = uploaded.into_iter().flatten().collect();
            self.run_blocking(move |store| {
                store.hooks.check_disk_write()?;
                store.backlog.insert_objects(&uploaded)
            })
            .await?;
        }
        Ok(())
    }

    /// Returns the objects to delete and the objects to create.
    fn plan_archive_round(&self, quota_bytes: u64) -> Result<(Vec<Record>, Vec<Record>)> {
        let floors = self.lock_state().floors.clone();
        let (mut obsolete, mut planned) = (Vec::new(), Vec::new());
        for (bucket, usage) in self.backlog.get_usage()? {
            if usage.archived_bytes > 0 {
                let objects = self.backlog.list_oldest_records(bucket, true, ROUND_OBJECT_COUNT)?;
                let is_obsolete = |object: &Record| object.range.last_batch <= floors.get(bucket);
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
        archive.objects.put(&archive.get_path(&object), bytes.into()).await?;
        Ok(Some(object))
    }
}
