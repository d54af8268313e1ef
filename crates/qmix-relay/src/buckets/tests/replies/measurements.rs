//! The cost of a check and of publication at a million replies.

use std::time::{Duration, Instant};

use futures_util::future::join_all;
use qmix_crypto::Digest;
use qmix_crypto::retrieval::combine_answers;
use qmix_protocol::BatchNumber;
use qmix_protocol::context::encode;
use qmix_protocol::replies::{ReplyHeader, ReplyLog, ReplyTable};
use rand::Rng;
use rayon::prelude::*;

use super::retrieval::build_tagged_reply;
use super::*;

const FILE_COUNT: u64 = 10;
const FILE_REPLY_COUNT: usize = 100_000;
const LOAD_SECONDS: u32 = 15;
/// An epoch of 10 minutes at 200 replies a second.
const EPOCH_REPLY_COUNT: usize = 120_000;
const BATCH_REPLY_COUNT: usize = 4000;
const NEWSROOM_COUNT: usize = 72;

impl Group {
    /// Returns a log of random replies, in which each continues the thread of the previous one with
    /// `continuation_probability`.
    fn build_large_log(&self, continuation_probability: f64) -> ReplyLog {
        let (rng, mut reply) = (&mut rand::rng(), build_reply(0, 0, ""));
        let (mut log, mut previous_digest) =
            (ReplyLog::new(self.configs[0].signer.committee.clone()), Digest::default());
        for epoch in 0..FILE_COUNT {
            let draw_reply = |index| {
                if index == 0 || !rng.random_bool(continuation_probability) {
                    reply.tag = ReplyTag::derive(&rng.random(), 0);
                }
                rng.fill(&mut reply.sealed.ciphertext[..]);
                reply.clone()
            };
            let replies = Vec::from_iter((0..FILE_REPLY_COUNT).map(draw_reply));
            let (last_batch, replies_digest) =
                (BatchNumber(0), ReplyHeader::hash_replies(&replies));
            let header = ReplyHeader {
                epoch: Epoch(epoch),
                first_epoch: Epoch(0),
                last_batch,
                previous_digest,
                replies_digest,
            };
            previous_digest = header.compute_digest();
            log.insert_file(
                ReplyFile { certificate: self.certify_statement(header, 5), replies }.into(),
            )
            .unwrap();
        }
        log
    }
}

fn read_cpu_time() -> Duration {
    rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime).try_into().unwrap()
}

/// One member's threads answer all shares, and three of each query's answers must give its row.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "a measurement"]
async fn measure_reply_queries() {
    let group = Group::start(1);
    let (store, committee) = (group.get_store(0), &group.configs[0].signer.committee);
    for continuation_probability in [0.0, 0.875, 0.5] {
        let (log, start_time) = (group.build_large_log(continuation_probability), Instant::now());
        let table = ReplyTable::build(&log, &group.directory.borrow()).unwrap();
        let (header, mean_length) =
            (table.header().clone(), 1.0 / (1.0 - continuation_probability));
        let check_bytes =
            MEMBER_COUNT * (header.compute_query_bytes() + header.compute_answer_bytes());
        println!(
            "threads of {mean_length}: built in {:.1?}, {check_bytes} bytes per check",
            start_time.elapsed()
        );
        store.replies.tables.add_table(table);
        for rate in [3, 36, 102, 300].into_iter().filter(|_| continuation_probability == 0.5) {
            let (start_time, header, store) = (Instant::now(), &header, &store);
            let start_cpu_time = read_cpu_time();
            let run_queries = |index: u32| async move {
                let send_time = start_time + Duration::from_secs(3) * index / rate;
                tokio::time::sleep_until(send_time.into()).await;
                let rows = header.select_rows(&mut rand::rng(), []);
                let queries = header.build_queries(&mut rand::rng(), committee, rows);
                let bodies = Vec::from_iter(queries[..3].iter().map(encode));
                let answers =
                    join_all(bodies.iter().map(|body| store.handle_request("reply-query", body)))
                        .await;
                let answers = Vec::from_iter(
                    answers.iter().map(|item| &item.as_ref().unwrap().0[..]).enumerate(),
                );
                header.verify_rows(rows, &combine_answers(&answers)).unwrap();
                send_time.elapsed()
            };
            let mut times = join_all((0..rate / 3 * LOAD_SECONDS).map(run_queries)).await;
            times.sort();
            let answer_rate = 3.0 * times.len() as f64 / start_time.elapsed().as_secs_f64();
            let cpu_time = (read_cpu_time() - start_cpu_time) / (3 * times.len() as u32);
            let (median, max) = (times[times.len() / 2], times[times.len() - 1]);
            println!(
                "{rate} queries/s: {answer_rate:.0} answers/s at {cpu_time:.1?} of CPU, median {median:.2?}, max {max:.2?}"
            );
        }
    }
}

/// Seven members publish the files of an hour at 200 replies a second, as fast as they can. Each newsroom
/// sends 10,000. Needs 10 GB of memory and 20 GB of disk.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "a measurement"]
async fn measure_an_hour_of_replies() {
    let mut group = Group::start(1 + NEWSROOM_COUNT);
    group.enable_replies();
    let files = Vec::from_iter(group.build_large_log(0.5).iter_files(..).cloned());
    let stores = Vec::from_iter(ALL_MEMBERS.map(|member| group.get_store(member)));
    // A member that has the files refills no other.
    ALL_MEMBERS.for_each(|member| group.set_behavior(member, Behavior::Stall));
    join_all(stores.iter().map(|store| store.store_reply_files(files.clone()))).await;
    ALL_MEMBERS.for_each(|member| group.set_behavior(member, Behavior::Honest));
    let (keys, mut texts) = (Vec::from_iter((1..=NEWSROOM_COUNT).map(get_key)), Vec::new());
    let ciphertext = seal_reply(0, "").ciphertext;
    for epoch in FILE_COUNT..FILE_COUNT + 6 {
        let context = SealContext { network: NETWORK, cascade: CASCADE.0, epoch };
        let build_entry = |index: usize| {
            let secret = keys[index % NEWSROOM_COUNT].acknowledgement_secret();
            let sealed = SealedReply { encapsulation: rand::random(), ciphertext };
            Reply::sign(secret, &context, 0, ReplyTag::derive(&rand::random(), 0), sealed)
                .to_entry()
        };
        let entries = Vec::from_par_iter((0..EPOCH_REPLY_COUNT).into_par_iter().map(build_entry));
        let start_time = Instant::now();
        for entries in entries.chunks(BATCH_REPLY_COUNT) {
            let batch = group.certify_entries(entries.to_vec(), Epoch(epoch), false);
            group.deliver_batch(&batch, ALL_MEMBERS);
        }
        // Mailbox 0 has used its quota on the first million.
        texts.push(epoch.to_string());
        group.add_epoch(epoch, &[build_tagged_reply(1, epoch, &epoch.to_string())]);
        assert_eq!(group.wait_for_table(epoch).await.replies.len(), EPOCH_REPLY_COUNT + 1);
        let (duration, header) =
            (start_time.elapsed(), stores[0].get_table_status().unwrap().tables.remove(0));
        assert_eq!(group.check_texts(&SEED, 1).await.unwrap(), texts);
        let check_bytes =
            MEMBER_COUNT * (header.compute_query_bytes() + header.compute_answer_bytes());
        println!(
            "{} replies after {duration:.1?}, {check_bytes} bytes per check",
            header.reply_count
        );
    }
}
