//! Measurements of the busiest newsroom. `journal/busiest-newsroom.md` has the command.

use std::io::Write;
use std::time::{Duration, Instant};

use bytes::Bytes;
use qmix_crypto::{MAX_PART_BYTES, TipId, TipPart, seal_marked_part};
use qmix_newsroom::{
    Follower, Inbox, ListWindow, NewsroomError, StoredTip, TipFilter, drain_spool,
};
use qmix_protocol::BatchNumber;
use rayon::prelude::*;
use tokio::task::block_in_place;
use tokio::time::{interval, sleep};

use crate::exit_group::{CASCADE, CONTEXT, MockExitGroup, Workspace, build_entries, get_key};

/// The tips of one batch at 3,000 tips/s.
const BATCH_TIP_COUNT: usize = 10_500;
const BATCH_INTERVAL: Duration = Duration::from_millis(3500);

/// Returns the bytes that this process has passed to storage.
fn read_written_bytes() -> u64 {
    let text = std::fs::read_to_string("/proc/self/io").unwrap();
    text.lines().find_map(|line| line.strip_prefix("write_bytes: ")).unwrap().parse().unwrap()
}

/// Like [`build_entries`], for tips that each start a thread.
fn build_thread_entries(entry_count: usize, tip_count: usize) -> Bytes {
    let (key, body) = (get_key().get_public().sealing_key, [b'x'; MAX_PART_BYTES - 1]);
    let seal = |_| {
        let header = (TipPart { index: 0, count: 1, reply_key: rand::random() }, None, true);
        let tip_id = TipId(rand::random());
        seal_marked_part(&mut rand::rng(), CONTEXT.network, 0, &key, tip_id, header, &body).unwrap()
    };
    let entries: Vec<_> = (0..tip_count).into_par_iter().map(seal).collect();
    [entries.concat().into(), build_entries(entry_count - tip_count, 0)].concat().into()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
#[ignore = "a measurement"]
async fn measure_fetch() {
    time_fetch("without reply keys", build_entries).await;
    time_fetch("with reply keys", build_thread_entries).await;
}

/// Takes the steps of `fetch`, for tips of the full size and lines as long as their JSON.
async fn time_fetch(name: &str, build_batch: fn(usize, usize) -> Bytes) {
    let batches = [(); 20].map(|()| build_batch(BATCH_TIP_COUNT, BATCH_TIP_COUNT));
    let (group, Workspace { inbox, root }) =
        (MockExitGroup::start(&batches).await, Workspace::new());
    let (file, mut tip_count) = (std::fs::File::create(root.path().join("output")).unwrap(), 0);
    let print = |tip: &StoredTip, _| {
        (&file).write_all(&[&tip.body, &tip.body[..850]].concat()).unwrap();
        tip_count += 1;
        Ok::<_, NewsroomError>(())
    };
    let sync_output = || {
        file.sync_data().unwrap();
        Ok(())
    };
    let start_time = Instant::now();
    group.run_follower(Follower::start_download, &inbox).await;
    let download_time = start_time.elapsed();
    block_in_place(|| drain_spool(&get_key(), &inbox)).unwrap();
    let storage_time = start_time.elapsed();
    block_in_place(|| inbox.print_and_sync_new_tips(print, sync_output)).unwrap();
    let (total_time, expected_count) = (start_time.elapsed(), batches.len() * BATCH_TIP_COUNT);
    assert_eq!(tip_count, expected_count);
    println!(
        "{name}: downloaded after {download_time:.2?}, stored after {storage_time:.2?}, printed after \
         {total_time:.2?}: {:.0} tips/s",
        tip_count as f64 / total_time.as_secs_f64()
    );
}

/// Makes the queries of the page's status, and of a list of 50 tips at a random position.
fn time_page_requests(inbox: &Inbox) -> [Duration; 2] {
    let (inbox, start_time) = (inbox.get_reader(), Instant::now());
    let last_sequence = inbox.get_last_sequence().unwrap();
    inbox.get_revision().unwrap();
    inbox.count_tips().unwrap();
    inbox.list_notices().unwrap();
    inbox.get_cursor(CASCADE).unwrap();
    let status_time = start_time.elapsed();
    let before = rand::random_bool(0.5).then(|| rand::random_range(100..last_sequence));
    let filter = TipFilter { text: String::new(), is_unread_only: rand::random() };
    let window = ListWindow { before, limit: 50, shown_end: before };
    let tips = inbox.read_tips(&inbox.list_matches(&filter, window).unwrap().sequences).unwrap();
    assert_eq!(tips.len(), 50);
    tips.iter().for_each(|tip| _ = inbox.get_thread_position(tip.sequence).unwrap());
    [status_time, start_time.elapsed() - status_time]
}

/// The inbox starts with 10 million short tips. Then 3,000 tips/s of the full size arrive, first alone
/// in their bucket, and then as 40% of it, as when the other mailboxes follow the lab's skew. The last
/// round repeats that with reply keys.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
#[ignore = "a measurement that takes 3 GB"]
async fn measure_serve_with_10_million_tips() {
    const BATCH_COUNT: usize = 8;
    let Workspace { mut inbox, root: _root } = Workspace::new();
    for _ in 0..10 {
        let tips = Vec::from_iter((0..1_000_000).map(|_| (TipId(rand::random()), b"tip".into())));
        block_in_place(|| inbox.store_tips(CASCADE, BatchNumber(0), &tips)).unwrap();
    }
    let shared_count = BATCH_TIP_COUNT * 5 / 2;
    let batches = [
        [(); BATCH_COUNT].map(|()| build_entries(BATCH_TIP_COUNT, BATCH_TIP_COUNT)),
        [(); BATCH_COUNT].map(|()| build_entries(shared_count, BATCH_TIP_COUNT)),
        [(); BATCH_COUNT].map(|()| build_thread_entries(shared_count, BATCH_TIP_COUNT)),
    ];
    let group = MockExitGroup::start(batches.as_flattened()).await;
    group.requests.hidden_batch_count.send_replace(batches.len() * BATCH_COUNT);
    inbox.open_read_connection().unwrap();
    let start_time = Instant::now();
    let mut expected_count = inbox.get_reader().count_tips().unwrap().total;
    println!("first count of {expected_count} tips: {:.2?}", start_time.elapsed());
    let _follower = group.start_follower(Follower::start, &inbox);
    for batches in &batches {
        let (start_bytes, mut ticks) = (read_written_bytes(), interval(BATCH_INTERVAL));
        let (mut request_times, mut storage_times) = (Vec::new(), Vec::new());
        for _ in batches {
            let publication_time = ticks.tick().await;
            group.requests.hidden_batch_count.send_modify(|count| *count -= 1);
            expected_count += BATCH_TIP_COUNT as u64;
            while inbox.get_reader().get_last_sequence().unwrap() < expected_count {
                request_times.push(block_in_place(|| time_page_requests(&inbox)));
                sleep(Duration::from_millis(20)).await;
            }
            storage_times.push(publication_time.elapsed());
        }
        ticks.tick().await;
        let received_bytes: usize = batches.iter().map(|entries| entries.len()).sum();
        let ratio = (read_written_bytes() - start_bytes) as f64 / received_bytes as f64;
        println!("{received_bytes} bytes received, {ratio:.1} times that written");
        println!("batches stored after {storage_times:.1?}");
        for (index, name) in ["status", "list"].into_iter().enumerate() {
            let mut times = Vec::from_iter(request_times.iter().map(|times| times[index]));
            times.sort();
            let [median, max] = [times[times.len() / 2], times[times.len() - 1]];
            println!("{name}: median {median:.1?}, slowest of {} {max:.1?}", times.len());
        }
    }
}
