//! The portable backend, on AWS-LC and curve25519-dalek.

use aws_lc_rs::agreement::{self, PrivateKey, UnparsedPublicKey, X25519};
use curve25519_dalek::Scalar as ReducedScalar;
use curve25519_dalek::scalar::clamp_integer;
use subtle::{Choice, ConditionallySelectable};
use zeroize::Zeroizing;

use super::uniform::{UniformEncoding, decode_point};
use super::{
    Backend, DirectChain, Exchanges, LayerVisitor, PeelingChain, Point, Scalar, WrappingKeys,
    read_point,
};

/// Multiplies the generator by `scalar`.
pub(crate) fn compute_public_key(scalar: &Scalar) -> Point {
    get_public_key(&import_scalar(scalar))
}

/// Returns the products of `scalar` with the generator and with `recipient`.
pub(crate) fn encapsulate(scalar: &Scalar, recipient: &Point) -> (Point, Zeroizing<Point>) {
    let key = import_scalar(scalar);
    (get_public_key(&key), multiply_point(&key, recipient).into())
}

pub(super) struct Library;

impl Backend for Library {
    fn get_name(&self) -> &'static str {
        "library"
    }

    fn multiply_all(&self, scalar: &Scalar, points: &[Point]) -> Zeroizing<Vec<Point>> {
        let key = import_scalar(scalar);
        Zeroizing::new(points.iter().map(|point| multiply_point(&key, point)).collect())
    }

    fn multiply_pairs(&self, scalars: &[Scalar], points: &[Point]) -> Zeroizing<Vec<Point>> {
        let products = scalars
            .iter()
            .zip(points)
            .map(|(scalar, point)| multiply_point(&import_scalar(scalar), point));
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

fn import_scalar(scalar: &Scalar) -> PrivateKey {
    PrivateKey::from_private_key(&X25519, scalar).expect("any 32 bytes are an X25519 secret key")
}

fn get_public_key(key: &PrivateKey) -> Point {
    read_point(key.compute_public_key().expect("an X25519 key has a public key").as_ref())
}

fn multiply_point(key: &PrivateKey, point: &Point) -> Point {
    // AWS-LC reports an all-zero product as an error.
    agreement::agree(key, UnparsedPublicKey::new(&X25519, point), (), |bytes| Ok(read_point(bytes)))
        .unwrap_or_default()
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
