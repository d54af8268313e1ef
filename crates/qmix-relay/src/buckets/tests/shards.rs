//! Downloads of large batches as shards from all members.

use std::sync::atomic::Ordering::Relaxed;

use qmix_client::buckets::{BucketReader, SHARD_TIMEOUT};
use qmix_crypto::BUCKET_ENTRY_BYTES;
use qmix_protocol::context::encode;
use qmix_protocol::ids::BucketIndex;
use qmix_protocol::mailbox::{
    CODED_BATCH_COUNT, LARGE_BATCH_PACKET_COUNT, PAGE_ENTRY_COUNT, PartShard, ShardQuery,
};
use qmix_protocol::{BatchNumber, Epoch};

use super::harness::{
    ALL_MEMBERS, Behavior, Group, MEMBER_COUNT, UNREACHED_OUTPUT_AGE, run_with_paused_clock,
    wait_until,
};

/// Adds a batch with `entry_count` entries in `bucket`, and returns them.
fn add_batch(group: &mut Group, bucket: u32, entry_count: usize) -> Vec<u8> {
    let build_entry = |index: u32| {
        let mut entry = [bucket, index].map(u32::to_be_bytes).concat();
        entry.resize(BUCKET_ENTRY_BYTES, index as u8);
        entry
    };
    let entries = Vec::from_iter((0..entry_count as u32).map(build_entry));
    let batch = group.certify_entries(entries.clone(), Epoch(0), false);
    group.deliver_batch(&batch, ALL_MEMBERS);
    entries.concat()
}

async fn read_entries(group: &Group, reader: &mut BucketReader) -> Vec<u8> {
    let pages = group.read_to_end(reader).await.pages;
    Vec::from_iter(pages.iter().map(|page| &page.page().entries[..])).concat()
}

fn count_due_reads(group: &Group) -> usize {
    group.members.iter().map(|member| member.due_read_count.load(Relaxed)).sum()
}

fn count_shard_requests(group: &Group) -> usize {
    group.members.iter().map(|member| member.shard_request_count.load(Relaxed)).sum()
}

fn start_group() -> Group {
    let mut group = Group::prepare(4);
    group.limits.max_output_age = UNREACHED_OUTPUT_AGE;
    ALL_MEMBERS.for_each(|member| group.start_store(member));
    group
}

/// Returns a reader of bucket 0 that has read a large batch, and waits for shards of the next two.
async fn start_coded_reader(group: &mut Group) -> BucketReader {
    let mut reader = group.start_reader(group.connect_client(), 1);
    add_batch(group, 1, LARGE_BATCH_PACKET_COUNT as usize);
    assert!(read_entries(group, &mut reader).await.is_empty());
    wait_until("the shards are requested", || count_shard_requests(group) == 2 * MEMBER_COUNT)
        .await;
    reader
}

/// No timer fires, and no page is requested from a single member.
async fn expect_batches_from_shards(mut group: Group) {
    run_with_paused_clock(async {
        let mut reader = start_coded_reader(&mut group).await;
        let read_count = count_due_reads(&group);
        // The last batch has a second part, which the reader does not expect.
        for entry_count in [3, 0, 20 * PAGE_ENTRY_COUNT + 1] {
            let entries = add_batch(&mut group, 0, entry_count);
            assert!(read_entries(&group, &mut reader).await == entries);
        }
        assert_eq!(count_due_reads(&group), read_count);
    })
    .await;
}

#[tokio::test]
async fn large_batch_waits_for_no_timer_while_two_members_withhold_their_shards() {
    let group = start_group();
    [1, 4].into_iter().for_each(|member| group.set_behavior(member, Behavior::WithholdShards));
    expect_batches_from_shards(group).await;
}

#[tokio::test]
async fn large_batch_waits_for_no_timer_while_two_members_alter_their_shards() {
    let group = start_group();
    for member in [0, 2] {
        group.set_rewriter(member, |operation, _, reply| match borsh::from_slice(&reply) {
            Ok(Some(PartShard { certificate, summary, shard })) if operation == "shard" => {
                let shard = shard.iter().map(|byte| byte ^ 1).collect();
                encode(&Some(PartShard { certificate, summary, shard }))
            }
            _ => reply,
        });
    }
    expect_batches_from_shards(group).await;
}

#[tokio::test]
async fn reader_requests_pages_after_the_timeout_if_three_members_withhold_their_shards() {
    let mut group = start_group();
    (0..3).for_each(|member| group.set_behavior(member, Behavior::WithholdShards));
    let mut reader = run_with_paused_clock(start_coded_reader(&mut group)).await;
    let start_time = tokio::time::Instant::now();
    let entries = add_batch(&mut group, 0, 5);
    assert!(read_entries(&group, &mut reader).await == entries);
    assert!(start_time.elapsed() >= SHARD_TIMEOUT);
    run_with_paused_clock(async {
        let entries = add_batch(&mut group, 0, 7);
        assert!(read_entries(&group, &mut reader).await == entries);
    })
    .await;
    assert_eq!(count_shard_requests(&group), 2 * MEMBER_COUNT);
}

#[tokio::test]
async fn reader_stops_requesting_shards_when_batches_stay_small() {
    let mut group = start_group();
    run_with_paused_clock(async {
        let mut reader = start_coded_reader(&mut group).await;
        for _ in 0..CODED_BATCH_COUNT + 3 {
            let entries = add_batch(&mut group, 0, 2);
            assert!(read_entries(&group, &mut reader).await == entries);
        }
    })
    .await;
    // A request to one of the two slowest members may be cancelled before it arrives.
    let batch_count = CODED_BATCH_COUNT as usize;
    assert!((5 * batch_count..=7 * batch_count).contains(&count_shard_requests(&group)));
}

#[tokio::test]
async fn member_serves_shards_only_of_its_three_newest_certified_batches() {
    let mut group = start_group();
    (0..4).for_each(|_| drop(add_batch(&mut group, 0, 1)));
    let (output, _) = group.build_batch(&[(0, 1)]);
    let store = group.get_store(0);
    store.store_output(BatchNumber(5), &output).unwrap();
    for (number, part_index, is_served) in [
        (1, 0, false),
        (2, 0, true),
        (4, 0, true),
        (4, 1, false),
        (4, u32::MAX, false),
        (5, 0, false),
    ] {
        let (bucket, batch) = (BucketIndex(0), BatchNumber(number));
        let query = ShardQuery { bucket, batch, part_index, wait_ms: 0 };
        let (reply, _) = store.read_shard(query).await.unwrap();
        let shard: Option<PartShard> = borsh::from_slice(&reply).unwrap();
        assert_eq!(shard.is_some(), is_served, "{query:?}");
    }
}
