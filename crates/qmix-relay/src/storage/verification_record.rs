//! A small file beside a blob that says when the blob's file was last known to be intact.
//!
//! Every write, copy or restore of the blob's file changes its inode number or its change time, which
//! the record holds. A missing or damaged record only costs a read of the blob, so it is not synced.
//! See `journal/epoch-archives.md`.

use std::fs::{self, Metadata};
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use qmix_protocol::context::encode;

use super::{create_file, ignore_missing};

const EXTENSION: &str = "verified";
/// A running member reads a week of archives at 5,000 tips/s in 14 hours, so its records stay valid.
const MAX_AGE: Duration = Duration::from_secs(24 * 3600);

fn get_path(blob_path: &Path) -> PathBuf {
    blob_path.with_extension(EXTENSION)
}

fn encode_record(blob: &Metadata) -> Vec<u8> {
    encode(&(blob.ino(), blob.len(), blob.ctime(), blob.ctime_nsec()))
}

/// `blob` must be from before the reads that verified the file.
pub fn write_record(blob_path: &Path, blob: &Metadata) -> io::Result<()> {
    create_file(&get_path(blob_path))?.write_all(&encode_record(blob))
}

/// Returns whether the file with the metadata `blob` is unchanged since a recent verification.
pub fn is_record_valid(blob_path: &Path, blob: &Metadata) -> bool {
    let check_record = || {
        let age = fs::metadata(get_path(blob_path)).ok()?.modified().ok()?.elapsed();
        Some(age.ok()? < MAX_AGE && fs::read(get_path(blob_path)).ok()? == encode_record(blob))
    };
    check_record().unwrap_or(false)
}

pub fn delete_record(blob_path: &Path) -> io::Result<()> {
    ignore_missing(fs::remove_file(get_path(blob_path))).map(drop)
}
