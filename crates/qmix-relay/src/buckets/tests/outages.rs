//! An outage or a read error is neither a deletion nor damage.

use std::fs;
use std::time::Duration;

use qmix_protocol::BatchNumber;
use qmix_protocol::ids::BucketIndex;
use qmix_protocol::mailbox::ReadReply;
use rustix::fs::{CWD, Mode, mkfifoat};
use tokio::time::{sleep, timeout};

use super::harness::{ALL_MEMBERS, Group, TIMEOUT, UNREACHED_OUTPUT_AGE, list_files};
use crate::buckets::{BucketStore, LIMITS};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn acknowledged_pages_that_cannot_be_read_are_not_reported_as_deleted() {
    let mut group = Group::prepare_with_archive();
    group.limits.retention = LIMITS.retention;
    let group = group.start_with_two_batches().await;
    group.fetch_and_acknowledge(0).await;
    let is_acknowledged = |store: &BucketStore| store.get_status().acknowledged_batch.0 == 2;
    group.wait_for_stores("the batches are acknowledged", ALL_MEMBERS, is_acknowledged).await;

    // Opening a path below a regular file fails with an error other than `NotFound`.
    let break_directory = |path: std::path::PathBuf| {
        fs::rename(&path, path.with_extension("hidden")).unwrap();
        fs::write(path, []).unwrap();
    };
    break_directory(group.root.path().join("archive"));
    group.expect_page(0, 1).await;
    ALL_MEMBERS.for_each(|member| break_directory(group.get_path(member).join("retained")));
    assert_eq!(group.read_first_page(0, 1).await, ReadReply::Pages(Vec::new()));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn unreadable_retained_file_is_not_reported_as_deleted() {
    let mut group = Group::prepare(1);
    (group.limits.retention, group.limits.max_output_age) =
        (LIMITS.retention, UNREACHED_OUTPUT_AGE);
    group.start_shared_store();
    group.add_batch(&[(0, 3)]);
    group.fetch_and_acknowledge(0).await;
    group.wait_until_settled([0]).await;
    let path = group.get_path(0).join("retained/1.output");
    let hidden_path = path.with_extension("hidden");
    fs::rename(&path, &hidden_path).unwrap();
    std::os::unix::fs::symlink(&path, &path).unwrap();
    assert_eq!(group.read_first_page(0, 1).await, ReadReply::Pages(Vec::new()));
    fs::rename(hidden_path, path).unwrap();
    group.expect_page(0, 1).await;
    group.wait_until_complete(0, 1).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn output_file_is_kept_during_a_read_error() {
    let mut group = Group::prepare(1);
    group.start_shared_store();
    let (output, certificate) = group.build_batch(&[(0, 3)]);
    group.get_store(0).store_output(certificate.statement.position.number, &output).unwrap();
    let path = group.get_path(0).join("outputs/1.output");
    let hidden_path = path.with_extension("hidden");
    fs::rename(&path, &hidden_path).unwrap();
    // A directory can be opened, but not read.
    fs::create_dir(&path).unwrap();
    group.get_store(0).publish_output(&certificate).unwrap();
    sleep(group.limits.max_output_age * 3).await;
    fs::remove_dir(&path).expect("the store has not moved the file");
    fs::rename(hidden_path, path).unwrap();
    group.wait_until_settled([0]).await;
    group.expect_page(0, 1).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn unmounted_archive_is_an_outage_and_gets_no_object() {
    let mut group = Group::prepare_with_archive().start_with_two_batches().await;
    let (path, disk_path) = (group.root.path().join("archive"), group.root.path().join("disk"));
    fs::rename(&path, &disk_path).unwrap();
    fs::create_dir(&path).unwrap();
    group.add_batch(&[(0, 3)]);
    sleep(group.limits.max_output_age * 3).await;
    assert!(list_files(&path).iter().all(|path| path.extension().is_none()));
    let is_reported = |store: &BucketStore| {
        let status = store.get_status();
        status.alarms.concat().contains("mount") && status.missing_data.is_some()
    };
    group.wait_for_stores("the outage is reported", ALL_MEMBERS, is_reported).await;
    assert_eq!(group.read_first_page(0, 1).await, ReadReply::Pages(Vec::new()));
    assert!(group.get_store(0).lock_state().damaged_ranges.is_empty());

    fs::rename(disk_path, path).unwrap();
    group.wait_until_complete(0, 3).await;
    group.expect_page(0, 1).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn archive_whose_mount_point_is_gone_at_the_start_is_an_outage() {
    let mut group = Group::prepare_with_archive().start_with_two_batches().await;
    group.stop_store(0).await;
    let (path, disk_path) = (group.root.path().join("archive"), group.root.path().join("disk"));
    // Mounting needs privileges, so the record says that the location was a mount point.
    let record = serde_json::to_vec(&(&path, path.canonicalize().unwrap())).unwrap();
    fs::write(group.get_path(0).join("archive-mount"), record).unwrap();
    fs::rename(&path, &disk_path).unwrap();
    fs::create_dir(&path).unwrap();
    group.start_store(0);
    let has_alarm =
        |store: &BucketStore| store.get_status().alarms.concat().contains("not mounted");
    group.wait_for_stores("the outage is reported", [0], has_alarm).await;
    group.expect_incomplete(0, 1).await;

    fs::rename(disk_path, path).unwrap();
    group.wait_until_complete(0, 2).await;
    group.expect_page(0, 1).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn store_starts_with_an_unreadable_output_file_and_reads_it_later() {
    let mut group = Group::prepare(1);
    let (output, certificate) = group.build_batch(&[(0, 3)]);
    let batch = certificate.statement.position.number;
    group.open_store(0).unwrap().store_output(batch, &output).unwrap();
    let path = group.get_path(0).join("outputs/1.output");
    let hidden_path = path.with_extension("hidden");
    fs::rename(&path, &hidden_path).unwrap();
    std::os::unix::fs::symlink(&path, &path).unwrap();
    group.start_shared_store();
    group.get_store(0).publish_output(&certificate).unwrap();
    group.expect_incomplete(0, 1).await;
    fs::rename(hidden_path, path).unwrap();
    group.expect_tips(&mut group.start_newsroom(0)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn refill_waits_for_the_archive_while_space_is_short() {
    let mut group = Group::prepare_with_archive();
    group.limits.reserved_bytes = 1;
    let mut group = group.start_with_two_batches().await;
    let (path, disk_path) = (group.root.path().join("archive"), group.root.path().join("disk"));
    *group.members[0].free_bytes.lock().unwrap() = Some(0);
    fs::rename(&path, &disk_path).unwrap();
    group.add_batch(&[(0, 3)]);
    let count_bytes =
        |store: &BucketStore| store.backlog.get_usage().unwrap()[&BucketIndex(0)].local_bytes;
    group.wait_for_stores("the quota is exceeded", [0], |store| count_bytes(store) > 0).await;
    let (store, batch) = (group.get_store(0), group.build_batch(&[(0, 3)]));
    let byte_count = count_bytes(&store);
    group.deliver_batch(&batch, ALL_MEMBERS.skip(1));
    sleep(group.limits.refill_interval * 10).await;
    assert_eq!(count_bytes(&store), byte_count);
    fs::rename(disk_path, path).unwrap();
    group.wait_until_complete(0, 4).await;
}

#[test]
fn hung_archive_leaves_blocking_threads_to_the_relay() {
    const THREAD_COUNT: usize = 80;
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    let runtime = builder.worker_threads(2).max_blocking_threads(THREAD_COUNT).enable_all();
    let runtime = runtime.build().unwrap();
    let has_free_thread = runtime.block_on(async {
        let group = Group::prepare_with_archive().start_with_two_batches().await;
        let paths = group.list_objects(0);
        for path in &paths {
            fs::remove_file(path).unwrap();
            mkfifoat(CWD, path, Mode::RUSR | Mode::WUSR).unwrap();
        }
        for _ in 0..3 * THREAD_COUNT / 8 {
            let read = |_| timeout(Duration::from_millis(100), group.read_first_page(0, 1));
            futures_util::future::join_all((0..8).map(read)).await;
        }
        let result = timeout(TIMEOUT / 9, tokio::task::spawn_blocking(|| ())).await;
        // A writer releases the threads that wait in `open`.
        paths.iter().for_each(|path| drop(fs::File::options().read(true).write(true).open(path)));
        result.is_ok()
    });
    runtime.shutdown_background();
    assert!(has_free_thread);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn shared_archive_raises_an_alarm_but_is_no_outage() {
    let mut group = Group::prepare_with_archive().start_with_two_batches().await;
    group.stop_store(0).await;
    let own_path = group.list_objects(0)[0].to_str().unwrap().to_owned();
    let foreign_path = std::path::PathBuf::from(own_path.replace("/member-0/", "/member-1/"));
    fs::create_dir_all(foreign_path.parent().unwrap()).unwrap();
    fs::copy(own_path, foreign_path).unwrap();
    group.start_store(0);
    let has_alarm = |store: &BucketStore| store.get_status().alarms.concat().contains("also has");
    group.wait_for_stores("the other member is reported", [0], has_alarm).await;
    group.wait_until_complete(0, 2).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn output_file_that_cannot_be_retained_is_kept_until_it_can() {
    let mut group = Group::prepare(1);
    (group.limits.retention, group.limits.max_output_age) =
        (LIMITS.retention, UNREACHED_OUTPUT_AGE);
    group.start_shared_store();
    let path = group.get_path(0).join("retained");
    fs::remove_dir(&path).unwrap();
    fs::write(&path, []).unwrap();
    group.add_batch(&[(0, 3)]);
    group.fetch_and_acknowledge(0).await;
    let has_failed = |store: &BucketStore| {
        let status = store.get_status();
        status.acknowledged_batch.0 == 1 && status.alarms.concat().contains("retaining batches")
    };
    group.wait_for_stores("the failure is reported", [0], has_failed).await;
    let directory = group.root.path().join("replacement");
    fs::create_dir(&directory).unwrap();
    // A link replaces the file atomically.
    std::os::unix::fs::symlink(&directory, path.with_extension("link")).unwrap();
    fs::rename(path.with_extension("link"), &path).unwrap();
    group.wait_until_settled([0]).await;
    assert_eq!(list_files(&directory), [directory.join("1.output")]);
    group.expect_page(0, 1).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn hung_operation_of_the_backlog_raises_an_alarm_until_it_returns() {
    let mut group = Group::prepare(1);
    group.limits.backlog_timeout = Duration::ZERO;
    let store = group.open_store(0).unwrap();
    let has_alarm = || store.get_status().alarms.concat().contains("has not returned");
    assert!(store.backlog.run_transaction(|_| Ok(has_alarm())).unwrap());
    assert!(!has_alarm());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn hung_read_of_a_retained_file_raises_an_alarm() {
    let mut group = super::disk_losses::start_with_retained_files(1).await;
    group.stop_store(0).await;
    group.limits.backlog_timeout = Duration::ZERO;
    let (store, path) = (group.open_store(0).unwrap(), group.get_path(0).join("retained/1.output"));
    fs::remove_file(&path).unwrap();
    mkfifoat(CWD, &path, Mode::RWXU).unwrap();
    let reader = store.clone();
    std::thread::spawn(move || reader.retained_files.read_file(BatchNumber(1), |_, _| Ok(())));
    // This returns once the reader has opened the pipe, whose read then blocks.
    let _writer = fs::File::options().write(true).open(&path).unwrap();
    assert!(!store.get_status().alarms.is_empty(), "the hung read raises no alarm");
}
