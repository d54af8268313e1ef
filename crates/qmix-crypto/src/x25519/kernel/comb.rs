//! Multiplication of one point by many scalars with a signed multi-comb (Hamburg, 2012).
//!
//! An odd scalar is written with digits +1 and -1. A comb takes `TOOTH_COUNT` digits, `spacing`
//! positions apart, and one table lookup gives their sum. The table holds only the sums whose last
//! digit is +1; the others are their negations. Building it takes the doublings that a ladder
//! would repeat for every scalar.

use super::edwards::{Addend, ExtendedPoint};
use super::field::Reduced;
use super::inversion::invert;
use super::scalar::ScalarVector;
use super::vector::{ALL_LANES, FieldVector, LIMB_COUNT, LaneMask, with_features};

/// The bit length of the scalars that [`ScalarVector::make_odd`] returns.
const SCALAR_BITS: usize = 254;
/// The entries from which one tree of selections chooses.
const GROUP_ENTRY_COUNT: usize = 8;

/// More combs mean a larger table and fewer doublings per multiplication.
#[derive(Clone, Copy)]
pub(super) struct CombShape<const TOOTH_COUNT: usize> {
    comb_count: usize,
    spacing: usize,
}

impl<const TOOTH_COUNT: usize> CombShape<TOOTH_COUNT> {
    /// The number of table entries of one comb.
    pub(super) const ENTRY_COUNT: usize = 1 << (TOOTH_COUNT - 1);

    pub(super) const fn new(comb_count: usize) -> Self {
        let spacing = SCALAR_BITS.div_ceil(comb_count * TOOTH_COUNT);
        assert!(comb_count * TOOTH_COUNT * spacing <= 260, "a scalar vector has 260 bits");
        Self { comb_count, spacing }
    }

    pub(super) const fn get_table_length(self) -> usize {
        self.comb_count * Self::ENTRY_COUNT
    }

    /// Replaces `entries` with the concatenated tables of `points`. In an entry's index within its
    /// comb, bit i is set if tooth i has the digit +1.
    pub(super) fn build_tables<V: FieldVector>(
        self,
        points: &[(ExtendedPoint<V>, LaneMask)],
        entries: &mut Vec<Addend<V>>,
    ) {
        entries.clear();
        entries.reserve(points.len() * self.get_table_length());
        let mut builder = AffineBuilder::new(entries);
        let mut sums = Vec::with_capacity(Self::ENTRY_COUNT);
        for (point, _) in points {
            let mut tooth = *point;
            for comb in 0..self.comb_count {
                if comb > 0 {
                    tooth = with_features!(V, { tooth.double_repeatedly(self.spacing) });
                }
                tooth = self.sum_teeth(tooth, &mut sums);
                builder.append_points(&sums);
            }
        }
        builder.finish();
    }

    /// Replaces `sums` with the entries of the comb that starts at `tooth`. Returns its last tooth.
    fn sum_teeth<V: FieldVector>(
        self,
        mut tooth: ExtendedPoint<V>,
        sums: &mut Vec<ExtendedPoint<V>>,
    ) -> ExtendedPoint<V> {
        with_features!(V, {
            let mut lower_sum = tooth;
            let mut doubled_teeth = [tooth; TOOTH_COUNT];
            for index in 0..TOOTH_COUNT - 1 {
                if index > 0 {
                    lower_sum = lower_sum.add(&tooth, 0);
                }
                doubled_teeth[index] = tooth.double_repeatedly(1);
                tooth = doubled_teeth[index].double_repeatedly(self.spacing - 1);
            }
            sums.clear();
            sums.push(tooth.add(&lower_sum, ALL_LANES));
            for doubled_tooth in &doubled_teeth[..TOOTH_COUNT - 1] {
                for index in 0..sums.len() {
                    sums.push(sums[index].add(doubled_tooth, 0));
                }
            }
            tooth
        })
    }

    /// Multiplies a table's point by `scalar`, which must be below 2l. The result must not be an
    /// operand of an addition before it is doubled.
    ///
    /// `select_entry` receives a comb's index and, for each bit of the entry index, the mask of the
    /// lanes in which it is set. It must read all of that comb's entries.
    #[inline(always)]
    pub(super) fn multiply<V: FieldVector>(
        self,
        scalar: &ScalarVector<V>,
        select_entry: impl Fn(usize, &[LaneMask; TOOTH_COUNT]) -> Addend<V>,
    ) -> ExtendedPoint<V> {
        // For an odd scalar, digit i is +1 if bit i + 1 is set, and the last digit is always +1.
        let odd_scalar = scalar.make_odd();
        let digit_count = self.comb_count * TOOTH_COUNT * self.spacing;
        let mut positive_lanes = [ALL_LANES; 260];
        for position in 1..digit_count {
            positive_lanes[position - 1] = odd_scalar.test_bit(position);
        }

        let mut sum = ExtendedPoint::get_neutral();
        for offset in (0..self.spacing).rev() {
            for comb in 0..self.comb_count {
                let digits = &positive_lanes[offset + comb * TOOTH_COUNT * self.spacing..];
                let negated_lanes = !digits[(TOOTH_COUNT - 1) * self.spacing];
                let mut index_bits = [0; TOOTH_COUNT];
                for tooth in 0..TOOTH_COUNT {
                    index_bits[tooth] = digits[tooth * self.spacing] ^ negated_lanes;
                }
                let needs_t = comb + 1 < self.comb_count;
                sum = sum.add_affine(&select_entry(comb, &index_bits), negated_lanes, needs_t);
            }
            if offset > 0 {
                sum = sum.double_repeatedly(1);
            }
        }
        zeroize::Zeroize::zeroize(&mut positive_lanes);
        sum
    }
}

/// Converts points to table entries with one inversion, and without temporary storage: until then an
/// entry holds z, and x and y times the product of the earlier entries' z. No point of the curve has z = 0.
pub(super) struct AffineBuilder<'a, V: FieldVector> {
    entries: &'a mut Vec<Addend<V>>,
    product: Reduced<V>,
}

impl<'a, V: FieldVector> AffineBuilder<'a, V> {
    /// `entries` must be empty.
    pub(super) fn new(entries: &'a mut Vec<Addend<V>>) -> Self {
        Self { entries, product: with_features!(V, { Reduced::from_small(1) }) }
    }

    pub(super) fn append_points(&mut self, points: &[ExtendedPoint<V>]) {
        with_features!(V, {
            for point in points {
                let (x, y, z) = (point.x.reduce(), point.y.reduce(), point.z.reduce());
                let (x, y) = (x.multiply(&self.product), y.multiply(&self.product));
                self.entries.push(Addend([x.reduce(), y.reduce(), z]));
                self.product = self.product.multiply(&z).reduce();
            }
        })
    }

    pub(super) fn finish(self) {
        with_features!(V, {
            let mut inverse = invert(&self.product);
            for entry in self.entries.iter_mut().rev() {
                let [x, y, z] = entry.0;
                *entry = Addend::from_affine(&x.multiply(&inverse), &y.multiply(&inverse));
                inverse = inverse.multiply(&z).reduce();
            }
        })
    }
}

/// Selects each lane's entry with a binary tree of selections over all 8 or 16 `entries`.
#[inline(always)]
pub(super) fn select_entry<V: FieldVector, const TOOTH_COUNT: usize>(
    entries: &[Addend<V>],
    index_bits: &[LaneMask; TOOTH_COUNT],
) -> Addend<V> {
    const { assert!(matches!(TOOTH_COUNT, 4 | 5)) };
    let masks = [
        V::expand_mask(index_bits[0]),
        V::expand_mask(index_bits[1]),
        V::expand_mask(index_bits[2]),
        V::expand_mask(index_bits[3]),
    ];
    let (groups, _) = entries.as_chunks::<GROUP_ENTRY_COUNT>();
    let mut selected = entries[0];
    for coordinate in 0..3 {
        for limb in 0..LIMB_COUNT {
            let mut candidates = [masks[0]; 2];
            for group in 0..groups.len() {
                let mut pairs = [masks[0]; 4];
                for pair in 0..4 {
                    let if_clear = groups[group][2 * pair].0[coordinate].0[limb];
                    let if_set = groups[group][2 * pair + 1].0[coordinate].0[limb];
                    pairs[pair] = if_clear.select_expanded(masks[0], if_set);
                }
                let lower_half = pairs[0].select_expanded(masks[1], pairs[1]);
                let upper_half = pairs[2].select_expanded(masks[1], pairs[3]);
                candidates[group] = lower_half.select_expanded(masks[2], upper_half);
            }
            selected.0[coordinate].0[limb] = match groups.len() {
                1 => candidates[0],
                _ => candidates[0].select_expanded(masks[3], candidates[1]),
            };
        }
    }
    selected
}
