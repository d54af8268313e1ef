//! Multiplication of one point by many scalars with a signed multi-comb (Hamburg, 2012).
//!
//! An odd scalar is written with digits +1 and -1. A comb takes `TOOTH_COUNT` digits, `spacing`
//! positions apart, and one table lookup gives their sum. The table holds only the sums whose last
//! digit is +1; the others are their negations. Building it takes the doublings that a ladder
//! would repeat for every scalar.

use super::edwards::{Addend, ExtendedPoint, PointPair};
use super::field::Reduced;
use super::inversion::invert;
use super::scalar::ScalarVector;
use super::vector::{ALL_LANES, FieldVector, LIMB_COUNT, LaneMask, with_features};

/// The bit length of the scalars that [`ScalarVector::make_odd`] returns.
const SCALAR_BITS: usize = 254;

/// More combs mean a larger table and fewer doublings per multiplication.
#[derive(Clone, Copy)]
pub(super) struct CombShape<const TOOTH_COUNT: usize> {
    comb_count: usize,
    spacing: usize,
}

impl<const TOOTH_COUNT: usize> CombShape<TOOTH_COUNT> {
    /// The number of table entries of one comb.
    pub(super) const ENTRY_COUNT: usize = 1 << (TOOTH_COUNT - 1);

    /// One comb of consecutive digits, whose table has the odd multiples of a point.
    pub(super) const WINDOW: Self = Self { comb_count: 1, spacing: 1 };

    pub(super) const fn new(comb_count: usize) -> Self {
        let spacing = SCALAR_BITS.div_ceil(comb_count * TOOTH_COUNT);
        assert!(comb_count * TOOTH_COUNT * spacing <= 260, "a scalar vector has 260 bits");
        Self { comb_count, spacing }
    }

    pub(super) const fn get_table_length(self) -> usize {
        self.comb_count * Self::ENTRY_COUNT
    }

    /// Replaces `entries` with the concatenated tables of `points`, in the order of [`encode_digits`].
    pub(super) fn build_tables<V: FieldVector>(
        self,
        points: &[(ExtendedPoint<V>, LaneMask)],
        entries: &mut Vec<Addend<V>>,
    ) {
        with_features!(V, {
            entries.clear();
            entries.reserve(points.len() * self.get_table_length());
            // All entries share one inversion. Until then, they hold x and y times the product of all
            // denominators so far, and one of those. No point of the curve has a denominator of 0.
            let mut product = Reduced::from_small(1);
            for (point, _) in points {
                let mut teeth = [*point; TOOTH_COUNT];
                for position in 1..self.comb_count * TOOTH_COUNT {
                    let previous = &teeth[(position - 1) % TOOTH_COUNT];
                    teeth[position % TOOTH_COUNT] = previous.double_repeatedly(self.spacing);
                    if position % TOOTH_COUNT == TOOTH_COUNT - 1 {
                        append_comb(&teeth, &mut product, entries);
                    }
                }
            }
            let mut inverse = invert(&product);
            for pair in entries.chunks_mut(2).rev() {
                let pair_inverse = inverse;
                for entry in pair {
                    let [x, y, denominator] = entry.0;
                    *entry =
                        Addend::from_affine(&x.multiply(&pair_inverse), &y.multiply(&pair_inverse));
                    inverse = inverse.multiply(&denominator).reduce();
                }
            }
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
                let (index_bits, negated_lanes) =
                    encode_digits(std::array::from_fn(|tooth| digits[tooth * self.spacing]));
                let entry = select_entry(comb, &index_bits);
                if offset + 1 == self.spacing && comb == 0 {
                    sum = ExtendedPoint::from_addend(&entry, negated_lanes);
                } else {
                    sum.add_affine(&entry, negated_lanes, comb + 1 < self.comb_count);
                }
            }
            if offset > 0 {
                sum.double_in_place(1);
            }
        }
        zeroize::Zeroize::zeroize(&mut positive_lanes);
        sum
    }
}

/// Takes the lanes in which each tooth has the digit +1. Returns the lanes in which each bit of the
/// entry's index is set, and those in which the entry is negated.
///
/// Bit 0 is set if tooth 1 has the last tooth's digit, bit 1 if the teeth 0 and 1 differ, and a higher
/// bit if that tooth has the last one's digit.
#[inline(always)]
pub(super) fn encode_digits<const TOOTH_COUNT: usize>(
    digits: [LaneMask; TOOTH_COUNT],
) -> ([LaneMask; TOOTH_COUNT], LaneMask) {
    let negated_lanes = !digits[TOOTH_COUNT - 1];
    let mut index_bits = digits.map(|lanes| lanes ^ negated_lanes);
    (index_bits[0], index_bits[1]) = (index_bits[1], digits[0] ^ digits[1]);
    (index_bits, negated_lanes)
}

/// Appends the entries of the comb of `teeth`, and multiplies `product` by their denominators.
fn append_comb<V: FieldVector, const TOOTH_COUNT: usize>(
    teeth: &[ExtendedPoint<V>; TOOTH_COUNT],
    product: &mut Reduced<V>,
    entries: &mut Vec<Addend<V>>,
) {
    let mut upper_sums = vec![teeth[TOOTH_COUNT - 1]];
    for tooth in teeth[2..TOOTH_COUNT - 1].iter().rev() {
        let operand = tooth.to_operand();
        let pairs = upper_sums.iter().map(|sum| sum.subtract_and_add(&operand));
        upper_sums = pairs.flat_map(|pair| pair.to_points()).collect();
    }
    let [difference, sum] = teeth[1].subtract_and_add(&teeth[0].to_operand()).to_points();
    let lower_sums = [sum.to_operand(), difference.to_operand()];
    with_features!(V, {
        for upper_sum in &upper_sums {
            for lower_sum in &lower_sums {
                let PointPair { numerators, denominators } = upper_sum.subtract_and_add(lower_sum);
                let factors = [
                    denominators[0].multiply(product).reduce(),
                    denominators[1].multiply(product).reduce(),
                ];
                *product = factors[0].multiply(&denominators[1]).reduce();
                for index in 0..2 {
                    let x = numerators[index][0].multiply(&factors[1 - index]).reduce();
                    let y = numerators[index][1].multiply(&factors[index]).reduce();
                    entries.push(Addend([x, y, denominators[index]]));
                }
            }
        }
    })
}

/// Selects each lane's entry with a binary tree of selections over all 8 or 16 `entries`.
#[inline(always)]
pub(super) fn select_entry<V: FieldVector, const TOOTH_COUNT: usize>(
    entries: &[Addend<V>],
    index_bits: &[LaneMask; TOOTH_COUNT],
) -> Addend<V> {
    const { assert!(matches!(TOOTH_COUNT, 4 | 5)) };
    let (groups, _) = entries[..CombShape::<TOOTH_COUNT>::ENTRY_COUNT].as_chunks();
    let masks = [
        V::expand_mask(index_bits[0]),
        V::expand_mask(index_bits[1]),
        V::expand_mask(index_bits[2]),
    ];
    let group_mask = V::expand_mask(index_bits[3]);
    let mut selected = Addend([Reduced([group_mask; LIMB_COUNT]); 3]);
    for coordinate in 0..3 {
        for limb in 0..LIMB_COUNT {
            let mut value = V::select_limb(&groups[0], coordinate, limb, &masks);
            if TOOTH_COUNT == 5 {
                let if_set = V::select_limb(&groups[1], coordinate, limb, &masks);
                value = value.select_expanded(group_mask, if_set);
            }
            selected.0[coordinate].0[limb] = value;
        }
    }
    selected
}
