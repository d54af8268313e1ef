//! Seeded mutation of valid encodings.

use borsh::{BorshDeserialize, BorshSerialize};
use qmix_protocol::context::encode;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

const BOUNDARY_VALUES: [u64; 12] =
    [0, 1, 2, 7, 8, 0x7f, 0xff, 0xffff, 0x7fff_ffff, 0xffff_ffff, u64::MAX - 1, u64::MAX];

fn read_variable(name: &str) -> Option<u64> {
    std::env::var(name).ok().map(|text| text.parse().expect("the variable is an integer"))
}

/// Returns the indexes of `count` rounds, multiplied by `QMIX_FUZZ_SCALE`.
pub fn scale_rounds(count: u64) -> std::ops::Range<u64> {
    0..count * read_variable("QMIX_FUZZ_SCALE").unwrap_or(1)
}

pub struct Mutator {
    pub rng: ChaCha8Rng,
}

impl Mutator {
    pub fn new(stream: u64) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(read_variable("QMIX_FUZZ_SEED").unwrap_or(0));
        rng.set_stream(stream);
        Self { rng }
    }

    /// Returns `bytes` after one to three edits, which favor the headers at the start.
    pub fn mutate_bytes(&mut self, bytes: &[u8]) -> Vec<u8> {
        let (rng, mut bytes) = (&mut self.rng, bytes.to_vec());
        for _ in 0..*[1, 1, 2, 3].choose(rng).unwrap() {
            let span = bytes.len().min(*[24, 128, usize::MAX].choose(rng).unwrap());
            let index = rng.random_range(0..span.max(1));
            let end = bytes.len().min(index + *[1, 4, 8].choose(rng).unwrap());
            match (rng.random_range(0..12), bytes.get_mut(index)) {
                (0..2, Some(byte)) => *byte ^= 1 << rng.random_range(0..8),
                (2..4, Some(byte)) => *byte = byte.wrapping_add_signed(rng.random_range(-2..=2)),
                (4..9, Some(_)) => {
                    let value = BOUNDARY_VALUES.choose(rng).unwrap().to_le_bytes();
                    bytes[index..end].copy_from_slice(&value[..end - index]);
                }
                (9, _) => bytes.truncate(index),
                (10, _) => drop(bytes.drain(index..end)),
                _ => bytes.insert(index, rng.random()),
            }
        }
        bytes
    }

    /// Returns a mutant of `value` if it decodes and differs. Signatures cover encodings, so it
    /// also checks that no second encoding of a value is accepted.
    pub fn mutate_value<T: BorshSerialize + BorshDeserialize>(&mut self, value: &T) -> Option<T> {
        let original = encode(value);
        let bytes = self.mutate_bytes(&original);
        let mutant = borsh::from_slice(&bytes).ok()?;
        assert_eq!(encode(&mutant), bytes, "{} is not canonical", std::any::type_name::<T>());
        (bytes != original).then_some(mutant)
    }
}
