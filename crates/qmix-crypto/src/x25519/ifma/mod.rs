//! X25519 on eight points at once, with AVX-512 IFMA. See `journal/x25519-kernel.md`.
//!
//! No branch or memory address depends on a scalar or on a product. The only data-dependent branch
//! is on whether an input element is on the curve, which anyone who has the packet can compute.

#![allow(unsafe_code)]
// Indexed loops over limbs mirror the formulas and unroll reliably inside `target_feature` code.
#![allow(clippy::needless_range_loop)]

mod comb;
mod edwards;
mod field;
mod inversion;
mod ladder;
mod lanes;
mod peeling;
mod scalar;
mod wrapping;

use zeroize::Zeroizing;

use super::{Exchanges, LayerVisitor, PeelingChain, Point, Scalar, WrappingKeys};

/// Proof that the processor has the instructions that this module uses.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Kernel(());

impl Kernel {
    pub(super) fn detect() -> Option<Self> {
        (is_x86_feature_detected!("avx512ifma") && is_x86_feature_detected!("avx512dq"))
            .then_some(Self(()))
    }

    pub(super) fn multiply_pairs(
        self,
        scalars: &[Scalar],
        points: &[Point],
    ) -> Zeroizing<Vec<Point>> {
        // SAFETY: `self` proves that the processor has the target features.
        unsafe { ladder::multiply_pairs(scalars, points) }
    }

    pub(super) fn start_peeling(
        self,
        elements: Vec<Point>,
        layer_scalar: &Scalar,
        multiplication_count: usize,
    ) -> Box<dyn PeelingChain> {
        // SAFETY: `self` proves that the processor has the target features.
        Box::new(unsafe {
            peeling::CombChain::new(self, elements, layer_scalar, multiplication_count)
        })
    }

    pub(super) fn prepare_wrapping(self, layer_keys: &[Point]) -> Box<dyn WrappingKeys> {
        // SAFETY: `self` proves that the processor has the target features.
        Box::new(unsafe { wrapping::KeyTables::new(layer_keys) })
    }
}

impl PeelingChain for peeling::CombChain {
    fn get_exchanges(&self) -> &Exchanges {
        &self.exchanges
    }

    fn blind_elements(&mut self, blinding_scalars: &[Scalar], next_layer_scalar: Option<&Scalar>) {
        // SAFETY: the constructor of `self` requires the same target features.
        unsafe { self.advance_layer(blinding_scalars, next_layer_scalar) }
    }
}

impl WrappingKeys for wrapping::KeyTables {
    fn compute_exchanges(&self, ephemeral_scalars: &[Scalar], visitor: &mut LayerVisitor) {
        // SAFETY: the constructor of `self` requires the same target features.
        unsafe { self.visit_layers(ephemeral_scalars, visitor) }
    }
}
