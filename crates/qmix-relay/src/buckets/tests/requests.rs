//! Which requests a reader sends, and when.

use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use qmix_protocol::BatchNumber;
use qmix_protocol::mailbox::PAGE_ENTRY_COUNT;

use super::harness::{ALL_MEMBERS, Behavior, Group, wait_until};

async fn wait_for_reads(group: &Group, min_count: usize) -> Instant {
    let counts = || group.members.iter().map(|member| member.read_count.load(Ordering::Relaxed));
    wait_until("the reads arrive", || counts().sum::<usize>() >= min_count).await;
    Instant::now()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn late_page_is_requested_from_two_more_members_at_once() {
    let group = Group::start_shared(1);
    ALL_MEMBERS.for_each(|member| group.set_behavior(member, Behavior::Stall));
    let client = group.connect_client();
    let _reader = group.start_reader(client.clone(), 1);
    let first_time = wait_for_reads(&group, 1).await;
    client.record_certified_batch(BatchNumber(1));
    let (second_time, third_time) =
        (wait_for_reads(&group, 2).await, wait_for_reads(&group, 3).await);
    assert!(third_time - second_time < (second_time - first_time) * 3 / 4);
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
async fn pages_are_not_requested_from_distant_members() {
    let mut group = Group::start_shared(1);
    let distant_members = [0, 3];
    for member in distant_members {
        group.set_behavior(member, Behavior::Delay(Duration::from_secs(3)));
    }
    group.add_batch(&[(0, 15 * PAGE_ENTRY_COUNT)]);
    let client = group.connect_client();
    for _ in 0..3 {
        client.refresh_latest_batch().await;
    }
    assert_eq!(group.read_to_end(&mut group.start_reader(client, 1)).await.pages.len(), 15);
    let counts =
        distant_members.map(|member| group.members[member].read_count.load(Ordering::Relaxed));
    assert!(counts.iter().all(|&count| count <= 1), "{counts:?}; expected at most the first page");
}
