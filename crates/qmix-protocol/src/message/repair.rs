//! Messages that copy a whole blob between the members of a group, one chunk at a time.

use borsh::{BorshDeserialize, BorshSerialize};
use qmix_crypto::Chunk;

use super::transfer::ObjectId;
use crate::blob::Manifest;
use crate::ids::Epoch;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum CopyId {
    Object(ObjectId),
    /// The packet hashes of a closed epoch.
    Archive(Epoch),
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Message {
    Request { id: CopyId, request: CopyRequest },
    Response { id: CopyId, response: CopyResponse },
}

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub enum CopyRequest {
    Manifest,
    Chunk { index: u32 },
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum CopyResponse {
    Manifest(Manifest),
    Chunk(Chunk),
    /// The sender cannot send it now.
    Unavailable,
    /// The sender has neither the archive nor the means to build it.
    Absent,
}
