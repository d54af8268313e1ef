//! The comb table of one point, for lanes that all multiply that point.
//!
//! A table is stored across the lanes, so that a permutation looks up one entry for each lane.

use super::comb::CombShape;
use super::edwards::{Addend, ExtendedPoint};
use super::field::Reduced;
use super::scalar::ScalarVector;
use super::vector::{FieldVector, LIMB_COUNT, LaneMask, LookupRow, with_features};

const TOOTH_COUNT: usize = 5;
const COMB_COUNT: usize = 4;
const SHAPE: CombShape<TOOTH_COUNT> = CombShape::new(COMB_COUNT);

/// One point's combs. A row holds one limb of one coordinate of a comb's 16 entries.
pub(super) struct PointTable([[[LookupRow; LIMB_COUNT]; 3]; COMB_COUNT]);

impl PointTable {
    /// Returns the table of each lane of `points`. It is valid only with the limb layout of `V`.
    pub(super) fn build_all<V: FieldVector>(points: &[(ExtendedPoint<V>, LaneMask)]) -> Vec<Self> {
        let mut entries = Vec::new();
        SHAPE.build_tables(points, &mut entries);
        (entries.chunks(SHAPE.get_table_length()))
            .flat_map(|table| (0..V::LANE_COUNT).map(|lane| Self::from_lane(table, lane)))
            .collect()
    }

    /// Transposes one `lane` of `table`.
    fn from_lane<V: FieldVector>(table: &[Addend<V>], lane: usize) -> Self {
        let mut combs = [[[LookupRow::default(); LIMB_COUNT]; 3]; COMB_COUNT];
        for (rows, entries) in
            combs.iter_mut().zip(table.chunks(CombShape::<TOOTH_COUNT>::ENTRY_COUNT))
        {
            for coordinate in 0..3 {
                for limb in 0..LIMB_COUNT {
                    rows[coordinate][limb].0 = std::array::from_fn(|index| {
                        entries[index].0[coordinate].0[limb].to_lanes()[lane]
                    });
                }
            }
        }
        Self(combs)
    }

    #[inline(always)]
    fn look_up_entries<V: FieldVector>(&self, comb: usize, indices: V) -> Addend<V> {
        let mut entries = Addend([Reduced::from_small(0); 3]);
        for coordinate in 0..3 {
            for limb in 0..LIMB_COUNT {
                entries.0[coordinate].0[limb] =
                    V::look_up(&self.0[comb][coordinate][limb], indices);
            }
        }
        entries
    }
}

/// Multiplies each lane of `scalar` by the point of the table at the same index of `tables`.
pub(super) fn multiply_tables<V: FieldVector>(
    tables: &[&PointTable],
    scalar: &ScalarVector<V>,
) -> ExtendedPoint<V> {
    let boundary_lanes: Vec<usize> =
        (1..tables.len()).filter(|&lane| !std::ptr::eq(tables[lane], tables[lane - 1])).collect();
    with_features!(V, {
        SHAPE.multiply(
            scalar,
            #[inline(always)]
            |comb, index_bits| {
                let mut indices = V::broadcast(0);
                for bit in 0..TOOTH_COUNT - 1 {
                    indices = indices.select(index_bits[bit], indices.add(V::broadcast(1 << bit)));
                }
                let mut selected = tables[0].look_up_entries(comb, indices);
                for &lane in &boundary_lanes {
                    let entries = tables[lane].look_up_entries(comb, indices);
                    for (output, entry) in selected.0.iter_mut().zip(&entries.0) {
                        *output = output.select(LaneMask::MAX << lane, entry);
                    }
                }
                selected
            },
        )
    })
}
