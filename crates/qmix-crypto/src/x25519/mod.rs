//! Batched X25519 (RFC 7748). Every backend returns the same bytes for every input.

mod library;

use zeroize::Zeroizing;

pub(crate) use library::{compute_public_key, encapsulate};

/// A u-coordinate. Any 32 bytes are accepted, as RFC 7748 specifies.
pub(crate) type Point = [u8; 32];
/// A scalar before clamping.
pub(crate) type Scalar = [u8; 32];

/// The number of packets that are processed together.
pub(crate) const BLOCK_POINT_COUNT: usize = 64;

/// For each packet of a block, the element and the shared secret at one layer.
pub(crate) struct Exchanges {
    pub(crate) elements: Zeroizing<Vec<Point>>,
    pub(crate) shared_secrets: Zeroizing<Vec<Point>>,
}

/// The elements of a block of packets on their way through consecutive layers.
pub(crate) trait PeelingChain {
    fn get_exchanges(&self) -> &Exchanges;

    /// Multiplies each element by its blinding scalar. The shared secrets become the products of
    /// the new elements with `next_layer_scalar`, or empty if that is `None`.
    fn blind_elements(&mut self, blinding_scalars: &[Scalar], next_layer_scalar: Option<&Scalar>);
}

/// Receives a layer's index and exchanges, and returns each packet's blinding scalar.
pub(crate) type LayerVisitor<'a> = dyn FnMut(usize, &Exchanges) -> Zeroizing<Vec<Scalar>> + 'a;

/// The public keys of one group's layers, prepared for senders.
pub(crate) trait WrappingKeys {
    /// Calls `visitor` for each layer in order, with what its holders will compute for the packets
    /// that have `ephemeral_scalars`.
    fn compute_exchanges(&self, ephemeral_scalars: &[Scalar], visitor: &mut LayerVisitor);
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Backend {
    Library,
}

impl Backend {
    pub(crate) fn select() -> Self {
        Self::Library
    }

    pub(crate) fn multiply_all(self, scalar: &Scalar, points: &[Point]) -> Zeroizing<Vec<Point>> {
        library::multiply_all(scalar, points)
    }

    pub(crate) fn start_peeling(
        self,
        elements: Vec<Point>,
        layer_scalar: &Scalar,
        _will_blind: bool,
    ) -> Box<dyn PeelingChain> {
        Box::new(library::LibraryChain::new(elements, layer_scalar))
    }

    pub(crate) fn prepare_wrapping(self, layer_keys: &[Point]) -> Box<dyn WrappingKeys> {
        Box::new(library::LibraryKeys(layer_keys.to_vec()))
    }
}

/// Returns the point at the start of `bytes`.
pub(crate) fn read_point(bytes: &[u8]) -> Point {
    *bytes.first_chunk().expect("the caller checked the packet length")
}

/// Tests for the result of multiplying a low-order point, in time independent of `point`.
pub(crate) fn is_zero(point: &Point) -> bool {
    point.iter().fold(0, |union, byte| union | byte) == 0
}
