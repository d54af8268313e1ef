//! Arithmetic modulo p = 2^255 - 19 in five limbs of radix 2^51.
//!
//! IFMA multiplies the low 52 bits of its operands, so only a [`Reduced`] value can be a factor.
//! Products are added and subtracted as [`Unreduced`] values and carried once before their next use.

use std::arch::x86_64::*;

use super::lanes::*;
use crate::x25519::Point;

const LIMB_MASK: __m512i = broadcast((1 << 51) - 1);
const NINETEEN: __m512i = broadcast(19);
/// 2^9 p. Each limb is at least that of a sum of two products.
const SUBTRACTION_BIAS: Limbs = {
    let limb = ((1 << 51) - 1) << 9;
    broadcast_limbs([limb - (18 << 9), limb, limb, limb, limb])
};

/// Eight field elements with limbs below 2^51 + 2^18.
#[derive(Clone, Copy)]
pub(super) struct Reduced(pub(super) Limbs);

/// Eight field elements with 64-bit limbs. A product's limbs are below 125 * 2^52, under 2^59.
#[derive(Clone, Copy)]
pub(super) struct Unreduced(Limbs);

impl Reduced {
    pub(super) const ZERO: Self = Self::from_small(0);
    pub(super) const ONE: Self = Self::from_small(1);

    pub(super) const fn from_small(value: u32) -> Self {
        Self(broadcast_limbs([value as u64, 0, 0, 0, 0]))
    }

    /// Decodes up to eight u-coordinates. As RFC 7748 requires, bit 255 is ignored and values from
    /// p upward are accepted.
    #[inline]
    pub(super) fn decode(points: &[Point]) -> Self {
        Self(split_integers::<51>(points))
    }

    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub(super) fn encode(&self) -> [Point; LANE_COUNT] {
        join_integers(&self.compute_canonical_limbs())
    }

    #[inline]
    pub(super) const fn widen(&self) -> Unreduced {
        Unreduced(self.0)
    }

    /// Takes `if_set` in the lanes of `mask` and `self` in the others.
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub(super) fn select(&self, mask: __mmask8, if_set: &Self) -> Self {
        Self(select_limbs(mask, &self.0, &if_set.0))
    }

    /// Returns the mask of the lanes that are 0 modulo p.
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub(super) fn find_zero_lanes(&self) -> __mmask8 {
        let mut union = ZERO_VECTOR;
        for limb in self.compute_canonical_limbs() {
            union = _mm512_or_si512(union, limb);
        }
        _mm512_testn_epi64_mask(union, union)
    }

    /// Returns the representative below p. The value is below 2p, so at most one p is subtracted.
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn compute_canonical_limbs(&self) -> Limbs {
        let mut quotient = NINETEEN;
        for limb in self.0 {
            quotient = _mm512_srli_epi64::<51>(_mm512_add_epi64(limb, quotient));
        }
        let mut carry = _mm512_madd52lo_epu64(ZERO_VECTOR, quotient, NINETEEN);
        let mut limbs = self.0;
        for limb in &mut limbs {
            let sum = _mm512_add_epi64(*limb, carry);
            carry = _mm512_srli_epi64::<51>(sum);
            *limb = _mm512_and_si512(sum, LIMB_MASK);
        }
        limbs
    }

    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub(super) fn multiply(&self, other: &Self) -> Unreduced {
        let (left, right) = (&self.0, &other.0);
        // The high half of a limb product has weight 2^52, twice that of the next column. So the
        // high halves are accumulated first and doubled, and the low halves are added on top.
        let mut columns = [ZERO_VECTOR; 2 * LIMB_COUNT];
        for i in 0..LIMB_COUNT {
            for j in 0..LIMB_COUNT {
                columns[i + j + 1] = _mm512_madd52hi_epu64(columns[i + j + 1], left[i], right[j]);
            }
        }
        double_columns(&mut columns);
        for i in 0..LIMB_COUNT {
            for j in 0..LIMB_COUNT {
                columns[i + j] = _mm512_madd52lo_epu64(columns[i + j], left[i], right[j]);
            }
        }
        fold_columns(&columns)
    }

    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub(super) fn square(&self) -> Unreduced {
        let limbs = &self.0;
        // The terms have weights 4 (high halves of cross products), 2 and 1, in that order.
        let mut columns = [ZERO_VECTOR; 2 * LIMB_COUNT];
        for i in 0..LIMB_COUNT {
            for j in 0..i {
                columns[i + j + 1] = _mm512_madd52hi_epu64(columns[i + j + 1], limbs[i], limbs[j]);
            }
        }
        double_columns(&mut columns);
        for i in 0..LIMB_COUNT {
            columns[2 * i + 1] = _mm512_madd52hi_epu64(columns[2 * i + 1], limbs[i], limbs[i]);
            for j in 0..i {
                columns[i + j] = _mm512_madd52lo_epu64(columns[i + j], limbs[i], limbs[j]);
            }
        }
        double_columns(&mut columns);
        for i in 0..LIMB_COUNT {
            columns[2 * i] = _mm512_madd52lo_epu64(columns[2 * i], limbs[i], limbs[i]);
        }
        fold_columns(&columns)
    }

    /// Returns `self * factor + addend` for a `factor` below 2^20.
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub(super) fn multiply_add_small(&self, factor: u32, addend: &Unreduced) -> Unreduced {
        let factor = u64::from(factor);
        let mut limbs = addend.0;
        for limb in 0..LIMB_COUNT {
            let high_half = _mm512_madd52hi_epu64(ZERO_VECTOR, self.0[limb], broadcast(factor));
            let (next, weight) = if limb + 1 < LIMB_COUNT { (limb + 1, 2) } else { (0, 2 * 19) };
            limbs[next] = _mm512_madd52lo_epu64(limbs[next], high_half, broadcast(weight));
            limbs[limb] = _mm512_madd52lo_epu64(limbs[limb], self.0[limb], broadcast(factor));
        }
        Unreduced(limbs)
    }
}

impl Unreduced {
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub(super) fn add(&self, other: &Self) -> Self {
        let mut limbs = self.0;
        for limb in 0..LIMB_COUNT {
            limbs[limb] = _mm512_add_epi64(limbs[limb], other.0[limb]);
        }
        Self(limbs)
    }

    /// `other` must be at most a sum of two products, and in particular not a difference.
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub(super) fn subtract(&self, other: &Self) -> Self {
        let mut limbs = self.add(&Self(SUBTRACTION_BIAS)).0;
        for limb in 0..LIMB_COUNT {
            limbs[limb] = _mm512_sub_epi64(limbs[limb], other.0[limb]);
        }
        Self(limbs)
    }

    /// Moves each limb's excess to the next limb, all five in parallel.
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub(super) fn reduce(&self) -> Reduced {
        let mut limbs = self.0;
        for limb in 0..LIMB_COUNT {
            let low_bits = _mm512_and_si512(self.0[limb], LIMB_MASK);
            let carry = _mm512_srli_epi64::<51>(self.0[(limb + LIMB_COUNT - 1) % LIMB_COUNT]);
            limbs[limb] = match limb {
                0 => _mm512_madd52lo_epu64(low_bits, carry, NINETEEN),
                _ => _mm512_add_epi64(low_bits, carry),
            };
        }
        Reduced(limbs)
    }
}

#[inline]
#[target_feature(enable = "avx512ifma,avx512dq")]
fn double_columns(columns: &mut [__m512i; 2 * LIMB_COUNT]) {
    for column in columns {
        *column = _mm512_add_epi64(*column, *column);
    }
}

/// Applies 2^255 = 19 to the upper five columns.
#[inline]
#[target_feature(enable = "avx512ifma,avx512dq")]
fn fold_columns(columns: &[__m512i; 2 * LIMB_COUNT]) -> Unreduced {
    let mut limbs = [ZERO_VECTOR; LIMB_COUNT];
    for limb in 0..LIMB_COUNT {
        let folded = _mm512_mullo_epi64(columns[limb + LIMB_COUNT], NINETEEN);
        limbs[limb] = _mm512_add_epi64(columns[limb], folded);
    }
    Unreduced(limbs)
}
