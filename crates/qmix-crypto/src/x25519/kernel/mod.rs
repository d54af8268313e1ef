//! X25519 on one point per vector lane. See `journal/x25519-kernel.md`.
//!
//! The algorithms are generic over the traits of `vector`, which `ifma` and `avx2` implement.
//!
//! No branch or memory address depends on a scalar or on a product. The only data-dependent branch
//! is on whether an input element is on the curve, which anyone who has the packet can compute.

// Indexed loops over limbs mirror the formulas, and unlike closures they inherit target features.
#![allow(clippy::needless_range_loop)]

mod avx2;
mod comb;
mod edwards;
mod elligator;
mod field;
mod ifma;
mod inversion;
mod ladder;
mod lanes;
mod peeling;
mod point_table;
mod scalar;
mod signatures;
mod vector;
mod wrapping;

use std::marker::PhantomData;
use std::sync::OnceLock;

use zeroize::Zeroizing;

use super::ed25519::{self, EdwardsEncoding, SignedDigest};
use super::{Backend, DirectChain, PeelingChain, Point, Scalar, UniformEncoding, WrappingKeys};
use point_table::PointTable;
use vector::FieldVector;

/// Returns the vector backends that the processor supports, fastest first.
pub(super) fn detect_backends() -> impl Iterator<Item = &'static dyn Backend> {
    [ifma::detect_backend(), avx2::detect_backend()].into_iter().flatten()
}

/// The libraries are faster for fewer keys or signatures than this.
const MIN_ED25519_COUNT: usize = 8;

struct Kernel<V> {
    generator_table: OnceLock<PointTable>,
    limb_layout: PhantomData<V>,
}

impl<V> Kernel<V> {
    const fn new() -> Self {
        Self { generator_table: OnceLock::new(), limb_layout: PhantomData }
    }
}

impl<V: FieldVector> Backend for Kernel<V> {
    fn get_name(&self) -> &'static str {
        V::BACKEND_NAME
    }

    fn multiply_all(&self, scalar: &Scalar, points: &[Point]) -> Zeroizing<Vec<Point>> {
        self.multiply_pairs(&Zeroizing::new(vec![*scalar; points.len()]), points)
    }

    fn multiply_pairs(&self, scalars: &[Scalar], points: &[Point]) -> Zeroizing<Vec<Point>> {
        ladder::multiply_pairs::<V>(scalars, points)
    }

    fn start_peeling(
        &'static self,
        elements: Vec<Point>,
        layer_scalar: &Scalar,
        multiplication_count: usize,
    ) -> Box<dyn PeelingChain> {
        if multiplication_count < 2 {
            return Box::new(DirectChain::new(self, elements, layer_scalar));
        }
        peeling::start_chain::<V>(self, elements, layer_scalar, multiplication_count)
    }

    fn map_representatives(&self, representatives: &[[u8; 32]]) -> Zeroizing<Vec<Point>> {
        elligator::map_representatives::<V>(representatives)
    }

    fn decode_points(&self, encodings: &[UniformEncoding]) -> Zeroizing<Vec<Point>> {
        let generator_table =
            self.generator_table.get_or_init(elligator::build_generator_table::<V>);
        elligator::decode_points::<V>(generator_table, encodings)
    }

    fn verify_signatures(&self, items: &[SignedDigest]) -> bool {
        match items.len() {
            ..MIN_ED25519_COUNT => ed25519::verify_signatures(items),
            _ => signatures::verify_signatures::<V>(items),
        }
    }

    fn convert_keys(&self, keys: &[EdwardsEncoding]) -> Vec<Point> {
        match keys.len() {
            ..MIN_ED25519_COUNT => ed25519::convert_keys(keys),
            _ => signatures::convert_keys::<V>(keys),
        }
    }

    fn prepare_wrapping(&self, layer_keys: &[Point]) -> Box<dyn WrappingKeys> {
        Box::new(wrapping::KeyTables::<V>::new(layer_keys))
    }
}
