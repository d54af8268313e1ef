//! Sealing tips to mailbox keys.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

/// The longest tip. Shorter tips are padded to this length.
pub const MAX_TIP_BYTES: usize = 2048;
/// Length of a sealed tip with its bucket number.
pub const BUCKET_ENTRY_BYTES: usize = 4 + 32 + 16 + 2 + MAX_TIP_BYTES + 16;

/// The X25519 public key of a mailbox. Its text form is hexadecimal.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct MailboxPublicKey(#[serde(with = "hex")] pub [u8; 32]);
