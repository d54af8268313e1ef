//! Entries are deleted when, and only when, no mailbox needs them.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use axum::body::Body;
use axum::http::{Request, StatusCode, Version};
use qmix_protocol::context::encode;
use qmix_protocol::directory::MailboxState;
use qmix_protocol::{BatchNumber, CascadeId};
use tower::ServiceExt;

use super::harness::{
    ALL_MEMBERS, Behavior, CASCADE, Group, NETWORK, TIMEOUT, build_mailbox, get_key, list_files,
    wait_until,
};
use crate::buckets::{BucketStore, build_router};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn running_newsrooms_empty_every_store_despite_dropped_acknowledgements() {
    let mut group = Group::start(4);
    group.set_behavior(0, Behavior::DropAcknowledgements);
    group.set_behavior(1, Behavior::DropAcknowledgements);
    let mut newsrooms: Vec<_> = (0..4).map(|mailbox| group.start_newsroom(mailbox)).collect();
    group.add_batch(&[(0, 2), (3, 1)]);
    group.add_batch(&[(1, 300)]);
    for newsroom in &mut newsrooms {
        group.expect_tips(newsroom).await;
    }
    group.wait_until_empty(ALL_MEMBERS).await;
    assert!(list_files(&group.get_path(0).join("outputs")).is_empty());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn absent_mailbox_keeps_only_its_bucket_across_restarts() {
    let mut group = Group::start(4);
    group.add_batch(&[(0, 500), (2, 1), (3, 2)]);
    for mailbox in 0..3 {
        group.fetch_and_acknowledge(mailbox).await;
    }
    group.wait_until_settled(ALL_MEMBERS).await;
    let has_one_bucket = |store: &BucketStore| store.get_status().stored_bytes < 8000;
    group.wait_for_stores("the other bucket is deleted", ALL_MEMBERS, has_one_bucket).await;
    for member in ALL_MEMBERS {
        group.stop_store(member).await;
    }
    ALL_MEMBERS.for_each(|member| group.start_store(member));
    group.wait_until_settled(ALL_MEMBERS).await;
    let status = group.get_store(0).get_status();
    assert!((6000..8000).contains(&status.stored_bytes), "{status:?}");
    assert_eq!(status.lagging_mailbox_count, 1);
    assert_eq!(status.lagging_mailboxes[0].name, "newsroom-3");
    group.fetch_and_acknowledge(3).await;
    group.wait_until_empty(ALL_MEMBERS).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn closed_mailbox_gets_the_tip_of_a_source_with_an_older_version() {
    // In the control, the mailbox is retired at once.
    for (state, expected_count) in [(MailboxState::Closed, 1), (MailboxState::Retired, 0)] {
        let mut group = Group::start(2);
        group.change_client_directory(|directory| directory.mailboxes[1].state = state);
        group.update_store_directory();
        group.add_batch(&[(0, 1), (1, 1)]);
        group.fetch_and_acknowledge(0).await;
        let key = get_key(0).get_public().acknowledgement_key;
        let has_acknowledgement =
            |store: &BucketStore| store.lock_acknowledgements().get_batch(&key) == BatchNumber(1);
        group
            .wait_for_stores("the acknowledgement spreads", ALL_MEMBERS, has_acknowledgement)
            .await;
        group.wait_until_settled(ALL_MEMBERS).await;
        if state == MailboxState::Retired {
            group.wait_until_empty(ALL_MEMBERS).await;
        }
        let newsroom = group.start_newsroom(1);
        assert_eq!(newsroom.follower.get_monitor().wait_until_caught_up(TIMEOUT).await, []);
        assert_eq!(newsroom.inbox.count_tips().unwrap().total, expected_count);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn retired_mailbox_holds_nothing_back() {
    let mut group = Group::start(2);
    group.add_batch(&[(0, 1), (1, 1)]);
    group.fetch_and_acknowledge(0).await;
    group.wait_until_settled(ALL_MEMBERS).await;
    assert!(group.get_store(0).get_status().stored_bytes > 0);
    group.change_client_directory(|directory| directory.mailboxes[1].state = MailboxState::Retired);
    group.update_store_directory();
    group.wait_until_empty(ALL_MEMBERS).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn new_mailboxes_lose_no_tip_to_a_late_directory() {
    let mut group = Group::start(1);
    group.add_batch(&[(0, 1)]);
    let mut first_newsroom = group.start_newsroom(0);
    group.expect_tips(&mut first_newsroom).await;
    group.wait_until_empty(ALL_MEMBERS).await;
    // Mailbox 1 joins the existing bucket, and mailbox 2 has a new one.
    group.change_client_directory(|directory| {
        directory.mailboxes.extend([build_mailbox(1, 2), build_mailbox(2, 2)]);
        directory.bucket_count = 2;
    });
    group.add_batch(&[(0, 1), (1, 2), (2, 3)]);
    group.expect_tips(&mut first_newsroom).await;
    first_newsroom.follower.finish().await;
    let has_alarm = |store: &BucketStore| {
        store.get_status().alarms.iter().any(|alarm| alarm.contains("directory version 2"))
    };
    group.wait_for_stores("the late directory is reported", ALL_MEMBERS, has_alarm).await;
    tokio::time::sleep(group.limits.max_output_age * 2).await;
    group.update_store_directory();
    group.wait_until_settled(ALL_MEMBERS).await;
    for mailbox in [1, 2] {
        let mut newsroom = group.start_newsroom(mailbox);
        group.expect_tips(&mut newsroom).await;
        let monitor = newsroom.follower.get_monitor();
        assert_eq!(monitor.wait_until_caught_up(TIMEOUT).await, []);
        assert_eq!(newsroom.inbox.list_notices().unwrap(), []);
        newsroom.follower.finish().await;
    }
    group.wait_until_empty(ALL_MEMBERS).await;
}

/// Release 0.1 has such a key, uses HTTP/1.1, and skips the entries of seal version 2.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn key_with_seal_version_1_acknowledges_only_over_http_2() {
    let mut group = Group::start(2);
    group.add_batch(&[(0, 1), (1, 1)]);
    group.change_client_directory(|directory| directory.mailboxes[0].seal_version = 1);
    group.update_store_directory();
    let (store, version) = (group.get_store(0), group.client_directory.borrow().version);
    wait_until("the store has the directory", || {
        store.lock_acknowledgements().directory_version == version
    })
    .await;
    let cases =
        [(0, Version::HTTP_11, false), (0, Version::HTTP_2, true), (1, Version::HTTP_11, true)];
    for (mailbox, http_version, is_accepted) in cases {
        let item = get_key(mailbox).acknowledgement_secret().sign(NETWORK, CASCADE, BatchNumber(1));
        let request = Request::post(format!("/v1/cascades/{CASCADE}/buckets/acknowledge"));
        let request = request.version(http_version).body(Body::from(encode(&vec![item]))).unwrap();
        let served_store = store.clone();
        let router = build_router(Arc::new(move |_| Some(served_store.clone())));
        assert_eq!(router.oneshot(request).await.unwrap().status().is_success(), is_accepted);
        assert_eq!(store.lock_acknowledgements().get_latest(&item.key).is_some(), is_accepted);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn invalid_acknowledgements_delete_nothing() {
    let mut group = Group::start(1);
    group.add_batch(&[(0, 1)]);
    let key = get_key(0);
    let sign =
        |cascade, batch| key.acknowledgement_secret().sign(NETWORK, cascade, BatchNumber(batch));
    let mut raised = sign(CASCADE, 0);
    raised.batch = BatchNumber(1);
    let store = group.get_store(0);
    for acknowledgement in [raised, sign(CascadeId(4), 1)] {
        let result = store.handle_request("acknowledge", &encode(&vec![acknowledgement])).await;
        assert_eq!(result.unwrap_err().0, StatusCode::BAD_REQUEST);
    }
    assert_eq!(store.handle_request("read", b"x").await.unwrap_err().0, StatusCode::BAD_REQUEST);
    group.wait_until_settled(ALL_MEMBERS).await;
    group.fetch_and_acknowledge(0).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn full_disk_fails_writes_and_still_deletes_files() {
    let mut group = Group::start(1);
    let batch = group.build_batch(&[(0, 4)]);
    group.deliver_batch(&batch, ALL_MEMBERS);
    group.members[0].is_disk_full.store(true, Ordering::Relaxed);
    assert!(group.get_store(0).store_output(BatchNumber(2), &batch.0).is_err());
    group.fetch_and_acknowledge(0).await;
    let outputs = group.get_path(0).join("outputs");
    wait_until("the file is deleted", || list_files(&outputs).is_empty()).await;
    group.members[0].is_disk_full.store(false, Ordering::Relaxed);
    group.wait_until_empty(ALL_MEMBERS).await;
}
