//! The format version with which every file starts.

use std::fs;
use std::path::PathBuf;

use qmix_protocol::BatchNumber;
use qmix_protocol::blob::{Blob, BlobId};
use qmix_protocol::driver::Secrets;
use qmix_relay::storage::{MemberStorage, StorageError};
use tempfile::TempDir;

use crate::{NEWER_VERSION, build_change, list_files, list_keys, load_state, read_log};

const FIRST_VERSION: [u8; 4] = [1, 0, 0, 0];
const SECOND_VERSION: [u8; 4] = [2, 0, 1, 0];

/// Returns the paths of the records, the secrets and a blob.
fn write_files(directory: &TempDir) -> [PathBuf; 3] {
    let (mut storage, _) = MemberStorage::open(directory.path()).unwrap();
    storage.records.append_changes(&[build_change(1, Some(b"a"))]).unwrap();
    storage.secrets.write_secrets(&Secrets(vec![1].into())).unwrap();
    let blob = Blob::split(vec![1].into(), 1);
    storage.blobs.store_blob(BlobId::Input { batch: BatchNumber(1) }, &blob).unwrap();
    let blob_path = list_files(&directory.path().join("blobs")).remove(0);
    [directory.path().join("records"), directory.path().join("secrets"), blob_path]
}

fn edit_file(path: &PathBuf, edit: impl FnOnce(&mut [u8])) {
    let mut bytes = fs::read(path).unwrap();
    edit(&mut bytes);
    fs::write(path, bytes).unwrap();
}

#[test]
fn damaged_version_counts_as_damage() {
    for (file_index, offset) in (0..3).flat_map(|index| (8..12).map(move |item| (index, item))) {
        let directory = TempDir::new().unwrap();
        edit_file(&write_files(&directory)[file_index], |bytes| bytes[offset] ^= 1);
        let state = load_state(directory.path());
        let is_blob = file_index == 2;
        assert_eq!((state.records.is_empty(), state.blobs.is_empty()), (!is_blob, is_blob));
    }
}

#[test]
fn one_newer_file_keeps_the_others_from_being_discarded() {
    for newer_index in 0..3 {
        let directory = TempDir::new().unwrap();
        let paths = write_files(&directory);
        for (index, path) in paths.iter().enumerate() {
            edit_file(path, |bytes| match index == newer_index {
                true => bytes[8..12].copy_from_slice(&NEWER_VERSION),
                false => bytes[12] ^= 1,
            });
        }
        let read_files = || paths.each_ref().map(|path| fs::read(path).ok());
        let contents = read_files();
        let error = MemberStorage::open(directory.path()).err().unwrap();
        assert!(matches!(error, StorageError::UnsupportedVersion { version: 4, .. }), "{error}");
        assert!(read_files() == contents, "file {newer_index}");
    }
}

#[test]
fn first_write_makes_earlier_releases_refuse_the_log() {
    for version in [FIRST_VERSION, SECOND_VERSION] {
        let directory = TempDir::new().unwrap();
        for path in write_files(&directory) {
            edit_file(&path, |bytes| bytes[8..12].copy_from_slice(&version));
        }
        let (mut storage, _) = MemberStorage::open(directory.path()).unwrap();
        assert_eq!(read_log(directory.path())[8..12], version);
        storage.records.append_changes(&[build_change(2, Some(b"b"))]).unwrap();
        assert_ne!(read_log(directory.path())[8..12], version);
        let state = load_state(directory.path());
        assert_eq!(
            (list_keys(&state), state.secrets.0.len(), state.blobs.len()),
            (vec![1, 2], 1, 1)
        );
    }
}
