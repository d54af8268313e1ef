//! Elligator 2 (Bernstein, Hamburg, Krasnova and Lange, 2013), and the decoding that `uniform` defines.
//!
//! One exponentiation gives both the branch of the map and the point's second coordinate.

use zeroize::{ZeroizeOnDrop, Zeroizing};

use super::edwards::{ExtendedPoint, MAP_SCALE, MONTGOMERY_COEFFICIENT};
use super::field::Reduced;
use super::inversion::{
    Fraction, SQUARE_ROOT_OF_MINUS_ONE, encode_fractions, invert_all, raise_to_root_exponent,
};
use super::point_table::{PointTable, multiply_tables};
use super::scalar::ScalarVector;
use super::vector::{ALL_LANES, FieldVector, LaneMask, MAX_LANE_COUNT, with_features};
use crate::x25519::uniform::{SEED_BYTES, UniformEncoding};
use crate::x25519::{Point, read_point};

/// One point per lane of the Montgomery curve: (u / d, v / d^2).
#[derive(ZeroizeOnDrop)]
struct MontgomeryPoint<V: FieldVector> {
    u: Reduced<V>,
    v: Reduced<V>,
    d: Reduced<V>,
}

pub(super) fn build_generator_table<V: FieldVector>() -> PointTable {
    PointTable::build_all(&[(ExtendedPoint::<V>::get_generator(), ALL_LANES)]).swap_remove(0)
}

pub(super) fn map_representatives<V: FieldVector>(
    representatives: &[[u8; 32]],
) -> Zeroizing<Vec<Point>> {
    let to_fraction =
        |point: &MontgomeryPoint<V>| Fraction { numerator: point.u, denominator: point.d };
    let fractions = Vec::from_iter(map_to_curve(representatives).iter().map(to_fraction));
    let mut points = encode_fractions(&fractions);
    points.truncate(representatives.len());
    points
}

pub(super) fn decode_points<V: FieldVector>(
    generator_table: &PointTable,
    encodings: &[UniformEncoding],
) -> Zeroizing<Vec<Point>> {
    let representatives = encodings.iter().map(|encoding| read_point(&encoding[SEED_BYTES..]));
    let points = map_to_curve::<V>(&Zeroizing::new(Vec::from_iter(representatives)));
    with_features!(V, {
        let mut inverses = Zeroizing::new(Vec::with_capacity(points.len()));
        for MontgomeryPoint { u, v, d } in &points {
            inverses.push(u.widen().add(&d.widen()).reduce().multiply(v).reduce());
        }
        invert_all(&mut inverses);

        let mut fractions = Vec::with_capacity(points.len());
        for (index, encodings) in encodings.chunks(V::LANE_COUNT).enumerate() {
            // The birational map. Its only exception is (0, 0), which the cofactor makes neutral.
            let (MontgomeryPoint { u, v, d }, inverse) = (&points[index], &inverses[index]);
            let x = u.multiply(&Reduced::from_limbs(MAP_SCALE)).reduce().multiply(d).reduce();
            let x =
                u.widen().add(&d.widen()).reduce().multiply(&x).reduce().multiply(inverse).reduce();
            let y = u.widen().subtract(&d.widen()).reduce().multiply(v).reduce().multiply(inverse);
            let y = y.reduce().select(inverse.find_zero_lanes(), &Reduced::from_small(1));

            let (mut seeds, mut sign_lanes) = ([[0; 32]; MAX_LANE_COUNT], 0);
            for (lane, encoding) in encodings.iter().enumerate() {
                seeds[lane][..SEED_BYTES].copy_from_slice(&encoding[..SEED_BYTES]);
                sign_lanes |= (encoding[SEED_BYTES + 31] >> 7) << lane;
            }
            let negated_lanes: LaneMask = sign_lanes ^ x.find_odd_lanes();
            let seeds = ScalarVector::from_integers(&seeds[..V::LANE_COUNT]);
            let offset = multiply_tables(&[generator_table], &seeds).double_repeatedly(3);
            let lifted = ExtendedPoint::from_affine(&x, &y).double_repeatedly(3);
            fractions.push(offset.add(&lifted, negated_lanes).to_montgomery());
        }
        let mut decoded = encode_fractions(&fractions);
        decoded.truncate(encodings.len());
        decoded
    })
}

/// Ignores bits 254 and 255 of `representatives`. The sign of v is unspecified.
///
/// For a representative r, let d = 1 + 2r^2 and w = A d (2 A^2 r^2 - d^2), which are never 0. The
/// point is (-A / d, sqrt(w) / d^2) if w is a square, and else (-2 A r^2 / d, r sqrt(2w) / d^2).
fn map_to_curve<V: FieldVector>(representatives: &[[u8; 32]]) -> Vec<MontgomeryPoint<V>> {
    with_features!(V, {
        let (one, a) = (Reduced::<V>::from_small(1), Reduced::from_small(MONTGOMERY_COEFFICIENT));
        let minus_a = Reduced::from_small(0).widen().subtract(&a.widen()).reduce();
        let vector_count = representatives.len().div_ceil(V::LANE_COUNT);
        let mut points = Vec::with_capacity(vector_count);
        let mut radicands = Zeroizing::new(Vec::with_capacity(vector_count));
        for representatives in representatives.chunks(V::LANE_COUNT) {
            let mut masked = [[0; 32]; MAX_LANE_COUNT];
            for (output, representative) in masked.iter_mut().zip(representatives) {
                *output = *representative;
                output[31] &= 0x3f;
            }
            let r = Reduced::decode(&masked[..V::LANE_COUNT]);
            let doubled_square = r.widen().add(&r.widen()).reduce().multiply(&r);
            let d = doubled_square.add(&one.widen()).reduce();
            let u = minus_a.multiply(&doubled_square.reduce()).reduce();
            let factor = u.multiply(&a).add(&d.square()).reduce();
            radicands.push(factor.multiply(&minus_a.multiply(&d).reduce()).reduce());
            // The second case, without its factor sqrt(2w).
            points.push(MontgomeryPoint { u, v: r, d });
        }

        let i = Reduced::from_limbs(SQUARE_ROOT_OF_MINUS_ONE);
        let powers = raise_to_root_exponent(&radicands);
        for (index, point) in points.iter_mut().enumerate() {
            // The square of the candidate is w, -w, iw or -iw. A factor of 1, i, 1 - i or 1 + i
            // turns it into w, w, 2w or 2w.
            let w = &radicands[index];
            let candidate = powers[index].multiply(w).reduce();
            let (square, rotated) = (candidate.square(), w.multiply(&i));
            let root_lanes = square.subtract(&w.widen()).reduce().find_zero_lanes();
            let negated_lanes = square.add(&w.widen()).reduce().find_zero_lanes();
            let rotated_lanes = square.subtract(&rotated).reduce().find_zero_lanes();
            let factor = (one.widen().add(&i.widen()).reduce())
                .select(rotated_lanes, &one.widen().subtract(&i.widen()).reduce());
            let factor = factor.multiply(&point.v).reduce();
            let factor = factor.select(root_lanes, &one).select(negated_lanes, &i);
            point.v = candidate.multiply(&factor).reduce();
            point.u = point.u.select(root_lanes | negated_lanes, &minus_a);
        }
        points
    })
}
