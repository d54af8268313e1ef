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

/// The limits of a [`Pass::Periodic`].
const BYTES_PER_SECOND: f64 = 2e6;
const ARCHIVE_INTERVAL: Duration = Duration::from_millis(200);
const PASS_INTERVAL: Duration = Duration::from_secs(20);

const PASS_START: Epoch = Epoch(u64::MAX);

/// The passes after a start, in order. Each goes from the newest archive to the oldest.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Pass {
    /// Reads, without a pause, the archives that are not [`BlobReader::is_recently_verified`], and
    /// the oldest one. The member is recovering until its end.
    Unverified,
    /// Reads all without a pause, and so finds damage of which the file system knows nothing.
    Complete,
    Periodic,
}

#[derive(Debug)]
pub(super) struct Scrubber {
    pass: Pass,
    /// The running pass has finished the archives from this epoch on.
    cursor: Epoch,
    /// `None` while a job runs.
    next_read_time: Option<Time>,
}

impl Scrubber {
    pub fn new(disk: &DiskState) -> Self {
        let pass = if disk.unloaded_blobs.is_empty() { Pass::Periodic } else { Pass::Unverified };
        Self { pass, cursor: PASS_START, next_read_time: Some(Time::default()) }
    }

    pub fn has_finished_first_pass(&self) -> bool {
        self.pass != Pass::Unverified
    }

    pub fn handle_verified(&mut self, now: Time, epoch: Epoch, byte_count: u64) {
        self.cursor = epoch;
        let pause =
            ARCHIVE_INTERVAL + Duration::from_secs_f64(byte_count as f64 / BYTES_PER_SECOND);
        self.next_read_time = Some(if self.pass == Pass::Periodic { now + pause } else { now });
    }

    pub fn poll(&mut self, context: &mut Context, hashes: &EpochHashes) {
        let Some(epochs) = self.list_due_epochs(context.now, hashes) else { return };
        let pass = self.pass;
        context.run_job(Job::BACKGROUND, Work::default(), move |reader| {
            let epoch = select_archive(reader, &epochs, pass);
            JobOutput::ArchiveVerified { epoch, byte_count: read_archive(reader, epoch).ok() }
                .into()
        });
    }

    /// Returns the remaining epochs of the pass, newest first, if there are any and a read is due.
    fn list_due_epochs(&mut self, now: Time, hashes: &EpochHashes) -> Option<Vec<Epoch>> {
        // A member is polled every second, so this needs no timer.
        self.next_read_time.take_if(|time| *time <= now)?;
        let epochs = hashes.archived.union(&hashes.unreadable).copied();
        let mut epochs = Vec::from_iter(epochs.take_while(|&epoch| epoch < self.cursor));
        if epochs.is_empty() {
            self.cursor = PASS_START;
            (self.pass, self.next_read_time) = match self.pass {
                Pass::Unverified => (Pass::Complete, Some(now)),
                _ => (Pass::Periodic, Some(now + PASS_INTERVAL)),
            };
            return None;
        }
        epochs.reverse();
        Some(epochs)
    }
}

/// Returns the first of `epochs` that `pass` must read, or else the last. One job skips all the others,
/// since each job can wait behind thousands of inclusion queries.
fn select_archive(reader: &dyn BlobReader, epochs: &[Epoch], pass: Pass) -> Epoch {
    let needs_read = |&epoch: &Epoch| {
        pass != Pass::Unverified || !reader.is_recently_verified(BlobId::EpochHashes { epoch })
    };
    epochs.iter().copied().find(needs_read).unwrap_or(epochs[epochs.len() - 1])
}

/// Returns the archive's length. `reader` verifies each chunk.
fn read_archive(reader: &dyn BlobReader, epoch: Epoch) -> io::Result<u64> {
    let id = BlobId::EpochHashes { epoch };
    for index in 0..reader.read_manifest(id)?.0.len() {
        read_archive_chunk(reader, epoch, index as u32)?;
    }
    reader.record_verification(id);
    reader.get_blob_length(id)
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use qmix_crypto::Digest;

    use super::*;
    use crate::blob::Manifest;

    const fn get_id(epoch: u64) -> BlobId {
        BlobId::EpochHashes { epoch: Epoch(epoch) }
    }

    /// Every archive has one chunk, and all but that of epoch 2 are recently verified.
    #[derive(Default)]
    struct RecordingReader {
        read_ids: RefCell<Vec<BlobId>>,
    }

    impl BlobReader for RecordingReader {
        fn get_blob_length(&self, _: BlobId) -> io::Result<u64> {
            Ok(32)
        }

        fn read_manifest(&self, _: BlobId) -> io::Result<Manifest> {
            Ok(Manifest(vec![Digest::default()]))
        }

        fn read_blob(&self, id: BlobId, _: u64, _: &mut [u8]) -> io::Result<()> {
            self.read_ids.borrow_mut().push(id);
            Ok(())
        }

        fn is_recently_verified(&self, id: BlobId) -> bool {
            id != get_id(2)
        }
    }

    #[test]
    fn start_waits_only_for_unverified_archives_and_then_reads_all_at_once() {
        let epochs = [4, 3, 2, 1, 0];
        let disk = DiskState { unloaded_blobs: epochs.map(get_id).into(), ..Default::default() };
        let hashes = EpochHashes { archived: epochs.map(Epoch).into(), ..Default::default() };
        let (mut scrubber, now) = (Scrubber::new(&disk), Time::default());
        let run_pass = |scrubber: &mut Scrubber| {
            let reader = RecordingReader::default();
            while let Some(epochs) = scrubber.list_due_epochs(now, &hashes) {
                let epoch = select_archive(&reader, &epochs, scrubber.pass);
                scrubber.handle_verified(now, epoch, read_archive(&reader, epoch).unwrap());
            }
            reader.read_ids.take()
        };
        assert!(!scrubber.has_finished_first_pass());
        assert_eq!(run_pass(&mut scrubber), [2, 0].map(get_id));
        assert!(scrubber.has_finished_first_pass());
        assert_eq!(run_pass(&mut scrubber), epochs.map(get_id));
        assert_eq!(run_pass(&mut scrubber), []);
    }
}
