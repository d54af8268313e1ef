//! A cheating gateway puts variants of the victim's packet into its lane, ahead of the packet.
//!
//! No layer drops a packet, so a variant that took the victim's entry in the replay filter would
//! make the tip vanish, and a colluding newsroom would see whose tip that was. The attacks on the
//! layers' cipher are in `qmix-crypto/tests`.

use bytes::Bytes;
use curve25519_dalek::constants::EIGHT_TORSION;
use curve25519_dalek::edwards::CompressedEdwardsY;
use qmix_crypto::packet::{MIXED_PACKET_BYTES, POSTED_PACKET_BYTES, hash_element};
use qmix_protocol::api::Request;
use qmix_protocol::filter::ReplayFilter;
use qmix_protocol::{BatchNumber, Epoch, MemberIndex};

use crate::group::{Group, MIN_BATCH_SIZE, convert_posted, find_repeated_entries};

const ATTACKER: MemberIndex = MemberIndex(0);
const VICTIM_GATEWAY: MemberIndex = MemberIndex(2);
const KEY_BYTES: usize = 32;
const BODY_OFFSET: usize = 96;

/// Returns `packet` with a lower body, so that the filter would prefer it.
fn lower_body(packet: &[u8]) -> Vec<u8> {
    let mut variant = packet.to_vec();
    variant[BODY_OFFSET..][..16].fill(0);
    variant
}

/// Returns variants with the same element, and one whose key has a point of low order added.
fn forge_variants(packet: &[u8]) -> [Bytes; 4] {
    let (mut negated, mut tagged) = (lower_body(packet), packet.to_vec());
    negated[KEY_BYTES - 1] ^= 0x80;
    tagged[POSTED_PACKET_BYTES - 1] ^= 1;
    let key = CompressedEdwardsY(*packet.first_chunk().unwrap()).decompress().unwrap();
    let shifted = [&(key + EIGHT_TORSION[1]).compress().0, &packet[KEY_BYTES..]].concat();
    [lower_body(packet), negated, tagged, shifted].map(Bytes::from)
}

#[test]
fn variant_of_a_packet_is_refused_by_gateways_and_by_members() {
    for index in 0..4 {
        let mut group = Group::start();
        let victim = group.build_tip();
        let variant = forge_variants(&victim.packet)[index].clone();
        assert!(
            Request::verify_submission(&group.committee, Epoch(0), variant.clone(), 0).is_err()
        );
        group.inject_packets(ATTACKER, Epoch(0), vec![variant]);
        group.save_packets(Epoch(0), [(VICTIM_GATEWAY, victim.packet)]);
        let entries = group.finish_batch();
        assert!(!group.is_lane_acknowledged(ATTACKER), "variant {index}");
        assert!(entries.contains(&victim.entry) && entries.len() == 1 + MIN_BATCH_SIZE);
        assert!(find_repeated_entries(entries).is_empty());
    }
}

#[test]
fn control_without_signatures_loses_the_victims_tip() {
    let mut group = Group::start();
    let victim = group.build_tip();
    // The same path takes the packet itself, so only the signature stops a variant.
    group.inject_packets(ATTACKER, Epoch(0), vec![victim.packet.clone()]);
    assert!(group.is_lane_acknowledged(ATTACKER));
    for variant in &forge_variants(&victim.packet)[..2] {
        let input = [convert_posted(&[victim.packet.clone(), variant.clone()])];
        let filtered = ReplayFilter::default().filter_batch(
            BatchNumber(1),
            &input,
            MIXED_PACKET_BYTES,
            hash_element,
        );
        let output =
            group.peel_packets(0..group.seeds.len(), &filtered.packets).to_slices().concat();
        assert!(output.len() == victim.entry.len() && output != victim.entry);
    }
}
