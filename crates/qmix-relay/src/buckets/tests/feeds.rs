//! Downloads of large batches from the members' feeds.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures_util::{FutureExt, StreamExt};
use qmix_client::buckets::{BucketReader, FEED_LAG_TIMEOUT, FEED_TIMEOUT};
use qmix_crypto::BUCKET_ENTRY_BYTES;
use qmix_protocol::ids::BucketIndex;
use qmix_protocol::mailbox::{
    FEED_BATCH_COUNT, FeedCode, FeedQuery, LARGE_BATCH_PACKET_COUNT, PAGE_ENTRY_COUNT, PartShard,
};
use qmix_protocol::{BatchNumber, Epoch};
use tokio::task::spawn_blocking;
use tokio::time::advance;

use super::harness::{
    ALL_MEMBERS, Behavior, Group, MEMBER_COUNT, UNREACHED_OUTPUT_AGE, run_with_paused_clock,
    wait_until,
};

/// The entries per batch for which a reader follows copies at f+2 members, and shards at all.
const SMALL_ENTRY_COUNT: usize = 2;
const LARGE_ENTRY_COUNT: usize = 100;
const COPY_COUNT: usize = 4;

/// Adds a batch with `entry_count` entries in bucket 0 to `members`, and returns those entries. A batch
/// that `is_large` only claims to be so.
fn add_batch(group: &mut Group, entry_count: usize, is_large: bool, members: &[usize]) -> Vec<u8> {
    let build_entry = |index: u32| {
        let mut entry = [0, index].map(u32::to_be_bytes).concat();
        entry.resize(BUCKET_ENTRY_BYTES, index as u8);
        entry
    };
    let entries = Vec::from_iter((0..entry_count as u32).map(build_entry));
    let (output, certificate) = group.certify_entries(entries.clone(), Epoch(0), false);
    let mut statement = certificate.statement;
    statement.packet_count = LARGE_BATCH_PACKET_COUNT - u32::from(!is_large);
    group.deliver_batch(&(output, group.certify_statement(statement, 5)), members.iter().copied());
    entries.concat()
}

async fn expect_entries(group: &Group, reader: &mut BucketReader, expected: &[u8]) {
    let pages = group.read_to_end(reader).await.pages;
    assert!(Vec::from_iter(pages.iter().map(|page| &page.page().entries[..])).concat() == expected);
}

async fn expect_large_batch(group: &mut Group, reader: &mut BucketReader, entry_count: usize) {
    let entries = add_batch(group, entry_count, true, &Vec::from_iter(ALL_MEMBERS));
    expect_entries(group, reader, &entries).await;
}

fn count_due_reads(group: &Group) -> usize {
    group.members.iter().map(|member| member.due_read_count.load(Relaxed)).sum()
}

fn count_feed_requests(group: &Group) -> usize {
    group.members.iter().map(|member| member.feed_request_count.load(Relaxed)).sum()
}

fn list_followed_members(group: &Group) -> Vec<usize> {
    ALL_MEMBERS.filter(|&member| Arc::strong_count(&group.members[member].feed_token) > 1).collect()
}

async fn wait_for_feeds(group: &Group, feed_count: usize) -> Vec<usize> {
    wait_until("the feeds are open", || list_followed_members(group).len() == feed_count).await;
    list_followed_members(group)
}

fn start_group() -> Group {
    let mut group = Group::prepare(4);
    group.limits.max_output_age = UNREACHED_OUTPUT_AGE;
    ALL_MEMBERS.for_each(|member| group.start_store(member));
    group
}

/// Returns a reader of bucket 0 that has read a large batch, and the members that it then follows.
async fn start_reader(group: &mut Group, entry_count: usize) -> (BucketReader, Vec<usize>) {
    let mut reader = group.start_reader(group.connect_client(), 1);
    expect_large_batch(group, &mut reader, entry_count).await;
    let feed_count = if entry_count == SMALL_ENTRY_COUNT { COPY_COUNT } else { MEMBER_COUNT };
    (reader, wait_for_feeds(group, feed_count).await)
}

fn alter_shards(group: &Group, member: usize) {
    group.set_rewriter(member, |operation, _, reply| {
        match borsh::from_slice::<(u32, PartShard)>(&reply) {
            Ok((_, shard)) if operation == "feed" => {
                let bytes = shard.shard.iter().map(|byte| byte ^ 1).collect();
                PartShard { shard: bytes, ..shard }.encode_frame().into()
            }
            _ => reply,
        }
    });
}

#[tokio::test]
async fn large_bucket_needs_no_timer_or_request_while_two_members_cheat_and_one_lags() {
    let mut group = start_group();
    run_with_paused_clock(async {
        let (mut reader, _) = start_reader(&mut group, LARGE_ENTRY_COUNT).await;
        let read_count = count_due_reads(&group);
        group.set_behavior(1, Behavior::WithholdFeeds);
        alter_shards(&group, 0);
        for entry_count in [100, 0, 9 * PAGE_ENTRY_COUNT + 1] {
            let entries = add_batch(&mut group, entry_count, true, &[0, 1, 3, 4, 5, 6]);
            expect_entries(&group, &mut reader, &entries).await;
        }
        assert_eq!(count_due_reads(&group), read_count);
        assert_eq!(count_feed_requests(&group), MEMBER_COUNT);
    })
    .await;
}

#[tokio::test]
async fn small_bucket_needs_no_timer_while_three_of_its_four_members_withhold_or_lag() {
    let mut group = start_group();
    run_with_paused_clock(async {
        let (mut reader, members) = start_reader(&mut group, SMALL_ENTRY_COUNT).await;
        members[..3].iter().for_each(|&member| group.set_behavior(member, Behavior::WithholdFeeds));
        for entry_count in [3, 0, 1] {
            expect_large_batch(&mut group, &mut reader, entry_count).await;
        }
        assert_eq!(count_feed_requests(&group), COPY_COUNT);
        advance(FEED_LAG_TIMEOUT).await;
        expect_large_batch(&mut group, &mut reader, 1).await;
        let is_replaced = |member: &usize| !list_followed_members(&group).contains(member);
        wait_until("the three members are replaced", || members[..3].iter().all(is_replaced)).await;
        assert!(wait_for_feeds(&group, COPY_COUNT).await.contains(&members[3]));
    })
    .await;
}

#[tokio::test]
async fn reader_that_is_behind_keeps_its_feeds() {
    let mut group = start_group();
    run_with_paused_clock(async {
        let (client, bucket) = (group.connect_client(), BucketIndex(0));
        // The buffer holds one page, so the reader waits for its consumer.
        let buffer_bytes = 2 * SMALL_ENTRY_COUNT * BUCKET_ENTRY_BYTES;
        let mut reader = BucketReader::start_for_mailbox(
            client.clone(),
            bucket,
            1,
            BatchNumber(1),
            buffer_bytes,
        );
        let all_members = Vec::from_iter(ALL_MEMBERS);
        let mut entries = add_batch(&mut group, SMALL_ENTRY_COUNT, true, &all_members);
        let members = wait_for_feeds(&group, COPY_COUNT).await;
        for _ in 0..5 {
            let byte_counts = client.list_received_bytes();
            entries.extend(add_batch(&mut group, SMALL_ENTRY_COUNT, true, &all_members));
            let has_frame = |&member: &usize| {
                let byte_count = client.list_received_bytes()[member] - byte_counts[member];
                byte_count as usize > SMALL_ENTRY_COUNT * BUCKET_ENTRY_BYTES
            };
            wait_until("the frames arrive", || members.iter().all(has_frame)).await;
        }
        advance(FEED_LAG_TIMEOUT).await;
        expect_entries(&group, &mut reader, &entries).await;
        spawn_blocking(|| std::thread::sleep(FEED_TIMEOUT / 10)).await.unwrap();
        assert_eq!(count_feed_requests(&group), COPY_COUNT);
    })
    .await;
}

#[tokio::test]
async fn late_copy_is_requested_from_all_members_after_one_timeout() {
    let mut group = start_group();
    run_with_paused_clock(async {
        let client = group.connect_client();
        let mut reader = group.start_reader(client.clone(), 1);
        expect_large_batch(&mut group, &mut reader, SMALL_ENTRY_COUNT).await;
        let (members, read_count) =
            (wait_for_feeds(&group, COPY_COUNT).await, count_due_reads(&group));
        let others = Vec::from_iter(ALL_MEMBERS.filter(|member| !members.contains(member)));
        let entries = add_batch(&mut group, 1, true, &others);
        client.record_certified_batch(BatchNumber(2));
        spawn_blocking(|| std::thread::sleep(FEED_TIMEOUT / 10)).await.unwrap();
        assert_eq!(count_feed_requests(&group), COPY_COUNT);
        advance(FEED_TIMEOUT + Duration::from_millis(1)).await;
        expect_entries(&group, &mut reader, &entries).await;
        assert_eq!(count_due_reads(&group), read_count);
        wait_until("the late members are replaced", || {
            let followed_members = list_followed_members(&group);
            followed_members.len() == COPY_COUNT
                && others.iter().all(|member| followed_members.contains(member))
        })
        .await;
    })
    .await;
}

/// Two cheaters and three honest members can certify a batch, which gives only three right shards.
#[tokio::test]
async fn part_with_three_right_shards_is_read_from_pages_after_one_timeout() {
    for entry_count in [LARGE_ENTRY_COUNT, 5 * PAGE_ENTRY_COUNT] {
        let mut group = start_group();
        run_with_paused_clock(async {
            let client = group.connect_client();
            let mut reader = group.start_reader(client.clone(), 1);
            expect_large_batch(&mut group, &mut reader, LARGE_ENTRY_COUNT).await;
            wait_for_feeds(&group, MEMBER_COUNT).await;
            // The first two members in the reader's order cheat, and the next two lack the batch.
            let order = Vec::from_iter(client.member_order.iter().map(|member| member.index()));
            alter_shards(&group, order[0]);
            group.set_behavior(order[1], Behavior::Stall);
            let entries =
                add_batch(&mut group, entry_count, true, &[&order[..2], &order[4..]].concat());
            client.wait_until_certified(BatchNumber(2)).await;
            spawn_blocking(|| std::thread::sleep(FEED_TIMEOUT / 2)).await.unwrap();
            if entry_count == LARGE_ENTRY_COUNT {
                group.set_behavior(order[0], Behavior::Stall);
            }
            advance(FEED_TIMEOUT + Duration::from_millis(1)).await;
            expect_entries(&group, &mut reader, &entries).await;
            assert_eq!(count_feed_requests(&group), MEMBER_COUNT);
        })
        .await;
    }
}

#[tokio::test]
async fn member_with_a_wrong_shard_is_not_followed_again() {
    let mut group = start_group();
    run_with_paused_clock(async {
        let (mut reader, _) = start_reader(&mut group, LARGE_ENTRY_COUNT).await;
        alter_shards(&group, 0);
        // Three right shards cannot complete the part before the wrong one arrives.
        let batch = group.build_batch(&[(0, LARGE_ENTRY_COUNT)]);
        group.deliver_batch(&batch, 0..4);
        spawn_blocking(|| std::thread::sleep(FEED_TIMEOUT / 2)).await.unwrap();
        group.deliver_batch(&batch, 4..MEMBER_COUNT);
        assert_eq!(group.read_to_end(&mut reader).await.pages.len(), 1);
        expect_large_batch(&mut group, &mut reader, LARGE_ENTRY_COUNT).await;
        assert_eq!(wait_for_feeds(&group, 6).await, [1, 2, 3, 4, 5, 6]);
        assert_eq!(count_feed_requests(&group), MEMBER_COUNT);
    })
    .await;
}

/// The member sends each right shard too, after an earlier one that is repeated or enlarged.
#[tokio::test]
async fn member_that_sends_useless_shards_is_not_followed_again() {
    for (repeat_count, shard_bytes) in [(1000, 0), (1, 1 << 20)] {
        let mut group = start_group();
        run_with_paused_clock(async {
            let (mut reader, _) = start_reader(&mut group, LARGE_ENTRY_COUNT).await;
            group.set_rewriter(0, move |operation, _, reply| {
                let Ok((_, mut shard)) = borsh::from_slice::<(u32, PartShard)>(&reply) else {
                    return reply;
                };
                assert_eq!(operation, "feed");
                shard.certificate.statement.position.number.0 -= 1;
                shard.shard = vec![0; shard_bytes].into();
                [shard.encode_frame().repeat(repeat_count), reply].concat()
            });
            // The part needs the shard of member 0, or a later one.
            let batch = group.build_batch(&[(0, LARGE_ENTRY_COUNT)]);
            group.deliver_batch(&batch, 0..4);
            assert_eq!(wait_for_feeds(&group, 6).await, [1, 2, 3, 4, 5, 6]);
            group.deliver_batch(&batch, 4..MEMBER_COUNT);
            assert_eq!(group.read_to_end(&mut reader).await.pages.len(), 1);
            for _ in 0..2 {
                expect_large_batch(&mut group, &mut reader, LARGE_ENTRY_COUNT).await;
            }
            assert_eq!(count_feed_requests(&group), MEMBER_COUNT);
        })
        .await;
    }
}

/// Its shards are useless too, but they are not more than the bucket's.
#[tokio::test]
async fn member_whose_shards_arrive_after_their_batches_is_still_followed() {
    for (entry_count, required_count) in [(SMALL_ENTRY_COUNT, 1), (LARGE_ENTRY_COUNT, 4)] {
        let mut group = start_group();
        run_with_paused_clock(async {
            let (mut reader, members) = start_reader(&mut group, entry_count).await;
            let batches = [0, entry_count].map(|tip_count| group.build_batch(&[(0, tip_count)]));
            for batch in &batches {
                group.deliver_batch(batch, members[1..].iter().copied());
            }
            group.read_to_end(&mut reader).await;
            batches.iter().for_each(|batch| group.deliver_batch(batch, [members[0]]));
            // This part needs the shard of the late member.
            let entries = add_batch(&mut group, entry_count, true, &members[..required_count]);
            expect_entries(&group, &mut reader, &entries).await;
            assert_eq!(count_feed_requests(&group), members.len());
        })
        .await;
    }
}

#[tokio::test]
async fn reader_requests_pages_if_four_members_withhold_their_feeds() {
    let mut group = start_group();
    (0..4).for_each(|member| group.set_behavior(member, Behavior::WithholdFeeds));
    let (mut reader, _) = run_with_paused_clock(start_reader(&mut group, LARGE_ENTRY_COUNT)).await;
    let start_time = tokio::time::Instant::now();
    expect_large_batch(&mut group, &mut reader, LARGE_ENTRY_COUNT).await;
    assert!(start_time.elapsed() >= FEED_TIMEOUT);
}

#[tokio::test]
async fn reader_changes_its_feeds_with_the_sizes_of_its_bucket_and_of_the_batches() {
    let mut group = start_group();
    run_with_paused_clock(async {
        let (mut reader, _) = start_reader(&mut group, SMALL_ENTRY_COUNT).await;
        expect_large_batch(&mut group, &mut reader, LARGE_ENTRY_COUNT).await;
        wait_for_feeds(&group, MEMBER_COUNT).await;
        for index in 1..=FEED_BATCH_COUNT {
            let entries = add_batch(&mut group, 0, false, &Vec::from_iter(ALL_MEMBERS));
            expect_entries(&group, &mut reader, &entries).await;
            if index == FEED_BATCH_COUNT - 1 {
                wait_for_feeds(&group, COPY_COUNT).await;
            }
        }
        wait_for_feeds(&group, 0).await;
    })
    .await;
}

#[tokio::test]
async fn member_pushes_only_its_three_newest_certified_batches() {
    let mut group = start_group();
    (0..4).for_each(|_| drop(add_batch(&mut group, 1, true, &[0])));
    let (output, _) = group.build_batch(&[(0, 1)]);
    let store = group.get_store(0);
    store.store_output(BatchNumber(5), &output).unwrap();
    let open_feed = |number| {
        let (bucket, first_batch) = (BucketIndex(0), BatchNumber(number));
        store.open_feed(FeedQuery { bucket, first_batch, code: FeedCode::Copies }).boxed()
    };
    assert_eq!(open_feed(1).next().await, None);
    let mut frames = open_feed(2);
    for number in 2..=4 {
        let (_, shard): (u32, PartShard) =
            borsh::from_slice(&frames.next().await.unwrap()).unwrap();
        assert_eq!(shard.get_id(), (BatchNumber(number), 0));
    }
    assert_eq!(frames.next().now_or_never(), None);
}
