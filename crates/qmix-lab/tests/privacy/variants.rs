//! The attacker alters the victim's packet, and looks for the alteration or a repeat at the exit.
//!
//! The forger and the controls use an envelope written from `docs/packet-format.md`, in which each
//! defence can be switched off.

use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use bytes::Bytes;
use qmix_crypto::{Digest, get_entry_bucket, hash_bytes, hash_value, peel_packet};
use qmix_protocol::context::encode;
use qmix_protocol::{Epoch, MemberIndex};
use rand::Rng;
use x25519_dalek::{X25519_BASEPOINT_BYTES, x25519};

use crate::group::{BUCKET_COUNT, Group, find_repeated_entries};

const ELEMENT_BYTES: usize = 32;
const TAG_BYTES: usize = 16;
const GATEWAY: MemberIndex = MemberIndex(0);

type Point = [u8; 32];

#[derive(Clone, Copy, PartialEq)]
enum Scheme {
    Specified,
    /// The derivation omits the element's encoding.
    Unbound,
    /// Holders do not check the tag.
    Unauthenticated,
}

struct Layer {
    scheme: Scheme,
    scalar: [u8; 32],
    binding: Digest,
}

fn build_layers(group: &Group, scheme: Scheme) -> Vec<Layer> {
    let context = group.build_layer_context(Epoch(0));
    let layers = (0_u8..).zip(&group.seeds).map(|(layer, seed)| {
        let scalar = hash_bytes("qmix v1 layer secret", &encode(&(seed, context, layer))).0;
        let public = x25519(scalar, X25519_BASEPOINT_BYTES);
        Layer {
            scheme,
            scalar,
            binding: hash_value("qmix v1 layer binding", &(context, layer, public)),
        }
    });
    layers.collect()
}

impl Layer {
    /// Returns the cipher for `element`, and the blinded element.
    fn derive_cipher(&self, element: Point) -> (LessSafeKey, Nonce, Point) {
        let mut hasher = blake3::Hasher::new_keyed(&self.binding.0);
        if self.scheme != Scheme::Unbound {
            hasher.update(&element);
        }
        let mut keys = [0; 60];
        hasher.update(&x25519(self.scalar, element)).finalize_xof().fill(&mut keys);
        let key = LessSafeKey::new(UnboundKey::new(&AES_128_GCM, &keys[32..48]).unwrap());
        let nonce = Nonce::try_assume_unique_for_key(&keys[48..]).unwrap();
        (key, nonce, x25519(*keys.first_chunk().unwrap(), element))
    }
}

/// Encrypts `body` for `layers`, starting from `element`.
fn wrap_body(layers: &[Layer], element: Point, body: &[u8]) -> Vec<u8> {
    let Some((layer, inner_layers)) = layers.split_first() else {
        return [&element, body].concat();
    };
    let (key, nonce, blinded) = layer.derive_cipher(element);
    let mut body = wrap_body(inner_layers, blinded, body).split_off(ELEMENT_BYTES);
    key.seal_in_place_append_tag(nonce, Aad::empty(), &mut body).unwrap();
    [&element, body.as_slice()].concat()
}

/// Returns the body inside `layers`.
fn peel_body(layers: &[Layer], packet: &[u8]) -> Option<Vec<u8>> {
    let (mut element, mut body) =
        (*packet.first_chunk().unwrap(), packet[ELEMENT_BYTES..].to_vec());
    for layer in layers {
        let (key, nonce, blinded) = layer.derive_cipher(element);
        if layer.scheme == Scheme::Unauthenticated {
            // In counter mode, encryption and decryption are the same operation.
            drop(key.seal_in_place_separate_tag(nonce, Aad::empty(), &mut body).unwrap());
        } else {
            key.open_in_place(nonce, Aad::empty(), &mut body).ok()?;
        }
        body.truncate(body.len() - TAG_BYTES);
        element = blinded;
    }
    Some(body)
}

/// Returns packets with other bytes than `packet` and the same body inside `known_layers`: with
/// another encoding of the element, with a point of low order added, and with a new element.
fn forge_variants(known_layers: &[Layer], packet: &[u8]) -> [Vec<u8>; 3] {
    let element: Point = *packet.first_chunk().unwrap();
    let mut reencoded = element;
    reencoded[31] ^= 0x80;
    let point = curve25519_dalek::MontgomeryPoint(element).to_edwards(0).unwrap();
    let shifted = (point + curve25519_dalek::constants::EIGHT_TORSION[1]).to_montgomery().0;
    let body = peel_body(known_layers, packet).unwrap();
    [reencoded, shifted, x25519([7; 32], element)]
        .map(|element| wrap_body(known_layers, element, &body))
}

#[test]
fn variants_forged_with_20_of_21_keys_are_dropped_at_the_hidden_layer() {
    let mut group = Group::start();
    let victim = group.build_tip();
    let (layers, keys) = (build_layers(&group, Scheme::Specified), group.derive_keys());
    let mut packets = vec![victim.packet.clone()];
    // The keys after the hidden layer are of no use to a forger.
    for hidden_layer in 0..layers.len() {
        for variant in forge_variants(&layers[..hidden_layer], &victim.packet) {
            let mut known_keys = keys[..hidden_layer].iter();
            let input =
                known_keys.try_fold(variant.clone(), |packet, key| peel_packet(key, &packet));
            let input = input.expect("a variant passes every layer whose key the forger has");
            assert_eq!(peel_packet(&keys[hidden_layer], &input), None, "layer {hidden_layer}");
            packets.push(variant.into());
        }
    }
    // The variants come first, in case one could use up the victim's entry in the filter.
    group.save_packets(Epoch(0), packets.into_iter().rev().map(|packet| (GATEWAY, packet)));
    let entries = group.finish_batch();
    assert!(entries.contains(&victim.entry));
    assert!(find_repeated_entries(entries).is_empty());

    let layers = build_layers(&group, Scheme::Unbound);
    let packet =
        wrap_body(&layers, x25519(group.rng.random(), X25519_BASEPOINT_BYTES), &victim.entry);
    for variant in &forge_variants(&layers[..20], &packet)[..2] {
        assert_ne!(*variant, packet, "the replay filter would drop it");
        assert_eq!(peel_body(&layers, variant).as_ref(), Some(&victim.entry));
    }
}

#[test]
fn tagged_packet_is_dropped() {
    let mut group = Group::start();
    let victim = group.build_tip();
    let tag_packet = |offset: usize| {
        let mut packet = victim.packet.to_vec();
        packet[offset] ^= 0x80;
        Bytes::from(packet)
    };
    // The body starts with the bucket number, which the exit group sees.
    let offsets = (0..victim.packet.len()).step_by(ELEMENT_BYTES / 2);
    group.save_packets(Epoch(0), offsets.map(|offset| (GATEWAY, tag_packet(offset))));
    let entries = group.finish_batch();
    let cover_count =
        group.spec.parameters.get_cover_packet_count(2) * group.committee.quorum_size();
    assert_eq!(entries.len(), cover_count);
    assert!(entries.iter().all(|entry| get_entry_bucket(entry) < BUCKET_COUNT));

    let layers = build_layers(&group, Scheme::Unauthenticated);
    let entry = peel_body(&layers, &tag_packet(ELEMENT_BYTES)).unwrap();
    assert_eq!((get_entry_bucket(&entry), &entry[4..]), (1 << 31, &victim.entry[4..]));
}
