//! Compares the archive's objects with the backlog's index. A lost backlog leaves objects without an
//! index entry, and a relay that moved without its archive directory has entries without an object.

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::Result;
use futures_util::TryStreamExt;
use object_store::ObjectStoreExt;
use object_store::path::Path as ObjectPath;
use qmix_protocol::BatchNumber;
use qmix_protocol::ids::BucketIndex;
use tokio::time::sleep;

use super::Archive;
use crate::buckets::BucketStore;

/// Returns the last batch in a result of [`Archive::get_path`].
fn parse_last_batch(path: &ObjectPath) -> Option<BatchNumber> {
    path.filename()?.strip_suffix(".pages")?.split('-').nth(1)?.parse().ok().map(BatchNumber)
}

impl BucketStore {
    pub(in crate::buckets) async fn run_archive_scan_loop(self: &Arc<Self>) {
        let Some(archive) = &self.archive else { return };
        loop {
            let floors: Vec<_> = self.lock_state().floors.iter().collect();
            for (bucket, floor) in floors {
                // `run_archive_probe_loop` raises the alarm for an unreachable archive.
                if let Err(error) = self.scan_bucket(archive, bucket, floor).await {
                    tracing::warn!("cannot compare the archive with its index: {error:#}");
                    break;
                }
            }
            sleep(self.limits.archive_scan_interval).await;
        }
    }

    /// Has missing objects above `floor` refilled, and deletes unindexed ones up to it.
    async fn scan_bucket(
        self: &Arc<Self>,
        archive: &Archive,
        bucket: BucketIndex,
        floor: BatchNumber,
    ) -> Result<()> {
        let listing = archive.objects.list(Some(&archive.get_bucket_path(bucket)));
        let mut paths: BTreeSet<_> = listing.map_ok(|object| object.location).try_collect().await?;
        let list_index =
            move |store: &Self| store.backlog.list_oldest_records(bucket, true, usize::MAX);
        for object in self.run_blocking(list_index).await? {
            let path = archive.get_path(&object);
            // The object may be newer than the listing.
            if !paths.remove(&path)
                && object.range.last_batch > floor
                && let Err(object_store::Error::NotFound { .. }) = archive.objects.head(&path).await
            {
                self.report_damage(object.range, "the archive");
            }
        }
        paths.retain(|path| parse_last_batch(path).is_some_and(|batch| batch <= floor));
        for path in paths {
            archive.delete_path(&path).await?;
        }
        Ok(())
    }
}
