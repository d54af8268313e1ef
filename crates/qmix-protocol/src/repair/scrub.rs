//! Reads every epoch archive again and again, so that damage is found before a source needs the file.
//!
//! The other blobs are verified when the member loads them, and stay in its memory.

use std::io;
use std::time::Duration;

use super::JobOutput;
use crate::blob::BlobId;
use crate::context::Context;
use crate::driver::{BlobReader, DiskState, Job, Work};
use crate::filter::{EpochHashes, read_archive_chunk};
use crate::ids::{Epoch, Time};

/// The first pass after a start runs without a pause. The later ones keep to these limits.
const BYTES_PER_SECOND: f64 = 2e6;
const ARCHIVE_INTERVAL: Duration = Duration::from_millis(200);
const PASS_INTERVAL: Duration = Duration::from_secs(20);

const PASS_START: Epoch = Epoch(u64::MAX);

#[derive(Debug)]
pub(super) struct Scrubber {
    /// The running pass has started to read the archives from this epoch on.
    cursor: Epoch,
    /// `None` while a job runs.
    next_read_time: Option<Time>,
    is_first_pass: bool,
}

impl Scrubber {
    pub fn new(disk: &DiskState) -> Self {
        let is_first_pass = !disk.unloaded_blobs.is_empty();
        Self { cursor: PASS_START, next_read_time: Some(Time::default()), is_first_pass }
    }

    pub fn has_finished_first_pass(&self) -> bool {
        !self.is_first_pass
    }

    pub fn handle_verified(&mut self, now: Time, byte_count: u64) {
        let pause =
            ARCHIVE_INTERVAL + Duration::from_secs_f64(byte_count as f64 / BYTES_PER_SECOND);
        self.next_read_time = Some(if self.is_first_pass { now } else { now + pause });
    }

    pub fn poll(&mut self, context: &mut Context, hashes: &EpochHashes) {
        // A member is polled every second, so this needs no timer.
        if self.next_read_time.take_if(|time| *time <= context.now).is_none() {
            return;
        }
        let sets = [&hashes.archived, &hashes.unreadable];
        let epoch = sets.iter().filter_map(|set| set.range(..self.cursor).next_back()).max();
        let Some(&epoch) = epoch else {
            let next_read_time = Some(context.now + PASS_INTERVAL);
            *self = Self { cursor: PASS_START, next_read_time, is_first_pass: false };
            return;
        };
        self.cursor = epoch;
        context.run_job(Job::BACKGROUND, Work::default(), move |reader| {
            JobOutput::ArchiveVerified { epoch, byte_count: read_archive(reader, epoch).ok() }
                .into()
        });
    }
}

/// Returns the archive's length. `reader` verifies each chunk.
fn read_archive(reader: &dyn BlobReader, epoch: Epoch) -> io::Result<u64> {
    let id = BlobId::EpochHashes { epoch };
    for index in 0..reader.read_manifest(id)?.0.len() {
        read_archive_chunk(reader, epoch, index as u32)?;
    }
    reader.get_blob_length(id)
}
