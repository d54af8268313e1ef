//! Peeling consecutive layers with one comb table per packet.
//!
//! Every later element and shared secret of a packet is a multiple of its first element. So the
//! chain multiplies the scalars modulo the group order and evaluates each product from one table.

use std::any::Any;
use std::cell::Cell;

use super::comb::CombShape;
use super::edwards::{Addend, lift_points};
use super::inversion::{Fraction, encode_fractions};
use super::scalar::{ScalarVector, accumulate_scalars};
use super::vector::{FieldVector, LIMB_COUNT, LaneMask, MAX_LANE_COUNT, with_features};
use crate::x25519::{Backend, DirectChain, Exchanges, PeelingChain, Point, Scalar};

const TOOTH_COUNT: usize = 4;
type Shape = CombShape<TOOTH_COUNT>;

/// A table of at most 30 KiB per vector, which fits the first-level cache.
const LONG_RUN_SHAPE: Shape = Shape::new(4);
/// Half the table, which is faster for up to `SHORT_RUN_MULTIPLICATIONS`.
const SHORT_RUN_SHAPE: Shape = Shape::new(2);
const SHORT_RUN_MULTIPLICATIONS: usize = 4;

thread_local! {
    /// The storage of the thread's previous block, at most 240 KiB. The allocator would return it to
    /// the operating system, and the next block would take its page faults again.
    static SPARE_TABLES: Cell<Option<Box<dyn Any>>> = const { Cell::new(None) };
}

pub(super) struct CombChain<V: FieldVector> {
    exchanges: Exchanges,
    shape: Shape,
    tables: Vec<Addend<V>>,
    /// For each vector, the scalars that take the table's points to the current elements.
    products: Vec<ScalarVector<V>>,
    /// The packets whose first element has no Edwards point, and the chain that handles them.
    unlifted_indices: Vec<usize>,
    unlifted_chain: DirectChain,
}

impl<V: FieldVector> CombChain<V> {
    pub(super) fn new(
        backend: &'static dyn Backend,
        elements: Vec<Point>,
        layer_scalar: &Scalar,
        multiplication_count: usize,
    ) -> Self {
        let is_short_run = multiplication_count <= SHORT_RUN_MULTIPLICATIONS;
        let shape = if is_short_run { SHORT_RUN_SHAPE } else { LONG_RUN_SHAPE };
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
            tables,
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

impl<V: FieldVector> PeelingChain for CombChain<V> {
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

impl<V: FieldVector> Drop for CombChain<V> {
    fn drop(&mut self) {
        SPARE_TABLES.set(Some(Box::new(std::mem::take(&mut self.tables))));
    }
}

fn multiply_table<V: FieldVector>(
    shape: Shape,
    table: &[Addend<V>],
    scalar: &ScalarVector<V>,
) -> Fraction<V> {
    with_features!(V, {
        let (combs, _) = table.as_chunks();
        shape
            .multiply(
                scalar,
                #[inline(always)]
                |comb, index_bits| select_entry(&combs[comb], index_bits),
            )
            .to_montgomery()
    })
}

/// Selects each lane's entry with a binary tree of selections over all eight entries.
#[inline(always)]
fn select_entry<V: FieldVector>(
    entries: &[Addend<V>; Shape::ENTRY_COUNT],
    index_bits: &[LaneMask; TOOTH_COUNT],
) -> Addend<V> {
    let masks = [
        V::expand_mask(index_bits[0]),
        V::expand_mask(index_bits[1]),
        V::expand_mask(index_bits[2]),
    ];
    let mut selected = entries[0];
    for coordinate in 0..3 {
        for limb in 0..LIMB_COUNT {
            let mut pairs = [masks[0]; 4];
            for pair in 0..4 {
                let if_set = entries[2 * pair + 1].0[coordinate].0[limb];
                pairs[pair] =
                    entries[2 * pair].0[coordinate].0[limb].select_expanded(masks[0], if_set);
            }
            let lower_half = pairs[0].select_expanded(masks[1], pairs[1]);
            let upper_half = pairs[2].select_expanded(masks[1], pairs[3]);
            selected.0[coordinate].0[limb] = lower_half.select_expanded(masks[2], upper_half);
        }
    }
    selected
}
