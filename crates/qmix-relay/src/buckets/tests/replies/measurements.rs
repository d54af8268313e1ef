//! The cost of a check at a million replies.

use std::time::{Duration, Instant};

use futures_util::future::join_all;
use qmix_crypto::Digest;
use qmix_crypto::retrieval::combine_answers;
use qmix_protocol::BatchNumber;
use qmix_protocol::context::encode;
use qmix_protocol::replies::{ReplyHeader, ReplyLog, ReplyTable};
use rand::Rng;

use super::*;

const FILE_COUNT: u64 = 10;
const FILE_REPLY_COUNT: usize = 100_000;
const LOAD_SECONDS: u32 = 5;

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
                (BatchNumber(epoch), ReplyHeader::hash_replies(&replies));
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
        for rate in [3, 102, 300].into_iter().filter(|_| continuation_probability == 0.5) {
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
