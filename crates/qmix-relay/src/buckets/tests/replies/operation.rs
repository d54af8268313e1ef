//! Alarms, expiry and rate limits.

use std::time::{Duration, Instant, SystemTime};

use futures_util::future::join_all;
use qmix_protocol::MemberIndex;
use qmix_protocol::context::encode;

use super::*;
use crate::buckets::BucketStore;
use crate::buckets::replies::serving::RefillRequest;

fn has_stall_alarm(store: &BucketStore) -> bool {
    store.get_status().alarms.iter().any(|alarm| alarm.contains("replies are stalled"))
}

#[tokio::test(flavor = "multi_thread")]
async fn stalled_log_raises_an_alarm_with_or_without_a_first_file() {
    let mut group = Group::start_with_replies();
    for epochs in [0..4, 4..7] {
        for member in 4..MEMBER_COUNT {
            group.set_rewriter(member, |_, _, _| Vec::new());
        }
        for epoch in epochs.clone() {
            assert!(!has_stall_alarm(&group.get_store(0)), "before epoch {epoch}");
            group.add_epoch(epoch, &[]);
            let has_batch = |store: &BucketStore| store.get_status().latest_batch.0 > epoch;
            group.wait_for_stores("the status has the batch", ALL_MEMBERS, has_batch).await;
        }
        group.wait_for_stores("the alarm is raised", 0..4, has_stall_alarm).await;
        group.clear_rewriters();
        group.wait_for_file(ALL_MEMBERS, epochs.end - 1).await;
        group.wait_for_stores("the alarm ends", ALL_MEMBERS, |store| !has_stall_alarm(store)).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn status_counts_down_14_days_from_the_newest_reply() {
    let mut group = Group::start_with_replies();
    let wait_for_day_count = async |group: &Group, day_count| {
        let is_expected = |store: &BucketStore| {
            let seconds = store.get_status().reply_expiry_seconds;
            seconds.map(|seconds| seconds.div_ceil(24 * 3600)) == Some(day_count)
        };
        group.wait_for_stores("the status has the expiry", 0..1, is_expected).await;
    };
    group.add_epoch(0, &[build_reply(0, 0, "unread")]);
    group.add_epoch(1, &[]);
    group.wait_for_file(0..1, 1).await;
    let file = std::fs::File::open(group.get_path(0).join("replies/0.bin")).unwrap();
    wait_for_day_count(&group, 14).await;
    for age_days in [13, 14] {
        file.set_modified(SystemTime::now() - Duration::from_hours(24 * age_days)).unwrap();
        wait_for_day_count(&group, 14 - age_days).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn every_request_for_files_has_a_rate_limit_and_only_members_refill() {
    let mut group = Group::start_with_replies();
    group.add_epoch(0, &[(); 16].map(|()| build_reply(0, 0, "text")));
    let expected_response = encode(&vec![group.wait_for_file(ALL_MEMBERS, 0).await]);
    let (store, epochs) = (group.get_store(0), (Epoch(0), Epoch(0)));
    let encode_refill = |signer: usize, receiver| {
        let (sender, receiver) = (MemberIndex(1), MemberIndex(receiver));
        let request =
            RefillRequest { sender_cascade: CASCADE, sender, receiver, epochs, part_start: None };
        encode(&(&request, group.configs[signer].signer.sign(&request)))
    };
    for (operation, body, bytes_per_second) in [
        ("reply-files", encode(&(Epoch(0), Epoch(1))), 8_000_000),
        ("reply-files", encode(&epochs), 4_000_000),
        ("reply-refill", encode_refill(1, 0), 1_000_000),
    ] {
        let request_count = bytes_per_second / 4 / expected_response.len() + 1;
        let start_time = Instant::now();
        let requests = (0..request_count).map(|_| store.handle_request(operation, &body));
        for response in join_all(requests).await {
            assert_eq!(response.unwrap().0, expected_response);
        }
        assert!(start_time.elapsed() >= Duration::from_millis(250), "{bytes_per_second} bytes/s");
    }
    for body in [encode_refill(2, 0), encode_refill(1, 2)] {
        assert_eq!(store.handle_request("reply-refill", &body).await.unwrap_err().0, 400);
    }
}
