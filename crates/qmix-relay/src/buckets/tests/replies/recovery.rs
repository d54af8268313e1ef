//! Members that miss batches, restart or lose their disks.

use std::fs;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::SystemTime;

use qmix_protocol::context::encode;
use qmix_protocol::directory::MailboxState;
use qmix_protocol::replies::{
    MIN_RETAINED_FILE_COUNT, REPLY_BUCKET, RETENTION_PERIOD, ReplyHeader, ReplyLog,
};

use super::*;
use crate::buckets::BucketStore;

#[tokio::test(flavor = "multi_thread")]
async fn reply_survives_the_loss_of_every_disk_within_its_epoch() {
    // No mailbox keeps a batch, and those before the first file are deleted, as after an upgrade.
    let mut group = Group::start(1);
    group.change_client_directory(|new| new.mailboxes[0].state = MailboxState::Retired);
    group.update_store_directory();
    (0..2).for_each(|_| group.add_batch(&[]));
    group.wait_until_empty(ALL_MEMBERS).await;
    group.enable_replies();

    for (epoch, text) in [(1, "in the first file"), (2, "in a later file")] {
        let entries = vec![build_reply(0, epoch, text).to_entry()];
        let batch = group.certify_entries(entries, Epoch(epoch), false);
        // The other members skip the batch, as after a checkpoint.
        group.deliver_batch(&batch, 0..3);
        for members in [0..2, 2..4, 4..6, 6..7] {
            for member in members.clone() {
                group.stop_store(member).await;
                fs::remove_dir_all(group.get_path(member)).unwrap();
                group.start_store(member);
            }
            group.wait_until_settled(ALL_MEMBERS).await;
            for earlier_epoch in 1..epoch {
                group.wait_for_file(ALL_MEMBERS, earlier_epoch).await;
            }
        }
        // The certificate then needs each of the other five.
        (5..7).for_each(|member| group.set_rewriter(member, |_, _, _| Vec::new()));
        group.add_epoch(epoch, &[]);
        group.wait_for_file(0..5, epoch).await;
        assert_eq!(open_texts(&group.download_replies().await).pop().unwrap(), text);
        group.clear_rewriters();
    }
    group.wait_until_settled(ALL_MEMBERS).await;
    let has_no_reply_page = |store: &BucketStore| {
        store.backlog.list_records(REPLY_BUCKET, Default::default(), 1).unwrap().is_empty()
    };
    group.wait_for_stores("the reply bucket is deleted", ALL_MEMBERS, has_no_reply_page).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn files_survive_a_restart_of_the_group_until_they_expire() {
    let mut group = Group::start_with_replies();
    group.add_epoch(0, &[build_reply(0, 0, "old")]);
    group.add_epoch(1, &[]);
    let file = group.wait_for_file(ALL_MEMBERS, 1).await;
    let paths = Vec::from_iter(ALL_MEMBERS.map(|member| group.get_path(member).join("replies")));
    for member in ALL_MEMBERS {
        group.stop_store(member).await;
    }
    paths[1..].iter().for_each(|path| flip_last_bytes(&path.join("0.bin"), 1));
    ALL_MEMBERS.for_each(|member| group.start_store(member));
    group.add_epoch(2, &[build_reply(0, 2, "new")]);
    group.wait_for_file(ALL_MEMBERS, 2).await;
    assert_eq!(open_texts(&group.download_replies().await), ["old", "new"]);
    assert_eq!(
        fs::read(paths[6].join("0.bin")).unwrap(),
        fs::read(paths[0].join("0.bin")).unwrap()
    );

    let header = ReplyHeader { epoch: Epoch(MIN_RETAINED_FILE_COUNT), ..*file.header() };
    let file = ReplyFile { certificate: group.certify_statement(header, 5), replies: Vec::new() };
    group.get_store(0).store_reply_files(vec![file.into()]).await;
    let has_head = |store: &BucketStore| store.replies.log.borrow().get_head() == Some(header);
    group.wait_for_stores("the head has spread", ALL_MEMBERS, has_head).await;

    // Neither the number of files nor two members expire one.
    let query_count = Arc::new(AtomicUsize::new(0));
    for (member, query_count) in [5, 6].map(|member| (member, query_count.clone())) {
        group.set_rewriter(member, move |operation, _, response| {
            query_count.fetch_add((operation == "reply-expiry").into(), Ordering::SeqCst);
            if operation == "reply-expiry" { encode(&Epoch(u64::MAX)) } else { response }
        });
    }
    wait_until("the claims are known", || query_count.load(Ordering::SeqCst) > 60).await;
    assert!(paths.iter().all(|path| path.join("0.bin").exists()));
    group.clear_rewriters();

    // Three members do, also at those whose copies are younger. The newest files stay at any age.
    for path in paths[..3].iter().flat_map(|path| [path.join("0.bin"), path.join("1.bin")]) {
        fs::File::open(path).unwrap().set_modified(SystemTime::now() - RETENTION_PERIOD).unwrap();
    }
    for path in paths {
        wait_until("the oldest file expires", || !path.join("0.bin").exists()).await;
        assert!(path.join("1.bin").exists());
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn unreadable_expiry_epoch_is_not_taken_for_that_of_release_0_2() {
    let mut group = Group::start_with_replies();
    group.add_epoch(0, &[]);
    group.wait_for_file(ALL_MEMBERS, 0).await;
    group.stop_store(0).await;
    let path = group.get_path(0).join("replies/expiry-epoch");
    fs::remove_file(&path).unwrap();
    std::os::unix::fs::symlink(&path, &path).unwrap();
    group.start_store(0);
    let is_loaded = |store: &BucketStore| store.get_reply_status().is_some();
    group.wait_for_stores("the files are loaded", [0], is_loaded).await;
    assert!(path.is_symlink(), "the store wrote the epoch of the count limit");
}

#[tokio::test(flavor = "multi_thread")]
async fn no_changed_byte_raises_the_stored_expiry_epoch() {
    let mut group = Group::start_with_replies();
    group.add_epoch(0, &[]);
    group.wait_for_file(ALL_MEMBERS, 0).await;
    let (store, path) = (group.stop_store(0).await, group.get_path(0).join("replies/expiry-epoch"));
    let load_epoch = |bytes: &[u8]| {
        fs::write(&path, bytes).unwrap();
        let mut log = ReplyLog::new(store.group.committee.clone());
        store.replies.load_expiry_epoch(&mut log).unwrap();
        log.get_expiry_epoch()
    };
    // The format of release 0.3.
    assert_eq!(load_epoch(b"123"), Epoch(123));
    let intact = fs::read(&path).unwrap();
    assert_eq!(load_epoch(&intact), Epoch(123));
    for (index, byte) in (0..intact.len()).flat_map(|index| b"9\n\0".map(|byte| (index, byte))) {
        let mut damaged = intact.clone();
        damaged[index] = byte;
        assert!(load_epoch(&damaged) <= Epoch(123), "{damaged:?} raises the epoch");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn expiry_epoch_of_every_release_keeps_its_meaning() {
    let mut group = Group::start_with_replies();
    group.add_epoch(0, &[]);
    group.wait_for_file(ALL_MEMBERS, 0).await;
    let (store, path) = (group.stop_store(0).await, group.get_path(0).join("replies/expiry-epoch"));
    // Release 0.3 wrote one copy and 0.4 writes two. Earlier releases had no such file.
    for (text, expected_epoch) in [("0", 0), ("4032", 4032), ("0\n0\n", 0), ("4032\n4032\n", 4032)]
    {
        fs::write(&path, text).unwrap();
        for _ in 0..2 {
            let mut log = ReplyLog::new(store.group.committee.clone());
            store.replies.load_expiry_epoch(&mut log).unwrap();
            assert_eq!(log.get_expiry_epoch(), Epoch(expected_epoch), "{text:?}");
            assert_eq!(fs::read_to_string(&path).unwrap(), format!("{expected_epoch}\n").repeat(2));
        }
    }
}
