//! The state of one tip or cover entry that has no receipt yet.

use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use qmix_crypto::packet::PacketSize;
use qmix_crypto::{PublicIdentity, TipId};
use qmix_protocol::api::{InclusionQuery, Receipt};
use qmix_protocol::directory::Directory;
use qmix_protocol::{CascadeId, Epoch};
use rand::CryptoRng;
use serde::{Deserialize, Serialize};

use crate::content::sealed::SealedTip;
use crate::directory::view::DirectoryView;
use crate::{CoverMode, EntryMarkers, EntryName, Fingerprint, SendError, Tip};

/// An encrypted packet with the cascade and epoch that it was built for.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Packet {
    pub cascade: CascadeId,
    pub epoch: Epoch,
    #[serde(serialize_with = "hex::serialize", deserialize_with = "deserialize_hex")]
    pub bytes: Bytes,
}

fn deserialize_hex<'de, D: serde::Deserializer<'de>>(deserializer: D) -> Result<Bytes, D::Error> {
    hex::deserialize::<D, Vec<u8>>(deserializer).map(Bytes::from)
}

impl Packet {
    /// Returns `None` for a packet of format 1, which an outbox of an earlier release may hold.
    pub fn get_size(&self) -> Option<PacketSize> {
        PacketSize::from_posted_length(self.bytes.len())
    }

    /// A large packet holds all unsaved parts of its tip.
    pub fn is_large(&self) -> bool {
        self.get_size().is_some_and(PacketSize::is_large)
    }

    /// Returns the query for whether a decided batch contains this packet.
    pub fn build_query(&self) -> InclusionQuery {
        InclusionQuery::new(self.epoch, &self.bytes)
    }
}

impl std::fmt::Debug for Packet {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "Packet(cascade {}, epoch {})", self.cascade, self.epoch)
    }
}

/// A packet with its verified receipt.
#[derive(Clone, Debug)]
pub struct Saved {
    pub packet: Packet,
    pub receipt: Receipt,
    /// The number of times that this run posted a packet for the tip; normally 1.
    pub post_count: u32,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum ContentKind {
    Tip,
    /// An entry for a random bucket, sealed to a discarded key.
    Cover,
    /// Either. Outbox format 1 did not record the kind before a crash.
    #[default]
    Unknown,
}

/// How far the current part of a tip, or a cover packet, has come.
#[derive(Clone, Debug, Default)]
pub enum EntryState {
    /// No packet can be delivered, so a new one may be built.
    #[default]
    Waiting,
    /// The packet may have been posted, and is not proven excluded.
    Unsettled(Packet),
    /// The relays can no longer say whether they took the packet, so it is not posted again.
    Expired(Packet),
    /// The entry is only the record of a receipt. See [`Submission::is_unreported`].
    Saved(Packet, Receipt),
    /// The entry is only the record of a failure.
    Failed { saved_part_count: usize, part_count: usize },
}

/// Whether an entry may leave without a proxy.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum ProxyRequirement {
    #[default]
    None,
    /// The entry may have been written for a proxy, so only its user can let it leave without one.
    Unknown,
    /// A source with a proxy has stored or sent the entry.
    Required,
}

#[derive(Clone, Debug, Default)]
pub struct Submission {
    pub kind: ContentKind,
    pub(crate) state: EntryState,
    pub proxy_requirement: ProxyRequirement,
    /// The recipient and text, which are never stored.
    pub(crate) tip: Option<Tip>,
    pub(crate) sealed: Option<SealedTip>,
    pub fingerprint: Option<Fingerprint>,
    /// Orders and names the tips of one outbox, from 1. It is 0 for cover and in older formats.
    pub number: u32,
    /// A directory version that lists the cascade of the packet, or 0 if none is known.
    pub(crate) directory_version: u64,
    /// The entry group of the packet, for the time after its cascade's removal. It may be empty.
    pub(crate) entry_identities: Vec<PublicIdentity>,
    /// A command may be repeated for this tip. So the entry keeps the receipt and `fingerprint` until
    /// that repetition or a resumption has reported them.
    pub is_unreported: bool,
    // The remaining fields are not stored.
    /// The user has chosen to send the tip again, although an expired packet of it may have arrived.
    pub(crate) has_abandoned_packet: bool,
    /// The mode of a scheduler that holds the tip's next packet during a [`crate::TracingRisk`].
    pub(crate) hold_mode: Option<CoverMode>,
    pub(crate) post_gate: PostGate,
    /// The active cascade that is tried first for a new packet, instead of a random one.
    pub(crate) preferred_cascade: Option<CascadeId>,
    /// A new packet goes to a cascade of large packets.
    pub(crate) is_large: bool,
}

/// Decides once between the first post of a tip and its user's request to discard it.
#[derive(Clone, Debug, Default)]
pub(crate) struct PostGate(Arc<OnceLock<bool>>);

impl PostGate {
    /// Returns `false` if the tip is discarded.
    pub fn try_post(&self) -> bool {
        *self.0.get_or_init(|| true)
    }

    /// Returns `false` if the tip may have been posted.
    pub fn try_discard(&self) -> bool {
        !*self.0.get_or_init(|| false)
    }

    pub fn is_posted(&self) -> bool {
        self.0.get() == Some(&true)
    }
}

impl Submission {
    pub fn from_tip(tip: Tip) -> Self {
        Self { kind: ContentKind::Tip, is_large: tip.is_long(), tip: Some(tip), ..Self::default() }
    }

    pub fn new_cover() -> Self {
        Self { kind: ContentKind::Cover, ..Self::default() }
    }

    /// `packet` is posted as it is, and is never replaced by a new one.
    pub fn from_packet(packet: Packet) -> Self {
        Self { state: EntryState::Unsettled(packet), ..Self::default() }
    }

    /// Returns the new entry of a command that may be repeated.
    pub fn for_command(rng: &mut impl CryptoRng, tip: Tip, number: u32, keeps_text: bool) -> Self {
        let fingerprint = keeps_text.then(|| Fingerprint::for_command(rng, &tip));
        Self { fingerprint, number, is_unreported: true, ..Self::from_tip(tip) }
    }

    /// Records that the user has repeated this entry's tip, whose identifier is `id`. The tip keeps
    /// the reply key of its first attempt, or its lack of one.
    pub fn record_repetition(&mut self, mut tip: Tip, id: TipId) {
        tip.thread.take_if(|thread| !thread.is_follow_up);
        if let Some(sealed) = &mut self.sealed {
            sealed.recipient = Some(tip.mailbox.clone());
        }
        // Only the sealed entry has the reply key of the first attempt's passphrase.
        let starts_thread = self.fingerprint.as_ref().is_some_and(|item| item.starts_thread(&tip));
        self.tip = (!starts_thread).then(|| tip.with_id(id));
        self.abandon_expired_packet();
    }

    /// Returns a submission that only settles the packet of this entry, which another process has
    /// locked. Returns `None` if no packet's receipt would be that of the whole tip.
    pub fn copy_packet(&self) -> Option<Self> {
        let is_part = self.count_parts().1 > 1 && !self.get_packet()?.is_large();
        if matches!(self.state, EntryState::Expired(_)) || is_part {
            return None;
        }
        Some(Self {
            proxy_requirement: match self.proxy_requirement {
                ProxyRequirement::None => ProxyRequirement::None,
                _ => ProxyRequirement::Required,
            },
            directory_version: self.directory_version,
            entry_identities: self.entry_identities.clone(),
            ..Self::from_packet(self.get_packet()?.clone())
        })
    }

    /// Returns the newest packet, unless it is proven excluded.
    pub fn get_packet(&self) -> Option<&Packet> {
        match &self.state {
            EntryState::Unsettled(packet)
            | EntryState::Expired(packet)
            | EntryState::Saved(packet, _) => Some(packet),
            EntryState::Waiting | EntryState::Failed { .. } => None,
        }
    }

    pub fn requires_proxy(&self) -> bool {
        self.proxy_requirement == ProxyRequirement::Required
    }

    pub fn is_route_unknown(&self) -> bool {
        self.proxy_requirement == ProxyRequirement::Unknown
    }

    /// Returns `None` for cover and for a sealed tip.
    pub fn get_tip_id(&self) -> Option<TipId> {
        self.tip.as_ref().map(Tip::id)
    }

    /// Returns whether this is a tip of a page, of which no packet has to be settled.
    pub fn is_waiting_for_page(&self, markers: EntryMarkers) -> bool {
        self.get_packet().is_none()
            && self.sealed.is_some()
            && !self.is_unreported
            && !markers.is_repeated
    }

    /// Records that a sealed tip is for none of `names`. See [`SendError::UncertainRecipient`].
    pub fn exclude_recipients(&mut self, directory: &Directory, names: &[String]) {
        if let Some(sealed) = &mut self.sealed {
            sealed.exclude_candidates(directory, names);
        }
    }

    /// Erases a discarded tip. Its slot continues with cover, so that the traffic does not change.
    pub(crate) fn replace_with_cover(&mut self) {
        let Self { proxy_requirement, preferred_cascade, is_large, .. } = *self;
        *self = Self { proxy_requirement, preferred_cascade, is_large, ..Self::new_cover() };
    }

    /// Reduces a tip to what a repetition of its command needs.
    pub(crate) fn record_receipt(&mut self, saved: &Saved) {
        self.state = EntryState::Saved(saved.packet.clone(), saved.receipt.clone());
        (self.tip, self.sealed) = (None, None);
    }

    /// Returns what [`Self::record_receipt`] has recorded.
    pub fn get_saved(&self) -> Option<Saved> {
        let EntryState::Saved(packet, receipt) = &self.state else { return None };
        Some(Saved { packet: packet.clone(), receipt: receipt.clone(), post_count: 0 })
    }

    /// Fails if the entry must not leave without a proxy.
    pub fn check_direct_route(&self) -> Result<(), SendError> {
        match self.proxy_requirement {
            ProxyRequirement::None => Ok(()),
            ProxyRequirement::Unknown => Err(SendError::UnknownRoute),
            ProxyRequirement::Required => Err(SendError::ProxyRequired),
        }
    }

    /// Returns the number of saved parts, and of all parts.
    pub fn count_parts(&self) -> (usize, usize) {
        match self.state {
            EntryState::Failed { saved_part_count, part_count } => (saved_part_count, part_count),
            _ => self.sealed.as_ref().map_or((0, 1), SealedTip::count_parts),
        }
    }

    /// Keeps only what is needed to report the failure of the tip, also in a later run.
    pub(crate) fn erase_tip(&mut self) {
        if self.get_packet().is_none() {
            let (saved_part_count, part_count) = self.count_parts();
            self.state = EntryState::Failed { saved_part_count, part_count };
        }
        (self.tip, self.sealed, self.fingerprint) = (None, None, None);
    }

    /// Returns whether this is cover without a packet that must be settled.
    pub(crate) fn is_finished_cover(&self) -> bool {
        self.kind == ContentKind::Cover && !matches!(self.state, EntryState::Unsettled(_))
    }

    /// Allows a new packet although the expired one may have been delivered. Only the user decides that.
    pub(crate) fn abandon_expired_packet(&mut self) {
        if let EntryState::Expired(_) = self.state {
            (self.state, self.has_abandoned_packet) = (EntryState::Waiting, true);
        }
    }

    /// Fails if nothing can be posted without a decision of the user.
    pub(crate) fn check_sendable(&self) -> Result<(), SendError> {
        if let EntryState::Expired(_) = self.state {
            return Err(SendError::Expired);
        }
        let has_content =
            self.get_packet().is_some() || self.tip.is_some() || self.sealed.is_some();
        if !has_content && self.kind != ContentKind::Cover {
            return Err(match self.count_parts() {
                (0, _) => SendError::Excluded,
                (saved_count, part_count) => SendError::PartlySent { saved_count, part_count },
            });
        }
        Ok(())
    }

    /// Fails if the next packet needs the stored entry, and no epoch with a directory version of at
    /// least `min_version` can take that.
    pub(crate) fn check_recipient(
        &self,
        view: &DirectoryView,
        min_version: u64,
    ) -> Result<(), SendError> {
        if let (None, None, Some(sealed)) = (self.get_packet(), &self.tip, &self.sealed) {
            sealed.find_candidates(view, min_version)?;
        }
        Ok(())
    }
}

pub fn find_max_number(entries: &[(EntryName, Submission)]) -> u32 {
    entries.iter().map(|(_, submission)| submission.number).max().unwrap_or(0)
}
