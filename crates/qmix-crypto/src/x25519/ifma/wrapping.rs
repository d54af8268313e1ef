//! A sender's exchanges, from comb tables of the generator and of each layer key.
//!
//! All lanes multiply the same point, so a table is stored across the lanes and one permutation
//! instruction per limb looks up eight entries at once.

use std::arch::x86_64::*;

use curve25519_dalek::constants::X25519_BASEPOINT;

use super::comb::CombShape;
use super::edwards::{Addend, lift_points};
use super::field::Reduced;
use super::inversion::{Fraction, encode_fractions};
use super::lanes::*;
use super::scalar::{ScalarVector, accumulate_scalars};
use crate::x25519::{Exchanges, LayerVisitor, Point, Scalar};

const TOOTH_COUNT: usize = 5;
const COMB_COUNT: usize = 4;
const SHAPE: CombShape<TOOTH_COUNT> = CombShape::new(COMB_COUNT);

/// One point's combs. The 16 entries of a comb are the lanes of two addends.
struct PointTable([[Addend; 2]; COMB_COUNT]);

/// The table of the generator, followed by that of each layer key.
pub(super) struct KeyTables(Vec<PointTable>);

impl KeyTables {
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub(super) fn new(layer_keys: &[Point]) -> Self {
        let points = [&[X25519_BASEPOINT.0], layer_keys].concat();
        let mut entries = Vec::new();
        SHAPE.build_tables(&lift_points(&points), &mut entries);
        let tables = (entries.chunks(SHAPE.get_table_length()))
            .flat_map(|table| (0..LANE_COUNT).map(|lane| PointTable::from_lane(table, lane)));
        Self(tables.take(points.len()).collect())
    }

    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub(super) fn visit_layers(&self, ephemeral_scalars: &[Scalar], visitor: &mut LayerVisitor) {
        let packet_count = ephemeral_scalars.len();
        let vector_count = packet_count.div_ceil(LANE_COUNT);
        let mut products = vec![ScalarVector::get_cofactor_inverse(); vector_count];
        accumulate_scalars(&mut products, ephemeral_scalars);
        for (layer, key_table) in self.0[1..].iter().enumerate() {
            let mut fractions = Vec::with_capacity(2 * vector_count);
            for table in [&self.0[0], key_table] {
                for product in &products {
                    fractions.push(table.multiply(product));
                }
            }
            let points = encode_fractions(&fractions);
            let exchanges = Exchanges {
                elements: points[..packet_count].to_vec().into(),
                shared_secrets: points[vector_count * LANE_COUNT..][..packet_count].to_vec().into(),
            };
            accumulate_scalars(&mut products, &visitor(layer, &exchanges));
        }
    }
}

impl PointTable {
    /// Transposes one `lane` of `table`.
    fn from_lane(table: &[Addend], lane: usize) -> Self {
        let mut combs = [[table[0]; 2]; COMB_COUNT];
        for (output, entries) in combs.as_flattened_mut().iter_mut().zip(table.chunks(LANE_COUNT)) {
            for coordinate in 0..3 {
                for limb in 0..LIMB_COUNT {
                    output.0[coordinate].0[limb] = pack_lanes(std::array::from_fn(|index| {
                        unpack_lanes(entries[index].0[coordinate].0[limb])[lane]
                    }));
                }
            }
        }
        Self(combs)
    }

    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn multiply(&self, scalar: &ScalarVector) -> Fraction {
        SHAPE.multiply(scalar, |comb, index_bits| {
            let mut indices = ZERO_VECTOR;
            for bit in 0..TOOTH_COUNT - 1 {
                indices =
                    _mm512_mask_or_epi64(indices, index_bits[bit], indices, broadcast(1 << bit));
            }
            let [lower, upper] = &self.0[comb];
            let mut selected = Addend([Reduced::ZERO; 3]);
            for coordinate in 0..3 {
                let (lower, upper) = (&lower.0[coordinate].0, &upper.0[coordinate].0);
                for limb in 0..LIMB_COUNT {
                    selected.0[coordinate].0[limb] =
                        _mm512_permutex2var_epi64(lower[limb], indices, upper[limb]);
                }
            }
            selected
        })
    }
}
