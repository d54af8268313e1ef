//! The useless shards of a flood, which it sends as fast as its link and its peers allow.

use std::num::NonZeroU32;
use std::time::Duration;

use bytes::Bytes;
use qmix_protocol::rate_limit::RateLimit;
use qmix_protocol::transfer::{self, ObjectId, Part};
use qmix_protocol::window::BATCH_WINDOW;
use qmix_protocol::{BatchNumber, Peer};
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};

use super::adversary::Adversary;

/// The length of a shard with default parameters. It shrinks with a scaled-down `min_batch_size`.
const SHARD_BYTES: usize = 512_000;
const DEFAULT_MIN_BATCH_SIZE: usize = 1000;
/// The rate of a member whose descriptor has no bandwidth, as in the simulator.
const DEFAULT_RATE_MBIT: u32 = 400;
/// A higher rate would measure the processor of the lab's machine, on a link without a cap.
const MAX_RATE_MBIT: u32 = 2000;
/// Late polls are compensated for up to this time.
const BURST_DURATION: Duration = Duration::from_millis(20);
/// The junk goes to one member for this many batches, and then to all peers for as many. The others
/// thus get it when their budgets are full.
const PHASE_BATCH_COUNT: u64 = 3;

#[derive(Default)]
pub(super) struct Junk {
    limit: RateLimit,
    bytes: Option<Bytes>,
}

fn get_bandwidth_mbit(adversary: &Adversary, peer: Peer) -> u32 {
    let cascade = adversary.config.directory.get_cascade(adversary.signer().committee.cascade);
    cascade
        .and_then(|cascade| cascade.groups[peer.group.index()][peer.member.index()].bandwidth_mbit)
        .map_or(DEFAULT_RATE_MBIT, NonZeroU32::get)
}

/// All colluders choose the same single target: the honest member of their group with the slowest link.
fn list_targets(adversary: &Adversary, retired_batch: BatchNumber) -> Vec<Peer> {
    let mut peers = adversary.list_linked_peers();
    peers.retain(|&peer| !adversary.is_colluder(peer));
    if (retired_batch.0 / PHASE_BATCH_COUNT).is_multiple_of(2) {
        peers.retain(|peer| peer.group == adversary.own_group());
        peers.sort_by_key(|&peer| get_bandwidth_mbit(adversary, peer));
        peers.truncate(1);
    }
    peers
}

/// Returns a part that `peer` must store from this member, if there is one.
fn choose_part(adversary: &mut Adversary, peer: Peer) -> Part {
    let (committee, own_index) = (adversary.signer().committee.clone(), adversary.own_index());
    let steps = committee.iter_joins(peer.member).filter(|step| {
        peer.group == committee.group && committee.get_holders(step - 1).contains(own_index)
    });
    let slice = adversary.rng.random_range(0..committee.layout.max_slice_count());
    let step = steps.choose(&mut adversary.rng);
    step.map_or(Part::Handoff, |step| Part::Step { step: step as u8, slice })
}

impl Junk {
    /// Sends the shards that are due, for open batches and future ones.
    pub fn send_shards(&mut self, adversary: &mut Adversary, retired_batch: BatchNumber) {
        let own_position = Peer { group: adversary.own_group(), member: adversary.own_index() };
        let rate_mbit = get_bandwidth_mbit(adversary, own_position).min(MAX_RATE_MBIT);
        let cost = Duration::from_micros(8 * SHARD_BYTES as u64) / rate_mbit;
        let min_batch_size = adversary.config.parameters.min_batch_size as usize;
        let length = SHARD_BYTES * min_batch_size / DEFAULT_MIN_BATCH_SIZE;
        let bytes = self.bytes.get_or_insert_with(|| vec![0; length].into());
        let targets = list_targets(adversary, retired_batch);
        while self.limit.try_consume(adversary.now, cost, BURST_DURATION)
            && let Some(&peer) = targets.choose(&mut adversary.rng)
        {
            let batch = BatchNumber(retired_batch.0 + adversary.rng.random_range(1..=BATCH_WINDOW));
            let object = ObjectId::Batch(batch, choose_part(adversary, peer));
            let (index, bytes) = (adversary.rng.random(), bytes.clone());
            let shard = transfer::Message::Shard { object, index, bytes, kind: Default::default() };
            adversary.send_message(peer, shard);
        }
    }
}
