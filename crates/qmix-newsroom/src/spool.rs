//! A durable queue of downloaded segments, in a directory beside the inbox.
//!
//! Storing a tip takes longer than discarding another mailbox's entry. Appending a segment takes the
//! same work for both, so requests and acknowledgements wait for the spool and not for the inbox.

use std::fs::{self, File};
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::sync_channel;

use qmix_crypto::{Digest, OpenedTip, hash_value};

use super::inbox::{Cursors, measure_free_bytes};
use super::position::PageRange;
use super::segment::{DecodeError, ERASED_PREFIX_BYTES, FORMAT_VERSION, Segment};
use super::spool_model::compute_capacity;
use super::{Inbox, KeyRing, NewsroomError, NewsroomKey};
use qmix_client::files::{
    create_directory, get_parent_directory, sync_directory, write_secret_file,
};

/// The prefix of a file that [`write_secret_file`] has not finished.
const TEMPORARY_PREFIX: &str = ".tmp";

/// Opens the entries that a [`Follower`](super::Follower) has downloaded but not opened yet, and
/// stores their tips in `inbox`. It blocks, and needs no network. Fails for another mailbox's inbox.
pub fn drain_spool(keys: impl Into<KeyRing>, inbox: &Inbox) -> Result<(), NewsroomError> {
    let keys = keys.into();
    inbox.verify_owner(&keys)?;
    let (bound_keys, mut result) = (inbox.list_keys()?, Ok(()));
    for key in keys.keys.iter().rev() {
        for bound in
            bound_keys.iter().filter(|item| item.sealing_key == key.get_public().sealing_key)
        {
            if let Some(spool) = Spool::open(bound.network, key, &bound.inbox)? {
                result = result.and(spool.drain_segments(|| true).map(drop));
            }
        }
    }
    result
}

/// A segment's file, locked against other drains, and its tips.
struct OpenedSegment {
    file: File,
    path: PathBuf,
    content: Result<(PageRange, Vec<OpenedTip>), DecodeError>,
}

/// Several processes may use one spool. Every method blocks.
pub(super) struct Spool {
    key: NewsroomKey,
    inbox: Inbox,
    network: Digest,
    directory: PathBuf,
    /// Identifies the key, since the segments of several keys can share the directory.
    name_prefix: String,
    next_sequence: AtomicU64,
    pub capacity_bytes: u64,
}

impl Spool {
    /// `inbox` must use the cursors of `key`. Returns `None` if it is in memory.
    pub fn open(
        network: Digest,
        key: &NewsroomKey,
        inbox: &Inbox,
    ) -> Result<Option<Self>, NewsroomError> {
        let Some(directory) = &inbox.get_sidecar_path("spool") else { return Ok(None) };
        let owner = (network, key.get_public().sealing_key);
        let mut spool = Self {
            key: key.clone(),
            inbox: inbox.clone(),
            network,
            directory: directory.into(),
            name_prefix: hex::encode(&hash_value("qmix/spool-owner", &owner).0[..8]),
            next_sequence: AtomicU64::new(0),
            capacity_bytes: 0,
        };
        ignore_missing_file(spool.recover_from_crash(), directory)?;
        let parse_sequence =
            |path: &PathBuf| path.file_name()?.to_str()?.split('-').nth(1)?.parse::<u64>().ok();
        let paths = spool.list_segments()?;
        let last_sequence = paths.iter().filter_map(parse_sequence).max();
        spool.next_sequence.store(last_sequence.unwrap_or(0).saturating_add(1), Ordering::Relaxed);
        let sizes = paths.iter().filter_map(|path| Some(path.metadata().ok()?.len()));
        let available_bytes = sizes.fold(spool.measure_free_bytes(), u64::saturating_add);
        spool.capacity_bytes = compute_capacity(available_bytes.min(inbox.max_available_bytes));
        Ok(Some(spool))
    }

    /// Erases the partial files of a killed process, and makes the names of its segments durable.
    fn recover_from_crash(&self) -> io::Result<()> {
        let directory = File::open(&self.directory)?;
        if directory.try_lock().is_ok() {
            for path in self.list_files(TEMPORARY_PREFIX)? {
                erase_file(&File::options().write(true).open(&path)?, &path)?;
            }
        }
        sync_directory(&self.directory)
    }

    fn list_files(&self, prefix: &str) -> io::Result<Vec<PathBuf>> {
        let mut paths = Vec::new();
        for entry in fs::read_dir(&self.directory)? {
            let entry = entry?;
            if entry.file_name().as_encoded_bytes().starts_with(prefix.as_bytes()) {
                paths.push(entry.path());
            }
        }
        paths.sort();
        Ok(paths)
    }

    /// Returns the paths of the segments, oldest first.
    pub fn list_segments(&self) -> Result<Vec<PathBuf>, NewsroomError> {
        ignore_missing_file(self.list_files(&self.name_prefix), &self.directory)
            .map(Option::unwrap_or_default)
    }

    /// Returns the position of each cascade up to which the spool or the inbox has every tip.
    pub fn read_cursors(&self) -> Result<Cursors, NewsroomError> {
        self.read_all_cursors().map(|(cursors, _)| cursors)
    }

    /// Like [`Spool::read_cursors`], and also returns the position of each rescan.
    pub fn read_all_cursors(&self) -> Result<(Cursors, Cursors), NewsroomError> {
        let mut ranges = Vec::new();
        for path in self.list_segments()? {
            match ignore_missing_file(fs::read(&path), &path)?.map(Segment::decode) {
                Some(Ok(segment)) => ranges.push(segment.range),
                None | Some(Err(DecodeError::Erased)) => {}
                // A batch can span segments, so all later ones are downloaded again too. Draining
                // reports the error.
                Some(Err(_)) => break,
            }
        }
        let mut cursors = self.inbox.list_cursors()?;
        let mut rescans = self.inbox.list_rescan_cursors()?;
        for range in &ranges {
            let cursor = cursors.entry(range.cascade).or_default();
            *cursor = range.advance_cursor(*cursor);
            rescans
                .entry(range.cascade)
                .and_modify(|cursor| *cursor = range.advance_cursor(*cursor));
        }
        if let Some(range) = ranges.iter().find(|range| range.start > cursors[&range.cascade]) {
            let (path, cascade) = (self.inbox.path().into(), range.cascade);
            let batch = cursors[&cascade].completed_batch.next();
            tracing::warn!("{}", NewsroomError::MissingSegment { path, cascade, batch });
        }
        Ok((cursors, rescans))
    }

    fn measure_free_bytes(&self) -> u64 {
        measure_free_bytes(get_parent_directory(&self.directory))
    }

    pub fn build_full_error(&self) -> NewsroomError {
        NewsroomError::SpoolFull {
            path: self.directory.clone(),
            capacity_bytes: self.capacity_bytes,
        }
    }

    /// Writes `segment` durably. Fails before the disk is too full to drain the spool.
    pub fn append_segment(&self, segment: &Segment) -> Result<(), NewsroomError> {
        self.inbox.verify_path()?;
        let (free_bytes, required_bytes) = (self.measure_free_bytes(), self.capacity_bytes);
        if free_bytes < required_bytes {
            let path = self.directory.clone();
            return Err(NewsroomError::DiskLow { path, free_bytes, required_bytes });
        }
        // The lock keeps another process from taking the temporary file for that of a crash.
        let lock_directory = || {
            create_directory(&self.directory, 0o700)?;
            let directory = File::open(&self.directory)?;
            directory.lock_shared().map(|()| directory)
        };
        let _lock = lock_directory().map_err(NewsroomError::for_path(&self.directory))?;
        let sequence = self.next_sequence.fetch_add(1, Ordering::Relaxed);
        let name = format!("{}-{sequence:020}-{:016x}", self.name_prefix, rand::random::<u64>());
        Ok(write_secret_file(&self.directory.join(name), &segment.encode())?)
    }

    /// Stores the tips of each segment and then erases it. After a crash in between, the inbox
    /// discards the repeated tips. Calls `should_continue` after each commit, and returns its last
    /// result. Decryption, commits and erasure each have a thread.
    pub fn drain_segments(
        &self,
        should_continue: impl Fn() -> bool,
    ) -> Result<bool, NewsroomError> {
        let paths = self.list_segments()?;
        let result = std::thread::scope(|scope| {
            let (opened_sender, opened_segments) = sync_channel(0);
            let (stored_sender, stored_segments) = sync_channel::<(File, PathBuf)>(1);
            scope.spawn(move || {
                paths.into_iter().all(|path| opened_sender.send(self.open_segment(path)).is_ok())
            });
            let eraser = scope.spawn(move || {
                stored_segments.iter().try_for_each(|(file, path)| {
                    ignore_missing_file(erase_file(&file, &path), &path).map(drop)
                })
            });
            let mut is_continuing = true;
            while is_continuing && let Ok(result) = opened_segments.recv() {
                let Some(segment) = result? else { continue };
                self.commit_segment(&segment)?;
                is_continuing =
                    stored_sender.send((segment.file, segment.path)).is_ok() && should_continue();
            }
            drop(stored_sender);
            eraser.join().expect("erasure does not panic").map(|()| is_continuing)
        });
        self.inbox.truncate_log();
        result
    }

    fn open_segment(&self, path: PathBuf) -> Result<Option<OpenedSegment>, NewsroomError> {
        let mut bytes = Vec::new();
        let mut read_locked = || {
            let mut file = File::options().read(true).write(true).open(&path)?;
            file.lock()?;
            file.read_to_end(&mut bytes).map(|_| file)
        };
        let Some(file) = ignore_missing_file(read_locked(), &path)? else { return Ok(None) };
        let content = Segment::decode(bytes)
            .map(|segment| (segment.range, segment.open_tips(self.network, &self.key)));
        Ok(Some(OpenedSegment { file, path, content }))
    }

    /// The range of such a segment counts no pages, so a cursor can pass a part of its batch.
    fn has_version_1_segment(&self) -> Result<bool, NewsroomError> {
        let is_version_1 = |path| File::open(path).is_ok_and(Segment::is_version_1);
        Ok(self.list_segments()?.into_iter().any(is_version_1))
    }

    fn commit_segment(&self, segment: &OpenedSegment) -> Result<(), NewsroomError> {
        let path = &segment.path;
        match &segment.content {
            Ok((range, tips)) => self.inbox.store_range(*range, tips).map(drop),
            Err(DecodeError::Erased) => Ok(()),
            &Err(DecodeError::UnknownVersion(version)) => {
                let (path, expected) = (path.into(), FORMAT_VERSION);
                Err(NewsroomError::FormatVersion { path, version, expected })
            }
            Err(DecodeError::Damaged) => {
                if self.has_version_1_segment()? {
                    self.inbox.reset_cursors()?;
                }
                let new_path = path.with_file_name(format!("damaged-{:x}", rand::random::<u64>()));
                fs::rename(path, &new_path).map_err(NewsroomError::for_path(path))?;
                Err(NewsroomError::DamagedSegment { path: new_path })
            }
        }
    }
}

/// With the mailbox key, the free blocks of a file that was only removed would show deleted tips
/// and their batches.
fn erase_file(file: &File, path: &Path) -> io::Result<()> {
    file.write_all_at(&[0; ERASED_PREFIX_BYTES], 0)?;
    file.sync_data()?;
    fs::remove_file(path)
}

/// The directory is created on demand, and another process may have drained a segment.
fn ignore_missing_file<T>(result: io::Result<T>, path: &Path) -> Result<Option<T>, NewsroomError> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some).map_err(NewsroomError::for_path(path)),
    }
}
