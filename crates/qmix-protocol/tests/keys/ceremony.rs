use std::sync::Arc;

use qmix_crypto::{LayerPublicKey, LayerSeed};
use qmix_protocol::api::MemberStatus;
use qmix_protocol::keys::Message;
use qmix_protocol::packet_format::DirectorySummary;
use qmix_protocol::{Epoch, MemberIndex};

use crate::harness::{Harness, LAYER_COUNT};

#[test]
fn ceremony_gives_the_entry_group_the_keys_of_all_groups() {
    let mut harness = Harness::new(3, 144);
    harness.run_ceremony();
    harness.assert_keys_are_usable();
    let keys = (0..3)
        .flat_map(|group| [0, 1].map(|epoch| harness.get_certified_keys(group, Epoch(epoch))));
    let distinct_keys: std::collections::HashSet<_> = keys.flatten().collect();
    assert_eq!(distinct_keys.len(), 3 * 2 * LAYER_COUNT);
}

#[test]
fn stalled_ceremony_names_missing_dealers_and_finishes_with_f_silent() {
    let mut harness = Harness::new(1, 144);
    for index in [2, 4, 6] {
        harness.nodes[index].is_running = false;
    }
    harness.run();
    assert_eq!(harness.build_report(0), None);
    let mut status = MemberStatus::default();
    harness.nodes[0].keys.update_status(&mut status);
    assert_eq!(status.missing_dealers, [2, 4, 6].map(MemberIndex).into_iter().collect());

    harness.restart(4);
    harness.run_ceremony();
    harness.assert_keys_are_usable();
    harness.nodes[0].keys.update_status(&mut status);
    assert!(status.missing_dealers.is_empty());
}

#[test]
fn ceremony_resumes_after_all_members_restart_and_one_loses_its_disk() {
    let mut harness = Harness::new(1, 144);
    harness.run();
    let report = harness.build_report(0).unwrap();
    harness.nodes[1].disk = Default::default();
    (0..7).for_each(|index| harness.restart(index));
    harness.run();
    let statement = harness.build_report(0).unwrap().keys.dealing.unwrap().statement;
    assert_eq!(statement, report.keys.dealing.unwrap().statement);
    assert!(harness.build_report(1).is_some());
    harness.run_ceremony();
    harness.assert_keys_are_usable();
}

#[test]
fn holders_fetch_contributions_that_two_dealers_corrupt_or_withhold() {
    let mut harness = Harness::new(1, 144);
    harness.interceptor = Box::new(|from, to, message| match message {
        Message::Dealing(dealing) if from < 2 && to == 5 => {
            *dealing.contributions.first_entry().unwrap().get_mut() =
                LayerSeed::from_bytes([1; 32]);
            true
        }
        Message::Dealing(_) => from >= 2 || to != 6,
        Message::Secrets(shared) if from < 2 => {
            let contributions =
                shared.dealings.iter_mut().flat_map(|dealing| dealing.contributions.values_mut());
            contributions.for_each(|contribution| *contribution = LayerSeed::from_bytes([2; 32]));
            true
        }
        _ => true,
    });
    harness.run_ceremony();
    harness.assert_keys_are_usable();
}

#[test]
fn false_public_keys_of_f_holders_are_not_certified() {
    let mut harness = Harness::new(1, 144);
    harness.interceptor = Box::new(|from, _, message| {
        match message {
            Message::EpochVote(_, vote) if from < 2 => {
                vote.keys.fill(Some(LayerPublicKey([9; 32])));
                vote.signature = None;
            }
            Message::CoinVote(vote) if from < 2 => {
                vote.keys.rotate_left(1);
                vote.signature = None;
            }
            _ => {}
        }
        true
    });
    harness.run_ceremony();
    harness.assert_keys_are_usable();
}

#[test]
fn ceremony_report_needs_the_reporters_own_certified_dealing() {
    let mut harness = Harness::new(1, 144);
    harness.run();
    let mut report = harness.build_report(0).unwrap();
    assert!(harness.is_report_valid(0, &report));
    report.keys.dealing.as_mut().unwrap().statement.digest.0[0] ^= 1;
    assert!(!harness.is_report_valid(0, &report));
    report.keys.dealing = harness.build_report(1).unwrap().keys.dealing;
    assert!(!harness.is_report_valid(0, &report));
    report.keys.dealing = None;
    assert!(!harness.is_report_valid(0, &report));
}

#[test]
fn f_members_cannot_move_the_certified_directory_version_bucket_count_or_packet_format() {
    for (version, bucket_count) in [(0, None), (0, Some(0)), (u64::MAX >> 1, Some(u32::MAX))] {
        let mut harness = Harness::new(1, 144);
        for node in &mut harness.nodes {
            let directory = Arc::make_mut(&mut node.context.config.directory);
            (directory.version, directory.bucket_count) = (5, 70);
        }
        harness.run();
        harness.decide_batch(false, |report| {
            if report.member.0 < 2 {
                report.keys.directory = DirectorySummary { version, bucket_count };
            }
        });
        let certificate = &harness.nodes[0].keys.epoch_keys()[&Epoch(1)].certificates[0];
        assert_eq!(
            certificate.statement.directory,
            DirectorySummary { version: 5, bucket_count: Some(70) }
        );
    }
}

#[test]
fn records_and_debug_output_hold_no_secret() {
    let mut harness = Harness::new(1, 144);
    harness.run_ceremony();
    let (file, node) = (harness.read_secrets(0), &harness.nodes[0]);
    let debug_text = format!("{:?} {:?}", node.keys, node.disk);
    let secrets: Vec<_> = (file.iter_seeds().map(|(_, _, seed)| &seed.seed))
        .chain(file.coin_seeds().values())
        .chain(file.iter_dealings().flat_map(|dealing| dealing.contributions.values()))
        .map(LayerSeed::expose_bytes)
        .collect();
    assert!(secrets.len() > 30);
    for secret in secrets {
        assert!(
            !debug_text.contains(&format!("{secret:?}"))
                && !debug_text.contains(&hex::encode(secret))
        );
        assert!(
            node.disk
                .records
                .values()
                .all(|value| value.windows(32).all(|window| window != secret))
        );
    }
}
