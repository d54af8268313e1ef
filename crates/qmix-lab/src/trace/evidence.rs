//! What the adversary knows about each batch.
//!
//! It knows more than its members could see: the plaintext and time of every batch transfer on
//! every link, each source's packet, time and batch, every packet's slice, and every newsroom's key.
//! Coalitions therefore differ only in their layer keys.

use std::collections::{BTreeMap, HashMap};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use qmix::devnet::NetworkSpec;
use qmix::devnet::network::MAILBOXES_PER_BUCKET;
use qmix_crypto::packet::{SelectorRanges, convert_packets, peel_packet};
use qmix_crypto::{LayerSecret, SealContext, TipId, get_entry_bucket, open_entries};
use qmix_protocol::api::Receipt;
use rayon::prelude::*;

use super::adversary::{Sample, Track};
use super::experiment::{Run, SentTip};
use super::transfers::{ObservedPacket, Steps, read_transfers};

pub(super) struct Batch {
    /// The packets on a link by step, in order. Step 0 has the sources' packets in lane order.
    steps: BTreeMap<usize, Vec<Track>>,
    /// For each layer, the result of `peel_packet` by the key of the input's sample. All coalitions
    /// share this cache, and each reads only the layers whose keys it has.
    peeled: Vec<HashMap<u64, Sample>>,
    /// For each group, the slice of a packet by the key of its sample at any step.
    slices: Vec<HashMap<u64, usize>>,
    /// The index and length of each tip, by the key of its bucket entry's sample.
    tips: HashMap<u64, (usize, usize)>,
    /// The index of each source's tip. Only the scoring reads it.
    pub truth: Vec<usize>,
}

impl Batch {
    /// Peels as far as `held_layers` allows, and resumes at the first link after each hidden layer.
    pub fn follow_packets(&self, held_layers: &[bool]) -> Vec<Vec<Track>> {
        let (mut segments, mut start) = (Vec::new(), 0_usize);
        let layer_count = self.peeled.len() / self.slices.len();
        let get_slice = |layer: usize, sample: Sample| {
            self.slices.get(layer / layer_count)?.get(&sample.get_key()).copied()
        };
        while let Some((&step, tracks)) = self.steps.range(start..).next() {
            let end = step + held_layers[step..].iter().take_while(|is_held| **is_held).count();
            let follow = |track: &Track| {
                let mut layers = self.peeled[step..end].iter();
                let last =
                    *layers.try_fold(&track.first, |sample, layer| layer.get(&sample.get_key()))?;
                let tip = self.tips.get(&last.get_key());
                let length = tip.map_or(track.length, |tip| tip.1);
                let first_slice =
                    start.checked_sub(1).and_then(|layer| get_slice(layer, track.first));
                let last_slice = get_slice(end, last);
                Some(Track {
                    last,
                    first_slice,
                    last_slice,
                    length,
                    tip: tip.map(|tip| tip.0),
                    ..*track
                })
            };
            segments.push(tracks.iter().filter_map(follow).collect());
            start = end + 1;
        }
        segments
    }
}

/// Returns the batches that hold a tip of epoch 0.
pub(super) fn build_batches(spec: &NetworkSpec, run: &Run) -> Result<Vec<Batch>> {
    let keys: Option<Vec<_>> = run.open_disks.iter_keys().collect();
    let keys = keys.context("the disks lack a layer key")?;
    let sent_tips: HashMap<_, _> = run.tips.iter().map(|tip| (tip.id, tip)).collect();
    let mut batches = Vec::new();
    for sliced_steps in read_transfers(spec, run)? {
        let mut steps: BTreeMap<_, _> =
            sliced_steps.iter().map(|(&step, slices)| (step, slices.concat())).collect();
        let Some(output) = steps.get(&keys.len()) else { continue };
        let delivered = open_tips(spec, run, output);
        if delivered.is_empty() {
            continue;
        }
        let layer_count = run.open_disks.layout.layer_count();
        for step in (layer_count..keys.len()).step_by(layer_count) {
            ensure!(steps.contains_key(&step), "the handoff after {step} layers does not decrypt");
        }
        let mut sources: Vec<(usize, &SentTip)> =
            delivered.iter().map(|(_, id, _)| sent_tips[id]).enumerate().collect();
        // The order of delivery must not show through ties.
        sources.sort_by_key(|(_, tip)| (get_lane_position(tip), tip.time, tip.id));
        let posts = (sources.iter())
            .map(|(_, tip)| (convert_packets(&[&tip.saved.packet.bytes]).into(), tip.time));
        steps.insert(0, posts.collect());
        let tips =
            delivered.iter().enumerate().map(|(index, &(key, _, length))| (key, (index, length)));
        let peeled = peel_steps(&steps, &keys, run.ranges);
        batches.push(Batch {
            slices: find_slices(&sliced_steps, &peeled, layer_count),
            peeled,
            steps: steps.iter().map(|(&step, packets)| (step, start_tracks(packets))).collect(),
            tips: tips.collect(),
            truth: sources.iter().map(|&(index, _)| index).collect(),
        });
    }
    let (count, sent_count) =
        (batches.iter().map(|batch| batch.truth.len()).sum::<usize>(), run.tips.len());
    ensure!(count == sent_count, "the recording holds {count} tips; expected {sent_count}");
    Ok(batches)
}

fn get_lane_position(tip: &SentTip) -> Option<impl Ord + use<>> {
    let Receipt::Lane(receipt) = &tip.saved.receipt else { return None };
    let block = &receipt.certificate.statement;
    Some((block.lane, block.height, receipt.path.index))
}

fn start_tracks(packets: &[ObservedPacket]) -> Vec<Track> {
    let start_track = |(position, (packet, time)): (usize, &ObservedPacket)| {
        let sample = Sample::new(packet);
        Track {
            position,
            time: *time,
            length: packet.len(),
            first: sample,
            last: sample,
            first_slice: None,
            last_slice: None,
            tip: None,
        }
    };
    packets.iter().enumerate().map(start_track).collect()
}

/// Returns the identifier and length of the tip of epoch 0 that is in `entry`, if there is one.
pub(super) fn open_tip(spec: &NetworkSpec, run: &Run, entry: &[u8]) -> Option<(TipId, usize)> {
    let context = SealContext { network: run.envelopes[0].context.network, cascade: 0, epoch: 0 };
    let first_mailbox = get_entry_bucket(entry).checked_mul(MAILBOXES_PER_BUCKET)?;
    let mailboxes = (first_mailbox..spec.mailbox_count).take(MAILBOXES_PER_BUCKET as usize);
    let mut keys = mailboxes.map(|index| spec.derive_newsroom_key(index));
    keys.find_map(|key| {
        let parts = open_entries(key.sealing_secret(), &context, entry);
        Some((parts.first()?.0, parts.iter().map(|(_, body)| body.len()).sum()))
    })
}

/// Returns the sample key, identifier and length of each tip of epoch 0 in `output`.
fn open_tips(spec: &NetworkSpec, run: &Run, output: &[ObservedPacket]) -> Vec<(u64, TipId, usize)> {
    let open_entry = |(entry, _): &ObservedPacket| {
        open_tip(spec, run, entry).map(|(id, length)| (Sample::new(entry).get_key(), id, length))
    };
    output.par_iter().filter_map(open_entry).collect()
}

/// Extends the slices of the steps inside each group to all its steps, input and output included.
fn find_slices(
    steps: &Steps,
    peeled: &[HashMap<u64, Sample>],
    layer_count: usize,
) -> Vec<HashMap<u64, usize>> {
    let find_in_group = |(first_step, layers): (usize, &[HashMap<u64, Sample>])| {
        let mut slices = HashMap::new();
        for (_, step) in steps.range(first_step + 1..first_step + layer_count) {
            for (slice, packets) in step.iter().enumerate() {
                slices.extend(
                    packets.iter().map(|(packet, _)| (Sample::new(packet).get_key(), slice)),
                );
            }
        }
        for (&input, output) in layers.iter().chain(layers.iter().rev()).flatten() {
            let keys = [input, output.get_key()];
            if let Some(&slice) = keys.iter().find_map(|key| slices.get(key)) {
                slices.extend(keys.map(|key| (key, slice)));
            }
        }
        slices
    };
    (0..).step_by(layer_count).zip(peeled.chunks(layer_count)).map(find_in_group).collect()
}

/// Peels each recorded step as far as the next one.
fn peel_steps(
    steps: &BTreeMap<usize, Vec<ObservedPacket>>,
    keys: &[&LayerSecret],
    ranges: SelectorRanges,
) -> Vec<HashMap<u64, Sample>> {
    let mut packets: Vec<Bytes> = Vec::new();
    let peel_layer = |(layer, key): (usize, &&LayerSecret)| {
        if let Some(recorded) = steps.get(&layer) {
            packets = recorded.iter().map(|(packet, _)| packet.clone()).collect();
        }
        let peel = |packet: &Bytes| {
            let exit_ranges = (layer + 1 == keys.len()).then_some(ranges);
            let output = Bytes::from(peel_packet(key, packet, exit_ranges));
            ((Sample::new(packet).get_key(), Sample::new(&output)), output)
        };
        let results;
        (results, packets) = packets.par_iter().map(peel).unzip();
        results
    };
    keys.iter().enumerate().map(peel_layer).collect()
}
