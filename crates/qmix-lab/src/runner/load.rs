//! The open-loop load of one machine: tips, resubmissions, invalid packets, pages and outsiders.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::Result;
use qmix::devnet::get_mailbox_name;
use qmix_client::source::{Packet, Source, Tip, VerifiedEpoch};
use qmix_crypto::packet::{pad_bodies, wrap_packets};
use qmix_crypto::{TipId, seal_tip};
use qmix_protocol::CascadeId;
use qmix_protocol::directory::Mailbox;
use rand::Rng;
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::sleep;

use super::outcomes::Outcomes;
use super::outsiders::run_outsiders;
use super::pages::Pages;
use super::progress::Counts;
use super::replies::run_replies;
use super::saturation::watch_saturation;
use crate::scenario::FaultKind;
use crate::workload::PlannedTip;

/// Invalid packets that are due within this time share a cascade and a defect.
const INVALID_WINDOW_MS: u32 = 20;

pub struct Load {
    pub outcomes: Arc<Outcomes>,
    pub pages: Arc<Pages>,
    source: Source,
    busiest_source: Source,
    timeout: Duration,
    /// Invalid packets that got a receipt.
    invalid_packet_count: AtomicU64,
    resubmission_count: AtomicU64,
    /// Of the sources of tips that have ended.
    connection_count: AtomicU64,
}

impl Load {
    pub fn new(outcomes: Arc<Outcomes>, source: Source) -> Self {
        let (scenario, address) =
            (&outcomes.agent.scenario, outcomes.agent.placement.busiest_source_address);
        let source = source.with_stamp_hash_count(scenario.traffic.stamp_hash_count);
        let has_censor = scenario.faults.iter().any(|fault| fault.kind == FaultKind::Censor);
        let busiest_source = match has_censor && address.is_loopback() {
            true => source.clone().with_local_address(address),
            false => source.clone(),
        };
        Self {
            timeout: Duration::from_secs_f64(scenario.traffic.timeout_seconds),
            outcomes,
            pages: Arc::default(),
            source,
            busiest_source,
            invalid_packet_count: AtomicU64::new(0),
            resubmission_count: AtomicU64::new(0),
            connection_count: AtomicU64::new(0),
        }
    }

    pub fn get_invalid_packet_count(&self) -> u64 {
        self.invalid_packet_count.load(Relaxed)
    }

    pub fn get_resubmission_count(&self) -> u64 {
        self.resubmission_count.load(Relaxed)
    }

    pub fn get_connection_count(&self) -> u64 {
        self.connection_count.load(Relaxed)
    }

    pub async fn run(self: Arc<Self>) {
        let agent = self.outcomes.agent.clone();
        let mut flood = JoinSet::new();
        if let Some(outsiders) = agent.scenario.outsiders {
            flood.spawn(run_outsiders(agent.clone(), self.source.clone(), outsiders));
        }
        let tasks = [
            tokio::spawn(watch_saturation(agent.clone())),
            tokio::spawn(self.pages.clone().run_pages(agent.clone(), self.source.clone())),
            tokio::spawn(run_replies(agent, self.source.clone())),
        ];
        self.clone().send_tips().await;
        for task in tasks {
            self.check_task(task.await);
        }
        flood.shutdown().await;
    }

    /// Starts each of this machine's tips at its scheduled time, and waits until all have ended.
    async fn send_tips(self: Arc<Self>) {
        let Outcomes { agent, workload, .. } = &*self.outcomes;
        let mut tasks = JoinSet::new();
        let (mut due_invalid_count, mut next_invalid_ms) = (0, 0);
        for index in 0..workload.tip_count() {
            let tip = workload.get_tip(index);
            if agent.placement.clients.get_source_machine(&tip) != agent.machine {
                continue;
            }
            agent.clock.sleep_until(f64::from(tip.time_ms) / 1e3).await;
            due_invalid_count += usize::from(tip.has_invalid_packet);
            if due_invalid_count > 0 && tip.time_ms >= next_invalid_ms {
                next_invalid_ms = tip.time_ms + INVALID_WINDOW_MS;
                tasks.spawn(
                    self.clone().post_invalid_packets(std::mem::take(&mut due_invalid_count)),
                );
            }
            agent.progress.add_counts(Counts { offered: 1, ..Counts::default() });
            if agent.is_saturated() {
                self.outcomes.record_skipped_tip(&tip);
            } else {
                tasks.spawn(self.clone().send_tip(tip));
            }
            while let Some(result) = tasks.try_join_next() {
                self.check_task(result);
            }
        }
        while let Some(result) = tasks.join_next().await {
            self.check_task(result);
        }
        agent.clock.sleep_until(agent.scenario.duration_seconds).await;
    }

    fn check_task(&self, result: Result<Result<()>, tokio::task::JoinError>) {
        if let Err(error) = result.map_err(anyhow::Error::from).flatten() {
            self.outcomes.agent.recorder.record_failure(&error.context("a source failed"));
        }
    }

    async fn send_tip(self: Arc<Self>, planned: PlannedTip) -> Result<()> {
        let tip = Tip::new_long(get_mailbox_name(planned.mailbox), planned.generate_body())?
            .with_id(self.outcomes.workload.get_tip_id(planned.index));
        let source = if planned.source == 0 { &self.busiest_source } else { &self.source };
        let source = source.clone_as_new_process();
        let result = source.send(tip, self.timeout).await;
        self.outcomes.record_submission(&planned, &result);
        if let (Ok(saved), Some(delay_ms)) = (result, planned.resubmit_delay_ms) {
            sleep(Duration::from_millis(delay_ms)).await;
            let is_saved = source.post_packet(saved.packet, self.timeout).await.is_ok();
            self.resubmission_count.fetch_add(is_saved.into(), Relaxed);
        }
        self.connection_count.fetch_add(source.get_connection_count(), Relaxed);
        Ok(())
    }

    async fn post_invalid_packets(self: Arc<Self>, count: usize) -> Result<()> {
        let cascade =
            CascadeId(rand::random_range(0..self.outcomes.agent.scenario.topology.cascades));
        let Ok(epoch) = self.source.check_cascade(cascade).await else { return Ok(()) };
        let mailbox = self.source.get_directory().mailboxes[0].clone();
        let packets =
            spawn_blocking(move || build_invalid_packets(&epoch, &mailbox, count)).await??;
        let posts = packets.into_iter().map(|packet| self.source.post_packet(packet, self.timeout));
        let saved_count = futures_util::future::join_all(posts).await.into_iter().flatten().count();
        self.invalid_packet_count.fetch_add(saved_count as u64, Relaxed);
        Ok(())
    }
}

/// Returns signed packets that have the wrong key for one random layer, or a damaged entry.
/// They are addressed to `mailbox`, so one that arrived would count as forged.
fn build_invalid_packets(
    epoch: &VerifiedEpoch,
    mailbox: &Mailbox,
    count: usize,
) -> Result<Vec<Packet>> {
    let mut rng = rand::rng();
    let mut envelopes = epoch.envelopes.clone();
    let defect_group = rng.random_range(0..=envelopes.len());
    if let Some(envelope) = envelopes.get_mut(defect_group) {
        let layer = rng.random_range(0..envelope.layers.len());
        envelope.layers[layer] = envelope.layers[(layer + 1) % envelope.layers.len()];
    }
    let mut bodies = Vec::new();
    for _ in 0..count {
        let (tip_id, bucket) = (TipId(rng.random()), mailbox.bucket.0);
        let entry = seal_tip(
            &mut rng,
            &epoch.seal_context,
            bucket,
            &mailbox.sealing_key,
            tip_id,
            b"invalid",
        )?;
        let mut body = epoch.encode_body(&entry)?;
        if defect_group == envelopes.len() {
            // Offset 0 changes the bucket, and the last one breaks the seal.
            let offset = if rng.random() { 0 } else { body.len() - 1 };
            body[offset] ^= 0xff;
        }
        pad_bodies(&mut rng, &epoch.seal_context, epoch.packet_size, &mut body);
        bodies.push(body);
    }
    let build_packet =
        |bytes: Vec<u8>| Packet { cascade: epoch.cascade, epoch: epoch.epoch, bytes: bytes.into() };
    Ok(wrap_packets(&mut rng, &envelopes, &bodies).into_iter().map(build_packet).collect())
}
