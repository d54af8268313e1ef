//! Envelopes, signatures and the common coin of qmix.
//!
//! `docs/packet-format.md` specifies every byte that this crate produces. All randomness is a
//! parameter, so a seeded generator makes a run reproducible.

mod bls;
mod chunk;
mod digest;
mod error;
mod identity;
mod layer_key;
mod layout;
mod mailbox;
mod merkle;

pub use bls::{BlsSignature, BlsVerifyingKey, aggregate_bls, verify_bls};
pub use chunk::{Chunk, MAX_CHUNK_BYTES};
pub use digest::{Digest, hash_bytes, hash_packet, hash_value};
pub use error::CryptoError;
pub use identity::{IdentitySecret, PublicIdentity, Signature};
pub use layer_key::LayerPublicKey;
pub use layout::LayerLayout;
pub use mailbox::{BUCKET_ENTRY_BYTES, MAX_TIP_BYTES, MailboxPublicKey};
pub use merkle::{MerkleProof, MerkleTree};
