//! Private checks for replies, and attacks on them, each with a control in which the attack succeeds.

use std::sync::Mutex;
use std::time::Duration;

use qmix_client::replies::{CheckError, ReplyError};
use qmix_client::source::{Source, Timing};
use qmix_crypto::retrieval::combine_answers;
use qmix_protocol::context::encode;
use qmix_protocol::directory::{Mailbox, MailboxState};
use qmix_protocol::replies::{
    MAX_DOWNLOAD_REPLY_COUNT, MAX_THREAD_REPLY_COUNT, ReplyHeader, ReplyLog, ReplyTable,
    TableQuery, TableStatus,
};

use super::*;

/// More than a table with single rows has.
const OTHER_REPLY_COUNT: u32 = 200;

/// The tag of the thread that `seed` has with the key of `mailbox`.
fn derive_tag(seed: &ReplySeed, mailbox: usize, key_index: usize) -> ReplyTag {
    ReplyTag::derive(&seed.derive_key(&get_key(mailbox).get_public().sealing_key), key_index)
}

pub(super) fn build_tagged_reply(mailbox: usize, epoch: u64, text: &str) -> Reply {
    sign_tagged_reply(mailbox, epoch, derive_tag(&SEED, mailbox, 0), seal_reply(mailbox, text))
}

/// Returns replies to other sources, in turn from mailbox 0 and 1.
pub(super) fn build_other_replies(epoch: u64, count: u32) -> Vec<Reply> {
    let ciphertext = seal_reply(0, "").ciphertext;
    let build_reply = |index: u32| {
        let sealed = SealedReply { encapsulation: rand::random(), ciphertext };
        sign_tagged_reply(index as usize % 2, epoch, ReplyTag(index + 1), sealed)
    };
    (0..count).map(build_reply).collect()
}

impl Group {
    /// Publishes other sources' replies in epoch 0, and the reply "genuine" of mailbox 0 in epoch 1.
    pub(super) async fn start_with_table() -> (Self, [Arc<ReplyFile>; 2]) {
        let mut group = Self::start_with_replies();
        group.add_epoch(0, &build_other_replies(0, OTHER_REPLY_COUNT));
        group.add_epoch(1, &[build_tagged_reply(0, 1, "genuine")]);
        let files = [group.wait_for_file(ALL_MEMBERS, 0).await, group.wait_for_table(1).await];
        (group, files)
    }

    /// Waits until all members have the table whose newest file is that of `epoch`, and returns that file.
    pub(super) async fn wait_for_table(&self, epoch: u64) -> Arc<ReplyFile> {
        let file = self.wait_for_file(ALL_MEMBERS, epoch).await;
        self.wait_for_stores("the table is built", ALL_MEMBERS, |store| {
            let tables = store.get_table_status().unwrap().tables;
            tables.first().is_some_and(|table| table.head_digest == file.header().compute_digest())
        })
        .await;
        file
    }

    fn create_source(&self) -> Source {
        let timing = Timing { max_retry_delay: Duration::from_millis(10), ..Timing::DIRECT };
        let directory = self.client_directory.borrow().clone();
        Source::from_directory(&build_config("directory.bin"), directory).with_timing(timing)
    }

    /// A reply that follows omitted ones has the prefix "...".
    pub(super) async fn check_texts(
        &self,
        seed: &ReplySeed,
        mailbox: usize,
    ) -> Result<Vec<String>, CheckError> {
        let (seed, name) = (seed.clone(), format!("newsroom-{mailbox}"));
        let (replies, error) = self.create_source().check_replies(|| seed, &name).await;
        let texts = replies.iter().map(|reply| {
            let prefix = if reply.has_omitted_predecessor { "..." } else { "" };
            format!("{prefix}{}", str::from_utf8(&reply.text).unwrap())
        });
        error.map_or_else(|| Ok(texts.collect()), Err)
    }

    pub(super) fn build_table(&self, files: &[Arc<ReplyFile>]) -> ReplyTable {
        let mut log = ReplyLog::new(self.configs[0].signer.committee.clone());
        files.iter().for_each(|file| log.insert_file(file.clone()).unwrap());
        ReplyTable::build(&log, &self.client_directory.borrow()).unwrap()
    }

    /// Makes the first `cheater_count` members claim that the table of `files` is that of `head`, and
    /// answer from it. The others respond later, which gives the cheaters the most influence.
    fn serve_false_table(&self, cheater_count: usize, files: &[Arc<ReplyFile>], head: &ReplyFile) {
        let table = Arc::new(self.build_table(files));
        for member in ALL_MEMBERS.skip(cheater_count) {
            self.set_behavior(member, Behavior::Delay(Duration::from_millis(50)));
        }
        for member in 0..cheater_count {
            let (table, head) = (table.clone(), Some(head.certificate.clone()));
            let status =
                TableStatus { head, tables: vec![table.header().clone()], ..Default::default() };
            self.set_behavior(member, Behavior::Honest);
            self.set_rewriter(member, move |operation, body, response| match operation {
                "reply-table" => encode(&status),
                "reply-query" => {
                    let query: TableQuery = borsh::from_slice(body).unwrap();
                    match table.header().has_valid_lengths(&query) {
                        true => table.answer_queries(&[&query]).remove(0),
                        false => vec![0; response.len()],
                    }
                }
                _ => response,
            });
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn check_finds_the_newest_replies_of_every_key_and_those_of_release_0_4() {
    let (mut group, _) = Group::start_with_table().await;
    group.add_epoch(
        2,
        &[
            build_reply(0, 2, "over the quota without a tag"),
            build_tagged_reply(1, 2, "other newsroom"),
        ],
    );
    group.wait_for_table(2).await;
    group.change_client_directory(|directory| {
        directory.mailboxes[0].state = MailboxState::Closed;
        let Mailbox { name, bucket, .. } = directory.mailboxes[0].clone();
        directory.mailboxes.push(Mailbox { name, bucket, ..build_mailbox(7, directory.version) });
    });
    group.update_store_directory();
    group.add_epoch(3, &[sign_reply(7, 3, seal_reply(0, "without a tag"))]);
    let mut expected_texts = vec!["genuine".to_owned(), "without a tag".into()];
    for (epoch, index) in (4..).zip(0..=MAX_THREAD_REPLY_COUNT) {
        let sealed = seal_reply(7, &index.to_string());
        // Another newsroom's copies of the tags displace nothing.
        let copy = sign_tagged_reply(1, epoch, derive_tag(&SEED, 0, 0), sealed.clone());
        group.add_epoch(
            epoch,
            &[sign_tagged_reply(7, epoch, derive_tag(&SEED, 7, 1), sealed), copy],
        );
    }
    expected_texts.push("...1".into());
    expected_texts.extend((2..=MAX_THREAD_REPLY_COUNT).map(|index| index.to_string()));
    group.wait_for_table(4 + MAX_THREAD_REPLY_COUNT as u64).await;
    assert_eq!(group.check_texts(&SEED, 0).await.unwrap(), expected_texts);
    assert!(group.check_texts(&SEED, 1).await.unwrap().contains(&"other newsroom".into()));
    assert!(matches!(group.check_texts(&SEED, 5).await, Err(CheckError::Input(_))));
}

#[tokio::test(flavor = "multi_thread")]
async fn two_exits_cannot_hide_a_reply_from_a_check_but_the_whole_group_can() {
    let (group, [first, second]) = Group::start_with_table().await;
    let without_reply = group.forge_file(&second, &[], 5);
    for head in [&first, &second] {
        group.serve_false_table(2, std::slice::from_ref(&first), head);
        assert_eq!(group.check_texts(&SEED, 0).await.unwrap(), ["genuine"]);
    }
    // Two honest members lag as well.
    group.serve_false_table(4, std::slice::from_ref(&first), &first);
    assert_eq!(group.check_texts(&SEED, 0).await.unwrap(), ["genuine"]);
    group.clear_rewriters();

    // The cheaters relabel the root of a table without the reply.
    let mut false_header = group.build_table(&[first.clone(), without_reply]).header().clone();
    false_header.head_digest = second.header().compute_digest();
    for member in 0..2 {
        let (head, tables) = (Some(second.certificate.clone()), vec![false_header.clone(); 5]);
        let status = TableStatus { head, tables, ..Default::default() };
        group.set_rewriter(member, move |operation, _, response| match operation {
            "reply-table" => encode(&status),
            _ => response,
        });
    }
    let queries = group.record_queries(2..MEMBER_COUNT);
    assert_eq!(group.check_texts(&SEED, 0).await.unwrap(), ["genuine"]);
    assert!(
        queries
            .lock()
            .unwrap()
            .iter()
            .all(|item| item.1.table_digest != false_header.compute_digest())
    );

    group.serve_false_table(MEMBER_COUNT, std::slice::from_ref(&first), &first);
    assert!(group.check_texts(&SEED, 0).await.unwrap().is_empty());
}

#[tokio::test(flavor = "multi_thread")]
async fn wrong_answers_are_detected_wherever_they_differ() {
    let (group, _) = Group::start_with_table().await;
    let answer_bytes =
        group.get_store(0).get_table_status().unwrap().tables[0].compute_answer_bytes();
    ALL_MEMBERS
        .skip(2)
        .for_each(|member| group.set_behavior(member, Behavior::Delay(Duration::from_millis(20))));
    // The row's index, its proof, the padding of its prefix, a reply, and the row's padding.
    for offset in [0, 40, 1000, 1500, answer_bytes - 1] {
        let corrupt_answers = |members: std::ops::Range<usize>| {
            for member in members {
                group.set_rewriter(member, move |operation, _, mut response| {
                    if operation == "reply-query" {
                        response[offset] ^= 1;
                    }
                    response
                });
            }
        };
        corrupt_answers(0..2);
        assert_eq!(group.check_texts(&SEED, 0).await.unwrap(), ["genuine"], "offset {offset}");
        // An equal error in all answers is that error in the row.
        corrupt_answers(ALL_MEMBERS);
        assert!(
            matches!(group.check_texts(&SEED, 0).await, Err(CheckError::NoAnswer(_))),
            "offset {offset}"
        );
        group.clear_rewriters();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn no_number_of_exits_forges_a_retrieved_reply_but_the_newsrooms_key_does() {
    let (group, [first, second]) = Group::start_with_table().await;
    let forged = Reply { sealed: seal_reply(0, "forged"), ..second.replies[0].clone() };
    for (reply, expected_texts) in
        [(forged, &[][..]), (build_tagged_reply(0, 1, "signed"), &["signed"])]
    {
        let files = [first.clone(), group.forge_file(&second, &[reply], 5)];
        for member in ALL_MEMBERS {
            group.get_store(member).replies.tables.add_table(group.build_table(&files));
        }
        group.serve_false_table(MEMBER_COUNT, &files, &files[1]);
        assert_eq!(group.check_texts(&SEED, 0).await.unwrap(), expected_texts);
    }
}

pub(super) type QueryTrace = Arc<Mutex<Vec<(usize, TableQuery, usize)>>>;

impl Group {
    /// Records each query that one of `members` answers, with that member and the answer's length.
    pub(super) fn record_queries(&self, members: std::ops::Range<usize>) -> QueryTrace {
        let trace = QueryTrace::default();
        for (member, trace) in members.map(|member| (member, trace.clone())) {
            self.set_rewriter(member, move |operation, body, response| {
                if operation == "reply-query" {
                    trace.lock().unwrap().push((
                        member,
                        borsh::from_slice(body).unwrap(),
                        response.len(),
                    ));
                }
                response
            });
        }
        trace
    }
}

/// The newsroom gives the cheaters the row of its reply. They test each check for it, by interpolating
/// their shares as a source would combine answers.
#[tokio::test(flavor = "multi_thread")]
async fn two_exits_and_the_newsroom_cannot_tell_who_has_a_reply_but_three_can() {
    const CHECK_COUNT: usize = 200;
    let (group, files) = Group::start_with_table().await;
    let thread = ("newsroom-0", derive_tag(&SEED, 0, 0));
    let row =
        group.build_table(&files).header().select_rows(&mut rand::rng(), [thread])[0] as usize;
    // Each check then needs the answers of exactly the three recording members.
    for member in 3..MEMBER_COUNT {
        group.set_rewriter(
            member,
            |operation, _, response| if operation == "reply-query" { Vec::new() } else { response },
        );
    }
    let (trace, other_seed) = (group.record_queries(0..3), ReplySeed::derive("other", NETWORK));
    let (mut correct_counts, mut shapes) = ([0; 2], std::collections::BTreeSet::new());
    for has_reply in (0..CHECK_COUNT).map(|index| index % 2 == 0) {
        let texts =
            group.check_texts(if has_reply { &SEED } else { &other_seed }, 0).await.unwrap();
        assert_eq!(texts.len(), usize::from(has_reply));
        let mut queries = std::mem::take(&mut *trace.lock().unwrap());
        queries.sort_by_key(|item| item.0);
        shapes.insert(Vec::from_iter(
            queries.iter().map(|item| (item.0, encode(&item.1).len(), item.2)),
        ));
        for (cheater_count, correct_count) in [2, 3].into_iter().zip(&mut correct_counts) {
            let shares =
                queries[..cheater_count].iter().map(|item| (item.0, &item.1.shares[0][..]));
            let element = combine_answers(&Vec::from_iter(shares))[row / 2] >> (row % 2 * 4) & 15;
            *correct_count += usize::from((element == 1) == has_reply);
        }
    }
    assert_eq!(shapes.len(), 1, "an observer sees the same lengths in every check: {shapes:?}");
    // Guessing gets 100, with a standard deviation of 3.4.
    assert!(correct_counts[0] < 120, "{correct_counts:?}");
    assert_eq!(correct_counts[1], CHECK_COUNT);
}

#[tokio::test(flavor = "multi_thread")]
async fn large_file_is_refilled_in_parts_and_checked_but_not_downloaded() {
    let mut group = Group::start_with_replies();
    let mut replies = build_other_replies(0, MAX_DOWNLOAD_REPLY_COUNT as u32);
    replies.push(build_tagged_reply(0, 0, "genuine"));
    group.add_epoch(0, &replies);
    let file = group.wait_for_table(0).await;
    assert_eq!(file.replies.len(), replies.len());
    let mut reader = group.create_reply_reader("directory.bin");
    assert!(matches!(reader.download_files().await, Err(ReplyError::TooManyReplies(CASCADE))));
    // The pages are deleted, so the member cannot build the file again.
    group.add_epoch(1, &[]);
    group.wait_for_table(1).await;
    group.wipe_store(0).await;
    group.start_store(0);
    group.wait_for_table(1).await;
    assert_eq!(
        ReplyHeader::hash_replies(&group.wait_for_file(0..1, 0).await.replies),
        file.header().replies_digest
    );
    (5..MEMBER_COUNT).for_each(|member| group.set_behavior(member, Behavior::Stall));
    assert_eq!(group.check_texts(&SEED, 0).await.unwrap(), ["genuine"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn query_with_wrong_lengths_or_for_another_table_is_refused() {
    let (group, _) = Group::start_with_table().await;
    let store = group.get_store(0);
    let table_digest = store.get_table_status().unwrap().tables[0].compute_digest();
    for (query, expected_status) in
        [(TableQuery { table_digest, ..Default::default() }, 400), (TableQuery::default(), 404)]
    {
        assert_eq!(
            store.handle_request("reply-query", &encode(&query)).await.unwrap_err().0,
            expected_status
        );
    }
}

/// The honest members are still building their tables, so only the cheaters list one.
#[tokio::test(flavor = "multi_thread")]
async fn table_that_two_exits_list_is_not_queried_but_one_of_three_is() {
    let (group, _) = Group::start_with_table().await;
    for (cheater_count, is_queried) in [(2, false), (3, true)] {
        for member in ALL_MEMBERS {
            group.set_rewriter(member, move |operation, _, response| {
                if operation != "reply-table" {
                    return response;
                }
                let mut status: TableStatus = borsh::from_slice(&response).unwrap();
                status.tables.truncate(usize::from(member < cheater_count));
                status.tables.iter_mut().for_each(|table| table.sections = Default::default());
                encode(&status)
            });
        }
        match group.check_texts(&SEED, 0).await {
            Err(CheckError::NoTable(_)) => assert!(!is_queried),
            Err(CheckError::NoAnswer(_)) => assert!(is_queried),
            result => panic!("{result:?}"),
        }
    }
}

/// Otherwise every check would fail while the members build it, which takes seconds at a million replies.
#[tokio::test(flavor = "multi_thread")]
async fn member_has_the_table_of_a_file_before_it_signs_the_file() {
    let (mut group, _) = Group::start_with_table().await;
    // No member gets another's signature, so the file is not certified.
    for member in ALL_MEMBERS {
        group.set_rewriter(member, |operation, _, response| match operation {
            "reply-status" => Vec::new(),
            _ => response,
        });
    }
    group.add_epoch(2, &[build_tagged_reply(0, 2, "uncertified")]);
    for store in ALL_MEMBERS.map(|member| group.get_store(member)) {
        let get_share = || store.get_reply_status().unwrap().share;
        wait_until("the member signs", || get_share().is_some_and(|share| share.0.epoch.0 == 2))
            .await;
        let tables = store.get_table_status().unwrap().tables;
        assert_eq!(tables[0].head_digest, get_share().unwrap().0.compute_digest());
    }
    assert_eq!(group.check_texts(&SEED, 0).await.unwrap(), ["genuine"]);
    group.clear_rewriters();
    let files = [0, 1, 2].map(|epoch| group.wait_for_file(ALL_MEMBERS, epoch));
    let table = group.build_table(&futures_util::future::join_all(files).await);
    assert_eq!(group.get_store(0).get_table_status().unwrap().tables[0], *table.header());
    assert_eq!(group.check_texts(&SEED, 0).await.unwrap(), ["genuine", "uncertified"]);
}
