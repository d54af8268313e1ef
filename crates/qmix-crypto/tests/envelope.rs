//! Wrapping and peeling.

mod common;

use bytes::Bytes;
use common::{SEAL_CONTEXT, build_cascade};
use qmix_crypto::*;
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;

fn get_inputs(peeled: &Peeled) -> Vec<Bytes> {
    peeled.chunks.iter().map(|chunk| chunk.bytes().clone()).collect()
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
            assert_eq!(peeled.packet_length, layout.get_packet_length(2 - group));
            assert_eq!(peeled.chunks.len(), tips.len().div_ceil(32));
            inputs = get_inputs(&peeled);
        }
        assert_eq!(open_entries(&mailbox, &SEAL_CONTEXT, &inputs.concat()), tips);
    }
}
