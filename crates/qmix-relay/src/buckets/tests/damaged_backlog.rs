//! A store replaces a damaged `backlog.sqlite`, keeps the old file, and refills from its peers.

use std::fs;
use std::path::PathBuf;

use qmix_protocol::BatchNumber;
use qmix_protocol::ids::BucketIndex;
use rusqlite::Connection;

use super::harness::{ALL_MEMBERS, Group, list_files, wait_until};
use super::refill::stop_other_stores;
use crate::buckets::BucketStore;
use crate::buckets::backlog::Backlog;

const PAGE_BYTES: usize = 8192;

/// Returns a group whose tips are only in the backlogs, and the path of member 0's database.
async fn start_with_backlog() -> (Group, PathBuf) {
    let mut group = Group::start(4);
    group.add_batch(&[(0, 5), (3, 300)]);
    group.add_batch(&[(0, 5)]);
    group.wait_until_settled(ALL_MEMBERS).await;
    let path = group.get_path(0).join("backlog.sqlite");
    (group, path)
}

async fn wait_until_refilled(group: &Group) {
    let get_size = |store: &BucketStore| {
        store.backlog.get_usage().unwrap().values().map(|usage| usage.local_bytes).sum::<u64>()
    };
    let expected_size = get_size(&group.get_store(1));
    let is_refilled = |store: &BucketStore| {
        get_size(store) == expected_size && store.get_status().alarms.is_empty()
    };
    group.wait_for_stores("the backlog is refilled", [0], is_refilled).await;
}

async fn expect_tips_from_first_store(group: &mut Group) {
    stop_other_stores(group).await;
    for mailbox in [0, 3] {
        group.expect_tips(&mut group.start_newsroom(mailbox)).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn backlog_that_is_damaged_at_the_start_is_kept_and_refilled() {
    let corruptions: [fn(&mut Vec<u8>); 5] = [
        |bytes| bytes[0] ^= 1,
        |bytes| bytes.truncate(3 * PAGE_BYTES),
        |bytes| bytes[PAGE_BYTES..].fill(0xff),
        // The header's `user_version`.
        |bytes| bytes[60..64].fill(0),
        |bytes| {
            let offset = bytes.windows(9).position(|text| text == b"page BLOB").unwrap();
            bytes[offset] = b'c';
        },
    ];
    let (mut group, path) = start_with_backlog().await;
    for (index, corrupt_file) in (1..).zip(corruptions) {
        group.stop_store(0).await;
        let mut bytes = fs::read(&path).unwrap();
        corrupt_file(&mut bytes);
        fs::write(&path, &bytes).unwrap();
        group.start_store(0);
        // Only a read uses the name of the `page` column.
        drop(group.get_store(0).find_page(BucketIndex(0), BatchNumber(1), 0));
        let kept_path = path.with_added_extension(format!("corrupt-{index}"));
        assert_eq!(fs::read(kept_path).unwrap().len(), bytes.len(), "corruption {index}");
        wait_until_refilled(&group).await;
    }
    expect_tips_from_first_store(&mut group).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn backlog_that_is_damaged_while_in_use_is_refilled_without_a_restart() {
    let (mut group, path) = start_with_backlog().await;
    fs::File::options().write(true).open(&path).unwrap().set_len(PAGE_BYTES as u64).unwrap();
    group.add_batch(&[(3, 5)]);
    wait_until("the file is renamed", || path.with_added_extension("corrupt-1").exists()).await;
    group.wait_until_settled(ALL_MEMBERS).await;
    wait_until_refilled(&group).await;
    expect_tips_from_first_store(&mut group).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn intact_backlog_that_becomes_read_only_is_kept() {
    let (mut group, path) = start_with_backlog().await;
    // Unlike permissions, a moved file makes SQLite return `ReadOnly` for root too.
    let copy_path = path.with_extension("copy");
    fs::copy(&path, &copy_path).unwrap();
    fs::rename(copy_path, &path).unwrap();
    group.add_batch(&[(3, 5)]);
    group.wait_until_settled(ALL_MEMBERS).await;
    wait_until_refilled(&group).await;
    assert!(!path.with_added_extension("corrupt-1").exists());
    expect_tips_from_first_store(&mut group).await;
}

#[test]
fn damaged_write_version_replaces_the_file() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("backlog.sqlite");
    drop(Backlog::open(&path).unwrap());
    let mut bytes = fs::read(&path).unwrap();
    bytes[18] = 3;
    fs::write(&path, &bytes).unwrap();
    let backlog = Backlog::open(&path).unwrap();
    assert_eq!(fs::read(path.with_added_extension("corrupt-1")).unwrap(), bytes);
    backlog.save_snapshot(&Default::default()).unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn backlog_of_format_2_keeps_its_tips() {
    let (mut group, path) = start_with_backlog().await;
    group.stop_store(0).await;
    let downgrade = "DROP TABLE settled_floors; PRAGMA user_version = 2";
    Connection::open(&path).unwrap().execute_batch(downgrade).unwrap();
    stop_other_stores(&mut group).await;
    group.start_store(0);
    for mailbox in [0, 3] {
        group.expect_tips(&mut group.start_newsroom(mailbox)).await;
    }
}

#[test]
fn invalid_parameter_and_newer_format_version_do_not_replace_the_file() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("backlog.sqlite");
    let backlog = Backlog::open(&path).unwrap();
    assert!(backlog.find_page(BucketIndex(0), BatchNumber(u64::MAX), 0).is_err());
    Connection::open(&path).unwrap().pragma_update(None, "user_version", 8).unwrap();
    let error = Backlog::open(&path).err().unwrap();
    assert!(error.to_string().contains("format version 8"), "{error}");
    let paths = list_files(directory.path());
    assert!(paths.iter().all(|path| path.file_stem().unwrap() == "backlog"), "{paths:?}");
}
