//! The results of the entry's jobs.

use qmix_crypto::Chunk;

use super::archive::ArchiveResponse;
use super::cover::{CoverKey, CoverSlot};
use crate::api::InclusionResponse;
use crate::driver::RequestId;
use crate::ids::{Epoch, MemberIndex};

#[derive(Debug)]
pub enum JobOutput {
    Cover { slot: CoverSlot, key: CoverKey, ciphertext: Chunk },
    Inclusion { id: RequestId, response: InclusionResponse },
    ArchiveRead { member: MemberIndex, epoch: Epoch, response: ArchiveResponse },
}
