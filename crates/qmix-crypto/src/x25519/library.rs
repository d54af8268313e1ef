//! The backend for any processor, on [`crate::primitives`] and curve25519-dalek.

use curve25519_dalek::Scalar as ReducedScalar;
use curve25519_dalek::scalar::clamp_integer;
use subtle::{Choice, ConditionallySelectable};
use zeroize::Zeroizing;

use super::uniform::{UniformEncoding, decode_point};
use super::{
    Backend, DirectChain, Exchanges, LayerVisitor, PeelingChain, Point, Scalar, WrappingKeys,
};
use crate::primitives::X25519Key;

/// Multiplies the generator by `scalar`.
pub(crate) fn compute_public_key(scalar: &Scalar) -> Point {
    X25519Key::new(scalar).get_public()
}

/// Returns the products of `scalar` with the generator and with `recipient`.
pub(crate) fn encapsulate(scalar: &Scalar, recipient: &Point) -> (Point, Zeroizing<Point>) {
    let key = X25519Key::new(scalar);
    (key.get_public(), key.multiply_point(recipient).into())
}

pub(super) struct Library;

impl Backend for Library {
    fn get_name(&self) -> &'static str {
        "library"
    }

    fn multiply_all(&self, scalar: &Scalar, points: &[Point]) -> Zeroizing<Vec<Point>> {
        let key = X25519Key::new(scalar);
        Zeroizing::new(points.iter().map(|point| key.multiply_point(point)).collect())
    }

    fn multiply_pairs(&self, scalars: &[Scalar], points: &[Point]) -> Zeroizing<Vec<Point>> {
        let products = scalars
            .iter()
            .zip(points)
            .map(|(scalar, point)| X25519Key::new(scalar).multiply_point(point));
        Zeroizing::new(products.collect())
    }

    fn start_peeling(
        &'static self,
        elements: Vec<Point>,
        layer_scalar: &Scalar,
        _multiplication_count: usize,
    ) -> Box<dyn PeelingChain> {
        Box::new(DirectChain::new(&Self, elements, layer_scalar))
    }

    fn map_representatives(&self, representatives: &[[u8; 32]]) -> Zeroizing<Vec<Point>> {
        Zeroizing::new(representatives.iter().map(elligator2::from_representative).collect())
    }

    fn decode_points(&self, encodings: &[UniformEncoding]) -> Zeroizing<Vec<Point>> {
        Zeroizing::new(encodings.iter().map(decode_point).collect())
    }

    fn prepare_wrapping(&self, layer_keys: &[Point]) -> Box<dyn WrappingKeys> {
        Box::new(LibraryKeys(layer_keys.to_vec()))
    }
}

struct LibraryKeys(Vec<Point>);

impl WrappingKeys for LibraryKeys {
    fn compute_exchanges(&self, ephemeral_scalars: &[Scalar], visitor: &mut LayerVisitor) {
        // Each quotient is the product of a packet's clamped scalars so far, divided by 8.
        let cofactor_inverse = ReducedScalar::from(8_u8).invert();
        let mut quotients = Zeroizing::new(vec![cofactor_inverse; ephemeral_scalars.len()]);
        let mut factors = Zeroizing::new(ephemeral_scalars.to_vec());
        for (layer, key) in self.0.iter().enumerate() {
            let (elements, shared_secrets): (Vec<_>, Vec<_>) = (quotients
                .iter_mut()
                .zip(&*factors))
            .map(|(quotient, factor)| {
                *quotient *= ReducedScalar::from_bytes_mod_order(clamp_integer(*factor));
                let (element, shared_secret) = encapsulate(&find_clamped_scalar(quotient), key);
                (element, *shared_secret)
            })
            .unzip();
            let exchanges =
                Exchanges { elements: elements.into(), shared_secrets: shared_secrets.into() };
            factors = visitor(layer, &exchanges);
        }
    }
}

/// Returns a scalar that clamping leaves unchanged and that acts like 8 times `quotient`.
///
/// X25519 cannot distinguish a scalar from its negation. Either `quotient` or its negation is
/// between 2^251 and 2^252, except with probability 2^-126, and 8 times such a value is clamped.
fn find_clamped_scalar(quotient: &ReducedScalar) -> Zeroizing<Scalar> {
    let has_bit_251 = Choice::from(quotient.as_bytes()[31] >> 3 & 1);
    let selected = ReducedScalar::conditional_select(&-quotient, quotient, has_bit_251);
    let (mut scalar, mut carry) = (Zeroizing::new(selected.to_bytes()), 0);
    for byte in scalar.iter_mut() {
        (*byte, carry) = (*byte << 3 | carry, *byte >> 5);
    }
    scalar
}
