//! Prints the download times in `docs/performance.md`, which has the command.

use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use qmix_client::buckets::BucketReader;
use qmix_crypto::{MAX_TIP_BYTES, TipId};
use qmix_newsroom::{Follower, Inbox};
use qmix_protocol::BatchNumber;
use qmix_protocol::ids::BucketIndex;
use tokio::task::JoinSet;

use super::harness::{ALL_MEMBERS, Behavior, Group, MAILBOXES_PER_BUCKET, TIMEOUT, get_key};
use crate::buckets::LIMITS;

/// Fills one bucket, of which every eighth entry is for mailbox 0, and times a new inbox. All seven
/// servers answer from one store, which has the entries in its backlog.
async fn measure_catch_up(batch_count: usize, entries_per_batch: usize) {
    let mut group = Group::prepare(2);
    group.limits = crate::buckets::Limits { max_output_age: Duration::ZERO, ..LIMITS };
    group.start_shared_store();
    let mut tip_count = 0;
    for batch in 0..batch_count {
        let build_tip = |index: usize| {
            let is_own = (batch * entries_per_batch + index).is_multiple_of(8);
            tip_count += u64::from(is_own);
            let body = if is_own { vec![b'x'; MAX_TIP_BYTES] } else { Vec::new() };
            (usize::from(!is_own), TipId(rand::random()), body)
        };
        let batch = group.build_batch_of_tips((0..entries_per_batch).map(build_tip).collect());
        group.deliver_batch(&batch, [0]);
    }
    group.wait_until_settled([0]).await;
    for round_trip in [0, 600].map(Duration::from_millis) {
        ALL_MEMBERS.for_each(|member| group.set_behavior(member, Behavior::Delay(round_trip)));
        let network = qmix_newsroom::ExitNetwork::new(group.directory.subscribe(), None);
        // Mailbox 1 never acknowledges, so nothing is deleted between the runs.
        let inbox = Inbox::open(&group.root.path().join(format!("{round_trip:?}.inbox"))).unwrap();
        let start_time = Instant::now();
        let follower = Follower::start(&network, get_key(0), inbox.clone()).unwrap();
        assert_eq!(follower.get_monitor().wait_until_caught_up(TIMEOUT).await, []);
        let elapsed = start_time.elapsed();
        assert_eq!(inbox.count_tips().unwrap().total, tip_count);
        let read_count: usize =
            group.members.iter().map(|member| member.read_count.swap(0, Relaxed)).sum();
        println!(
            "{batch_count} batches of {entries_per_batch}, {round_trip:?} delay: {elapsed:.1?}, {read_count} reads"
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "a measurement that writes 5 GB"]
async fn measure_catch_up_on_large_batches() {
    measure_catch_up(100, 10_000).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "a measurement that writes 5 GB"]
async fn measure_catch_up_on_small_batches() {
    measure_catch_up(20_000, 50).await;
}

/// Prints the time from a batch's certificate until a reader has all of its 24 pages. Each request
/// takes a round trip of 600 ms to reach its store. Two members stall from batch 6 on.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "a measurement"]
async fn measure_delivery_past_stalling_members() {
    let mut group = Group::start_shared(2);
    let round_trip = Duration::from_millis(600);
    ALL_MEMBERS.for_each(|member| group.set_behavior(member, Behavior::Delay(round_trip)));
    let mut reader = group.start_reader(group.connect_client(), 1);
    for number in 1..=10 {
        let batch = group.build_batch(&[(0, 6000)]);
        tokio::time::sleep(Duration::from_secs(1)).await;
        if number == 6 {
            [1, 4].into_iter().for_each(|member| group.set_behavior(member, Behavior::Stall));
        }
        group.deliver_batch(&batch, [0]);
        let start_time = Instant::now();
        group.read_to_end(&mut reader).await;
        println!("batch {number}: {:.2?}", start_time.elapsed());
    }
}

/// Prints what each member sends to 8 readers of each of 12 buckets, whose sizes follow the lab's
/// skew. Round trips are 100 to 600 ms, and then 2 s more, as behind busy uplinks.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "a measurement"]
async fn measure_bytes_per_member() {
    let tip_counts = [2600, 500, 280, 200, 150, 120, 100, 85, 70, 60, 50, 40];
    let tips = Vec::from_iter((0..).step_by(MAILBOXES_PER_BUCKET).zip(tip_counts));
    let mut group = Group::start_shared(tips.len() * MAILBOXES_PER_BUCKET);
    let set_delays = |group: &Group, extra_ms: u64| {
        for member in ALL_MEMBERS {
            let delay = Duration::from_millis(extra_ms + 100 + member as u64 * 500 / 6);
            group.set_behavior(member, Behavior::DelayReply(delay));
        }
    };
    set_delays(&group, 0);
    let (mut clients, mut readers, mut watchers) = (Vec::new(), Vec::new(), JoinSet::new());
    for index in 0..8 * tips.len() as u32 {
        let (client, bucket) = (group.connect_client(), BucketIndex(index / 8));
        clients.push(client.clone());
        let first_batch = BatchNumber(1);
        readers.push(BucketReader::start_for_mailbox(
            client.clone(),
            bucket,
            1,
            first_batch,
            1 << 27,
        ));
        watchers.spawn(async move { client.watch_certificates().await });
    }
    let sum_bytes = |member| clients.iter().map(|item| item.list_received_bytes()[member]).sum();
    let list_bytes = || -> Vec<u64> { ALL_MEMBERS.map(sum_bytes).collect() };
    for extra_ms in [0, 2000] {
        set_delays(&group, extra_ms);
        let start_bytes = list_bytes();
        for _ in 0..8 {
            tokio::time::sleep(Duration::from_secs(1)).await;
            group.add_batch(&tips);
            join_all(readers.iter_mut().map(|reader| group.read_to_end(reader))).await;
        }
        let pairs = list_bytes().into_iter().zip(start_bytes);
        let megabytes = Vec::from_iter(pairs.map(|(end, start)| (end - start) / 1_000_000));
        let read_count: usize =
            group.members.iter().map(|member| member.read_count.swap(0, Relaxed)).sum();
        println!("{extra_ms} ms more: {megabytes:?} MB, {read_count} reads");
    }
}
