//! This machine's share of the scenario's `[replies]`: newsrooms' posts, and sources' checks.
//!
//! The machine's first reply from each mailbox is a probe, which is sealed to the machine's passphrase.
//! Preloaded replies have probes for another passphrase. Each check is for a random mailbox and either
//! passphrase, and must return exactly its probe. The other replies have random content, and tags that form
//! threads of uneven length.

mod preload;
mod results;

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures_util::future::join_all;
use qmix::devnet::get_mailbox_name;
use qmix_client::connection::Connection;
use qmix_client::source::{SendError, Source, VerifiedEpoch};
use qmix_crypto::{Digest, ReplySeed, SealedReply};
use qmix_newsroom::NewsroomKey;
use qmix_protocol::replies::{MAX_LAG_EPOCH_COUNT, Reply, ReplyTag, TableStatus};
use qmix_protocol::{CascadeId, Epoch};
use rand::{CryptoRng, Rng};
use rand_distr::{Distribution, Poisson};
use rayon::prelude::*;
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::{sleep, timeout};

pub use preload::preload_replies;
pub use results::{ReplyReport, ReplyResults};

use super::agent::Agent;
use super::record::Record;
use crate::scenario::interpolate_points;
use results::TableSize;

const TICK_SECONDS: f64 = 0.02;
/// The probability that a mailbox's next reply continues the thread of its previous one. Threads then
/// have 2 replies on average, and one in 128 has 8 or more.
const THREAD_CONTINUATION_PROBABILITY: f64 = 0.5;
const MAX_POST_ATTEMPT_COUNT: usize = 5;
const STATUS_TIMEOUT: Duration = Duration::from_secs(5);

struct PlannedReply {
    mailbox: usize,
    tag: ReplyTag,
    is_probe: bool,
}

#[derive(Default)]
struct State {
    results: ReplyResults,
    /// The epoch of each mailbox's probe, once it has a receipt.
    probe_epochs: Vec<Option<Epoch>>,
    /// The highest epoch in which a reply has got a receipt.
    latest_epoch: Epoch,
    first_check_error: Option<String>,
}

struct ReplyLoad {
    agent: Arc<Agent>,
    source: Source,
    cascade: CascadeId,
    seed: ReplySeed,
    preloaded_count: usize,
    preloaded_seed: ReplySeed,
    keys: Vec<NewsroomKey>,
    state: Mutex<State>,
}

/// Posts and checks until the end of the load, and records the results.
pub async fn run_replies(agent: Arc<Agent>, source: Source) -> Result<()> {
    let Agent { scenario, placement, machine, clock, recorder, .. } = &*agent;
    const SHARE_COUNT: usize = 1 << 20;
    let share =
        placement.clients.count_local_pages(*machine, SHARE_COUNT) as f64 / SHARE_COUNT as f64;
    let Some(settings) = scenario.replies.as_ref().filter(|_| share > 0.0) else { return Ok(()) };
    let (directory, mailbox_count) = (source.get_directory(), scenario.traffic.mailboxes as usize);
    let load = Arc::new(ReplyLoad {
        cascade: directory.get_reply_cascade().context("the network has no reply cascade")?.id,
        seed: ReplySeed::derive(&format!("machine {machine}"), directory.network),
        preloaded_count: settings.preloaded_count,
        preloaded_seed: preload::derive_passphrase(&placement.spec).derive_seed(directory.network),
        keys: (0..mailbox_count as u32)
            .map(|index| placement.spec.derive_newsroom_key(index))
            .collect(),
        state: State { probe_epochs: vec![None; mailbox_count], ..State::default() }.into(),
        agent: agent.clone(),
        source,
    });
    let (mut tasks, mut tags) = (JoinSet::new(), Vec::new());
    let (mut tick_time, mut next_mailbox) = (0.0, 0);
    let first_epoch = tokio::spawn(load.clone().wait_for_unused_epoch());
    while tick_time < scenario.duration_seconds {
        clock.sleep_until(tick_time).await;
        let draw_count = |points| {
            let mean = interpolate_points(points, tick_time) * share * TICK_SECONDS;
            Poisson::new(mean).map_or(0, |counts| counts.sample(&mut rand::rng()) as usize)
        };
        let plan_reply = |_| {
            let (mailbox, is_probe) = (next_mailbox, next_mailbox == tags.len());
            next_mailbox = (mailbox + 1) % mailbox_count;
            tags.extend(is_probe.then(|| draw_tag(&mut rand::rng())));
            if !rand::random_bool(THREAD_CONTINUATION_PROBABILITY) {
                tags[mailbox] = draw_tag(&mut rand::rng());
            }
            PlannedReply { mailbox, tag: tags[mailbox], is_probe }
        };
        let post_count =
            if first_epoch.is_finished() { draw_count(&settings.post_rate) } else { 0 };
        let replies = Vec::from_iter((0..post_count).map(plan_reply));
        if !replies.is_empty() {
            tasks.spawn(load.clone().post_replies(replies));
        }
        for _ in 0..draw_count(&settings.check_rate) {
            tasks.spawn(load.clone().check_probe(rand::random_range(0..mailbox_count), tick_time));
        }
        while let Some(result) = tasks.try_join_next() {
            result??;
        }
        tick_time += TICK_SECONDS;
    }
    first_epoch.abort();
    tasks.join_all().await.into_iter().collect::<Result<()>>()?;
    let table_size = load.measure_table().await;
    let State { mut results, first_check_error, .. } = std::mem::take(&mut *load.lock_state());
    results.table = table_size.unwrap_or_default();
    let late_count = results
        .check_seconds
        .iter()
        .filter(|&&time| f64::from(time) > settings.max_check_seconds)
        .count();
    let (failed_count, unsaved_count) = (
        results.failed_check_count,
        results.offered_count - results.saved_counts.values().sum::<u64>(),
    );
    recorder.record(Record::Replies(results));
    ensure!(
        failed_count == 0,
        "{failed_count} checks for replies failed: {}",
        first_check_error.unwrap_or_default()
    );
    ensure!(
        late_count == 0,
        "{late_count} checks took over max_check_seconds {}",
        settings.max_check_seconds
    );
    ensure!(
        unsaved_count == 0,
        "{unsaved_count} replies got no receipt in {MAX_POST_ATTEMPT_COUNT} attempts"
    );
    Ok(())
}

fn draw_tag(rng: &mut impl Rng) -> ReplyTag {
    ReplyTag(rng.random()).with_key_index(0)
}

/// Returns the probe of `mailbox` for `seed`, whose text is the mailbox's name.
fn seal_probe(
    rng: &mut impl CryptoRng,
    network: Digest,
    seed: &ReplySeed,
    (mailbox, key): (usize, &NewsroomKey),
) -> Result<(ReplyTag, SealedReply)> {
    let reply_key = seed.derive_key(&key.get_public().sealing_key);
    let text = get_mailbox_name(mailbox as u32);
    Ok((
        ReplyTag::derive(&reply_key, 0),
        SealedReply::seal(rng, network, &reply_key, text.as_bytes())?,
    ))
}

impl ReplyLoad {
    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no code panics under the lock")
    }

    fn seal_reply(&self, planned: &PlannedReply) -> Result<(ReplyTag, SealedReply)> {
        let rng = &mut rand::rng();
        if !planned.is_probe {
            return Ok((
                planned.tag,
                SealedReply { encapsulation: rng.random(), ciphertext: rng.random() },
            ));
        }
        let network = self.source.get_directory().network;
        seal_probe(rng, network, &self.seed, (planned.mailbox, &self.keys[planned.mailbox]))
    }

    /// Waits until the open epoch has no preloaded file.
    async fn wait_for_unused_epoch(self: Arc<Self>) {
        let file_count = preload::count_files(self.preloaded_count);
        let is_unused = |keys: Arc<VerifiedEpoch>| keys.epoch.0 >= file_count;
        while file_count > 0 && !self.source.check_cascade(self.cascade).await.is_ok_and(is_unused)
        {
            sleep(Duration::from_secs(1)).await;
        }
    }

    /// The replies share one health check. Each is posted again after a failure, as a newsroom would.
    async fn post_replies(self: Arc<Self>, planned: Vec<PlannedReply>) -> Result<()> {
        self.lock_state().results.offered_count += planned.len() as u64;
        let timeout = Duration::from_secs_f64(self.agent.scenario.traffic.timeout_seconds);
        let mut pending = Vec::new();
        for reply in planned {
            pending.push((self.seal_reply(&reply)?, reply));
        }
        for attempt_index in 0..MAX_POST_ATTEMPT_COUNT {
            sleep(Duration::from_secs(attempt_index as u64)).await;
            let Ok(keys) = self.source.check_cascade(self.cascade).await else { continue };
            let (load, epoch) = (self.clone(), keys.epoch);
            let build_packets = move || {
                let encode_body =
                    |((tag, sealed), planned): &((ReplyTag, SealedReply), PlannedReply)| {
                        let secret = load.keys[planned.mailbox].acknowledgement_secret();
                        let reply =
                            Reply::sign(secret, &keys.seal_context, 0, *tag, sealed.clone());
                        keys.encode_body(&reply.to_entry()).expect("every reply has an encoding")
                    };
                (
                    keys.wrap_bodies(&Vec::from_par_iter(pending.par_iter().map(encode_body))),
                    pending,
                )
            };
            let (packets, posted) = spawn_blocking(build_packets).await?;
            let posts = packets.into_iter().map(|packet| self.source.post_packet(packet, timeout));
            let results: Vec<Result<_, SendError>> = join_all(posts).await;
            pending = Vec::new();
            let state = &mut *self.lock_state();
            for (item, result) in posted.into_iter().zip(results) {
                if result.is_err() {
                    pending.push(item);
                    continue;
                }
                *state.results.saved_counts.entry(epoch.0).or_default() += 1;
                state.latest_epoch = state.latest_epoch.max(epoch);
                if item.1.is_probe {
                    state.probe_epochs[item.1.mailbox] = Some(epoch);
                }
            }
            if pending.is_empty() {
                break;
            }
        }
        Ok(())
    }

    /// Fails if a complete check lacks a probe whose file must exist, or has any other reply.
    async fn check_probe(self: Arc<Self>, mailbox: usize, scheduled_time: f64) -> Result<()> {
        let is_preloaded = mailbox < self.preloaded_count && rand::random();
        let is_required = is_preloaded || {
            let state = self.lock_state();
            state.probe_epochs[mailbox]
                .is_some_and(|epoch| epoch.0 + MAX_LAG_EPOCH_COUNT < state.latest_epoch.0)
        };
        let seed = if is_preloaded { &self.preloaded_seed } else { &self.seed };
        let (name, seed) = (get_mailbox_name(mailbox as u32), seed.clone());
        let (mut replies, error) = self.source.check_replies(|| seed, &name).await;
        ensure!(
            replies.iter().all(|reply| *reply.text == reply.mailbox.as_bytes()),
            "a check of {name} returned a wrong reply"
        );
        // The row may also have another mailbox's probe for the same passphrase.
        replies.retain(|reply| reply.mailbox == name);
        let state = &mut *self.lock_state();
        if let Some(error) = error {
            state.results.failed_check_count += 1;
            state.first_check_error.get_or_insert(error.to_string());
            return Ok(());
        }
        ensure!(
            replies.len() == 1 || (replies.is_empty() && !is_required),
            "a check of {name} returned {} replies; expected 1",
            replies.len()
        );
        state.results.found_count += replies.len() as u64;
        state.results.check_seconds.push((self.agent.clock.get_seconds() - scheduled_time) as f32);
        Ok(())
    }

    /// Returns the size of the table that most exit members list for their newest file.
    async fn measure_table(&self) -> Option<TableSize> {
        let (directory, cascade) = (self.source.get_directory(), self.cascade);
        let (relays, path) = (
            directory.get_bucket_group(cascade)?.relays,
            &format!("/v1/cascades/{cascade}/buckets/reply-table"),
        );
        let request_size = |relay| async move {
            let mut connection = Connection::open(relay, None).await.ok()?;
            let status: TableStatus = connection.post_borsh(path, &(), 1 << 16).await.ok()?;
            let head = status.head?.statement;
            let table =
                status.tables.iter().find(|table| table.head_digest == head.compute_digest())?;
            let member_bytes = table.compute_query_bytes() + table.compute_answer_bytes();
            let reply_count = u64::from(table.reply_count);
            Some(TableSize {
                epoch: head.epoch.0,
                new_reply_count: reply_count.saturating_sub(self.preloaded_count as u64),
                reply_count,
                check_bytes: (member_bytes * relays.len()) as u64,
            })
        };
        let requests = relays.iter().map(|relay| timeout(STATUS_TIMEOUT, request_size(relay)));
        let sizes = Vec::from_iter(join_all(requests).await.into_iter().flatten().flatten());
        sizes.iter().copied().max_by_key(|size| sizes.iter().filter(|&item| item == size).count())
    }
}
