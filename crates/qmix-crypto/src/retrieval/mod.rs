//! Private information retrieval with Shamir shares over GF(16). See `docs/replies.md`.
//!
//! The field is GF(2)\[x\] / (x^4 + x + 1), and each byte holds two elements, the first in its low
//! half. Member `i` has the evaluation point `i + 1`.

#[cfg(target_arch = "x86_64")]
mod gfni;
mod portable;

use rand::CryptoRng;
use zeroize::Zeroizing;

pub const BLOCK_BYTES: usize = 1024;
/// The unit of a table's rows.
pub type Block = [u8; BLOCK_BYTES];

const FIELD_SIZE: usize = 16;

#[derive(Clone, Copy)]
#[repr(align(64))]
struct AlignedBlock(Block);

/// Returns the element of `query` for the row with `row_index`.
#[inline(always)]
fn get_factor(query: &[u8], row_index: u32) -> usize {
    usize::from(query[row_index as usize / 2] >> (row_index % 2 * 4) & 15)
}

/// Multiplies both elements of `byte` by `factor`, without branches.
#[inline(always)]
fn multiply_elements(mut byte: u8, factor: u8) -> u8 {
    let mut product = 0;
    for bit in 0..4 {
        product ^= byte & (factor >> bit & 1).wrapping_neg();
        byte = (byte & 0x77) << 1 ^ ((byte >> 3 & 0x11) * 3);
    }
    product
}

/// Adds the product of `source` and `factor` to `target`.
fn add_product(target: &mut [u8], source: &[u8], factor: u8) {
    target.iter_mut().zip(source).for_each(|(sum, &byte)| *sum ^= multiply_elements(byte, factor));
}

/// Returns the length of a query for `row_count` rows.
pub fn compute_query_bytes(row_count: usize) -> usize {
    row_count.div_ceil(2)
}

/// Returns each member's share of the unit vector of `row_index`, which must be below `row_count`. Any
/// `degree` shares are uniformly random. `member_count` must be below 16.
pub fn share_query(
    rng: &mut impl CryptoRng,
    row_index: usize,
    row_count: usize,
    member_count: usize,
    degree: usize,
) -> Vec<Vec<u8>> {
    assert!(member_count < FIELD_SIZE, "GF(16) has no point for member_count {member_count}");
    let length = compute_query_bytes(row_count);
    let mut coefficients = Zeroizing::new(vec![0; degree * length]);
    rng.fill_bytes(&mut coefficients);
    let evaluate = |point| {
        let (mut share, mut power) = (vec![0; length], 1);
        share[row_index / 2] = 1 << (row_index % 2 * 4);
        for coefficient in coefficients.chunks(length) {
            power = multiply_elements(power, point);
            add_product(&mut share, coefficient, power);
        }
        share
    };
    (1..=member_count as u8).map(evaluate).collect()
}

/// Returns the row that `answers` encode, given `degree + 1` correct ones. Each has the index of a
/// different member, and all have the same length.
pub fn combine_answers(answers: &[(usize, &[u8])]) -> Vec<u8> {
    let mut row = vec![0; answers.first().map_or(0, |answer| answer.1.len())];
    let points = answers.iter().map(|&(member, _)| member as u8 + 1);
    for (point, (_, answer)) in points.clone().zip(answers) {
        let weight = points.clone().filter(|&other| other != point).fold(1, |weight, other| {
            let is_quotient = |&value: &u8| multiply_elements(value, point ^ other) == other;
            multiply_elements(weight, (1..16).find(is_quotient).expect("no divisor is zero"))
        });
        add_product(&mut row, answer, weight);
    }
    row
}

/// Returns, for each of `queries`, the sum of each of `blocks` times the query's element for the row
/// index of that block. Every query must cover those indexes.
pub fn scan_column(blocks: &[(u32, &Block)], queries: &[&[u8]]) -> Vec<Block> {
    #[cfg(target_arch = "x86_64")]
    if let Some(sums) = gfni::scan_column(blocks, queries) {
        return sums;
    }
    portable::scan_column(blocks, queries)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::{RngCore, SeedableRng};
    use rand_chacha::ChaCha20Rng;

    use super::*;

    #[test]
    fn products_equal_those_of_polynomials_modulo_x4_x_1() {
        for (left, right) in (0..16).flat_map(|left| (0..16).map(move |right| (left, right))) {
            let terms = (0..4).filter(|bit| right >> bit & 1 == 1);
            let product = terms.fold(0_u8, |sum, bit| sum ^ left << bit);
            let reduce = |sum: u8, bit: u8| sum ^ ((sum >> bit & 1) * (0b10011 << (bit - 4)));
            let expected = [6, 5, 4].into_iter().fold(product, reduce);
            assert_eq!(multiply_elements(left * 0x11, right), expected * 0x11);
        }
    }

    #[test]
    fn any_three_answers_decode_every_row() {
        let (rng, row_count) = (&mut ChaCha20Rng::seed_from_u64(1), 771);
        let mut rows = vec![[0; BLOCK_BYTES]; row_count];
        rng.fill_bytes(rows.as_flattened_mut());
        let blocks = Vec::from_iter((0..).zip(&rows));
        for row_index in [0, 1, 384, row_count - 1] {
            let shares = share_query(rng, row_index, row_count, 7, 2);
            let answers = scan_column(&blocks, &Vec::from_iter(shares.iter().map(Vec::as_slice)));
            for members in (0_u8..128).filter(|set| matches!(set.count_ones(), 2 | 3)) {
                let indexes = (0..7).filter(|member| members >> member & 1 == 1);
                let selected = Vec::from_iter(indexes.map(|index| (index, &answers[index][..])));
                assert_eq!(combine_answers(&selected) == rows[row_index], selected.len() == 3);
            }
        }
    }

    /// The lengths are around the sizes of the kernels' groups and chunks.
    #[test]
    fn both_kernels_compute_the_sum_of_products() {
        let rng = &mut ChaCha20Rng::seed_from_u64(2);
        let (mut rows, mut queries) = (vec![[0; BLOCK_BYTES]; 771], [[0; 500]; 3]);
        rng.fill_bytes(rows.as_flattened_mut());
        rng.fill_bytes(queries.as_flattened_mut());
        let queries = queries.each_ref().map(|query| &query[..]);
        for block_count in [0, 1, 15, 16, 17, 33, 384, 385, 771] {
            let row_indexes = std::iter::repeat_with(|| rng.next_u32() % 1000);
            let blocks = Vec::from_iter(row_indexes.zip(&rows[..block_count]));
            let expected_sums = queries.map(|query| {
                let mut sum = [0; BLOCK_BYTES];
                for &(row_index, block) in &blocks {
                    add_product(&mut sum, block, get_factor(query, row_index) as u8);
                }
                sum
            });
            assert!(scan_column(&blocks, &queries) == expected_sums, "{block_count} blocks");
            assert!(
                portable::scan_column(&blocks, &queries) == expected_sums,
                "{block_count} blocks"
            );
        }
    }

    /// Returns the two bytes of a counter, as the coefficients of one polynomial.
    struct CoefficientRng([u8; 2]);

    impl RngCore for CoefficientRng {
        fn next_u32(&mut self) -> u32 {
            unreachable!()
        }
        fn next_u64(&mut self) -> u64 {
            unreachable!()
        }
        fn fill_bytes(&mut self, bytes: &mut [u8]) {
            bytes.copy_from_slice(&self.0);
        }
    }

    impl CryptoRng for CoefficientRng {}

    /// Enumerates all randomness of a query for two rows.
    #[test]
    fn two_shares_are_uniform_for_every_row_and_three_are_disjoint() {
        let [first, second] = [0, 1].map(|row_index| {
            let rngs = (0..=u16::MAX).map(|value| CoefficientRng(value.to_le_bytes()));
            Vec::from_iter(rngs.map(|mut rng| share_query(&mut rng, row_index, 2, 7, 2).concat()))
        });
        let list_views = |queries: &[Vec<u8>], members: &[usize]| {
            let pack_view = |shares: &Vec<u8>| {
                members.iter().fold(0, |view, &member| view << 8 | u32::from(shares[member]))
            };
            BTreeSet::from_iter(queries.iter().map(pack_view))
        };
        for pair in (0..7).flat_map(|left| (0..left).map(move |right| [left, right])) {
            for queries in [&first, &second] {
                assert_eq!(list_views(queries, &pair).len(), 1 << 16, "members {pair:?}");
            }
        }
        assert!(list_views(&first, &[0, 3, 6]).is_disjoint(&list_views(&second, &[0, 3, 6])));
    }
}
