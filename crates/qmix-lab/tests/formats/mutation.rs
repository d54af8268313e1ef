//! Seeded mutation of valid encodings.

use std::cell::Cell;
use std::panic;
use std::sync::{Once, mpsc};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use qmix_lab::fuzz::{self, BOUNDARY_VALUES};
use qmix_protocol::context::encode;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// The size of the smallest SQLite page in the samples.
const PAGE_BYTES: usize = 4096;
/// Only a decoder that hangs takes this long.
const HANG_TIMEOUT: Duration = Duration::from_secs(60);

fn read_variable(name: &str) -> Option<u64> {
    std::env::var(name).ok().map(|text| text.parse().expect("the variable is an integer"))
}

/// Returns the indexes of `count` rounds, multiplied by `QMIX_FUZZ_SCALE`.
pub fn scale_rounds(count: u64) -> std::ops::Range<u64> {
    0..count * read_variable("QMIX_FUZZ_SCALE").unwrap_or(1)
}

/// Runs `decode` on another thread, and fails if it panics or hangs.
pub fn run_with_timeout<T: Send + 'static>(
    round: u64,
    decode: impl FnOnce() -> T + Send + 'static,
) -> T {
    let (sender, receiver) = mpsc::channel();
    std::thread::spawn(move || sender.send(decode()));
    receiver.recv_timeout(HANG_TIMEOUT).unwrap_or_else(|error| panic!("round {round}: {error}"))
}

/// Returns how often this thread has panicked since the first call. Tokio catches a task's panic.
pub fn count_panics() -> usize {
    thread_local!(static PANIC_COUNT: Cell<usize> = const { Cell::new(0) });
    static INSTALLATION: Once = Once::new();
    INSTALLATION.call_once(|| {
        let previous_hook = panic::take_hook();
        panic::set_hook(Box::new(move |info| {
            PANIC_COUNT.set(PANIC_COUNT.get() + 1);
            previous_hook(info);
        }));
    });
    PANIC_COUNT.get()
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
        let mut bytes = bytes.to_vec();
        fuzz::mutate_bytes(&mut self.rng, &mut bytes);
        bytes
    }

    /// Returns the SQLite file `bytes` with one to three bytes changed at or before used ones.
    /// Any other edit shifts the pages or hits free space.
    pub fn mutate_database(&mut self, bytes: &[u8]) -> Vec<u8> {
        let (rng, mut bytes) = (&mut self.rng, bytes.to_vec());
        let list_used_offsets = |start: usize| {
            let offsets = (start..bytes.len()).take(PAGE_BYTES);
            Vec::from_iter(offsets.filter(|&offset| bytes[offset] != 0))
        };
        let pages = (0..bytes.len()).step_by(PAGE_BYTES).map(list_used_offsets);
        let pages = Vec::from_iter(pages.filter(|offsets| !offsets.is_empty()));
        for _ in 0..rng.random_range(1..=3) {
            let offset = *pages.choose(rng).unwrap().choose(rng).unwrap();
            let byte = &mut bytes[offset.saturating_sub(rng.random_range(0..2))];
            *byte = *[0, 1, 0x7f, 0xff, *byte ^ (1 << rng.random_range(0..8))].choose(rng).unwrap();
        }
        bytes
    }

    /// Like [`Self::mutate_bytes`], but half of the mutants keep the syntax and change a number.
    pub fn mutate_text(&mut self, text: &[u8]) -> Vec<u8> {
        let is_one_token =
            |left: &u8, right: &u8| left.is_ascii_alphanumeric() && right.is_ascii_alphanumeric();
        let mut tokens = Vec::from_iter(text.chunk_by(is_one_token));
        let numbers = tokens.iter_mut().filter(|token| token.iter().all(u8::is_ascii_digit));
        let value = BOUNDARY_VALUES.choose(&mut self.rng).unwrap().to_string();
        match numbers.choose(&mut self.rng).filter(|_| self.rng.random()) {
            Some(number) => *number = value.as_bytes(),
            None => return self.mutate_bytes(text),
        }
        tokens.concat()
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

#[test]
fn mutants_include_the_limits_of_narrow_and_signed_integers() {
    let mut mutator = Mutator::new(0);
    let mutants = Vec::from_iter((0..1000).map(|_| mutator.mutate_text(b"count = 555")));
    for value in [2, 0x7f, 0xffff, 0x7fff_ffff] {
        assert!(mutants.contains(&format!("count = {value}").into_bytes()), "{value} is missing");
    }
}
