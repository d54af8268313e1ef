//! The authority's rules for the names, buckets and keys of mailboxes.

use std::fs;
use std::path::Path;

use qmix_protocol::directory::MailboxState::{Closed, Open, Retired};

use crate::fixture::Operators;
use crate::support::assert_exit_code;

#[test]
fn confusable_names_are_refused() {
    let operators = Operators::new("../www/directory.bin");
    operators.build_directory(1, 1, "");
    let add_mailbox = |name: &str, key: &str| {
        let mut command = operators.create_command("authority --dir authority mailbox add");
        command.args([name, key]).output().unwrap()
    };
    for (index, name) in (1..).zip(["Daily Courier", "Вести", "Straße Café", "Daily Courant"])
    {
        assert_exit_code(&add_mailbox(name, &operators.create_newsroom(index)), 0, "");
    }
    operators.sign_and_publish();
    let key = operators.create_newsroom(9);
    let names = [
        "DAILY COURIER",
        "D\u{430}ily Courier",
        "D\u{410}ILY \u{421}OURIER",
        "DaiIy Courier",
        "DAlLY C0URIER",
        "Daily  Courier",
        "Daily\u{2800}Courier",
        "Daily Courier\u{1d159}",
        "Daily Courier\u{fff9}",
        "Dai\u{ad}ly Cou\u{200d}rier\u{fe0f}",
        "Ｄａｉｌｙ Courier",
        "ВЕСТИ",
        "BECTИ",
        "STRASSE CAFE\u{301}",
    ];
    for name in names {
        let output = add_mailbox(name, &key);
        assert!(!output.status.success(), "{name:?} was accepted");
        assert_exit_code(&output, 2, "is confusable with");
    }
    assert_exit_code(&add_mailbox("\u{3164}", &key), 2, "invisible");
    let list = format!("name,public_key\n{},{key}", names[1]);
    fs::write(operators.get_path("more.csv"), list).unwrap();
    operators.assert_authority_fails("mailbox import more.csv", "D\\u{430}ily Courier");
}

#[test]
fn choice_of_bucket_needs_popularities() {
    let operators = Operators::new("../www/directory.bin");
    let descriptors = [0, 1, 2, 3].map(|index| operators.initialize_relay(index)).join(" ");
    let keys = [0, 1, 2, 3, 4, 5].map(|index| operators.create_newsroom(index));
    let write_list = |column: &str, indexes: &[usize]| {
        let format_row =
            |&index: &usize| format!("newsroom-{index},{},{}\n", keys[index], 1 + index % 2 * 900);
        let rows: String = indexes.iter().map(format_row).collect();
        fs::write(operators.get_path("list.csv"), format!("name,public_key,{column}\n{rows}"))
            .unwrap();
    };
    let build = format!(
        "build --newsrooms list.csv --bucket-size 2 --groups 1 --group-size 4 {descriptors}"
    );
    write_list("notes", &[0, 1, 2, 3]);
    operators.assert_authority_fails(&build, "needs a `popularity` column");
    write_list("popularity", &[0, 1, 2, 3]);
    operators.run_authority(&build);
    operators.sign_and_publish();

    write_list("notes", &[0, 1, 2, 3, 4]);
    operators.assert_authority_fails("mailbox import list.csv", "needs a `popularity` column");
    write_list("popularity", &[1, 4]);
    operators.assert_authority_fails("mailbox import list.csv", "no newsroom of bucket 1");
    write_list("popularity", &[0, 1, 2, 3, 4]);
    operators.run_authority("mailbox import list.csv");
    let add = format!("mailbox add newsroom-5 {}", keys[5]);
    operators.assert_authority_fails(&add, "pass --like");
    operators.run_authority(&format!("{add} --like newsroom-1"));
    operators.sign_and_publish();
    let mailboxes = operators.read_published().mailboxes;
    assert_eq!(Vec::from_iter(mailboxes.iter().map(|item| item.bucket.0)), [1, 0, 1, 0, 1, 0]);
}

#[test]
fn replaced_key_stays_listed_until_it_is_retired() {
    let operators = Operators::new("../www/directory.bin");
    operators.build_directory(1, 1, "");
    operators.sign_and_publish();
    let old_key = operators.run("newsroom public-key --key newsroom-0/secret.key");
    let restore_old_key = format!("mailbox replace newsroom-0 {old_key}");
    operators.assert_authority_fails(&restore_old_key, "already has this key");
    operators.assert_authority_fails("mailbox retire --replaced newsroom-0", "no replaced key");
    operators
        .run_authority(&format!("mailbox replace newsroom-0 {}", operators.create_newsroom(1)));
    let key = operators.create_newsroom(2);
    let changes = operators.run_authority(&format!("mailbox replace newsroom-0 {key}"));
    assert!(changes.contains(&format!("new key for mailbox \"newsroom-0\" bucket 0 {key}")));
    operators.sign_and_publish();
    let list_states =
        || Vec::from_iter(operators.read_published().mailboxes.iter().map(|item| item.state));
    assert_eq!(list_states(), [Closed, Open]);

    operators.assert_authority_fails(&restore_old_key, "have the same key");
    operators.assert_authority_fails("mailbox import newsrooms.csv", "listed with another key");
    operators.assert_authority_fails("mailbox retire newsroom-0", "may still");
    operators.run_authority("mailbox retire --replaced --force newsroom-0");
    operators.sign_and_publish();
    assert_eq!(list_states(), [Retired, Open]);
}

#[test]
fn closure_covers_a_key_that_the_draft_has_already_replaced() {
    let operators = Operators::new("../www/directory.bin");
    operators.build_directory(1, 1, "");
    operators.sign_and_publish();
    let replace = format!("mailbox replace newsroom-0 {}", operators.create_newsroom(1));
    let changes = operators.run_authority(&replace);
    assert!(changes.contains("\"newsroom-0\" once its new key has opened"), "{changes}");
    operators.run_authority("mailbox close newsroom-0");
    let changes = operators.run_authority(&replace);
    assert!(changes.contains("close an old key of mailbox \"newsroom-0\" at once"), "{changes}");
    operators.sign_and_publish();
    let mailboxes = operators.read_published().mailboxes;
    let states = mailboxes.iter().map(|item| (item.state, item.is_closed_by_replacement));
    assert_eq!(Vec::from_iter(states), [(Closed, false), (Open, false)]);
}

/// The sample has three confusable names in a version of format 1, and a signed draft of format 2.
#[test]
fn working_directory_of_formats_1_and_2_opens_and_its_next_draft_has_format_3() {
    let operators = Operators::new("unused");
    let samples = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/samples");
    fs::create_dir(operators.get_path("authority/versions")).unwrap();
    for name in ["client.toml", "draft.bin", "signer.key", "versions/1.bin"] {
        let path = format!("authority/{name}");
        fs::copy(samples.join(&path), operators.get_path(&path)).unwrap();
    }
    let publish_and_read_format = || {
        operators.run_authority("publish --output directory.bin --force");
        fs::read(operators.get_path("directory.bin")).unwrap()["QMIXDIR".len()]
    };
    assert_eq!(publish_and_read_format(), 2);
    let directory = operators.read_published();
    assert!(directory.mailboxes.iter().all(|mailbox| mailbox.seal_version == 1));
    assert_eq!(directory.match_mailbox("Daily Courier"), Some(&directory.mailboxes[0]));
    assert_eq!(directory.match_mailbox("daily courier"), None);

    fs::copy(samples.join("newsroom/sample.key"), operators.get_path("courier.key")).unwrap();
    let key = operators.run("newsroom public-key --key courier.key");
    fs::write(operators.get_path("list.csv"), format!("name,public_key\nDaily Courier,{key}"))
        .unwrap();
    let changes = operators.run_authority("mailbox import list.csv");
    assert!(changes.contains("seal version 1 -> 2"), "{changes}");
    operators.run_authority("sign --key authority/signer.key");
    assert_eq!(publish_and_read_format(), 3);
}
