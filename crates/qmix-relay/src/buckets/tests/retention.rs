//! Acknowledged batches stay while there is space, and readers know when they are gone.

use std::time::Duration;

use qmix_newsroom::{Inbox, KeyRing, Notice, RingFollower};
use qmix_protocol::BatchNumber;
use qmix_protocol::directory::{Mailbox, MailboxState};

use super::harness::{
    ALL_MEMBERS, Behavior, CASCADE, Group, build_mailbox, get_key, list_files, wait_until,
};
use crate::buckets::{ArchiveConfig, BucketStore, LIMITS, Limits};

fn start_with_retention(mut group: Group) -> Group {
    let Limits { retention, reserved_bytes, .. } = LIMITS;
    group.limits = Limits { retention, reserved_bytes, ..group.limits };
    ALL_MEMBERS.for_each(|member| group.start_store(member));
    group
}

/// Returns a group that has deleted `batch_count` batches, and whose next batch has a tip for the new
/// mailbox 1 of version 2.
pub async fn start_with_new_mailbox(batch_count: usize) -> Group {
    let mut group = Group::start(1);
    (0..batch_count).for_each(|_| group.add_batch(&[]));
    group.fetch_and_acknowledge(0).await;
    group.wait_until_empty(ALL_MEMBERS).await;
    group.change_client_directory(|directory| directory.mailboxes.push(build_mailbox(1, 2)));
    group.update_store_directory();
    group.add_batch(&[(1, 1)]);
    group.wait_until_settled(ALL_MEMBERS).await;
    group
}

async fn wait_until_acknowledged(group: &Group, batch: u64) {
    let is_acknowledged = |store: &BucketStore| {
        let status = store.get_status();
        status.acknowledged_batch.0 == batch
            && status.lagging_mailbox_count == 0
            && status.retained_bytes == status.stored_bytes
    };
    group.wait_for_stores("the batch is acknowledged", ALL_MEMBERS, is_acknowledged).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn three_members_with_space_restore_an_inbox_despite_two_cheaters() {
    let mut group = start_with_retention(Group::prepare(1));
    group.add_batch(&[(0, 600)]);
    group.add_batch(&[(0, 1)]);
    group.fetch_and_acknowledge(0).await;
    wait_until_acknowledged(&group, 2).await;
    let key = get_key(0).get_public().acknowledgement_key;
    assert_eq!(group.connect_client().fetch_acknowledged_batch(key).await, BatchNumber(2));
    for member in [0, 1] {
        group.set_behavior(member + 2, Behavior::ClaimDeleted);
        *group.members[member].free_bytes.lock().unwrap() = Some(0);
    }
    group.wait_until_empty([0, 1]).await;
    for member in 4..7 {
        group.stop_store(member).await;
        group.start_store(member);
    }
    group.fetch_and_acknowledge(0).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn lack_of_space_deletes_the_oldest_retained_data_and_nothing_unacknowledged() {
    let mut group = start_with_retention(Group::prepare(3));
    group.add_batch(&[(0, 100), (2, 1)]);
    group.add_batch(&[(0, 10)]);
    group.wait_until_settled(ALL_MEMBERS).await;
    group.fetch_and_acknowledge(0).await;
    group.fetch_and_acknowledge(1).await;
    let directory = group.get_path(0).join("retained");
    *group.members[0].free_bytes.lock().unwrap() = Some(LIMITS.reserved_bytes + 100_000);
    let has_newest_file = |_: &BucketStore| list_files(&directory) == [directory.join("2.output")];
    group.wait_for_stores("the oldest file is deleted", [0], has_newest_file).await;
    let has_oldest_batch = |batch: Option<u64>| {
        move |store: &BucketStore| {
            store.get_status().oldest_retained_batch == batch.map(BatchNumber)
        }
    };
    group.wait_for_stores("the status has the oldest batch", [1], has_oldest_batch(Some(1))).await;

    *group.members[0].free_bytes.lock().unwrap() = Some(LIMITS.reserved_bytes - 1);
    let has_one_tip = |store: &BucketStore| store.get_status().stored_bytes < 4000;
    group.wait_for_stores("all retained data is deleted", [0], has_one_tip).await;
    group.wait_for_stores("the status has no batch", [0], has_oldest_batch(None)).await;
    super::refill::stop_other_stores(&mut group).await;
    group.expect_tips(&mut group.start_newsroom(2)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn backlog_and_archive_are_retained_from_their_acknowledgement_until_they_expire() {
    let mut group = Group::prepare(1);
    let location = group.root.path().join("archive").display().to_string();
    group.archive = Some(ArchiveConfig { location, bucket_quota_bytes: 20_000 });
    group.limits.archive_scan_interval = Duration::from_millis(100);
    let mut group = start_with_retention(group);
    group.add_batch(&[(0, 20)]);
    group.add_batch(&[(0, 1)]);
    group.wait_until_settled(ALL_MEMBERS).await;
    // The newsroom returns after the output files have expired.
    for member in ALL_MEMBERS {
        let paths = list_files(&group.get_path(member).join("retained"));
        paths.iter().for_each(|path| std::fs::remove_file(path).unwrap());
    }
    group.fetch_and_acknowledge(0).await;
    wait_until_acknowledged(&group, 2).await;
    group.wait_until_settled(ALL_MEMBERS).await;
    group.fetch_and_acknowledge(0).await;

    assert!(group.get_store(0).get_status().archived_bytes > 0);
    group.stop_store(0).await;
    group.limits.retention = Duration::from_secs(1);
    group.hide_floor_histories();
    group.start_store(0);
    group.wait_until_empty([0]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn two_cheaters_neither_fake_nor_hide_a_gap() {
    let group = start_with_new_mailbox(2).await;
    // The Byzantine members answer first.
    (2..7)
        .for_each(|member| group.set_behavior(member, Behavior::Delay(Duration::from_millis(100))));
    (0..2).for_each(|member| group.set_behavior(member, Behavior::ClaimDeleted));
    let chunk = group.read_to_end(&mut group.start_reader(group.connect_client(), 2)).await;
    assert_eq!((chunk.gaps, chunk.pages.len()), (vec![], 1));

    group.fetch_and_acknowledge(0).await;
    group.fetch_and_acknowledge(1).await;
    group.wait_until_empty(ALL_MEMBERS).await;
    (0..2).for_each(|member| {
        group.set_behavior(member, Behavior::ClaimUnopened { is_forged: member == 0 })
    });
    let chunk = group.read_to_end(&mut group.start_reader(group.connect_client(), 2)).await;
    assert_eq!(chunk.gaps, [BatchNumber(3)..=BatchNumber(3)]);
}

/// The directory does not record whether the retirement was forced, in which case the gap can be real.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "the inbox reports a gap")]
async fn known_issue_reopened_mailbox_has_no_gap_for_its_retired_key() {
    let mut group = Group::start(1);
    let (inbox, mut keys) = (Inbox::open_in_memory().unwrap(), KeyRing::from(&get_key(0)));
    let fetch_tips = async |group: &Group, keys: &KeyRing, batch| {
        let follower = RingFollower::start(&group.network, keys, &inbox).unwrap();
        let has_batch = || {
            let progress = follower.get_monitor().get_progress();
            inbox.get_cursor(CASCADE).unwrap() == BatchNumber(batch)
                && progress.count_unopened_batches().unwrap() == 0
        };
        wait_until("the inbox has the batch", has_batch).await;
        follower.finish().await;
    };
    group.change_client_directory(|directory| directory.mailboxes[0].state = MailboxState::Closed);
    group.update_store_directory();
    group.add_batch(&[]);
    fetch_tips(&group, &keys, 1).await;
    assert_eq!(inbox.list_notices().unwrap(), []);
    group.change_client_directory(|directory| directory.mailboxes[0].state = MailboxState::Retired);
    group.update_store_directory();
    group.add_batch(&[]);
    group.wait_until_empty(ALL_MEMBERS).await;

    keys.add_key(get_key(1));
    group.change_client_directory(|directory| {
        let name = directory.mailboxes[0].name.clone();
        directory.mailboxes.push(Mailbox { name, ..build_mailbox(1, directory.version) });
    });
    group.update_store_directory();
    group.add_batch(&[]);
    fetch_tips(&group, &keys, 3).await;
    let notices = inbox.list_notices().unwrap();
    let has_gap = notices.iter().any(|(_, notice)| matches!(notice, Notice::Gap { .. }));
    assert!(!has_gap, "the inbox reports a gap");
}
