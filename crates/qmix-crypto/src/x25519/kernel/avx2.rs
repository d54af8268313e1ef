//! Four lanes with AVX2.
//!
//! AVX2 multiplies 32-bit operands, so a field limb is stored as two digits: its low 26 bits in the
//! lower half of the lane and its high 25 bits in the upper half. A value of magnitude m (see
//! `field`) has digits of at most 1.01 m times 2^26 and 2^25. Every product is carried at once, and
//! the spare bits let sums and differences be factors without another carry.

#![allow(unsafe_code)]

use std::arch::asm;
use std::arch::x86_64::*;

use zeroize::Zeroize;

use super::Kernel;
use super::vector::*;
use crate::x25519::Backend;

const DIGIT_COUNT: usize = 2 * LIMB_COUNT;
const LOW_DIGIT_BITS: usize = 26;
const HIGH_DIGIT_BITS: usize = 25;
/// The bits of both digits of a carried limb.
const DIGIT_MASK: u64 = ((1 << HIGH_DIGIT_BITS) - 1) << 32 | ((1 << LOW_DIGIT_BITS) - 1);

pub(super) fn detect_backend() -> Option<&'static dyn Backend> {
    static KERNEL: Kernel<Avx2> = Kernel::new();
    is_x86_feature_detected!("avx2").then_some(&KERNEL)
}

/// Must stay private: the safety of its methods depends on [`detect_backend`] being its only user.
#[derive(Clone, Copy, Zeroize)]
struct Avx2(__m256i);

/// Evaluates an expression whose only safety requirement is AVX2.
macro_rules! with_avx2 {
    ($expression:expr) => {{
        // SAFETY: code for `Avx2` is reachable only through `detect_backend`, which checks for AVX2.
        unsafe { $expression }
    }};
}

/// Repeats `body` for each digit index. This guarantees that the index is a constant.
macro_rules! for_each_digit {
    ($index:ident, $body:block) => {
        for_each_digit!($index, $body, 0 1 2 3 4 5 6 7 8 9)
    };
    ($index:ident, $body:block, $($value:literal)+) => {{
        $({
            let $index: usize = $value;
            $body
        })+
    }};
}

impl Avx2 {
    /// Multiplies the lower halves of the lanes.
    #[inline(always)]
    fn multiply_halves(self, other: Self) -> Self {
        Self(with_avx2!(_mm256_mul_epu32(self.0, other.0)))
    }

    #[inline(always)]
    fn shift_left(self, bit_count: usize) -> Self {
        Self(with_avx2!(_mm256_sllv_epi64(self.0, Self::broadcast(bit_count as u64).0)))
    }

    #[inline(always)]
    fn keep_bits(self, bits: u64) -> Self {
        Self(with_avx2!(_mm256_and_si256(self.0, Self::broadcast(bits).0)))
    }

    /// Replaces the upper half of each lane with the lower half of `upper`.
    #[inline(always)]
    fn join_halves(self, upper: Self) -> Self {
        Self(with_avx2!(_mm256_blend_epi32::<0xaa>(self.0, upper.shift_left(32).0)))
    }

    /// Returns the low and high 52 bits of the product of the operands' low 52 bits.
    #[inline(always)]
    fn multiply_52_bits(self, other: Self) -> (Self, Self) {
        let left = [self.keep_low_bits(26), self.shift_right(26).keep_low_bits(26)];
        let right = [other.keep_low_bits(26), other.shift_right(26).keep_low_bits(26)];
        let middle = left[0].multiply_halves(right[1]).add(left[1].multiply_halves(right[0]));
        let low = left[0].multiply_halves(right[0]).add(middle.keep_low_bits(26).shift_left(26));
        let high = left[1].multiply_halves(right[1]).add(middle.shift_right(26));
        (low.keep_low_bits(52), high.add(low.shift_right(52)))
    }
}

/// Takes `if_set` in the lanes where `mask` is negative. The compiler would merge the equivalent
/// intrinsic with a following store into a masked store.
#[inline]
#[target_feature(enable = "avx2")]
fn blend_lanes(if_clear: __m256i, if_set: __m256i, mask: __m256i) -> __m256i {
    let selected;
    // SAFETY: the target features include the instruction, and it uses only its operand registers.
    unsafe {
        asm!(
            "vblendvpd {}, {}, {}, {}",
            lateout(ymm_reg) selected,
            in(ymm_reg) if_clear,
            in(ymm_reg) if_set,
            in(ymm_reg) mask,
            options(pure, nomem, nostack, preserves_flags),
        );
    }
    selected
}

impl Vector for Avx2 {
    const BACKEND_NAME: &'static str = "avx2";
    const LANE_COUNT: usize = 4;

    #[inline(always)]
    fn run_with_features<Output>(operation: impl FnOnce() -> Output) -> Output {
        #[target_feature(enable = "avx2")]
        fn run_operation<Output>(operation: impl FnOnce() -> Output) -> Output {
            operation()
        }
        with_avx2!(run_operation(operation))
    }

    #[inline(always)]
    fn from_lanes(lanes: &[u64]) -> Self {
        let lanes = *lanes.first_chunk().expect("lanes has at least 4 values");
        // SAFETY: both types have 32 bytes and no invalid bit pattern.
        Self(unsafe { std::mem::transmute::<[u64; 4], __m256i>(lanes) })
    }

    #[inline(always)]
    fn to_lanes(self) -> [u64; MAX_LANE_COUNT] {
        // SAFETY: both types have 64 bytes and no invalid bit pattern.
        unsafe { std::mem::transmute([self.0, Self::broadcast(0).0]) }
    }

    #[inline(always)]
    fn add(self, other: Self) -> Self {
        Self(with_avx2!(_mm256_add_epi64(self.0, other.0)))
    }

    #[inline(always)]
    fn subtract(self, other: Self) -> Self {
        Self(with_avx2!(_mm256_sub_epi64(self.0, other.0)))
    }

    #[inline(always)]
    fn keep_low_bits(self, bit_count: usize) -> Self {
        self.keep_bits((1 << bit_count) - 1)
    }

    #[inline(always)]
    fn shift_right(self, bit_count: usize) -> Self {
        Self(with_avx2!(_mm256_srlv_epi64(self.0, Self::broadcast(bit_count as u64).0)))
    }

    #[inline(always)]
    fn add_low_product(self, left: Self, right: Self) -> Self {
        self.add(left.multiply_52_bits(right).0)
    }

    #[inline(always)]
    fn add_high_product(self, left: Self, right: Self) -> Self {
        self.add(left.multiply_52_bits(right).1)
    }

    #[inline(always)]
    fn test_bits(self, bits: u64) -> LaneMask {
        let is_clear = with_avx2!(_mm256_cmpeq_epi64(self.keep_bits(bits).0, Self::broadcast(0).0));
        !with_avx2!(_mm256_movemask_pd(_mm256_castsi256_pd(is_clear))) as LaneMask
    }

    /// Moves each lane's bit to its sign, the only bit that a blend reads.
    #[inline(always)]
    fn expand_mask(mask: LaneMask) -> Self {
        let shifts = Self::from_lanes(&[63, 62, 61, 60]);
        Self(with_avx2!(_mm256_sllv_epi64(_mm256_set1_epi8(mask as i8), shifts.0)))
    }

    #[inline(always)]
    fn select_expanded(self, mask: Self, if_set: Self) -> Self {
        Self(with_avx2!(blend_lanes(self.0, if_set.0, mask.0)))
    }

    /// Permutes each quarter of `row` by index bits 0 and 1, and selects one by bits 2 and 3.
    #[inline(always)]
    fn look_up(row: &LookupRow, indices: Self) -> Self {
        let doubled = indices.add(indices);
        let half_indices = doubled.join_halves(doubled.add(Self::broadcast(1)));
        let mut candidates = [indices; 4];
        for quarter in 0..4 {
            let values = Self::from_lanes(&row.0[4 * quarter..]);
            candidates[quarter].0 =
                with_avx2!(_mm256_permutevar8x32_epi32(values.0, half_indices.0));
        }
        let lower = candidates[0].select_expanded(indices.shift_left(61), candidates[1]);
        let upper = candidates[2].select_expanded(indices.shift_left(61), candidates[3]);
        lower.select_expanded(indices.shift_left(60), upper)
    }
}

impl FieldVector for Avx2 {
    /// 2p.
    const SUBTRACTION_BIAS: [u64; LIMB_COUNT] = {
        let limb = 2 * DIGIT_MASK;
        [limb - 2 * 18, limb, limb, limb, limb]
    };

    #[inline(always)]
    fn pack_limbs(limbs: &Limbs<Self>) -> Limbs<Self> {
        let mut limbs = *limbs;
        for limb in &mut limbs {
            *limb = limb.join_halves(limb.shift_right(LOW_DIGIT_BITS)).keep_bits(DIGIT_MASK);
        }
        limbs
    }

    #[inline(always)]
    fn unpack_limbs(limbs: &Limbs<Self>) -> Limbs<Self> {
        let mut limbs = Self::narrow_sum(limbs);
        for limb in &mut limbs {
            *limb = limb.keep_low_bits(32).add(limb.shift_right(32).shift_left(LOW_DIGIT_BITS));
        }
        limbs
    }

    // Inlined products make a single layer about 15% slower. The attribute has no effect on a
    // function with target features, so it is on these callers.
    #[inline(never)]
    fn multiply_limbs(left: &Limbs<Self>, right: &Limbs<Self>) -> Limbs<Self> {
        with_avx2!(multiply_digits(left, right))
    }

    #[inline(never)]
    fn square_limbs(limbs: &Limbs<Self>) -> Limbs<Self> {
        with_avx2!(square_digits(limbs))
    }

    #[inline(always)]
    fn multiply_add_small(limbs: &Limbs<Self>, factor: u32, addend: &Limbs<Self>) -> Limbs<Self> {
        let (digits, mut columns) = (split_digits(limbs), split_digits(addend));
        for index in 0..DIGIT_COUNT {
            let product = digits[index].multiply_halves(Self::broadcast(factor.into()));
            columns[index] = columns[index].keep_low_bits(32).add(product);
        }
        carry_columns(columns)
    }

    #[inline(always)]
    fn reduce_limbs(limbs: &Limbs<Self>) -> Limbs<Self> {
        *limbs
    }

    #[inline(always)]
    fn narrow_sum(limbs: &Limbs<Self>) -> Limbs<Self> {
        let mut columns = split_digits(limbs);
        for column in &mut columns {
            *column = column.keep_low_bits(32);
        }
        carry_columns(columns)
    }
}

/// Returns each digit in the lower half of a lane. The upper halves are unspecified.
#[inline(always)]
fn split_digits(limbs: &Limbs<Avx2>) -> [Avx2; DIGIT_COUNT] {
    let mut digits = [limbs[0]; DIGIT_COUNT];
    for limb in 0..LIMB_COUNT {
        (digits[2 * limb], digits[2 * limb + 1]) = (limbs[limb], limbs[limb].shift_right(32));
    }
    digits
}

/// Returns the digits and their products with 19, which fit 32 bits up to magnitude 3. The latter
/// are the factors of the terms from weight 2^255 upward.
#[inline(always)]
fn split_folded_digits(limbs: &Limbs<Avx2>) -> [[Avx2; DIGIT_COUNT]; 2] {
    #[cfg(test)]
    tests::assert_magnitude(limbs, 3);
    let mut factors = [split_digits(limbs); 2];
    for digit in &mut factors[1] {
        *digit = digit.multiply_halves(Avx2::broadcast(19));
    }
    factors
}

/// A column is below 2^59 times the product of the magnitudes, and so below 2^63.
#[target_feature(enable = "avx2")]
fn multiply_digits(left: &Limbs<Avx2>, right: &Limbs<Avx2>) -> Limbs<Avx2> {
    #[cfg(test)]
    tests::assert_magnitude(left, 5);
    let right = split_folded_digits(right);
    let left = split_digits(left);
    let mut columns = [Avx2::broadcast(0); DIGIT_COUNT];
    for_each_digit!(column, {
        let mut sums = [Avx2::broadcast(0); 2];
        for i in 0..DIGIT_COUNT {
            let j = (column + DIGIT_COUNT - i) % DIGIT_COUNT;
            sums[i % 2] =
                sums[i % 2].add(left[i].multiply_halves(right[usize::from(i > column)][j]));
        }
        // A product of two high digits has twice the weight of its column.
        columns[column] = sums[0].add(sums[1].shift_left(1 - column % 2));
    });
    carry_columns(columns)
}

#[target_feature(enable = "avx2")]
fn square_digits(limbs: &Limbs<Avx2>) -> Limbs<Avx2> {
    let factors = split_folded_digits(limbs);
    let mut columns = [Avx2::broadcast(0); DIGIT_COUNT];
    for_each_digit!(column, {
        // The terms with the coefficients 1, 2 and 4. A cross product occurs twice, and a product
        // of two high digits has twice the weight of its column.
        let mut sums = [Avx2::broadcast(0); 3];
        for i in 0..DIGIT_COUNT {
            let j = (column + DIGIT_COUNT - i) % DIGIT_COUNT;
            if i <= j {
                let sum = &mut sums[usize::from(i < j) + i * j % 2];
                *sum = sum.add(factors[0][i].multiply_halves(factors[usize::from(i > column)][j]));
            }
        }
        columns[column] = sums[0].add(sums[1].add(sums[2].shift_left(1)).shift_left(1));
    });
    carry_columns(columns)
}

/// Converts `columns` below 2^63 to limbs of magnitude 1. Only digit 1 can exceed its width, by
/// less than 2^17.
#[inline(always)]
fn carry_columns(mut columns: [Avx2; DIGIT_COUNT]) -> Limbs<Avx2> {
    let (mut limbs, mut carry) = ([columns[0]; LIMB_COUNT], Avx2::broadcast(0));
    for limb in 0..LIMB_COUNT {
        let low = columns[2 * limb].add(carry);
        let high = columns[2 * limb + 1].add(low.shift_right(LOW_DIGIT_BITS));
        carry = high.shift_right(HIGH_DIGIT_BITS);
        limbs[limb] = low.join_halves(high).keep_bits(DIGIT_MASK);
    }
    let folded = carry.add(carry.shift_left(1)).add(carry.shift_left(4));
    columns[0] = limbs[0].keep_low_bits(32).add(folded);
    columns[1] = limbs[0].shift_right(32).add(columns[0].shift_right(LOW_DIGIT_BITS));
    limbs[0] = columns[0].keep_low_bits(LOW_DIGIT_BITS).join_halves(columns[1]);
    limbs
}

#[cfg(test)]
mod tests {
    use super::super::field::Reduced;
    use super::*;

    fn get_digit_limits(magnitude: u64) -> [u64; 2] {
        [LOW_DIGIT_BITS, HIGH_DIGIT_BITS].map(|bit_count| (magnitude << bit_count) * 101 / 100)
    }

    /// Runs on every factor in every unit test, which checks the formulas against the limits.
    pub(super) fn assert_magnitude(limbs: &Limbs<Avx2>, magnitude: u64) {
        let [low_limit, high_limit] = get_digit_limits(magnitude);
        for lane in limbs.iter().flat_map(|limb| limb.to_lanes()) {
            assert!(
                lane & 0xffff_ffff <= low_limit && lane >> 32 <= high_limit,
                "limb {lane:#x} exceeds magnitude {magnitude}"
            );
        }
    }

    #[test]
    fn largest_factors_do_not_overflow() {
        if detect_backend().is_none() {
            return;
        }
        let [left, right] = [5, 3].map(|magnitude| {
            let [low_limit, high_limit] = get_digit_limits(magnitude);
            Reduced([Avx2::broadcast(high_limit << 32 | low_limit); LIMB_COUNT])
        });
        let [carried_left, carried_right] =
            [left, right].map(|factor| factor.widen().narrow().reduce());
        for (product, expected) in [
            (left.multiply(&right), carried_left.multiply(&carried_right)),
            (right.square(), carried_right.multiply(&carried_right)),
        ] {
            assert_magnitude(&product.reduce().0, 1);
            assert_eq!(product.reduce().encode(), expected.reduce().encode());
        }
    }
}
