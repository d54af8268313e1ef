//! The transfers of the middle group's batches, on production links and a paused clock. Computing takes a
//! fixed time, and nothing is decoded. See `journal/link-waits.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use qmix_crypto::packet::MIXED_PACKET_BYTES;
use qmix_netem::LinkSettings;
use qmix_protocol::blob::CHUNK_PACKET_COUNT;
use qmix_protocol::directory::capacity::compute_payload_rate;
use qmix_protocol::join::Join;
use qmix_protocol::link_share::Load;
use qmix_protocol::transfer::{self, ErasureCode, Header, ObjectId, Part};
use qmix_protocol::{BatchNumber, GroupIndex, Input, MemberIndex, MemberSet, Message, Peer};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rayon::prelude::*;
use tokio::runtime::Builder;
use tokio::time::{Instant, sleep};

use super::mesh::{Node, start_mesh};
use crate::transport::Command;

const BATCH_INTERVAL: Duration = Duration::from_millis(3500);
const ROUND_INTERVAL: Duration = Duration::from_millis(3);
const WARM_UP_DURATION: Duration = Duration::from_secs(8);
const MIDDLE: GroupIndex = GroupIndex(1);
/// On six cores, at a scale of 1.
const PEEL_DURATION: Duration = Duration::from_micros(2);
const SLICE_PACKET_COUNT: usize = 1000;
const JUNK_BYTES: usize = 512_000;
const JUNK_OBJECT: ObjectId = ObjectId::Batch(BatchNumber(0), Part::Input);
static ZEROS: [u8; JUNK_BYTES] = [0; JUNK_BYTES];

#[derive(Clone)]
struct Workload {
    /// The bandwidth is that of the scaled links.
    links: LinkSettings,
    delay_range_ms: [u32; 2],
    /// The number of packets for which each one stands.
    scale: usize,
    /// Before scaling, cover included.
    packet_rate: usize,
    batch_count: u64,
    /// These members of every group read everything, and send no part of a batch.
    faulty_members: MemberSet,
    /// From this time on, they also send junk.
    flood_start: Option<Duration>,
    seed: u64,
}

/// Each duration is the time until the last honest member had a result.
#[derive(Default)]
struct Report {
    /// By batch, from the entry's merge.
    handoffs: BTreeMap<u64, Duration>,
    /// By batch, from the start of the layers.
    layers: BTreeMap<u64, Duration>,
    /// The time of each header beyond its link's delay.
    header_waits: Vec<Duration>,
    /// The honest middle members' bytes of parity and of QUIC, as multiples of their messages.
    parity_fraction: f64,
    quic_fraction: f64,
}

enum Task {
    Push(ObjectId),
    StartLayers(BatchNumber),
    FinishSlice(BatchNumber),
}

#[derive(Default)]
struct Download {
    header_count: usize,
    /// By chunk, the bytes of its shards.
    chunk_bytes: BTreeMap<u32, usize>,
    is_complete: bool,
}

struct Member {
    node: Node,
    downloads: BTreeMap<ObjectId, Download>,
    done_peers: BTreeSet<(ObjectId, Peer)>,
    finished_slice_counts: BTreeMap<BatchNumber, u8>,
    tasks: Vec<(Instant, Task)>,
    busy_until: Instant,
}

struct Run {
    workload: Workload,
    /// By batch, the times of the entry's merge and of the start of the layers.
    start_times: Vec<[Instant; 2]>,
    header_times: BTreeMap<(ObjectId, Peer), Instant>,
    merge_count: usize,
    report: Report,
}

impl Workload {
    fn count_packets(&self) -> usize {
        (self.packet_rate as f64 * BATCH_INTERVAL.as_secs_f64()) as usize
    }

    fn count_slices(&self) -> u8 {
        (self.count_packets() / SLICE_PACKET_COUNT).clamp(1, 16) as u8
    }

    /// Returns the number of chunks in `object`, and the bytes of each.
    fn get_chunks(&self, object: ObjectId, code: ErasureCode) -> (u32, usize) {
        let (part_count, chunk_packet_count) = match object {
            ObjectId::Batch(_, Part::Step { .. }) => {
                (self.count_slices().into(), code.required_shard_count * CHUNK_PACKET_COUNT)
            }
            _ => (1, CHUNK_PACKET_COUNT),
        };
        let packet_count = self.count_packets() / self.scale / part_count;
        let chunk_count = packet_count.div_ceil(chunk_packet_count);
        (chunk_count as u32, packet_count * MIXED_PACKET_BYTES / chunk_count)
    }

    fn get_delay_ms(&self, first: Peer, second: Peer) -> u32 {
        let [first, second] = [first, second].map(|peer| peer.group.0 * 8 + peer.member.0);
        let key = u16::from_be_bytes([first.min(second), first.max(second)]);
        let [min_ms, max_ms] = self.delay_range_ms;
        SmallRng::seed_from_u64(self.seed << 16 | u64::from(key)).random_range(min_ms..=max_ms)
    }
}

impl Member {
    fn send_message(&self, to: Peer, message: transfer::Message) {
        self.node.transport.submit_command(to, Command::Send(message.into()));
    }

    fn push_fragment(&self, run: &mut Run, object: ObjectId) {
        let Node { position: own_position @ Peer { group, member }, ref committee, .. } = self.node;
        let (receivers, has_shards) = match object {
            ObjectId::Batch(_, Part::Step { step, .. }) => {
                let join = Join::new(committee.layout, step.into()).unwrap();
                (vec![Peer { group, member: join.joiner }], join.shard_senders.contains(member))
            }
            _ => {
                let members = committee.members().iter();
                (members.map(|member| Peer { group: group.next(), member }).collect(), true)
            }
        };
        let code = ErasureCode::for_object(committee.layout, object);
        let (chunk_count, chunk_bytes) = run.workload.get_chunks(object, code);
        let bytes =
            Bytes::from_static(&ZEROS[..chunk_bytes.div_ceil(code.get_required_count(member))]);
        run.header_times.insert((object, own_position), Instant::now());
        for to in receivers.into_iter().filter(|&to| !self.done_peers.contains(&(object, to))) {
            self.send_message(to, transfer::Message::Header { object, header: Header([].into()) });
            let start = chunk_count * u32::from(member.0) / committee.member_count() as u32;
            for index in (start..chunk_count).chain(0..start).filter(|_| has_shards) {
                let (bytes, kind) = (bytes.clone(), Default::default());
                self.send_message(to, transfer::Message::Shard { object, index, bytes, kind });
            }
        }
    }

    /// Takes `slice` through the member's consecutive layers from `step` on.
    fn start_run(&mut self, run: &Run, batch: BatchNumber, step: u8, slice: u8) {
        let Node { position, committee, .. } = &self.node;
        let layer_count = committee.layout.layer_count() as u8;
        let layers =
            Vec::from_iter((step..layer_count).take_while(|&layer| {
                committee.get_holders(layer.into()).contains(position.member)
            }));
        let packet_count = run.workload.count_packets() / usize::from(run.workload.count_slices());
        self.busy_until = self.busy_until.max(Instant::now())
            + PEEL_DURATION * (packet_count * layers.len()) as u32;
        for step in layers.into_iter().map(|layer| layer + 1) {
            let object = ObjectId::Batch(batch, Part::Step { step, slice });
            let task =
                if step == layer_count { Task::FinishSlice(batch) } else { Task::Push(object) };
            self.tasks.push((self.busy_until, task));
        }
    }

    fn run_task(&mut self, run: &mut Run, task: Task) {
        match task {
            Task::Push(object) => self.push_fragment(run, object),
            Task::StartLayers(batch) => (0..run.workload.count_slices())
                .for_each(|slice| self.start_run(run, batch, 0, slice)),
            Task::FinishSlice(batch) => {
                let count = self.finished_slice_counts.entry(batch).or_default();
                *count += 1;
                if *count == run.workload.count_slices() {
                    run.merge_count += 1;
                    run.report
                        .layers
                        .insert(batch.0, run.start_times[batch.0 as usize][1].elapsed());
                    self.push_fragment(run, ObjectId::Batch(batch, Part::Handoff));
                }
            }
        }
    }

    fn handle_message(&mut self, run: &mut Run, from: Peer, message: transfer::Message) {
        let object = match message {
            transfer::Message::Header { object, .. } => {
                let delay_ms = run.workload.get_delay_ms(from, self.node.position);
                let duration = run.header_times[&(object, from)].elapsed();
                run.report.header_waits.push(duration - Duration::from_millis(delay_ms.into()));
                self.downloads.entry(object).or_default().header_count += 1;
                object
            }
            transfer::Message::Shard { object, index, bytes, .. } if object != JUNK_OBJECT => {
                let download = self.downloads.entry(object).or_default();
                *download.chunk_bytes.entry(index).or_default() += bytes.len();
                object
            }
            transfer::Message::Done { object } => {
                self.done_peers.insert((object, from));
                return self.node.transport.submit_command(from, Command::CancelShards(object));
            }
            _ => return,
        };
        let (committee, download) =
            (&self.node.committee, self.downloads.get_mut(&object).unwrap());
        let code = ErasureCode::for_object(committee.layout, object);
        let (chunk_count, chunk_bytes) = run.workload.get_chunks(object, code);
        let complete_chunks = download.chunk_bytes.values().filter(|&&bytes| bytes >= chunk_bytes);
        if download.header_count <= committee.fault_count()
            || complete_chunks.count() < chunk_count as usize
            || std::mem::replace(&mut download.is_complete, true)
        {
            return;
        }
        for member in committee.members().iter() {
            let sender = Peer { group: from.group, member };
            if sender != self.node.position {
                self.send_message(sender, transfer::Message::Done { object });
            }
        }
        match object {
            ObjectId::Batch(batch, Part::Step { step, slice }) => {
                self.start_run(run, batch, step, slice)
            }
            ObjectId::Batch(BatchNumber(batch), _) if self.node.position.group == MIDDLE => {
                run.report.handoffs.insert(batch, run.start_times[batch as usize][0].elapsed());
            }
            _ => {}
        }
    }

    fn run_round(&mut self, run: &mut Run) {
        let mut inputs = Vec::new();
        for is_bulk in [false, true] {
            self.node.inputs.drain_messages(is_bulk, Duration::MAX, |input| inputs.push(input));
        }
        if run.workload.faulty_members.contains(self.node.position.member) {
            return;
        }
        for input in inputs {
            if let Input::Message { from, message: Message::Transfer(message) } = input {
                self.handle_message(run, from, message);
            }
        }
        let now = Instant::now();
        for (_, task) in Vec::from_iter(self.tasks.extract_if(.., |(time, _)| *time <= now)) {
            self.run_task(run, task);
        }
    }
}

/// The flooders of the first two groups send junk at their links' rate. As in the lab, they alternate
/// between one honest member of the middle group and all of them.
fn send_junk(members: &[Member], workload: &Workload, is_focused: bool, rng: &mut SmallRng) {
    let (flooders, honest): (Vec<_>, Vec<_>) = (members.iter())
        .filter(|member| member.node.position.group <= MIDDLE)
        .partition(|member| workload.faulty_members.contains(member.node.position.member));
    let targets = Vec::from_iter(honest.iter().filter(|item| item.node.position.group == MIDDLE));
    let link_rate = compute_payload_rate(workload.links.bandwidth_mbit.unwrap().get());
    let length = JUNK_BYTES / workload.scale;
    let probability = link_rate * ROUND_INTERVAL.as_secs_f64() / length as f64;
    for flooder in flooders {
        if rng.random::<f64>() < probability {
            let target = if is_focused { targets[0] } else { targets.choose(rng).unwrap() };
            let (bytes, kind) = (Bytes::from_static(&ZEROS[..length]), Default::default());
            let shard = transfer::Message::Shard { object: JUNK_OBJECT, index: 0, bytes, kind };
            flooder.send_message(target.node.position, shard);
        }
    }
}

async fn run_workload(workload: Workload) -> Report {
    let mut rng = SmallRng::seed_from_u64(workload.seed);
    let nodes =
        start_mesh(&workload.links, workload.seed, |from, to| workload.get_delay_ms(from, to));
    sleep(WARM_UP_DURATION).await;
    let start = Instant::now();
    let start_times = Vec::from_iter((0..workload.batch_count as u32).map(|batch| {
        let time =
            start + batch * BATCH_INTERVAL + rng.random_range(0..1000) * Duration::from_millis(1);
        [time, time + BATCH_INTERVAL / 2]
    }));
    let create_member = |node: Node| {
        let mut tasks = Vec::new();
        for (batch, &[merge_time, layer_time]) in (0..).map(BatchNumber).zip(&start_times) {
            if node.position.group == MIDDLE {
                tasks.push((layer_time, Task::StartLayers(batch)));
            } else if node.position.group < MIDDLE
                && node.committee.get_last_holders().contains(node.position.member)
            {
                tasks.push((merge_time, Task::Push(ObjectId::Batch(batch, Part::Handoff))));
            }
        }
        let load = workload.packet_rate * MIXED_PACKET_BYTES / workload.scale;
        node.transport.set_load(Load { byte_rate: Some(load as f64), ..Load::default() });
        let (downloads, done_peers, finished_slice_counts) = Default::default();
        Member { node, downloads, done_peers, finished_slice_counts, tasks, busy_until: start }
    };
    let mut members = Vec::from_iter(nodes.into_iter().map(create_member));
    let deadline = start + (workload.batch_count as u32 + 4) * BATCH_INTERVAL;
    let (header_times, report) = Default::default();
    let mut run = Run { workload, start_times, header_times, merge_count: 0, report };
    let last_holders = members[0].node.committee.get_last_holders();
    let holder_count = last_holders.difference(run.workload.faulty_members).len();
    while run.merge_count < holder_count * run.start_times.len() {
        assert!(Instant::now() < deadline, "only {} merges happened", run.merge_count);
        members.iter_mut().for_each(|member| member.run_round(&mut run));
        if let Some(duration) =
            run.workload.flood_start.and_then(|time| start.elapsed().checked_sub(time))
        {
            let phase = duration.div_duration_f64(3 * BATCH_INTERVAL) as u32;
            send_junk(&members, &run.workload, phase.is_multiple_of(2), &mut rng);
        }
        sleep(ROUND_INTERVAL).await;
    }
    members.retain(|Member { node: Node { position, .. }, .. }| {
        position.group == MIDDLE && !run.workload.faulty_members.contains(position.member)
    });
    let sum_bytes = |get_bytes: fn(&Node) -> u64| {
        members.iter().map(|member| get_bytes(&member.node)).sum::<u64>() as f64
    };
    let sent_bytes = sum_bytes(|node| node.metrics.sent_bytes.get());
    Report {
        parity_fraction: sum_bytes(|node| node.metrics.parity_bytes.get()) / sent_bytes,
        quic_fraction: sum_bytes(|node| node.metrics.quic_bytes.get()) / sent_bytes,
        ..run.report
    }
}

/// Returns the mean and the maximum.
fn summarize_durations(durations: &BTreeMap<u64, Duration>) -> [Duration; 2] {
    [
        durations.values().sum::<Duration>() / durations.len() as u32,
        *durations.values().max().unwrap(),
    ]
}

/// Returns 3,500 tips/s with two full lanes, on links of 1,000 Mbit/s and 50 to 300 ms.
fn build_workload(scale: u32, faulty_members: [u8; 2], seed: u64) -> Workload {
    let bandwidth_mbit = (1000 / scale).try_into().ok();
    Workload {
        links: LinkSettings { bandwidth_mbit, mtu: Some(1500), ..Default::default() },
        delay_range_ms: [50, 300],
        scale: scale as usize,
        packet_rate: 5300,
        batch_count: 6,
        faulty_members: faulty_members.map(MemberIndex).into_iter().collect(),
        flood_start: None,
        seed,
    }
}

/// Prints the times on ordinary links, and at 2,500 tips/s on the worst working ones.
#[test]
#[ignore = "a benchmark of several minutes"]
fn measure_pipeline() {
    let runs = [([1, 2], 1, 0), ([2, 3], 2, 0), ([3, 5], 3, 5), ([0, 6], 4, 5)];
    for (is_worst, is_flooding) in [(false, false), (false, true), (true, false), (true, true)] {
        runs.into_par_iter().for_each(|(faulty_members, seed, flood_seconds)| {
            let mut workload = build_workload(5, faulty_members, seed);
            workload.flood_start = is_flooding.then_some(Duration::from_secs(flood_seconds));
            if is_worst {
                (workload.delay_range_ms, workload.packet_rate) = ([300, 300], 3800);
                (workload.links.loss_percent, workload.links.queue_ms) = (2.0, Some(25));
            }
            let runtime = Builder::new_current_thread().enable_time().start_paused(true).build();
            let Report { layers, handoffs, mut header_waits, parity_fraction, quic_fraction } =
                runtime.unwrap().block_on(run_workload(workload));
            header_waits.sort();
            println!(
                "worst links {is_worst}, flood {is_flooding}, faulty {faulty_members:?}: layers {:.2?}, \
                 handoff {:.2?} (mean, maximum); 99% of headers {:?}; parity {parity_fraction:.3}, \
                 QUIC {quic_fraction:.3}",
                summarize_durations(&layers),
                summarize_durations(&handoffs),
                header_waits[header_waits.len() * 99 / 100],
            );
        });
    }
}
