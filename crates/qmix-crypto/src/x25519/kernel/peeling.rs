//! Peeling consecutive layers with one comb table per packet.
//!
//! Every later element and shared secret of a packet is a multiple of its first element. So the
//! chain multiplies the scalars modulo the group order and evaluates each product from one table.

use std::any::Any;
use std::cell::Cell;
use std::sync::Arc;

use super::comb::{CombShape, select_entry};
use super::edwards::{Addend, lift_points};
use super::inversion::{Fraction, encode_fractions};
use super::scalar::{ScalarVector, accumulate_scalars};
use super::vector::{FieldVector, MAX_LANE_COUNT, with_features};
use crate::x25519::{Backend, DirectChain, Exchanges, PeelingChain, Point, Scalar};

/// A table of at most 30 KiB per vector, which fits the first-level cache.
const LONG_RUN_SHAPE: CombShape<4> = CombShape::new(4);
/// Half the table, which is faster for up to `SHORT_RUN_MULTIPLICATIONS`.
const SHORT_RUN_SHAPE: CombShape<4> = CombShape::new(2);
const SHORT_RUN_MULTIPLICATIONS: usize = 4;
/// One and a half times the table, for 51 additions instead of 64.
const WIDE_SHAPE: CombShape<5> = CombShape::new(3);

thread_local! {
    /// The storage of the thread's previous block, at most 360 KiB. The allocator would return it to
    /// the operating system, and the next block would take its page faults again.
    static SPARE_TABLES: Cell<Option<Box<dyn Any>>> = const { Cell::new(None) };
}

/// Starts the chain with the fastest comb for `multiplication_count` multiplications per packet.
pub(super) fn start_chain<V: FieldVector>(
    backend: &'static dyn Backend,
    elements: Vec<Point>,
    layer_scalar: &Scalar,
    multiplication_count: usize,
) -> Box<dyn PeelingChain> {
    if V::MIN_WIDE_COMB_MULTIPLICATIONS.is_some_and(|count| multiplication_count >= count) {
        return Box::new(CombChain::<V, _>::new(backend, elements, layer_scalar, WIDE_SHAPE));
    }
    let is_short_run = multiplication_count <= SHORT_RUN_MULTIPLICATIONS;
    let shape = if is_short_run { SHORT_RUN_SHAPE } else { LONG_RUN_SHAPE };
    Box::new(CombChain::<V, _>::new(backend, elements, layer_scalar, shape))
}

#[derive(Clone)]
struct CombChain<V: FieldVector, const TOOTH_COUNT: usize> {
    exchanges: Exchanges,
    shape: CombShape<TOOTH_COUNT>,
    tables: Arc<Vec<Addend<V>>>,
    /// For each vector, the scalars that take the table's points to the current elements.
    products: Vec<ScalarVector<V>>,
    /// The packets whose first element has no Edwards point, and the chain that handles them.
    unlifted_indices: Vec<usize>,
    unlifted_chain: DirectChain,
}

impl<V: FieldVector, const TOOTH_COUNT: usize> CombChain<V, TOOTH_COUNT> {
    fn new(
        backend: &'static dyn Backend,
        elements: Vec<Point>,
        layer_scalar: &Scalar,
        shape: CombShape<TOOTH_COUNT>,
    ) -> Self {
        let points = lift_points(&elements);
        let unlifted_indices: Vec<usize> = (0..elements.len())
            .filter(|index| points[index / V::LANE_COUNT].1 >> (index % V::LANE_COUNT) & 1 == 0)
            .collect();
        let unlifted_elements = unlifted_indices.iter().map(|&index| elements[index]).collect();
        let spare_tables = SPARE_TABLES.take().and_then(|tables| tables.downcast().ok());
        let mut tables: Vec<Addend<V>> = *spare_tables.unwrap_or_default();
        shape.build_tables(&points, &mut tables);
        let mut chain = Self {
            exchanges: Exchanges { elements: elements.into(), shared_secrets: Vec::new().into() },
            shape,
            tables: Arc::new(tables),
            products: vec![ScalarVector::get_cofactor_inverse(); points.len()],
            unlifted_indices,
            unlifted_chain: DirectChain::new(backend, unlifted_elements, layer_scalar),
        };
        chain.update_exchanges(false, Some(layer_scalar));
        chain
    }

    /// Computes the elements if `is_blinded`, and the shared secrets if there is a `layer_scalar`,
    /// with one inversion for both.
    fn update_exchanges(&mut self, is_blinded: bool, layer_scalar: Option<&Scalar>) {
        let layer_scalars =
            layer_scalar.map(|scalar| ScalarVector::from_clamped(&[*scalar; MAX_LANE_COUNT]));
        // A reallocation would leave secrets behind.
        let mut fractions = Vec::with_capacity(2 * self.products.len());
        for (table, product) in
            self.tables.chunks(self.shape.get_table_length()).zip(&self.products)
        {
            if is_blinded {
                fractions.push(multiply_table(self.shape, table, product));
            }
            if let Some(layer_scalars) = &layer_scalars {
                fractions.push(multiply_table(self.shape, table, &product.multiply(layer_scalars)));
            }
        }
        let points = encode_fractions(&fractions);

        let Exchanges { elements, shared_secrets } = &mut self.exchanges;
        shared_secrets.resize(layer_scalar.map_or(0, |_| elements.len()), [0; 32]);
        let mut vectors = points.chunks(V::LANE_COUNT);
        for start in (0..elements.len()).step_by(V::LANE_COUNT) {
            for (outputs, is_computed) in
                [(&mut *elements, is_blinded), (&mut *shared_secrets, layer_scalar.is_some())]
            {
                if is_computed && let Some(vector) = vectors.next() {
                    outputs[start..]
                        .iter_mut()
                        .zip(vector)
                        .for_each(|(output, point)| *output = *point);
                }
            }
        }

        let unlifted = self.unlifted_chain.get_exchanges();
        for (outputs, results) in
            [(elements, &unlifted.elements), (shared_secrets, &unlifted.shared_secrets)]
        {
            for (&index, result) in self.unlifted_indices.iter().zip(results.iter()) {
                outputs[index] = *result;
            }
        }
    }
}

impl<V: FieldVector, const TOOTH_COUNT: usize> PeelingChain for CombChain<V, TOOTH_COUNT> {
    fn clone_chain(&self) -> Box<dyn PeelingChain> {
        Box::new(self.clone())
    }

    fn get_exchanges(&self) -> &Exchanges {
        &self.exchanges
    }

    fn blind_elements(&mut self, blinding_scalars: &[Scalar], layer_scalar: Option<&Scalar>) {
        if !self.unlifted_indices.is_empty() {
            let scalars: Vec<Scalar> =
                self.unlifted_indices.iter().map(|&index| blinding_scalars[index]).collect();
            self.unlifted_chain.blind_elements(&zeroize::Zeroizing::new(scalars), layer_scalar);
        }
        accumulate_scalars(&mut self.products, blinding_scalars);
        self.update_exchanges(true, layer_scalar);
    }
}

impl<V: FieldVector, const TOOTH_COUNT: usize> Drop for CombChain<V, TOOTH_COUNT> {
    fn drop(&mut self) {
        if let Some(tables) = Arc::get_mut(&mut self.tables) {
            SPARE_TABLES.set(Some(Box::new(std::mem::take(tables))));
        }
    }
}

fn multiply_table<V: FieldVector, const TOOTH_COUNT: usize>(
    shape: CombShape<TOOTH_COUNT>,
    table: &[Addend<V>],
    scalar: &ScalarVector<V>,
) -> Fraction<V> {
    with_features!(V, {
        let entry_count = CombShape::<TOOTH_COUNT>::ENTRY_COUNT;
        shape
            .multiply(
                scalar,
                #[inline(always)]
                |comb, index_bits| {
                    select_entry(&table[comb * entry_count..][..entry_count], index_bits)
                },
            )
            .to_montgomery()
    })
}
