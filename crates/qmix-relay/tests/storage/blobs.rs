use std::fs;
use std::io::ErrorKind;
use std::os::unix::fs::MetadataExt;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use qmix_protocol::blob::{Blob, BlobId};
use qmix_protocol::driver::BlobReader;
use qmix_protocol::{BatchNumber, Epoch};
use qmix_relay::storage::{Disk, LocalVolume, MemberStorage};
use tempfile::TempDir;

use crate::{list_files, load_state};

const INPUT_ID: BlobId = BlobId::Input { batch: BatchNumber(3) };
const ARCHIVE_ID: BlobId = BlobId::EpochHashes { epoch: Epoch(1) };

fn build_blob(length: u8, chunk_length: usize) -> Blob {
    Blob::split(Vec::from_iter(0..length).into(), chunk_length)
}

#[test]
fn blobs_survive_a_restart_until_they_are_deleted() {
    let directory = TempDir::new().unwrap();
    let (storage, _) = MemberStorage::open(directory.path()).unwrap();
    // Large enough for direct writes, with a length that is not aligned.
    let bytes = Vec::from_iter((0..5_000_001u32).map(|index| (index % 251) as u8));
    let large = Blob::split(bytes.into(), 207_999);
    let empty_id = BlobId::Hashes { batch: BatchNumber(3) };
    storage.blobs.store_blob(INPUT_ID, &large).unwrap();
    storage.blobs.store_blob(empty_id, &Blob::default()).unwrap();
    storage.blobs.store_blob(ARCHIVE_ID, &build_blob(9, 4)).unwrap();
    let state = load_state(directory.path());
    assert_eq!(state.blobs, [(INPUT_ID, large), (empty_id, Blob::default())].into());
    assert_eq!(state.unloaded_blobs, [ARCHIVE_ID].into());
    for id in [INPUT_ID, empty_id, ARCHIVE_ID, ARCHIVE_ID] {
        storage.blobs.delete_blob(id).unwrap();
    }
    assert!(list_files(&directory.path().join("blobs")).is_empty());
}

#[test]
fn corrupt_truncated_and_partial_blobs_are_deleted_at_load() {
    let directory = TempDir::new().unwrap();
    let (storage, _) = MemberStorage::open(directory.path()).unwrap();
    storage.blobs.store_blob(INPUT_ID, &build_blob(9, 4)).unwrap();
    let blob_directory = directory.path().join("blobs");
    let path = list_files(&blob_directory).remove(0);
    let bytes = fs::read(&path).unwrap();
    fs::write(path.with_extension("tmp"), &bytes).unwrap();
    for offset in 0..bytes.len() {
        let mut corrupt = bytes.clone();
        corrupt[offset] ^= 0x80;
        for content in [&corrupt[..], &bytes[..offset]] {
            fs::write(&path, content).unwrap();
            assert!(load_state(directory.path()).blobs.is_empty(), "offset {offset}");
            assert!(list_files(&blob_directory).is_empty(), "offset {offset}");
        }
    }
}

#[test]
fn reader_spans_chunks_and_detects_corruption() {
    let directory = TempDir::new().unwrap();
    let (storage, _) = MemberStorage::open(directory.path()).unwrap();
    storage.blobs.store_blob(ARCHIVE_ID, &build_blob(30, 7)).unwrap();
    let read = |id, offset, length| {
        let mut buffer = vec![0; length];
        let result = storage.blobs.create_reader().read_blob(id, offset, &mut buffer);
        result.map(|()| buffer).map_err(|error| error.kind())
    };
    assert_eq!(storage.blobs.create_reader().get_blob_length(ARCHIVE_ID).unwrap(), 30);
    let manifest = storage.blobs.create_reader().read_manifest(ARCHIVE_ID).unwrap();
    assert_eq!(manifest, build_blob(30, 7).get_manifest());
    assert_eq!(read(ARCHIVE_ID, 5, 25), Ok(Vec::from_iter(5..30)));
    assert_eq!(read(ARCHIVE_ID, 5, 26), Err(ErrorKind::UnexpectedEof));
    assert_eq!(read(INPUT_ID, 0, 1), Err(ErrorKind::NotFound));
    let path = list_files(&directory.path().join("blobs")).remove(0);
    let mut bytes = fs::read(&path).unwrap();
    *bytes.last_mut().unwrap() ^= 1;
    fs::write(path, bytes).unwrap();
    assert_eq!(read(ARCHIVE_ID, 0, 28), Ok(Vec::from_iter(0..28)));
    assert_eq!(read(ARCHIVE_ID, 28, 1), Err(ErrorKind::InvalidData));
}

#[test]
fn unreadable_blob_is_kept_and_does_not_block_the_start() {
    let directory = TempDir::new().unwrap();
    let (storage, _) = MemberStorage::open(directory.path()).unwrap();
    for id in [INPUT_ID, ARCHIVE_ID] {
        storage.blobs.store_blob(id, &build_blob(9, 4)).unwrap();
    }
    let paths = list_files(&directory.path().join("blobs"));
    // Reading a directory fails for every user.
    for path in &paths {
        fs::remove_file(path).and_then(|()| fs::create_dir(path)).unwrap();
    }
    let state = load_state(directory.path());
    assert_eq!((state.blobs.len(), state.unloaded_blobs), (0, [ARCHIVE_ID].into()));
    assert_eq!(list_files(&directory.path().join("blobs")), paths);
}

#[test]
fn failed_repair_of_one_blob_does_not_prevent_that_of_another() {
    let directory = TempDir::new().unwrap();
    let (storage, _) = MemberStorage::open(directory.path()).unwrap();
    for batch in [1, 2].map(BatchNumber) {
        storage.blobs.store_blob(BlobId::Input { batch }, &build_blob(9, 4)).unwrap();
    }
    let paths = list_files(&directory.path().join("blobs"));
    fs::remove_file(&paths[0]).and_then(|()| fs::create_dir(&paths[0])).unwrap();
    fs::write(&paths[1], "damage").unwrap();
    let volume = Arc::new(LocalVolume(directory.path().into()));
    storage.blobs.repair_files(&Disk::open(directory.path(), volume).unwrap()).unwrap_err();
    assert_eq!(load_state(directory.path()).blobs.len(), 1);
}

#[test]
fn archive_stays_verified_across_a_restart_until_it_is_replaced_or_a_day_has_passed() {
    let directory = TempDir::new().unwrap();
    let open_blobs = || MemberStorage::open(directory.path()).unwrap().0.blobs;
    let is_verified = || open_blobs().create_reader().is_recently_verified(ARCHIVE_ID);
    open_blobs().store_blob(ARCHIVE_ID, &build_blob(30, 7)).unwrap();
    assert!(is_verified());
    let [path, record_path] = &list_files(&directory.path().join("blobs"))[..] else {
        panic!("expected an archive and its record");
    };
    let restore_archive = || {
        let copy_path = directory.path().join("copy");
        fs::copy(path, &copy_path).and_then(|_| fs::rename(&copy_path, path)).unwrap();
    };
    let write_archive = || {
        let get_change_time = || fs::metadata(path).map(|item| (item.ctime(), item.ctime_nsec()));
        let old_change_time = get_change_time().unwrap();
        // The file system's clock may be coarse.
        while get_change_time().unwrap() == old_change_time {
            fs::write(path, fs::read(path).unwrap()).unwrap();
        }
    };
    let age_record = || {
        let time = SystemTime::now() - Duration::from_secs(25 * 3600);
        fs::File::open(record_path).unwrap().set_modified(time).unwrap();
    };
    for change in [&restore_archive as &dyn Fn(), &write_archive, &age_record] {
        change();
        assert!(!is_verified());
        open_blobs().create_reader().record_verification(ARCHIVE_ID);
        assert!(is_verified());
    }
}

#[test]
fn failed_read_ends_the_verification_of_an_archive() {
    let directory = TempDir::new().unwrap();
    let blobs = MemberStorage::open(directory.path()).unwrap().0.blobs;
    blobs.store_blob(ARCHIVE_ID, &build_blob(30, 7)).unwrap();
    let path = list_files(&directory.path().join("blobs")).remove(0);
    let mut bytes = fs::read(&path).unwrap();
    *bytes.last_mut().unwrap() ^= 1;
    fs::write(path, bytes).unwrap();
    // The record now matches the damaged file, as after a fault of the medium.
    blobs.create_reader().record_verification(ARCHIVE_ID);
    assert!(blobs.create_reader().is_recently_verified(ARCHIVE_ID));
    blobs.create_reader().read_blob(ARCHIVE_ID, 29, &mut [0]).unwrap_err();
    assert!(!blobs.create_reader().is_recently_verified(ARCHIVE_ID));
}
