//! A second exit group that copies the table, and attacks on the checks that it answers.

use std::collections::BTreeSet;

use qmix_crypto::retrieval::combine_answers;
use qmix_protocol::context::encode;
use qmix_protocol::directory::{Cascade, CascadeState};
use qmix_protocol::replies::{MAX_DOWNLOAD_REPLY_COUNT, ReplyStatus, TableQuery, TableStatus};
use qmix_protocol::{CascadeId, MemberIndex};

use super::retrieval::{QueryTrace, build_other_replies, build_tagged_reply};
use super::*;
use crate::buckets::BucketStore;
use crate::buckets::replies::serving::RefillRequest;

const COPY_CASCADE: CascadeId = CascadeId(CASCADE.0 + 1);
/// Each check draws the copy with a probability of one half.
const CHECK_COUNT: usize = 30;

impl Group {
    /// Starts the exit group of a second active cascade. Its members have the same keys as these.
    fn start_copy(&self) -> Self {
        let mut copy = Self::prepare(2);
        let cascade = Cascade { id: COPY_CASCADE, ..copy.directory.borrow().cascades[0].clone() };
        let committee = cascade.build_committees(NETWORK).unwrap().remove(0);
        copy.configs.iter_mut().for_each(|config| config.signer.committee = committee.clone());
        self.change_client_directory(|directory| directory.cascades.push(cascade));
        self.update_store_directory();
        copy.directory = self.directory.clone();
        ALL_MEMBERS.for_each(|member| copy.start_store(member));
        copy
    }

    async fn wait_for_copy(&self, head: &ReplyFile) {
        self.wait_for_stores("the table is copied", ALL_MEMBERS, |store| {
            let tables = store.get_table_status().unwrap().tables;
            tables.iter().any(|table| table.head_digest == head.header().compute_digest())
        })
        .await;
    }

    async fn expect_checks(&self, expected_texts: &[&str]) {
        for _ in 0..CHECK_COUNT {
            assert_eq!(self.check_texts(&SEED, 0).await.unwrap(), expected_texts);
        }
    }

    fn rewrite_operation(
        &self,
        members: std::ops::Range<usize>,
        name: &'static str,
        rewrite: impl Fn(Vec<u8>) -> Vec<u8> + Clone + Send + 'static,
    ) {
        for (member, rewrite) in members.map(|member| (member, rewrite.clone())) {
            self.set_rewriter(
                member,
                move |operation, _, response| {
                    if operation == name { rewrite(response) } else { response }
                },
            );
        }
    }
}

fn flip_last_bit(mut response: Vec<u8>) -> Vec<u8> {
    response.last_mut().into_iter().for_each(|byte| *byte ^= 1);
    response
}

fn take_queries(trace: &QueryTrace) -> Vec<(usize, TableQuery, usize)> {
    std::mem::take(&mut *trace.lock().unwrap())
}

#[tokio::test(flavor = "multi_thread")]
async fn copy_answers_checks_although_two_members_of_each_group_cheat() {
    let (mut group, _) = Group::start_with_table().await;
    group.rewrite_operation(0..1, "reply-refill", flip_last_bit);
    group.rewrite_operation(1..2, "reply-status", |response| {
        let mut status: ReplyStatus = borsh::from_slice(&response).unwrap();
        status.head.iter_mut().for_each(|head| head.statement.epoch.0 += 1000);
        encode(&status)
    });
    let copy = group.start_copy();
    // This file is copied in parts.
    let mut replies = build_other_replies(2, MAX_DOWNLOAD_REPLY_COUNT as u32);
    replies.push(build_tagged_reply(0, 2, "later"));
    group.add_epoch(2, &replies);
    copy.wait_for_copy(&*group.wait_for_table(2).await).await;

    copy.rewrite_operation(0..1, "reply-query", flip_last_bit);
    copy.set_behavior(1, Behavior::Stall);
    let traces = [&group, &copy].map(|group| group.record_queries(2..MEMBER_COUNT));
    group.expect_checks(&["genuine", "later"]).await;
    assert!(traces.iter().all(|trace| !take_queries(trace).is_empty()));
}

#[tokio::test(flavor = "multi_thread")]
async fn whole_copying_group_cannot_hide_a_reply() {
    let (mut group, [first, second]) = Group::start_with_table().await;
    let copy = group.start_copy();
    copy.wait_for_copy(&second).await;
    // In the reply cascade's own group, this status would hide the reply.
    let tables = vec![group.build_table(std::slice::from_ref(&first)).header().clone()];
    let status =
        TableStatus { head: Some(first.certificate.clone()), tables, ..Default::default() };
    copy.rewrite_operation(ALL_MEMBERS, "reply-table", move |_| encode(&status));
    group.expect_checks(&["genuine"]).await;
    copy.rewrite_operation(ALL_MEMBERS, "reply-query", flip_last_bit);
    group.expect_checks(&["genuine"]).await;

    copy.clear_rewriters();
    copy.directory.send_modify(|directory| {
        Arc::make_mut(directory).cascades[1].state = CascadeState::Standby;
    });
    let has_no_table = |store: &BucketStore| store.get_table_status().unwrap().tables.is_empty();
    copy.wait_for_stores("the copy is freed", ALL_MEMBERS, has_no_table).await;
    group.add_epoch(2, &[build_tagged_reply(0, 2, "later")]);
    group.wait_for_table(2).await;
    group.expect_checks(&["genuine", "later"]).await;
}

/// Three shares of one query combine to a unit vector, which is the row. The copy's answers are wrong, so
/// a check that draws it sends queries to both groups.
#[tokio::test(flavor = "multi_thread")]
async fn two_cheaters_in_each_group_learn_no_row_but_three_in_one_group_do() {
    let (group, [_, head]) = Group::start_with_table().await;
    let copy = group.start_copy();
    copy.wait_for_copy(&head).await;
    // Each query then needs the answers of the recording members.
    let (trace, copy_trace) = (group.record_queries(0..3), QueryTrace::default());
    group.rewrite_operation(3..MEMBER_COUNT, "reply-query", |_| Vec::new());
    for (member, trace) in ALL_MEMBERS.map(|member| (member, copy_trace.clone())) {
        copy.set_rewriter(member, move |operation, body, response| {
            if operation != "reply-query" {
                return response;
            }
            trace.lock().unwrap().push((member, borsh::from_slice(body).unwrap(), 0));
            Vec::new()
        });
    }
    let (mut rows, mut mixed_count) = (BTreeSet::new(), 0);
    for _ in 0..CHECK_COUNT {
        assert_eq!(group.check_texts(&SEED, 0).await.unwrap(), ["genuine"]);
        let [queries, copy_queries] = [&trace, &copy_trace].map(take_queries);
        let find_row = |holders: [&Vec<(usize, TableQuery, usize)>; 3]| {
            let find_share = |member: usize| {
                let (_, query, _) = holders[member].iter().find(|item| item.0 == member).unwrap();
                (member, &query.shares[0][..])
            };
            let vector = combine_answers(&[0, 1, 2].map(find_share));
            (vector.iter().map(|byte| byte.count_ones()).sum::<u32>() == 1).then_some(vector)
        };
        rows.insert(find_row([&queries; 3]).unwrap());
        if !copy_queries.is_empty() {
            mixed_count += 1;
            rows.insert(find_row([&copy_queries; 3]).unwrap());
            assert_eq!(find_row([&queries, &queries, &copy_queries]), None);
            assert_eq!(find_row([&queries, &copy_queries, &copy_queries]), None);
        }
    }
    assert_eq!(rows.len(), 1);
    assert!(mixed_count > 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn only_members_of_an_active_cascade_get_files_to_copy() {
    let (group, _) = Group::start_with_table().await;
    let _copy = group.start_copy();
    let request_files = async |signer: usize| {
        let (sender, receiver, epochs) = (MemberIndex(1), MemberIndex(0), (Epoch(0), Epoch(0)));
        let request = RefillRequest {
            sender_cascade: COPY_CASCADE,
            sender,
            receiver,
            epochs,
            part_start: None,
        };
        let body = encode(&(&request, group.configs[signer].signer.sign(&request)));
        group.get_store(0).handle_request("reply-refill", &body).await.is_ok()
    };
    assert!(request_files(1).await && !request_files(2).await);
    group.change_client_directory(|directory| directory.cascades[1].state = CascadeState::Reserve);
    group.update_store_directory();
    assert!(!request_files(1).await);
}
