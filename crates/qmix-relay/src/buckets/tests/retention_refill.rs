//! The refill of acknowledged pages with slow holders, with cheaters, and without space.

use std::time::Duration;

use qmix_protocol::BatchNumber;
use qmix_protocol::context::encode;
use qmix_protocol::mailbox::{ReadQuery, ReadReply};
use tokio::time::sleep;

use super::disk_losses::start_with_retained_files;
use super::harness::{Behavior, Group, TEST_LIMITS, TIMEOUT};
use crate::buckets::BucketStore;

/// Exceeds the time for which a download waits after a quorum of deletions.
const SLOW_REPLY_DELAY: Duration = Duration::from_secs(3);

/// Returns a group in which only members 1 and 2 retain batch 1. Member 0 is stopped and wiped.
async fn start_with_two_holders() -> Group {
    let mut group = start_with_retained_files(1).await;
    (3..7).for_each(|member| *group.members[member].free_bytes.lock().unwrap() = Some(0));
    group.wait_until_empty(3..7).await;
    group.wipe_store(0).await;
    group
}

async fn wait_for_page(group: &Group, batch: u64) {
    let has_page = |store: &BucketStore| {
        store.backlog.find_page(Default::default(), BatchNumber(batch), 0).unwrap().is_some()
    };
    group.wait_for_stores("the page is refilled", [0], has_page).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn wiped_member_waits_for_two_slow_holders_and_claims_no_deletion() {
    let mut group = start_with_two_holders().await;
    (1..3).for_each(|member| group.set_behavior(member, Behavior::DelayReply(SLOW_REPLY_DELAY)));
    group.limits.refill_interval = TIMEOUT;
    group.start_store(0);
    let watch_answers = async {
        loop {
            let reply = group.read_first_page(0, 1).await;
            assert!(matches!(reply, ReadReply::Pages(_)), "{reply:?}");
            sleep(TEST_LIMITS.maintenance_interval).await;
        }
    };
    tokio::select! {
        () = group.wait_until_complete(0, 1) => group.expect_page(0, 1).await,
        never = watch_answers => never,
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn wiped_member_recovers_without_two_holders_and_refills_when_they_return() {
    let mut group = start_with_two_holders().await;
    for member in 1..3 {
        group.stop_store(member).await;
    }
    group.start_store(0);
    group.wait_until_complete(0, 1).await;
    assert_eq!(group.read_first_page(0, 1).await, ReadReply::DeletedThrough(BatchNumber(1)));
    group.start_store(1);
    wait_for_page(&group, 1).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn refill_that_is_skipped_for_lack_of_space_is_repeated() {
    let mut group = start_with_retained_files(1).await;
    group.wipe_store(0).await;
    group.limits.reserved_bytes = 1;
    *group.members[0].free_bytes.lock().unwrap() = Some(0);
    group.start_store(0);
    group.wait_until_complete(0, 1).await;
    *group.members[0].free_bytes.lock().unwrap() = None;
    wait_for_page(&group, 1).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn cheaters_that_serve_expired_batches_slowly_do_not_prolong_a_recovery() {
    const BATCH_COUNT: u64 = 20;
    let mut group = Group::prepare(1);
    for member in 0..7 {
        group.limits.retention = if matches!(member, 1 | 2) { TIMEOUT * 9 } else { Duration::ZERO };
        group.start_store(member);
    }
    (0..BATCH_COUNT).for_each(|_| group.add_batch(&[(0, 1)]));
    group.fetch_and_acknowledge(0).await;
    group.wait_until_empty(3..7).await;
    group.wipe_store(0).await;
    for member in 1..3 {
        group.set_behavior(member, Behavior::DelayReply(Duration::from_millis(900)));
        group.set_rewriter(member, |operation, _, response| match borsh::from_slice(&response) {
            Ok(ReadReply::Pages(mut pages)) if operation == "read" => {
                pages.truncate(1);
                encode(&ReadReply::Pages(pages))
            }
            _ => response,
        });
    }
    group.limits.retention = TIMEOUT * 9;
    group.start_store(0);
    group.wait_until_complete(0, BATCH_COUNT).await;
    let last_page =
        group.get_store(0).backlog.find_page(Default::default(), BatchNumber(BATCH_COUNT), 0);
    assert!(last_page.unwrap().is_none(), "the recovery waited for all pages of the cheaters");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn one_peer_that_claims_a_deletion_of_skipped_pages_raises_no_floor() {
    let mut group = start_with_two_holders().await;
    for member in 1..3 {
        group.set_rewriter(member, |operation, body, response| match borsh::from_slice(body) {
            Ok(ReadQuery { .. }) if operation == "read" => {
                encode(&ReadReply::DeletedThrough(BatchNumber(9)))
            }
            _ => response,
        });
    }
    group.limits.refill_interval = TIMEOUT;
    group.start_store(0);
    group.wait_until_complete(0, 1).await;
    assert_eq!(group.get_store(0).lock_state().floors.listed, [BatchNumber(1)]);
}
