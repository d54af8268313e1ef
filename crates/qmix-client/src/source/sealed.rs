//! The form in which a tip is stored. It opens only with the newsroom's key.
//!
//! A newsroom without the version 2 seal opens only entries for the cascade and epoch that carry
//! them, so its tips are also sealed in advance for each coming epoch.

use std::collections::BTreeSet;

use qmix_crypto::{
    BUCKET_ENTRY_BYTES, Digest, MAX_TIP_BYTES, MailboxPublicKey, SealContext, TipId, TipPart,
    hash_value, seal_part, seal_tip, seal_tip_v2,
};
use qmix_protocol::directory::{Directory, Mailbox, MailboxState};
use qmix_protocol::{CascadeId, Epoch};
use serde::{Deserialize, Serialize};

use super::network::DirectoryView;
use super::{InputError, OutboxEntry, RefusalError, SendError, Tip, VerifiedEpoch};

/// The number of version 1 entries per cascade: a week of default epochs, in 2.2 MB.
const V1_EPOCH_COUNT: u64 = 1024;
/// The number of cascades for which version 1 entries are sealed.
pub(super) const MAX_V1_CASCADE_COUNT: usize = 8;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct SealedTip {
    /// The concatenated entries of the parts without a receipt.
    #[serde(with = "hex")]
    v2_entries: Vec<u8>,
    saved_part_count: u8,
    /// The keys of the open mailboxes that shared the recipient's bucket and seal version.
    candidates: BTreeSet<MailboxPublicKey>,
    /// The first epoch of each run of `V1_EPOCH_COUNT` entries in the entry's version 1 table.
    pub v1_ranges: Vec<(CascadeId, Epoch)>,
}

impl SealedTip {
    pub fn new(view: &DirectoryView, tip: &Tip) -> Result<Self, InputError> {
        let mailbox = view.find_mailbox(&tip.mailbox)?;
        let (network, key) = (view.directory.network, &mailbox.sealing_key);
        let (rng, bucket) = (&mut rand::rng(), mailbox.bucket.0);
        let reply_key = match &tip.thread {
            Some(thread) => thread.derive_reply_key(&view.directory, mailbox)?,
            None => [0; 32],
        };
        let v2_entries = if tip.body.len() <= MAX_TIP_BYTES && tip.thread.is_none() {
            seal_tip_v2(rng, network, bucket, key, tip.id, &tip.body)
        } else {
            let bodies = tip.split_body();
            let entries = (0..).zip(&bodies).map(|(index, body)| {
                let part = TipPart { index, count: bodies.len() as u8, reply_key };
                seal_part(rng, network, bucket, key, tip.id, part, body)
            });
            entries.collect::<Result<Vec<_>, _>>().map(|entries| entries.concat())
        };
        let v2_entries =
            v2_entries.map_err(|_| InputError::InvalidMailboxKey { name: tip.mailbox.clone() })?;
        let candidates = (view.directory.mailboxes.iter())
            .filter(|item| item.state == MailboxState::Open && item.bucket == mailbox.bucket)
            .filter(|item| needs_v1_seal(item) == needs_v1_seal(mailbox))
            .map(|item| item.sealing_key);
        Ok(Self {
            v2_entries,
            saved_part_count: 0,
            candidates: candidates.collect(),
            v1_ranges: Vec::new(),
        })
    }

    pub fn is_well_formed(&self) -> bool {
        !self.v2_entries.is_empty() && self.v2_entries.len().is_multiple_of(BUCKET_ENTRY_BYTES)
    }

    /// Returns the number of saved parts, and of all parts.
    pub fn count_parts(&self) -> (usize, usize) {
        let saved_count = self.saved_part_count.into();
        (saved_count, saved_count + self.v2_entries.len() / BUCKET_ENTRY_BYTES)
    }

    /// Removes the first part, unless it is the last one. Returns whether it was removed.
    pub fn advance_part(&mut self) -> bool {
        let has_next_part = self.v2_entries.len() > BUCKET_ENTRY_BYTES;
        if has_next_part {
            self.v2_entries.drain(..BUCKET_ENTRY_BYTES);
            self.saved_part_count = self.saved_part_count.saturating_add(1);
        }
        has_next_part
    }

    /// Returns the possible recipients. Fails if one has closed or has replaced its key.
    pub fn find_candidates<'a>(
        &self,
        view: &'a DirectoryView,
    ) -> Result<Vec<&'a Mailbox>, SendError> {
        let (open_mailboxes, closed_mailboxes): (Vec<_>, Vec<_>) =
            (view.directory.mailboxes.iter())
                .filter(|mailbox| self.candidates.contains(&mailbox.sealing_key))
                .partition(|mailbox| mailbox.state == MailboxState::Open);
        if open_mailboxes.len() + closed_mailboxes.len() < self.candidates.len() {
            return Err(RefusalError::RecipientNotListed.into());
        }
        let names: Vec<_> = closed_mailboxes.iter().map(|mailbox| mailbox.name.clone()).collect();
        match (names.is_empty(), open_mailboxes.is_empty()) {
            (_, true) => Err(SendError::ClosedRecipient),
            (true, false) => Ok(open_mailboxes),
            (false, false) => Err(SendError::UncertainRecipient { names }),
        }
    }

    /// Records that the tip is for none of the closed mailboxes that have one of `names`.
    pub fn exclude_candidates(&mut self, directory: &Directory, names: &[String]) {
        for mailbox in &directory.mailboxes {
            if mailbox.state != MailboxState::Open && names.contains(&mailbox.name) {
                self.candidates.remove(&mailbox.sealing_key);
            }
        }
    }

    /// Returns a bucket entry that every candidate would receive and open in `epoch`.
    pub fn select_entry(
        &self,
        view: &DirectoryView,
        epoch: &VerifiedEpoch,
        outbox_entry: &OutboxEntry,
    ) -> Result<Vec<u8>, SendError> {
        let candidates = self.find_candidates(view)?;
        candidates.iter().try_for_each(|mailbox| epoch.check_mailbox(mailbox))?;
        if !candidates.into_iter().any(needs_v1_seal) {
            return Ok(self.v2_entries[..BUCKET_ENTRY_BYTES].to_vec());
        }
        let index =
            (0..).zip(&self.v1_ranges).find_map(|(range_index, &(cascade, first_epoch))| {
                let offset = epoch.epoch.0.checked_sub(first_epoch.0)?;
                (cascade == epoch.cascade && offset < V1_EPOCH_COUNT)
                    .then(|| range_index * V1_EPOCH_COUNT + offset)
            });
        Ok(outbox_entry.read_v1_entry(index.ok_or(RefusalError::NoEntryForEpoch)?)?)
    }
}

pub(super) fn needs_v1_seal(mailbox: &Mailbox) -> bool {
    mailbox.seal_version < 2
}

/// Returns the concatenated version 1 entries of `tip` for `ranges`.
pub(super) fn build_v1_table(
    network: Digest,
    mailbox: &Mailbox,
    tip: &Tip,
    ranges: &[(CascadeId, Epoch)],
) -> Result<Vec<u8>, InputError> {
    let (mut table, key) = (Vec::new(), &mailbox.sealing_key);
    for (cascade, first_epoch) in ranges {
        for offset in 0..V1_EPOCH_COUNT {
            let epoch = first_epoch.0.saturating_add(offset);
            let context = SealContext { network, cascade: cascade.0, epoch };
            let entry =
                seal_tip(&mut rand::rng(), &context, mailbox.bucket.0, key, tip.id, &tip.body);
            table.extend(
                entry.map_err(|_| InputError::InvalidMailboxKey { name: tip.mailbox.clone() })?,
            );
        }
    }
    Ok(table)
}

/// Recognises a tip that is sent again. It also confirms a guess of the recipient, the whole text
/// and, for a follow-up, the passphrase.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Fingerprint {
    salt: Digest,
    hash: Digest,
    masked_id: TipId,
}

impl Fingerprint {
    pub fn new(tip: &Tip) -> Self {
        let salt = Digest(rand::random());
        let starts_thread = tip.thread.as_ref().is_some_and(|thread| !thread.is_follow_up);
        Self {
            salt,
            hash: hash_tip(salt, tip, starts_thread),
            masked_id: mask_id(salt, tip, tip.id),
        }
    }

    /// Returns the first tip's identifier if `tip` has the same recipient and text.
    pub fn recover_id(&self, tip: &Tip) -> Option<TipId> {
        (hash_tip(self.salt, tip, false) == self.hash || self.starts_thread(tip))
            .then(|| mask_id(self.salt, tip, self.masked_id))
    }

    /// Returns whether `tip` repeats a tip that had a new passphrase.
    pub fn starts_thread(&self, tip: &Tip) -> bool {
        hash_tip(self.salt, tip, true) == self.hash
    }
}

fn hash_tip(salt: Digest, tip: &Tip, starts_thread: bool) -> Digest {
    let domain =
        if starts_thread { "qmix/outbox-thread-fingerprint" } else { "qmix/outbox-fingerprint" };
    hash_value(domain, &build_hash_input(salt, tip))
}

/// Equal follow-ups in two threads are different tips.
fn build_hash_input(salt: Digest, tip: &Tip) -> impl borsh::BorshSerialize {
    let thread = tip.thread.as_ref().filter(|thread| thread.is_follow_up);
    (salt, &tip.mailbox, &tip.body, thread.map(|thread| thread.id))
}

fn mask_id(salt: Digest, tip: &Tip, id: TipId) -> TipId {
    let mask = hash_value("qmix/outbox-id-mask", &build_hash_input(salt, tip));
    TipId(std::array::from_fn(|index| id.0[index] ^ mask.0[index]))
}
