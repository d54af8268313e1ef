use qmix_crypto::LayerSeed;
use qmix_protocol::Epoch;
use qmix_protocol::keys::{KeysCertificate, Message};

use crate::harness::Harness;

#[test]
fn wiped_members_recover_in_every_epoch_of_an_idle_cascade() {
    let mut harness = Harness::new(2, 3);
    harness.run_ceremony();
    for round in 0..6 {
        for index in [round, round + 1, round + 7] {
            harness.nodes[index].disk = Default::default();
            harness.restart(index);
        }
        harness.run();
        harness.assert_keys_are_usable();
        harness.finish_epoch();
    }
}

#[test]
fn member_that_missed_two_reseeds_recovers_and_erases_its_old_seeds() {
    let mut harness = Harness::new(1, 3);
    harness.run_ceremony();
    harness.nodes[2].is_running = false;
    (0..7).for_each(|_| harness.finish_epoch());
    harness.restart(2);
    harness.run();
    harness.assert_keys_are_usable();
    assert!(harness.read_secrets(2).iter_seeds().all(|(_, _, seed)| seed.epoch >= Epoch(7)));
}

#[test]
fn wiped_member_rejects_false_seeds() {
    for corrupts_coin in [false, true] {
        let mut harness = Harness::new(1, 144);
        harness.run_ceremony();
        harness.finish_epoch();
        harness.interceptor = Box::new(move |from, _, message| {
            if let (0 | 1, Message::Secrets(shared)) = (from, message) {
                let seeds =
                    if corrupts_coin { &mut shared.coin_seeds } else { &mut shared.seeds[0].1 };
                seeds.values_mut().for_each(|seed| *seed = LayerSeed::from_bytes([3; 32]));
            }
            true
        });
        harness.nodes[6].disk = Default::default();
        harness.restart(6);
        harness.run();
        harness.assert_keys_are_usable();
    }
}

#[test]
fn keys_and_certificates_survive_a_restart_without_peers() {
    let mut harness = Harness::new(3, 2);
    harness.run_ceremony();
    (0..3).for_each(|_| harness.finish_epoch());
    harness.interceptor = Box::new(|_, _, _| false);
    (0..21).for_each(|index| harness.restart(index));
    harness.run();
    harness.assert_keys_are_usable();
}

#[test]
fn forged_downstream_certificate_is_ignored() {
    let mut harness = Harness::new(2, 144);
    harness.interceptor = Box::new(|from, _, message| {
        if let (7 | 8, Message::Certificate(certificate)) = (from, message)
            && let KeysCertificate::Epoch(_, certificate) = &mut **certificate
        {
            certificate.statement.layer_keys.reverse();
        }
        true
    });
    harness.run_ceremony();
    harness.assert_keys_are_usable();
}
