//! Arithmetic modulo the prime group order l, in five limbs of radix 2^52.

use curve25519_dalek::scalar::clamp_integer;
use zeroize::{ZeroizeOnDrop, Zeroizing};

use super::lanes::{broadcast_limbs, split_integers};
use super::vector::{LIMB_COUNT, LaneMask, Limbs, MAX_LANE_COUNT, Vector, with_features};
use crate::x25519::Scalar;

const LIMB_BITS: usize = 52;
const ORDER: [u64; LIMB_COUNT] = [0x2631a5cf5d3ed, 0xdea2f79cd6581, 0x14def9, 0x0, 0x100000000000];
/// -1 / l modulo 2^52.
const MONTGOMERY_FACTOR: u64 = 0x51da312547e1b;
/// R^2 modulo l, for the Montgomery radix R = 2^260.
const RADIX_SQUARED: [u64; LIMB_COUNT] =
    [0x9d265e952d13b, 0xd63c715bea69f, 0x5be65cb687604, 0x3dceec73d217f, 0x9411b7c309a];
const INVERSE_OF_EIGHT: [u64; LIMB_COUNT] =
    [0x6e529e2dc2f79, 0xb37d1cdad0610, 0x7d39d, 0x0, 0x60000000000];

/// One secret integer below 2^255 per lane.
#[derive(Clone, ZeroizeOnDrop)]
pub(super) struct ScalarVector<V: Vector>(Limbs<V>);

impl<V: Vector> ScalarVector<V> {
    /// 1/8 modulo l. Comb tables hold multiples of 8P, so every product of scalars starts from this.
    pub(super) fn get_cofactor_inverse() -> Self {
        Self(broadcast_limbs(INVERSE_OF_EIGHT))
    }

    /// Clamps up to one scalar per lane as RFC 7748 does.
    #[inline(always)]
    pub(super) fn from_clamped(scalars: &[Scalar]) -> Self {
        let mut clamped = Zeroizing::new([[0; 32]; MAX_LANE_COUNT]);
        for (output, scalar) in clamped.iter_mut().zip(scalars) {
            *output = clamp_integer(*scalar);
        }
        Self::from_integers(&clamped[..V::LANE_COUNT])
    }

    /// Reads up to one little-endian integer below 2^255 per lane.
    #[inline(always)]
    pub(super) fn from_integers(integers: &[[u8; 32]]) -> Self {
        Self(split_integers::<V, LIMB_BITS>(integers))
    }

    /// Returns the mask of the lanes whose bit at `position`, below 260, is set.
    #[inline(always)]
    pub(super) fn test_bit(&self, position: usize) -> LaneMask {
        self.0[position / LIMB_BITS].test_bits(1 << (position % LIMB_BITS))
    }

    /// Returns a representative of the product that is below 2l.
    pub(super) fn multiply(&self, other: &Self) -> Self {
        with_features!(V, {
            Self(multiply_montgomery(
                &multiply_montgomery(&self.0, &other.0),
                &broadcast_limbs(RADIX_SQUARED),
            ))
        })
    }

    /// Adds l to the even lanes. The result is below 2^254 if `self` is below 2l.
    pub(super) fn make_odd(&self) -> Self {
        with_features!(V, {
            let even_lanes = !self.test_bit(0);
            let mut limbs = self.0;
            for limb in 0..LIMB_COUNT {
                let sum = limbs[limb].add(V::broadcast(ORDER[limb]));
                limbs[limb] = limbs[limb].select(even_lanes, sum);
            }
            Self(propagate_carries(&limbs))
        })
    }
}

/// Multiplies each lane of `products` by the clamped scalar at the same index.
pub(super) fn accumulate_scalars<V: Vector>(products: &mut [ScalarVector<V>], scalars: &[Scalar]) {
    with_features!(V, {
        for (product, scalars) in products.iter_mut().zip(scalars.chunks(V::LANE_COUNT)) {
            *product = product.multiply(&ScalarVector::from_clamped(scalars));
        }
    })
}

/// Returns `left * right / R` modulo l. For factors below 2^255 the result is below 2l.
fn multiply_montgomery<V: Vector>(left: &Limbs<V>, right: &Limbs<V>) -> Limbs<V> {
    with_features!(V, {
        let mut columns = [V::broadcast(0); 2 * LIMB_COUNT];
        for limb in 0..LIMB_COUNT {
            let window = &mut columns[limb..];
            add_product(window, left[limb], right);
            add_product(
                window,
                V::broadcast(0).add_low_product(window[0], V::broadcast(MONTGOMERY_FACTOR)),
                &broadcast_limbs(ORDER),
            );
            window[1] = window[1].add(window[0].shift_right(LIMB_BITS));
        }
        propagate_carries(columns.last_chunk().expect("there are 10 columns"))
    })
}

#[inline(always)]
fn add_product<V: Vector>(columns: &mut [V], factor: V, limbs: &Limbs<V>) {
    for limb in 0..LIMB_COUNT {
        columns[limb] = columns[limb].add_low_product(factor, limbs[limb]);
        columns[limb + 1] = columns[limb + 1].add_high_product(factor, limbs[limb]);
    }
}

#[inline(always)]
fn propagate_carries<V: Vector>(limbs: &Limbs<V>) -> Limbs<V> {
    let (mut limbs, mut carry) = (*limbs, V::broadcast(0));
    for limb in &mut limbs {
        let sum = limb.add(carry);
        carry = sum.shift_right(LIMB_BITS);
        *limb = sum.keep_low_bits(LIMB_BITS);
    }
    limbs
}
