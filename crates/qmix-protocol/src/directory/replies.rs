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

/// The most exit groups that copy the reply cascade's table.
const MAX_REPLY_COPY_COUNT: usize = 7;

impl Directory {
    /// Returns the cascade to which newsrooms post replies.
    pub fn get_reply_cascade(&self) -> Option<&Cascade> {
        self.get_cascade(self.reply_cascades.last()?.id)
    }

    /// Returns the cascades whose exit groups copy the table of cascade `id`, and answer queries from it.
    /// A smaller group would tolerate fewer cheaters, and a reserve cascade must stay idle.
    pub fn list_reply_copies(&self, id: CascadeId) -> Vec<CascadeId> {
        let Some(origin) = self.get_reply_cascade().filter(|origin| origin.id == id) else {
            return Vec::new();
        };
        let get_size = |cascade: &Cascade| cascade.groups.last().map(Vec::len);
        let copies = self.cascades.iter().filter(|cascade| {
            cascade.id != id
                && cascade.state == CascadeState::Active
                && get_size(cascade) == get_size(origin)
        });
        copies.take(MAX_REPLY_COPY_COUNT).map(|cascade| cascade.id).collect()
    }

    pub fn find_reply_cascade(&self, id: CascadeId) -> Option<ReplyCascade> {
        self.reply_cascades.iter().copied().find(|cascade| cascade.id == id)
    }

    /// Returns a number that is lower for cascade `id` than for any cascade whose replies all follow its
    /// own. Cascades whose replies may alternate have the same number.
    pub fn compute_reply_rank(&self, id: CascadeId) -> usize {
        let cascades = &self.reply_cascades;
        // Release 0.3 only moved a resumed cascade to the end of the list.
        let is_resumed = |index: &usize| {
            self.resumed_reply_cascade == Some(cascades[*index].id)
                || (cascades[..*index].iter())
                    .any(|earlier| earlier.added_version > cascades[*index].added_version)
        };
        let index = cascades.iter().position(|cascade| cascade.id == id);
        index.max((0..cascades.len()).rfind(is_resumed)).unwrap_or_default()
    }

    /// Drops the reply cascades that are no longer listed. Unless the last one is active, moves
    /// replies to an active cascade, provided that some newsroom's program can send them.
    pub fn update_reply_cascades(&mut self) {
        let is_listed = |item: &&ReplyCascade| self.get_bucket_group(item.id).is_some();
        let mut entries = Vec::from_iter(self.reply_cascades.iter().filter(is_listed).copied());
        let resumed_id = self.resumed_reply_cascade;
        let mut merged =
            self.reply_cascades.iter().rev().skip_while(|item| Some(item.id) != resumed_id);
        self.resumed_reply_cascade = merged.find(is_listed).map(|item| item.id);
        let first_active =
            self.iter_standard_cascades().find(|item| item.state == CascadeState::Active);
        if let Some(index) = entries.iter().rposition(|item| self.is_cascade_active(item.id)) {
            let id = entries[index].id;
            if self.reply_cascades.last().is_some_and(|last| last.id != id) {
                self.resumed_reply_cascade = Some(id);
            }
            entries[index..].rotate_left(1);
        } else if let Some(cascade) = first_active
            && self.mailboxes.iter().any(|mailbox| mailbox.seal_version >= 2)
        {
            entries.push(ReplyCascade { id: cascade.id, added_version: self.version });
        }
        self.reply_cascades = entries;
    }
}
