//! What a packet carries.

use std::fmt;

use qmix_crypto::{
    MAX_LISTED_PART_BYTES, MAX_PART_BYTES, MAX_TIP_BYTES, MailboxPublicKey, PartManifest, TipId,
};
use qmix_protocol::directory::fold_name;
use serde::{Deserialize, Serialize};
use zeroize::Zeroize;

use crate::{EntryName, InputError, Passphrase, Thread};

/// The longest text, which travels in several parts or in one large packet.
pub const MAX_TEXT_BYTES: usize = 16 << 10;

/// The random identifiers of a tip. A caller that chooses them can find the tip in any later run,
/// and can repeat a submission whose result it has not received.
#[derive(Clone, Copy, Deserialize)]
pub struct TipIdentifiers {
    /// The newsroom stores equal tips with one `tip_id` once. The outbox never holds it in the clear.
    pub tip_id: TipId,
    /// The name of the tip's outbox entry. It is never sent.
    #[serde(with = "hex")]
    pub entry_name: EntryName,
}

/// A message for one mailbox. Its body is erased when it is dropped.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tip {
    pub(crate) id: TipId,
    pub(crate) mailbox: String,
    #[serde(with = "hex")]
    pub(crate) body: Vec<u8>,
    #[serde(skip)]
    pub(crate) thread: Option<Thread>,
}

impl Tip {
    /// `id` must be random, and `body` must have 1 to 2,048 bytes.
    pub fn from_parts(id: TipId, mailbox: String, body: Vec<u8>) -> Result<Self, InputError> {
        let tip = Self { id, mailbox, body, thread: None };
        tip.check_standard_length().map(|()| tip)
    }

    /// Like [`Self::from_parts`], for up to [`MAX_TEXT_BYTES`]. Without a scheduler, a tip that fails
    /// [`Self::check_standard_length`] leaves only as one large packet.
    pub fn from_long_parts(id: TipId, mailbox: String, body: Vec<u8>) -> Result<Self, InputError> {
        let tip = Self { id, mailbox, body, thread: None };
        match tip.body.len() {
            1..=MAX_TEXT_BYTES => Ok(tip),
            length => Err(InputError::TipLength { length }),
        }
    }

    /// Fails unless the tip fits into one standard packet.
    pub fn check_standard_length(&self) -> Result<(), InputError> {
        match self.body.len() {
            length @ 1..=MAX_TIP_BYTES if self.is_long() => {
                Err(InputError::ThreadTipLength { length })
            }
            1..=MAX_TIP_BYTES => Ok(()),
            length => Err(InputError::TipLength { length }),
        }
    }

    pub(crate) fn is_long(&self) -> bool {
        self.count_parts() > 1
    }

    /// Returns the identifier under which the inbox shows the tip, if that is sent to `mailbox_key`.
    pub fn compute_public_id(&self, mailbox_key: MailboxPublicKey) -> TipId {
        let build_manifest = || PartManifest::new(mailbox_key, self.id, &self.split_body());
        if self.is_long() { self.id.derive_public_id(Some(&build_manifest())) } else { self.id }
    }

    /// Fails if the text contains a reply passphrase, which is never meant for the newsroom.
    pub fn check_no_passphrase(&self) -> Result<(), InputError> {
        let matches = Passphrase::find_all(&String::from_utf8_lossy(&self.body));
        matches.is_empty().then_some(()).ok_or(InputError::PassphraseInTip)
    }

    pub(crate) fn has_part_header(&self) -> bool {
        self.body.len() > MAX_TIP_BYTES || self.thread.is_some()
    }

    pub(crate) fn count_parts(&self) -> usize {
        if self.has_part_header() { self.split_body().len() } else { 1 }
    }

    /// Splits the body between UTF-8 characters, so that each part is readable if another is missing.
    pub(crate) fn split_body(&self) -> Vec<&[u8]> {
        let (mut parts, mut remainder) = (Vec::new(), &self.body[..]);
        // A single part needs no manifest.
        let limit =
            if remainder.len() > MAX_PART_BYTES { MAX_LISTED_PART_BYTES } else { MAX_PART_BYTES };
        while remainder.len() > limit {
            let mut lengths = (limit - 3..=limit).rev();
            let length = lengths.find(|&length| remainder[length] & 0xc0 != 0x80);
            let part;
            (part, remainder) = remainder.split_at(length.unwrap_or(limit));
            parts.push(part);
        }
        parts.push(remainder);
        parts
    }

    /// Replaces the identifier, which only the newsroom sees.
    pub fn with_id(mut self, id: TipId) -> Self {
        self.id = id;
        self
    }

    /// Lets the newsroom reply. That leaves 2,014 bytes for the body.
    pub fn with_thread(self, thread: impl Into<Thread>) -> Result<Self, InputError> {
        let tip = self.with_long_thread(thread);
        tip.check_standard_length().map(|()| tip)
    }

    /// Like [`Self::with_thread`], for a tip that may need a large packet.
    pub fn with_long_thread(mut self, thread: impl Into<Thread>) -> Self {
        self.thread = Some(thread.into());
        self
    }

    pub fn with_mailbox(mut self, mailbox: &str) -> Self {
        mailbox.clone_into(&mut self.mailbox);
        self
    }

    /// Returns a copy that is equal for every spelling of the mailbox's name. A command registers the
    /// name as it was typed, before it has a directory.
    pub fn fold_mailbox(&self) -> Self {
        self.clone().with_mailbox(&fold_name(&self.mailbox))
    }

    pub fn id(&self) -> TipId {
        self.id
    }
}

impl Drop for Tip {
    fn drop(&mut self) {
        self.mailbox.zeroize();
        self.body.zeroize();
    }
}

impl fmt::Debug for Tip {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Tip(<redacted>)")
    }
}
