//! Eight lanes with AVX-512 IFMA.
//!
//! IFMA multiplies the low 52 bits of its operands, which hold a factor's limb. A product's limbs are
//! below 125 * 2^52.

#![allow(unsafe_code)]

use std::arch::asm;
use std::arch::x86_64::*;

use zeroize::Zeroize;

use super::Kernel;
use super::vector::*;
use crate::x25519::Backend;

const ZERO_VECTOR: Ifma = Ifma::from_array([0; 8]);
const NINETEEN: Ifma = Ifma::from_array([19; 8]);

pub(super) fn detect_backend() -> Option<&'static dyn Backend> {
    static KERNEL: Kernel<Ifma> = Kernel::new();
    (is_x86_feature_detected!("avx512ifma") && is_x86_feature_detected!("avx512dq"))
        .then_some(&KERNEL)
}

/// Must stay private: the safety of its methods depends on [`detect_backend`] being its only user.
#[derive(Clone, Copy, Zeroize)]
struct Ifma(__m512i);

/// Evaluates an expression whose only safety requirement is AVX-512 IFMA and DQ.
macro_rules! with_ifma {
    ($expression:expr) => {{
        // SAFETY: code for `Ifma` is reachable only through `detect_backend`, which checks for both.
        unsafe { $expression }
    }};
}

impl Ifma {
    #[inline(always)]
    const fn from_array(lanes: [u64; 8]) -> Self {
        // SAFETY: both types have 64 bytes and no invalid bit pattern.
        Self(unsafe { std::mem::transmute::<[u64; 8], __m512i>(lanes) })
    }
}

/// Returns `vector` unchanged, with no instruction, as a value unknown to the optimizer.
#[inline]
#[target_feature(enable = "avx512f")]
fn hide_value(mut vector: __m512i) -> __m512i {
    // SAFETY: the template is only a comment.
    unsafe {
        asm!("/* {} */", inout(zmm_reg) vector, options(pure, nomem, nostack, preserves_flags))
    };
    vector
}

impl Vector for Ifma {
    const BACKEND_NAME: &'static str = "ifma";
    const LANE_COUNT: usize = 8;

    #[inline(always)]
    fn run_with_features<Output>(operation: impl FnOnce() -> Output) -> Output {
        #[target_feature(enable = "avx512ifma,avx512dq")]
        fn run_operation<Output>(operation: impl FnOnce() -> Output) -> Output {
            operation()
        }
        with_ifma!(run_operation(operation))
    }

    #[inline(always)]
    fn from_lanes(lanes: &[u64]) -> Self {
        Self::from_array(*lanes.first_chunk().expect("lanes has at least 8 values"))
    }

    #[inline(always)]
    fn to_lanes(self) -> [u64; MAX_LANE_COUNT] {
        // SAFETY: both types have 64 bytes and no invalid bit pattern.
        unsafe { std::mem::transmute(self.0) }
    }

    #[inline(always)]
    fn add(self, other: Self) -> Self {
        Self(with_ifma!(_mm512_add_epi64(self.0, other.0)))
    }

    #[inline(always)]
    fn subtract(self, other: Self) -> Self {
        Self(with_ifma!(_mm512_sub_epi64(self.0, other.0)))
    }

    #[inline(always)]
    fn keep_low_bits(self, bit_count: usize) -> Self {
        Self(with_ifma!(_mm512_and_si512(self.0, Self::broadcast((1 << bit_count) - 1).0)))
    }

    #[inline(always)]
    fn shift_right(self, bit_count: usize) -> Self {
        Self(with_ifma!(_mm512_srlv_epi64(self.0, Self::broadcast(bit_count as u64).0)))
    }

    #[inline(always)]
    fn add_low_product(self, left: Self, right: Self) -> Self {
        Self(with_ifma!(_mm512_madd52lo_epu64(self.0, left.0, right.0)))
    }

    #[inline(always)]
    fn add_high_product(self, left: Self, right: Self) -> Self {
        Self(with_ifma!(_mm512_madd52hi_epu64(self.0, left.0, right.0)))
    }

    #[inline(always)]
    fn test_bits(self, bits: u64) -> LaneMask {
        with_ifma!(_mm512_test_epi64_mask(self.0, Self::broadcast(bits).0))
    }

    #[inline(always)]
    fn expand_mask(mask: LaneMask) -> Self {
        Self(with_ifma!(hide_value(_mm512_movm_epi64(mask))))
    }

    #[inline(always)]
    fn select_expanded(self, mask: Self, if_set: Self) -> Self {
        /// The truth table of `if second { third } else { first }`.
        const BITWISE_SELECT: i32 = 0xb8;
        Self(with_ifma!(_mm512_ternarylogic_epi64::<BITWISE_SELECT>(self.0, mask.0, if_set.0)))
    }

    #[inline(always)]
    fn look_up(row: &LookupRow, indices: Self) -> Self {
        let (lower, upper) = (Self::from_lanes(&row.0), Self::from_lanes(&row.0[8..]));
        Self(with_ifma!(_mm512_permutex2var_epi64(lower.0, indices.0, upper.0)))
    }
}

impl FieldVector for Ifma {
    #[inline(always)]
    fn pack_limbs(limbs: &Limbs<Self>) -> Limbs<Self> {
        *limbs
    }

    #[inline(always)]
    fn unpack_limbs(limbs: &Limbs<Self>) -> Limbs<Self> {
        *limbs
    }

    #[inline(always)]
    fn multiply_limbs(left: &Limbs<Self>, right: &Limbs<Self>, product: &mut Limbs<Self>) {
        // The high half of a limb product has weight 2^52, twice that of the next column. So the
        // high halves are accumulated first and doubled, and the low halves are added on top.
        let mut columns = [ZERO_VECTOR; 2 * LIMB_COUNT];
        for i in 0..LIMB_COUNT {
            for j in 0..LIMB_COUNT {
                columns[i + j + 1] = columns[i + j + 1].add_high_product(left[i], right[j]);
            }
        }
        double_columns(&mut columns);
        for i in 0..LIMB_COUNT {
            for j in 0..LIMB_COUNT {
                columns[i + j] = columns[i + j].add_low_product(left[i], right[j]);
            }
        }
        *product = fold_columns(&columns);
    }

    #[inline(always)]
    fn square_limbs(limbs: &Limbs<Self>, square: &mut Limbs<Self>) {
        // The terms have weights 4 (high halves of cross products), 2 and 1, in that order.
        let mut columns = [ZERO_VECTOR; 2 * LIMB_COUNT];
        for i in 0..LIMB_COUNT {
            for j in 0..i {
                columns[i + j + 1] = columns[i + j + 1].add_high_product(limbs[i], limbs[j]);
            }
        }
        double_columns(&mut columns);
        for i in 0..LIMB_COUNT {
            columns[2 * i + 1] = columns[2 * i + 1].add_high_product(limbs[i], limbs[i]);
            for j in 0..i {
                columns[i + j] = columns[i + j].add_low_product(limbs[i], limbs[j]);
            }
        }
        double_columns(&mut columns);
        for i in 0..LIMB_COUNT {
            columns[2 * i] = columns[2 * i].add_low_product(limbs[i], limbs[i]);
        }
        *square = fold_columns(&columns);
    }

    #[inline(always)]
    fn multiply_small(limbs: &Limbs<Self>, factor: u32) -> Limbs<Self> {
        let factor = u64::from(factor);
        let mut sum = [ZERO_VECTOR; LIMB_COUNT];
        for limb in 0..LIMB_COUNT {
            let high_half = ZERO_VECTOR.add_high_product(limbs[limb], Self::broadcast(factor));
            let (next, weight) = if limb + 1 < LIMB_COUNT { (limb + 1, 2) } else { (0, 2 * 19) };
            sum[next] = sum[next].add_low_product(high_half, Self::broadcast(weight));
            sum[limb] = sum[limb].add_low_product(limbs[limb], Self::broadcast(factor));
        }
        sum
    }

    #[inline(always)]
    fn add_folded_carry(self, carry: Self) -> Self {
        self.add_low_product(carry, NINETEEN)
    }
}

#[inline(always)]
fn double_columns(columns: &mut [Ifma; 2 * LIMB_COUNT]) {
    for column in columns {
        *column = column.add(*column);
    }
}

/// Applies 2^255 = 19 to the upper five columns.
#[inline(always)]
fn fold_columns(columns: &[Ifma; 2 * LIMB_COUNT]) -> Limbs<Ifma> {
    let mut limbs = [ZERO_VECTOR; LIMB_COUNT];
    for limb in 0..LIMB_COUNT {
        let folded = Ifma(with_ifma!(_mm512_mullo_epi64(columns[limb + LIMB_COUNT].0, NINETEEN.0)));
        limbs[limb] = columns[limb].add(folded);
    }
    limbs
}
