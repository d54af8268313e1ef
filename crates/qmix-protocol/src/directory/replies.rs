//! The cascades whose exit groups publish replies.

use borsh::{BorshDeserialize, BorshSerialize};

use super::{Cascade, CascadeState, Directory};
use crate::ids::CascadeId;

/// An entry stays for as long as the directory lists the cascade, running or removed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReplyCascade {
    pub id: CascadeId,
    /// The cascade's reply files start with the first batch that names this version or a later one.
    pub added_version: u64,
}

impl Directory {
    /// Returns the cascade to which newsrooms post replies.
    pub fn get_reply_cascade(&self) -> Option<&Cascade> {
        self.get_cascade(self.reply_cascades.last()?.id)
    }

    pub fn find_reply_cascade(&self, id: CascadeId) -> Option<ReplyCascade> {
        self.reply_cascades.iter().copied().find(|cascade| cascade.id == id)
    }

    /// Drops the reply cascades that are no longer listed. Unless the last one is active, moves
    /// replies to an active cascade, provided that some newsroom's program can send them.
    pub fn update_reply_cascades(&mut self) {
        let listed =
            self.reply_cascades.iter().filter(|item| self.get_bucket_group(item.id).is_some());
        let mut entries = Vec::from_iter(listed.copied());
        let first_active = self.cascades.iter().find(|item| item.state == CascadeState::Active);
        if let Some(index) = entries.iter().rposition(|item| self.is_cascade_active(item.id)) {
            entries[index..].rotate_left(1);
        } else if let Some(cascade) = first_active
            && self.mailboxes.iter().any(|mailbox| mailbox.seal_version >= 2)
        {
            entries.push(ReplyCascade { id: cascade.id, added_version: self.version });
        }
        self.reply_cascades = entries;
    }
}
