//! The comparison: one forwarding hop of Nym's `sphinx-packet` crate with a 2,048-byte message.

use anyhow::{Result, bail, ensure};
use qmix_crypto::MAX_TIP_BYTES;
use rand::Rng;
use sphinx_packet::header::delays::Delay;
use sphinx_packet::payload::PAYLOAD_OVERHEAD_SIZE;
use sphinx_packet::route::{Destination, DestinationAddressBytes, Node, NodeAddressBytes};
use sphinx_packet::{ProcessedPacketData, SphinxPacket, SphinxPacketBuilder};
use x25519_dalek::{PublicKey, StaticSecret};

use super::peel::time_per_item;

/// Returns the microseconds per packet of the first of two hops. Parsing and serialization are not
/// timed, which favors sphinx-packet. The second hop checks the result.
pub(super) fn measure_sphinx_hop(packet_count: usize) -> Result<f64> {
    let rng = &mut rand::rng();
    let secrets = rng.random::<[[u8; 32]; 2]>().map(StaticSecret::from);
    let route = (secrets.each_ref()).map(|secret| {
        Node::new(NodeAddressBytes::from_bytes(rng.random()), PublicKey::from(secret))
    });
    let destination =
        Destination::new(DestinationAddressBytes::from_bytes(rng.random()), rng.random());
    let delays = [Delay::new_from_nanos(0); 2];
    let message: [u8; MAX_TIP_BYTES] = rng.random();
    let builder =
        SphinxPacketBuilder::new().with_payload_size(MAX_TIP_BYTES + PAYLOAD_OVERHEAD_SIZE);
    let packets = (0..packet_count)
        .map(|_| builder.build_packet(message, &route, &destination, &delays))
        .collect::<Result<Vec<SphinxPacket>, _>>()?;

    let (outputs, microseconds) = time_per_item(packet_count, || {
        packets.into_iter().map(|packet| packet.process(&secrets[0])).collect::<Vec<_>>()
    });

    for output in outputs {
        let ProcessedPacketData::ForwardHop { next_hop_packet, .. } = output?.data else {
            bail!("sphinx-packet treated hop 1 of 2 as the final hop");
        };
        let ProcessedPacketData::FinalHop { payload, .. } =
            next_hop_packet.process(&secrets[1])?.data
        else {
            bail!("sphinx-packet did not treat hop 2 of 2 as the final hop");
        };
        ensure!(payload.recover_plaintext()? == message, "sphinx-packet changed the message");
    }
    Ok(microseconds)
}
