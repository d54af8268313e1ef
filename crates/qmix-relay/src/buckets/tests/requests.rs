//! Which requests a reader sends, and when.

use std::sync::atomic::Ordering;
use std::time::Duration;

use axum::body::Body;
use axum::http::Request;
use qmix_client::buckets::MIN_HEDGE_DELAY;
use qmix_crypto::BUCKET_ENTRY_BYTES;
use qmix_protocol::BatchNumber;
use qmix_protocol::context::encode;
use qmix_protocol::mailbox::{PAGE_ENTRY_COUNT, ReadQuery};
use tokio::time::timeout;
use tower::ServiceExt;

use super::harness::{
    ALL_MEMBERS, Behavior, CASCADE, Group, MEMBER_COUNT, TIMEOUT, get_bucket,
    run_with_paused_clock, wait_until,
};
use crate::buckets::{READ_SLOT_COUNT, build_router};

fn list_read_counts(group: &Group) -> Vec<usize> {
    group.members.iter().map(|member| member.read_count.load(Ordering::Relaxed)).collect()
}

async fn wait_for_reads(group: &Group, min_count: usize) {
    wait_until("the reads arrive", || list_read_counts(group).iter().sum::<usize>() >= min_count)
        .await;
}

#[tokio::test]
async fn late_page_is_requested_from_three_more_members_at_once() {
    let group = Group::start_shared(1);
    ALL_MEMBERS.for_each(|member| group.set_behavior(member, Behavior::Stall));
    let client = group.connect_client();
    let _reader = group.start_reader(client.clone(), 1);
    run_with_paused_clock(async {
        wait_for_reads(&group, 1).await;
        client.record_certified_batch(BatchNumber(1));
        tokio::time::advance(MIN_HEDGE_DELAY / 2).await;
        // An early hedge needs real time to arrive.
        tokio::task::spawn_blocking(|| std::thread::sleep(MIN_HEDGE_DELAY / 2)).await.unwrap();
        assert_eq!(list_read_counts(&group).iter().sum::<usize>(), 1, "a hedge was early");
        // A second hedge would need twice `MIN_HEDGE_DELAY` more.
        tokio::time::advance(MIN_HEDGE_DELAY / 2).await;
        wait_for_reads(&group, 4).await;
    })
    .await;
}

/// The first three members in the reader's order send neither the certificate nor the page.
#[tokio::test]
async fn page_needs_one_hedge_delay_while_two_members_withhold_it_and_one_lags() {
    let mut group = Group::start_shared(1);
    let client = group.connect_client();
    for member in &client.member_order[..3] {
        group.set_behavior(member.index(), Behavior::Stall);
    }
    run_with_paused_clock(async {
        let mut reader = group.start_reader(client.clone(), 1);
        wait_for_reads(&group, 1).await;
        group.add_batch(&[(0, 1)]);
        client.wait_until_certified(BatchNumber(1)).await;
        tokio::time::advance(MIN_HEDGE_DELAY).await;
        assert_eq!(group.read_to_end(&mut reader).await.pages.len(), 1);
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn pages_of_the_next_batch_are_requested_before_it_exists() {
    let mut group = Group::start_shared(1);
    let mut reader = group.start_reader(group.connect_client(), 1);
    group.add_batch(&[(0, 5 * PAGE_ENTRY_COUNT)]);
    assert_eq!(group.read_to_end(&mut reader).await.pages.len(), 5);
    wait_for_reads(&group, 5 + 4 * 5).await;
    for page_count in [2, 4] {
        group.add_batch(&[(0, page_count * PAGE_ENTRY_COUNT)]);
        assert_eq!(group.read_to_end(&mut reader).await.pages.len(), page_count);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn pages_are_spread_evenly_over_near_and_distant_members() {
    let mut group = Group::start_shared(1);
    for member in 1..MEMBER_COUNT {
        group.set_behavior(member, Behavior::Delay(Duration::from_millis(300)));
    }
    group.add_batch(&[(0, 15 * PAGE_ENTRY_COUNT)]);
    let client = group.connect_client();
    for _ in 0..3 {
        client.refresh_latest_batch().await;
    }
    assert_eq!(group.read_to_end(&mut group.start_reader(client, 1)).await.pages.len(), 15);
    let counts = list_read_counts(&group);
    assert!(counts.iter().all(|&count| count >= 1), "{counts:?}");
}

/// Every member holds its replies for longer than the hedge delay, as behind a busy uplink.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn busy_members_send_a_page_once() {
    let mut group = Group::start_shared(1);
    let delay = MIN_HEDGE_DELAY * 3;
    ALL_MEMBERS.for_each(|member| group.set_behavior(member, Behavior::Delay(delay)));
    group.add_batch(&[(0, PAGE_ENTRY_COUNT)]);
    let client = group.connect_client();
    client.record_certified_batch(BatchNumber(1));
    let mut reader = group.start_reader(client.clone(), 1);
    assert_eq!(group.read_to_end(&mut reader).await.pages.len(), 1);
    assert!(list_read_counts(&group).iter().sum::<usize>() >= 3);
    tokio::time::sleep(delay).await;
    let received_bytes: u64 = client.list_received_bytes().iter().sum();
    assert_eq!(received_bytes as usize / (PAGE_ENTRY_COUNT * BUCKET_ENTRY_BYTES), 1);
}

/// Each member that a newsroom asks needs a connection and its own IP packets.
#[tokio::test]
async fn current_newsroom_uses_f_plus_two_members() {
    let mut group = Group::start_shared(1);
    let mut newsroom = group.start_newsroom(0);
    let mut counts = Vec::new();
    // The 12 s exceed the interval of the probes in an idle cascade, and cover two acknowledgements.
    for _ in 0..13 {
        // A late page would be requested from further members.
        run_with_paused_clock(async {
            group.add_batch(&[(0, 1)]);
            group.expect_tips(&mut newsroom).await;
        })
        .await;
        tokio::time::sleep(Duration::from_secs(1)).await;
        counts.push(group.network.list_received_bytes()[&CASCADE].clone());
    }
    let is_used = |&member: &usize| counts[12][member] > counts[1][member];
    assert_eq!(ALL_MEMBERS.filter(is_used).count(), 4, "{counts:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn read_waits_until_the_server_has_taken_an_earlier_reply() {
    let mut group = Group::start_shared(1);
    group.add_batch(&[(0, 1)]);
    let store = group.get_store(0);
    let router = build_router(std::sync::Arc::new(move |_| Some(store.clone())));
    let (bucket, batch) = (get_bucket(0), BatchNumber(1));
    let query = ReadQuery { bucket, batch, page_index: 0, batch_count: 1, wait_ms: 0 };
    let send_read = async || {
        let request = Request::post(format!("/v1/cascades/{CASCADE}/buckets/read"));
        router.clone().oneshot(request.body(Body::from(encode(&query))).unwrap()).await.unwrap()
    };
    let mut responses = Vec::new();
    for _ in 0..READ_SLOT_COUNT {
        responses.push(send_read().await);
    }
    assert!(timeout(Duration::from_millis(500), send_read()).await.is_err());
    responses[0].extensions_mut().clear();
    assert!(timeout(TIMEOUT, send_read()).await.unwrap().status().is_success());
}
