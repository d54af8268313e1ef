//! Points of edwards25519, the curve that is birationally equivalent to Curve25519.
//!
//! The formulas and their variable names are from Hisil, Wong, Carter and Dawson (2008). They are
//! complete: no input on the curve is a special case.

use super::field::{Reduced, Unreduced};
use super::inversion::{Fraction, compute_square_roots};
use super::vector::{FieldVector, LIMB_COUNT, LaneMask, with_features};
use crate::x25519::Point;

pub(super) const MONTGOMERY_COEFFICIENT: u32 = 486_662;
/// A square root of -486664, which scales x in the birational map.
pub(super) const MAP_SCALE: [u64; LIMB_COUNT] =
    [0x604aaff457e06, 0x2296fa350598d, 0x7f13dfb16874f, 0x35de93d846e01, 0xf26edf460a00];
/// Twice the curve constant d = -121665 / 121666.
const DOUBLE_D: [u64; LIMB_COUNT] =
    [0x69b9426b2f159, 0x35050762add7a, 0x3cf44c0038052, 0x6738cc7407977, 0x2406d9dc56dff];

/// The x and y of the generator.
const GENERATOR: [[u64; LIMB_COUNT]; 2] = [
    [0x62d608f25d51a, 0x412a4b4f6592a, 0x75b7171a4b31d, 0x1ff60527118fe, 0x216936d3cd6e5],
    [0x6666666666658, 0x4cccccccccccc, 0x1999999999999, 0x3333333333333, 0x6666666666666],
];

/// One point (x/z, y/z) per lane, with t = xy/z. Each coordinate is at most one product.
#[derive(Clone, Copy)]
pub(super) struct ExtendedPoint<V> {
    pub(super) x: Unreduced<V>,
    pub(super) y: Unreduced<V>,
    pub(super) z: Unreduced<V>,
    t: Unreduced<V>,
}

/// One point per lane as y + x, y - x and 2dxy: the form of a table entry.
#[derive(Clone, Copy)]
pub(super) struct Addend<V: FieldVector>(pub(super) [Reduced<V>; 3]);

/// The entries from which one tree of selections chooses.
pub(super) type EntryGroup<V> = [Addend<V>; 8];

/// An [`Addend`] whose coordinates are times z, with that z.
pub(super) struct Operand<V: FieldVector>(Addend<V>, Reduced<V>);

/// The difference and the sum of two points, which share their denominators.
pub(super) struct PointPair<V: FieldVector> {
    /// Those of x and of y, for each point.
    pub(super) numerators: [[Reduced<V>; 2]; 2],
    /// That of x, for each point. It is also the denominator of the other point's y.
    pub(super) denominators: [Reduced<V>; 2],
}

impl<V: FieldVector> PointPair<V> {
    pub(super) fn to_points(&self) -> [ExtendedPoint<V>; 2] {
        with_features!(V, {
            let z = self.denominators[0].multiply(&self.denominators[1]);
            let mut points = [ExtendedPoint { x: z, y: z, z, t: z }; 2];
            for index in 0..2 {
                let [e, h] = &self.numerators[index];
                points[index].x = e.multiply(&self.denominators[1 - index]);
                points[index].y = h.multiply(&self.denominators[index]);
                points[index].t = e.multiply(h);
            }
            points
        })
    }
}

impl<V: FieldVector> Addend<V> {
    #[inline(always)]
    pub(super) fn from_affine(x: &Unreduced<V>, y: &Unreduced<V>) -> Self {
        Self::from_coordinates(x, y, &x.reduce().multiply(&y.reduce()))
    }

    #[inline(always)]
    fn from_coordinates(x: &Unreduced<V>, y: &Unreduced<V>, t: &Unreduced<V>) -> Self {
        Self([
            y.add(x).reduce(),
            y.subtract(x).reduce(),
            t.reduce().multiply(&Reduced::from_limbs(DOUBLE_D)).reduce(),
        ])
    }
}

impl<V: FieldVector> ExtendedPoint<V> {
    #[inline(always)]
    pub(super) fn get_neutral() -> Self {
        let (zero, one) = (Reduced::from_small(0).widen(), Reduced::from_small(1).widen());
        Self { x: zero, y: one, z: one, t: zero }
    }

    #[inline(always)]
    pub(super) fn get_generator() -> Self {
        Self::from_affine(&Reduced::from_limbs(GENERATOR[0]), &Reduced::from_limbs(GENERATOR[1]))
    }

    #[inline(always)]
    pub(super) fn from_affine(x: &Reduced<V>, y: &Reduced<V>) -> Self {
        Self { x: x.widen(), y: y.widen(), z: Reduced::from_small(1).widen(), t: x.multiply(y) }
    }

    /// Returns the point of `addend`, negated in `negated_lanes`.
    #[inline(always)]
    pub(super) fn from_addend(addend: &Addend<V>, negated_lanes: LaneMask) -> Self {
        let [sum, difference, _] = &addend.0;
        let a = difference.select(negated_lanes, sum).widen();
        let b = sum.select(negated_lanes, difference).widen();
        let (e, h) = (b.subtract(&a).reduce(), b.add(&a).reduce());
        let (x, y) = (e.widen().add(&e.widen()), h.widen().add(&h.widen()));
        Self { x, y, z: Reduced::from_small(4).widen(), t: e.multiply(&h) }
    }

    /// Returns the points doubled `count` times, at least once.
    #[inline(always)]
    pub(super) fn double_repeatedly(&self, count: usize) -> Self {
        let mut point = *self;
        point.double_in_place(count);
        point
    }

    #[inline(always)]
    pub(super) fn double_in_place(&mut self, count: usize) {
        for index in 0..count {
            // Each square replaces a coordinate.
            self.x.add(&self.y).reduce().write_square(&mut self.t);
            self.x.reduce().write_square(&mut self.x);
            self.y.reduce().write_square(&mut self.y);
            self.z.reduce().write_square(&mut self.z);
            let Self { x: xx, y: yy, z: zz, t: sum_square } = *self;
            let square_sum = yy.add(&xx);
            let h = square_sum.reduce();
            let e = sum_square.subtract(&square_sum).reduce();
            let g = yy.subtract(&xx).reduce();
            let f = zz.add(&zz).add(&xx).subtract(&yy).reduce();
            h.write_product(&g, &mut self.y);
            f.write_product(&g, &mut self.z);
            f.write_product(&e, &mut self.x);
            // Only an addition reads t.
            if index + 1 == count {
                e.write_product(&h, &mut self.t);
            }
        }
    }

    /// Subtracts `addend` in `negated_lanes` and adds it in the others. Without `needs_t`, the
    /// result must not be an operand of another addition.
    #[inline(always)]
    pub(super) fn add_affine(
        &mut self,
        addend: &Addend<V>,
        negated_lanes: LaneMask,
        needs_t: bool,
    ) {
        let [sum, difference, product] = &addend.0;
        let (t, y_minus_x) = (self.t.reduce(), self.y.subtract(&self.x).reduce());
        let y_plus_x = self.y.add(&self.x).reduce();
        // These are c, a and b.
        t.write_product(product, &mut self.t);
        y_minus_x.write_product(&difference.select(negated_lanes, sum), &mut self.x);
        y_plus_x.write_product(&sum.select(negated_lanes, difference), &mut self.y);
        let d = self.z.add(&self.z);
        let (f, g) = (d.subtract(&self.t).reduce(), d.add(&self.t).reduce());
        let (e, h) = (self.y.subtract(&self.x).reduce(), self.y.add(&self.x).reduce());
        f.write_product(&g, &mut self.z);
        f.select(negated_lanes, &g).write_product(&e, &mut self.x);
        g.select(negated_lanes, &f).write_product(&h, &mut self.y);
        if needs_t {
            e.write_product(&h, &mut self.t);
        }
    }

    /// Subtracts `other` in `negated_lanes` and adds it in the others.
    pub(super) fn add(&self, other: &Self, negated_lanes: LaneMask) -> Self {
        with_features!(V, {
            // The general formula differs from the affine one only in this factor of z.
            let z = self.z.reduce().multiply(&other.z.reduce());
            let addend = Addend::from_coordinates(&other.x, &other.y, &other.t);
            let mut sum = Self { z, ..*self };
            sum.add_affine(&addend, negated_lanes, true);
            sum
        })
    }

    pub(super) fn to_operand(self) -> Operand<V> {
        with_features!(V, {
            Operand(Addend::from_coordinates(&self.x, &self.y, &self.t), self.z.reduce())
        })
    }

    /// Takes 6 multiplications for both results.
    pub(super) fn subtract_and_add(&self, Operand(addend, z): &Operand<V>) -> PointPair<V> {
        with_features!(V, {
            let (sum, difference) =
                (self.y.add(&self.x).reduce(), self.y.subtract(&self.x).reduce());
            let (c, half_d) = (self.t.reduce().multiply(&addend.0[2]), self.z.reduce().multiply(z));
            let (d, mut numerators) = (half_d.add(&half_d), [[sum; 2]; 2]);
            // A negation exchanges y + x and y - x.
            for index in 0..2 {
                let (a, b) =
                    (difference.multiply(&addend.0[index]), sum.multiply(&addend.0[1 - index]));
                numerators[index] = [b.subtract(&a).reduce(), b.add(&a).reduce()];
            }
            PointPair { numerators, denominators: [d.subtract(&c).reduce(), d.add(&c).reduce()] }
        })
    }

    /// Returns the Montgomery u-coordinate, (1 + y) / (1 - y).
    #[inline(always)]
    pub(super) fn to_montgomery(self) -> Fraction<V> {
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
pub(super) fn lift_points<V: FieldVector>(points: &[Point]) -> Vec<(ExtendedPoint<V>, LaneMask)> {
    with_features!(V, {
        let one = Reduced::from_small(1).widen();
        let mut coordinates = Vec::with_capacity(points.len().div_ceil(V::LANE_COUNT));
        for points in points.chunks(V::LANE_COUNT) {
            coordinates.push(Reduced::<V>::decode(points));
        }
        let mut v_squares = Vec::with_capacity(coordinates.len());
        for u in &coordinates {
            let quadratic =
                u.square().add(&u.multiply(&Reduced::from_small(MONTGOMERY_COEFFICIENT))).add(&one);
            v_squares.push(u.multiply(&quadratic.reduce()).reduce());
        }
        let mut lifted = Vec::with_capacity(coordinates.len());
        for (u, (v, valid_lanes)) in coordinates.iter().zip(compute_square_roots(&v_squares)) {
            // x = MAP_SCALE u / v and y = (u - 1) / (u + 1). Doubling does not read t.
            let successor = u.widen().add(&one).reduce();
            let x =
                u.multiply(&Reduced::from_limbs(MAP_SCALE)).reduce().multiply(&successor).reduce();
            let y = u.widen().subtract(&one).reduce().multiply(&v).reduce();
            let z = successor.multiply(&v).reduce();
            let point = ExtendedPoint {
                x: Reduced::from_small(0).select(valid_lanes, &x).widen(),
                y: Reduced::from_small(1).select(valid_lanes, &y).widen(),
                z: Reduced::from_small(1).select(valid_lanes, &z).widen(),
                t: one,
            };
            lifted.push((point.double_repeatedly(3), valid_lanes));
        }
        lifted
    })
}
