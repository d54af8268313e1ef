//! A flood forces the most slices on a batch whose only unknown packets are one tip and honest cover.

use std::ops::Range;

use qmix_crypto::{LayerLayout, hash_packet};
use qmix_protocol::BatchNumber;
use qmix_protocol::directory::Parameters;
use qmix_protocol::filter::ReplayFilter;
use qmix_protocol::mixing::cut_slices;
use rayon::prelude::*;

const GROUP_COUNT: usize = 3;
const TRIAL_COUNT: u32 = 100;

/// Returns, for 1 to 3 groups with a hidden layer, the odds against the best guess of the tip's output.
/// The adversary sees every packet's slice, and a hidden layer permutes each slice uniformly.
fn compute_odds(layout: LayerLayout, trial: u32) -> [f64; GROUP_COUNT] {
    let parameters = Parameters::default();
    let batch_size = (u32::from(layout.max_slice_count()) + 1) * parameters.min_batch_size;
    let unknown_count = 1 + parameters.min_batch_size as usize;
    let mut probabilities = vec![0.0; unknown_count];
    probabilities[0] = 1.0;
    std::array::from_fn(|group| {
        let words = (0..batch_size).flat_map(|index| [index, trial, group as u32]);
        let input = [words.flat_map(u32::to_le_bytes).collect()];
        let batch = ReplayFilter::default().filter_batch(
            BatchNumber(1),
            &input,
            size_of::<[u32; 3]>(),
            hash_packet,
        );
        // Only the entry knows the cover, so any group may give a slice an unequal share of it.
        for slice in cut_slices(&batch, 0, parameters.min_batch_size, GROUP_COUNT, layout) {
            let indexes = slice
                .iter()
                .map(|packet| u32::from_le_bytes(*packet.first_chunk().unwrap()) as usize);
            let indexes: Vec<_> = indexes.filter(|&index| index < unknown_count).collect();
            let total: f64 = indexes.iter().map(|&index| probabilities[index]).sum();
            indexes.iter().for_each(|&index| probabilities[index] = total / indexes.len() as f64);
        }
        1.0 / probabilities.iter().copied().fold(0.0, f64::max)
    })
}

/// Prints the figures in `docs/threat-model.md`. One group alone is the control: it hides the tip only
/// within a slice.
fn verify_odds(layer_order: u32, expected_odds: [Range<f64>; GROUP_COUNT]) {
    let layout = LayerLayout::with_order(2, layer_order).unwrap();
    let trials: Vec<_> =
        (0..TRIAL_COUNT).into_par_iter().map(|trial| compute_odds(layout, trial)).collect();
    for (group, expected_odds) in expected_odds.into_iter().enumerate() {
        let mut odds: Vec<_> = trials.iter().map(|trial| trial[group]).collect();
        odds.sort_by(f64::total_cmp);
        let (median, worst) = (odds[odds.len() / 2], odds[0]);
        println!(
            "order {layer_order}, {} private groups: median 1 in {median:.0}, worst 1 in {worst:.0}",
            group + 1
        );
        assert!(odds.iter().all(|value| expected_odds.contains(value)), "{odds:?}");
    }
}

#[test]
fn independent_cuts_of_three_groups_hide_a_tip_among_nearly_all_honest_cover() {
    verify_odds(2, [85.0..167.0, 428.0..1001.0, 904.0..1001.0]);
    verify_odds(3, [40.0..100.0, 280.0..1001.0, 780.0..1001.0]);
}
