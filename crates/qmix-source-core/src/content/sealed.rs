//! The form in which a tip is stored. It opens only with the newsroom's key.

use std::collections::BTreeSet;

use qmix_crypto::{
    BUCKET_ENTRY_BYTES, Digest, MailboxPublicKey, PartManifest, TipId, TipPart, hash_value,
    seal_marked_part, seal_tip_v2,
};
use qmix_protocol::directory::{Directory, Mailbox, MailboxState};
use rand::{CryptoRng, Rng};
use serde::{Deserialize, Serialize};

use crate::directory::view::DirectoryView;
use crate::{InputError, RefusalError, SendError, Tip, VerifiedEpoch};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct SealedTip {
    /// The concatenated entries of the parts without a receipt.
    #[serde(with = "hex")]
    v2_entries: Vec<u8>,
    saved_part_count: u8,
    /// The keys of the open mailboxes that shared the recipient's bucket.
    candidates: BTreeSet<MailboxPublicKey>,
    /// Only the process that sealed the tip knows them.
    #[serde(skip)]
    keys: Option<SealKeys>,
    /// The name of the mailbox, if the user has repeated the tip in this process.
    #[serde(skip)]
    pub recipient: Option<String>,
}

/// Two keys of the recipient, which differ only around a key replacement.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct SealKeys {
    /// Opens the stored entries. It is the newest key, because a later run cannot seal them again.
    stored: MailboxPublicKey,
    /// The reply key is derived for it. A newsroom joins only parts that have one reply key.
    thread: MailboxPublicKey,
}

impl SealedTip {
    pub fn new(
        rng: &mut impl CryptoRng,
        view: &DirectoryView,
        tip: &Tip,
    ) -> Result<Self, InputError> {
        let mailbox = view.find_mailbox(&tip.mailbox)?;
        Self::seal_parts(rng, &view.directory, mailbox, mailbox.sealing_key, tip, 0)
    }

    fn seal_parts(
        rng: &mut impl CryptoRng,
        directory: &Directory,
        mailbox: &Mailbox,
        thread_key: MailboxPublicKey,
        tip: &Tip,
        saved_part_count: u8,
    ) -> Result<Self, InputError> {
        let entries = (saved_part_count.into()..tip.count_parts())
            .map(|index| seal_entry(rng, directory, mailbox, thread_key, tip, index));
        Ok(Self {
            v2_entries: entries.collect::<Result<Vec<_>, _>>()?.concat(),
            saved_part_count,
            candidates: collect_candidates(directory, mailbox),
            keys: Some(SealKeys { stored: mailbox.sealing_key, thread: thread_key }),
            recipient: None,
        })
    }

    /// Seals the unsaved parts again if the open keys of the recipient's bucket have changed,
    /// so that a later run needs no confirmation from the user. The next packet
    /// will be sealed to `epoch_key`. No packet of the current part may be unsettled. Returns the
    /// key for which that packet's reply key is derived, if `tip` has several parts.
    pub fn update_keys(
        &mut self,
        rng: &mut impl CryptoRng,
        view: &DirectoryView,
        tip: &Tip,
        epoch_key: MailboxPublicKey,
    ) -> Result<MailboxPublicKey, SendError> {
        let (directory, mailbox) = (&view.directory, view.find_mailbox(&tip.mailbox)?);
        let thread_key = match self.count_parts() {
            (0, 1) => mailbox.sealing_key,
            (0, _) => epoch_key,
            _ => self.keys.ok_or(SendError::ClosedRecipient)?.thread,
        };
        // Any change in the bucket has the same effect, so the outbox does not show whose it was.
        if self.keys != Some(SealKeys { stored: mailbox.sealing_key, thread: thread_key })
            || self.candidates != collect_candidates(directory, mailbox)
        {
            *self =
                Self::seal_parts(rng, directory, mailbox, thread_key, tip, self.saved_part_count)?;
        }
        Ok(thread_key)
    }

    /// Returns the key that opens the stored entries, if this process sealed them.
    pub fn get_stored_key(&self) -> Option<MailboxPublicKey> {
        self.keys.map(|keys| keys.stored)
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

    /// Returns the possible recipients. Fails if one has closed, or if sources of an epoch with the
    /// directory version `version` use the key that has replaced it.
    pub fn find_candidates<'a>(
        &self,
        view: &'a DirectoryView,
        version: u64,
    ) -> Result<Vec<&'a Mailbox>, SendError> {
        let is_open = |mailbox: &&Mailbox| {
            view.find_mailbox_at(&mailbox.name, version.max(mailbox.added_version))
                .is_ok_and(|current| current.sealing_key == mailbox.sealing_key)
        };
        let (mut open_mailboxes, mut closed_mailboxes): (Vec<_>, Vec<_>) =
            (view.directory.mailboxes.iter())
                .filter(|mailbox| self.candidates.contains(&mailbox.sealing_key))
                .partition(is_open);
        if open_mailboxes.len() + closed_mailboxes.len() < self.candidates.len() {
            return Err(RefusalError::RecipientNotListed.into());
        }
        if let Some(recipient) = &self.recipient {
            open_mailboxes.retain(|mailbox| mailbox.name == *recipient);
            closed_mailboxes.retain(|mailbox| mailbox.name == *recipient);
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

    /// Returns the bucket entries for one packet, which every candidate would receive and open in `epoch`.
    pub fn select_entry(
        &self,
        view: &DirectoryView,
        epoch: &VerifiedEpoch,
    ) -> Result<Vec<u8>, SendError> {
        let candidates = self.find_candidates(view, epoch.min_directory_version)?;
        candidates.iter().try_for_each(|mailbox| epoch.check_mailbox(mailbox))?;
        let entries = self.v2_entries.chunks(BUCKET_ENTRY_BYTES);
        Ok(entries.take(epoch.packet_size.entry_count()).flatten().copied().collect())
    }
}

fn collect_candidates(directory: &Directory, recipient: &Mailbox) -> BTreeSet<MailboxPublicKey> {
    (directory.mailboxes.iter())
        .filter(|mailbox| mailbox.state == MailboxState::Open && mailbox.bucket == recipient.bucket)
        .map(|mailbox| mailbox.sealing_key)
        .collect()
}

/// Fails if `thread_key` is newer than the key of `mailbox`, as in a cascade whose epoch is behind. The
/// thief of the old key would get a reply key and a manifest that the inbox trusts for the new one.
pub(crate) fn check_thread_key(
    directory: &Directory,
    mailbox: &Mailbox,
    thread_key: MailboxPublicKey,
) -> Result<(), RefusalError> {
    let newer_keys =
        directory.mailboxes.iter().filter(|item| item.added_version > mailbox.added_version);
    match newer_keys.map(|item| item.sealing_key).any(|key| key == thread_key) {
        true => Err(RefusalError::MailboxNotOpen { name: mailbox.name.clone() }),
        false => Ok(()),
    }
}

/// Returns whether `tip` has a new passphrase.
pub(crate) fn starts_thread(tip: &Tip) -> bool {
    tip.thread.as_ref().is_some_and(|thread| !thread.is_follow_up)
}

/// Returns a new version 2 entry for the part of `tip` at `index`. Its reply key is derived for
/// `thread_key`.
pub(crate) fn seal_entry(
    rng: &mut impl CryptoRng,
    directory: &Directory,
    mailbox: &Mailbox,
    thread_key: MailboxPublicKey,
    tip: &Tip,
    index: usize,
) -> Result<Vec<u8>, InputError> {
    let (bucket, key) = (mailbox.bucket.0, &mailbox.sealing_key);
    let entry = if !tip.has_part_header() {
        seal_tip_v2(rng, directory.network, bucket, key, tip.id, &tip.body)
    } else {
        let reply_key = match &tip.thread {
            Some(thread) => thread.derive_reply_key(directory, mailbox, thread_key)?,
            None => [0; 32],
        };
        let bodies = tip.split_body();
        let part = TipPart { index: index as u8, count: bodies.len() as u8, reply_key };
        let manifest = (bodies.len() > 1).then(|| PartManifest::new(thread_key, tip.id, &bodies));
        let header = (part, manifest.as_ref(), starts_thread(tip));
        seal_marked_part(rng, directory.network, bucket, key, tip.id, header, bodies[index])
    };
    entry.map_err(|_| InputError::InvalidMailboxKey { name: tip.mailbox.clone() })
}

/// Recognises a tip that is sent again. It also confirms a guess of the recipient, the whole text
/// and, for a follow-up, the passphrase.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fingerprint {
    salt: Digest,
    hash: Digest,
    masked_id: TipId,
    /// That of a command's tip with a folded mailbox name, for a repetition without a directory.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    folded: Option<Box<Self>>,
}

impl Fingerprint {
    pub fn new(rng: &mut impl CryptoRng, tip: &Tip) -> Self {
        let salt = Digest(rng.random());
        Self {
            salt,
            hash: hash_tip(salt, tip, starts_thread(tip)),
            masked_id: mask_id(salt, tip, tip.id),
            folded: None,
        }
    }

    /// Like [`Self::new`], and also supports [`Self::recover_folded_id`].
    pub(crate) fn for_command(rng: &mut impl CryptoRng, tip: &Tip) -> Self {
        Self { folded: Some(Self::new(rng, &tip.fold_mailbox()).into()), ..Self::new(rng, tip) }
    }

    /// Like [`Self::recover_id`], for any spelling of the mailbox's name.
    pub fn recover_folded_id(&self, tip: &Tip) -> Option<TipId> {
        self.recover_id(tip).or_else(|| self.folded.as_ref()?.recover_id(&tip.fold_mailbox()))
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
