//! Requests to the archive whose answer is wrong, or whose effect is late.

use std::fs;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Bytes;
use axum::http::{Method, StatusCode, Uri, header};
use object_store::aws::{AmazonS3, AmazonS3Builder};
use parking_lot::Mutex;
use qmix_protocol::context::encode;
use qmix_protocol::ids::BucketIndex;
use qmix_protocol::mailbox::ReadReply;

use super::harness::{ALL_MEMBERS, Group, wait_until};
use crate::buckets::archive::Archive;
use crate::buckets::backlog::Record;
use crate::buckets::{BucketStore, LIMITS};

const MAINTENANCE_PAGE: &[u8] = b"<html><body>Down for maintenance</body></html>";

/// Starts an S3 server whose `answer_request` returns the body, or `None` for status 404.
async fn start_s3_server(
    answer_request: impl FnMut(Method, Uri, Bytes) -> Option<Bytes> + Send + 'static,
) -> AmazonS3 {
    let answer_request = Arc::new(Mutex::new(answer_request));
    let serve_request = async move |method: Method, uri: Uri, body: Bytes| {
        let content = answer_request.lock()(method, uri, body);
        content.map(|content| ([(header::ETAG, "1")], content)).ok_or(StatusCode::NOT_FOUND)
    };
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let endpoint = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(serve_request)).into_future());
    let builder = AmazonS3Builder::new().with_endpoint(endpoint).with_allow_http(true);
    let builder = builder.with_access_key_id("test").with_secret_access_key("test");
    builder.with_bucket_name("tips").with_disable_bulk_delete(true).build().unwrap()
}

fn find_record(store: &BucketStore, is_archived: bool) -> Option<Record> {
    store.backlog.list_oldest_records(BucketIndex(0), is_archived, 1).unwrap().pop()
}

/// Returns a group whose stopped member 0 has one page, in its archive or else in its backlog.
async fn prepare_one_page(is_archived: bool) -> Group {
    let mut group = Group::prepare_with_archive();
    let archive = group.archive.take_if(|_| !is_archived);
    group.start_store(0);
    group.add_batch(&[(0, 3)]);
    let has_record = |store: &BucketStore| find_record(store, is_archived).is_some();
    group.wait_for_stores("the page has moved", [0], has_record).await;
    group.stop_store(0).await;
    group.archive = group.archive.take().or(archive);
    group
}

/// Opens the store of member 0 without its background tasks.
fn open_with_s3_client(group: &Group, client: AmazonS3) -> Arc<BucketStore> {
    let mut store = group.open_store(0).unwrap();
    Arc::get_mut(&mut store).unwrap().archive.as_mut().unwrap().use_s3_client(client);
    store
}

/// Runs `task` until `condition` holds, or `store` has an alarm.
async fn run_until_alarm(
    store: &BucketStore,
    task: impl Future<Output = ()>,
    condition: impl Fn() -> bool,
) {
    let is_finished = || condition() || !store.get_status().alarms.is_empty();
    tokio::select! {
        () = task => unreachable!("the task never ends"),
        () = wait_until("the round ends", is_finished) => {}
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn one_404_for_an_existing_object_is_no_loss() {
    let group = prepare_one_page(true).await;
    let content = Bytes::from(fs::read(&group.list_objects(0)[0]).unwrap());
    let (mut answers, mut probe_object) = ([None, Some(content)].into_iter(), Bytes::new());
    let client = start_s3_server(move |_, uri, body| match uri.path().ends_with(".pages") {
        true => answers.next().flatten(),
        false => Some(std::mem::replace(&mut probe_object, body)),
    });
    let store = open_with_s3_client(&group, client.await);
    let object = find_record(&store, true).unwrap();

    let pages = store.read_object(object).await;
    assert!(store.lock_state().damaged_ranges.is_empty(), "the object counts as lost");
    assert_eq!(pages.map(|pages| pages.len()), Some(1));

    // The server now answers 404 to every download of pages.
    store.read_object(object).await;
    assert!(store.lock_state().damaged_ranges.contains(&object.range));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn maintenance_page_is_no_damaged_object() {
    let group = prepare_one_page(true).await;
    let client = start_s3_server(|_, _, _| Some(MAINTENANCE_PAGE.into())).await;
    let store = open_with_s3_client(&group, client);
    assert_eq!(store.read_object(find_record(&store, true).unwrap()).await, None);
    assert!(store.lock_state().damaged_ranges.is_empty(), "the object counts as damaged");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn maintenance_page_is_no_empty_listing() {
    let group = prepare_one_page(true).await;
    let client = start_s3_server(|_, _, _| Some(MAINTENANCE_PAGE.into())).await;
    let store = open_with_s3_client(&group, client);
    store.update_status().unwrap();
    let has_damage = || !store.lock_state().damaged_ranges.is_empty();
    run_until_alarm(&store, store.run_archive_scan_loop(), has_damage).await;
    assert!(!has_damage(), "the object counts as missing");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn maintenance_page_confirms_no_upload() {
    let group = prepare_one_page(false).await;
    let client = start_s3_server(|_, _, _| Some(MAINTENANCE_PAGE.into())).await;
    let store = open_with_s3_client(&group, client);
    let is_deleted = || find_record(&store, false).is_none();
    run_until_alarm(&store, store.run_archive_loop(), is_deleted).await;
    assert!(!is_deleted(), "the only copy is deleted");
}

/// Uses the archive from a new store. The group's root is the data directory.
async fn check_archive_of_new_store(group: &Group) -> anyhow::Result<()> {
    let (config, signer) = (group.archive.as_ref().unwrap(), &group.configs[0].signer);
    let (data_directory, store_path) = (group.root.path(), group.get_path(0));
    fs::create_dir(&store_path)?;
    let archive =
        Archive::open(config, data_directory, &store_path, &signer.committee, signer.index);
    archive?.check_availability().await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn new_store_does_not_use_an_archive_whose_mount_point_is_gone() {
    let group = Group::prepare_with_archive();
    let path = group.root.path().join("archive");
    fs::create_dir(&path).unwrap();
    // Mounting needs privileges, so the record says that the location was a mount point.
    let record = serde_json::to_vec(&(&path, path.canonicalize().unwrap())).unwrap();
    fs::write(group.root.path().join("archive-mount"), record).unwrap();
    let error = check_archive_of_new_store(&group).await.expect_err("the archive is used");
    assert!(error.to_string().contains("not mounted"), "{error}");

    let group = Group::prepare_with_archive();
    check_archive_of_new_store(&group).await.unwrap();
    assert!(group.root.path().join("archive-mount").exists());
}

/// A request to delete it could take effect after the upload of the refilled pages, whose object
/// can have the same name.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn unindexed_object_is_not_deleted_before_its_pages_are_refilled() {
    let mut group = Group::prepare_with_archive();
    group.limits.retention = LIMITS.retention;
    let mut group = group.start_with_two_batches().await;
    group.fetch_and_acknowledge(0).await;
    let is_acknowledged = |store: &BucketStore| store.get_status().acknowledged_batch.0 == 2;
    group.wait_for_stores("the batches are acknowledged", ALL_MEMBERS, is_acknowledged).await;
    group.wipe_store(0).await;
    let paths = group.list_objects(0);
    for member in ALL_MEMBERS {
        group.set_rewriter(member, |operation, _, reply| match operation {
            "read" => encode(&ReadReply::Pages(Vec::new())),
            _ => reply,
        });
    }
    group.limits.archive_scan_interval = Duration::from_millis(100);
    group.start_store(0);
    group.wait_for_stores("the floor is restored", [0], is_acknowledged).await;
    // Each scan deletes this object first. The second one has started after the floor rose.
    let stray_path = paths[0].with_file_name("0-0-0.pages");
    for _ in 0..3 {
        fs::write(&stray_path, []).unwrap();
        wait_until("a scan deletes the stray object", || !stray_path.exists()).await;
    }
    assert!(paths.iter().all(|path| path.exists()), "an object is deleted before its refill");

    group.clear_rewriters();
    let unused_path = paths[0].with_file_name("0-1-0.pages");
    fs::write(&unused_path, []).unwrap();
    wait_until("the refill ends the protection", || !unused_path.exists()).await;
}
