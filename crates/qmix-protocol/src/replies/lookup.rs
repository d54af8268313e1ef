//! The operation `reply-lookup`, with which a newsroom learns whether its replies are published.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};

use super::ReplyLog;
use super::quota::SHARED_FILE_REPLY_COUNT;
use crate::ids::Epoch;

/// The most replies that a newsroom looks up in one request.
pub const MAX_LOOKUP_COUNT: usize = 1024;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LookupRequest {
    pub first_epoch: Epoch,
    pub last_epoch: Epoch,
    /// The `acknowledgement_key`s of one mailbox. A source does not open a copy that another has signed.
    pub keys: Vec<[u8; 32]>,
    pub encapsulations: Vec<[u8; 32]>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LookupResponse {
    /// For each encapsulation, the first file that has it, and the index of the key that signed it.
    pub matches: Vec<Option<(Epoch, u32)>>,
    /// The file of `last_epoch` may have omitted a reply that was within its quota.
    pub is_last_file_full: bool,
}

impl ReplyLog {
    /// Returns `None` if a requested file is missing or not certified yet.
    pub fn look_up_replies(&self, request: &LookupRequest) -> Option<LookupResponse> {
        let epochs = request.first_epoch..=request.last_epoch;
        let last_file = self.get_file(request.last_epoch)?;
        if epochs.is_empty() || self.list_missing_epochs().iter().any(|item| epochs.contains(item))
        {
            return None;
        }
        let key_indexes = BTreeMap::from_iter(request.keys.iter().zip(0..));
        let mut matches = BTreeMap::from_iter(request.encapsulations.iter().map(|id| (id, None)));
        for file in self.iter_files(epochs) {
            for reply in &file.replies {
                if let Some(&key_index) = key_indexes.get(&reply.key)
                    && let Some(result) = matches.get_mut(&reply.sealed.encapsulation)
                {
                    result.get_or_insert((file.header().epoch, key_index));
                }
            }
        }
        Some(LookupResponse {
            matches: request.encapsulations.iter().map(|id| matches[id]).collect(),
            is_last_file_full: last_file.replies.len() >= SHARED_FILE_REPLY_COUNT,
        })
    }
}
