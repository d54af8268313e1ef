//! Turns a group's input into step 0: adds the cover, filters the packets and cuts the slices.

use bytes::Bytes;
use qmix_crypto::hash_packet;
use qmix_crypto::packet::{PacketSize, convert_packets, derive_cover, hash_element};
use rayon::prelude::*;

use super::slices::cut_slices;
use crate::blob::Blob;
use crate::certificate::BatchPosition;
use crate::config::MemberConfig;
use crate::filter::ReplayFilter;
use crate::ids::GroupIndex;
use crate::packet_format::PacketFormat;

/// Returns the hashes that passed `filter`, and the packets of each slice. Each buffer of `input`
/// holds whole packets: verified ones in their posted form at the entry, and mixed ones later.
pub fn prepare_input(
    config: &MemberConfig,
    position: BatchPosition,
    format: PacketFormat,
    filter: &ReplayFilter,
    mut input: Vec<Bytes>,
) -> (Blob, Vec<Vec<Bytes>>) {
    let (committee, group_count) = (&config.signer.committee, config.committees.len());
    let (batch, min_batch_size) = (position.number, config.parameters.min_batch_size);
    let (mut cover_count, size) = (0, committee.packet_size);
    let filtered = match format {
        PacketFormat::V1 => {
            let length = committee.layout.get_packet_length(group_count - committee.group.index());
            filter.filter_batch(batch, &input, length, hash_packet)
        }
        PacketFormat::V2 { .. } => {
            if committee.group == GroupIndex(0) {
                cover_count = min_batch_size as usize;
                let context = committee.get_seal_context(position.epoch);
                let (cover, ()) = rayon::join(
                    || derive_cover(&context, batch.0, cover_count, size),
                    || input.par_iter_mut().for_each(|block| convert_block(block, size)),
                );
                input.push(cover.into());
            }
            filter.filter_batch(batch, &input, size.mixed_length(), hash_element)
        }
    };
    let slices = cut_slices(&filtered, cover_count, min_batch_size, group_count, committee.layout);
    (filtered.hashes, slices)
}

fn convert_block(block: &mut Bytes, size: PacketSize) {
    *block = convert_packets(&Vec::from_iter(block.chunks_exact(size.posted_length()))).into();
}
