use std::fs::{self, File};
use std::io::Read;
use std::os::unix::fs::PermissionsExt;

use qmix_protocol::driver::Secrets;
use qmix_relay::storage::MemberStorage;
use tempfile::TempDir;

use crate::{build_change, list_files, load_state};

/// Stores `content`, and returns the file's bytes.
fn write_secrets(directory: &TempDir, content: &[u8]) -> Vec<u8> {
    let (mut storage, _) = MemberStorage::open(directory.path()).unwrap();
    storage.secrets.write_secrets(&Secrets(content.to_vec().into())).unwrap();
    fs::read(directory.path().join("secrets")).unwrap()
}

#[test]
fn replacement_overwrites_the_old_content() {
    let directory = TempDir::new().unwrap();
    let old_length = write_secrets(&directory, b"old seed").len();
    let path = directory.path().join("secrets");
    let mut old_file = File::open(&path).unwrap();
    write_secrets(&directory, b"new seed");
    let mut old_content = Vec::new();
    old_file.read_to_end(&mut old_content).unwrap();
    assert_eq!(old_content, vec![0; old_length]);
    assert_eq!(fs::metadata(path).unwrap().permissions().mode() & 0o777, 0o600);
    assert_eq!(*load_state(directory.path()).secrets.0, b"new seed");
}

#[test]
fn crash_at_any_step_leaves_one_complete_version() {
    let source = TempDir::new().unwrap();
    let [old, new] = [b"old", b"new"].map(|content| write_secrets(&source, content));
    for (files, expected) in [
        ([("secrets", &old[..]), ("secrets.new", &new[..20])], b"old"),
        ([("secrets.old", &old), ("secrets.new", &new)], b"old"),
        ([("secrets.old", &old), ("secrets", &new)], b"new"),
        ([("secrets.old", &[0; 47]), ("secrets", &new)], b"new"),
    ] {
        let directory = TempDir::new().unwrap();
        for (name, bytes) in files {
            fs::write(directory.path().join(name), bytes).unwrap();
        }
        assert_eq!(*load_state(directory.path()).secrets.0, expected);
        let names = ["blobs", "records", "secrets"];
        assert_eq!(list_files(directory.path()), names.map(|name| directory.path().join(name)));
    }
}

#[test]
fn corrupt_secrets_discard_the_records_too() {
    let directory = TempDir::new().unwrap();
    let (mut storage, _) = MemberStorage::open(directory.path()).unwrap();
    storage.records.append_changes(&[build_change(1, Some(b"vote"))]).unwrap();
    let mut bytes = write_secrets(&directory, b"seed");
    *bytes.last_mut().unwrap() ^= 1;
    fs::write(directory.path().join("secrets"), bytes).unwrap();
    let state = load_state(directory.path());
    assert!(state.records.is_empty() && state.secrets.0.is_empty());
}

#[test]
fn repair_leaves_the_files_of_a_volume_that_was_mounted_late() {
    let [directory, volume] = [(); 2].map(|()| TempDir::new().unwrap());
    let (mut storage, _) = MemberStorage::open(directory.path()).unwrap();
    storage.secrets.write_secrets(&Secrets(b"other".to_vec().into())).unwrap();
    write_secrets(&volume, b"seed");
    let (mut volume_storage, _) = MemberStorage::open(volume.path()).unwrap();
    volume_storage.records.append_changes(&[build_change(1, Some(b"vote"))]).unwrap();
    for name in ["records", "secrets"] {
        fs::rename(volume.path().join(name), directory.path().join(name)).unwrap();
    }
    storage.records.repair_file().and(storage.secrets.repair_file()).unwrap();
    let state = load_state(directory.path());
    assert_eq!((state.records.len(), &state.secrets.0[..]), (1, &b"seed"[..]));
}
