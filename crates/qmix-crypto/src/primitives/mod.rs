//! AES-GCM, Ed25519 and X25519. AWS-LC does not build for WebAssembly, so the feature `portable`
//! replaces it by libraries in pure Rust. Both backends have the same items.

#[cfg(not(feature = "portable"))]
mod aws_lc;
#[cfg(any(feature = "portable", test))]
mod portable;
#[cfg(all(not(feature = "portable"), test))]
mod tests;

#[cfg(not(feature = "portable"))]
use aws_lc as backend;
#[cfg(feature = "portable")]
use portable as backend;

pub(crate) use backend::X25519Key;
pub use backend::{Aes128Gcm, Ed25519Key, open_aes_256_gcm, verify_ed25519};

pub const NONCE_BYTES: usize = 12;

type Nonce = [u8; NONCE_BYTES];
type Tag = [u8; 16];
