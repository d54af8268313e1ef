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
use crate::buckets::{BucketStore, LIMITS};

/// Returns the client of an S3 server that gives `answers` to the downloads of pages, from the last
/// one on, and stores one other object.
async fn start_s3_server(answers: Vec<Option<Bytes>>) -> AmazonS3 {
    let state = Arc::new(Mutex::new((answers, Bytes::new())));
    let serve_request = async move |method: Method, uri: Uri, body: Bytes| {
        let (answers, object) = &mut *state.lock();
        let content = match method {
            Method::GET if uri.path().ends_with(".pages") => answers.pop().flatten(),
            _ => Some(std::mem::replace(object, body)),
        };
        content.map(|content| ([(header::ETAG, "1")], content)).ok_or(StatusCode::NOT_FOUND)
    };
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let endpoint = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(serve_request)).into_future());
    let builder = AmazonS3Builder::new().with_endpoint(endpoint).with_allow_http(true);
    let builder = builder.with_access_key_id("test").with_secret_access_key("test");
    builder.with_bucket_name("tips").with_disable_bulk_delete(true).build().unwrap()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn one_404_for_an_existing_object_is_no_loss() {
    let mut group = Group::prepare_with_archive();
    group.start_store(0);
    group.add_batch(&[(0, 3)]);
    let list_objects =
        |store: &BucketStore| store.backlog.list_oldest_records(BucketIndex(0), true, 1).unwrap();
    group.wait_for_stores("the page is archived", [0], |item| !list_objects(item).is_empty()).await;
    let mut store = group.stop_store(0).await;
    let content = Bytes::from(fs::read(&group.list_objects(0)[0]).unwrap());
    let client = start_s3_server(vec![Some(content), None]).await;
    Arc::get_mut(&mut store).unwrap().archive.as_mut().unwrap().use_s3_client(client);
    let object = list_objects(&store)[0];

    let pages = store.read_object(object).await;
    assert!(store.lock_state().damaged_ranges.is_empty(), "the object counts as lost");
    assert_eq!(pages.map(|pages| pages.len()), Some(1));

    // The server now answers 404 to every download of pages.
    store.read_object(object).await;
    assert!(store.lock_state().damaged_ranges.contains(&object.range));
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
