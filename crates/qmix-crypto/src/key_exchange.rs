//! The keys that a packet has at each layer, as its sender and the layers' holders derive them.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, PoisonError};

use zeroize::{Zeroize, Zeroizing};

use crate::secret::run_and_erase_stack;
use crate::x25519::{
    Exchanges, PeelingChain, Point, Scalar, WrappingKeys, get_backend, is_zero, read_point,
};
use crate::{Digest, EnvelopeKeys, LayerSecret};

/// The number of chains that stay prepared. One for three groups of 21 layers takes 480 KiB.
const CACHED_CHAIN_COUNT: usize = 16;

/// The key material with which one layer encrypts one packet's body.
pub(crate) type BodyKey = [[u8; 16]; 2];

/// Derives each packet's body key and blinding scalar for the layer with `binding`.
///
/// X25519 maps several elements to one shared secret. Hashing the exact bytes of the element gives
/// such variants unrelated keys.
fn derive_layer_keys(
    binding: &Digest,
    exchanges: &Exchanges,
) -> (Zeroizing<Vec<BodyKey>>, Zeroizing<Vec<Scalar>>) {
    let packet_count = exchanges.elements.len();
    let mut body_keys = Zeroizing::new(Vec::with_capacity(packet_count));
    let mut blinding_scalars = Zeroizing::new(Vec::with_capacity(packet_count));
    let mut output = [[0; 16]; 4];
    for (element, shared_secret) in exchanges.elements.iter().zip(&*exchanges.shared_secrets) {
        blake3::Hasher::new_keyed(&binding.0)
            .update([*element, *shared_secret].as_flattened())
            .finalize_xof()
            .fill(output.as_flattened_mut());
        blinding_scalars.push(read_point(output.as_flattened()));
        body_keys.push([output[2], output[3]]);
    }
    output.zeroize();
    (body_keys, blinding_scalars)
}

/// The keys and the output elements of a block's packets at one layer.
pub(crate) struct BlockKeys {
    body_keys: Zeroizing<Vec<BodyKey>>,
    has_zero_secret: Vec<bool>,
    blinded_elements: Option<Zeroizing<Vec<Point>>>,
    /// The state from which the next layer's keys follow, or `None` after the last of the secrets.
    pub(crate) next_chain: Option<Box<dyn PeelingChain>>,
}

/// One packet's part of [`BlockKeys`].
pub(crate) struct PacketKeys<'a> {
    pub(crate) body_key: &'a BodyKey,
    /// Whether the packet's element has low order, so that its keys are public.
    pub(crate) has_zero_secret: bool,
    /// The element for the next layer, or `None` if this layer discards it.
    pub(crate) blinded_element: Option<&'a Point>,
}

impl BlockKeys {
    /// Returns the keys of `packets`, which start with their elements, for the first of `secrets`. A
    /// group's last layer discards the elements unless it `keeps_last_element`.
    ///
    /// # Panics
    /// If `secrets` are empty, or not consecutive layers of one group and epoch.
    pub(crate) fn derive_first(
        secrets: &[LayerSecret],
        packets: &[&[u8]],
        keeps_last_element: bool,
    ) -> Self {
        assert!(
            secrets.is_sorted_by(|earlier, later| {
                earlier.context() == later.context() && earlier.layer() + 1 == later.layer()
            }),
            "secrets must be consecutive layers with one context"
        );
        let multiplication_count = (secrets.iter())
            .map(|secret| 1 + usize::from(is_blinding(secret, keeps_last_element)))
            .sum();
        let elements = packets.iter().map(|packet| read_point(packet)).collect();
        run_and_erase_stack(|| {
            let chain =
                get_backend().start_peeling(elements, &secrets[0].scalar.0, multiplication_count);
            Self::derive_from_chain(chain, secrets, keeps_last_element)
        })
    }

    /// Like [`Self::derive_first`], from the previous layer's `next_chain` and the remaining `secrets`.
    pub(crate) fn derive_next(
        chain: &dyn PeelingChain,
        secrets: &[LayerSecret],
        keeps_last_element: bool,
    ) -> Self {
        run_and_erase_stack(|| {
            Self::derive_from_chain(chain.clone_chain(), secrets, keeps_last_element)
        })
    }

    fn derive_from_chain(
        mut chain: Box<dyn PeelingChain>,
        secrets: &[LayerSecret],
        keeps_last_element: bool,
    ) -> Self {
        let (secret, exchanges) = (&secrets[0], chain.get_exchanges());
        let (body_keys, blinding_scalars) = derive_layer_keys(&secret.binding, exchanges);
        let has_zero_secret = exchanges.shared_secrets.iter().map(is_zero).collect();
        let next_scalar = secrets.get(1).map(|next| &*next.scalar.0);
        let blinded_elements = is_blinding(secret, keeps_last_element).then(|| {
            chain.blind_elements(&blinding_scalars, next_scalar);
            chain.get_exchanges().elements.clone()
        });
        let next_chain = next_scalar.is_some().then_some(chain);
        Self { body_keys, has_zero_secret, blinded_elements, next_chain }
    }

    pub(crate) fn get_packet_keys(&self, index: usize) -> PacketKeys<'_> {
        PacketKeys {
            body_key: &self.body_keys[index],
            has_zero_secret: self.has_zero_secret[index],
            blinded_element: self.blinded_elements.as_ref().map(|elements| &elements[index]),
        }
    }
}

fn is_blinding(secret: &LayerSecret, keeps_last_element: bool) -> bool {
    keeps_last_element || !secret.is_last
}

/// The public keys of the layers through which one element passes, prepared for many packets.
pub(crate) struct SenderChain {
    envelopes: Vec<EnvelopeKeys>,
    keys: Box<dyn WrappingKeys>,
    bindings: Vec<Digest>,
}

/// The first elements and the body keys with which a sender wraps a block of packets.
pub(crate) struct SenderKeys {
    pub(crate) first_elements: Vec<Point>,
    /// Indexed by layer, then by packet.
    pub(crate) body_keys: Vec<Zeroizing<Vec<BodyKey>>>,
}

impl SenderChain {
    /// Returns the chain of all layers of `envelopes`, in order.
    ///
    /// # Panics
    /// If an envelope has no layers.
    pub(crate) fn get_cached(envelopes: &[EnvelopeKeys]) -> Arc<Self> {
        static CACHE: Mutex<VecDeque<Arc<SenderChain>>> = Mutex::new(VecDeque::new());
        let lock_cache = || CACHE.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(chain) = lock_cache().iter().find(|chain| chain.envelopes == envelopes) {
            return Arc::clone(chain);
        }
        let chain = Arc::new(Self::new(envelopes));
        let mut cache = lock_cache();
        // Another thread may have inserted the same keys while the cache was unlocked.
        cache.retain(|other| other.envelopes != envelopes);
        cache.push_front(Arc::clone(&chain));
        cache.truncate(CACHED_CHAIN_COUNT);
        chain
    }

    fn new(envelopes: &[EnvelopeKeys]) -> Self {
        let (layer_keys, bindings): (Vec<Point>, Vec<Digest>) = (envelopes.iter())
            .flat_map(|keys| {
                assert!(!keys.layers.is_empty(), "group {} has 0 layer keys", keys.context.group);
                (keys.layers.iter().enumerate())
                    .map(|(layer, key)| (key.0, key.compute_binding(&keys.context, layer)))
            })
            .unzip();
        let keys = get_backend().prepare_wrapping(&layer_keys);
        Self { envelopes: envelopes.to_vec(), keys, bindings }
    }

    /// Derives the keys of one packet for each of `ephemeral_scalars`.
    pub(crate) fn derive_keys(&self, ephemeral_scalars: &[Scalar]) -> SenderKeys {
        let mut keys = SenderKeys { first_elements: Vec::new(), body_keys: Vec::new() };
        self.keys.compute_exchanges(ephemeral_scalars, &mut |layer, exchanges| {
            if layer == 0 {
                keys.first_elements = exchanges.elements.to_vec();
            }
            let (body_keys, blinding_scalars) = derive_layer_keys(&self.bindings[layer], exchanges);
            keys.body_keys.push(body_keys);
            blinding_scalars
        });
        keys
    }
}
