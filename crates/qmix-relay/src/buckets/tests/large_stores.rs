//! Damage in a store that no round with a time limit covers. A limit of 0 stands for such a store.

use std::collections::BTreeMap;
use std::fs;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use rusqlite::Connection;
use rustix::fs::{CWD, Mode, mkfifoat};
use tokio::time::timeout;

use super::completeness::check_repair;
use super::disk_losses::start_with_retained_files;
use super::harness::{ALL_MEMBERS, Behavior, Group, TEST_LIMITS, flip_last_bytes, wait_until};
use crate::buckets::BucketStore;

/// Returns a group whose member 0 lists its archive often, and has checked its present objects.
async fn start_with_checked_archive() -> Group {
    let mut group = Group::prepare_with_archive().start_with_two_batches().await;
    group.stop_store(0).await;
    group.limits.verification_duration = Duration::ZERO;
    group.limits.archive_scan_interval = TEST_LIMITS.maintenance_interval;
    group.limits.archive_probe_interval = TEST_LIMITS.refill_interval;
    group.start_store(0);
    group.wait_until_complete(0, 2).await;
    group
}

/// Like a failing disk, this changes neither the size nor the time of the file at `path`.
fn damage_silently(path: &std::path::Path) {
    let (time, copy_path) =
        (path.metadata().unwrap().modified().unwrap(), path.with_extension("copy"));
    fs::copy(path, &copy_path).unwrap();
    flip_last_bytes(&copy_path, 1);
    fs::File::open(&copy_path).unwrap().set_modified(time).unwrap();
    fs::rename(copy_path, path).unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn start_checks_the_whole_backlog() {
    let mut group = Group::prepare(1).start_with_two_batches().await;
    group.limits.verification_duration = Duration::ZERO;
    check_repair(&mut group, |group| {
        let database = Connection::open(group.get_path(0).join("backlog.sqlite")).unwrap();
        database.execute("UPDATE records SET page = zeroblob(length(page))", []).unwrap();
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn start_checks_all_retained_files() {
    let mut group = start_with_retained_files(2).await;
    group.limits.verification_duration = Duration::ZERO;
    check_repair(&mut group, |group| {
        flip_last_bytes(&group.get_path(0).join("retained/1.output"), 3000)
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn start_checks_all_objects_of_a_directory() {
    let mut group = start_with_checked_archive().await;
    check_repair(&mut group, |group| {
        group.list_objects(0).iter().for_each(|path| damage_silently(path))
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn listing_finds_an_object_that_was_overwritten_with_the_same_size() {
    let group = start_with_checked_archive().await;
    ALL_MEMBERS.skip(1).for_each(|member| group.set_behavior(member, Behavior::Stale));
    group.list_objects(0).iter().for_each(|path| flip_last_bytes(path, 1));
    let has_damage = |store: &BucketStore| store.get_status().complete_batch.0 == 0;
    group.wait_for_stores("the damage is found", [0], has_damage).await;
    ALL_MEMBERS.for_each(|member| group.set_behavior(member, Behavior::Honest));
    group.wait_until_complete(0, 2).await;
    group.expect_page(0, 1).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn hung_read_that_its_reader_abandons_raises_an_alarm_until_it_returns() {
    let mut group = start_with_checked_archive().await;
    // No listing finds the hung objects.
    group.stop_store(0).await;
    group.limits.archive_scan_interval = TEST_LIMITS.archive_scan_interval;
    group.start_store(0);
    group.wait_until_complete(0, 2).await;
    let paths = group.list_objects(0);
    for path in &paths {
        fs::remove_file(path).unwrap();
        mkfifoat(CWD, path, Mode::RUSR | Mode::WUSR).unwrap();
    }
    let has_alarm =
        |store: &BucketStore| store.get_status().alarms.concat().contains("have not returned");
    let store = group.get_store(0);
    let read_until_alarm = async {
        while !has_alarm(&store) {
            timeout(TEST_LIMITS.maintenance_interval * 5, group.read_first_page(0, 1)).await.ok();
        }
    };
    let result = timeout(Duration::from_secs(30), read_until_alarm).await;
    // A writer releases the threads that wait in `open`, and any that follow.
    let open_pipe = |path| fs::File::options().read(true).write(true).open(path).unwrap();
    let _pipes = Vec::from_iter(paths.iter().map(open_pipe));
    paths.iter().for_each(|path| fs::remove_file(path).unwrap());
    result.expect("the hung read raises no alarm");
    wait_until("the alarm ends", || !has_alarm(&store)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn check_of_a_bucket_keeps_its_progress_up_to_a_damaged_object() {
    let mut group = Group::prepare_with_archive();
    ALL_MEMBERS.for_each(|member| group.start_store(member));
    // Each page of a batch with several is an object.
    group.add_batch(&[(0, 600)]);
    group.wait_until_settled(ALL_MEMBERS).await;
    let is_archived = |store: &BucketStore| {
        store.backlog.get_usage().unwrap().values().all(|usage| usage.local_bytes == 0)
    };
    group.wait_for_stores("the pages are archived", [0], is_archived).await;
    for member in ALL_MEMBERS {
        group.stop_store(member).await;
    }
    let (paths, checks_path) = (group.list_objects(0), group.get_path(0).join("archive-checks"));
    fs::remove_file(&checks_path).ok();
    let get_time = |index: usize| UNIX_EPOCH + Duration::from_secs(1000 + index as u64);
    flip_last_bytes(paths.last().unwrap(), 1);
    for (index, path) in paths.iter().enumerate() {
        fs::File::open(path).unwrap().set_modified(get_time(index)).unwrap();
    }
    group.start_store(0);
    let is_checked = |store: &BucketStore| store.lock_state().is_archive_verified;
    group.wait_for_stores("the first check has ended", [0], is_checked).await;
    let (_, times): (String, BTreeMap<u32, SystemTime>) =
        serde_json::from_slice(&fs::read(checks_path).unwrap()).unwrap();
    let expected_times = get_time(paths.len() - 2)..get_time(paths.len() - 1);
    assert!(times.get(&0).is_some_and(|time| expected_times.contains(time)), "{times:?}");
}
