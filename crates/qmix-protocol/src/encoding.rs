//! The encoding of messages and records.

use borsh::BorshSerialize;

/// Returns the Borsh encoding of `value`.
pub fn encode(value: &impl BorshSerialize) -> Vec<u8> {
    borsh::to_vec(value).expect("protocol values have fewer than 2^32 elements")
}
