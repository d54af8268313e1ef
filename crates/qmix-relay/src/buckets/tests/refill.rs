//! A store that lacks something gets it from its peers. Each test ends with that store serving alone.

use qmix_protocol::BatchNumber;

use super::harness::{ALL_MEMBERS, Behavior, Group, UNREACHED_OUTPUT_AGE, flip_last_bytes};
use crate::buckets::BucketStore;

pub async fn stop_other_stores(group: &mut Group) {
    for member in 1..ALL_MEMBERS.end {
        group.stop_store(member).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn gaps_are_refilled_despite_byzantine_peers() {
    let mut group = Group::start(4);
    group.set_behavior(1, Behavior::ClaimDeleted);
    group.set_behavior(2, Behavior::AlterEntry);
    for first_member in [1, 0, 1, 1, 0, 1] {
        let batch = group.build_batch(&[(0, 600), (3, 2)]);
        group.deliver_batch(&batch, first_member..5);
    }
    group.wait_until_settled(ALL_MEMBERS).await;
    stop_other_stores(&mut group).await;
    for mailbox in [0, 3] {
        group.expect_tips(&mut group.start_newsroom(mailbox)).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn empty_disk_is_refilled_with_what_is_still_needed() {
    let mut group = Group::start(4);
    group.add_batch(&[(0, 5), (2, 5)]);
    for mailbox in 0..3 {
        group.fetch_and_acknowledge(mailbox).await;
    }
    group.add_batch(&[(3, 300)]);
    group.wait_until_settled(ALL_MEMBERS).await;
    group.wipe_store(0).await;
    group.start_store(0);
    group.wait_until_settled([0]).await;
    // The peer may still be deleting the acknowledged pages.
    let has_same_size = |store: &BucketStore| {
        store.get_status().stored_bytes == group.get_store(1).get_status().stored_bytes
    };
    group.wait_for_stores("the sizes are equal", [0], has_same_size).await;
    stop_other_stores(&mut group).await;
    group.expect_tips(&mut group.start_newsroom(3)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn output_and_certificate_at_different_members_are_joined() {
    let mut group = Group::start(2);
    let (output, certificate) = group.build_batch(&[(0, 3)]);
    group.get_store(0).store_output(BatchNumber(1), &output).unwrap();
    group.stop_store(0).await;
    group.get_store(6).publish_output(&certificate).unwrap();
    // Batch 1 is then not the latest, and its certificate outlives the age limit.
    let batch = group.build_batch(&[(0, 1)]);
    group.deliver_batch(&batch, 1..6);
    tokio::time::sleep(group.limits.max_output_age * 3).await;
    group.start_store(0);
    group.expect_tips(&mut group.start_newsroom(0)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn damaged_output_files_are_replaced() {
    let mut group = Group::prepare(2);
    ALL_MEMBERS.skip(1).for_each(|member| group.start_store(member));
    let limits = group.limits;
    group.limits.max_output_age = UNREACHED_OUTPUT_AGE;
    group.start_store(0);
    group.add_batch(&[(0, 3)]);
    group.add_batch(&[(0, 3)]);
    group.stop_store(0).await;
    let outputs = group.get_path(0).join("outputs");
    flip_last_bytes(&outputs.join("1.output"), 3000);
    std::fs::File::options()
        .write(true)
        .open(outputs.join("2.output"))
        .unwrap()
        .set_len(30)
        .unwrap();
    group.limits = limits;
    group.start_store(0);
    group.wait_until_settled([0]).await;
    let is_repaired = |store: &BucketStore| store.lock_state().damaged_ranges.is_empty();
    group.wait_for_stores("the damage is repaired", [0], is_repaired).await;
    stop_other_stores(&mut group).await;
    group.expect_tips(&mut group.start_newsroom(0)).await;
}
