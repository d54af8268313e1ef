//! Peeling consecutive layers with one comb table per packet.
//!
//! Every later element and shared secret of a packet is a multiple of its first element. So the
//! chain multiplies the scalars modulo the group order and evaluates each product from one table.

use std::arch::x86_64::*;
use std::cell::Cell;

use super::Kernel;
use super::comb::CombShape;
use super::edwards::{Addend, lift_points};
use super::inversion::encode_fractions;
use super::lanes::{LANE_COUNT, LIMB_COUNT};
use super::scalar::{ScalarVector, accumulate_scalars};
use crate::x25519::{Backend, DirectChain, Exchanges, PeelingChain, Point, Scalar};

const TOOTH_COUNT: usize = 4;
type Shape = CombShape<TOOTH_COUNT>;

/// A table of 30 KiB per vector, which fits the first-level cache.
const LONG_RUN_SHAPE: Shape = Shape::new(4);
/// Half the table, which is faster for up to `SHORT_RUN_MULTIPLICATIONS`.
const SHORT_RUN_SHAPE: Shape = Shape::new(2);
const SHORT_RUN_MULTIPLICATIONS: usize = 4;

thread_local! {
    /// The storage of the thread's previous block, at most 240 KiB. The allocator would return it to
    /// the operating system, and the next block would take its page faults again.
    static SPARE_TABLES: Cell<Vec<Addend>> = const { Cell::new(Vec::new()) };
}

pub(super) struct CombChain {
    pub(super) exchanges: Exchanges,
    shape: Shape,
    tables: Vec<Addend>,
    /// For each vector, the scalars that take the table's points to the current elements.
    products: Vec<ScalarVector>,
    /// The packets whose first element has no Edwards point, and the chain that handles them.
    unlifted_indices: Vec<usize>,
    unlifted_chain: DirectChain,
}

impl CombChain {
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub(super) fn new(
        kernel: Kernel,
        elements: Vec<Point>,
        layer_scalar: &Scalar,
        multiplication_count: usize,
    ) -> Self {
        let is_short_run = multiplication_count <= SHORT_RUN_MULTIPLICATIONS;
        let shape = if is_short_run { SHORT_RUN_SHAPE } else { LONG_RUN_SHAPE };
        let points = lift_points(&elements);
        let unlifted_indices: Vec<usize> = (0..elements.len())
            .filter(|index| points[index / LANE_COUNT].1 >> (index % LANE_COUNT) & 1 == 0)
            .collect();
        let unlifted_elements = unlifted_indices.iter().map(|&index| elements[index]).collect();
        let mut tables = SPARE_TABLES.take();
        shape.build_tables(&points, &mut tables);
        let mut chain = Self {
            exchanges: Exchanges { elements: elements.into(), shared_secrets: Vec::new().into() },
            shape,
            tables,
            products: vec![ScalarVector::get_cofactor_inverse(); points.len()],
            unlifted_indices,
            unlifted_chain: DirectChain::new(
                Backend::Ifma(kernel),
                unlifted_elements,
                layer_scalar,
            ),
        };
        chain.update_exchanges(false, Some(layer_scalar));
        chain
    }

    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub(super) fn advance_layer(
        &mut self,
        blinding_scalars: &[Scalar],
        layer_scalar: Option<&Scalar>,
    ) {
        if !self.unlifted_indices.is_empty() {
            let scalars: Vec<Scalar> =
                self.unlifted_indices.iter().map(|&index| blinding_scalars[index]).collect();
            self.unlifted_chain.blind_elements(&zeroize::Zeroizing::new(scalars), layer_scalar);
        }
        accumulate_scalars(&mut self.products, blinding_scalars);
        self.update_exchanges(true, layer_scalar);
    }

    /// Computes the elements if `is_blinded`, and the shared secrets if there is a `layer_scalar`,
    /// with one inversion for both.
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn update_exchanges(&mut self, is_blinded: bool, layer_scalar: Option<&Scalar>) {
        let layer_scalars =
            layer_scalar.map(|scalar| ScalarVector::from_clamped(&[*scalar; LANE_COUNT]));
        let (mut fractions, mut secret_fractions) = (Vec::new(), Vec::new());
        for (table, product) in
            self.tables.chunks(self.shape.get_table_length()).zip(&self.products)
        {
            let (combs, _) = table.as_chunks();
            let select_entry = |comb: usize, index_bits: &_| select_entry(&combs[comb], index_bits);
            if is_blinded {
                fractions.push(self.shape.multiply(product, select_entry));
            }
            if let Some(layer_scalars) = &layer_scalars {
                secret_fractions
                    .push(self.shape.multiply(&product.multiply(layer_scalars), select_entry));
            }
        }
        let secret_offset = fractions.len() * LANE_COUNT;
        fractions.append(&mut secret_fractions);
        let points = encode_fractions(&fractions);

        let Exchanges { elements, shared_secrets } = &mut self.exchanges;
        let packet_count = elements.len();
        if is_blinded {
            elements.copy_from_slice(&points[..packet_count]);
        }
        shared_secrets.clear();
        shared_secrets.extend(points[secret_offset..].iter().take(packet_count));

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

impl Drop for CombChain {
    fn drop(&mut self) {
        SPARE_TABLES.set(std::mem::take(&mut self.tables));
    }
}

/// Selects each lane's entry with a binary tree of bitwise selections over all eight entries.
///
/// The compiler turns a blend into a masked load, which a processor may skip for an all-zero mask.
/// `black_box` hides that these vectors are masks, so that every load is unconditional.
#[inline]
#[target_feature(enable = "avx512ifma,avx512dq")]
fn select_entry(
    entries: &[Addend; Shape::ENTRY_COUNT],
    index_bits: &[__mmask8; TOOTH_COUNT],
) -> Addend {
    /// The truth table of `if second { third } else { first }`.
    const BITWISE_SELECT: i32 = 0xb8;
    let masks = std::hint::black_box([
        _mm512_movm_epi64(index_bits[0]),
        _mm512_movm_epi64(index_bits[1]),
        _mm512_movm_epi64(index_bits[2]),
    ]);
    let select = |bit: usize, if_clear, if_set| {
        _mm512_ternarylogic_epi64::<BITWISE_SELECT>(if_clear, masks[bit], if_set)
    };
    let mut selected = entries[0];
    for coordinate in 0..3 {
        for limb in 0..LIMB_COUNT {
            let select_pair = |index: usize| {
                select(
                    0,
                    entries[index].0[coordinate].0[limb],
                    entries[index + 1].0[coordinate].0[limb],
                )
            };
            let lower_half = select(1, select_pair(0), select_pair(2));
            let upper_half = select(1, select_pair(4), select_pair(6));
            selected.0[coordinate].0[limb] = select(2, lower_half, upper_half);
        }
    }
    selected
}
