//! Times the downloads of a busy exit group over TCP with long round trips.
//! `journal/feeds.md` has the command.

use std::collections::BTreeMap;
use std::num::NonZeroU32;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use qmix_client::buckets::{BucketReader, ExitGroup};
use qmix_crypto::BUCKET_ENTRY_BYTES;
use qmix_protocol::ids::BucketIndex;
use qmix_protocol::{BatchNumber, Epoch};
use rand::distr::Distribution;
use rand::distr::weighted::WeightedIndex;
use tokio::runtime::Builder;
use tokio::task::block_in_place;
use tokio::time::{sleep, sleep_until};

use super::harness::{ALL_MEMBERS, Behavior, Group, Links, UNREACHED_OUTPUT_AGE};
use crate::buckets::{LIMITS, Limits};
use crate::runtime::scope::Scope;
use crate::uplink::{TrafficClass, TrafficQueue, Uplink};

const BUCKET_COUNT: u32 = 500;
/// A quarter of the 4,000 newsrooms read from a quarter of the uplink of 1 Gbit/s.
const READERS_PER_BUCKET: u32 = 2;
const UPLINK_MBIT: NonZeroU32 = NonZeroU32::new(250).unwrap();
const COVER_COUNT: usize = 1000;
/// The load rises to 3,500 tips/s.
const TIP_COUNTS: [usize; 15] = {
    let mut counts = [12_250; 15];
    (counts[0], counts[1], counts[2], counts[3]) = (250, 3000, 6000, 9000);
    counts
};
const BATCH_INTERVAL: Duration = Duration::from_millis(3500);
const FAULTY_MEMBERS: [usize; 2] = [2, 3];
const FIRST_FAULTY_INDEX: usize = 7;
/// From this batch on, the mixing of the next batches always has data for the uplinks.
const FIRST_BUSY_INDEX: usize = 11;
/// An honest member that gets every output late once [`FAULTY_MEMBERS`] corrupt their replies.
const LAGGING_MEMBER: usize = 0;
const LAG_DURATION: Duration = Duration::from_secs(12);
/// The members that do not hold the last layer, and the time by which their output is late.
const LATE_MEMBERS: [usize; 2] = [0, 1];
const OUTPUT_DELAY: Duration = Duration::from_millis(400);

#[derive(Default)]
struct BatchQueue {
    is_busy: AtomicBool,
}

impl TrafficQueue for BatchQueue {
    fn release_item(&self, class: TrafficClass) -> Option<usize> {
        (class == TrafficClass::Batch && self.is_busy.load(Relaxed)).then_some(64 << 10)
    }
}

/// The tips follow the lab's skew over 8 mailboxes per bucket, and the cover is uniform.
fn build_entries(tip_count: usize) -> Vec<Vec<u8>> {
    let weights = (1..=8 * BUCKET_COUNT).map(|rank| f64::from(rank).powf(-1.1));
    let mailboxes = WeightedIndex::new(weights).unwrap().sample_iter(rand::rng());
    let cover_buckets = (0..COVER_COUNT).map(|_| rand::random_range(0..BUCKET_COUNT));
    let build_entry = |bucket: u32| {
        let mut entry = vec![0; BUCKET_ENTRY_BYTES];
        rand::fill(&mut entry[..]);
        entry[..4].copy_from_slice(&bucket.to_be_bytes());
        entry
    };
    let tip_buckets = mailboxes.take(tip_count).map(|mailbox| mailbox as u32 / 8);
    tip_buckets.chain(cover_buckets).map(build_entry).collect()
}

/// Returns the processor seconds of the members' threads and of the others.
fn measure_cpu_seconds() -> [f64; 2] {
    let mut seconds = [0.0; 2];
    for entry in std::fs::read_dir("/proc/self/task").unwrap().flatten() {
        let read = |name| std::fs::read_to_string(entry.path().join(name)).unwrap_or_default();
        let is_member =
            ["exit", "bucket", "response"].iter().any(|&prefix| read("comm").starts_with(prefix));
        let nanoseconds = read("schedstat").split(' ').next().and_then(|text| text.parse().ok());
        seconds[usize::from(!is_member)] += nanoseconds.unwrap_or(0.0) / 1e9;
    }
    seconds
}

/// Without `has_feeds`, the certificates understate the batches, so that no reader follows feeds.
async fn measure_downloads(has_feeds: bool, behavior: Behavior) {
    let mut builder = Builder::new_multi_thread();
    let runtime = builder.worker_threads(3).thread_name("exit").enable_all().build().unwrap();
    let batch_queue = Arc::new(BatchQueue::default());
    let mut group = {
        let _guard = runtime.enter();
        let hosts = std::array::from_fn(|member| format!("10.0.1.{member}"));
        let uplinks = std::array::from_fn(|_| Uplink::start(&Scope::create_root(), UPLINK_MBIT));
        for uplink in &uplinks {
            uplink.register_queue(&batch_queue);
        }
        let links = Links { listen_address: "10.0.0.1:0", hosts, uplinks };
        let mut group = Group::prepare_with_links(2 * BUCKET_COUNT as usize, &links);
        group.limits = Limits { max_output_age: UNREACHED_OUTPUT_AGE, ..LIMITS };
        ALL_MEMBERS.for_each(|member| group.start_store(member));
        group
    };
    let batches = TIP_COUNTS.map(|tip_count| {
        let (output, certificate) =
            group.certify_entries(build_entries(tip_count), Epoch(0), false);
        let mut statement = certificate.statement;
        statement.packet_count = if has_feeds { statement.packet_count } else { 1000 };
        (output, group.certify_statement(statement, 5))
    });
    let clients =
        Vec::from_iter((0..BUCKET_COUNT * READERS_PER_BUCKET).map(|_| group.connect_client()));
    let follow_bucket = |(client, index): (&Arc<ExitGroup>, u32)| {
        let bucket = BucketIndex(index / READERS_PER_BUCKET);
        let mut reader =
            BucketReader::start_for_mailbox(client.clone(), bucket, 1, BatchNumber(1), 128 << 20);
        tokio::spawn(async move {
            let mut times = Vec::new();
            while times.len() < TIP_COUNTS.len() {
                let chunk = reader.read_chunk().await.unwrap();
                times.resize(chunk.completed_batch.index(), Instant::now());
            }
            times
        })
    };
    let readers = Vec::from_iter(clients.iter().zip(0..).map(follow_bucket));
    sleep(2 * BATCH_INTERVAL).await;
    let (start_cpu_seconds, mut publication_times) = (measure_cpu_seconds(), Vec::new());
    let mut stores =
        BTreeMap::from_iter(ALL_MEMBERS.map(|member| (member, group.get_store(member))));
    for (index, (output, certificate)) in batches.iter().enumerate() {
        let publication_time = tokio::time::Instant::now() + BATCH_INTERVAL - OUTPUT_DELAY;
        for member in FAULTY_MEMBERS.into_iter().filter(|_| index == FIRST_FAULTY_INDEX) {
            if behavior == Behavior::Stall {
                stores.remove(&member);
            }
            group.set_behavior(member, behavior);
        }
        let batch = certificate.statement.position.number;
        if behavior == Behavior::Corrupt && index >= FIRST_FAULTY_INDEX {
            stores.remove(&LAGGING_MEMBER);
            let (store, (output, certificate)) =
                (group.get_store(LAGGING_MEMBER), batches[index].clone());
            tokio::spawn(async move {
                sleep_until(publication_time + LAG_DURATION).await;
                block_in_place(|| store.store_output(batch, &output)).unwrap();
                store.publish_output(&certificate).unwrap();
            });
        }
        block_in_place(|| {
            stores.values().for_each(|store| store.store_output(batch, output).unwrap())
        });
        sleep_until(publication_time).await;
        let is_busy = behavior == Behavior::Stall && index >= FIRST_BUSY_INDEX;
        batch_queue.is_busy.store(is_busy, Relaxed);
        publication_times.push(Instant::now());
        for is_late in [false, true] {
            sleep(OUTPUT_DELAY * is_late.into()).await;
            let members =
                stores.iter().filter(|(member, _)| LATE_MEMBERS.contains(member) == is_late);
            members.for_each(|(_, store)| store.publish_output(certificate).unwrap());
        }
    }
    let reader_times = Vec::from_iter(join_all(readers).await.into_iter().map(Result::unwrap));
    let [member_seconds, reader_seconds] =
        [0, 1].map(|index| measure_cpu_seconds()[index] - start_cpu_seconds[index]);
    println!(
        "has_feeds {has_feeds}: seconds until the median reader, the busiest and the last had the batch"
    );
    for (index, start_time) in publication_times.into_iter().enumerate() {
        let mut durations =
            Vec::from_iter(reader_times.iter().map(|times| times[index] - start_time));
        let busiest = durations[..READERS_PER_BUCKET as usize].iter().copied().max().unwrap();
        durations.sort();
        let seconds = [durations[durations.len() / 2], busiest, durations[durations.len() - 1]];
        let fault = match index {
            FIRST_FAULTY_INDEX.. if behavior == Behavior::Corrupt => {
                ", two members corrupt their replies, and one lags"
            }
            FIRST_BUSY_INDEX.. => ", two members withhold, and the uplinks are busy",
            FIRST_FAULTY_INDEX.. => ", two members withhold",
            _ => "",
        };
        println!(
            "{:.2?} for {} tips{fault}",
            seconds.map(|item| item.as_secs_f64()),
            TIP_COUNTS[index]
        );
    }
    let sum_bytes =
        |member| clients.iter().map(|client| client.list_received_bytes()[member]).sum::<u64>();
    let megabytes = Vec::from_iter(ALL_MEMBERS.map(|member| sum_bytes(member) / 1_000_000));
    println!("{megabytes:?} MB; CPU: members {member_seconds:.2} s, others {reader_seconds:.2} s");
    drop((stores, group));
    runtime.shutdown_background();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 3)]
#[ignore = "a measurement that writes 2 GB, and runs under tests/delayed_links.py"]
async fn time_downloads_of_pages_with_stalling_members() {
    measure_downloads(false, Behavior::Stall).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 3)]
#[ignore = "a measurement that writes 2 GB, and runs under tests/delayed_links.py"]
async fn time_downloads_of_pages_with_corrupt_members() {
    measure_downloads(false, Behavior::Corrupt).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 3)]
#[ignore = "a measurement that writes 2 GB, and runs under tests/delayed_links.py"]
async fn time_downloads_of_feeds_with_stalling_members() {
    measure_downloads(true, Behavior::Stall).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 3)]
#[ignore = "a measurement that writes 2 GB, and runs under tests/delayed_links.py"]
async fn time_downloads_of_feeds_with_corrupt_members() {
    measure_downloads(true, Behavior::Corrupt).await;
}
