//! Ed25519 on one signature per lane: the batch equation of ZIP-215, and the Montgomery forms of keys.
//!
//! Each lane checks its own random combination of its signatures' equations, with Straus's method:
//! all points of a lane share their doublings. Every input is public.

use curve25519_dalek::Scalar;
use curve25519_dalek::constants::ED25519_BASEPOINT_COMPRESSED;
use rand::Rng;
use sha2::{Digest, Sha512};

use super::comb::{CombShape, encode_digits, select_entry};
use super::edwards::ExtendedPoint;
use super::field::Reduced;
use super::inversion::{compute_square_roots, encode_fractions, invert_all};
use super::scalar::ScalarVector;
use super::vector::{ALL_LANES, FieldVector, LaneMask, with_features};
use crate::x25519::Point;
use crate::x25519::ed25519::{EdwardsEncoding, SignedDigest};

/// A window has this many digits, each +1 or -1, so it selects an odd multiple from -15 to 15.
const WINDOW_BITS: usize = 4;
const SHAPE: CombShape<WINDOW_BITS> = CombShape::WINDOW;
/// The windows of a scalar below twice the group order.
const FULL_WINDOW_COUNT: usize = 64;
/// The windows of an odd factor with 128 random bits.
const FACTOR_WINDOW_COUNT: usize = 33;
/// Its y is 1.
const NEUTRAL_ENCODING: EdwardsEncoding = Scalar::ONE.to_bytes();

/// Returns whether 8 (R + kA - sB) is neutral for each of `items`, except with probability 2^-128.
pub(super) fn verify_signatures<V: FieldVector>(items: &[SignedDigest]) -> bool {
    let (mut encodings, mut coefficients) = (Vec::new(), Vec::new());
    let mut push_vector = |terms: &[(EdwardsEncoding, Scalar)], window_count| {
        encodings.extend(terms.iter().map(|term| term.0));
        encodings.resize(encodings.len().next_multiple_of(V::LANE_COUNT), NEUTRAL_ENCODING);
        let integers = Vec::from_iter(terms.iter().map(|term| term.1.to_bytes()));
        let scalars = with_features!(V, { ScalarVector::<V>::from_integers(&integers) });
        coefficients.push((scalars, window_count));
    };
    let mut generator_terms = vec![(ED25519_BASEPOINT_COMPRESSED.0, Scalar::ZERO); V::LANE_COUNT];
    for items in items.chunks(V::LANE_COUNT) {
        let (mut commitment_terms, mut key_terms) = (Vec::new(), Vec::new());
        for (item, (_, generator_coefficient)) in items.iter().zip(&mut generator_terms) {
            let Some(response) = Scalar::from_canonical_bytes(item.response).into_option() else {
                return false;
            };
            let half_factor = Scalar::from(rand::rng().random::<u128>());
            let factor = half_factor + half_factor + Scalar::ONE;
            *generator_coefficient -= factor * response;
            commitment_terms.push((item.commitment, factor));
            key_terms.push((item.key, factor * compute_challenge(item)));
        }
        push_vector(&commitment_terms, FACTOR_WINDOW_COUNT);
        push_vector(&key_terms, FULL_WINDOW_COUNT);
    }
    push_vector(&generator_terms, FULL_WINDOW_COUNT);
    let points = decompress_points::<V>(&encodings);
    points.iter().all(|&(_, valid_lanes)| has_all_lanes::<V>(valid_lanes))
        && has_all_lanes::<V>(find_small_order_sums(&points, &coefficients))
}

fn compute_challenge(item: &SignedDigest) -> Scalar {
    let hash = Sha512::digest([item.commitment, item.key, item.digest.0].as_flattened());
    Scalar::from_bytes_mod_order_wide(&hash.into())
}

/// Returns 0 for a key that is not on the curve.
pub(super) fn convert_keys<V: FieldVector>(keys: &[EdwardsEncoding]) -> Vec<Point> {
    let mut fractions = Vec::new();
    with_features!(V, {
        for (point, _) in decompress_points::<V>(keys) {
            fractions.push(point.to_montgomery());
        }
    });
    encode_fractions(&fractions)[..keys.len()].to_vec()
}

fn has_all_lanes<V: FieldVector>(lanes: LaneMask) -> bool {
    lanes.trailing_ones() as usize >= V::LANE_COUNT
}

/// Each vector comes with the mask of its lanes that are on the curve. The others have y = 1.
///
/// As ZIP-215 requires, this accepts a y from p upward, and x = 0 with either sign.
fn decompress_points<V: FieldVector>(
    encodings: &[EdwardsEncoding],
) -> Vec<(ExtendedPoint<V>, LaneMask)> {
    with_features!(V, {
        // x^2 = 121666 (y^2 - 1) / (121666 - 121665 y^2), whose denominator is never 0.
        let constant = Reduced::<V>::from_small(121_666).widen();
        let (mut numerators, mut x_squares) = (Vec::new(), Vec::new());
        for encodings in encodings.chunks(V::LANE_COUNT) {
            let y_square = Reduced::<V>::decode(encodings).square().reduce();
            numerators.push(y_square.multiply_small(121_666).subtract(&constant).reduce());
            x_squares.push(constant.subtract(&y_square.multiply_small(121_665)).reduce());
        }
        invert_all(&mut x_squares);
        for (x_square, numerator) in x_squares.iter_mut().zip(&numerators) {
            *x_square = x_square.multiply(numerator).reduce();
        }
        let (roots, mut points) = (compute_square_roots(&x_squares), Vec::new());
        for (encodings, (root, square_lanes)) in encodings.chunks(V::LANE_COUNT).zip(roots) {
            let signs = encodings.iter().rev().map(|encoding| encoding[31] >> 7);
            let sign_lanes = signs.fold(0, |lanes, sign| lanes << 1 | sign);
            let negated = Reduced::from_small(0).widen().subtract(&root.widen()).reduce();
            let x = root.select(sign_lanes ^ root.find_odd_lanes(), &negated);
            let valid_lanes = square_lanes | root.find_zero_lanes();
            let y = Reduced::from_small(1).select(valid_lanes, &Reduced::decode(encodings));
            points.push((ExtendedPoint::from_affine(&x, &y), valid_lanes));
        }
        points
    })
}

/// Returns the lanes in which the sum of `points` times `coefficients` has an order of at most 8.
/// Each coefficient comes with its number of windows, and must be odd unless that is the full one.
fn find_small_order_sums<V: FieldVector>(
    points: &[(ExtendedPoint<V>, LaneMask)],
    coefficients: &[(ScalarVector<V>, usize)],
) -> LaneMask {
    let mut tables = Vec::new();
    SHAPE.build_tables(points, &mut tables);
    let scalars = Vec::from_iter(coefficients.iter().map(|(scalar, _)| scalar.make_odd()));
    with_features!(V, {
        let mut sum = ExtendedPoint::<V>::get_neutral();
        for window in (0..FULL_WINDOW_COUNT).rev() {
            sum.double_in_place(WINDOW_BITS);
            for (index, table) in tables.chunks(SHAPE.get_table_length()).enumerate() {
                let (scalar, window_count) = (&scalars[index], coefficients[index].1);
                if window >= window_count {
                    continue;
                }
                // Digit i is +1 if bit i + 1 is set, and the last digit is always +1.
                let mut digits = [ALL_LANES; WINDOW_BITS];
                for digit in 0..WINDOW_BITS - usize::from(window + 1 == window_count) {
                    digits[digit] = scalar.test_bit(window * WINDOW_BITS + digit + 1);
                }
                let (index_bits, negated_lanes) = encode_digits(digits);
                sum.add_affine(&select_entry(table, &index_bits), negated_lanes, true);
            }
        }
        // Of the points of prime order, only the neutral one has x = 0.
        sum.double_repeatedly(3).x.reduce().find_zero_lanes()
    })
}
