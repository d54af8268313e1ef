//! Batched X25519 (RFC 7748). Every backend returns the same bytes for every input.

mod ed25519;
#[cfg(target_arch = "x86_64")]
mod kernel;
mod library;
#[cfg(test)]
mod tests;
mod uniform;

use std::ffi::OsStr;
use std::sync::LazyLock;

use zeroize::Zeroizing;

pub(crate) use ed25519::{EdwardsEncoding, SignedDigest};
pub(crate) use library::{compute_public_key, encapsulate};
pub(crate) use uniform::{UNIFORM_ENCODING_BYTES, UniformEncoding, encode_point};

/// A u-coordinate. Any 32 bytes are accepted, as RFC 7748 specifies.
pub(crate) type Point = [u8; 32];
/// A scalar before clamping.
pub(crate) type Scalar = [u8; 32];

/// Names the backend to use instead of the fastest: `ifma`, `avx2` or `library`. A name that is
/// unknown, or that the processor does not support, is ignored.
///
/// `library` is several times slower (`journal/x25519-kernel.md`) and meant for operators who want
/// only established libraries to handle their keys. The other names are for comparisons.
const BACKEND_VARIABLE: &str = "QMIX_X25519";

/// The number of packets that are processed together.
pub(crate) const BLOCK_POINT_COUNT: usize = 64;

/// For each packet of a block, the element and the shared secret at one layer.
#[derive(Clone)]
pub(crate) struct Exchanges {
    pub(crate) elements: Zeroizing<Vec<Point>>,
    pub(crate) shared_secrets: Zeroizing<Vec<Point>>,
}

/// The elements of a block of packets on their way through consecutive layers.
pub(crate) trait PeelingChain: Send + Sync {
    fn clone_chain(&self) -> Box<dyn PeelingChain>;

    fn get_exchanges(&self) -> &Exchanges;

    /// Multiplies each element by its blinding scalar. The shared secrets become the products of
    /// the new elements with `next_layer_scalar`, or empty if that is `None`.
    fn blind_elements(&mut self, blinding_scalars: &[Scalar], next_layer_scalar: Option<&Scalar>);
}

/// Receives a layer's index and exchanges, and returns each packet's blinding scalar.
pub(crate) type LayerVisitor<'a> = dyn FnMut(usize, &Exchanges) -> Zeroizing<Vec<Scalar>> + 'a;

/// The public keys of a cascade's layers, prepared for senders.
pub(crate) trait WrappingKeys: Send + Sync {
    /// Calls `visitor` for each layer in order, with what its holders will compute for the packets
    /// that have `ephemeral_scalars`.
    fn compute_exchanges(&self, ephemeral_scalars: &[Scalar], visitor: &mut LayerVisitor);
}

pub(crate) trait Backend: Sync {
    fn get_name(&self) -> &'static str;

    /// Multiplies each of `points` by `scalar`.
    fn multiply_all(&self, scalar: &Scalar, points: &[Point]) -> Zeroizing<Vec<Point>>;

    /// Multiplies each of `points` by the scalar at the same index.
    fn multiply_pairs(&self, scalars: &[Scalar], points: &[Point]) -> Zeroizing<Vec<Point>>;

    /// Computes the first layer's exchanges. `multiplication_count`, the expected total for each
    /// packet, only selects the algorithm.
    fn start_peeling(
        &'static self,
        elements: Vec<Point>,
        layer_scalar: &Scalar,
        multiplication_count: usize,
    ) -> Box<dyn PeelingChain>;

    /// Applies Elligator 2 to each of `representatives`, ignoring bits 254 and 255.
    fn map_representatives(&self, representatives: &[[u8; 32]]) -> Zeroizing<Vec<Point>>;

    /// Returns `8 * (lift(map(representative)) + seed * G)` for each of `encodings`.
    fn decode_points(&self, encodings: &[UniformEncoding]) -> Zeroizing<Vec<Point>>;

    /// Returns whether all of `items` are valid by ZIP-215. It errs with probability 2^-128.
    fn verify_signatures(&self, items: &[SignedDigest]) -> bool {
        ed25519::verify_signatures(items)
    }

    /// Returns the Montgomery form of each of `keys`, or 0 for one that is not on the curve.
    fn convert_keys(&self, keys: &[EdwardsEncoding]) -> Vec<Point> {
        ed25519::convert_keys(keys)
    }

    /// `layer_keys` is in peeling order. Each must be a multiple of the generator.
    fn prepare_wrapping(&self, layer_keys: &[Point]) -> Box<dyn WrappingKeys>;
}

/// Returns the backend of this process.
pub(crate) fn get_backend() -> &'static dyn Backend {
    static SELECTED: LazyLock<&dyn Backend> =
        LazyLock::new(|| select_backend(std::env::var_os(BACKEND_VARIABLE).as_deref()));
    *SELECTED
}

fn select_backend(setting: Option<&OsStr>) -> &'static dyn Backend {
    let backends = list_backends();
    let named = backends.iter().find(|backend| setting == Some(backend.get_name().as_ref()));
    *named.unwrap_or(&backends[0])
}

/// Returns the backends that the processor supports, fastest first.
fn list_backends() -> Vec<&'static dyn Backend> {
    let backends = std::iter::once::<&dyn Backend>(&library::Library);
    #[cfg(target_arch = "x86_64")]
    let backends = kernel::detect_backends().chain(backends);
    backends.collect()
}

/// Returns the name of the X25519 backend of this process: `ifma`, `avx2` or `library`.
pub fn get_x25519_backend_name() -> &'static str {
    get_backend().get_name()
}

/// The chain as specified: two separate multiplications per layer.
#[derive(Clone)]
struct DirectChain {
    backend: &'static dyn Backend,
    exchanges: Exchanges,
}

impl DirectChain {
    fn new(backend: &'static dyn Backend, elements: Vec<Point>, layer_scalar: &Scalar) -> Self {
        let shared_secrets = backend.multiply_all(layer_scalar, &elements);
        Self { backend, exchanges: Exchanges { elements: elements.into(), shared_secrets } }
    }
}

impl PeelingChain for DirectChain {
    fn clone_chain(&self) -> Box<dyn PeelingChain> {
        Box::new(self.clone())
    }

    fn get_exchanges(&self) -> &Exchanges {
        &self.exchanges
    }

    fn blind_elements(&mut self, blinding_scalars: &[Scalar], next_layer_scalar: Option<&Scalar>) {
        let elements = self.backend.multiply_pairs(blinding_scalars, &self.exchanges.elements);
        let shared_secrets =
            next_layer_scalar.map(|scalar| self.backend.multiply_all(scalar, &elements));
        self.exchanges = Exchanges { elements, shared_secrets: shared_secrets.unwrap_or_default() };
    }
}

pub(crate) fn generate_scalar(rng: &mut impl rand::CryptoRng) -> Scalar {
    let mut scalar = [0; 32];
    rng.fill_bytes(&mut scalar);
    scalar
}

/// Returns the point at the start of `bytes`.
pub(crate) fn read_point(bytes: &[u8]) -> Point {
    *bytes.first_chunk().expect("the caller checked the packet length")
}

/// Tests for the result of multiplying a low-order point, in time independent of `point`.
pub(crate) fn is_zero(point: &Point) -> bool {
    point.iter().fold(0, |union, byte| union | byte) == 0
}
