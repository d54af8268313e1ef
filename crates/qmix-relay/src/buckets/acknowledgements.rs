//! The latest acknowledgement of each mailbox.

use std::collections::{HashMap, HashSet};

use qmix_protocol::BatchNumber;
use qmix_protocol::directory::Directory;
use qmix_protocol::mailbox::{Acknowledgement, SyncPosition};

use super::BucketStore;

pub struct AcknowledgementTable {
    /// Has a key for each mailbox of the directory. The number is the position in the sequence.
    latest: HashMap<[u8; 32], Option<(Acknowledgement, u64)>>,
    /// The acknowledgement keys of the mailboxes that announce only seal version 1.
    v1_keys: HashSet<[u8; 32]>,
    position: SyncPosition,
    pub directory_version: u64,
}

impl AcknowledgementTable {
    /// `stored` must be verified.
    pub fn new(directory: &Directory, stored: Vec<Acknowledgement>) -> Self {
        let position = SyncPosition { incarnation: rand::random(), sequence: 0 };
        let mut table = Self {
            latest: HashMap::new(),
            v1_keys: HashSet::new(),
            position,
            directory_version: 0,
        };
        table.apply_directory(directory);
        stored.into_iter().for_each(|acknowledgement| table.insert(acknowledgement));
        table
    }

    pub fn apply_directory(&mut self, directory: &Directory) {
        self.directory_version = directory.version;
        for mailbox in &directory.mailboxes {
            self.latest.entry(mailbox.acknowledgement_key).or_default();
        }
        let v1_mailboxes = directory.mailboxes.iter().filter(|mailbox| mailbox.seal_version == 1);
        self.v1_keys = v1_mailboxes.map(|mailbox| mailbox.acknowledgement_key).collect();
    }

    pub fn includes_v1_key(&self, acknowledgements: &[Acknowledgement]) -> bool {
        acknowledgements.iter().any(|item| self.v1_keys.contains(&item.key))
    }

    pub fn get_latest(&self, key: &[u8; 32]) -> Option<Acknowledgement> {
        self.latest.get(key).copied().flatten().map(|(item, _)| item)
    }

    /// Returns the batch that the mailbox with `key` has acknowledged, or 0.
    pub fn get_batch(&self, key: &[u8; 32]) -> BatchNumber {
        self.get_latest(key).map_or(BatchNumber(0), |item| item.batch)
    }

    fn is_new(&self, acknowledgement: &Acknowledgement) -> bool {
        self.latest.contains_key(&acknowledgement.key)
            && self.get_batch(&acknowledgement.key) < acknowledgement.batch
    }

    fn insert(&mut self, acknowledgement: Acknowledgement) {
        if self.is_new(&acknowledgement) {
            self.position.sequence += 1;
            self.latest
                .insert(acknowledgement.key, Some((acknowledgement, self.position.sequence)));
        }
    }

    /// Returns the first `limit` acknowledgements after `position`, and the position after them.
    pub fn list_after(
        &self,
        position: SyncPosition,
        limit: usize,
    ) -> (Vec<Acknowledgement>, SyncPosition) {
        let is_same_run = position.incarnation == self.position.incarnation;
        let after = if is_same_run { position.sequence } else { 0 };
        let mut items: Vec<_> =
            self.latest.values().flatten().filter(|item| item.1 > after).collect();
        items.sort_unstable_by_key(|item| item.1);
        items.truncate(limit);
        let sequence = items.last().map_or(after, |item| item.1);
        (items.iter().map(|item| item.0).collect(), SyncPosition { sequence, ..self.position })
    }
}

impl BucketStore {
    /// Keeps the new ones among `acknowledgements`. Returns false at the first invalid signature.
    pub(super) fn accept_acknowledgements(&self, acknowledgements: &[Acknowledgement]) -> bool {
        let committee = &self.group.committee;
        for acknowledgement in acknowledgements {
            if !self.lock_acknowledgements().is_new(acknowledgement) {
                continue;
            }
            if !acknowledgement.verify(committee.network, committee.cascade) {
                return false;
            }
            self.lock_acknowledgements().insert(*acknowledgement);
        }
        true
    }
}
