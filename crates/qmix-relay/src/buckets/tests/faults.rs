//! Newsrooms against members that lie or stall.

use std::pin::pin;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures_util::future::{Either, select};
use qmix_client::buckets::{BucketReader, MIN_HEDGE_DELAY};
use qmix_crypto::TipId;
use qmix_newsroom::{Follower, NewsroomError};
use qmix_protocol::BatchNumber;
use qmix_protocol::ids::BucketIndex;
use qmix_protocol::mailbox::PAGE_ENTRY_COUNT;

use super::harness::{
    ALL_MEMBERS, Behavior, Group, Newsroom, get_key, run_with_paused_clock, wait_until,
};

fn get_read_count(group: &Group, member: usize) -> usize {
    group.members[member].read_count.load(Ordering::Relaxed)
}

/// A newsroom polls a random member, so it may ask `member` for no batch that exists, and then has not
/// seen its behavior. This requires all tips from new inboxes of `mailbox` until one has asked it for
/// such a batch, and returns that one.
async fn expect_tips_despite_member(group: &Group, mailbox: usize, member: usize) -> Newsroom {
    let get_due_read_count = || group.members[member].due_read_count.load(Ordering::Relaxed);
    let initial_count = get_due_read_count();
    // All attempts miss `member` with a probability of at most (6/7)^200.
    for _ in 0..200 {
        let mut newsroom = group.start_newsroom(mailbox);
        group.expect_tips(&mut newsroom).await;
        assert_eq!(newsroom.inbox.list_notices().unwrap(), []);
        if get_due_read_count() > initial_count {
            return newsroom;
        }
    }
    panic!("no newsroom asked member {member}");
}

async fn check_delivery(behavior: Behavior) {
    let mut group = Group::prepare(8);
    // Later inboxes read batches that the first ones may have acknowledged.
    group.limits.retention = Duration::from_secs(3600);
    ALL_MEMBERS.for_each(|member| group.start_store(member));
    group.set_behavior(1, behavior);
    group.set_behavior(4, behavior);
    let mut newsrooms: Vec<_> = (0..8).map(|mailbox| group.start_newsroom(mailbox)).collect();
    // Bucket 1 has eight pages, and bucket 2 is empty.
    for _ in 0..2 {
        group.add_batch(&[(0, 3), (1, 1), (2, 7 * PAGE_ENTRY_COUNT), (3, 5), (7, 2)]);
        group.add_batch(&[(4, 1), (5, 1)]);
        for newsroom in &mut newsrooms {
            group.expect_tips(newsroom).await;
        }
    }
    for newsroom in &newsrooms {
        assert_eq!(newsroom.inbox.list_notices().unwrap(), []);
    }
    drop(newsrooms);
    for member in [1, 4] {
        expect_tips_despite_member(&group, 0, member).await;
    }
    let read_count = get_read_count(&group, 1);
    group.add_batch(&[(2, 8 * PAGE_ENTRY_COUNT)]);
    // A reader requests each page from a member with the fewest unanswered requests, so it may
    // never ask member 1 if the others answer quickly.
    for _ in 0..200 {
        let (client, bucket) = (group.connect_client(), BucketIndex(1));
        let mut reader =
            BucketReader::start_for_mailbox(client, bucket, 1, BatchNumber(5), 128 << 20);
        let chunk = group.read_to_end(&mut reader).await;
        assert_eq!((chunk.pages.len(), chunk.gaps), (8, vec![]));
        if get_read_count(&group, 1) > read_count {
            return;
        }
    }
    panic!("no reader asked member 1");
}

macro_rules! test_behaviors {
    ($($name:ident: $behavior:ident,)*) => {$(
        #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
        async fn $name() {
            check_delivery(Behavior::$behavior).await;
        }
    )*};
}

test_behaviors! {
    tips_arrive_despite_stalled_members: Stall,
    tips_arrive_despite_stale_members: Stale,
    tips_arrive_despite_altered_entries: AlterEntry,
    tips_arrive_despite_omitted_entries: OmitEntry,
    tips_arrive_despite_omitted_batches: OmitBatch,
    tips_arrive_despite_swapped_buckets: SwapBucket,
    tips_arrive_despite_false_claims_of_deletion: ClaimDeleted,
}

/// Returns a group with one batch of 8 pages, and a reader that has read it, although it sent the first
/// request for one of its pages to the stalled member 2.
async fn start_reader_that_met_a_stall() -> (Group, BucketReader) {
    // A store that refills would send reads too, so all members answer from one store.
    let mut group = Group::start_shared(2);
    group.set_behavior(2, Behavior::Stall);
    group.add_batch(&[(0, 8 * PAGE_ENTRY_COUNT)]);
    let is_asked = || group.members[2].due_read_count.load(Ordering::Relaxed) > 0;
    // All attempts miss the member with a probability of at most (6/7)^200.
    for _ in 0..200 {
        let mut reader = group.start_reader(group.connect_client(), 1);
        let page_count = {
            let mut read = pin!(group.read_to_end(&mut reader));
            // Without timers, no request is a hedge.
            let stall = pin!(wait_until("the stalled member is asked", is_asked));
            match run_with_paused_clock(select(&mut read, stall)).await {
                Either::Left(_) => continue,
                Either::Right(_) => read.await.pages.len(),
            }
        };
        assert_eq!(page_count, 8);
        return (group, reader);
    }
    panic!("no reader asked the stalled member");
}

/// This includes prefetched pages. A hedge may go to the member, so no honest one may be late.
#[tokio::test]
async fn stalled_member_is_not_asked_again() {
    let (mut group, mut reader) = start_reader_that_met_a_stall().await;
    // The pages of the second batch were requested from all members before the stall showed.
    group.add_batch(&[(0, 8 * PAGE_ENTRY_COUNT)]);
    assert_eq!(group.read_to_end(&mut reader).await.pages.len(), 8);
    run_with_paused_clock(async {
        for index in 3..6 {
            group.add_batch(&[(0, 8 * PAGE_ENTRY_COUNT)]);
            assert_eq!(group.read_to_end(&mut reader).await.pages.len(), 8, "batch {index}");
        }
    })
    .await;
    let last_batch = group.members[2].last_read_batch.load(Ordering::Relaxed);
    assert!(last_batch <= 2, "the stalled member was asked for batch {last_batch}");
}

/// Returns a group with one batch of one page, and a newsroom that knows of that batch and has sent its
/// only read to the stalled member 2. Needs a paused clock.
async fn start_newsroom_that_waits_for_a_stalled_member() -> (Group, Newsroom) {
    let mut group = Group::start_shared(2);
    // Later inboxes read a batch that the first ones may have acknowledged.
    ALL_MEMBERS.for_each(|member| group.set_behavior(member, Behavior::DropAcknowledgements));
    group.set_behavior(2, Behavior::Stall);
    group.add_batch(&[(0, 1)]);
    let list_counts = || {
        let members = group.members.iter();
        Vec::from_iter(members.map(|member| member.due_read_count.load(Ordering::Relaxed)))
    };
    // All attempts miss the member with a probability of (6/7)^200.
    for _ in 0..200 {
        let (initial_counts, newsroom) = (list_counts(), group.start_newsroom(0));
        let monitor = newsroom.follower.get_monitor();
        wait_until("the batch is known and requested", || {
            monitor.get_progress().iter().any(|item| item.latest_batch == BatchNumber(1))
                && list_counts() != initial_counts
        })
        .await;
        if list_counts()[2] > 0 {
            return (group, newsroom);
        }
    }
    panic!("no newsroom asked the stalled member");
}

#[tokio::test]
async fn follower_sends_a_stalled_member_no_second_read() {
    run_with_paused_clock(async {
        let (mut group, mut newsroom) = start_newsroom_that_waits_for_a_stalled_member().await;
        tokio::time::advance(MIN_HEDGE_DELAY * 2).await;
        group.expect_tips(&mut newsroom).await;
        // The reader must remember the stall after it has cancelled the request.
        tokio::time::advance(MIN_HEDGE_DELAY * 2).await;
        for _ in 0..3 {
            group.add_batch(&[(0, 8 * PAGE_ENTRY_COUNT)]);
            group.expect_tips(&mut newsroom).await;
        }
        assert_eq!(get_read_count(&group, 2), 1);
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn repeated_tip_is_discarded_but_reused_identifier_is_not() {
    let mut group = Group::start(2);
    let mut newsroom = group.start_newsroom(0);
    let build_tip = |body: &[u8]| (0, TipId([1; 16]), body.to_vec());
    for tips in [vec![build_tip(b"a"), build_tip(b"a")], vec![build_tip(b"a"), build_tip(b"b")]] {
        let batch = group.build_batch_of_tips(tips);
        group.deliver_batch(&batch, ALL_MEMBERS);
        group.expect_tips(&mut newsroom).await;
    }
    assert_eq!(newsroom.inbox.count_tips().unwrap().total, 2);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn newsroom_follows_a_cascade_that_a_later_directory_adds() {
    let mut group = Group::start(2);
    let cascades = group.client_directory.borrow().cascades.clone();
    group.change_client_directory(|directory| directory.cascades.clear());
    let mut newsroom = group.start_newsroom(0);
    let monitor = newsroom.follower.get_monitor();
    wait_until("the cascade is dropped", || monitor.get_progress().is_empty()).await;
    group.add_batch(&[(0, 2)]);
    group.change_client_directory(|directory| directory.cascades = cascades);
    group.expect_tips(&mut newsroom).await;
}

/// The sizes vary, so that replies end before and at the ends of the requested ranges.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn newsroom_far_behind_reads_every_batch_despite_short_replies() {
    let mut group = Group::start_shared(2);
    group.set_behavior(1, Behavior::Truncate);
    group.set_behavior(2, Behavior::Stale);
    for index in 0..150 {
        let other_count = [0, 300, 20, 130, 300][index / 30];
        group.add_batch(&[(0, 1), (1, other_count)]);
    }
    group.expect_tips(&mut group.start_newsroom(0)).await;
}

/// With another mailbox's cursors, a follower would acknowledge tips that it never stored.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn follower_refuses_a_foreign_inbox_and_an_unlisted_key() {
    let group = Group::prepare(2);
    let inbox = group.start_newsroom(0).inbox;
    let start_follower = |mailbox| Follower::start(&group.network, get_key(mailbox), inbox.clone());
    assert!(matches!(start_follower(1), Err(NewsroomError::WrongOwner { .. })));
    assert!(matches!(start_follower(2), Err(NewsroomError::UnknownMailbox { .. })));
    assert!(start_follower(0).is_ok());
}
