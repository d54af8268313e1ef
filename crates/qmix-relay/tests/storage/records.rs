use std::fs;
use std::time::UNIX_EPOCH;

use qmix_crypto::hash_bytes;
use qmix_protocol::context::encode;
use qmix_protocol::driver::Secrets;
use qmix_relay::storage::{MemberStorage, StorageError};
use tempfile::TempDir;

use crate::{NEWER_VERSION, build_change, list_keys, load_state, read_log};

/// Writes two frames, and returns the log after each.
fn write_two_frames(directory: &TempDir) -> [Vec<u8>; 2] {
    let (mut storage, _) = MemberStorage::open(directory.path()).unwrap();
    storage.secrets.write_secrets(&Secrets(vec![1].into())).unwrap();
    let first = [build_change(1, Some(b"a")), build_change(2, Some(b"b"))];
    let second = [build_change(1, None), build_change(3, Some(b"c"))];
    [first, second].map(|changes| {
        storage.records.append_changes(&changes).unwrap();
        read_log(directory.path())
    })
}

#[test]
fn torn_frame_is_dropped_whole_and_the_log_stays_writable() {
    let directory = TempDir::new().unwrap();
    let [short, long] = write_two_frames(&directory);
    for offset in short.len()..long.len() {
        let mut with_hole = long.clone();
        with_hole[offset] ^= 0xff;
        for torn in [long[..offset].to_vec(), with_hole] {
            fs::write(directory.path().join("records"), torn).unwrap();
            let (mut storage, state) = MemberStorage::open(directory.path()).unwrap();
            assert_eq!(list_keys(&state), [1, 2], "offset {offset}");
            storage.records.append_changes(&[build_change(4, Some(b"d"))]).unwrap();
            assert_eq!(list_keys(&load_state(directory.path())), [1, 2, 4], "offset {offset}");
        }
    }
    fs::write(directory.path().join("records"), long).unwrap();
    assert_eq!(list_keys(&load_state(directory.path())), [2, 3]);
}

#[test]
fn corrupt_synced_frame_gives_an_empty_state_and_keeps_the_file() {
    let directory = TempDir::new().unwrap();
    let [short, mut long] = write_two_frames(&directory);
    long[short.len() - 1] ^= 1;
    fs::write(directory.path().join("records"), &long).unwrap();
    let state = load_state(directory.path());
    assert!(state.records.is_empty() && state.secrets.0.is_empty());
    assert_eq!(fs::read(directory.path().join("records.corrupt")).unwrap()[8..], long[8..]);
}

#[test]
fn newer_format_is_refused_and_left_unchanged() {
    let directory = TempDir::new().unwrap();
    let [_, mut log] = write_two_frames(&directory);
    log[8..12].copy_from_slice(&NEWER_VERSION);
    fs::write(directory.path().join("records"), &log).unwrap();
    let error = MemberStorage::open(directory.path()).err().unwrap();
    assert!(matches!(error, StorageError::UnsupportedVersion { version: 4, .. }), "{error}");
    assert_eq!(read_log(directory.path()), log);
}

#[test]
fn frame_that_passes_its_checksum_but_does_not_decode_is_refused_and_left_unchanged() {
    let directory = TempDir::new().unwrap();
    let [_, mut log] = write_two_frames(&directory);
    let marker: [u8; 8] = log[12..20].try_into().unwrap();
    let mut payload = encode(&vec![build_change(4, Some(b"d"))]);
    // The index of the table.
    payload[4] = 0xff;
    log.extend(encode(&(marker, hash_bytes("qmix v1 record frame", &payload), payload)));
    fs::write(directory.path().join("records"), &log).unwrap();
    let error = MemberStorage::open(directory.path()).err().unwrap();
    assert!(error.to_string().contains("does not decode"), "{error}");
    assert_eq!(read_log(directory.path()), log);
}

#[test]
fn compaction_bounds_the_file_and_keeps_the_records() {
    let directory = TempDir::new().unwrap();
    let (mut storage, _) = MemberStorage::open(directory.path()).unwrap();
    storage.records.append_changes(&[build_change(1, Some(b"kept"))]).unwrap();
    while !storage.records.needs_compaction() {
        storage.records.append_changes(&[build_change(2, Some(&[7; 1 << 20]))]).unwrap();
    }
    // A failed compaction leaves the old file in use.
    let temporary_path = directory.path().join("records.tmp");
    fs::create_dir(&temporary_path).unwrap();
    storage.records.compact_log().unwrap_err();
    storage.records.append_changes(&[build_change(3, Some(b"before"))]).unwrap();
    fs::remove_dir(temporary_path).unwrap();
    storage.records.compact_log().unwrap();
    storage.records.append_changes(&[build_change(4, Some(b"after"))]).unwrap();
    assert_eq!(fs::metadata(directory.path().join("records")).unwrap().len(), 2 << 20);
    let state = load_state(directory.path());
    assert_eq!(list_keys(&state), [1, 2, 3, 4]);
    assert_eq!(&state.records, storage.records.get_records());
}

#[test]
fn opening_writes_the_last_frame_again() {
    let directory = TempDir::new().unwrap();
    let [_, log] = write_two_frames(&directory);
    let file = fs::File::open(directory.path().join("records")).unwrap();
    file.set_modified(UNIX_EPOCH).unwrap();
    load_state(directory.path());
    assert!(file.metadata().unwrap().modified().unwrap() > UNIX_EPOCH);
    assert_eq!(read_log(directory.path()), log);
}
