//! Storage for secret key material.

use std::fmt;

use aws_lc_rs::constant_time::verify_slices_are_equal;
use borsh::{BorshDeserialize, BorshSerialize};
use zeroize::ZeroizeOnDrop;

/// 32 bytes that are erased on drop, compared in constant time and redacted in `Debug` output.
#[derive(Clone, ZeroizeOnDrop, BorshSerialize, BorshDeserialize)]
pub(crate) struct SecretBytes(pub(crate) [u8; 32]);

impl SecretBytes {
    /// Derives a secret for the purpose `domain` from this one and the public `binding`.
    pub(crate) fn derive(&self, domain: &str, binding: &[u8]) -> Self {
        let mut hasher = zeroize::Zeroizing::new(blake3::Hasher::new_derive_key(domain));
        Self(hasher.update(&self.0).update(binding).finalize().into())
    }
}

impl PartialEq for SecretBytes {
    fn eq(&self, other: &Self) -> bool {
        verify_slices_are_equal(&self.0, &other.0).is_ok()
    }
}

impl Eq for SecretBytes {}

impl fmt::Debug for SecretBytes {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("<redacted>")
    }
}
