//! Byzantine members compute what cover becomes at the layer whose key they lack, and subtract it.

use curve25519_dalek::MontgomeryPoint;
use qmix_crypto::packet::{MIXED_PACKET_BYTES, PacketSize, derive_cover, peel_packet};
use qmix_crypto::{LayerSecret, hash_value};

use crate::build_group;
use crate::common::SEAL_CONTEXT;

const BATCH: u64 = 3;
const COVER_COUNT: usize = 100;

/// Returns the public hash output from which each cover packet's element is derived.
fn list_public_values() -> Vec<[u8; 32]> {
    let mut hasher = blake3::Hasher::new_derive_key("qmix v2 cover");
    borsh::to_writer(&mut hasher, &(SEAL_CONTEXT, BATCH)).unwrap();
    let mut stream = vec![0; COVER_COUNT * MIXED_PACKET_BYTES];
    hasher.finalize_xof().fill(&mut stream);
    stream.chunks(MIXED_PACKET_BYTES).map(|data| *data.first_chunk().unwrap()).collect()
}

/// Acts as the sender of each packet, with its public value as the scalar and only the public key
/// of `hidden_layer`. Returns how many output elements that predicts.
fn count_predicted_outputs(hidden_layer: &LayerSecret, cover: &[u8]) -> usize {
    let public_key = hidden_layer.get_public();
    let binding = hash_value("qmix v1 layer binding", &(hidden_layer.context(), 0_u8, public_key));
    let is_predicted = |(packet, scalar): &(&[u8], [u8; 32])| {
        let element = MontgomeryPoint(*packet.first_chunk().unwrap());
        let shared_secret = MontgomeryPoint(public_key.0).mul_clamped(*scalar);
        let blinding_scalar =
            blake3::keyed_hash(&binding.0, [element.0, shared_secret.0].as_flattened());
        peel_packet(hidden_layer, packet, None)
            .starts_with(&element.mul_clamped(blinding_scalar.into()).0)
    };
    cover.chunks(MIXED_PACKET_BYTES).zip(list_public_values()).filter(is_predicted).count()
}

#[test]
fn output_of_cover_is_unpredictable_unless_its_scalar_is_derived() {
    let hidden_layer = &build_group().1.secrets[0][0];
    let mut cover = derive_cover(&SEAL_CONTEXT, BATCH, COVER_COUNT, PacketSize::STANDARD);
    assert_eq!(count_predicted_outputs(hidden_layer, &cover), 0);

    for (packet, value) in cover.chunks_mut(MIXED_PACKET_BYTES).zip(list_public_values()) {
        assert_eq!(packet[..32], elligator2::from_representative(&value));
        packet[..32].copy_from_slice(&MontgomeryPoint::mul_base_clamped(value).0);
    }
    assert_eq!(count_predicted_outputs(hidden_layer, &cover), COVER_COUNT);
}
