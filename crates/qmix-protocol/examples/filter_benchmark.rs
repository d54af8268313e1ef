//! Times the rebuilding of the replay filter after a restart late in a full epoch.
//!
//! `cargo run --release -p qmix-protocol --example filter_benchmark`

use std::time::{Duration, Instant};

use qmix_protocol::blob::Blob;
use qmix_protocol::filter::ReplayFilter;
use qmix_protocol::ids::BatchNumber;
use rand::Rng;

const BATCH_COUNT: u64 = 320;
const HASHES_PER_BATCH: usize = 50_000;
const CHUNK_BYTES: usize = 256 * 1024;

fn main() {
    let filter = ReplayFilter::default();
    let (mut digest_time, mut insert_time, mut max_insert_time) =
        (Duration::ZERO, Duration::ZERO, Duration::ZERO);
    for batch in 0..BATCH_COUNT {
        let mut hashes = vec![[0_u8; 32]; HASHES_PER_BATCH];
        rand::rng().fill(hashes.as_flattened_mut());
        hashes.sort_unstable();

        let start = Instant::now();
        let list = Blob::split(hashes.into_flattened().into(), CHUNK_BYTES);
        digest_time += start.elapsed();

        let start = Instant::now();
        filter.insert(BatchNumber(batch), list);
        let elapsed = start.elapsed();
        insert_time += elapsed;
        max_insert_time = max_insert_time.max(elapsed);
    }
    println!(
        "{BATCH_COUNT} lists of {HASHES_PER_BATCH} hashes: digests {digest_time:.2?}, \
         insertion {insert_time:.2?}, slowest list {max_insert_time:.2?}"
    );
}
