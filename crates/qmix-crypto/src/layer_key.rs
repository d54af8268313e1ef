//! Seeds and keys of layers.

use borsh::{BorshDeserialize, BorshSerialize};
use rand::{CryptoRng, Rng};

use crate::secret::{SecretBytes, run_and_erase_stack};
use crate::{Digest, LayerLayout, hash_value, x25519};

const RATCHET_DOMAIN: &str = "qmix v1 layer ratchet";
const SECRET_DOMAIN: &str = "qmix v1 layer secret";
const BINDING_DOMAIN: &str = "qmix v1 layer binding";

/// The group and epoch to which a set of layer keys belongs. `group` is 0 for the entry group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct LayerContext {
    pub network: Digest,
    pub cascade: u32,
    pub group: u8,
    pub epoch: u64,
}

/// The X25519 public key of one layer in one epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct LayerPublicKey(pub [u8; 32]);

impl LayerPublicKey {
    /// Returns the hash that ties a layer's per-packet keys to its context, index and public key.
    pub(crate) fn compute_binding(&self, context: &LayerContext, layer: usize) -> Digest {
        hash_value(BINDING_DOMAIN, &(context, layer as u8, self))
    }
}

/// The public keys of one group's layers. `layers` is in peeling order.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EnvelopeKeys {
    pub context: LayerContext,
    pub layers: Vec<LayerPublicKey>,
}

/// One layer's seed in one epoch. It reveals the keys of that and all later epochs. Its Borsh
/// encoding is the secret itself.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LayerSeed(SecretBytes);

impl LayerSeed {
    pub fn generate(rng: &mut impl CryptoRng) -> Self {
        Self::from_bytes(rng.random())
    }

    pub fn from_bytes(bytes: [u8; 32]) -> Self {
        Self(SecretBytes(bytes.into()))
    }

    pub fn expose_bytes(&self) -> &[u8; 32] {
        &self.0.0
    }

    /// Returns the next epoch's seed, from which this one cannot be computed.
    pub fn ratchet(&self) -> Self {
        Self(self.0.derive(RATCHET_DOMAIN, &[]))
    }

    /// Derives the key of `layer`. `layout` determines whether that is the group's last layer.
    pub fn derive_secret(
        &self,
        context: &LayerContext,
        layout: LayerLayout,
        layer: usize,
    ) -> LayerSecret {
        let position = borsh::to_vec(&(context, layer as u8)).expect("fixed-size fields encode");
        let scalar = self.0.derive(SECRET_DOMAIN, &position);
        let public = LayerPublicKey(run_and_erase_stack(|| x25519::compute_public_key(&scalar.0)));
        LayerSecret {
            scalar,
            public,
            binding: public.compute_binding(context, layer),
            context: *context,
            layer,
            is_last: layer + 1 == layout.layer_count(),
        }
    }
}

/// The key that peels one layer in one epoch. Disclosure links that layer's inputs to its outputs.
#[derive(Clone, Debug)]
pub struct LayerSecret {
    pub(crate) scalar: SecretBytes,
    pub(crate) binding: Digest,
    /// Whether this is its group's last layer.
    pub(crate) is_last: bool,
    public: LayerPublicKey,
    context: LayerContext,
    layer: usize,
}

impl LayerSecret {
    pub fn get_public(&self) -> LayerPublicKey {
        self.public
    }

    pub fn context(&self) -> &LayerContext {
        &self.context
    }

    pub fn layer(&self) -> usize {
        self.layer
    }
}
