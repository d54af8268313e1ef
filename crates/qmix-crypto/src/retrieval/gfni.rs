//! A scan with AVX-512 and GFNI, whose affine instruction multiplies each of 64 bytes by a bit matrix.
//!
//! An input byte holds one element each of two blocks, and an output byte one sum each for two queries.
//! So the matrix has four factors. Each block is loaded from memory once for all queries.

#![allow(unsafe_code)]

use std::arch::x86_64::*;
use std::array::from_fn;

use super::{AlignedBlock, BLOCK_BYTES, Block, FIELD_SIZE, get_factor, multiply_elements};

const VECTOR_BYTES: usize = 64;
const BLOCK_VECTOR_COUNT: usize = BLOCK_BYTES / VECTOR_BYTES;
/// One vector of each block of a group is in a register.
const GROUP_PAIR_COUNT: usize = 8;

/// Returns `None` if the processor lacks the instructions.
pub(super) fn scan_column(blocks: &[(u32, &Block)], queries: &[&[u8]]) -> Option<Vec<Block>> {
    let is_supported = is_x86_feature_detected!("avx512f") && is_x86_feature_detected!("gfni");
    // SAFETY: the processor has both features.
    is_supported.then(|| unsafe { scan_groups(blocks, queries) })
}

/// Returns the matrix that multiplies a byte's low element by `factor`, and clears the high one. Its
/// byte 7 - i selects the input bits of output bit i.
fn build_matrix(factor: u8) -> u64 {
    let products: [u8; 4] = from_fn(|bit| multiply_elements(1 << bit, factor));
    let build_row = |output_bit: usize| {
        (0..4).fold(0, |row, bit| row | (products[bit] >> output_bit & 1) << bit)
    };
    u64::from_be_bytes(from_fn(build_row))
}

#[target_feature(enable = "avx512f,gfni")]
fn scan_groups(blocks: &[(u32, &Block)], queries: &[&[u8]]) -> Vec<Block> {
    let factor_matrices: [u64; FIELD_SIZE] = from_fn(|factor| build_matrix(factor as u8));
    let query_pairs = Vec::from_iter(queries.chunks(2).map(|pair| [pair[0], pair[pair.len() - 1]]));
    let mut sums = vec![[AlignedBlock([0; BLOCK_BYTES]); 2]; query_pairs.len()];
    let mut matrices = vec![[0; GROUP_PAIR_COUNT]; query_pairs.len()];
    let get_block = |index| blocks.get(index).copied().unwrap_or((0, &[0; BLOCK_BYTES]));
    for first_index in (0..blocks.len()).step_by(2 * GROUP_PAIR_COUNT) {
        let group: [[_; 2]; GROUP_PAIR_COUNT] =
            from_fn(|pair| from_fn(|index| get_block(first_index + 2 * pair + index)));
        for (queries, matrices) in query_pairs.iter().zip(&mut matrices) {
            for (matrix, [(first_row, _), (second_row, _)]) in matrices.iter_mut().zip(group) {
                let get_matrix = |query| {
                    factor_matrices[get_factor(query, first_row)]
                        | factor_matrices[get_factor(query, second_row)] << 4
                };
                *matrix = get_matrix(queries[0]) | get_matrix(queries[1]) >> 32;
            }
        }
        const { assert!(BLOCK_VECTOR_COUNT == 2 * GROUP_PAIR_COUNT) };
        for step in 0..BLOCK_VECTOR_COUNT {
            // Each step prefetches one block of the next group, whose addresses are not predictable.
            let next_block = get_block(first_index + 2 * GROUP_PAIR_COUNT + step).1;
            for byte in next_block.iter().step_by(VECTOR_BYTES).chain(next_block.last()) {
                _mm_prefetch::<_MM_HINT_T1>(std::ptr::from_ref(byte).cast());
            }
            let mut vectors = [[_mm512_setzero_si512(); 2]; GROUP_PAIR_COUNT];
            for (vectors, [(_, first), (_, second)]) in vectors.iter_mut().zip(group) {
                *vectors =
                    transpose_elements([load_vector(first, step), load_vector(second, step)]);
            }
            for (sums, matrices) in sums.iter_mut().zip(&matrices) {
                let mut totals = load_pair(sums, step);
                for (vectors, &matrix) in vectors.iter().zip(matrices) {
                    let matrix = _mm512_set1_epi64(matrix as i64);
                    for (total, &vector) in totals.iter_mut().zip(vectors) {
                        let product = _mm512_gf2p8affine_epi64_epi8::<0>(vector, matrix);
                        *total = _mm512_xor_si512(*total, product);
                    }
                }
                store_pair(sums, step, totals);
            }
        }
    }
    for sums in &mut sums {
        for step in 0..BLOCK_VECTOR_COUNT {
            store_pair(sums, step, transpose_elements(load_pair(sums, step)));
        }
    }
    sums.as_flattened()[..queries.len()].iter().map(|sum| sum.0).collect()
}

/// Swaps the high element of each byte of the first vector with the low element of the second's.
#[inline]
#[target_feature(enable = "avx512f")]
fn transpose_elements([first, second]: [__m512i; 2]) -> [__m512i; 2] {
    const SELECT: i32 = 0xca;
    let low_mask = _mm512_set1_epi8(15);
    [
        _mm512_ternarylogic_epi64::<SELECT>(low_mask, first, _mm512_slli_epi64::<4>(second)),
        _mm512_ternarylogic_epi64::<SELECT>(low_mask, _mm512_srli_epi64::<4>(first), second),
    ]
}

#[inline(always)]
fn load_vector(block: &Block, index: usize) -> __m512i {
    // SAFETY: both types have 64 bytes and no invalid bit pattern.
    unsafe { std::mem::transmute::<[u8; VECTOR_BYTES], __m512i>(block.as_chunks().0[index]) }
}

#[inline(always)]
fn load_pair([first, second]: &[AlignedBlock; 2], index: usize) -> [__m512i; 2] {
    [load_vector(&first.0, index), load_vector(&second.0, index)]
}

#[inline(always)]
fn store_pair(blocks: &mut [AlignedBlock; 2], index: usize, vectors: [__m512i; 2]) {
    for (block, vector) in blocks.iter_mut().zip(vectors) {
        // SAFETY: both types have 64 bytes and no invalid bit pattern.
        let bytes = unsafe { std::mem::transmute::<__m512i, [u8; VECTOR_BYTES]>(vector) };
        block.0.as_chunks_mut().0[index] = bytes;
    }
}
