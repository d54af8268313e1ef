//! The Montgomery ladder of RFC 7748: one multiplication per point, on the curve or its twist.

use zeroize::Zeroizing;

use super::field::Reduced;
use super::inversion::{Fraction, encode_fractions};
use super::scalar::ScalarVector;
use super::vector::{FieldVector, with_features};
use crate::x25519::{Point, Scalar};

/// (486662 - 2) / 4, called a24 in the RFC.
const LADDER_CONSTANT: u32 = 121_665;

/// Returns X25519 of each scalar and the point at the same index.
pub(super) fn multiply_pairs<V: FieldVector>(
    scalars: &[Scalar],
    points: &[Point],
) -> Zeroizing<Vec<Point>> {
    with_features!(V, {
        let mut fractions = Vec::with_capacity(points.len().div_ceil(V::LANE_COUNT));
        for (scalars, points) in scalars.chunks(V::LANE_COUNT).zip(points.chunks(V::LANE_COUNT)) {
            fractions.push(run_ladder::<V>(
                &ScalarVector::from_clamped(scalars),
                &Reduced::decode(points),
            ));
        }
        let mut products = encode_fractions(&fractions);
        products.truncate(points.len());
        products
    })
}

/// The variable names are those of the RFC. The differential addition is symmetric in its two
/// operands, so instead of swapping them the loop only selects the one to double.
fn run_ladder<V: FieldVector>(scalar: &ScalarVector<V>, x1: &Reduced<V>) -> Fraction<V> {
    with_features!(V, {
        let (mut x2, mut z2) = (Reduced::from_small(1).widen(), Reduced::from_small(0).widen());
        let (mut x3, mut z3) = (x1.widen(), Reduced::from_small(1).widen());
        let mut previous_bit = 0;
        for position in (0..255).rev() {
            let bit = scalar.test_bit(position);
            let swap = bit ^ previous_bit;
            previous_bit = bit;
            let (a, b) = (x2.add(&z2).reduce(), x2.subtract(&z2).reduce());
            let (c, d) = (x3.add(&z3).reduce(), x3.subtract(&z3).reduce());
            let (da, cb) = (d.multiply(&a), c.multiply(&b));
            let (aa, bb) = (a.select(swap, &c).square(), b.select(swap, &d).square());
            let difference_square = da.subtract(&cb).reduce().square();
            x3 = da.add(&cb).reduce().square();
            let e = aa.subtract(&bb).reduce();
            x2 = aa.reduce().multiply(&bb.reduce());
            z3 = difference_square.reduce().multiply(x1);
            z2 = e.multiply(&e.multiply_small(LADDER_CONSTANT).add(&aa).reduce());
        }
        // The last bit of a clamped scalar is 0, so no final swap is pending.
        Fraction { numerator: x2.reduce(), denominator: z2.reduce() }
    })
}
