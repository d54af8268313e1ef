//! Points of edwards25519, the curve that is birationally equivalent to Curve25519.
//!
//! The formulas and their variable names are from Hisil, Wong, Carter and Dawson (2008). They are
//! complete: no input on the curve is a special case.

use std::arch::x86_64::__mmask8;

use super::field::{Reduced, Unreduced};
use super::inversion::{Fraction, compute_square_roots};
use super::lanes::{LANE_COUNT, broadcast_limbs};
use crate::x25519::Point;

const MONTGOMERY_COEFFICIENT: Reduced = Reduced::from_small(486_662);
/// A square root of -486664, which scales x in the birational map.
const MAP_SCALE: Reduced = Reduced(broadcast_limbs([
    0x604aaff457e06,
    0x2296fa350598d,
    0x7f13dfb16874f,
    0x35de93d846e01,
    0xf26edf460a00,
]));
/// Twice the curve constant d = -121665 / 121666.
const DOUBLE_D: Reduced = Reduced(broadcast_limbs([
    0x69b9426b2f159,
    0x35050762add7a,
    0x3cf44c0038052,
    0x6738cc7407977,
    0x2406d9dc56dff,
]));

/// Eight points (x/z, y/z) with t = xy/z. Each coordinate is within the bound of one product.
#[derive(Clone, Copy)]
pub(super) struct ExtendedPoint {
    pub(super) x: Unreduced,
    pub(super) y: Unreduced,
    pub(super) z: Unreduced,
    t: Unreduced,
}

/// Eight points as y + x, y - x and 2dxy: the form of a table entry.
#[derive(Clone, Copy)]
pub(super) struct Addend(pub(super) [Reduced; 3]);

impl Addend {
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub(super) fn from_affine(x: &Unreduced, y: &Unreduced) -> Self {
        Self::from_coordinates(x, y, &x.reduce().multiply(&y.reduce()))
    }

    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn from_coordinates(x: &Unreduced, y: &Unreduced, t: &Unreduced) -> Self {
        Self([y.add(x).reduce(), y.subtract(x).reduce(), t.reduce().multiply(&DOUBLE_D).reduce()])
    }
}

impl ExtendedPoint {
    pub(super) const NEUTRAL: Self = {
        let (zero, one) = (Reduced::ZERO.widen(), Reduced::ONE.widen());
        Self { x: zero, y: one, z: one, t: zero }
    };

    /// Doubles the points `count` times, at least once.
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub(super) fn double_repeatedly(&self, count: usize) -> Self {
        let Self { mut x, mut y, mut z, .. } = *self;
        let mut remaining_count = count;
        loop {
            let (xx, yy) = (x.reduce().square(), y.reduce().square());
            let (zz, sum_square) = (z.reduce().square(), x.add(&y).reduce().square());
            let square_sum = yy.add(&xx);
            let (h, g) = (square_sum.reduce(), yy.subtract(&xx).reduce());
            let f = zz.add(&zz).add(&xx).subtract(&yy).reduce();
            let e = sum_square.subtract(&square_sum).reduce();
            (y, z, x) = (h.multiply(&g), g.multiply(&f), e.multiply(&f));
            remaining_count -= 1;
            // Only an addition reads t.
            if remaining_count == 0 {
                return Self { x, y, z, t: e.multiply(&h) };
            }
        }
    }

    /// Subtracts `addend` in `negated_lanes` and adds it in the others.
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub(super) fn add_affine(&self, addend: &Addend, negated_lanes: __mmask8) -> Self {
        let [sum, difference, product] = &addend.0;
        let c = self.t.reduce().multiply(product);
        let a = self.y.subtract(&self.x).reduce().multiply(&difference.select(negated_lanes, sum));
        let b = self.y.add(&self.x).reduce().multiply(&sum.select(negated_lanes, difference));
        let d = self.z.add(&self.z);
        let (f, g) = (d.subtract(&c).reduce(), d.add(&c).reduce());
        let (e, h) = (b.subtract(&a).reduce(), b.add(&a).reduce());
        Self {
            z: f.multiply(&g),
            t: e.multiply(&h),
            x: e.multiply(&f.select(negated_lanes, &g)),
            y: h.multiply(&g.select(negated_lanes, &f)),
        }
    }

    /// Subtracts `other` in `negated_lanes` and adds it in the others.
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub(super) fn add(&self, other: &Self, negated_lanes: __mmask8) -> Self {
        // The general formula differs from the affine one only in this factor of z.
        let z = self.z.reduce().multiply(&other.z.reduce());
        let addend = Addend::from_coordinates(&other.x, &other.y, &other.t);
        Self { z, ..*self }.add_affine(&addend, negated_lanes)
    }

    /// Returns the Montgomery u-coordinate, (1 + y) / (1 - y).
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub(super) fn to_montgomery(self) -> Fraction {
        Fraction {
            numerator: self.z.add(&self.y).reduce(),
            denominator: self.z.subtract(&self.y).reduce(),
        }
    }
}

/// Maps u-coordinates to Edwards points and multiplies them by the cofactor 8.
///
/// Each vector comes with the mask of its valid lanes. The map is undefined for u = 0 and for
/// points of the twist, so those lanes hold the neutral element instead.
#[target_feature(enable = "avx512ifma,avx512dq")]
pub(super) fn lift_points(points: &[Point]) -> Vec<(ExtendedPoint, __mmask8)> {
    let one = Reduced::ONE.widen();
    let coordinates: Vec<Reduced> = points.chunks(LANE_COUNT).map(Reduced::decode).collect();
    let mut v_squares = Vec::with_capacity(coordinates.len());
    for u in &coordinates {
        let quadratic = u.square().add(&u.multiply(&MONTGOMERY_COEFFICIENT)).add(&one);
        v_squares.push(u.multiply(&quadratic.reduce()).reduce());
    }
    let mut lifted = Vec::with_capacity(coordinates.len());
    for (u, (v, valid_lanes)) in coordinates.iter().zip(compute_square_roots(&v_squares)) {
        // x = MAP_SCALE u / v and y = (u - 1) / (u + 1). Doubling does not read t.
        let successor = u.widen().add(&one).reduce();
        let x = u.multiply(&MAP_SCALE).reduce().multiply(&successor).reduce();
        let y = u.widen().subtract(&one).reduce().multiply(&v).reduce();
        let z = successor.multiply(&v).reduce();
        let point = ExtendedPoint {
            x: Reduced::ZERO.select(valid_lanes, &x).widen(),
            y: Reduced::ONE.select(valid_lanes, &y).widen(),
            z: Reduced::ONE.select(valid_lanes, &z).widen(),
            t: one,
        };
        lifted.push((point.double_repeatedly(3), valid_lanes));
    }
    lifted
}
