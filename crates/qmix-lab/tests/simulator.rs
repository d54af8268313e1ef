//! The fixed set of simulator seeds.

use qmix_lab::simulator::{Summary, run_missed_epochs, run_seed};
use rayon::prelude::*;

#[test]
fn fixed_seeds_pass_and_reach_every_agreement_path() {
    let run = |seed| run_seed(seed, false).unwrap_or_else(|error| panic!("seed {seed}: {error:#}"));
    let summaries: Vec<_> = (0..48).into_par_iter().map(run).collect();
    let is_reached = |predicate: fn(&Summary) -> bool| summaries.iter().any(predicate);
    assert!(is_reached(|summary| summary.view_change_count > summary.coin_decision_count));
    assert!(is_reached(|summary| summary.coin_decision_count > 0));
    assert!(is_reached(|summary| summary.detected_rollback_count > 0));
    assert!(is_reached(|summary| summary.cancelled_shard_count > 0));
}

#[test]
fn seeds_with_large_packets_pass() {
    (0..6).into_par_iter().map(|index| 64 * index + 61).for_each(|seed| {
        run_seed(seed, false).unwrap_or_else(|error| panic!("seed {seed}: {error:#}"));
    });
}

#[test]
fn a_seed_replays_exactly() {
    let summaries = [1, 2, 3].map(|seed| [(); 2].map(|()| run_seed(seed, false).unwrap()));
    for [first, second] in &summaries {
        assert_eq!(first, second);
    }
    assert_ne!(summaries[0][0].digest, summaries[1][0].digest);
}

#[test]
fn members_that_missed_whole_epochs_confirm_their_tips() {
    [(0, 4), (1, 4), (2, 7)].into_par_iter().for_each(|(seed, member_count)| {
        assert_eq!(run_missed_epochs(seed, member_count).unwrap().tip_count, 9);
    });
}
