//! A scan that needs only XOR.

use super::{AlignedBlock, BLOCK_BYTES, Block, FIELD_SIZE, add_product, get_factor};

/// The blocks that all queries of a scan read in turn. They fit in a core's second-level cache.
const CHUNK_BLOCK_COUNT: usize = 384;
/// An accumulator is loaded and stored once for this many blocks.
const GROUP_BLOCK_COUNT: usize = 4;

/// Blocks with equal factors are added first, so there are only 15 products for each query.
#[multiversion::multiversion(targets("x86_64+avx512f+avx512bw", "x86_64+avx2"))]
pub(super) fn scan_column(blocks: &[(u32, &Block)], queries: &[&[u8]]) -> Vec<Block> {
    let mut accumulators = vec![[AlignedBlock([0; BLOCK_BYTES]); FIELD_SIZE]; queries.len()];
    let mut copies = vec![AlignedBlock([0; BLOCK_BYTES]); CHUNK_BLOCK_COUNT + 1];
    for chunk in blocks.chunks(CHUNK_BLOCK_COUNT) {
        // Independent copies overlap their cache misses, and no later load crosses a cache line.
        copies.iter_mut().zip(chunk).for_each(|(copy, (_, block))| copy.0 = **block);
        for (query, sums) in queries.iter().zip(&mut accumulators) {
            const ZERO_INDEX: u16 = CHUNK_BLOCK_COUNT as u16;
            let mut indexes = [[0; CHUNK_BLOCK_COUNT + GROUP_BLOCK_COUNT]; FIELD_SIZE];
            let mut counts = [0; FIELD_SIZE];
            for (index, &(row, _)) in (0..).zip(chunk) {
                let factor = get_factor(query, row);
                indexes[factor][counts[factor]] = index;
                counts[factor] += 1;
            }
            for ((sum, indexes), count) in sums.iter_mut().zip(&mut indexes).zip(counts).skip(1) {
                indexes[count..count + GROUP_BLOCK_COUNT].fill(ZERO_INDEX);
                let groups = indexes.as_chunks::<GROUP_BLOCK_COUNT>().0;
                for group in &groups[..count.div_ceil(GROUP_BLOCK_COUNT)] {
                    add_blocks(&mut sum.0, group.map(|index| &copies[usize::from(index)].0));
                }
            }
        }
    }
    let combine_sums = |sums: &[AlignedBlock; FIELD_SIZE]| {
        let mut block = [0; BLOCK_BYTES];
        (0..).zip(sums).for_each(|(factor, sum)| add_product(&mut block, &sum.0, factor));
        block
    };
    accumulators.iter().map(combine_sums).collect()
}

#[inline(always)]
fn add_blocks(sum: &mut Block, [first, second, third, fourth]: [&Block; GROUP_BLOCK_COUNT]) {
    for index in 0..BLOCK_BYTES {
        sum[index] ^= first[index] ^ second[index] ^ third[index] ^ fourth[index];
    }
}
