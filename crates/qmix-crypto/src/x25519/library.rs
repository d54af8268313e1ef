//! The portable backend, on AWS-LC and curve25519-dalek.

use aws_lc_rs::agreement::{self, PrivateKey, UnparsedPublicKey, X25519};
use curve25519_dalek::scalar::clamp_integer;
use curve25519_dalek::{MontgomeryPoint, Scalar as ReducedScalar};
use zeroize::Zeroizing;

use super::{Exchanges, LayerVisitor, Point, Scalar, WrappingKeys, read_point};

/// Multiplies the generator by `scalar`.
pub(crate) fn compute_public_key(scalar: &Scalar) -> Point {
    get_public_key(&import_scalar(scalar))
}

/// Returns the products of `scalar` with the generator and with `recipient`.
pub(crate) fn encapsulate(scalar: &Scalar, recipient: &Point) -> (Point, Zeroizing<Point>) {
    let key = import_scalar(scalar);
    (get_public_key(&key), multiply_point(&key, recipient).into())
}

pub(super) fn multiply_all(scalar: &Scalar, points: &[Point]) -> Zeroizing<Vec<Point>> {
    let key = import_scalar(scalar);
    Zeroizing::new(points.iter().map(|point| multiply_point(&key, point)).collect())
}

pub(super) fn multiply_pairs(scalars: &[Scalar], points: &[Point]) -> Zeroizing<Vec<Point>> {
    let products = scalars
        .iter()
        .zip(points)
        .map(|(scalar, point)| multiply_point(&import_scalar(scalar), point));
    Zeroizing::new(products.collect())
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

pub(super) struct LibraryKeys(pub(super) Vec<Point>);

impl WrappingKeys for LibraryKeys {
    fn compute_exchanges(&self, ephemeral_scalars: &[Scalar], visitor: &mut LayerVisitor) {
        let reduce_scalar =
            |scalar: &Scalar| ReducedScalar::from_bytes_mod_order(clamp_integer(*scalar));
        let mut products: Zeroizing<Vec<_>> =
            Zeroizing::new(ephemeral_scalars.iter().map(reduce_scalar).collect());
        for (layer, key) in self.0.iter().enumerate() {
            let (elements, shared_secrets): (Vec<_>, Vec<_>) = (products.iter())
                .map(|product| {
                    (MontgomeryPoint::mul_base(product).0, (MontgomeryPoint(*key) * product).0)
                })
                .unzip();
            let exchanges =
                Exchanges { elements: elements.into(), shared_secrets: shared_secrets.into() };
            for (product, scalar) in products.iter_mut().zip(visitor(layer, &exchanges).iter()) {
                *product *= reduce_scalar(scalar);
            }
        }
    }
}
