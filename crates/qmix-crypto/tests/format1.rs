//! Wrapping and peeling of format 1.

mod common;

use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use bytes::Bytes;
use common::{SEAL_CONTEXT, build_cascade};
use curve25519_dalek::MontgomeryPoint;
use curve25519_dalek::constants::EIGHT_TORSION;
use qmix_crypto::format1::*;
use qmix_crypto::*;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha20Rng;

fn peel_layers(
    secrets: &[LayerSecret],
    inputs: &[Bytes],
    packet_length: usize,
    chunk_packet_count: usize,
) -> Vec<Chunk> {
    start_peeler(secrets, inputs, packet_length)
        .finish(|packets| gather_chunks(packets, chunk_packet_count))
}

fn get_inputs(chunks: &[Chunk]) -> Vec<Bytes> {
    chunks.iter().map(|chunk| chunk.bytes().clone()).collect()
}

#[test]
fn tips_pass_three_groups_and_arrive_sorted_by_bucket() {
    for (fault_count, tip_count) in [(1, 1), (1, 131), (2, 70)] {
        let rng = &mut ChaCha20Rng::seed_from_u64(1);
        let layout = LayerLayout::new(fault_count).unwrap();
        let cascade = build_cascade(rng, layout, 3);
        let mailbox = MailboxSecret::generate(rng);
        let tips: Vec<_> = (0..tip_count)
            .map(|index| (TipId([index; 16]), vec![index; 15 * index as usize]))
            .collect();
        let entries: Vec<_> = (tips.iter().rev())
            .map(|(tip_id, tip)| {
                let bucket = 100 * u32::from(tip_id.0[0]);
                seal_tip(rng, &SEAL_CONTEXT, bucket, &mailbox.get_public(), *tip_id, tip).unwrap()
            })
            .collect();
        let mut inputs =
            vec![Bytes::from(wrap_packets(rng, &cascade.envelopes, &entries).concat())];
        for (group, secrets) in cascade.secrets.iter().enumerate() {
            let peeled = peel_layers(secrets, &inputs, layout.get_packet_length(3 - group), 32);
            assert_eq!(peeled.len(), tips.len().div_ceil(32));
            inputs = get_inputs(&peeled);
            assert_eq!(inputs.concat().len(), tips.len() * layout.get_packet_length(2 - group));
        }
        assert_eq!(open_entries(&mailbox, &SEAL_CONTEXT, &inputs.concat()), tips);
    }
}

/// One group of four layers and packets for it.
fn build_batch(entries: &[Vec<u8>]) -> (Vec<LayerSecret>, Vec<Vec<u8>>) {
    let rng = &mut ChaCha20Rng::seed_from_u64(2);
    let mut cascade = build_cascade(rng, LayerLayout::new(1).unwrap(), 1);
    (cascade.secrets.remove(0), wrap_packets(rng, &cascade.envelopes, entries))
}

fn peel_batch(secrets: &[LayerSecret], packets: &[Vec<u8>]) -> Vec<Chunk> {
    peel_layers(secrets, &[packets.concat().into()], packets[0].len(), 64)
}

#[test]
fn any_split_into_runs_equals_peeling_single_packets_and_sorting() {
    let rng = &mut ChaCha20Rng::seed_from_u64(3);
    let entries: Vec<_> = (0..150).map(|index| vec![index; BUCKET_ENTRY_BYTES]).collect();
    let (secrets, mut packets) = build_batch(&entries);
    for packet in packets.iter_mut().step_by(7) {
        rng.fill(&mut packet[..32]);
    }
    let mut expected = vec![packets];
    for secret in &secrets {
        let inputs = expected.last().unwrap();
        let mut outputs: Vec<_> =
            inputs.iter().filter_map(|packet| peel_packet(secret, packet)).collect();
        outputs.sort();
        assert_eq!(outputs.len(), 128);
        expected.push(outputs);
    }
    for start in 0..secrets.len() {
        for end in start + 1..=secrets.len() {
            let expected_chunks: Vec<_> =
                expected[end].chunks(64).map(|chunk| Chunk::new(chunk.concat().into())).collect();
            let peeled = peel_batch(&secrets[start..end], &expected[start]);
            assert_eq!(peeled, expected_chunks, "layers {start}..{end}");
        }
    }
}

#[test]
fn outputs_with_long_equal_prefixes_are_sorted_and_duplicates_are_kept() {
    let mut entries = vec![vec![9; BUCKET_ENTRY_BYTES]; 200];
    for (index, entry) in entries.iter_mut().enumerate() {
        entry[BUCKET_ENTRY_BYTES - 1] = (index * 37 % 100) as u8;
    }
    let (secrets, packets) = build_batch(&entries);
    entries.sort();
    assert_eq!(get_inputs(&peel_batch(&secrets, &packets)).concat(), entries.concat());
}

#[test]
fn every_changed_bit_is_rejected_at_every_layer() {
    let (secrets, mut packets) = build_batch(&[vec![5; 3]]);
    let mut packet = packets.remove(0);
    for layer in 0..secrets.len() {
        // Bit 255 does not change the shared secret, only the element's encoding.
        let variants: Vec<_> = (0..8 * packet.len())
            .map(|bit| {
                let mut variant = packet.clone();
                variant[bit / 8] ^= 1 << (bit % 8);
                variant
            })
            .collect();
        assert_eq!(peel_batch(&secrets[layer..=layer], &variants), []);
        packet = peel_packet(&secrets[layer], &packet).unwrap();
    }
    assert_eq!(packet, [5; 3]);
}

#[test]
fn element_with_an_added_torsion_point_is_rejected() {
    let (secrets, packets) = build_batch(&[vec![5; 3]]);
    let element = MontgomeryPoint(*packets[0].first_chunk().unwrap()).to_edwards(0).unwrap();
    for (index, torsion) in EIGHT_TORSION.iter().enumerate() {
        let variant = [&(element + torsion).to_montgomery().0, &packets[0][32..]].concat();
        assert_eq!(peel_packet(&secrets[0], &variant).is_some(), index == 0);
    }
}

#[test]
fn authentic_body_under_an_all_zero_shared_secret_is_rejected() {
    let (secrets, _) = build_batch(&[]);
    let secret = &secrets[0];
    let binding =
        hash_value("qmix v1 layer binding", &(secret.context(), 0_u8, secret.get_public()));
    let build_packet = |element: [u8; 32], shared_secret: [u8; 32]| {
        let mut keys = [0; 60];
        let mut hasher = blake3::Hasher::new_keyed(&binding.0);
        hasher.update(&element).update(&shared_secret).finalize_xof().fill(&mut keys);
        let key = LessSafeKey::new(UnboundKey::new(&AES_128_GCM, &keys[32..48]).unwrap());
        let nonce = Nonce::try_assume_unique_for_key(&keys[48..]).unwrap();
        let mut body = vec![1; 100];
        key.seal_in_place_append_tag(nonce, Aad::empty(), &mut body).unwrap();
        [&element[..], &body].concat()
    };
    let shared_secret = MontgomeryPoint(secret.get_public().0).mul_clamped([3; 32]);
    let valid_packet = build_packet(MontgomeryPoint::mul_base_clamped([3; 32]).0, shared_secret.0);
    assert!(peel_packet(secret, &valid_packet).is_some());
    for torsion in EIGHT_TORSION {
        assert_eq!(peel_packet(secret, &build_packet(torsion.to_montgomery().0, [0; 32])), None);
    }
}

#[test]
fn packet_built_for_another_context_is_rejected() {
    let rng = &mut ChaCha20Rng::seed_from_u64(4);
    let cascade = build_cascade(rng, LayerLayout::new(1).unwrap(), 1);
    let context = cascade.envelopes[0].context;
    for other_context in [
        LayerContext { network: Digest::default(), ..context },
        LayerContext { cascade: 2, ..context },
        LayerContext { group: 1, ..context },
        LayerContext { epoch: 10, ..context },
    ] {
        let keys = EnvelopeKeys { context: other_context, ..cascade.envelopes[0].clone() };
        let packets = wrap_packets(rng, &[keys], &[vec![0; 10]]);
        assert_eq!(peel_packet(&cascade.secrets[0][0], &packets[0]), None);
    }
}

#[test]
fn empty_and_short_inputs_give_no_output() {
    let (secrets, packets) = build_batch(&[vec![0; 10]]);
    assert_eq!(peel_layers(&secrets, &[], 106, 64), []);
    for length in 1..packets[0].len() {
        assert_eq!(peel_batch(&secrets, &[packets[0][..length].to_vec()]), []);
    }
    assert_eq!(peel_packet(&secrets[0], &[]), None);
}
