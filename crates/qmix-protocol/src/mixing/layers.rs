//! The computations of the layers, which run as jobs.

use std::ops::Range;

use bytes::Bytes;
use qmix_crypto::packet::{PacketSize, SelectorRanges, start_peeler};
use qmix_crypto::{
    BUCKET_ENTRY_BYTES, LayerLayout, LayerSecret, Peeler, gather_chunks, get_entry_bucket,
    sort_packets,
};

use crate::blob::{Blob, CHUNK_PACKET_COUNT};
use crate::config::MemberConfig;
use crate::fragment::{ErasureCode, Fragment, encode_chunk};
use crate::ids::MemberIndex;
use crate::job::{LayerResult, Work};
use crate::packet_format::PacketFormat;
use crate::replies::REPLY_BUCKET;

/// What the layers of one group do in one epoch.
#[derive(Clone, Copy, Debug)]
pub enum LayerMode {
    /// Format 1. `envelope_count` is the number of groups from this one to the exit.
    Tagged { envelope_count: usize },
    /// Format 2. With `exit_bucket_count`, the last layer decodes the bodies into bucket entries.
    WideBlock { size: PacketSize, exit_bucket_count: Option<u32> },
}

impl LayerMode {
    pub fn new(config: &MemberConfig, format: PacketFormat) -> Self {
        let envelope_count = config.committees.len() - config.signer.committee.group.index();
        match format {
            PacketFormat::V1 => Self::Tagged { envelope_count },
            PacketFormat::V2 { bucket_count } => {
                let exit_bucket_count = (envelope_count == 1).then_some(bucket_count);
                Self::WideBlock { size: config.signer.committee.packet_size, exit_bucket_count }
            }
        }
    }

    fn get_packet_size(self) -> PacketSize {
        match self {
            Self::Tagged { .. } => PacketSize::STANDARD,
            Self::WideBlock { size, .. } => size,
        }
    }
}

/// The tables that a run's first layer builds cost as much as this many later layers.
const TABLE_LAYER_COUNT: usize = 2;

/// A member's consecutive layers on one slice.
pub struct Run {
    layout: LayerLayout,
    own_index: MemberIndex,
    mode: LayerMode,
    layer_count: usize,
    remaining_layers: Range<usize>,
    packet_count: usize,
    state: RunState,
}

enum RunState {
    Unstarted { secrets: Vec<LayerSecret>, packets: Vec<Bytes> },
    Started(Peeler),
}

impl Run {
    /// `secrets` must not be empty.
    pub fn new(
        layout: LayerLayout,
        own_index: MemberIndex,
        mode: LayerMode,
        secrets: Vec<LayerSecret>,
        packets: Vec<Bytes>,
    ) -> Self {
        let (first_layer, layer_count) = (secrets[0].layer(), secrets.len());
        let remaining_layers = first_layer..first_layer + layer_count;
        let packet_count = count_bytes(&packets) / mode.get_packet_size().mixed_length();
        let state = RunState::Unstarted { secrets, packets };
        Self { layout, own_index, mode, layer_count, remaining_layers, packet_count, state }
    }

    pub fn get_next_layer(&self) -> usize {
        self.remaining_layers.start
    }

    /// Returns the work of the next layer.
    pub fn get_work(&self) -> Work {
        let is_exit = matches!(
            self.mode,
            LayerMode::Tagged { envelope_count: 1 }
                | LayerMode::WideBlock { exit_bucket_count: Some(_), .. }
        );
        let is_decoding = is_exit && self.get_next_layer() + 1 == self.layout.layer_count();
        let run_count = self.packet_count * self.layer_count;
        let later_count = run_count / (self.layer_count + TABLE_LAYER_COUNT);
        Work {
            peeled_packet_count: match self.state {
                RunState::Unstarted { .. } => run_count - later_count * (self.layer_count - 1),
                RunState::Started(_) => later_count,
            },
            decoded_packet_count: if is_decoding { self.packet_count } else { 0 },
            byte_count: self.packet_count * self.mode.get_packet_size().mixed_length(),
            ..Work::default()
        }
    }

    /// Removes the next layer and encodes the step after it. Returns the run too, unless it has ended.
    pub fn compute_layer(self) -> (LayerResult, Option<Self>) {
        let Self { layout, own_index, mode, packet_count, .. } = self;
        let peeler = match (self.state, mode) {
            (RunState::Started(mut peeler), _) => {
                peeler.peel_layer();
                peeler
            }
            (RunState::Unstarted { secrets, packets }, LayerMode::Tagged { envelope_count }) => {
                let length = layout.get_peeled_length(envelope_count, secrets[0].layer());
                qmix_crypto::format1::start_peeler(&secrets, &packets, length)
            }
            (
                RunState::Unstarted { secrets, packets },
                LayerMode::WideBlock { size, exit_bucket_count },
            ) => start_peeler(&secrets, &packets, exit_bucket_count.map(SelectorRanges::new), size),
        };
        let step = self.remaining_layers.start + 1;
        if step == layout.layer_count() {
            let output = Some(peeler.finish(|packets| packets.concat()).into());
            return (LayerResult { packet_count, output, ..LayerResult::default() }, None);
        }
        let code = ErasureCode::for_step(layout, step);
        // A coded shard then has the size of an output chunk, and needs no padding.
        let chunk_packet_count =
            code.required_shard_count * mode.get_packet_size().scale_count(CHUNK_PACKET_COUNT);
        let encoded_chunks =
            peeler.visit_chunks(chunk_packet_count, |chunk| encode_chunk(code, chunk, own_index));
        let fragment = Some((step as u8, Fragment::from_iter(encoded_chunks)));
        let remaining_layers = step..self.remaining_layers.end;
        let is_continued = !remaining_layers.is_empty();
        let run = Self { remaining_layers, state: RunState::Started(peeler), ..self };
        (
            LayerResult { packet_count, fragment, output: None, is_continued },
            is_continued.then_some(run),
        )
    }
}

pub fn count_bytes(packets: &[Bytes]) -> usize {
    packets.iter().map(Bytes::len).sum()
}

/// Returns the group's output, which is the packets of all slices sorted as byte strings, and their
/// number. The exit's output omits the entries of the selector ranges that have no bucket.
pub fn merge_slices(layout: LayerLayout, mode: LayerMode, slice_outputs: &[Bytes]) -> (Blob, u32) {
    let (packet_length, bucket_count) = match mode {
        LayerMode::Tagged { envelope_count } => {
            (layout.get_packet_length(envelope_count - 1), None)
        }
        LayerMode::WideBlock { size, exit_bucket_count: None } => (size.mixed_length(), None),
        LayerMode::WideBlock { size, exit_bucket_count } => {
            (size.entry_count() * BUCKET_ENTRY_BYTES, exit_bucket_count)
        }
    };
    let packets = slice_outputs.iter().flat_map(|slice| slice.chunks_exact(packet_length));
    let packet_count = packets.clone().count() as u32;
    let has_recipient = |entry: &&[u8]| {
        let bucket = get_entry_bucket(entry);
        bucket_count.is_none_or(|count| bucket < count || bucket == REPLY_BUCKET.0)
    };
    let chunks = sort_packets(packets.filter(has_recipient), |sorted| {
        gather_chunks(sorted, mode.get_packet_size().scale_count(CHUNK_PACKET_COUNT))
    });
    (Blob { chunks }, packet_count)
}
