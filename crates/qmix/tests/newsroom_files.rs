//! The newsroom commands that need no network. `samples/newsroom` holds format version 1.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Output};

use qmix_crypto::TipId;
use qmix_newsroom::{
    Inbox, KeyFormatError, NewsroomError, NewsroomKey, NewsroomPublicKey, Passphrase, StoredTip,
    TipFilter,
};
use qmix_protocol::{BatchNumber, CascadeId};
use rand::prelude::*;
use tempfile::TempDir;

use support::{assert_exit_code, create_command, parse_json_lines};

mod support;

/// A temporary working directory with the files `key` and `inbox`.
struct Workspace(TempDir);

impl Workspace {
    fn new(bodies: &[&[u8]]) -> Self {
        let workspace = Self(tempfile::tempdir().unwrap());
        workspace.run_successfully("keygen --key key");
        let inbox = Inbox::open(&workspace.get_path("inbox")).unwrap();
        inbox.store_tips(CascadeId(2), BatchNumber(7), &build_tips(bodies)).unwrap();
        workspace
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    fn run_command(&self, arguments: &str) -> Output {
        let mut command = create_command();
        command.current_dir(self.0.path()).arg("newsroom").args(arguments.split(' '));
        command.output().unwrap()
    }

    fn run_successfully(&self, arguments: &str) -> String {
        let output = self.run_command(arguments);
        assert_exit_code(&output, 0, "");
        String::from_utf8(output.stdout).unwrap()
    }

    fn does_any_file_contain(&self, text: &str) -> bool {
        fs::read_dir(self.0.path()).unwrap().any(|entry| {
            let bytes = fs::read(entry.unwrap().path()).unwrap();
            bytes.windows(text.len()).any(|window| window == text.as_bytes())
        })
    }
}

fn build_tips(bodies: &[&[u8]]) -> Vec<(TipId, Vec<u8>)> {
    (1..).zip(bodies).map(|(index, body)| (TipId([index; 16]), body.to_vec())).collect()
}

fn get_mode(path: &Path) -> u32 {
    fs::metadata(path).unwrap().permissions().mode() & 0o777
}

#[test]
fn keygen_protects_the_key_and_prints_a_checked_token() {
    let workspace = Workspace::new(&[]);
    let token = workspace.run_successfully("keygen --key second");
    let path = workspace.get_path("second");
    assert_eq!(token.parse(), Ok(NewsroomKey::load(&path).unwrap().get_public()));
    assert_eq!(get_mode(&path), 0o600);
    assert_exit_code(&workspace.run_command("keygen --key second"), 2, "exists");

    let secret = fs::read_to_string(&path).unwrap();
    fs::write(&path, format!("\u{feff}{}\r\n", secret.trim())).unwrap();
    assert_eq!(workspace.run_successfully("public-key --key second"), token);

    let mut mistyped = token.clone();
    mistyped.replace_range(30..31, if &token[30..31] == "0" { "1" } else { "0" });
    assert_eq!(mistyped.parse::<NewsroomPublicKey>(), Err(KeyFormatError::WrongChecksum));
    assert!(secret.parse::<NewsroomPublicKey>().is_err());
    fs::write(&path, token).unwrap();
    assert_exit_code(&workspace.run_command("public-key --key second"), 2, "secret key");
}

#[test]
fn wrong_store_paths_are_refused_and_left_unchanged() {
    let workspace = Workspace::new(&[b"tip"]);
    workspace.run_successfully("backup --key key --store inbox --output backup");
    for (name, message) in [("key", "not a database"), ("backup", "not an inbox")] {
        let content = fs::read(workspace.get_path(name)).unwrap();
        assert_exit_code(&workspace.run_command(&format!("list --store {name}")), 2, message);
        assert_eq!(fs::read(workspace.get_path(name)).unwrap(), content);
    }
    assert_exit_code(&workspace.run_command("list --store missing"), 2, "missing");
    assert!(!workspace.get_path("missing").exists());
}

#[test]
fn deleted_tip_is_erased_and_does_not_come_back() {
    let secret_tip = "confidential ".repeat(150);
    let mut bodies = vec![&[b'x'; 900][..]; 200];
    bodies[77] = secret_tip.as_bytes();
    let workspace = Workspace::new(&bodies);
    let inbox = Inbox::open(&workspace.get_path("inbox")).unwrap();
    // The update leaves a second copy of the tip in the write-ahead log.
    assert!(inbox.set_read_state(78, true).unwrap());
    assert!(workspace.does_any_file_contain("confidential"));
    inbox.delete_tips(&[78]).unwrap();
    assert!(!workspace.does_any_file_contain("confidential"));
    assert_eq!(inbox.store_tips(CascadeId(3), BatchNumber(1), &build_tips(&bodies)).unwrap(), 0);
    assert_eq!(inbox.count_tips().unwrap().total, 199);
}

#[test]
fn altered_tip_causes_an_error_and_hides_no_other_tip() {
    for original in [&b"second"[..], &[2; 16]] {
        let workspace = Workspace::new(&[b"first", b"second", b"third"]);
        let mut bytes = fs::read(workspace.get_path("inbox")).unwrap();
        let offset = bytes.windows(original.len()).position(|window| window == original).unwrap();
        bytes[offset + 1] ^= 1;
        fs::write(workspace.get_path("inbox"), bytes).unwrap();
        assert_only_second_tip_is_damaged(&workspace);
    }
}

#[test]
fn repeated_row_id_fails_a_listing_and_repeats_no_tip() {
    let workspace = Workspace::new(&[b"first", b"second", b"third", b"fourth"]);
    let mut bytes = fs::read(workspace.get_path("inbox")).unwrap();
    // A row starts with its id, the length of its header, and the types of its first two columns.
    let offset = bytes.windows(4).position(|row| row[0] == 3 && row[2..] == [0, 44]).unwrap();
    bytes[offset] = 2;
    fs::write(workspace.get_path("inbox"), bytes).unwrap();
    let output = workspace.run_command("list --store inbox");
    assert_exit_code(&output, 1, "it has lost tips (count: 1)");
    assert_eq!(String::from_utf8(output.stdout).unwrap().matches("Tip 2").count(), 1);
    assert_exit_code(&workspace.run_command("export --store inbox --output csv"), 1, "lost tips");
}

#[test]
fn tip_with_an_invalid_column_hides_no_other_tip() {
    for assignment in
        ["tip_id = x'02'", "body = 7", "received_at = -1", "received_at = 1 << 60", "is_read = 'a'"]
    {
        let workspace = Workspace::new(&[b"first", b"second", b"third"]);
        let connection = rusqlite::Connection::open(workspace.get_path("inbox")).unwrap();
        connection
            .execute(&format!("UPDATE tips SET {assignment} WHERE sequence = 2"), [])
            .unwrap();
        assert_only_second_tip_is_damaged(&workspace);
    }
}

fn assert_only_second_tip_is_damaged(workspace: &Workspace) {
    let output = workspace.run_command("list --store inbox");
    assert_exit_code(&output, 1, "is damaged: tip 2");
    let listing = String::from_utf8(output.stdout).unwrap();
    let bodies = listing.lines().filter_map(|line| line.strip_prefix("  | "));
    assert_eq!(Vec::from_iter(bodies), ["first", "third"]);
    assert_exit_code(&workspace.run_command("export --store inbox --output csv"), 1, "tip 2");
    let table = fs::read_to_string(workspace.get_path("csv")).unwrap();
    let cells = table.lines().filter_map(|row| row.split('"').nth(1));
    assert_eq!(Vec::from_iter(cells), ["first", "third"]);
    let inbox = Inbox::open(&workspace.get_path("inbox")).unwrap();
    assert!(matches!(inbox.list_tips(0, 3), Err(NewsroomError::DamagedTip { sequence: 2, .. })));
    let tips = inbox.search_tips(&Default::default(), 3).unwrap();
    assert_eq!(Vec::from_iter(tips.iter().map(|tip| tip.is_damaged)), [false, true, false]);
}

#[test]
fn backup_restores_key_tips_read_state_deletions_and_cursors() {
    let bodies: [&[u8]; 3] = [b"first", b"second", b"\xff\0"];
    let workspace = Workspace::new(&bodies);
    // The inbox stays open, as it does while `serve` runs.
    let inbox = Inbox::open(&workspace.get_path("inbox")).unwrap();
    inbox.delete_tips(&[2]).unwrap();
    inbox.set_read_state(1, true).unwrap();
    workspace.run_successfully("backup --key key --store inbox --output backup");
    workspace.run_successfully("restore --input backup --key new/key --store new/inbox");

    for name in ["backup", "new/key", "new/inbox"] {
        assert_eq!(get_mode(&workspace.get_path(name)), 0o600);
    }
    let read_file = |name| fs::read(workspace.get_path(name)).unwrap();
    assert_eq!(read_file("new/key"), read_file("key"));
    let seed = hex::decode(&read_file("key")[24..88]).unwrap();
    let has_seed = |name| read_file(name).windows(32).any(|window| window == seed);
    assert!(has_seed("backup") && !has_seed("new/inbox"));
    let restored = Inbox::open(&workspace.get_path("new/inbox")).unwrap();
    assert_eq!(restored.list_tips(0, 9).unwrap(), inbox.list_tips(0, 9).unwrap());
    assert_eq!(restored.get_cursor(CascadeId(2)).unwrap(), BatchNumber(7));
    assert_eq!(restored.store_tips(CascadeId(2), BatchNumber(8), &build_tips(&bodies)).unwrap(), 0);
}

#[test]
fn backup_and_restore_replace_nothing_and_refuse_bad_input() {
    let workspace = Workspace::new(&[&[b'x'; 2048][..]; 50]);
    workspace.run_successfully("backup --key key --store inbox --output backup");
    workspace.run_successfully("keygen --key other");
    let backup = fs::read(workspace.get_path("backup")).unwrap();
    fs::write(workspace.get_path("truncated"), &backup[..backup.len() / 2]).unwrap();
    for (arguments, message) in [
        ("backup --key key --store inbox --output key", "exists"),
        ("export --store inbox --output inbox", "exists"),
        ("restore --input backup --key new-key --store inbox", "exists"),
        ("restore --input backup --key other --store new-inbox", "exists"),
        ("restore --input inbox --key new-key --store new-inbox", "not a newsroom backup"),
        ("restore --input truncated --key new-key --store new-inbox", "malformed"),
    ] {
        assert_exit_code(&workspace.run_command(arguments), 2, message);
        assert!(
            !workspace.get_path("new-key").exists() && !workspace.get_path("new-inbox").exists()
        );
    }
    workspace.run_successfully("restore --input backup --key key --store new-inbox");
}

#[test]
fn tips_stay_text_in_a_terminal_and_a_spreadsheet() {
    let bodies: [&[u8]; 4] =
        [b"=1+1", b"say \"a\";@SUM(1)\r\n-2", b"\x1b]0;x\x07\r\xc2\x9b\xff\nTip 9", b""];
    let workspace = Workspace::new(&bodies);
    let listing = workspace.run_successfully("list --store inbox");
    assert!(listing.contains("  | \\x1b]0;x\\x07\\x0d\\u{9b}\\xff\n  | Tip 9\n"), "{listing}");

    workspace.run_successfully("export --store inbox --output tips.csv");
    let table = fs::read_to_string(workspace.get_path("tips.csv")).unwrap();
    let rows = table.split_terminator("\r\n").skip(1);
    let cells: Vec<_> = rows.map(|row| row.splitn(5, ',').last().unwrap()).collect();
    assert_eq!(cells[..2], ["\"'=1+1\"", "\"say \"\"a\"\";'@SUM(1)\n'-2\""]);
    assert_eq!(cells.len(), 4);

    let objects = parse_json_lines(&workspace.run_command("list --store inbox --json"));
    assert_eq!(objects[0]["tip_id"], "01".repeat(16));
    assert_eq!(objects[2]["body_base64"], "G10wO3gHDcKb/wpUaXAgOQ==");
}

#[test]
fn json_export_has_the_exact_text_and_keeps_it_inert() {
    let texts = ["-5 °C, said @José in C:\\x1b", "a,=1; +2\t@\r\n\x1b[2J\x7f\u{9b}\u{202e}\""];
    let workspace = Workspace::new(&[texts[0].as_bytes(), texts[1].as_bytes(), b"\xff"]);
    workspace.run_successfully("export --store inbox --format json --output tips");
    let export = fs::read_to_string(workspace.get_path("tips")).unwrap();
    let parse_text = |line| serde_json::from_str::<serde_json::Value>(line).unwrap()["text"].take();
    let expected_texts = [Some(texts[0]), Some(texts[1]), None].map(serde_json::Value::from);
    assert_eq!(Vec::from_iter(export.lines().map(parse_text)), expected_texts);
    for field in [
        r#""text":"-5 °C, said @José in C:\\x1b","#,
        r#""text":"a,\u003d1; \u002b2\t@\r\n\u001b[2J\u007f\u009b\u202e\"","#,
    ] {
        assert!(export.contains(field), "{export}");
    }
}

#[test]
fn text_format_escapes_exactly_the_control_and_reordering_characters() {
    let characters = ('\0'..=char::MAX).filter(|&character| character != '\n');
    let escape_character = |character: char| match character {
        '\t' => character.to_string(),
        _ if character.is_ascii_control() => format!("\\x{:02x}", character as u8),
        '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}' => character.escape_unicode().to_string(),
        '\u{61c}' | '\u{200e}' | '\u{200f}' => character.escape_unicode().to_string(),
        _ if character.is_control() => character.escape_unicode().to_string(),
        _ => character.to_string(),
    };
    let expected: String = characters.clone().map(escape_character).collect();
    let workspace = Workspace::new(&[String::from_iter(characters).as_bytes()]);
    let listing = workspace.run_successfully("list --store inbox");
    assert!(listing.ends_with(&format!("\n  | {expected}\n\n")));
}

#[test]
fn csv_format_guards_every_formula_that_follows_a_separator() {
    let workspace = Workspace::new(&["é=1; \"＝2\t;+3\n a-4;".as_bytes()]);
    workspace.run_successfully("export --store inbox --output tips.csv");
    let table = fs::read_to_string(workspace.get_path("tips.csv")).unwrap();
    assert!(table.ends_with(",\"é=1; \"\"'＝2\t;'+3\n a-4;\"\r\n"), "{table}");
}

#[test]
fn samples_of_format_version_1_open() {
    let workspace = Workspace(tempfile::tempdir().unwrap());
    let samples = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/samples/newsroom");
    for name in ["sample.key", "sample.inbox", "sample.backup"] {
        fs::copy(samples.join(name), workspace.get_path(name)).unwrap();
    }
    let public_key = fs::read_to_string(samples.join("sample.public")).unwrap();
    let new_key: NewsroomPublicKey =
        workspace.run_successfully("public-key --key sample.key").parse().unwrap();
    assert_eq!(new_key.seal_version, 2);
    assert_eq!(format!("{}\n", NewsroomPublicKey { seal_version: 1, ..new_key }), public_key);
    workspace.run_successfully("restore --input sample.backup --key sample.key --store restored");
    for name in ["sample.inbox", "restored"] {
        let listing = workspace.run_successfully(&format!("list --store {name}"));
        assert!(listing.contains("  | A sample tip.\n"), "{listing}");
        let inbox = Inbox::open(&workspace.get_path(name)).unwrap();
        assert_eq!(inbox.get_cursor(CascadeId(0)).unwrap(), BatchNumber(7));
    }
}

#[test]
fn samples_of_format_version_2_open_with_their_spool() {
    let workspace = Workspace(tempfile::tempdir().unwrap());
    let samples = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/samples/newsroom-v2/.");
    assert!(
        Command::new("cp")
            .arg("-R")
            .args([&samples, workspace.0.path()])
            .status()
            .unwrap()
            .success()
    );
    workspace.run_successfully("restore --input backup --key key --store restored");
    // A backup drains the spool.
    workspace.run_successfully("backup --key key --store inbox --output new-backup");
    let [restored, inbox] =
        ["restored", "inbox"].map(|name| Inbox::open(&workspace.get_path(name)).unwrap());
    assert_eq!(restored.list_tips(0, 9).unwrap(), inbox.list_tips(0, 1).unwrap());
    assert_eq!(inbox.list_tips(0, 1).unwrap()[0].body, b"A stored tip.");
    assert_eq!([&restored, &inbox].map(|inbox| inbox.get_cursor(CascadeId(0)).unwrap().0), [1, 2]);
    let mut new_bodies = Vec::new();
    let record_tip = |tip: &StoredTip, may_repeat| {
        new_bodies.push((tip.body.clone(), may_repeat));
        Ok::<_, NewsroomError>(())
    };
    inbox.print_new_tips(record_tip).unwrap();
    // Format version 2 does not say whether `fetch` has printed a stored tip.
    assert_eq!(
        new_bodies,
        [(b"A stored tip.".to_vec(), true), (b"A spooled tip.".to_vec(), false)]
    );
}

#[test]
fn export_of_a_search_has_only_its_matches() {
    let workspace = Workspace::new(&["Muñoz".as_bytes(), b"other", b"MUNOZ"]);
    workspace.run_successfully("export --store inbox --search munoz --output csv");
    let table = fs::read_to_string(workspace.get_path("csv")).unwrap();
    let cells = table.lines().filter_map(|row| row.split('"').nth(1));
    assert_eq!(Vec::from_iter(cells), ["Muñoz", "MUNOZ"]);
}

#[test]
fn added_key_keeps_the_earlier_one_in_the_file_and_in_backups() {
    let workspace = Workspace::new(&[]);
    let read_file = |name| fs::read_to_string(workspace.get_path(name)).unwrap();
    let (old_file, old_token) =
        (read_file("key"), workspace.run_successfully("public-key --key key"));
    workspace.run_successfully("backup --key key --store inbox --output old-backup");
    let token = workspace.run_successfully("add-key --key key");
    assert!(token != old_token && read_file("key").ends_with(&old_file));
    assert_eq!(workspace.run_successfully("public-key --key key"), token);
    assert_eq!(get_mode(&workspace.get_path("key")), 0o600);
    workspace.run_successfully("restore --input old-backup --key key --store old-inbox");
    workspace.run_successfully("backup --key key --store inbox --output backup");
    workspace.run_successfully("restore --input backup --key new-key --store new-inbox");
    assert_eq!(read_file("new-key"), read_file("key"));
}

#[test]
fn passphrase_protects_the_key_the_inbox_and_backups() {
    let workspace = Workspace::new(&[b"confidential".as_slice(); 200]);
    let read_file = |name| fs::read(workspace.get_path(name)).unwrap();
    let seed = hex::decode(&read_file("key")[24..88]).unwrap();
    let passphrases = [
        ("old", "café horse battery"),
        ("saved", "\u{feff}cafe\u{301} horse battery\r\n"),
        ("new", "another passphrase"),
        ("short", "secret"),
    ];
    passphrases.iter().for_each(|(name, text)| fs::write(workspace.get_path(name), text).unwrap());
    let set_passphrase = "set-passphrase --key key --store inbox --new-passphrase-file";
    let inbox = Inbox::open(&workspace.get_path("inbox")).unwrap();
    inbox.delete_tips(&[1]).unwrap();
    assert_exit_code(&workspace.run_command(&format!("{set_passphrase} old")), 1, "stop it first");
    drop(inbox);
    let listing = workspace.run_successfully("list --store inbox");
    workspace.run_successfully(&format!("{set_passphrase} old"));
    workspace.run_successfully(&format!("{set_passphrase} new --passphrase-file saved"));

    let run_unlocked = |line| workspace.run_successfully(&format!("{line} --passphrase-file new"));
    let token = run_unlocked("add-key --key key");
    run_unlocked("backup --key key --store inbox --output backup");
    let restore = "restore --input backup --key new-key --store new-inbox";
    run_unlocked(restore);
    assert_eq!(run_unlocked("list --store new-inbox"), listing);
    assert_eq!(run_unlocked("public-key --key new-key"), token);
    assert!(!workspace.does_any_file_contain("confidential"));
    assert!(!workspace.does_any_file_contain(&hex::encode(&seed)));
    assert!(!workspace.does_any_file_contain(&"A".repeat(16)), "the identifier of tip 65");
    assert!(!read_file("backup").windows(32).any(|window| window == seed));
    for line in ["list --store new-inbox", "public-key --key new-key", restore] {
        for (option, message) in [
            ("", "needs a passphrase"),
            (" --passphrase-file old", "is wrong"),
            (" --passphrase-file short", "at least 12"),
        ] {
            assert_exit_code(&workspace.run_command(&format!("{line}{option}")), 2, message);
        }
    }

    let passphrase = Passphrase::new("another passphrase");
    let inbox = Inbox::unlock(&workspace.get_path("inbox"), Some(&passphrase)).unwrap();
    let tips = build_tips(&[b"confidential", b"confidential", b"Later"]);
    assert_eq!(inbox.store_tips(CascadeId(2), BatchNumber(8), &tips).unwrap(), 1);
    assert_eq!(
        inbox.find_tips(&TipFilter { text: "later".into(), is_unread_only: true }).unwrap(),
        [201]
    );
    assert!(!workspace.does_any_file_contain("Later"));
}

/// Deletions and updates make SQLite move the remaining rows between pages.
#[test]
fn deleting_many_tips_leaves_no_copy_of_a_moved_row() {
    let workspace = Workspace::new(&[]);
    let inbox = Inbox::open(&workspace.get_path("inbox")).unwrap();
    let mut rng = StdRng::seed_from_u64(0);
    let build_tip = |sequence: u64| {
        let word = if sequence.is_multiple_of(5) { "unremarkable" } else { "confidential" };
        (TipId(rng.random()), word.repeat(rng.random_range(1..40)).into())
    };
    let tips = Vec::from_iter((1..=10_000).map(build_tip));
    inbox.store_tips(CascadeId(0), BatchNumber(1), &tips).unwrap();
    let mut sequences = Vec::from_iter((1..=10_000).filter(|sequence| sequence % 5 != 0));
    sequences.shuffle(&mut rng);
    sequences.chunks(500).for_each(|chunk| inbox.delete_tips(chunk).unwrap());
    assert_eq!(inbox.count_tips().unwrap().total, 2000);
    assert!(!workspace.does_any_file_contain("confidential"));
}

/// File modes do not bind root, but SQLite also opens a file with a later write version read-only.
#[test]
fn read_only_inbox_is_not_reported_as_damaged_and_stays_unchanged() {
    const WRITE_VERSION_OFFSET: usize = 18;
    let workspace = Workspace::new(&[b"ledger"]);
    let mut bytes = fs::read(workspace.get_path("inbox")).unwrap();
    bytes[WRITE_VERSION_OFFSET] = 3;
    fs::write(workspace.get_path("inbox"), &bytes).unwrap();
    let output = workspace.run_command("delete-reply --store inbox --reply 1");
    assert_exit_code(&output, 1, "inbox is read-only");
    assert!(workspace.run_successfully("list --store inbox").contains("ledger"));
    assert_eq!(fs::read(workspace.get_path("inbox")).unwrap(), bytes);
}

#[test]
fn utf16_tip_is_listed_and_found_as_text() {
    let units = || "\u{feff}José\r\n\u{1b}signed".encode_utf16();
    let [little_endian, big_endian] =
        [u16::to_le_bytes, u16::to_be_bytes].map(|encode| Vec::from_iter(units().flat_map(encode)));
    let workspace = Workspace::new(&[&little_endian, &big_endian, b"\xff\xfeodd"]);
    let listing = workspace.run_successfully("list --store inbox");
    assert_eq!(listing.matches("  | José\n  | \\x1bsigned\n").count(), 2, "{listing}");
    assert!(listing.contains(r"\xff\xfeodd"), "{listing}");
    workspace.run_successfully("export --store inbox --search jose --output found.csv");
    let table = fs::read_to_string(workspace.get_path("found.csv")).unwrap();
    assert_eq!(table.matches("José").count(), 2);
}
