//! Links and processors of limited speed. Both are fluid models that advance in short ticks.

mod links;
mod processor;

use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::Duration;

use qmix_protocol::committee::Committee;
use qmix_protocol::directory::capacity::compute_payload_rate;
use qmix_protocol::driver::{Job, Work};
use qmix_protocol::link_share::{BURST_DURATION, LinkShare, Load};
use qmix_protocol::{Message, Peer};

use super::node::NodeIndex;
use links::{Links, Path, PathLimits};
use processor::Processor;

pub const TICK_INTERVAL: Duration = Duration::from_millis(2);

// The costs are those of a Zen 5 core with AVX-512 IFMA.
const PEEL_SECONDS_PER_PACKET: f64 = 12e-6;
const VERIFY_SECONDS_PER_PACKET: f64 = 22e-6;
const DECODE_SECONDS_PER_PACKET: f64 = 42e-6;
const JOB_SECONDS_PER_BYTE: f64 = 1.5e-9;
/// The encrypted transport, at each end.
const TRANSPORT_SECONDS_PER_BYTE: f64 = 0.8e-9;
/// A source's TLS handshake and requests.
const SUBMISSION_SECONDS: f64 = 300e-6;
const DISK_BYTES_PER_SECOND: f64 = 190e6;

/// The machine of each member. The defaults are measurements of an eight-core virtual machine.
#[derive(Clone, Copy, Debug, clap::Parser)]
pub struct Specification {
    /// The number of packets for which one simulated packet stands. A run's cost is inversely
    /// proportional to it. Divisors of 50 keep the default batch sizes exact.
    #[arg(long, default_value = "50")]
    pub scale: NonZeroU32,
    /// The cores of a member, unless the scenario sets cores_per_group.
    #[arg(long, default_value_t = 8.0)]
    pub cores: f64,
    /// The bandwidth of a member, each way, unless the scenario sets bandwidth_mbit.
    #[arg(long, default_value = "2400")]
    pub bandwidth_mbit: NonZeroU32,
    /// The bandwidth from one member to one other [default: the rate at which a relay's connection
    /// starts].
    #[arg(long)]
    pub path_mbit: Option<NonZeroU32>,
}

impl Default for Specification {
    fn default() -> Self {
        clap::Parser::parse_from([""])
    }
}

pub struct Hardware {
    scale: f64,
    pub links: Links,
    /// Indexed by sender and receiver.
    shares: Vec<Vec<LinkShare>>,
    /// Indexed by node, as are `processors` and `egress_bytes`.
    peers: Vec<Peer>,
    pub processors: Vec<Processor>,
    pub egress_bytes: Vec<f64>,
}

/// What was completed in one tick.
pub struct Completions {
    pub messages: Vec<(Path, Message)>,
    pub jobs: Vec<(NodeIndex, Job)>,
}

fn get_encoded_length(message: &Message) -> f64 {
    borsh::object_length(message).expect("every message has an encoding") as f64
}

fn count_tick_bytes(mbit: NonZeroU32) -> f64 {
    compute_payload_rate(mbit.get()) * TICK_INTERVAL.as_secs_f64()
}

impl Hardware {
    /// `machines` has the position and the bandwidth of each node.
    pub fn new(
        specification: Specification,
        committees: &[Arc<Committee>],
        machines: &[(Peer, NonZeroU32)],
    ) -> Self {
        let Specification { scale, cores, path_mbit, .. } = specification;
        let node_count = machines.len();
        let tick_seconds = TICK_INTERVAL.as_secs_f64();
        let tick_bytes: Vec<_> = machines.iter().map(|&(_, mbit)| count_tick_bytes(mbit)).collect();
        let list_shares = |&(sender, _): &(Peer, _)| {
            let receivers = machines.iter().map(|&(receiver, _)| receiver);
            receivers.map(|to| LinkShare::new(&committees[to.group.index()], sender, to)).collect()
        };
        let shares: Vec<Vec<_>> = machines.iter().map(list_shares).collect();
        let get_limits = |(from, to): Path| {
            let share = shares[from][to];
            let peak_bytes = share.peak_fraction * tick_bytes[from].min(tick_bytes[to]);
            PathLimits {
                peak_bytes: peak_bytes.min(path_mbit.map_or(f64::INFINITY, count_tick_bytes)),
                mean_bytes: share.mean_fraction * tick_bytes[to],
                burst_tick_count: BURST_DURATION.div_duration_f64(TICK_INTERVAL),
            }
        };
        Self {
            scale: scale.get().into(),
            links: Links::new(tick_bytes.clone(), get_limits),
            shares,
            peers: machines.iter().map(|&(peer, _)| peer).collect(),
            processors: (0..node_count).map(|_| Processor::new(cores * tick_seconds)).collect(),
            egress_bytes: vec![0.0; node_count],
        }
    }

    /// `None` restores the node's own link.
    pub fn override_downlink(&mut self, node: NodeIndex, rate_mbit: Option<NonZeroU32>) {
        let rates = &mut self.links.downlink_bytes_per_tick;
        rates.remove(&node);
        rates.extend(rate_mbit.map(|mbit| (node, count_tick_bytes(mbit))));
    }

    pub fn set_load(&mut self, node: NodeIndex, load: Load) {
        self.links.set_shares(node, |from, link_bytes| {
            let byte_rate = load.get_byte_rate(self.peers[from]);
            let tick_load = byte_rate.map(|rate| rate * self.scale * TICK_INTERVAL.as_secs_f64());
            self.shares[from][node].compute_mean_rate(link_bytes, tick_load)
        });
    }

    pub fn queue_bulk_message(&mut self, path: Path, message: Message) {
        self.links.queue_message(path, get_encoded_length(&message), self.scale, message);
    }

    /// A control message does not grow with the batch, and overtakes the bulk queue.
    pub fn count_control_message(&mut self, from: NodeIndex, message: &Message) {
        self.egress_bytes[from] += get_encoded_length(message);
    }

    pub fn count_submission(&mut self, node: NodeIndex) {
        self.processors[node].add_overhead(SUBMISSION_SECONDS * self.scale);
    }

    pub fn queue_job(&mut self, node: NodeIndex, job: Job) {
        let Work { peeled_packet_count, verified_packet_count, decoded_packet_count, byte_count } =
            job.work;
        let seconds = peeled_packet_count as f64 * PEEL_SECONDS_PER_PACKET
            + verified_packet_count as f64 * VERIFY_SECONDS_PER_PACKET
            + decoded_packet_count as f64 * DECODE_SECONDS_PER_PACKET
            + byte_count as f64 * JOB_SECONDS_PER_BYTE;
        self.processors[node].queue_job(job, seconds * self.scale);
    }

    pub fn get_write_duration(&self, byte_count: usize) -> Duration {
        Duration::from_secs_f64(byte_count as f64 * self.scale / DISK_BYTES_PER_SECOND)
    }

    /// Drops the jobs and the queued messages of a node that has lost power.
    pub fn clear_node(&mut self, node: NodeIndex) {
        self.processors[node].clear_jobs();
        self.links.clear_node(node);
        self.set_load(node, Load::default());
    }

    pub fn advance_tick(&mut self) -> Completions {
        let messages = self.links.advance_tick(|(from, to), byte_count| {
            self.egress_bytes[from] += byte_count;
            for node in [from, to] {
                self.processors[node].add_overhead(byte_count * TRANSPORT_SECONDS_PER_BYTE);
            }
        });
        let jobs = self.processors.iter_mut().enumerate().flat_map(|(node, processor)| {
            processor.advance_tick().into_iter().map(move |job| (node, job))
        });
        Completions { messages, jobs: jobs.collect() }
    }
}
