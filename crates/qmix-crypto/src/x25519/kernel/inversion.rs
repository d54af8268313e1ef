//! Inverses and square roots of many field elements.

use zeroize::{ZeroizeOnDrop, Zeroizing};

use super::field::Reduced;
use super::vector::{FieldVector, LIMB_COUNT, LaneMask, with_features};
use crate::x25519::Point;

pub(super) const SQUARE_ROOT_OF_MINUS_ONE: [u64; LIMB_COUNT] =
    [0x61b274a0ea0b0, 0xd5a5fc8f189d, 0x7ef5e9cbd0c60, 0x78595a6804c9e, 0x2b8324804fc1d];

/// A u-coordinate before the division. A zero denominator stands for the neutral element.
#[derive(ZeroizeOnDrop)]
pub(super) struct Fraction<V: FieldVector> {
    pub(super) numerator: Reduced<V>,
    pub(super) denominator: Reduced<V>,
}

/// Divides with one shared inversion and encodes all lanes. The neutral element becomes 0.
pub(super) fn encode_fractions<V: FieldVector>(fractions: &[Fraction<V>]) -> Zeroizing<Vec<Point>> {
    with_features!(V, {
        let mut inverses =
            Zeroizing::new(Vec::from_iter(fractions.iter().map(|fraction| fraction.denominator)));
        invert_all(&mut inverses);
        let mut points = Zeroizing::new(Vec::with_capacity(fractions.len() * V::LANE_COUNT));
        for (fraction, inverse) in fractions.iter().zip(&*inverses) {
            let quotient = fraction.numerator.multiply(inverse).reduce();
            points.extend_from_slice(&quotient.encode()[..V::LANE_COUNT]);
        }
        points
    })
}

/// Inverts `values` with one exponentiation (Montgomery's trick). Zeros stay zero. They are masked
/// out of the running product, where one low-order point would corrupt other packets' results.
pub(super) fn invert_all<V: FieldVector>(values: &mut [Reduced<V>]) {
    with_features!(V, {
        if values.is_empty() {
            return;
        }
        let mut product = Reduced::from_small(1);
        let mut prefixes = Zeroizing::new(Vec::with_capacity(values.len()));
        for value in values.iter_mut() {
            let zero_lanes = value.find_zero_lanes();
            *value = value.select(zero_lanes, &Reduced::from_small(1));
            prefixes.push(product.select(zero_lanes, &Reduced::from_small(0)));
            product = product.multiply(value).reduce();
        }
        let mut inverse = invert(&product);
        for (value, prefix) in values.iter_mut().zip(&*prefixes).rev() {
            let next_inverse = inverse.multiply(value).reduce();
            *value = inverse.multiply(prefix).reduce();
            inverse = next_inverse;
        }
    })
}

/// Raises `value` to p - 2 = 8 (p - 5) / 8 + 3.
pub(super) fn invert<V: FieldVector>(value: &Reduced<V>) -> Reduced<V> {
    with_features!(V, {
        let mut power = raise_to_root_exponent(&[*value]);
        square_then_multiply(&mut power, 2, &[*value]);
        square_then_multiply(&mut power, 1, &[*value]);
        power[0]
    })
}

/// Returns, for each value, a square root and the mask of the lanes that are nonzero squares.
pub(super) fn compute_square_roots<V: FieldVector>(
    values: &[Reduced<V>],
) -> Vec<(Reduced<V>, LaneMask)> {
    with_features!(V, {
        let mut roots = Vec::with_capacity(values.len());
        for (value, power) in values.iter().zip(&*raise_to_root_exponent(values)) {
            let candidate = power.multiply(value).reduce();
            let square = candidate.square();
            let root_lanes = square.subtract(&value.widen()).reduce().find_zero_lanes();
            let negated_lanes = square.add(&value.widen()).reduce().find_zero_lanes();
            let rotated =
                candidate.multiply(&Reduced::from_limbs(SQUARE_ROOT_OF_MINUS_ONE)).reduce();
            // Both masks are set only for 0.
            roots.push((candidate.select(negated_lanes, &rotated), root_lanes ^ negated_lanes));
        }
        roots
    })
}

/// Raises `bases` to (p - 5) / 8 = 4 (2^250 - 1) + 1.
pub(super) fn raise_to_root_exponent<V: FieldVector>(
    bases: &[Reduced<V>],
) -> Zeroizing<Vec<Reduced<V>>> {
    with_features!(V, {
        // Invariant: `powers` has the exponent 2^one_count - 1.
        let mut powers = Zeroizing::new(bases.to_vec());
        for shift in (0..7).rev() {
            let (one_count, next_one_count) = (250 >> (shift + 1), 250 >> shift);
            let factors = powers.clone();
            square_then_multiply(&mut powers, one_count, &factors);
            if next_one_count % 2 == 1 {
                square_then_multiply(&mut powers, 1, bases);
            }
        }
        square_then_multiply(&mut powers, 2, bases);
        powers
    })
}

/// The inner loop runs over independent values, which hides the latency of each squaring.
fn square_then_multiply<V: FieldVector>(
    values: &mut [Reduced<V>],
    squaring_count: usize,
    factors: &[Reduced<V>],
) {
    with_features!(V, {
        for _ in 0..squaring_count {
            for value in values.iter_mut() {
                *value = value.square().reduce();
            }
        }
        for (value, factor) in values.iter_mut().zip(factors) {
            *value = value.multiply(factor).reduce();
        }
    })
}
