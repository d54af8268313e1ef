//! Attacks on the entry group's check of posted packets.

use curve25519_dalek::constants::EIGHT_TORSION;
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::{EdwardsPoint, Scalar};
use ed25519_dalek::{Signature, VerifyingKey, verify_batch};
use qmix_crypto::packet::*;
use qmix_crypto::{LayerSecret, hash_bytes};
use rand::Rng;
use sha2::{Digest, Sha512};

use crate::build_group;
use crate::common::SEAL_CONTEXT;

/// The lowest body, which the filter keeps among packets with one element.
const ZERO_BODY: [u8; BODY_BYTES] = [0; BODY_BYTES];

fn compute_message(body: &[u8]) -> [u8; 32] {
    let context = borsh::to_vec(&SEAL_CONTEXT).unwrap();
    hash_bytes("qmix v2 packet signature", &[&context, body].concat()).0
}

fn generate_scalar(rng: &mut impl Rng) -> Scalar {
    Scalar::from_bytes_mod_order_wide(&rng.random())
}

/// Signs `ZERO_BODY` for `key` as if its scalar were `secret`, with `torsion` added to R.
fn build_packet(
    rng: &mut impl Rng,
    key: [u8; 32],
    secret: Scalar,
    torsion: EdwardsPoint,
) -> Vec<u8> {
    let nonce = generate_scalar(rng);
    let commitment = (EdwardsPoint::mul_base(&nonce) + torsion).compress().0;
    let hash = Sha512::digest([commitment, key, compute_message(&ZERO_BODY)].as_flattened());
    let response = nonce + Scalar::from_bytes_mod_order_wide(&hash.into()) * secret;
    [&key[..], &commitment, response.as_bytes(), &ZERO_BODY].concat()
}

fn parse_packet(packet: &[u8]) -> (VerifyingKey, Signature, [u8; 32]) {
    let signature = Signature::from_slice(&packet[32..96]).unwrap();
    (packet[..32].try_into().unwrap(), signature, compute_message(&packet[96..]))
}

/// Returns the element of `posted` after all of `secrets`.
fn compute_last_element(secrets: &[LayerSecret], posted: &[u8]) -> Vec<u8> {
    let peel_layer = |packet: Vec<u8>, secret| peel_packet(secret, &packet, None);
    secrets.iter().fold(convert_packets(&[posted]), peel_layer)[..32].to_vec()
}

/// The control: dalek's strict check for one packet, and its batch check for a block.
fn verify_with_dalek(packets: &[&[u8]]) -> bool {
    let (keys, signatures, messages): (Vec<_>, Vec<_>, Vec<_>) =
        packets.iter().map(|packet| parse_packet(packet)).collect();
    if packets.len() == 1 {
        return keys[0].verify_strict(&messages[0], &signatures[0]).is_ok();
    }
    verify_batch(&Vec::from_iter(messages.iter().map(|message| &message[..])), &signatures, &keys)
        .is_ok()
}

/// An honest gateway that accepts a packet with which the members reject its block stalls its lane.
#[test]
fn gateway_and_members_agree_on_packets_with_torsion_unless_their_predicates_differ() {
    let rng = &mut build_group().0;
    let honest_packet = &sign_packet(rng, &SEAL_CONTEXT, &ZERO_BODY);
    let mut stall_count = 0;
    for key_torsion in EIGHT_TORSION {
        for torsion in EIGHT_TORSION.repeat(4) {
            let secret = generate_scalar(rng);
            let key = (EdwardsPoint::mul_base(&secret) + key_torsion).compress().0;
            let packet = &build_packet(rng, key, secret, torsion);
            assert!(verify_packets(&SEAL_CONTEXT, &[packet]));
            assert!(verify_packets(&SEAL_CONTEXT, &[honest_packet, packet]));
            stall_count += usize::from(
                verify_with_dalek(&[packet]) && !verify_with_dalek(&[honest_packet, packet]),
            );
        }
    }
    assert!(
        verify_with_dalek(&[honest_packet]) && verify_with_dalek(&[honest_packet, honest_packet])
    );
    assert!(stall_count > 0, "no packet stalled the control");
}

/// Anyone can sign for such a key, and its element is the same after every layer.
#[test]
fn key_of_small_order_is_rejected_although_zip_215_accepts_it() {
    let (mut rng, cascade) = build_group();
    let honest_packet = &sign_packet(&mut rng, &SEAL_CONTEXT, &ZERO_BODY);
    let mut keys = EIGHT_TORSION.map(|point| point.compress().0).to_vec();
    // The non-canonical y = p and y = p + 1.
    keys.extend(
        [0xed, 0xee]
            .map(|low_byte| std::array::from_fn(|index| if index == 0 { low_byte } else { 0xff })),
    );
    for mut key in keys {
        for sign in [0, 0x80] {
            key[31] = key[31] & 0x7f | sign;
            let packet = &build_packet(&mut rng, key, Scalar::ZERO, EIGHT_TORSION[0]);
            assert!(!verify_packets(&SEAL_CONTEXT, &[packet]));
            assert!(!verify_packets(&SEAL_CONTEXT, &[honest_packet, packet]));

            let (_, signature, message) = parse_packet(packet);
            let control = ed25519_zebra::VerificationKey::try_from(key).unwrap();
            assert_eq!(control.verify(&signature, &message), Ok(()));
            assert_eq!(compute_last_element(&cascade.secrets[0], packet), [0; 32]);
        }
    }
}

/// Such a packet would replace the victim's in the filter, or follow it through every layer.
#[test]
fn victims_element_cannot_be_posted_without_its_scalar() {
    let (mut rng, cascade) = build_group();
    let body = build_cover_body(&mut rng, &SEAL_CONTEXT);
    let victim = &wrap_packets(&mut rng, &cascade.envelopes, &[body])[0];
    let get_last_element = |packet: &[u8]| compute_last_element(&cascade.secrets[0], packet);
    let key = CompressedEdwardsY::from_slice(&victim[..32]).unwrap().decompress().unwrap();
    let mut forgeries = Vec::new();
    for key in [key, -key].map(|key| key.compress().0) {
        forgeries.push([&key, &victim[32..96], &ZERO_BODY].concat());
        forgeries.push(build_packet(&mut rng, key, Scalar::ZERO, EIGHT_TORSION[0]));
    }
    // The negation of the key, R and s satisfies the victim's equation, but has another challenge.
    let mut negated = victim.clone();
    let response = Scalar::from_canonical_bytes(victim[64..96].try_into().unwrap()).unwrap();
    (negated[31], negated[63]) = (victim[31] ^ 0x80, victim[63] ^ 0x80);
    negated[64..96].copy_from_slice((-response).as_bytes());
    forgeries.push(negated);
    for forgery in &forgeries {
        assert!(!verify_packets(&SEAL_CONTEXT, &[forgery]));
        // The control converts the packet without verifying it.
        assert_eq!(hash_posted_element(forgery), hash_posted_element(victim));
        assert_eq!(get_last_element(forgery), get_last_element(victim));
    }

    // A key with added torsion has the victim's shared secret, and must still get other keys.
    for torsion in &EIGHT_TORSION[1..] {
        let variant = &[&(key + torsion).compress().0, &victim[32..]].concat();
        assert!(!verify_packets(&SEAL_CONTEXT, &[variant]));
        assert_ne!(get_last_element(variant), get_last_element(victim));
    }
}

/// The owner of a key can also sign for its negation, which has the same element.
#[test]
fn negated_key_is_a_repeat_unless_the_filter_hashes_the_edwards_form() {
    let (mut rng, cascade) = build_group();
    let secret = generate_scalar(&mut rng);
    let [first, second] = &[secret, -secret].map(|secret| {
        build_packet(
            &mut rng,
            EdwardsPoint::mul_base(&secret).compress().0,
            secret,
            EIGHT_TORSION[0],
        )
    });
    assert!(verify_packets(&SEAL_CONTEXT, &[first, second]));
    let secrets = &cascade.secrets[0];
    assert_eq!(compute_last_element(secrets, first), compute_last_element(secrets, second));
    assert_eq!(hash_posted_element(first), hash_posted_element(second));
    // The control hashes the first 32 bytes of the posted packet.
    assert_ne!(hash_element(first), hash_element(second));
}
