//! Decodes the recorded shards into the packets that crossed the links.

use std::collections::BTreeMap;

use anyhow::Result;
use bytes::Bytes;
use qmix::devnet::NetworkSpec;
use qmix_crypto::{BUCKET_ENTRY_BYTES, HandoffKey};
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
    /// A handoff is encrypted. This is its key, once a member has sent it.
    handoff_key: Option<HandoffKey>,
}

impl Transfer {
    /// Returns `None` unless the object crossed the links in full, and a handoff's key did too.
    fn decode_packets(
        &self,
        packet_length: usize,
        is_handoff: bool,
    ) -> Option<Vec<ObservedPacket>> {
        let (mut chunks, mut times, mut packets) = (Vec::new(), Vec::new(), Vec::new());
        let (code, header) = self.header.as_ref()?;
        for (index, &summary) in (0..).zip(header.0.iter()) {
            let (time, shards) = self.chunks.get(&index)?;
            chunks.push(decode_chunk(*code, summary, shards)?.0);
            times.push(*time);
        }
        if is_handoff {
            chunks = self.handoff_key.as_ref()?.decrypt_chunks(&chunks)?;
            // The first chunk of a ciphertext holds no packets.
            times.remove(0);
        }
        for (chunk, time) in chunks.iter().zip(times) {
            let bytes = chunk.bytes();
            packets.extend(bytes.chunks(packet_length).map(|item| (bytes.slice_ref(item), time)));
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
            let object = match record {
                Record::Transfer {
                    message: Message::Header { object, .. } | Message::Shard { object, .. },
                    ..
                } => object,
                Record::HandoffKey { batch, .. } => ObjectId::Batch(batch, Part::Handoff),
                _ => continue,
            };
            let ObjectId::Batch(batch, part) = object else { continue };
            let (step, slice) = match part {
                Part::Step { step, slice } => (usize::from(step), usize::from(slice)),
                _ => (layer_count, 0),
            };
            let step = peer.group.index() * layer_count + step;
            let slices = batches.entry(batch).or_default().entry(step).or_default();
            slices.resize_with(slices.len().max(slice + 1), Transfer::default);
            let transfer = &mut slices[slice];
            match record {
                Record::Transfer { message: Message::Header { header, .. }, .. } => {
                    transfer.header = Some((ErasureCode::for_object(layout, object), header));
                }
                Record::Transfer { message: Message::Shard { index, bytes, .. }, time } => {
                    let (first_time, shards) =
                        transfer.chunks.entry(index).or_insert((time, vec![]));
                    *first_time = time.min(*first_time);
                    shards.push((peer.member, bytes));
                }
                Record::HandoffKey { key, .. } => transfer.handoff_key = Some(key),
                _ => {}
            }
        }
    }
    let decode_step = move |(step, slices): (usize, Vec<Transfer>)| {
        let is_exit_output = step == usize::from(spec.group_count) * layer_count;
        let size = spec.parameters.get_packet_size();
        let packet_length = if is_exit_output {
            size.entry_count() * BUCKET_ENTRY_BYTES
        } else {
            size.mixed_length()
        };
        let is_handoff = step.is_multiple_of(layer_count) && !is_exit_output;
        let slices = slices.iter().map(|slice| slice.decode_packets(packet_length, is_handoff));
        Some((step, slices.collect::<Option<_>>()?))
    };
    Ok(batches
        .into_values()
        .map(move |steps| steps.into_par_iter().filter_map(decode_step).collect()))
}
