//! The messages of a status round in the entry group.

use borsh::{BorshDeserialize, BorshSerialize};
use qmix_crypto::Digest;

use crate::signed_status::SignedStatus;

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Message {
    /// `root` is the Merkle root of the nonces that the sender has received since its last round.
    Request {
        root: Digest,
    },
    Reply {
        root: Digest,
        signed: SignedStatus,
    },
}
