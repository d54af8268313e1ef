//! The computations of the layers, which run as jobs.

use bytes::Bytes;
use qmix_crypto::packet::{PacketSize, SelectorRanges, start_peeler};
use qmix_crypto::{
    BUCKET_ENTRY_BYTES, LayerLayout, LayerSecret, gather_chunks, get_entry_bucket, sort_packets,
};

use crate::blob::{Blob, CHUNK_PACKET_COUNT};
use crate::config::MemberConfig;
use crate::fragment::{ErasureCode, Fragment, encode_chunk};
use crate::ids::MemberIndex;
use crate::job::RunResult;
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

/// Takes `packets` through the layers of `secrets`, and encodes each step while it is in cache.
pub fn compute_run(
    layout: LayerLayout,
    own_index: MemberIndex,
    mode: LayerMode,
    secrets: &[LayerSecret],
    packets: &[Bytes],
) -> RunResult {
    let mut peeler = match mode {
        LayerMode::Tagged { envelope_count } => {
            let length = layout.get_peeled_length(envelope_count, secrets[0].layer());
            qmix_crypto::format1::start_peeler(secrets, packets, length)
        }
        LayerMode::WideBlock { size, exit_bucket_count } => {
            start_peeler(secrets, packets, exit_bucket_count.map(SelectorRanges::new), size)
        }
    };
    let mut result = RunResult::default();
    for step in secrets.iter().map(|secret| secret.layer() + 1) {
        if step == layout.layer_count() {
            result.output = Some(peeler.finish(|packets| packets.concat()).into());
            break;
        }
        let code = ErasureCode::for_step(layout, step);
        // A coded shard then has the size of an output chunk, and needs no padding.
        let chunk_packet_count =
            code.required_shard_count * mode.get_packet_size().scale_count(CHUNK_PACKET_COUNT);
        let encoded_chunks = peeler.visit_chunks_and_peel(chunk_packet_count, |chunk| {
            encode_chunk(code, chunk, own_index)
        });
        result.fragments.push((step as u8, Fragment::from_iter(encoded_chunks)));
    }
    result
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
