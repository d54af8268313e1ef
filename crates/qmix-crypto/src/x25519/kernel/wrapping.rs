//! A sender's exchanges, from comb tables of the generator and of each layer key.
//!
//! A table is stored across the lanes, so that a permutation looks up one entry for each lane. The
//! elements and shared secrets of one layer share vectors and one inversion.

use std::marker::PhantomData;

use curve25519_dalek::constants::X25519_BASEPOINT;
use zeroize::Zeroizing;

use super::comb::CombShape;
use super::edwards::{Addend, lift_points};
use super::field::Reduced;
use super::inversion::{Fraction, encode_fractions};
use super::scalar::{ScalarVector, accumulate_scalars};
use super::vector::{FieldVector, LIMB_COUNT, LaneMask, LookupRow, with_features};
use crate::x25519::{Exchanges, LayerVisitor, Point, Scalar, WrappingKeys};

const TOOTH_COUNT: usize = 5;
const COMB_COUNT: usize = 4;
const SHAPE: CombShape<TOOTH_COUNT> = CombShape::new(COMB_COUNT);

/// One point's combs. A row holds one limb of one coordinate of a comb's 16 entries.
struct PointTable([[[LookupRow; LIMB_COUNT]; 3]; COMB_COUNT]);

pub(super) struct KeyTables<V> {
    /// The table of the generator, followed by that of each layer key.
    tables: Vec<PointTable>,
    limb_layout: PhantomData<V>,
}

impl<V: FieldVector> KeyTables<V> {
    pub(super) fn new(layer_keys: &[Point]) -> Self {
        let points = [&[X25519_BASEPOINT.0], layer_keys].concat();
        let mut entries = Vec::new();
        SHAPE.build_tables(&lift_points::<V>(&points), &mut entries);
        let tables = (0..points.len()).map(|index| {
            let table = &entries[index / V::LANE_COUNT * SHAPE.get_table_length()..];
            PointTable::from_lane(table, index % V::LANE_COUNT)
        });
        Self { tables: tables.collect(), limb_layout: PhantomData }
    }
}

impl<V: FieldVector> WrappingKeys for KeyTables<V> {
    fn compute_exchanges(&self, ephemeral_scalars: &[Scalar], visitor: &mut LayerVisitor) {
        // The lanes hold the element of each packet, followed by the shared secret of each.
        let packet_count = ephemeral_scalars.len();
        let vector_count = (2 * packet_count).div_ceil(V::LANE_COUNT);
        let mut products = vec![ScalarVector::<V>::get_cofactor_inverse(); vector_count];
        let mut factors = Zeroizing::new(ephemeral_scalars.to_vec());
        for (layer, key_table) in self.tables[1..].iter().enumerate() {
            accumulate_scalars(&mut products, &Zeroizing::new(factors.repeat(2)));
            let mut lane_tables = vec![&self.tables[0]; packet_count];
            lane_tables.resize(2 * packet_count, key_table);
            let fractions: Vec<_> = (lane_tables.chunks(V::LANE_COUNT).zip(&products))
                .map(|(tables, product)| multiply_tables(tables, product))
                .collect();
            let points = encode_fractions(&fractions);
            let exchanges = Exchanges {
                elements: points[..packet_count].to_vec().into(),
                shared_secrets: points[packet_count..][..packet_count].to_vec().into(),
            };
            factors = visitor(layer, &exchanges);
        }
    }
}

impl PointTable {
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
fn multiply_tables<V: FieldVector>(
    tables: &[&PointTable],
    scalar: &ScalarVector<V>,
) -> Fraction<V> {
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
