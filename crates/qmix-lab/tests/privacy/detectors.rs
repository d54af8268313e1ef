//! The strategies and searches of `qmix-lab trace` find the leaks that they are meant for.

use qmix_lab::trace::adversary::{Sample, Strategy, Track};
use qmix_lab::trace::audit::Patterns;
use qmix_lab::trace::chance::{Guesses, compute_chance_limit, count_links, estimate_chance_count};
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

const TIP_COUNT: usize = 200;

/// Attacks one hidden layer that has only the flaw that `leak` exploits.
fn attack_layer(leak: Option<Strategy>, slice_count: usize) -> Guesses {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let mut draw_packets = || Vec::from_iter((0..TIP_COUNT).map(|_| rng.random::<[u8; 160]>()));
    let (inputs, mut outputs) = (draw_packets(), draw_packets());
    let mut build_tracks = |packets: &[[u8; 160]]| {
        let tracks = packets.iter().enumerate().map(|(position, packet)| {
            let (sample, time, length) = (Sample::new(packet), rng.random(), rng.random::<u32>());
            Track {
                position,
                time,
                length: length as usize,
                first: sample,
                last: sample,
                first_slice: Some(position % slice_count),
                last_slice: Some(position % slice_count),
                tip: Some(position),
            }
        });
        tracks.collect::<Vec<_>>()
    };
    if leak == Some(Strategy::SharedBytes) {
        // The element is not blinded.
        outputs
            .iter_mut()
            .zip(&inputs)
            .for_each(|(output, input)| output[..32].copy_from_slice(&input[..32]));
    }
    let (before, mut after) = (build_tracks(&inputs), build_tracks(&outputs));
    for (input, output) in before.iter().zip(&mut after) {
        match leak {
            Some(Strategy::Size) => output.length = input.length / 2,
            Some(Strategy::Time) => output.time = input.time / 2,
            _ => {}
        }
    }
    match leak {
        Some(Strategy::Position) => {}
        Some(Strategy::ReversePosition) => after.reverse(),
        Some(Strategy::ByteOrder) => after.sort_by_key(|track| inputs[track.position]),
        _ => after.shuffle(&mut rng),
    }
    after.iter_mut().enumerate().for_each(|(position, track)| track.position = position);
    let segments = [before, after];
    let by_strategy = Strategy::ALL.map(|strategy| strategy.guess_links(&segments)).into();
    Guesses { by_strategy, truth: (0..TIP_COUNT).collect() }
}

#[test]
fn each_strategy_links_every_tip_through_its_flaw_and_none_without_a_flaw() {
    for (index, strategy) in Strategy::ALL.into_iter().enumerate() {
        assert_eq!(
            count_links(&[attack_layer(Some(strategy), 8)])[index],
            TIP_COUNT,
            "{strategy:?}"
        );
    }
    assert!(
        count_links(&[attack_layer(None, 1)]).iter().all(|&count| count <= compute_chance_limit(1))
    );
}

#[test]
fn every_strategy_links_a_tip_that_is_alone_in_its_slice() {
    assert_eq!(count_links(&[attack_layer(None, TIP_COUNT)]), [TIP_COUNT; Strategy::ALL.len()]);
}

#[test]
fn chance_is_one_tip_per_batch_for_one_strategy() {
    let mut guesses = attack_layer(Some(Strategy::Position), 1);
    assert!(estimate_chance_count(std::slice::from_ref(&guesses)) > 1.5, "the best of several");
    guesses.by_strategy.truncate(1);
    assert!((estimate_chance_count(&vec![guesses; 4]) - 4.0).abs() < 0.5);
    // 1/12! is above 10^-9, and 1/13! is below.
    assert_eq!(compute_chance_limit(1), 12);
}

#[test]
fn search_finds_planted_secrets_and_times() {
    let (secret, time) = ([0xa7; 32], 1_800_000_000_000_000_u64);
    let mut patterns = Patterns::default();
    patterns.add_pattern("a secret", &secret);
    let root = tempfile::tempdir().unwrap();
    let files = [
        ("binary", secret.to_vec()),
        ("clean", vec![0xa7; 31]),
        ("debug", format!("seed {secret:?}").into()),
        (&hex::encode(secret), vec![]),
        ("times", [(time / 1000).to_le_bytes(), [1; 8], (time / 1_000_000).to_be_bytes()].concat()),
    ];
    files
        .iter()
        .for_each(|(name, content)| std::fs::write(root.path().join(name), content).unwrap());
    let result = patterns.search_files(root.path(), &(time - 1..time + 1)).unwrap();
    assert_eq!(
        result.findings,
        [files[3].0, "binary", "debug"].map(|name| format!("a secret in {name}"))
    );
    assert_eq!((result.file_count, result.time_count), (5, 2));
}
