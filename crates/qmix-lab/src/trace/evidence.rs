//! What the adversary knows about each batch.
//!
//! It knows more than its members could see: the plaintext and time of every batch transfer on
//! every link, each source's packet, time and batch, and every newsroom's key. Coalitions therefore
//! differ only in their layer keys.

use std::collections::{BTreeMap, HashMap};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use qmix::devnet::NetworkSpec;
use qmix_crypto::{
    Digest, LayerSecret, SealContext, TipId, get_entry_bucket, open_entries, peel_packet,
};
use qmix_protocol::BatchNumber;
use qmix_protocol::api::Receipt;
use qmix_protocol::blob::Manifest;
use rayon::prelude::*;

use super::adversary::{Sample, Track};
use super::disks::get_peer;
use super::experiment::{Run, SentTip};
use super::recorder::Record;

/// A packet on a link, with the Unix time in microseconds.
type Sighting = (Bytes, u64);

pub(super) struct Batch {
    /// The packets on a link by step, in order. Step 0 has the sources' packets in lane order.
    steps: BTreeMap<usize, Vec<Track>>,
    /// For each layer, the result of `peel_packet` by the key of the input's sample. All coalitions
    /// share this cache, and each reads only the layers whose keys it has.
    peeled: Vec<HashMap<u64, Sample>>,
    /// The index and length of each tip, by the key of its bucket entry's sample.
    tips: HashMap<u64, (usize, usize)>,
    /// The index of each source's tip. Only the scoring reads it.
    pub truth: Vec<usize>,
}

impl Batch {
    /// Peels as far as `held_layers` allows, and resumes at the first link after each hidden layer.
    pub fn follow_packets(&self, held_layers: &[bool]) -> Vec<Vec<Track>> {
        let (mut segments, mut start) = (Vec::new(), 0);
        while let Some((&step, tracks)) = self.steps.range(start..).next() {
            let end = step + held_layers[step..].iter().take_while(|is_held| **is_held).count();
            let follow = |track: &Track| {
                let mut layers = self.peeled[step..end].iter();
                let last =
                    *layers.try_fold(&track.first, |sample, layer| layer.get(&sample.get_key()))?;
                let tip = self.tips.get(&last.get_key());
                let length = tip.map_or(track.length, |tip| tip.1);
                Some(Track { last, length, tip: tip.map(|tip| tip.0), ..*track })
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
    for mut steps in read_transfers(spec, run)?.into_values() {
        let Some(output) = steps.get(&keys.len()) else { continue };
        let delivered = open_tips(spec, run, output);
        if delivered.is_empty() {
            continue;
        }
        let mut sources: Vec<(usize, &SentTip)> =
            delivered.iter().map(|(_, id, _)| sent_tips[id]).enumerate().collect();
        // The order of delivery must not show through ties.
        sources.sort_by_key(|(_, tip)| (get_lane_position(tip), tip.time, tip.id));
        let posts = sources.iter().map(|(_, tip)| (tip.saved.packet.bytes.clone(), tip.time));
        steps.insert(0, posts.collect());
        let tips =
            delivered.iter().enumerate().map(|(index, &(key, _, length))| (key, (index, length)));
        batches.push(Batch {
            peeled: peel_steps(&steps, &keys),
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

fn start_tracks(packets: &[Sighting]) -> Vec<Track> {
    let start_track = |(position, (packet, time)): (usize, &Sighting)| {
        let sample = Sample::new(packet);
        Track {
            position,
            time: *time,
            length: packet.len(),
            first: sample,
            last: sample,
            tip: None,
        }
    };
    packets.iter().enumerate().map(start_track).collect()
}

/// Returns every step of every batch that crossed the links in full.
fn read_transfers(
    spec: &NetworkSpec,
    run: &Run,
) -> Result<BTreeMap<BatchNumber, BTreeMap<usize, Vec<Sighting>>>> {
    let (mut manifests, mut times) = (BTreeMap::new(), BTreeMap::<Digest, u64>::new());
    for relay in spec.list_relays() {
        for record in run.recording.read_records(get_peer(relay))? {
            match record {
                Record::Manifest { batch, step, manifest } => {
                    manifests.insert((batch, step), manifest);
                }
                Record::Chunk { digest, time } => {
                    times
                        .entry(digest)
                        .and_modify(|first| *first = time.min(*first))
                        .or_insert(time);
                }
                Record::KeyMessage(_) => {}
            }
        }
    }
    let layout = run.open_disks.layout;
    let read_step = |step: usize, Manifest(digests)| {
        let envelope_count = usize::from(spec.group_count) - step / layout.layer_count();
        let length = layout.get_peeled_length(envelope_count, step % layout.layer_count());
        let mut packets = Vec::new();
        for digest in digests {
            let (chunk, time) = (run.recording.read_chunk(digest)?, *times.get(&digest)?);
            let bytes = chunk.bytes();
            packets.extend(bytes.chunks(length).map(|packet| (bytes.slice_ref(packet), time)));
        }
        Some(packets)
    };
    let mut batches = BTreeMap::<_, BTreeMap<_, _>>::new();
    for ((batch, step), manifest) in manifests {
        batches
            .entry(batch)
            .or_default()
            .extend(read_step(step, manifest).map(|packets| (step, packets)));
    }
    Ok(batches)
}

/// Returns the sample key, identifier and length of each tip of epoch 0 in `output`.
fn open_tips(spec: &NetworkSpec, run: &Run, output: &[Sighting]) -> Vec<(u64, TipId, usize)> {
    let context = SealContext { network: run.envelopes[0].context.network, cascade: 0, epoch: 0 };
    let keys: Vec<_> =
        (0..spec.mailbox_count).map(|index| spec.derive_newsroom_key(index)).collect();
    let buckets: Vec<_> =
        keys.chunks(qmix::devnet::network::MAILBOXES_PER_BUCKET as usize).collect();
    let open_entry = |(entry, _): &Sighting| {
        let mut keys = buckets.get(get_entry_bucket(entry) as usize)?.iter();
        let (id, body) =
            keys.find_map(|key| open_entries(key.sealing_secret(), &context, entry).pop())?;
        Some((Sample::new(entry).get_key(), id, body.len()))
    };
    output.par_iter().filter_map(open_entry).collect()
}

/// Peels each recorded step as far as the next one.
fn peel_steps(
    steps: &BTreeMap<usize, Vec<Sighting>>,
    keys: &[&LayerSecret],
) -> Vec<HashMap<u64, Sample>> {
    let mut packets: Vec<Bytes> = Vec::new();
    let peel_layer = |(layer, key): (usize, &&LayerSecret)| {
        if let Some(recorded) = steps.get(&layer) {
            packets = recorded.iter().map(|(packet, _)| packet.clone()).collect();
        }
        let peel = |packet: &Bytes| {
            let output = Bytes::from(peel_packet(key, packet)?);
            Some(((Sample::new(packet).get_key(), Sample::new(&output)), output))
        };
        let results;
        (results, packets) = packets.par_iter().filter_map(peel).unzip();
        results
    };
    keys.iter().enumerate().map(peel_layer).collect()
}
