//! A store finds damage without a reader, and reports that it is complete only when it is.

use std::fs;
use std::path::{Path, PathBuf};

use qmix_protocol::context::encode;
use qmix_protocol::ids::BucketIndex;
use qmix_protocol::mailbox::{ReadQuery, ReadReply};
use qmix_protocol::{BatchNumber, MemberIndex};
use rusqlite::Connection;
use tokio::time::sleep;

use super::harness::{
    ALL_MEMBERS, Behavior, Group, TIMEOUT, UNREACHED_OUTPUT_AGE, flip_last_bytes, list_files,
};
use super::refill::stop_other_stores;
use crate::buckets::{ArchiveConfig, BucketStore, LIMITS};

impl Group {
    /// Returns a group with one mailbox, whose stores archive every page.
    pub fn prepare_with_archive() -> Self {
        let mut group = Self::prepare(1);
        let location = group.root.path().join("archive").display().to_string();
        group.archive = Some(ArchiveConfig { location, bucket_quota_bytes: 1 });
        group
    }

    /// Starts all stores, and waits until they have moved two batches out of their output files.
    pub async fn start_with_two_batches(mut self) -> Self {
        ALL_MEMBERS.for_each(|member| self.start_store(member));
        self.add_batch(&[(0, 3)]);
        self.add_batch(&[(0, 3)]);
        self.wait_until_settled(ALL_MEMBERS).await;
        let is_archived = |store: &BucketStore| {
            store.archive.is_none()
                || store.backlog.get_usage().unwrap().values().all(|usage| usage.local_bytes == 0)
        };
        self.wait_for_stores("the pages are archived", ALL_MEMBERS, is_archived).await;
        self
    }

    pub fn list_objects(&self, member: usize) -> Vec<PathBuf> {
        let mut paths = list_files(&self.root.path().join("archive"));
        paths.retain(|path| path.to_str().unwrap().contains(&format!("/member-{member}/")));
        assert!(!paths.is_empty());
        paths
    }

    /// Waits until `member` reports that it has everything up to `batch`.
    pub async fn wait_until_complete(&self, member: usize, batch: u64) {
        let is_complete = |store: &BucketStore| {
            let status = store.get_status();
            status.missing_data.is_none() && status.complete_batch.0 >= batch
        };
        self.wait_for_stores("the store is complete", [member], is_complete).await;
    }

    /// Requires that `member` does not report `batch` as complete during 10 refill intervals.
    pub async fn expect_incomplete(&self, member: usize, batch: u64) {
        for _ in 0..40 {
            let status = self.get_store(member).get_status();
            assert!(status.complete_batch.0 < batch, "{status:?}");
            sleep(self.limits.refill_interval / 4).await;
        }
        assert!(self.get_store(member).get_status().missing_data.is_some());
    }

    pub async fn read_first_page(&self, member: usize, batch: u64) -> ReadReply {
        let (bucket, batch) = (BucketIndex(0), BatchNumber(batch));
        let query = ReadQuery { bucket, batch, page_index: 0, batch_count: 1, wait_ms: 0 };
        self.get_store(member).read_pages(query).await.unwrap().0
    }

    /// Requires `member` to answer the first read of `batch` with a valid page.
    pub async fn expect_page(&self, member: usize, batch: u64) {
        let reply = self.read_first_page(member, batch).await;
        let ReadReply::Pages(mut pages) = reply else { panic!("batch {batch}: {reply:?}") };
        let page = pages.pop().unwrap_or_else(|| panic!("member {member} lacks batch {batch}"));
        let committee = &self.configs[0].signer.committee;
        page.verify(committee, BucketIndex(0), BatchNumber(batch), 0).unwrap();
    }
}

/// Applies `damage` to the stopped member 0, which must repair it before it reports completeness.
pub async fn check_repair(group: &mut Group, damage: impl FnOnce(&Group)) {
    group.stop_store(0).await;
    damage(group);
    ALL_MEMBERS.skip(1).for_each(|member| group.set_behavior(member, Behavior::Stale));
    group.start_store(0);
    group.expect_incomplete(0, 2).await;
    ALL_MEMBERS.for_each(|member| group.set_behavior(member, Behavior::Honest));
    group.wait_until_complete(0, 2).await;
    stop_other_stores(group).await;
    for batch in 1..=2 {
        group.expect_page(0, batch).await;
    }
}

async fn check_archive_repair(damage: impl Fn(&Path)) {
    let mut group = Group::prepare_with_archive().start_with_two_batches().await;
    check_repair(&mut group, |group| group.list_objects(0).iter().for_each(|path| damage(path)))
        .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn lost_objects_keep_the_store_incomplete_until_they_are_refilled() {
    check_archive_repair(|path| fs::remove_file(path).unwrap()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn truncated_objects_are_found_without_a_reader() {
    check_archive_repair(|path| fs::write(path, &fs::read(path).unwrap()[..1000]).unwrap()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn altered_objects_are_found_without_a_reader() {
    check_archive_repair(|path| flip_last_bytes(path, 1)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn altered_signature_in_the_backlog_is_found_without_a_reader() {
    let mut group = Group::prepare(1).start_with_two_batches().await;
    let ReadReply::Pages(mut pages) = group.read_first_page(0, 1).await else { panic!() };
    pages[0].certificate.signature.signers.0 <<= 1;
    check_repair(&mut group, |group| {
        let database = Connection::open(group.get_path(0).join("backlog.sqlite")).unwrap();
        let update = "UPDATE records SET page = ?1 WHERE bucket = 0 AND last_batch = 1";
        assert_eq!(database.execute(update, [encode(&pages[0])]).unwrap(), 1);
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn damaged_and_lost_retained_files_are_found_without_a_reader() {
    let mut group = Group::prepare(1);
    (group.limits.retention, group.limits.max_output_age) =
        (LIMITS.retention, UNREACHED_OUTPUT_AGE);
    ALL_MEMBERS.for_each(|member| group.start_store(member));
    (0..2).for_each(|_| group.add_batch(&[(0, 3)]));
    group.fetch_and_acknowledge(0).await;
    group.wait_until_settled(ALL_MEMBERS).await;
    check_repair(&mut group, |group| {
        let directory = group.get_path(0).join("retained");
        fs::remove_file(directory.join("1.output")).unwrap();
        flip_last_bytes(&directory.join("2.output"), 3000);
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn store_that_skips_a_batch_is_incomplete_at_once() {
    let mut group = Group::prepare(1);
    group.limits.refill_interval = TIMEOUT * 2;
    ALL_MEMBERS.for_each(|member| group.start_store(member));
    group.wait_until_complete(0, 0).await;
    ALL_MEMBERS.for_each(|member| group.set_behavior(member, Behavior::Stale));
    let batch = group.build_batch(&[(0, 1)]);
    group.deliver_batch(&batch, ALL_MEMBERS.skip(1));
    group.add_batch(&[(0, 1)]);
    assert!(group.get_store(0).get_status().missing_data.is_some());
    ALL_MEMBERS.for_each(|member| group.set_behavior(member, Behavior::Honest));
    group.wait_until_complete(0, 1).await;
    group.expect_page(0, 1).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn store_with_a_damaged_latest_certificate_serves_its_backlog() {
    let mut group = Group::prepare(1).start_with_two_batches().await;
    group.stop_store(0).await;
    let database = Connection::open(group.get_path(0).join("backlog.sqlite")).unwrap();
    database.execute("UPDATE certificates SET value = x'00'", []).unwrap();
    group.start_store(0);
    group.wait_until_complete(0, 2).await;
    group.expect_page(0, 2).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn store_keeps_its_archive_when_its_index_changes() {
    let mut group = Group::prepare_with_archive().start_with_two_batches().await;
    for member in ALL_MEMBERS {
        group.stop_store(member).await;
    }
    group.configs[0].signer.index = MemberIndex(5);
    group.start_store(0);
    for batch in 1..=2 {
        group.expect_page(0, batch).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn store_whose_archive_is_no_longer_configured_recovers() {
    let mut group = Group::prepare_with_archive();
    group.limits.retention = LIMITS.retention;
    let mut group = group.start_with_two_batches().await;
    group.fetch_and_acknowledge(0).await;
    group.add_batch(&[(0, 3)]);
    let is_archived = |store: &BucketStore| {
        store
            .backlog
            .list_oldest_records(BucketIndex(0), true, 9)
            .unwrap()
            .last()
            .is_some_and(|object| object.range.last_batch.0 == 3)
    };
    group.wait_for_stores("the last batch is archived", [0], is_archived).await;
    group.stop_store(0).await;
    fs::remove_dir_all(group.get_path(0).join("retained")).unwrap();
    group.archive = None;
    group.limits.archive_scan_interval = group.limits.refill_interval;
    group.start_store(0);
    group.wait_until_complete(0, 3).await;
    for batch in 1..=3 {
        group.expect_page(0, batch).await;
    }
}
