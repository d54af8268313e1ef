//! A sender's exchanges, from comb tables of the generator and of each layer key.
//!
//! The elements and shared secrets of one layer share vectors and one inversion.

use std::marker::PhantomData;

use curve25519_dalek::constants::X25519_BASEPOINT;
use zeroize::Zeroizing;

use super::edwards::lift_points;
use super::inversion::encode_fractions;
use super::point_table::{PointTable, multiply_tables};
use super::scalar::{ScalarVector, accumulate_scalars};
use super::vector::{FieldVector, with_features};
use crate::x25519::{Exchanges, LayerVisitor, Point, Scalar, WrappingKeys};

pub(super) struct KeyTables<V> {
    /// The table of the generator, followed by that of each layer key.
    tables: Vec<PointTable>,
    limb_layout: PhantomData<V>,
}

impl<V: FieldVector> KeyTables<V> {
    pub(super) fn new(layer_keys: &[Point]) -> Self {
        let points = [&[X25519_BASEPOINT.0], layer_keys].concat();
        let mut tables = PointTable::build_all(&lift_points::<V>(&points));
        tables.truncate(points.len());
        Self { tables, limb_layout: PhantomData }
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
                .map(|(tables, product)| {
                    with_features!(V, { multiply_tables(tables, product).to_montgomery() })
                })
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
