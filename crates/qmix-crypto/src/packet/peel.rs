//! Removal of layers from a batch of mixed packets.

use std::ops::Range;

use bytes::Bytes;

use super::body::decode_packets;
use super::cipher::peel_body;
use super::{PacketSize, SelectorRanges};
use crate::key_exchange::PacketKeys;
use crate::layout::ELEMENT_BYTES;
use crate::peeler::{LayerFormat, Peeler};
use crate::{BUCKET_ENTRY_BYTES, Chunk, LayerSecret, gather_chunks};

/// Peels every standard packet of `inputs` through all of `secrets`, and sorts the outputs into chunks of
/// `chunk_packet_count` packets (the last may have fewer). The result equals that of one call per
/// layer.
///
/// # Panics
/// As [`start_peeler`] does, or if `chunk_packet_count` is 0.
pub fn peel_layers(
    secrets: &[LayerSecret],
    inputs: &[Bytes],
    exit_ranges: Option<SelectorRanges>,
    chunk_packet_count: usize,
) -> Vec<Chunk> {
    start_peeler(secrets, inputs, exit_ranges, PacketSize::STANDARD)
        .finish(|packets| gather_chunks(packets, chunk_packet_count))
}

/// Peels one layer from one packet, exactly as [`Peeler`] does.
///
/// # Panics
/// If `packet` does not have a [`PacketSize`].
pub fn peel_packet(
    secret: &LayerSecret,
    packet: &[u8],
    exit_ranges: Option<SelectorRanges>,
) -> Vec<u8> {
    let size = PacketSize::from_body_length(packet.len().saturating_sub(ELEMENT_BYTES));
    let size = size.expect("the length of packet is wrong");
    start_peeler(std::slice::from_ref(secret), &[Bytes::copy_from_slice(packet)], exit_ranges, size)
        .finish(|packets| packets.concat())
}

/// Starts to take `inputs` through `secrets`, and removes the first layer.
///
/// Each input holds whole mixed packets; the bytes of an incomplete last one are ignored. The
/// exit group passes its `exit_ranges`, and its last layer then outputs bucket entries. More than
/// 64 packets are processed on the current rayon pool.
///
/// # Panics
/// If there are packets, and `secrets` are not consecutive layers of one group and epoch.
pub fn start_peeler(
    secrets: &[LayerSecret],
    inputs: &[Bytes],
    exit_ranges: Option<SelectorRanges>,
    size: PacketSize,
) -> Peeler {
    Peeler::new(WideBlockFormat { exit_ranges, size }, secrets, inputs, size.mixed_length())
}

struct WideBlockFormat {
    exit_ranges: Option<SelectorRanges>,
    size: PacketSize,
}

impl LayerFormat for WideBlockFormat {
    fn keeps_last_element(&self) -> bool {
        self.exit_ranges.is_none()
    }

    fn peel_packets(&self, packets: Vec<(&mut [u8], PacketKeys)>) -> Vec<Option<Range<usize>>> {
        let (packet_count, mut exit_bodies) = (packets.len(), Vec::new());
        for (packet, keys) in packets {
            let (element, body) = packet.split_at_mut(ELEMENT_BYTES);
            peel_body(keys.body_key, body);
            match keys.blinded_element {
                Some(blinded_element) => element.copy_from_slice(blinded_element),
                None => exit_bodies.push(body),
            }
        }
        let mut output = 0..self.size.mixed_length();
        if let Some(ranges) = self.exit_ranges.filter(|_| !exit_bodies.is_empty()) {
            decode_packets(ranges, &mut exit_bodies);
            output.start = output.end - self.size.entry_count() * BUCKET_ENTRY_BYTES;
        }
        vec![Some(output); packet_count]
    }
}
