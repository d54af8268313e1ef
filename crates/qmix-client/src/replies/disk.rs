//! One cascade's reply files on the disk of an exit or a mirror: `<epoch>.bin` in one directory.

use std::fs;
use std::path::{Path, PathBuf};

use qmix_protocol::Epoch;
use qmix_protocol::replies::{MAX_FILE_BYTES, ReplyFile, ReplyLog};

use crate::files::{FileError, read_bytes, write_public_file};

fn list_files(directory: &Path) -> impl Iterator<Item = (Epoch, PathBuf)> {
    fs::read_dir(directory).into_iter().flatten().flatten().filter_map(|entry| {
        let epoch = entry.file_name().to_str()?.strip_suffix(".bin")?.parse().ok()?;
        Some((Epoch(epoch), entry.path()))
    })
}

/// Adds the valid files of `directory` to `log`. The others are missing there, so they are
/// downloaded again.
pub fn load_files(directory: &Path, log: &mut ReplyLog) {
    for (_, path) in list_files(directory) {
        let result = read_bytes(&path, MAX_FILE_BYTES).and_then(|bytes| {
            let result = ReplyFile::decode(&bytes).and_then(|file| log.insert_file(file.into()));
            result.map_err(|error| FileError::invalid(&path, error))
        });
        if let Err(error) = result {
            tracing::warn!("{error}");
        }
    }
}

pub fn get_file_path(directory: &Path, file: &ReplyFile) -> PathBuf {
    directory.join(format!("{}.bin", file.header().epoch))
}

/// Writes `file` atomically and durably.
pub fn write_file(directory: &Path, file: &ReplyFile) -> Result<(), FileError> {
    write_public_file(&get_file_path(directory, file), &file.encode())
}

/// Deletes the files of the epochs below `first_epoch`.
pub fn remove_files_before(directory: &Path, first_epoch: Epoch) -> Result<(), FileError> {
    list_files(directory).filter(|(epoch, _)| *epoch < first_epoch).try_for_each(|(_, path)| {
        fs::remove_file(&path).map_err(|cause| FileError::Write { path, cause })
    })
}
