//! The entry group of a cascade of large packets, with its production parameters.

use qmix_crypto::packet::{BODY_BYTES, sign_packet};
use rand::Rng;

use super::group::Group;
use crate::api::{RefusalReason, Request};
use crate::directory::Parameters;
use crate::ids::Epoch;

fn build_group() -> Group {
    Group::new(1, Parameters::default().with_large_packets(20 << 10))
}

/// Submits one packet per second, and returns how many are saved.
fn count_saved_packets(group: &mut Group, seconds: usize) -> usize {
    let first_index = group.submissions.len();
    for second in 0..seconds {
        group.submit_new_packet(second % 4);
        group.run_for_ms(1000);
    }
    (first_index..group.submissions.len()).filter(|&index| group.is_saved(index)).count()
}

#[test]
fn large_batches_are_25_s_apart_and_at_most_three_are_undelivered() {
    let mut group = build_group();
    group.is_retiring = false;
    for batch_count in 0..3 {
        assert_eq!(count_saved_packets(&mut group, 24), 24);
        assert_eq!(group.decisions.len(), batch_count);
        group.run_for_ms(3000);
        assert_eq!(group.decisions.len(), batch_count + 1);
    }
    assert_eq!((count_saved_packets(&mut group, 30), group.decisions.len()), (0, 3));
    group.is_retiring = true;
    group.run_for_ms(1000);
    assert_eq!(count_saved_packets(&mut group, 3), 3);
}

#[test]
fn gateway_refuses_a_packet_of_another_size() {
    let mut group = build_group();
    let committee = group.committee.clone();
    for body_count in [1, 15] {
        let (context, body) =
            (committee.get_seal_context(Epoch(0)), vec![0; body_count * BODY_BYTES]);
        let packet = sign_packet(&mut group.rng, &context, &body);
        let reason =
            RefusalReason::WrongLength { length: packet.len() as u32, expected_length: 19_302 };
        let refusal =
            Request::verify_submission(&committee, Epoch(0), packet.into(), 0).unwrap_err();
        assert_eq!(refusal.reason, reason);
    }
}

/// One gateway is down, and every third source posts to a second one.
#[test]
fn half_of_the_admission_rate_causes_no_refusal() {
    let mut group = build_group();
    group.crash_member(3);
    for _ in 0..600 {
        for _ in 0..6 {
            if group.rng.random_bool(0.25) {
                let gateway = group.rng.random_range(0..3);
                assert_eq!(group.get_status(gateway).refusal, None);
                let packet = group.generate_packet(Epoch(0));
                if group.rng.random_ratio(1, 3) {
                    group.submit_packet((gateway + 1) % 3, Epoch(0), packet.clone());
                }
                group.submit_packet(gateway, Epoch(0), packet);
            }
        }
        group.run_for_ms(100);
    }
    group.run_for_ms(3000);
    assert!(group.submissions.len() > 1100 && group.decisions.len() == 2);
    assert!((0..group.submissions.len()).all(|index| group.is_saved(index)));
}
