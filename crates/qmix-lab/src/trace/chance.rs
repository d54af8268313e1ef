//! Scores guesses, and computes what the same guesses achieve by chance.
//!
//! The adversary knows each source's batch. Any one strategy therefore links one tip per batch on
//! average, and the best of several links somewhat more.

use std::collections::BTreeSet;

use rand::SeedableRng;
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;

const SHUFFLE_COUNT: usize = 200;
/// Bound on the probability that one strategy exceeds the limit. A run scores about 500.
const FALSE_ALARM_PROBABILITY: f64 = 1e-9;

/// The guessed and the true tip of each source of one batch or slice.
#[derive(Clone)]
pub struct Guesses {
    pub by_strategy: Vec<Vec<Option<usize>>>,
    pub truth: Vec<usize>,
}

impl Guesses {
    /// Returns the guesses for each set of sources that share a key.
    pub fn split_by<Key: Ord>(&self, get_key: impl Fn(usize) -> Key) -> Vec<Self> {
        let select_sources = |key: Key| {
            let sources = || (0..self.truth.len()).filter(|&source| get_key(source) == key);
            let select = |guesses: &Vec<_>| sources().map(|source| guesses[source]).collect();
            let truth = sources().map(|source| self.truth[source]).collect();
            Self { by_strategy: self.by_strategy.iter().map(select).collect(), truth }
        };
        let keys: BTreeSet<_> = (0..self.truth.len()).map(&get_key).collect();
        keys.into_iter().map(select_sources).collect()
    }
}

/// Returns each strategy's number of correct guesses over all `batches`.
pub fn count_links(batches: &[Guesses]) -> Vec<usize> {
    let mut counts = vec![0; batches.first().map_or(0, |batch| batch.by_strategy.len())];
    for batch in batches {
        for (count, guesses) in counts.iter_mut().zip(&batch.by_strategy) {
            let pairs = guesses.iter().zip(&batch.truth);
            *count += pairs.filter(|&(&guess, &tip)| guess == Some(tip)).count();
        }
    }
    counts
}

/// Returns the mean score of the best strategy when the truth is shuffled within each batch.
pub fn estimate_chance_count(batches: &[Guesses]) -> f64 {
    let (mut batches, mut rng) = (batches.to_vec(), ChaCha8Rng::seed_from_u64(0));
    let score_shuffle = |_| {
        batches.iter_mut().for_each(|batch| batch.truth.shuffle(&mut rng));
        count_links(&batches).into_iter().max().unwrap_or(0)
    };
    (0..SHUFFLE_COUNT).map(score_shuffle).sum::<usize>() as f64 / SHUFFLE_COUNT as f64
}

/// Returns the highest score that chance explains. The probability of at least k correct guesses
/// in `batch_count` random permutations is at most `batch_count`^k / k!.
pub fn compute_chance_limit(batch_count: usize) -> usize {
    let bounds = (1..).scan(1.0, |bound, count: u32| {
        *bound *= batch_count as f64 / f64::from(count);
        Some(*bound)
    });
    bounds.take_while(|&bound| bound > FALSE_ALARM_PROBABILITY).count()
}
