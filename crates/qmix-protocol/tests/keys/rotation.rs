use std::cell::RefCell;
use std::rc::Rc;

use qmix_crypto::{LayerPublicKey, LayerSeed};
use qmix_protocol::Epoch;
use qmix_protocol::keys::{EpochSeed, Message, SecretsFile};

use crate::harness::{Harness, LAYER_COUNT, MEMBER_COUNT};

/// Returns the number of `keys` of `epoch` that derive from the pooled `files`. Each seed and coin
/// seed is tried as the seed of every epoch up to `epoch`.
fn count_opened_layers(
    harness: &Harness,
    files: &[SecretsFile],
    epoch: Epoch,
    keys: &[LayerPublicKey],
) -> usize {
    let committee = harness.committee();
    let opens = |layer: u8, seed: &LayerSeed| {
        (0..=epoch.0).any(|seed_epoch| {
            let seed = EpochSeed { epoch: Epoch(seed_epoch), seed: seed.clone() };
            seed.derive_secret(&committee, layer, epoch).unwrap().get_public()
                == keys[usize::from(layer)]
        })
    };
    let is_opened = |&layer: &u8| {
        files.iter().any(|file| {
            let seeds =
                file.iter_seeds().filter(|entry| entry.1 == layer).map(|entry| &entry.2.seed);
            seeds.chain(file.coin_seeds().get(&layer)).any(|seed| opens(layer, seed))
        })
    };
    (0..LAYER_COUNT as u8).filter(is_opened).count()
}

fn read_all_secrets(harness: &Harness) -> Vec<SecretsFile> {
    (0..MEMBER_COUNT).map(|index| harness.read_secrets(index)).collect()
}

#[test]
fn any_two_members_lack_one_layer() {
    let mut harness = Harness::new(1, 144);
    harness.run_ceremony();
    let keys = harness.get_certified_keys(0, Epoch(0));
    let files = read_all_secrets(&harness);
    for index in 0..MEMBER_COUNT - 2 {
        assert_eq!(
            count_opened_layers(&harness, &files[index..index + 2], Epoch(0), &keys),
            LAYER_COUNT - 1
        );
        assert_eq!(
            count_opened_layers(&harness, &files[index..index + 3], Epoch(0), &keys),
            LAYER_COUNT
        );
    }
}

#[test]
fn no_disk_opens_an_erased_epoch() {
    let mut harness = Harness::new(1, 3);
    harness.run_ceremony();
    for epoch in (0..7).map(Epoch) {
        let keys = harness.get_certified_keys(0, epoch);
        assert_eq!(
            count_opened_layers(&harness, &read_all_secrets(&harness), epoch, &keys),
            LAYER_COUNT
        );
        harness.finish_epoch();
        let files = read_all_secrets(&harness);
        assert_eq!(count_opened_layers(&harness, &files, epoch, &keys), 0, "epoch {epoch}");
        // Generation g starts at epoch 3g, and its contributions give that epoch's seeds.
        assert!(
            files
                .iter()
                .flat_map(SecretsFile::iter_dealings)
                .all(|dealing| 3 * dealing.generation > epoch.0)
        );
        assert!(harness.nodes.iter().all(|node| node.keys.get_layer_secrets(epoch).is_none()));
        assert_eq!(harness.nodes[0].disk.records.len(), 3, "the coin and two epochs");
        harness.assert_keys_are_usable();
    }
}

#[test]
fn seeds_stolen_before_a_reseed_with_f_silent_open_nothing_after_it() {
    let mut harness = Harness::new(1, 4);
    harness.run_ceremony();
    harness.finish_epoch();
    let stolen_files = read_all_secrets(&harness);
    harness.nodes[1].is_running = false;
    harness.nodes[3].is_running = false;
    for (epoch, expected_count) in
        [(1, LAYER_COUNT), (2, LAYER_COUNT), (3, LAYER_COUNT), (4, 0), (5, 0)]
    {
        let keys = harness.get_certified_keys(0, Epoch(epoch));
        assert_eq!(
            count_opened_layers(&harness, &stolen_files, Epoch(epoch), &keys),
            expected_count,
            "epoch {epoch}"
        );
        harness.finish_epoch();
        harness.assert_keys_are_usable();
    }
}

#[test]
fn f_reports_without_dealings_do_not_block_a_reseed() {
    let mut harness = Harness::new(1, 2);
    harness.interceptor =
        Box::new(|from, _, message| from >= 2 || !matches!(message, Message::Confirmation { .. }));
    harness.run_ceremony();
    harness.decide_batch(false, |report| {
        report.keys.dealing.take_if(|_| report.member.0 < 3).map_or((), drop)
    });
    assert_eq!(harness.ledgers[0].get_generation_count(), 1, "two dealers do not hold every layer");
    harness.decide_batch(false, |report| {
        report.keys.dealing.take_if(|_| report.member.0 < 2).map_or((), drop)
    });
    assert_eq!(harness.ledgers[0].get_generation_count(), 2);
    harness.finish_epoch();
    harness.finish_epoch();
    harness.assert_keys_are_usable();
}

#[test]
fn dealing_of_an_earlier_generation_is_invalid() {
    let mut harness = Harness::new(1, 2);
    harness.run();
    let ceremony_report = harness.build_report(0).unwrap();
    harness.run_ceremony();
    assert!(harness.build_report(0).unwrap().keys.dealing.is_some(), "a reseed is due");
    assert!(!harness.is_report_valid(0, &ceremony_report));
}

#[test]
fn dealing_is_not_confirmed_before_its_reseed_is_due() {
    // Both harnesses have the same identities, and the reseed is due at once only in the first.
    let (mut early_harness, mut harness) = (Harness::new(1, 1), Harness::new(1, 144));
    let dealings = Rc::new(RefCell::new(Vec::new()));
    let recorded_dealings = dealings.clone();
    early_harness.interceptor = Box::new(move |from, to, message| {
        if from == 0 && matches!(message, Message::Dealing(dealing) if dealing.generation == 1) {
            recorded_dealings.borrow_mut().push((to, message.clone()));
        }
        true
    });
    early_harness.run_ceremony();
    assert!(!dealings.borrow().is_empty());

    harness.run_ceremony();
    let dealer = harness.nodes[0].context.own_position();
    for (to, message) in dealings.take() {
        let node = &mut harness.nodes[to];
        node.keys.handle_message(&mut node.context, dealer, message);
    }
    harness.interceptor = Box::new(|_, _, message| {
        assert!(!matches!(message, Message::Confirmation { .. }), "{message:?}");
        true
    });
    harness.run();
}

#[test]
fn vote_with_more_keys_than_any_group_has_layers_does_not_decode() {
    let encode_vote = |key_count| {
        let vote = qmix_protocol::keys::KeyVote { keys: vec![None; key_count], signature: None };
        borsh::to_vec(&Message::CoinVote(Box::new(vote))).unwrap()
    };
    assert!(borsh::from_slice::<Message>(&encode_vote(LAYER_COUNT)).is_ok());
    assert!(borsh::from_slice::<Message>(&encode_vote(256)).is_err());
}
