//! A member's files under crashes and corruption.

mod blobs;
mod records;
mod secrets;
mod versions;

use std::fs;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use qmix_protocol::driver::{DiskState, RecordKey, Table};
use qmix_relay::storage::{MemberStorage, RecordChange};

/// Bytes 8 to 11 of a file of format version 4.
const NEWER_VERSION: [u8; 4] = [4, 0, 3, 0];

fn build_change(key: u8, value: Option<&[u8]>) -> RecordChange {
    (RecordKey { table: Table::Agreement, key: vec![key] }, value.map(Bytes::copy_from_slice))
}

fn load_state(directory: &Path) -> DiskState {
    MemberStorage::open(directory).unwrap().1
}

fn list_keys(state: &DiskState) -> Vec<u8> {
    state.records.keys().map(|key| key.key[0]).collect()
}

fn list_files(directory: &Path) -> Vec<PathBuf> {
    let mut paths: Vec<_> = fs::read_dir(directory).unwrap().map(|e| e.unwrap().path()).collect();
    paths.sort();
    paths
}

/// Returns the record log without its preallocated zeros.
fn read_log(directory: &Path) -> Vec<u8> {
    let mut bytes = fs::read(directory.join("records")).unwrap();
    bytes.truncate(bytes.iter().rposition(|&byte| byte != 0).unwrap() + 1);
    bytes
}
