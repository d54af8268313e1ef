//! The entry group's check of posted packets, and their conversion to mixed packets.

use std::sync::LazyLock;

use curve25519_dalek::constants::EIGHT_TORSION;
use ed25519_zebra::Signature;

use super::{BODY_BYTES, PacketSize};
use crate::layout::ELEMENT_BYTES;
use crate::x25519::{EdwardsEncoding, Point, SignedDigest, get_backend};
use crate::{Digest, SealContext, hash_bytes};

const PUBLIC_KEY_BYTES: usize = 32;
pub(super) const BODY_OFFSET: usize = PUBLIC_KEY_BYTES + Signature::BYTE_SIZE;

const SIGNATURE_DOMAIN: &str = "qmix v2 packet signature";
const ELEMENT_DOMAIN: &str = "qmix v2 element";

/// Returns the message that a packet's key signs.
pub(super) fn compute_signed_digest(context: &SealContext, body: &[u8]) -> Digest {
    let mut message = Vec::with_capacity(size_of::<SealContext>() + body.len());
    borsh::to_writer(&mut message, context).expect("fixed-size fields encode");
    message.extend_from_slice(body);
    hash_bytes(SIGNATURE_DOMAIN, &message)
}

/// Returns whether each of `packets` has a [`PacketSize`], a key that is not of small order,
/// and a signature for `context` that is valid by the rules of ZIP-215. Runs on the calling thread.
///
/// The result for a batch is the conjunction of the results for its packets, except with
/// probability 2^-128. Other rules for Ed25519 lack that property, so a gateway could accept a
/// packet with which the members reject its block.
pub fn verify_packets(context: &SealContext, packets: &[&[u8]]) -> bool {
    let read_signature = |packet: &&[u8]| {
        PacketSize::from_posted_length(packet.len())?;
        let (&[key, commitment, response], _) = packet.as_chunks().0.split_first_chunk()?;
        let digest = compute_signed_digest(context, &packet[BODY_OFFSET..]);
        (!has_small_order(key)).then_some(SignedDigest { key, commitment, response, digest })
    };
    let items: Option<Vec<_>> = packets.iter().map(read_signature).collect();
    items.is_some_and(|items| get_backend().verify_signatures(&items))
}

/// Compares the y-coordinate with those of the eight such points, which is cheaper than decompressing
/// `key`. The signature check rejects a key that is not on the curve.
fn has_small_order(mut key: EdwardsEncoding) -> bool {
    static ENCODINGS: LazyLock<[EdwardsEncoding; 8]> =
        LazyLock::new(|| EIGHT_TORSION.map(|point| point.compress().0));
    key[31] &= 0x7f;
    // p and p + 1 are the only non-canonical encodings of such a y, namely of 0 and 1.
    let is_non_canonical = matches!(key, [0xed | 0xee, .., 0x7f]) && key[1..31] == [0xff; 30];
    is_non_canonical || ENCODINGS.contains(&key)
}

/// Returns the mixed forms of the verified packets `posted`, concatenated. An input of another
/// length gives a standard packet.
pub fn convert_packets(posted: &[&[u8]]) -> Vec<u8> {
    let mut mixed = Vec::with_capacity(posted.iter().map(|packet| packet.len()).sum());
    for (packet, element) in posted.iter().zip(convert_keys(posted)) {
        mixed.extend_from_slice(&element);
        mixed.extend_from_slice(match PacketSize::from_posted_length(packet.len()) {
            Some(_) => &packet[BODY_OFFSET..],
            None => &[0; BODY_BYTES],
        });
    }
    mixed
}

/// Returns the hash that identifies the packet `mixed` in the replay filter and in inclusion queries.
pub fn hash_element(mixed: &[u8]) -> Digest {
    hash_bytes(ELEMENT_DOMAIN, &mixed[..mixed.len().min(ELEMENT_BYTES)])
}

/// Returns [`hash_element`] of the mixed form of `posted`.
pub fn hash_posted_element(posted: &[u8]) -> Digest {
    hash_element(&convert_keys(&[posted])[0])
}

/// Returns the Montgomery form of each packet's key.
fn convert_keys(posted: &[&[u8]]) -> Vec<Point> {
    let keys = posted.iter().map(|packet| packet.first_chunk().copied().unwrap_or_default());
    get_backend().convert_keys(&Vec::from_iter(keys))
}
