//! Seeds and keys of layers.

use borsh::{BorshDeserialize, BorshSerialize};

/// The X25519 public key of one layer in one epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct LayerPublicKey(pub [u8; 32]);
