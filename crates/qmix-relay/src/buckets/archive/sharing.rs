//! Looks for other members' objects under other prefixes of the S3 bucket, and in the account's other
//! buckets.
//!
//! If this relay's credentials reach them, the members share an account, and one operator could delete
//! all copies of a tip.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::path::Path as ObjectPath;
use object_store::{ObjectStore, ObjectStoreExt};
use rand::seq::SliceRandom;
use tokio::sync::Mutex;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use super::ArchiveConfig;
use super::account::Account;
use super::requests::REQUEST_TIMEOUT;

const SEARCH_INTERVAL: Duration = Duration::from_secs(600);
/// The bucket may also hold any amount of unrelated data.
const MAX_PREFIX_COUNT: usize = 100;
/// Limit on the other buckets of one search, which are chosen at random.
const MAX_BUCKET_COUNT: usize = 32;
const CONCURRENT_BUCKET_COUNT: usize = 8;

pub struct BucketSearch {
    bucket_name: String,
    /// Both are relative to a member's prefix.
    cascade_path: ObjectPath,
    member_path: ObjectPath,
    /// The time of the last search that has ended, and whether it found an object.
    last_search: Mutex<Option<(Instant, bool)>>,
}

impl BucketSearch {
    /// Returns `None` for a directory.
    pub fn new(
        config: &ArchiveConfig,
        cascade_path: &ObjectPath,
        member_path: &ObjectPath,
    ) -> Option<Self> {
        config.get_bucket_name().map(|name| Self {
            bucket_name: name.into(),
            cascade_path: cascade_path.clone(),
            member_path: member_path.clone(),
            last_search: Mutex::default(),
        })
    }

    pub async fn check_exclusive_use(&self) -> Result<()> {
        let mut last_search = self.last_search.lock().await;
        if last_search.is_none_or(|(time, _)| time.elapsed() >= SEARCH_INTERVAL) {
            let result = timeout(REQUEST_TIMEOUT, self.search_account()).await;
            *last_search = Some((Instant::now(), result == Ok(true)));
        }
        ensure!(
            last_search.is_none_or(|(_, is_shared)| !is_shared),
            "the archive location also has another member's objects in its S3 account, so another \
             relay could delete this one's; pages stay on the relay's disk until it has an account \
             of its own"
        );
        Ok(())
    }

    /// Credentials that are limited to the relay's own bucket or prefix fail a part of the search.
    async fn search_account(&self) -> bool {
        let account = Account::from_environment(&self.bucket_name);
        let search =
            async |name| self.find_foreign_object(account.clone(), name).await.unwrap_or(false);
        if search(self.bucket_name.clone()).await {
            return true;
        }
        let mut names = account.list_bucket_names().await.unwrap_or_else(|error| {
            tracing::warn!(
                "cannot check the S3 account's other buckets for members' objects: {error:#}"
            );
            Vec::new()
        });
        names.retain(|name| *name != self.bucket_name);
        names.shuffle(&mut rand::rng());
        names.truncate(MAX_BUCKET_COUNT);
        let searches = stream::iter(names).map(search).buffer_unordered(CONCURRENT_BUCKET_COUNT);
        searches.any(std::future::ready).await
    }

    /// Searches the prefixes of a bucket breadth first.
    async fn find_foreign_object(&self, account: Account, bucket_name: String) -> Result<bool> {
        let objects = spawn_blocking(move || account.open_bucket(&bucket_name)).await??;
        let network_name = self.cascade_path.parts().next();
        let mut prefixes = VecDeque::from([ObjectPath::default()]);
        for _ in 0..MAX_PREFIX_COUNT {
            let Some(prefix) = prefixes.pop_front() else { break };
            for path in objects.list_with_delimiter(Some(&prefix)).await?.common_prefixes {
                if path.parts().next_back() != network_name {
                    prefixes.push_back(path);
                } else if self.has_foreign_object(&*objects, &prefix).await? {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    /// Returns whether this relay can read an object of another member whose location is `prefix`.
    async fn has_foreign_object(
        &self,
        objects: &dyn ObjectStore,
        prefix: &ObjectPath,
    ) -> Result<bool> {
        let cascade_path = ObjectPath::from_iter(prefix.parts().chain(self.cascade_path.parts()));
        for path in objects.list_with_delimiter(Some(&cascade_path)).await?.common_prefixes {
            // Objects with this member's index are from an earlier location of this relay.
            if path.filename() != self.member_path.filename()
                && let Some(object) = objects.list(Some(&path)).try_next().await?
                && objects.head(&object.location).await.is_ok()
            {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
