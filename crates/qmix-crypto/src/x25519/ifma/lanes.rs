//! Conversion between 32-byte integers and vectors that hold one limb of each of eight integers.

use std::arch::x86_64::*;

pub(super) const LANE_COUNT: usize = 8;
pub(super) const LIMB_COUNT: usize = 5;

/// Eight integers, least significant limb first.
pub(super) type Limbs = [__m512i; LIMB_COUNT];

pub(super) const ZERO_VECTOR: __m512i = broadcast(0);

pub(super) const fn pack_lanes(lanes: [u64; LANE_COUNT]) -> __m512i {
    // SAFETY: both types have 64 bytes and no invalid bit pattern.
    unsafe { std::mem::transmute(lanes) }
}

pub(super) const fn unpack_lanes(vector: __m512i) -> [u64; LANE_COUNT] {
    // SAFETY: both types have 64 bytes and no invalid bit pattern.
    unsafe { std::mem::transmute(vector) }
}

pub(super) const fn broadcast(value: u64) -> __m512i {
    pack_lanes([value; LANE_COUNT])
}

pub(super) const fn broadcast_limbs([l0, l1, l2, l3, l4]: [u64; LIMB_COUNT]) -> Limbs {
    [broadcast(l0), broadcast(l1), broadcast(l2), broadcast(l3), broadcast(l4)]
}

/// Splits up to eight little-endian integers into limbs of `LIMB_BITS`, ignoring higher bits.
/// Lanes without an integer are 0.
#[inline]
pub(super) fn split_integers<const LIMB_BITS: usize>(integers: &[[u8; 32]]) -> Limbs {
    let mut limbs = [[0; LANE_COUNT]; LIMB_COUNT];
    for (lane, integer) in integers.iter().enumerate() {
        let mut words = [0; LIMB_COUNT];
        for (word, bytes) in words.iter_mut().zip(integer.as_chunks().0) {
            *word = u64::from_le_bytes(*bytes);
        }
        for limb in 0..LIMB_COUNT {
            let (index, shift) = (limb * LIMB_BITS / 64, limb * LIMB_BITS % 64);
            let window = u128::from(words[index]) | u128::from(words[index + 1]) << 64;
            limbs[limb][lane] = (window >> shift) as u64 & ((1 << LIMB_BITS) - 1);
        }
    }
    limbs.map(pack_lanes)
}

/// The inverse of [`split_integers`] for limbs below 2^51.
#[inline]
pub(super) fn join_integers(limbs: &Limbs) -> [[u8; 32]; LANE_COUNT] {
    let limbs = limbs.map(unpack_lanes);
    let mut integers = [[0; 32]; LANE_COUNT];
    for (lane, integer) in integers.iter_mut().enumerate() {
        for (index, bytes) in integer.as_chunks_mut().0.iter_mut().enumerate() {
            let low_bits = limbs[index][lane] >> (13 * index);
            *bytes = (low_bits | limbs[index + 1][lane] << (51 - 13 * index)).to_le_bytes();
        }
    }
    integers
}

/// Takes `if_set` in the lanes of `mask` and `if_clear` in the others.
#[inline]
#[target_feature(enable = "avx512ifma,avx512dq")]
pub(super) fn select_limbs(mask: __mmask8, if_clear: &Limbs, if_set: &Limbs) -> Limbs {
    let mut limbs = *if_clear;
    for limb in 0..LIMB_COUNT {
        limbs[limb] = _mm512_mask_blend_epi64(mask, if_clear[limb], if_set[limb]);
    }
    limbs
}
