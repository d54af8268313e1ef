//! One machine's share of an outsider flood: valid cover packets, each on a new connection.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow};
use bytes::Bytes;
use qmix_client::connection::{Connection, decode_body};
use qmix_client::source::{Source, VerifiedEpoch};
use qmix_client::stamp::{Challenge, request_challenge};
use qmix_crypto::packet::pad_bodies;
use qmix_protocol::CascadeId;
use qmix_protocol::api::SubmitResponse;
use qmix_protocol::directory::{Cascade, RelayDescriptor};
use rayon::{ThreadPool, ThreadPoolBuilder};
use tokio::sync::{oneshot, watch};
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::sleep;

use super::agent::Agent;
use super::record::Record;
use crate::report::JunkCounts;
use crate::scenario::Outsiders;

/// Shorter than the time for which gateways take packets of the previous epoch.
const EPOCH_POLL_INTERVAL: Duration = Duration::from_millis(500);
/// Packets are cheaper to build together.
const BUILD_BATCH_SIZE: usize = 32;
/// Bounds the queue on a machine that is too slow for the budget.
const HASHING_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_RESPONSE_BYTES: usize = 4096;
/// The run fails if gateways answered a smaller part of the planned posts.
const MIN_ANSWERED_FRACTION: f64 = 0.5;

/// The packets of one epoch that are neither saved nor in flight. Refused packets are posted again.
struct PacketPool {
    epoch: Arc<VerifiedEpoch>,
    packets: tokio::sync::Mutex<Vec<Bytes>>,
}

impl PacketPool {
    async fn take_packet(&self) -> Result<Bytes> {
        let mut packets = self.packets.lock().await;
        if packets.is_empty() {
            let epoch = self.epoch.clone();
            let build_packets = move || {
                let rng = &mut rand::rng();
                let build_body = |_| {
                    let mut body = Vec::new();
                    pad_bodies(rng, &epoch.seal_context, epoch.packet_size, &mut body);
                    body
                };
                epoch.wrap_bodies(&Vec::from_iter((0..BUILD_BATCH_SIZE).map(build_body)))
            };
            packets.extend(spawn_blocking(build_packets).await?.into_iter().map(|item| item.bytes));
        }
        Ok(packets.pop().expect("the pool was filled"))
    }
}

struct Solver {
    /// Separate from the threads of the honest sources, which must not queue behind the flood.
    threads: ThreadPool,
    /// The CPU budget is spread evenly, which yields about as many stamps of each high level as any
    /// other use of it.
    hashes_per_packet: u32,
    hash_count: AtomicU64,
}

impl Solver {
    async fn find_nonce(self: Arc<Self>, challenge: Challenge) -> Result<u64> {
        let (sender, receiver) = oneshot::channel();
        let (solver, deadline) = (self.clone(), Instant::now() + HASHING_TIMEOUT);
        self.threads.spawn_fifo(move || {
            let should_continue = || {
                let is_in_time = Instant::now() < deadline;
                solver.hash_count.fetch_add(is_in_time.into(), Relaxed);
                is_in_time
            };
            sender.send(challenge.find_nonce(solver.hashes_per_packet, should_continue)).ok();
        });
        Ok(receiver.await?)
    }
}

/// Records its counts when it is dropped.
struct Flood {
    agent: Arc<Agent>,
    source: Source,
    /// This machine's rate, over all cascades.
    packets_per_second: f64,
    solver: Arc<Solver>,
    counts: Mutex<JunkCounts>,
}

/// Floods every cascade until the future is dropped.
pub async fn run_outsiders(agent: Arc<Agent>, source: Source, outsiders: Outsiders) {
    let machine_count = agent.placement.client_machines.len() as f64;
    let flood = Flood {
        packets_per_second: f64::from(outsiders.packets_per_second.get()) / machine_count,
        solver: Arc::new(Solver {
            threads: ThreadPoolBuilder::new().build().expect("the system can start threads"),
            hashes_per_packet: outsiders.hashes_per_second / outsiders.packets_per_second,
            hash_count: AtomicU64::new(0),
        }),
        counts: Mutex::default(),
        agent,
        // Only a source that uses stamps gets the keys of an overloaded cascade.
        source: source.with_stamp_hash_count(1),
    };
    let directory = flood.source.get_directory();
    let flood_cascade = async |cascade: &Cascade| {
        let pool = watch::Sender::new(None);
        tokio::join!(flood.follow_epoch(cascade.id, &pool), flood.post_packets(cascade, &pool))
    };
    futures_util::future::join_all(directory.cascades.iter().map(flood_cascade)).await;
}

impl Flood {
    fn lock_counts(&self) -> MutexGuard<'_, JunkCounts> {
        self.counts.lock().expect("the lock is never poisoned")
    }

    async fn follow_epoch(
        &self,
        cascade: CascadeId,
        pool: &watch::Sender<Option<Arc<PacketPool>>>,
    ) {
        let mut latest_epoch = None;
        loop {
            if let Ok(epoch) = self.source.check_cascade(cascade).await
                && latest_epoch < Some(epoch.epoch)
            {
                latest_epoch = Some(epoch.epoch);
                pool.send_replace(Some(Arc::new(PacketPool {
                    epoch,
                    packets: Default::default(),
                })));
            }
            sleep(EPOCH_POLL_INTERVAL).await;
        }
    }

    async fn post_packets(&self, cascade: &Cascade, pool: &watch::Sender<Option<Arc<PacketPool>>>) {
        let interval_seconds =
            f64::from(self.agent.scenario.topology.cascades) / self.packets_per_second;
        let mut posts = JoinSet::new();
        for (index, gateway) in cascade.groups[0].iter().cycle().enumerate() {
            self.agent.clock.sleep_until(index as f64 * interval_seconds).await;
            if let Some(pool) = pool.borrow().clone() {
                posts.spawn(post_packet(pool, gateway.clone(), self.solver.clone()));
            }
            let mut counts = self.lock_counts();
            counts.planned += 1;
            for is_saved in std::iter::from_fn(|| posts.try_join_next()).flatten().flatten() {
                counts.answered += 1;
                counts.saved += u64::from(is_saved);
            }
        }
    }
}

impl Drop for Flood {
    fn drop(&mut self) {
        let counts @ JunkCounts { planned, answered, .. } = *self.lock_counts();
        let hash_count = self.solver.hash_count.load(Relaxed);
        self.agent.recorder.record(Record::Junk(JunkCounts { hash_count, ..counts }));
        if (answered as f64) < planned as f64 * MIN_ANSWERED_FRACTION {
            let error = anyhow!("gateways answered only {answered} of {planned} junk packets");
            self.agent.recorder.record_failure(&error);
        }
    }
}

/// Returns whether the packet was saved.
async fn post_packet(
    pool: Arc<PacketPool>,
    gateway: RelayDescriptor,
    solver: Arc<Solver>,
) -> Result<bool> {
    let mut connection = Connection::open(&gateway, None).await?;
    let VerifiedEpoch { cascade, epoch, .. } = *pool.epoch;
    let mut path = format!("/v1/cascades/{cascade}/epochs/{epoch}/packets");
    if solver.hashes_per_packet > 0 {
        let challenge = request_challenge(&mut connection, &gateway).await?;
        let nonce = solver.find_nonce(challenge).await?;
        path += &format!("?stamp={nonce}");
    }
    let packet = pool.take_packet().await?;
    let response = connection.post(&path, packet.clone(), MAX_RESPONSE_BYTES).await?;
    let is_saved = matches!(decode_body(&response)?, SubmitResponse::Saved(_));
    if !is_saved {
        pool.packets.lock().await.push(packet);
    }
    Ok(is_saved)
}
