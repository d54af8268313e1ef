//! The conversion of an earlier release's inbox.

use std::fs;
use std::path::{Path, PathBuf};

use qmix_crypto::TipId;
use qmix_newsroom::{Inbox, Passphrase, restore_backup};
use qmix_protocol::context::encode;
use rusqlite::Connection;
use tempfile::TempDir;

use crate::unprinted_tips::print_new_tips;

const SAMPLE_DIRECTORY: &str = "tests/newsroom/samples";

fn copy_sample(sample: &str, root: &TempDir, name: &str) -> PathBuf {
    let path = root.path().join(name);
    fs::copy(Path::new(SAMPLE_DIRECTORY).join(sample), &path).unwrap();
    path
}

#[test]
fn concurrent_commands_convert_one_inbox() {
    let root = TempDir::new().unwrap();
    let path = copy_sample("inbox-v4/inbox", &root, "inbox");
    std::thread::scope(|scope| {
        for _ in 0..4 {
            scope.spawn(|| assert_eq!(Inbox::open(&path).unwrap().count_tips().unwrap().total, 2));
        }
    });
}

/// The samples have the two tips of those of format version 2.
#[test]
fn samples_of_format_version_4_open() {
    let root = TempDir::new().unwrap();
    let inbox = Inbox::open(&copy_sample("inbox-v4/inbox", &root, "inbox")).unwrap();
    let [key_path, path] = ["key", "restored"].map(|name| root.path().join(name));
    let backup_path = Path::new(SAMPLE_DIRECTORY).join("inbox-v4/backup");
    let restored = restore_backup(&backup_path, &key_path, &path, drop).unwrap();
    let tips = inbox.list_tips(0, 9).unwrap();
    assert_eq!(restored.list_tips(0, 9).unwrap(), tips);
    assert_eq!(Vec::from_iter(tips.iter().map(|tip| tip.body.len())), [13, 14]);
    assert_eq!(print_new_tips(&inbox), [(1, true), (2, false)]);
}

/// Tip 3 of the sample is incomplete. Release 0.3 records its output with the same hashes.
#[test]
fn incomplete_tip_that_0_3_has_printed_keeps_its_identifier() {
    let (root, passphrase) = (TempDir::new().unwrap(), Passphrase::new("sample"));
    let printed_path = copy_sample("inbox-v3/inbox", &root, "printed");
    print_new_tips(&Inbox::unlock(&printed_path, Some(&passphrase)).unwrap());
    let two_parts = encode(&vec![Some((0_usize, 1_usize)), Some((1, 2)), None]);
    for has_grown in [false, true] {
        let path = copy_sample("inbox-v3/inbox", &root, &format!("inbox-{has_grown}"));
        let database = Connection::open(&path).unwrap();
        database.execute("ATTACH ?1 AS printed", [printed_path.to_str()]).unwrap();
        let sql = "INSERT OR IGNORE INTO tip_digests SELECT * FROM printed.tip_digests";
        database.execute(sql, []).unwrap();
        let sql = "UPDATE tips SET sequence = 4, part_ranges = ?1 WHERE sequence = 3 AND ?2";
        database.execute(sql, (&two_parts, has_grown)).unwrap();
        drop(database);
        let inbox = Inbox::unlock(&path, Some(&passphrase)).unwrap();
        assert_eq!(inbox.read_tips(&[3, 4]).unwrap()[0].tip_id, TipId([1; 16]));
    }
}
