//! The exit group tries to learn from a newsroom's pace how long it takes to store its tips.

use std::time::{Duration, Instant};

use qmix_crypto::open_entries;
use qmix_newsroom::Follower;
use tokio::time::timeout;

use crate::exit_group::{
    CONTEXT, MockExitGroup, Observations, StartFunction, TIMEOUT, Workspace, build_entries, get_key,
};

const START_WITHOUT_SPOOL: StartFunction =
    |network, key, inbox| Follower::dangerously_start_without_spool(network, vec![(key, inbox)]);

#[tokio::test(flavor = "multi_thread")]
async fn stalled_inbox_delays_neither_downloads_nor_acknowledgements() {
    // The 211 MB exceed what the reader buffers.
    const BATCH_COUNT: u64 = 200;
    let entry_lists: Vec<_> = (0..BATCH_COUNT).map(|_| build_entries(500, 1)).collect();
    let start_with_stalled_inbox = async |start| {
        let (group, workspace) = (MockExitGroup::start(&entry_lists).await, Workspace::new());
        let follower = group.start_follower(start, &workspace.inbox);
        let lock = rusqlite::Connection::open(workspace.inbox.path()).unwrap();
        lock.execute_batch("BEGIN IMMEDIATE").unwrap();
        (group, workspace, follower, lock)
    };
    let control = start_with_stalled_inbox(START_WITHOUT_SPOOL).await;
    let mut product = start_with_stalled_inbox(Follower::start).await;
    let complete = Observations { read_batch: BATCH_COUNT, acknowledged_batch: BATCH_COUNT };
    let completion = product.0.observations.wait_for(|&item| item == complete);
    timeout(TIMEOUT, completion).await.unwrap().unwrap();
    let observed = *control.0.observations.borrow();
    assert!(observed.read_batch.max(observed.acknowledged_batch) < BATCH_COUNT, "{observed:?}");

    for (_group, workspace, follower, lock) in [control, product] {
        assert!(
            lock.query_row("SELECT count(*) < ?1 FROM tips", [BATCH_COUNT], |row| row
                .get::<_, bool>(0))
                .unwrap()
        );
        drop(lock);
        assert_eq!(follower.get_monitor().wait_until_caught_up(TIMEOUT).await, []);
        assert_eq!(workspace.count_tips(), BATCH_COUNT);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn two_cascades_double_the_acknowledgement_interval() {
    let mut group = MockExitGroup::start(&[build_entries(1, 1)]).await;
    group.add_cascade();
    let (workspace, start_time) = (Workspace::new(), Instant::now());
    let _follower = group.start_follower(Follower::start, &workspace.inbox);
    let second = group.acknowledgement_count.wait_for(|&count| count >= 2);
    timeout(TIMEOUT, second).await.unwrap().unwrap();
    assert!(start_time.elapsed() >= Duration::from_secs(8));
}

/// Prints the time until the last batch is requested. `journal/newsroom-spool.md` has the command.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "a measurement"]
async fn measure_download_time_by_own_share() {
    const BATCH_COUNT: u64 = 200;
    const ENTRY_COUNT: usize = 1000;
    let followers: [(_, StartFunction, u64); 4] = [
        ("without spool", START_WITHOUT_SPOOL, u64::MAX),
        ("serve", Follower::start, u64::MAX),
        ("fetch", Follower::start_download, u64::MAX),
        ("serve with 900 MiB free", Follower::start, 900 << 20),
    ];
    let backlogs = [0, ENTRY_COUNT / 8, ENTRY_COUNT].map(|tip_count| {
        (tip_count, Vec::from_iter((0..BATCH_COUNT).map(|_| build_entries(ENTRY_COUNT, tip_count))))
    });
    for (name, start, available_bytes) in followers {
        for (tip_count, entry_lists) in std::iter::repeat_n(&backlogs, 5).flatten() {
            let (mut group, workspace) = (
                MockExitGroup::start(entry_lists).await,
                Workspace::with_available_bytes(available_bytes),
            );
            // The last write of the previous follower may still be running.
            tokio::time::sleep(Duration::from_millis(500)).await;
            let start_time = Instant::now();
            let follower = group.start_follower(start, &workspace.inbox);
            group.observations.wait_for(|item| item.read_batch == BATCH_COUNT).await.unwrap();
            let download_time = start_time.elapsed();
            follower.finish().await;
            println!("{name}, {tip_count} of {ENTRY_COUNT} own: {download_time:.2?}");
        }
    }
}

#[test]
#[ignore = "a measurement"]
fn measure_trial_decryption_by_recipient() {
    const ENTRY_COUNT: usize = 256;
    let mut cases =
        [0, ENTRY_COUNT].map(|count| (count, build_entries(ENTRY_COUNT, count), vec![]));
    let key = get_key();
    for _ in 0..1000 {
        for (tip_count, entries, durations) in &mut cases {
            let start_time = Instant::now();
            assert_eq!(open_entries(key.sealing_secret(), &CONTEXT, entries).len(), *tip_count);
            durations.push(start_time.elapsed() / ENTRY_COUNT as u32);
        }
    }
    for (tip_count, _, mut durations) in cases {
        durations.sort();
        let quartiles = [1, 2, 3].map(|index| durations[durations.len() * index / 4]);
        println!("{tip_count} of {ENTRY_COUNT} own: quartiles of {quartiles:?} per entry");
    }
}
