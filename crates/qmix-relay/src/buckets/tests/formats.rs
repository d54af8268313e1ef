//! Stored formats. `samples/buckets` holds a store of format version 1 with data in every tier.

use std::path::{Path, PathBuf};

use qmix_crypto::Signature;
use qmix_protocol::BatchNumber;
use qmix_protocol::context::encode;
use qmix_protocol::ids::BucketIndex;
use qmix_protocol::mailbox::Acknowledgement;

use super::harness::{
    ALL_MEMBERS, CASCADE, Group, UNREACHED_OUTPUT_AGE, get_key, list_files, wait_until,
};
use crate::buckets::ArchiveConfig;
use crate::buckets::state::Floors;

fn get_sample_directory() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/samples/buckets")
}

fn copy_files(source: &Path, destination: &Path) {
    for path in list_files(source) {
        let copy = destination.join(path.strip_prefix(source).unwrap());
        std::fs::create_dir_all(copy.parent().unwrap()).unwrap();
        std::fs::copy(path, copy).unwrap();
    }
}

fn prepare_group() -> Group {
    let mut group = Group::prepare(1);
    let location = group.root.path().join("archive").display().to_string();
    group.archive = Some(ArchiveConfig { location, bucket_quota_bytes: 4000 });
    group
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn sample_store_serves_every_tier() {
    let mut group = prepare_group();
    copy_files(&get_sample_directory(), group.root.path());
    group.start_store(0);
    let newsroom = group.start_newsroom(0);
    wait_until("batch 4 is stored", || newsroom.inbox.get_cursor(CASCADE).unwrap().0 == 4).await;
    let tips = newsroom.inbox.list_tips(0, 10).unwrap();
    let bodies: Vec<_> = tips.into_iter().map(|tip| tip.body).collect();
    assert_eq!(bodies, [b"tip 1", b"tip 2", b"tip 3", b"tip 4"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn damaged_floors_and_acknowledgements_delete_nothing() {
    let (key, batch) = (get_key(0).get_public().acknowledgement_key, BatchNumber(4));
    let forgery = encode(&Acknowledgement { key, batch, signature: Signature([1; 64]) });
    let floors = encode(&Floors { listed: vec![batch], unlisted: batch, replies: None });
    for (sql, value) in [
        ("INSERT INTO acknowledgements VALUES (?1, ?1)", forgery),
        ("UPDATE floors SET value = ?1 WHERE rowid = 1", floors.clone()),
        ("UPDATE floors SET value = ?1 WHERE rowid = (SELECT max(rowid) FROM floors)", floors),
        ("INSERT INTO acknowledgements VALUES (?1, ?1)", vec![1]),
        ("UPDATE floors SET value = ?1", vec![1]),
        ("INSERT INTO certificates VALUES (?1)", vec![1]),
    ] {
        let mut group = prepare_group();
        copy_files(&get_sample_directory(), group.root.path());
        let run_maintenance = async |group: &mut Group| {
            group.start_store(0);
            let has_status = || group.get_store(0).get_status().latest_batch == batch;
            wait_until("maintenance has run", has_status).await;
            let store = group.stop_store(0).await;
            assert_eq!(store.lock_state().floors.get(BucketIndex(0)), BatchNumber(0), "{sql}");
        };
        run_maintenance(&mut group).await;
        let database = rusqlite::Connection::open(group.get_path(0).join("backlog.sqlite"));
        assert!(database.unwrap().execute(sql, [value]).unwrap() > 0);
        run_maintenance(&mut group).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn oversized_archive_object_is_not_downloaded() {
    let mut group = prepare_group();
    copy_files(&get_sample_directory(), group.root.path());
    let path = list_files(&group.root.path().join("archive")).remove(0);
    std::fs::File::create(path).unwrap().set_len(64 << 20).unwrap();
    group.start_store(0);
    let store = group.get_store(0);
    let object = store.backlog.list_oldest_records(BucketIndex(0), true, 1).unwrap()[0];
    let error = store.archive.as_ref().unwrap().download_object(&object).await.unwrap_err();
    assert!(error.to_string().contains("the limit is"), "{error}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn newer_output_format_is_refused() {
    let group = prepare_group();
    copy_files(&get_sample_directory(), group.root.path());
    let path = group.get_path(0);
    std::fs::write(path.join("outputs/4.output"), 2u32.to_le_bytes()).unwrap();
    let error = group.open_store(0).err().unwrap();
    assert!(format!("{error:#}").contains("format version 2"), "{error:#}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "writes the sample of a new format version"]
async fn write_sample_store() {
    let mut group = prepare_group();
    group.start_store(0);
    for number in 1..=4 {
        if number == 4 {
            group.stop_store(0).await;
            group.limits.max_output_age = UNREACHED_OUTPUT_AGE;
            group.start_store(0);
        }
        let tip = (0, qmix_crypto::TipId([number; 16]), format!("tip {number}").into());
        let batch = group.build_batch_of_tips(vec![tip]);
        group.deliver_batch(&batch, ALL_MEMBERS.take(1));
        tokio::time::sleep(std::time::Duration::from_secs(2)).await;
    }
    group.stop_store(0).await;
    std::fs::remove_file(group.get_path(0).join("backlog.sqlite-journal")).ok();
    copy_files(group.root.path(), &get_sample_directory());
}
