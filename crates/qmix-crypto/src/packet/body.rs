//! Conversion between bucket entries and bodies.
//!
//! ```text
//! tip or cover = selector || seed || representative || ciphertext
//! reply        = REPLY_PREFIX || entry
//! ```
//!
//! Derived cover leaves the last layer as uniform bytes, so a tip's body must be uniform too.

use rand::{CryptoRng, Rng};
use zeroize::Zeroizing;

use super::{BODY_BYTES, PacketSize, SelectorRanges};
use crate::layout::ELEMENT_BYTES;
use crate::mailbox::{CIPHERTEXT_OFFSET, ENCAPSULATION_OFFSET};
use crate::x25519::{
    UNIFORM_ENCODING_BYTES, UniformEncoding, encode_point, get_backend, read_point,
};
use crate::{BUCKET_ENTRY_BYTES, CryptoError, SealContext, get_entry_bucket, seal_cover};

/// The bucket of replies. No selector range has this index.
pub const REPLY_BUCKET: u32 = u32::MAX;

/// By how much a body is longer than its entry.
pub(super) const EXPANSION_BYTES: usize = UNIFORM_ENCODING_BYTES - ELEMENT_BYTES;
const SELECTOR_BYTES: usize = size_of::<u32>();
const REPLY_PREFIX: &[u8; EXPANSION_BYTES] = b"qmix reply entry";

/// Returns a body that the exit group with `ranges` decodes to `entry`. Every call draws a new one.
pub fn encode_body(
    rng: &mut impl CryptoRng,
    ranges: SelectorRanges,
    entry: &[u8],
) -> Result<Vec<u8>, CryptoError> {
    if entry.len() != BUCKET_ENTRY_BYTES {
        return Err(CryptoError::InvalidEntryLength { length: entry.len() });
    }
    match get_entry_bucket(entry) {
        REPLY_BUCKET => Ok([REPLY_PREFIX, entry].concat()),
        bucket => {
            let selector = rng.random_range(ranges.get_selectors(bucket)?);
            encode_sealed_entry(rng, selector, entry)
        }
    }
}

/// Returns the body of a source's own cover: a tip for a discarded key, with any selector.
pub fn build_cover_body(rng: &mut impl CryptoRng, context: &SealContext) -> Vec<u8> {
    let (selector, entry) = (rng.random(), seal_cover(rng, context, 0));
    encode_sealed_entry(rng, selector, &entry).expect("a new encapsulation is a public key")
}

/// Like [`encode_body`], for the concatenated `entries` of one packet. The exit reads only the first
/// selector. The others are drawn from all values, as those of derived cover are.
pub fn encode_bodies(
    rng: &mut impl CryptoRng,
    ranges: SelectorRanges,
    entries: &[u8],
) -> Result<Vec<u8>, CryptoError> {
    let ([first, others @ ..], []) = entries.as_chunks::<BUCKET_ENTRY_BYTES>() else {
        return Err(CryptoError::InvalidEntryLength { length: entries.len() });
    };
    let mut bodies = encode_body(rng, ranges, first)?;
    for entry in others {
        let selector = rng.random();
        bodies.extend(encode_sealed_entry(rng, selector, entry)?);
    }
    Ok(bodies)
}

/// Appends cover to `bodies` until they fill a packet of `size`.
pub fn pad_bodies(
    rng: &mut impl CryptoRng,
    context: &SealContext,
    size: PacketSize,
    bodies: &mut Vec<u8>,
) {
    while bodies.len() < size.body_length() {
        bodies.extend(build_cover_body(rng, context));
    }
}

fn encode_sealed_entry(
    rng: &mut impl CryptoRng,
    selector: u32,
    entry: &[u8],
) -> Result<Vec<u8>, CryptoError> {
    let encoding = encode_point(rng, &read_point(&entry[ENCAPSULATION_OFFSET..]))
        .ok_or(CryptoError::InvalidEncapsulation)?;
    Ok([&selector.to_be_bytes()[..], &encoding, &entry[CIPHERTEXT_OFFSET..]].concat())
}

/// Returns the bucket entry of any `body`. Its bucket is the index of the selector's range, which
/// may have no mailbox.
///
/// # Panics
/// If `body` does not have [`BODY_BYTES`].
pub fn decode_body(ranges: SelectorRanges, body: &[u8]) -> Vec<u8> {
    assert_eq!(body.len(), BODY_BYTES, "the length of body is wrong");
    let mut buffer = body.to_vec();
    decode_in_place(ranges, &mut [&mut buffer]);
    buffer.split_off(EXPANSION_BYTES)
}

/// Overwrites the end of each of `packets`, which consists of the bodies of one packet, with its bucket
/// entries. All of them get the bucket of the first, so that cover fills a bucket just as a tip does.
pub(super) fn decode_packets(ranges: SelectorRanges, packets: &mut [&mut [u8]]) {
    let bodies = packets.iter_mut().flat_map(|packet| packet.chunks_exact_mut(BODY_BYTES));
    decode_in_place(ranges, &mut Vec::from_iter(bodies));
    for packet in packets.iter_mut().filter(|packet| packet.len() > BODY_BYTES) {
        let bucket = get_entry_bucket(&packet[EXPANSION_BYTES..]).to_be_bytes();
        let mut offset = packet.len();
        for body_end in (1..=packet.len() / BODY_BYTES).rev().map(|count| count * BODY_BYTES) {
            offset -= BUCKET_ENTRY_BYTES;
            packet.copy_within(body_end - BUCKET_ENTRY_BYTES..body_end, offset);
            packet[offset..][..ENCAPSULATION_OFFSET].copy_from_slice(&bucket);
        }
    }
}

/// Overwrites each of `bodies` from `EXPANSION_BYTES` onward with its bucket entry.
fn decode_in_place(ranges: SelectorRanges, bodies: &mut [&mut [u8]]) {
    let read_encoding = |body: &&mut [u8]| -> UniformEncoding {
        *body[SELECTOR_BYTES..].first_chunk().expect("a body has BODY_BYTES")
    };
    // The encodings are in input order, so they record the permutation.
    let encodings = Zeroizing::new(Vec::from_iter(bodies.iter().map(read_encoding)));
    for (body, encapsulation) in bodies.iter_mut().zip(&*get_backend().decode_points(&encodings)) {
        let (prefix, entry) = body.split_at_mut(EXPANSION_BYTES);
        let bucket = if prefix == REPLY_PREFIX {
            REPLY_BUCKET
        } else {
            entry[ENCAPSULATION_OFFSET..CIPHERTEXT_OFFSET].copy_from_slice(encapsulation);
            let selector = prefix.first_chunk().expect("the prefix starts with the selector");
            ranges.find_bucket(u32::from_be_bytes(*selector))
        };
        entry[..ENCAPSULATION_OFFSET].copy_from_slice(&bucket.to_be_bytes());
    }
}
