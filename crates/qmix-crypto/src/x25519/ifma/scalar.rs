//! Arithmetic modulo the prime group order l, in five limbs of radix 2^52.

use std::arch::x86_64::*;

use curve25519_dalek::scalar::clamp_integer;
use zeroize::{ZeroizeOnDrop, Zeroizing};

use super::lanes::*;
use crate::x25519::Scalar;

const LIMB_BITS: usize = 52;
const LIMB_MASK: __m512i = broadcast((1 << LIMB_BITS) - 1);
const ORDER: Limbs =
    broadcast_limbs([0x2631a5cf5d3ed, 0xdea2f79cd6581, 0x14def9, 0x0, 0x100000000000]);
/// -1 / l modulo 2^52.
const MONTGOMERY_FACTOR: __m512i = broadcast(0x51da312547e1b);
/// R^2 modulo l, for the Montgomery radix R = 2^260.
const RADIX_SQUARED: Limbs = broadcast_limbs([
    0x9d265e952d13b,
    0xd63c715bea69f,
    0x5be65cb687604,
    0x3dceec73d217f,
    0x9411b7c309a,
]);
const INVERSE_OF_EIGHT: Limbs =
    broadcast_limbs([0x6e529e2dc2f79, 0xb37d1cdad0610, 0x7d39d, 0x0, 0x60000000000]);

/// Eight secret integers below 2^255.
#[derive(Clone, ZeroizeOnDrop)]
pub(super) struct ScalarVector(Limbs);

impl ScalarVector {
    /// 1/8 modulo l. Comb tables hold multiples of 8P, so every product of scalars starts from this.
    pub(super) fn get_cofactor_inverse() -> Self {
        Self(INVERSE_OF_EIGHT)
    }

    /// Clamps up to eight scalars as RFC 7748 does.
    #[inline]
    pub(super) fn from_clamped(scalars: &[Scalar]) -> Self {
        let mut clamped = Zeroizing::new([[0; 32]; LANE_COUNT]);
        for (output, scalar) in clamped.iter_mut().zip(scalars) {
            *output = clamp_integer(*scalar);
        }
        Self(split_integers::<LIMB_BITS>(&*clamped))
    }

    /// Returns the mask of the lanes whose bit at `position`, below 260, is set.
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub(super) fn test_bit(&self, position: usize) -> __mmask8 {
        _mm512_test_epi64_mask(self.0[position / LIMB_BITS], broadcast(1 << (position % LIMB_BITS)))
    }

    /// Returns a representative of the product that is below 2l.
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub(super) fn multiply(&self, other: &Self) -> Self {
        Self(multiply_montgomery(&multiply_montgomery(&self.0, &other.0), &RADIX_SQUARED))
    }

    /// Adds l to the even lanes. The result is below 2^254 if `self` is below 2l.
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub(super) fn make_odd(&self) -> Self {
        let even_lanes = !self.test_bit(0);
        let mut limbs = self.0;
        for limb in 0..LIMB_COUNT {
            limbs[limb] = _mm512_mask_add_epi64(limbs[limb], even_lanes, limbs[limb], ORDER[limb]);
        }
        Self(propagate_carries(&limbs))
    }
}

/// Multiplies each lane of `products` by the clamped scalar at the same index.
#[target_feature(enable = "avx512ifma,avx512dq")]
pub(super) fn accumulate_scalars(products: &mut [ScalarVector], scalars: &[Scalar]) {
    for (product, scalars) in products.iter_mut().zip(scalars.chunks(LANE_COUNT)) {
        *product = product.multiply(&ScalarVector::from_clamped(scalars));
    }
}

/// Returns `left * right / R` modulo l. For factors below 2^255 the result is below 2l.
#[target_feature(enable = "avx512ifma,avx512dq")]
fn multiply_montgomery(left: &Limbs, right: &Limbs) -> Limbs {
    let mut columns = [ZERO_VECTOR; 2 * LIMB_COUNT];
    for limb in 0..LIMB_COUNT {
        let window = &mut columns[limb..];
        add_product(window, left[limb], right);
        add_product(
            window,
            _mm512_madd52lo_epu64(ZERO_VECTOR, window[0], MONTGOMERY_FACTOR),
            &ORDER,
        );
        window[1] = _mm512_add_epi64(window[1], _mm512_srli_epi64::<52>(window[0]));
    }
    propagate_carries(columns.last_chunk().expect("there are 10 columns"))
}

#[inline]
#[target_feature(enable = "avx512ifma,avx512dq")]
fn add_product(columns: &mut [__m512i], factor: __m512i, limbs: &Limbs) {
    for limb in 0..LIMB_COUNT {
        columns[limb] = _mm512_madd52lo_epu64(columns[limb], factor, limbs[limb]);
        columns[limb + 1] = _mm512_madd52hi_epu64(columns[limb + 1], factor, limbs[limb]);
    }
}

#[inline]
#[target_feature(enable = "avx512ifma,avx512dq")]
fn propagate_carries(limbs: &Limbs) -> Limbs {
    let (mut limbs, mut carry) = (*limbs, ZERO_VECTOR);
    for limb in &mut limbs {
        let sum = _mm512_add_epi64(*limb, carry);
        carry = _mm512_srli_epi64::<52>(sum);
        *limb = _mm512_and_si512(sum, LIMB_MASK);
    }
    limbs
}
