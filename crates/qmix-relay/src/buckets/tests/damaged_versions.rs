//! A damaged version field is no newer format, and another network's store is not this one's.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use qmix_crypto::Digest;
use qmix_protocol::BatchNumber;
use qmix_protocol::ids::BucketIndex;

use super::harness::{ALL_MEMBERS, Group, UNREACHED_OUTPUT_AGE, list_files};
use crate::buckets::BucketStore;

fn overwrite_bytes(path: &Path, offset: u64, bytes: &[u8]) {
    fs::File::options().write(true).open(path).unwrap().write_all_at(bytes, offset).unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn flipped_bit_in_a_version_field_loses_nothing() {
    let mut group = Group::prepare(1).start_with_two_batches().await;
    group.limits.max_output_age = UNREACHED_OUTPUT_AGE;
    for member in ALL_MEMBERS {
        group.stop_store(member).await;
    }
    group.start_store(0);
    group.add_batch(&[(0, 3)]);
    let has_saved_batch = |store: &BucketStore| {
        store.get_status().acknowledged_batch.0 == 0
            && store.backlog.load_snapshot().unwrap().floors.unlisted.0 == 3
    };
    group.wait_for_stores("the certificate is saved", [0], has_saved_batch).await;
    for mask in [0, 1, 2, 7, 8, 31].map(|bit| 1u32 << bit) {
        group.stop_store(0).await;
        overwrite_bytes(&group.get_path(0).join("outputs/3.output"), 0, &(1 ^ mask).to_le_bytes());
        // Version 0 is that of an empty database. Such a file is replaced and refilled.
        if mask != 4 {
            overwrite_bytes(
                &group.get_path(0).join("backlog.sqlite"),
                60,
                &(4 ^ mask).to_be_bytes(),
            );
        }
        group.start_store(0);
        for batch in 1..=3 {
            group.expect_page(0, batch).await;
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn output_file_with_an_overwritten_first_sector_is_refilled() {
    let mut group = Group::prepare(1);
    group.limits.max_output_age = UNREACHED_OUTPUT_AGE;
    ALL_MEMBERS.for_each(|member| group.start_store(member));
    for (batch, byte) in [(1, 0), (2, 0x55)] {
        group.add_batch(&[(0, 3)]);
        group.stop_store(0).await;
        let path = group.get_path(0).join(format!("outputs/{batch}.output"));
        overwrite_bytes(&path, 0, &[byte; 512]);
        group.start_store(0);
        group.wait_until_complete(0, batch).await;
        group.expect_page(0, batch).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn store_of_another_network_is_neither_used_nor_changed() {
    let mut group = Group::prepare(3).start_with_two_batches().await;
    for mailbox in 0..2 {
        group.fetch_and_acknowledge(mailbox).await;
    }
    let get_floor = |store: &BucketStore| store.lock_state().floors.get(BucketIndex(0));
    let has_saved_floor = |store: &BucketStore| {
        store.backlog.load_snapshot().unwrap().floors.get(BucketIndex(0)) == BatchNumber(2)
    };
    group.wait_for_stores("the floor is saved", [0], has_saved_floor).await;
    group.stop_store(0).await;
    let path_count = list_files(&group.get_path(0)).len();

    let cascade = group.directory.borrow().cascades[0].clone();
    let other_committee = cascade.build_committees(Digest([1; 32])).unwrap().remove(0);
    let committee = std::mem::replace(&mut group.configs[0].signer.committee, other_committee);
    let store: Arc<BucketStore> = group.open_store(0).unwrap();
    assert_eq!(get_floor(&store), BatchNumber(0));
    assert!(store.backlog.get_usage().unwrap().is_empty());
    drop(store);

    group.configs[0].signer.committee = committee;
    assert_eq!(get_floor(&group.open_store(0).unwrap()), BatchNumber(2));
    assert_eq!(list_files(&group.get_path(0)).len(), path_count);
}
