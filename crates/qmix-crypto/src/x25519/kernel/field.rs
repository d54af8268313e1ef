//! Arithmetic modulo p = 2^255 - 19 in five limbs of radix 2^51.
//!
//! Only a [`Reduced`] value can be a factor, and only [`Unreduced`] values are added and subtracted.
//! A factor's limbs are below 2^51 + 2^18, or at most 2^51 with [`FieldVector::IS_CARRY_SEQUENTIAL`],
//! and a product's are below 2^59. So several products can be added and subtracted as they are, and
//! carried once by [`Unreduced::reduce`].

use zeroize::Zeroize;

use super::lanes::{broadcast_limbs, join_integers, split_integers};
use super::vector::{FieldVector, LIMB_COUNT, LaneMask, Limbs, MAX_LANE_COUNT, with_features};
use crate::x25519::Point;

pub(super) const LIMB_BITS: usize = 51;

/// Returns the limbs of `factor` times p.
#[inline(always)]
pub(super) const fn multiply_prime(factor: u64) -> [u64; LIMB_COUNT] {
    let limb = ((1 << LIMB_BITS) - 1) * factor;
    [limb - 18 * factor, limb, limb, limb, limb]
}

/// One field element per lane, usable as a factor.
#[derive(Clone, Copy, Zeroize)]
pub(super) struct Reduced<V: FieldVector>(pub(super) Limbs<V>);

/// One field element per lane: a product, sum or difference.
#[derive(Clone, Copy)]
pub(super) struct Unreduced<V>(Limbs<V>);

impl<V: FieldVector> Reduced<V> {
    /// Broadcasts a constant whose `limbs` are within a factor's bound.
    #[inline(always)]
    pub(super) fn from_limbs(limbs: [u64; LIMB_COUNT]) -> Self {
        Self(V::pack_limbs(&broadcast_limbs(limbs)))
    }

    #[inline(always)]
    pub(super) fn from_small(value: u32) -> Self {
        Self::from_limbs([value.into(), 0, 0, 0, 0])
    }

    /// Decodes up to one u-coordinate per lane. As RFC 7748 requires, bit 255 is ignored and
    /// values from p upward are accepted.
    #[inline(always)]
    pub(super) fn decode(points: &[Point]) -> Self {
        Self(V::pack_limbs(&split_integers::<V, LIMB_BITS>(points)))
    }

    pub(super) fn encode(&self) -> [Point; MAX_LANE_COUNT] {
        with_features!(V, { join_integers(&self.compute_canonical_limbs()) })
    }

    #[inline(always)]
    pub(super) fn widen(&self) -> Unreduced<V> {
        Unreduced(V::unpack_limbs(&self.0))
    }

    /// Takes `if_set` in the lanes of `mask` and `self` in the others.
    #[inline(always)]
    pub(super) fn select(&self, mask: LaneMask, if_set: &Self) -> Self {
        let mut limbs = self.0;
        for limb in 0..LIMB_COUNT {
            limbs[limb] = limbs[limb].select(mask, if_set.0[limb]);
        }
        Self(limbs)
    }

    /// Returns the mask of the lanes that are 0 modulo p.
    #[inline(always)]
    pub(super) fn find_zero_lanes(&self) -> LaneMask {
        let mut sum = V::broadcast(0);
        for limb in &self.compute_canonical_limbs() {
            sum = sum.add(*limb);
        }
        !sum.test_bits(u64::MAX)
    }

    /// Returns the mask of the lanes whose representative below p is odd.
    #[inline(always)]
    pub(super) fn find_odd_lanes(&self) -> LaneMask {
        self.compute_canonical_limbs()[0].test_bits(1)
    }

    /// Returns the representative below p. The value is below 2p, so at most one p is subtracted.
    #[inline(always)]
    fn compute_canonical_limbs(&self) -> Limbs<V> {
        let mut limbs = V::unpack_limbs(&self.0);
        let mut quotient = V::broadcast(19);
        for limb in &limbs {
            quotient = limb.add(quotient).shift_right(LIMB_BITS);
        }
        let mut carry = V::broadcast(0).add_folded_carry(quotient);
        for limb in &mut limbs {
            let sum = limb.add(carry);
            carry = sum.shift_right(LIMB_BITS);
            *limb = sum.keep_low_bits(LIMB_BITS);
        }
        limbs
    }

    #[inline(always)]
    pub(super) fn multiply(&self, other: &Self) -> Unreduced<V> {
        let mut product = Unreduced([V::broadcast(0); LIMB_COUNT]);
        self.write_product(other, &mut product);
        product
    }

    #[inline(always)]
    pub(super) fn write_product(&self, other: &Self, product: &mut Unreduced<V>) {
        V::multiply_limbs(&self.0, &other.0, &mut product.0);
    }

    #[inline(always)]
    pub(super) fn square(&self) -> Unreduced<V> {
        let mut square = Unreduced([V::broadcast(0); LIMB_COUNT]);
        self.write_square(&mut square);
        square
    }

    #[inline(always)]
    pub(super) fn write_square(&self, square: &mut Unreduced<V>) {
        V::square_limbs(&self.0, &mut square.0);
    }

    /// `factor` must be below 2^20.
    #[inline(always)]
    pub(super) fn multiply_small(&self, factor: u32) -> Unreduced<V> {
        Unreduced(V::multiply_small(&self.0, factor))
    }
}

impl<V: FieldVector> Unreduced<V> {
    #[inline(always)]
    pub(super) fn add(&self, other: &Self) -> Self {
        let mut limbs = self.0;
        for limb in 0..LIMB_COUNT {
            limbs[limb] = limbs[limb].add(other.0[limb]);
        }
        Self(limbs)
    }

    /// `other` must be at most a sum of two products, whose limbs do not exceed those of 512p.
    #[inline(always)]
    pub(super) fn subtract(&self, other: &Self) -> Self {
        let mut limbs = self.add(&Self(broadcast_limbs(multiply_prime(512)))).0;
        for limb in 0..LIMB_COUNT {
            limbs[limb] = limbs[limb].subtract(other.0[limb]);
        }
        Self(limbs)
    }

    /// Moves each limb's excess to the next limb, all five in parallel if `V` allows that.
    #[inline(always)]
    pub(super) fn reduce(&self) -> Reduced<V> {
        let mut limbs = self.0;
        if V::IS_CARRY_SEQUENTIAL {
            // The last step adds at most 1 to limb 1.
            for (limb, next) in [(0, 1), (1, 2), (2, 3), (3, 4), (4, 0), (0, 1)] {
                let carry = limbs[limb].shift_right(LIMB_BITS);
                limbs[limb] = limbs[limb].keep_low_bits(LIMB_BITS);
                limbs[next] = if next == 0 {
                    limbs[0].add_folded_carry(carry)
                } else {
                    limbs[next].add(carry)
                };
            }
            return Reduced(V::pack_limbs(&limbs));
        }
        for limb in 0..LIMB_COUNT {
            let low_bits = self.0[limb].keep_low_bits(LIMB_BITS);
            let carry = self.0[(limb + LIMB_COUNT - 1) % LIMB_COUNT].shift_right(LIMB_BITS);
            limbs[limb] =
                if limb == 0 { low_bits.add_folded_carry(carry) } else { low_bits.add(carry) };
        }
        Reduced(V::pack_limbs(&limbs))
    }
}
