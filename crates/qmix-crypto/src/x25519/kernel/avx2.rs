//! Four lanes with AVX2 and FMA.
//!
//! A factor's limbs are doubles. Two fused multiply-adds give the high and the low 51 bits of a limb
//! product in the mantissas of their results (Emmart, Zheng and Weems, 2018), and the columns are
//! summed as integers. Every double is an integer, so no operation meets a slow subnormal value.
//! `journal/packet-format-2-cryptography.md` has the alternatives.

#![allow(unsafe_code)]

use std::arch::asm;
use std::arch::x86_64::*;

use zeroize::Zeroize;

use super::Kernel;
use super::edwards::{Addend, EntryGroup};
use super::field::multiply_prime;
use super::vector::*;
use crate::x25519::Backend;

/// Adding an integer below 2^52 to the bits of this double adds it to the value.
const INTEGER_BASE: f64 = (1_u64 << 52) as f64;
/// The last bit of a sum of this and a limb product has the weight 2^51.
const HIGH_BASE: f64 = (1_u128 << 103) as f64;
/// The same for a product of either sign.
const SIGNED_HIGH_BASE: f64 = 1.5 * HIGH_BASE;
/// The last bit of a sum of this and a remainder of either sign has the weight 1.
const LOW_BASE: f64 = 1.5 * INTEGER_BASE;

pub(super) fn detect_backend() -> Option<&'static dyn Backend> {
    static KERNEL: Kernel<Avx2> = Kernel::new();
    (is_x86_feature_detected!("avx2") && is_x86_feature_detected!("fma")).then_some(&KERNEL)
}

/// Must stay private: the safety of its methods depends on [`detect_backend`] being its only user.
#[derive(Clone, Copy, Zeroize)]
struct Avx2(__m256i);

/// Evaluates an expression whose only safety requirement is AVX2 and FMA.
macro_rules! with_avx2 {
    ($expression:expr) => {{
        // SAFETY: code for `Avx2` is reachable only through `detect_backend`, which checks for both.
        unsafe { $expression }
    }};
}

/// Repeats `body` for each limb index. This guarantees that the index is a constant.
macro_rules! for_each_limb {
    ($index:ident, $body:block) => {
        for_each_limb!($index, $body, 0 1 2 3 4)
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

    #[inline(always)]
    fn broadcast_double(value: f64) -> Self {
        Self::broadcast(value.to_bits())
    }

    #[inline(always)]
    fn to_doubles(self) -> __m256d {
        with_avx2!(_mm256_castsi256_pd(self.0))
    }

    #[inline(always)]
    fn add_doubles(self, other: Self) -> Self {
        Self(with_avx2!(_mm256_castpd_si256(_mm256_add_pd(self.to_doubles(), other.to_doubles()))))
    }

    #[inline(always)]
    fn subtract_doubles(self, other: Self) -> Self {
        Self(with_avx2!(_mm256_castpd_si256(_mm256_sub_pd(self.to_doubles(), other.to_doubles()))))
    }

    /// Returns `left * right + self` with one rounding.
    #[inline(always)]
    fn add_double_product(self, left: Self, right: Self) -> Self {
        let sum =
            with_avx2!(_mm256_fmadd_pd(left.to_doubles(), right.to_doubles(), self.to_doubles()));
        Self(with_avx2!(_mm256_castpd_si256(sum)))
    }

    /// Returns `self - left * right` with one rounding.
    #[inline(always)]
    fn subtract_double_product(self, left: Self, right: Self) -> Self {
        let difference =
            with_avx2!(_mm256_fnmadd_pd(left.to_doubles(), right.to_doubles(), self.to_doubles()));
        Self(with_avx2!(_mm256_castpd_si256(difference)))
    }

    /// Returns `self`, with no instruction, as a value unknown to the optimizer. That would turn
    /// shifts and additions into a 64-bit multiplication, which AVX2 has to emulate.
    #[inline(always)]
    fn hide(self) -> Self {
        Self(with_avx2!(hide_value(self.0)))
    }

    /// Reads `self` from memory again, so that it occupies no register between its uses.
    #[inline(always)]
    fn reload(&self) -> Self {
        // SAFETY: a reference is valid and aligned.
        Self(unsafe { std::ptr::read_volatile(&self.0) })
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

#[inline]
#[target_feature(enable = "avx2")]
fn hide_value(mut vector: __m256i) -> __m256i {
    // SAFETY: the template is only a comment.
    unsafe {
        asm!("/* {} */", inout(ymm_reg) vector, options(pure, nomem, nostack, preserves_flags))
    };
    vector
}

/// Like [`hide_value`], and also keeps its position among other such calls and volatile reads.
#[inline]
#[target_feature(enable = "avx2")]
fn pin_value(mut vector: __m256i) -> __m256i {
    // SAFETY: the template is only a comment.
    unsafe { asm!("/* {} */", inout(ymm_reg) vector, options(nostack, preserves_flags)) };
    vector
}

/// Implements [`FieldVector::select_limb`]. Its first level blends from memory, which saves four loads.
#[inline]
#[target_feature(enable = "avx2")]
fn blend_entries(
    entries: &EntryGroup<Avx2>,
    coordinate: usize,
    limb: usize,
    masks: &[Avx2; 3],
) -> __m256i {
    let first = &entries[0].0[coordinate].0[limb];
    let selected;
    // SAFETY: the target features include the instructions, which read one limb of each of `entries`.
    unsafe {
        asm!(
            "vmovdqa {a}, [{limb}]",
            "vmovdqa {b}, [{limb} + 2 * {stride}]",
            "vblendvpd {a}, {a}, [{limb} + {stride}], {mask0}",
            "vblendvpd {b}, {b}, [{limb} + 3 * {stride}], {mask0}",
            "vblendvpd {a}, {a}, {b}, {mask1}",
            "vmovdqa {b}, [{limb} + 4 * {stride}]",
            "vmovdqa {c}, [{limb} + 6 * {stride}]",
            "vblendvpd {b}, {b}, [{limb} + 5 * {stride}], {mask0}",
            "vblendvpd {c}, {c}, [{limb} + 7 * {stride}], {mask0}",
            "vblendvpd {b}, {b}, {c}, {mask1}",
            "vblendvpd {a}, {a}, {b}, {mask2}",
            a = out(ymm_reg) selected,
            b = out(ymm_reg) _,
            c = out(ymm_reg) _,
            limb = in(reg) entries.as_ptr().with_addr(std::ptr::from_ref(first).addr()),
            stride = const size_of::<Addend<Avx2>>(),
            mask0 = in(ymm_reg) masks[0].0,
            mask1 = in(ymm_reg) masks[1].0,
            mask2 = in(ymm_reg) masks[2].0,
            options(pure, readonly, nostack, preserves_flags),
        );
    }
    selected
}

impl Vector for Avx2 {
    const BACKEND_NAME: &'static str = "avx2";
    const LANE_COUNT: usize = 4;

    #[inline(always)]
    fn run_with_features<Output>(operation: impl FnOnce() -> Output) -> Output {
        #[target_feature(enable = "avx2,fma")]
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
    const IS_CARRY_SEQUENTIAL: bool = true;
    const MIN_WIDE_COMB_MULTIPLICATIONS: Option<usize> = Some(8);

    #[inline(always)]
    fn pack_limbs(limbs: &Limbs<Self>) -> Limbs<Self> {
        let (mut limbs, base) = (*limbs, Self::broadcast_double(INTEGER_BASE));
        for limb in &mut limbs {
            *limb = limb.add(base).subtract_doubles(base);
        }
        limbs
    }

    #[inline(always)]
    fn unpack_limbs(limbs: &Limbs<Self>) -> Limbs<Self> {
        let mut limbs = *limbs;
        for limb in &mut limbs {
            *limb = limb.subtract_doubles(Self::broadcast_double(-INTEGER_BASE)).keep_low_bits(52);
        }
        limbs
    }

    #[inline(always)]
    fn add_folded_carry(self, carry: Self) -> Self {
        self.add(carry.multiply_halves(Self::broadcast(19)))
    }

    #[inline(always)]
    fn select_limb(
        entries: &EntryGroup<Self>,
        coordinate: usize,
        limb: usize,
        masks: &[Self; 3],
    ) -> Self {
        Self(with_avx2!(blend_entries(entries, coordinate, limb, masks)))
    }

    // Inlined products make a run of layers 25% slower on Zen 3. The attribute has no effect on a
    // function with target features, so it is on these callers.
    #[inline(never)]
    fn multiply_limbs(left: &Limbs<Self>, right: &Limbs<Self>, product: &mut Limbs<Self>) {
        with_avx2!(multiply_doubles(left, right, product))
    }

    #[inline(never)]
    fn square_limbs(limbs: &Limbs<Self>, square: &mut Limbs<Self>) {
        with_avx2!(square_doubles(limbs, square))
    }

    #[inline(always)]
    fn multiply_small(limbs: &Limbs<Self>, factor: u32) -> Limbs<Self> {
        let mut columns = Columns::new();
        for limb in 0..LIMB_COUNT {
            columns.add_product(
                limb,
                limbs[limb],
                Self::broadcast_double(factor.into()),
                HIGH_BASE,
            );
        }
        columns.fold()
    }
}

/// Takes 15 limb products instead of 25 (Scott, 2015), since
/// a_i b_j + a_j b_i = a_i b_i + a_j b_j - (a_i - a_j) (b_i - b_j).
#[target_feature(enable = "avx2,fma")]
fn multiply_doubles(left: &Limbs<Avx2>, right: &Limbs<Avx2>, product: &mut Limbs<Avx2>) {
    let mut diagonal = Columns::new();
    for_each_limb!(i, { diagonal.add_product(i, left[i].reload(), right[i].reload(), HIGH_BASE) });
    // Each diagonal term belongs to five consecutive columns.
    let (mut columns, mut prefix, mut suffix) = (Columns::new(), Column::new(), Column::new());
    for_each_limb!(i, {
        prefix = prefix.add(diagonal.0[i]);
        suffix = suffix.add(diagonal.0[LIMB_COUNT - i]);
        (columns.0[i], columns.0[2 * LIMB_COUNT - 1 - i]) = (prefix, suffix);
    });
    for_each_limb!(i, {
        if i > 0 {
            let (left_limb, right_limb) = (left[i].reload(), right[i].reload());
            for_each_limb!(j, {
                if j < i {
                    let left_difference = left_limb.subtract_doubles(left[j].reload());
                    let right_difference = right_limb.subtract_doubles(right[j].reload());
                    columns.subtract_product(i + j, left_difference, right_difference);
                }
            });
        }
    });
    *product = columns.fold();
}

#[target_feature(enable = "avx2,fma")]
fn square_doubles(limbs: &Limbs<Avx2>, square: &mut Limbs<Avx2>) {
    let mut columns = Columns::new();
    for_each_limb!(i, {
        let limb = limbs[i].reload();
        let doubled = limb.add_doubles(limb);
        for_each_limb!(j, {
            if j < i {
                columns.add_product(i + j, doubled, limbs[j].reload(), HIGH_BASE);
            }
        });
        columns.add_product(2 * i, limb, limb, HIGH_BASE);
    });
    *square = columns.fold();
}

/// A wrapping sum of halves of limb products.
#[derive(Clone, Copy)]
struct Column {
    sum: Avx2,
    /// By how much the bases in the terms have raised the sum. This is a compile-time constant.
    offset: u64,
}

impl Column {
    #[inline(always)]
    fn new() -> Self {
        Self { sum: Avx2::broadcast(0), offset: 0 }
    }

    #[inline(always)]
    fn add(self, other: Self) -> Self {
        Self { sum: self.sum.add(other.sum), offset: self.offset.wrapping_add(other.offset) }
    }
}

/// Column i has the weight 2^(51 i).
struct Columns([Column; 2 * LIMB_COUNT]);

impl Columns {
    #[inline(always)]
    fn new() -> Self {
        Self([Column::new(); 2 * LIMB_COUNT])
    }

    /// The sum of the product and `high_base` must be from 2^103 to 2^104, both included. The high
    /// half is rounded, so the low half is within ±2^50.
    #[inline(always)]
    fn add_product(&mut self, index: usize, left: Avx2, right: Avx2, high_base: f64) {
        let high = Avx2::broadcast_double(high_base).add_double_product(left, right);
        let correction = Avx2::broadcast_double(high_base + LOW_BASE).subtract_doubles(high);
        let low = correction.add_double_product(left, right);
        self.add_halves(index, low, high, high_base);
    }

    /// The product may have either sign.
    #[inline(always)]
    fn subtract_product(&mut self, index: usize, left: Avx2, right: Avx2) {
        let high = Avx2::broadcast_double(SIGNED_HIGH_BASE).subtract_double_product(left, right);
        let correction = Avx2::broadcast_double(SIGNED_HIGH_BASE + LOW_BASE).subtract_doubles(high);
        let low = correction.subtract_double_product(left, right);
        self.add_halves(index, low, high, SIGNED_HIGH_BASE);
    }

    /// The optimizer would postpone these additions, and spill their terms to the stack.
    #[inline(always)]
    fn add_halves(&mut self, index: usize, low: Avx2, high: Avx2, high_base: f64) {
        for (index, sum, base) in [(index + 1, high, high_base), (index, low, LOW_BASE)] {
            self.0[index] = self.0[index].add(Column { sum, offset: base.to_bits() });
            self.0[index].sum.0 = with_avx2!(pin_value(self.0[index].sum.0));
        }
    }

    /// Applies 2^255 = 19 to the upper five columns. A limb is then between -58 * 2^51 and
    /// 153 * 2^51, so adding 64p makes it positive and leaves it below 2^59.
    #[inline(always)]
    fn fold(&self) -> Limbs<Avx2> {
        let mut limbs = [self.0[0].sum; LIMB_COUNT];
        for_each_limb!(limb, {
            let (lower, Column { sum: upper, offset }) = (self.0[limb], self.0[limb + LIMB_COUNT]);
            let doubled = upper.hide().add(upper);
            let folded = doubled.add(upper.shift_left(4)).hide().add(upper);
            let offset = offset.wrapping_mul(19).wrapping_add(lower.offset);
            let bias = multiply_prime(64)[limb].wrapping_sub(offset);
            limbs[limb] = lower.sum.add(folded).add(Avx2::broadcast(bias));
        });
        limbs
    }
}

#[cfg(test)]
mod tests {
    use fiat_crypto::curve25519_64::*;

    use super::super::field::{LIMB_BITS, Reduced};
    use super::*;

    fn multiply_reference(left: [u64; LIMB_COUNT], right: [u64; LIMB_COUNT]) -> [u8; 32] {
        let (mut product, mut bytes) = (fiat_25519_tight_field_element([0; LIMB_COUNT]), [0; 32]);
        let [left, right] = [left, right].map(fiat_25519_loose_field_element);
        fiat_25519_carry_mul(&mut product, &left, &right);
        fiat_25519_to_bytes(&mut bytes, &product);
        bytes
    }

    /// Random factors never reach the largest limb, or round a high half at a tie.
    #[test]
    fn products_of_extreme_limbs_match_the_reference() {
        if detect_backend().is_none() {
            return;
        }
        let values = [0, 1, 1 << 50, (1 << 50) + 1, 1 << LIMB_BITS];
        let build_limbs =
            |index: usize| std::array::from_fn(|limb| values[index / 5_usize.pow(limb as u32) % 5]);
        for left in (0..5_usize.pow(5)).map(build_limbs) {
            let factor = Reduced::<Avx2>::from_limbs(left);
            assert_eq!(factor.square().reduce().encode()[0], multiply_reference(left, left));
            // Every pattern of the lowest and highest limb gives the extreme differences.
            let build_extremes =
                |bits: u64| std::array::from_fn(|limb| (bits >> limb & 1) << LIMB_BITS);
            let uniform = values.map(|value| [value; LIMB_COUNT]);
            for right in (0..32).map(build_extremes).chain(uniform).chain([left]) {
                let other = Reduced::from_limbs(right);
                assert_eq!(
                    factor.multiply(&other).reduce().encode()[0],
                    multiply_reference(left, right)
                );
                let mut product = factor.0;
                Avx2::multiply_limbs(&factor.0, &other.0, &mut product);
                for limb in product {
                    assert!(limb.to_lanes()[0] < 1 << 59, "{left:x?} times {right:x?}");
                }
            }
        }
    }

    #[test]
    fn reduced_limbs_are_at_most_the_radix() {
        if detect_backend().is_none() {
            return;
        }
        let values = [0, (1 << LIMB_BITS) - 1, (1 << 52) - 1];
        for index in 0..3_usize.pow(5) {
            let limbs = std::array::from_fn(|limb| values[index / 3_usize.pow(limb as u32) % 3]);
            let value = Reduced::<Avx2>::from_limbs(limbs).widen();
            for sum in [value, value.add(&value), value.subtract(&Reduced::from_small(0).widen())] {
                for limb in Avx2::unpack_limbs(&sum.reduce().0) {
                    assert!(limb.to_lanes()[0] <= 1 << LIMB_BITS, "{limbs:x?}");
                }
            }
        }
    }
}
