//! Storage for secret key material.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use subtle::ConstantTimeEq;
use zeroize::ZeroizeOnDrop;

/// Exceeds the stack depth of a key derivation or an X25519 operation.
const ERASED_STACK_BYTES: usize = 32 << 10;

/// Runs `operation`, then overwrites the stack frames in which it may have left copies of a secret.
pub(crate) fn run_and_erase_stack<Output>(operation: impl FnOnce() -> Output) -> Output {
    #[inline(never)]
    fn run_operation<Output>(operation: impl FnOnce() -> Output) -> Output {
        operation()
    }
    #[inline(never)]
    fn erase_stack() {
        std::hint::black_box(&mut [0_u8; ERASED_STACK_BYTES]);
    }
    let output = run_operation(operation);
    erase_stack();
    output
}

/// Overwrites `items` at the speed of `memset`; `zeroize` writes one byte at a time.
pub(crate) fn erase_items<Item: Clone>(items: &mut [Item], blank: Item) {
    items.fill(blank);
    std::hint::black_box(items);
}

/// 32 bytes that are erased on drop, compared in constant time and redacted in `Debug` output.
/// They are boxed, because a collection that moves a value leaves its bytes behind.
#[derive(Clone, ZeroizeOnDrop, BorshSerialize, BorshDeserialize)]
pub(crate) struct SecretBytes(pub(crate) Box<[u8; 32]>);

impl SecretBytes {
    /// Derives a secret for the purpose `domain` from this one and the public `binding`.
    pub(crate) fn derive(&self, domain: &str, binding: &[u8]) -> Self {
        run_and_erase_stack(|| {
            let mut hasher = blake3::Hasher::new_derive_key(domain);
            Self(Box::new(hasher.update(&*self.0).update(binding).finalize().into()))
        })
    }
}

impl PartialEq for SecretBytes {
    fn eq(&self, other: &Self) -> bool {
        self.0.ct_eq(&*other.0).into()
    }
}

impl Eq for SecretBytes {}

impl fmt::Debug for SecretBytes {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("<redacted>")
    }
}
