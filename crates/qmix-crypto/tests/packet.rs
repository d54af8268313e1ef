//! Packet format 2, from a sealed tip to a bucket entry.

mod common;

use bytes::Bytes;
use common::{SEAL_CONTEXT, build_cascade};
use qmix_crypto::packet::*;
use qmix_crypto::{
    BUCKET_ENTRY_BYTES, CryptoError, Digest, LayerContext, LayerLayout, LayerSecret, LayerSeed,
    SealContext, get_entry_bucket, seal_cover,
};
use rand::{Rng, RngCore, SeedableRng};
use rand_chacha::ChaCha20Rng;

fn list_slices(packets: &[Vec<u8>]) -> Vec<&[u8]> {
    packets.iter().map(Vec::as_slice).collect()
}

fn peel_batch(secrets: &[LayerSecret], batch: Vec<u8>, ranges: Option<SelectorRanges>) -> Vec<u8> {
    let chunks = peel_layers(secrets, &[Bytes::from(batch)], ranges, 50);
    chunks.iter().flat_map(|chunk| chunk.bytes().to_vec()).collect()
}

#[test]
fn lengths_are_those_of_the_specification() {
    assert_eq!([BODY_BYTES, MIXED_PACKET_BYTES, POSTED_PACKET_BYTES], [2134, 2166, 2230]);
}

#[test]
fn entries_and_cover_leave_a_cascade_sorted() {
    let rng = &mut ChaCha20Rng::seed_from_u64(1);
    let ranges = SelectorRanges::new(70);
    for (fault_count, group_count) in [(1, 1), (2, 3)] {
        let cascade = build_cascade(rng, LayerLayout::new(fault_count).unwrap(), group_count);
        let mut entries =
            Vec::from_iter((0..70).map(|bucket| seal_cover(rng, &SEAL_CONTEXT, bucket)));
        entries.push(vec![0xff; BUCKET_ENTRY_BYTES]);
        let bodies =
            Vec::from_iter(entries.iter().map(|entry| encode_body(rng, ranges, entry).unwrap()));
        let posted = wrap_packets(rng, &cascade.envelopes, &bodies);
        assert!(verify_packets(&SEAL_CONTEXT, &list_slices(&posted)));

        let mut batch = [
            convert_packets(&list_slices(&posted)),
            derive_cover(&SEAL_CONTEXT, 0, 30, PacketSize::STANDARD),
        ]
        .concat();
        for (group, secrets) in cascade.secrets.iter().enumerate() {
            let exit_ranges = (group + 1 == cascade.secrets.len()).then_some(ranges);
            for run in secrets.chunks(3) {
                batch = peel_batch(run, batch, exit_ranges);
            }
        }
        let outputs = Vec::from_iter(batch.chunks(BUCKET_ENTRY_BYTES));
        assert_eq!(outputs.len(), entries.len() + 30);
        assert!(outputs.is_sorted());
        assert!(entries.iter().all(|entry| outputs.contains(&&entry[..])));
    }
}

#[test]
fn any_bytes_peel_alike_alone_and_in_a_run() {
    let rng = &mut ChaCha20Rng::seed_from_u64(2);
    let secrets = &build_cascade(rng, LayerLayout::new(1).unwrap(), 1).secrets[0];
    let mut packets = vec![vec![0; MIXED_PACKET_BYTES]; 70];
    // The first two stay equal, with an element of low order. Half of the others are on the twist.
    packets[2..].iter_mut().for_each(|packet| rng.fill_bytes(packet));
    for ranges in [None, Some(SelectorRanges::new(1))] {
        let mut peeler =
            start_peeler(secrets, &[packets.concat().into()], ranges, PacketSize::STANDARD);
        let mut expected = packets.clone();
        for secret in secrets {
            expected = expected.iter().map(|packet| peel_packet(secret, packet, ranges)).collect();
            expected.sort();
            assert!(peeler.visit_chunks(3, <[u8]>::to_vec).concat() == expected.concat());
            assert_eq!(peeler.peel_layer(), secret.layer() + 1 < secrets.len());
        }
        peeler.finish(|outputs| assert!(outputs == list_slices(&expected)));
    }
}

#[test]
fn packet_is_valid_only_unchanged_and_in_its_context() {
    let rng = &mut ChaCha20Rng::seed_from_u64(3);
    let cascade = build_cascade(rng, LayerLayout::new(1).unwrap(), 1);
    let bodies = [build_cover_body(rng, &SEAL_CONTEXT)];
    let packet = &wrap_packets(rng, &cascade.envelopes, &bodies)[0];
    let other = &sign_packet(rng, &SEAL_CONTEXT, &bodies[0]);
    assert!(verify_packets(&SEAL_CONTEXT, &[packet, other]));
    assert!(verify_packets(&SEAL_CONTEXT, &[packet]) && verify_packets(&SEAL_CONTEXT, &[]));
    for context in [
        SealContext { network: Default::default(), ..SEAL_CONTEXT },
        SealContext { cascade: 2, ..SEAL_CONTEXT },
        SealContext { epoch: 10, ..SEAL_CONTEXT },
    ] {
        assert!(!verify_packets(&context, &[packet]));
    }
    let mut variants = vec![vec![], packet[..40].to_vec(), [&packet[..], &[0]].concat()];
    let body_bits = (96..POSTED_PACKET_BYTES).map(|offset| 8 * offset + offset % 8);
    variants.extend((0..96 * 8).chain(body_bits).map(|bit| {
        let mut variant = packet.clone();
        variant[bit / 8] ^= 1 << (bit % 8);
        variant
    }));
    for variant in &variants {
        assert!(!verify_packets(&SEAL_CONTEXT, &[variant]));
        assert!(!verify_packets(&SEAL_CONTEXT, &[other, variant, packet]));
    }

    variants.push(packet.clone());
    let mixed = convert_packets(&list_slices(&variants));
    assert_eq!(mixed.len(), variants.len() * MIXED_PACKET_BYTES);
    for (variant, mixed) in variants.iter().zip(mixed.chunks(MIXED_PACKET_BYTES)) {
        assert_eq!(hash_posted_element(variant), hash_element(mixed));
    }
    assert_ne!(hash_posted_element(packet), hash_posted_element(other));
}

#[test]
fn encoding_rejects_entries_that_would_not_decode() {
    let rng = &mut ChaCha20Rng::seed_from_u64(4);
    let ranges = SelectorRanges::new(12);
    let entry = seal_cover(rng, &SEAL_CONTEXT, 64);
    assert_eq!(
        encode_body(rng, ranges, &entry),
        Err(CryptoError::BucketOutOfRange { bucket: 64, range_count: 64 })
    );
    assert_eq!(
        encode_body(rng, ranges, &entry[..3]),
        Err(CryptoError::InvalidEntryLength { length: 3 })
    );
    let mut entry = vec![0; BUCKET_ENTRY_BYTES];
    let mut accepted_count = 0;
    for _ in 0..320 {
        match encode_body(rng, ranges, &entry) {
            Ok(body) => {
                assert_eq!(decode_body(ranges, &body), entry);
                accepted_count += 1;
            }
            Err(error) => assert_eq!(error, CryptoError::InvalidEncapsulation),
        }
        rng.fill_bytes(&mut entry[4..36]);
    }
    // One random string in 32 is the canonical encoding of a point of prime order.
    assert!((1..30).contains(&accepted_count), "accepted_count is {accepted_count}");
}

#[test]
fn reply_prefix_reaches_only_the_reply_bucket() {
    let mut body: [u8; BODY_BYTES] = ChaCha20Rng::seed_from_u64(5).random();
    body[..16].copy_from_slice(b"qmix reply entry");
    let entry = decode_body(SelectorRanges::new(1), &body);
    assert_eq!((get_entry_bucket(&entry), &entry[4..]), (REPLY_BUCKET, &body[20..]));
}

#[test]
fn cover_depends_on_context_and_batch_but_not_on_count() {
    let cover = derive_cover(&SEAL_CONTEXT, 5, 70, PacketSize::STANDARD);
    assert_eq!(
        cover[..3 * MIXED_PACKET_BYTES],
        derive_cover(&SEAL_CONTEXT, 5, 3, PacketSize::STANDARD)
    );
    let other_epoch =
        derive_cover(&SealContext { epoch: 10, ..SEAL_CONTEXT }, 5, 70, PacketSize::STANDARD);
    let packets =
        [cover, other_epoch, derive_cover(&SEAL_CONTEXT, 6, 70, PacketSize::STANDARD)].concat();
    let hashes = std::collections::HashSet::<_>::from_iter(
        packets.chunks(MIXED_PACKET_BYTES).map(hash_element),
    );
    assert_eq!(hashes.len(), 210);
}

#[test]
fn layer_keys_depend_on_ratchet_step_and_layer_and_are_redacted() {
    let layout = LayerLayout::new(2).unwrap();
    let context = LayerContext { network: Digest::default(), cascade: 0, group: 0, epoch: 0 };
    let seed = LayerSeed::from_bytes([0xab; 32]);
    let derive_key =
        |seed: &LayerSeed, layer| seed.derive_secret(&context, layout, layer).get_public();
    assert_ne!(derive_key(&seed, 0), derive_key(&seed, 1));
    assert_ne!(derive_key(&seed, 0), derive_key(&seed.ratchet(), 0));
    assert_eq!(format!("{seed:?}"), "LayerSeed(<redacted>)");
    assert!(
        format!("{:?}", seed.derive_secret(&context, layout, 0)).contains("scalar: <redacted>")
    );
}

/// The process caches the tables of fewer than 20 sets of keys.
#[test]
fn packets_peel_with_new_cached_and_evicted_keys_of_unequal_groups() {
    let rng = &mut ChaCha20Rng::seed_from_u64(6);
    let cascades = Vec::from_iter((0..20).map(|_| {
        let mut cascade = build_cascade(rng, LayerLayout::new(1).unwrap(), 2);
        let mut larger = build_cascade(rng, LayerLayout::new(2).unwrap(), 1);
        (cascade.secrets[0], cascade.envelopes[0]) =
            (larger.secrets.remove(0), larger.envelopes.remove(0));
        cascade
    }));
    let bodies = [vec![1; BODY_BYTES]];
    for cascade in cascades.iter().chain(cascades.iter().rev()) {
        let mixed = convert_packets(&[&wrap_packets(rng, &cascade.envelopes, &bodies)[0]]);
        let output =
            cascade.secrets.iter().fold(mixed, |batch, secrets| peel_batch(secrets, batch, None));
        assert_eq!(output[32..], bodies[0]);
    }
}
