//! The inbox downloads a damaged tip again although an earlier release has stored it.

use qmix_crypto::{TipId, TipPart, hash_value, seal_part};
use qmix_newsroom::{Follower, Inbox, Passphrase};
use rusqlite::Connection;

use crate::exit_group::{CONTEXT, MockExitGroup, Workspace, get_key};
use crate::rescans::{list_texts, receive_three_tips};

const DAMAGE: &str = "UPDATE tips SET body = zeroblob(length(body));";
const VERSION_5_REMOVAL: &str = "
    ALTER TABLE tips DROP starts_thread; DROP TABLE rescan_cursors; DROP TABLE tip_entries;
    DROP TABLE replaced_tips; DROP TABLE repeat_end; PRAGMA user_version = 4;";

/// Gives `inbox` format version 4, runs `earlier_sql`, and converts it again.
fn convert_again(inbox: Inbox, passphrase: Option<&Passphrase>, earlier_sql: &str) -> Inbox {
    let path = inbox.path().to_owned();
    drop(inbox);
    let sql = [VERSION_5_REMOVAL, earlier_sql].concat();
    Connection::open(&path).unwrap().execute_batch(&sql).unwrap();
    Inbox::unlock(&path, passphrase).unwrap()
}

pub fn run_sql(inbox: &Inbox, sql: &str) {
    Connection::open(inbox.path()).unwrap().execute_batch(sql).unwrap();
}

/// Returns the texts of three tips, after damage before or after the conversion and two downloads.
async fn download_damaged_tips(
    passphrase: Option<&Passphrase>,
    is_damaged_before: bool,
) -> Vec<String> {
    let (group, Workspace { mut inbox, root: _root }) = receive_three_tips().await;
    if let Some(passphrase) = passphrase {
        inbox = inbox.set_passphrase(passphrase).unwrap();
    }
    let inbox = convert_again(inbox, passphrase, if is_damaged_before { DAMAGE } else { "" });
    run_sql(&inbox, DAMAGE);
    for _ in 0..2 {
        list_texts(&inbox);
        group.run_follower(Follower::start, &inbox).await;
    }
    list_texts(&inbox)
}

#[tokio::test(flavor = "multi_thread")]
async fn inbox_of_format_5_keeps_its_tips_and_gets_format_6() {
    let (_group, Workspace { inbox, root: _root }) = receive_three_tips().await;
    let path = inbox.path().to_owned();
    run_sql(&inbox, "PRAGMA user_version = 5");
    drop(inbox);
    assert_eq!(list_texts(&Inbox::unlock(&path, None).unwrap()), ["long tip", "thread", "whole"]);
    let connection = Connection::open(&path).unwrap();
    assert_eq!(connection.pragma_query_value(None, "user_version", |row| row.get(0)), Ok(6));
}

#[tokio::test(flavor = "multi_thread")]
async fn damaged_tips_of_an_earlier_release_are_downloaded_again_once_and_a_deleted_tip_is_not() {
    let passphrase = Passphrase::new("passphrase");
    for (passphrase, is_damaged_before) in [(None, false), (None, true), (Some(&passphrase), false)]
    {
        let texts = download_damaged_tips(passphrase, is_damaged_before).await;
        assert_eq!(texts, ["long tip", "thread", "whole"]);
    }
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the tips stay damaged")]
async fn known_issue_tip_that_lost_its_identifier_before_the_upgrade_is_not_downloaded_again() {
    let texts = download_damaged_tips(Some(&Passphrase::new("passphrase")), true).await;
    assert_eq!(texts.len(), 3, "the tips stay damaged");
}

/// Release 0.3 stored the source's identifier, and another hash of each part.
#[tokio::test(flavor = "multi_thread")]
async fn damaged_long_tip_of_0_3_is_downloaded_again() {
    let (key, id) = (get_key().get_public().sealing_key, TipId([7; 16]));
    let (mut batches, mut sql) =
        (Vec::new(), format!("UPDATE tips SET tip_id = x'{}';", hex::encode(id.0)));
    for (index, text) in (0..).zip([&b"long "[..], b"tip"]) {
        let part = TipPart { index, count: 2, reply_key: [9; 32] };
        batches.push(
            seal_part(&mut rand::rng(), CONTEXT.network, 0, &key, id, part, text).unwrap().into(),
        );
        let digest = hash_value("qmix/stored-part", &(id, part, text));
        sql += &format!("INSERT INTO tip_digests VALUES (x'{}');", hex::encode(digest.0));
    }
    let (group, Workspace { inbox, root: _root }) =
        (MockExitGroup::start(&batches).await, Workspace::new());
    group.run_follower(Follower::start, &inbox).await;
    let inbox = convert_again(inbox, None, &(sql + DAMAGE));
    assert_eq!(list_texts(&inbox), [""; 0]);
    group.run_follower(Follower::start, &inbox).await;
    assert_eq!(list_texts(&inbox), ["long tip"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn oldest_tips_are_downloaded_again_once_however_often_the_inbox_is_opened() {
    let (group, Workspace { inbox, root: _root }) = receive_three_tips().await;
    run_sql(&inbox, DAMAGE);
    for _ in 0..3 {
        let inbox = Inbox::unlock(inbox.path(), None).unwrap();
        list_texts(&inbox);
        group.run_follower(Follower::start, &inbox).await;
    }
    assert_eq!(list_texts(&inbox), ["long tip", "thread", "whole"]);
}
