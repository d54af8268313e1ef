//! Packets, signatures and the common coin of qmix.
//!
//! `docs/packet-format.md` specifies every byte that this crate produces. All randomness is a
//! parameter, so a seeded generator makes a run reproducible.

mod bls;
mod chunk;
mod coin;
mod digest;
mod error;
pub mod format1;
mod handoff;
mod hpke;
mod identity;
mod key_exchange;
mod layer_key;
mod layout;
pub mod load_generator;
mod mailbox;
mod merkle;
mod one_time;
mod one_time_cipher;
pub mod packet;
mod parallel;
mod peeler;
pub mod primitives;
mod reply;
pub mod retrieval;
mod secret;
mod sort;
mod x25519;

pub use bls::{
    BlsClaim, BlsSignature, BlsVerifyingKey, aggregate_bls, verify_bls, verify_bls_batch,
};
pub use chunk::{Chunk, MAX_CHUNK_BYTES};
pub use coin::{CoinPublicKey, CoinSecret, CoinSigner, CoinVerifier};
pub use digest::{Digest, hash_bytes, hash_packet, hash_value};
pub use error::CryptoError;
pub use handoff::HandoffKey;
pub use identity::{IdentitySecret, PublicIdentity, Signature};
pub use layer_key::{EnvelopeKeys, LayerContext, LayerPublicKey, LayerSecret, LayerSeed};
pub use layout::{JoinKind, LayerLayout};
pub use mailbox::{
    BUCKET_ENTRY_BYTES, MAX_LISTED_PART_BYTES, MAX_PART_BYTES, MAX_PART_COUNT, MAX_TIP_BYTES,
    MailboxPublicKey, MailboxSecret, OpenedTip, PartManifest, SealContext, TipId, TipPart,
    get_entry_bucket, open_entries, open_parts, seal_cover, seal_listed_part, seal_marked_part,
    seal_part, seal_tip, seal_tip_v2,
};
pub use merkle::{MerkleProof, MerkleTree};
pub use one_time::{OneTimePublicKey, OneTimeSecret};
pub use parallel::get_min_task_length;
pub use peeler::Peeler;
pub use reply::{MAX_REPLY_TEXT_BYTES, ReplySeed, SealedReply};
pub use sort::{gather_chunks, sort_packets};
pub use x25519::get_x25519_backend_name;
