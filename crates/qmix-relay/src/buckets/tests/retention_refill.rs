//! The refill of acknowledged pages with slow holders, with cheaters, and without space.

use std::fs;
use std::time::{Duration, SystemTime};

use qmix_protocol::BatchNumber;
use qmix_protocol::context::encode;
use qmix_protocol::mailbox::{ReadQuery, ReadReply};
use tokio::time::sleep;

use super::disk_losses::{set_modified_time, start_with_retained_files};
use super::harness::{Behavior, Group, TEST_LIMITS, TIMEOUT, wait_until};
use crate::buckets::floor_history::compute_hour;
use crate::buckets::{BucketStore, LIMITS};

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

/// Makes the stopped `member` remember that bucket 0 has had `floor` for one retention period.
pub fn write_past_floor(group: &Group, member: usize, floor: u64) {
    let (directory, first_hour) =
        (group.get_path(member).join("floor-history"), compute_hour(LIMITS.retention) - 1);
    fs::create_dir_all(&directory).unwrap();
    for hour in first_hour..compute_hour(Duration::ZERO) {
        fs::write(directory.join(hour.to_string()), encode(&vec![BatchNumber(floor)])).unwrap();
    }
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
    assert_eq!(group.read_first_page(0, 1).await, ReadReply::Pages(Vec::new()));
    group.start_store(1);
    wait_for_page(&group, 1).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn wiped_member_reports_the_deletion_of_an_expired_batch_while_two_peers_are_down() {
    let mut group = start_with_two_holders().await;
    for member in 1..6 {
        group.stop_store(member).await;
        write_past_floor(&group, member, 1);
    }
    [0, 3, 4, 5].into_iter().for_each(|member| group.start_store(member));
    group.wait_until_complete(0, 1).await;
    let has_expiry =
        |store: &BucketStore| store.lock_state().expired_floors.values().eq([&BatchNumber(1)]);
    group.wait_for_stores("the batch has expired", [0], has_expiry).await;
    assert_eq!(group.read_first_page(0, 1).await, ReadReply::DeletedThrough(BatchNumber(1)));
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

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn refilled_pages_expire_once_three_peers_have_known_them_as_acknowledged_for_a_week() {
    let mut group = start_with_retained_files(2).await;
    let has_history = || {
        let entries =
            fs::read_dir(group.get_path(3).join("floor-history")).into_iter().flatten().flatten();
        let mut files = entries.filter_map(|entry| fs::read(entry.path()).ok());
        files.any(|file| file == encode(&vec![BatchNumber(2)]))
    };
    wait_until("the floors are recorded", has_history).await;
    group.wipe_store(0).await;
    // Two cheaters overstate the past floors, and so count for batch 1 only together with member 3.
    for member in 1..3 {
        group.set_rewriter(member, |operation, _, response| match operation {
            "past-floors" => encode(&vec![BatchNumber(9)]),
            _ => response,
        });
    }
    group.start_store(0);
    group.wait_until_complete(0, 2).await;
    group.wait_until_settled([0]).await;
    group.expect_page(0, 1).await;

    group.stop_store(3).await;
    write_past_floor(&group, 3, 1);
    group.start_store(3);
    let has_expired = |store: &BucketStore| {
        let status = store.get_status();
        status.oldest_retained_batch == Some(BatchNumber(2))
            && status.retained_bytes == status.stored_bytes
    };
    group.wait_for_stores("only batch 1 expires", [0], has_expired).await;
    group.expect_page(0, 2).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn page_that_was_acknowledged_late_outlives_its_file_after_a_loss_of_the_backlog() {
    let mut group = start_with_retained_files(2).await;
    for is_expired in [false, true] {
        group.stop_store(0).await;
        if is_expired {
            write_past_floor(&group, 0, 1);
            (1..=2).for_each(|batch| {
                set_modified_time(&group, batch, SystemTime::now() - LIMITS.retention)
            });
        } else {
            fs::remove_file(group.get_path(0).join("backlog.sqlite")).unwrap();
        }
        group.start_store(0);
        let is_refilled =
            |store: &BucketStore| store.backlog.get_evicted_batch().unwrap().is_some();
        group.wait_for_stores("the first refill is recorded", [0], is_refilled).await;
    }
    let has_no_file = |store: &BucketStore| store.retained_files.count_bytes() == 0;
    group.wait_for_stores("the files expire", [0], has_no_file).await;
    group.expect_page(0, 2).await;
    assert!(
        group
            .get_store(0)
            .backlog
            .find_page(Default::default(), BatchNumber(1), 0)
            .unwrap()
            .is_none()
    );
}

/// A refill is one release, so counting its pages would delete all of them for the next file.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "retained data takes more than half of the space")]
async fn known_issue_refilled_pages_and_retained_files_take_at_most_half_of_the_space() {
    // Each batch takes about 212 kB.
    const FREE_BYTES: u64 = 300_000;
    let mut group = start_with_retained_files(1).await;
    group.wipe_store(0).await;
    *group.members[0].free_bytes.lock().unwrap() = Some(FREE_BYTES);
    group.start_store(0);
    wait_for_page(&group, 1).await;
    group.add_batch(&[(0, 100)]);
    group.fetch_and_acknowledge(0).await;
    group.wait_until_settled([0]).await;
    let is_measured = |store: &BucketStore| {
        let status = store.get_status();
        status.acknowledged_batch.0 == 2 && status.retained_bytes == status.stored_bytes
    };
    group.wait_for_stores("all data counts as retained", [0], is_measured).await;
    let retained_bytes = group.get_store(0).get_status().retained_bytes;
    assert!(retained_bytes <= FREE_BYTES, "retained data takes more than half of the space");
}
