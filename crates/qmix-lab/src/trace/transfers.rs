//! Decodes the recorded shards into the packets that crossed the links.

use std::collections::BTreeMap;

use anyhow::Result;
use bytes::Bytes;
use qmix::devnet::NetworkSpec;
use qmix_crypto::BUCKET_ENTRY_BYTES;
use qmix_crypto::packet::MIXED_PACKET_BYTES;
use qmix_protocol::MemberIndex;
use qmix_protocol::transfer::{ErasureCode, Header, Message, ObjectId, Part, decode_chunk};
use rayon::prelude::*;

use super::disks::get_peer;
use super::experiment::Run;
use super::recorder::Record;

/// A packet on a link, with the Unix time in microseconds.
pub(super) type ObservedPacket = (Bytes, u64);
/// The slices of one batch, by the number of layers of the whole cascade that they have passed.
pub(super) type Steps = BTreeMap<usize, Vec<Vec<ObservedPacket>>>;

/// What all members sent of one object.
#[derive(Default)]
struct Transfer {
    header: Option<(ErasureCode, Header)>,
    /// By the chunk's index: the time of its first shard, and its shards.
    chunks: BTreeMap<u32, (u64, Vec<(MemberIndex, Bytes)>)>,
}

impl Transfer {
    /// Returns `None` unless the object crossed the links in full.
    fn decode_packets(&self, packet_length: usize) -> Option<Vec<ObservedPacket>> {
        let mut packets = Vec::new();
        let (code, header) = self.header.as_ref()?;
        for (index, &summary) in (0..).zip(header.0.iter()) {
            let (time, shards) = self.chunks.get(&index)?;
            let bytes = decode_chunk(*code, summary, shards)?.0.bytes().clone();
            packets.extend(bytes.chunks(packet_length).map(|item| (bytes.slice_ref(item), *time)));
        }
        Some(packets)
    }
}

/// Iterates over the batches, each with the steps of which every slice crossed the links in full.
pub(super) fn read_transfers(spec: &NetworkSpec, run: &Run) -> Result<impl Iterator<Item = Steps>> {
    let layout = run.open_disks.layout;
    let layer_count = layout.layer_count();
    let mut batches = BTreeMap::<_, BTreeMap<usize, Vec<Transfer>>>::new();
    for peer in spec.list_relays().into_iter().map(get_peer) {
        for record in run.recording.read_records(peer)? {
            let Record::Transfer { message, time } = record else { continue };
            let (Message::Header { object: ObjectId::Batch(batch, part), .. }
            | Message::Shard { object: ObjectId::Batch(batch, part), .. }) = message
            else {
                continue;
            };
            let (step, slice) = match part {
                Part::Step { step, slice } => (usize::from(step), usize::from(slice)),
                _ => (layer_count, 0),
            };
            let step = peer.group.index() * layer_count + step;
            let slices = batches.entry(batch).or_default().entry(step).or_default();
            slices.resize_with(slices.len().max(slice + 1), Transfer::default);
            if let Message::Header { object, header } = message {
                slices[slice].header = Some((ErasureCode::for_object(layout, object), header));
            } else if let Message::Shard { index, bytes, .. } = message {
                let (first_time, shards) =
                    slices[slice].chunks.entry(index).or_insert((time, vec![]));
                *first_time = time.min(*first_time);
                shards.push((peer.member, bytes));
            }
        }
    }
    let decode_step = move |(step, slices): (usize, Vec<Transfer>)| {
        let is_exit_output = step == usize::from(spec.group_count) * layer_count;
        let packet_length = if is_exit_output { BUCKET_ENTRY_BYTES } else { MIXED_PACKET_BYTES };
        let slices = slices.iter().map(|slice| slice.decode_packets(packet_length));
        Some((step, slices.collect::<Option<_>>()?))
    };
    Ok(batches
        .into_values()
        .map(move |steps| steps.into_par_iter().filter_map(decode_step).collect()))
}
