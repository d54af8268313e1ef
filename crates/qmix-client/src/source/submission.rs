//! The state of one tip or cover entry that has no receipt yet.

use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use qmix_crypto::PublicIdentity;
use qmix_protocol::api::{InclusionQuery, Receipt};
use qmix_protocol::context::encode;
use qmix_protocol::{CascadeId, Epoch};
use serde::{Deserialize, Serialize};

use super::network::DirectoryView;
use super::sealed::{Fingerprint, SealedTip};
use super::{CoverMode, SendError, Tip};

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

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Submission {
    pub kind: ContentKind,
    /// The newest packet, which may have been posted and is not proven excluded.
    pub packet: Option<Packet>,
    /// The relays can no longer say whether they took `packet`, so it is not posted again.
    pub is_expired: bool,
    /// The recipient and text, which are never stored.
    #[serde(skip)]
    pub tip: Option<Tip>,
    pub sealed: Option<SealedTip>,
    pub fingerprint: Option<Fingerprint>,
    /// A source with a proxy has stored or sent this entry, so it is never sent without one.
    #[serde(default)]
    pub requires_proxy: bool,
    /// Orders and names the tips of one outbox, from 1. It is 0 for cover and in older formats.
    #[serde(default)]
    pub number: u32,
    /// The entry is from a format that did not record `requires_proxy`, so only its user can let it
    /// leave without a proxy.
    #[serde(default)]
    pub is_route_unknown: bool,
    /// A directory version that lists the cascade of `packet`, or 0 if none is known.
    #[serde(default)]
    pub directory_version: u64,
    /// The entry group of `packet`, for the time after its cascade's removal. It may be empty.
    #[serde(default)]
    pub entry_identities: Vec<PublicIdentity>,
    /// A command may be repeated for this tip. So the entry keeps `receipt` and `fingerprint` until
    /// that repetition or [`super::Source::resume`] has reported them.
    #[serde(default)]
    pub is_unreported: bool,
    /// The encoded receipt of `packet`, or empty.
    #[serde(default, with = "hex")]
    pub receipt: Vec<u8>,
    /// The last result of [`Self::count_parts`], once a failure has erased the tip.
    #[serde(default)]
    pub final_progress: Option<(usize, usize)>,
    /// The user has chosen to send the tip again, although an expired packet of it may have arrived.
    #[serde(skip)]
    pub has_abandoned_packet: bool,
    /// The mode of a scheduler that holds the tip's next packet during a [`super::TracingRisk`].
    #[serde(skip)]
    pub hold_mode: Option<CoverMode>,
    #[serde(skip)]
    pub post_gate: PostGate,
    /// The active cascade that is tried first for a new packet, instead of a random one.
    #[serde(skip)]
    pub preferred_cascade: Option<CascadeId>,
}

/// Decides once between the first post of a tip and its user's request to discard it.
#[derive(Clone, Debug, Default)]
pub(super) struct PostGate(Arc<OnceLock<bool>>);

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
        Self { kind: ContentKind::Tip, tip: Some(tip), ..Self::default() }
    }

    pub fn new_cover() -> Self {
        Self { kind: ContentKind::Cover, ..Self::default() }
    }

    /// Erases a discarded tip. Its slot continues with cover, so that the traffic does not change.
    pub fn replace_with_cover(&mut self) {
        let Self { requires_proxy, preferred_cascade, .. } = *self;
        *self = Self { requires_proxy, preferred_cascade, ..Self::new_cover() };
    }

    /// Reduces a tip to what a repetition of its command needs.
    pub fn record_receipt(&mut self, receipt: &Receipt) {
        (self.receipt, self.tip, self.sealed) = (encode(receipt), None, None);
    }

    /// Returns what [`Self::record_receipt`] has recorded.
    pub fn get_saved(&self) -> Option<Saved> {
        let receipt = borsh::from_slice(&self.receipt).ok()?;
        Some(Saved { packet: self.packet.clone()?, receipt, post_count: 0 })
    }

    /// Fails if the entry must not leave without a proxy.
    pub fn check_direct_route(&self) -> Result<(), SendError> {
        match (self.requires_proxy, self.is_route_unknown) {
            (true, _) => Err(SendError::ProxyRequired),
            (false, true) => Err(SendError::UnknownRoute),
            (false, false) => Ok(()),
        }
    }

    /// Returns the number of saved parts, and of all parts.
    pub fn count_parts(&self) -> (usize, usize) {
        self.sealed.as_ref().map(SealedTip::count_parts).or(self.final_progress).unwrap_or((0, 1))
    }

    /// Keeps only what is needed to report the failure of the tip, also in a later run.
    pub fn erase_tip(&mut self) {
        self.final_progress = Some(self.count_parts());
        (self.tip, self.sealed, self.fingerprint) = (None, None, None);
    }

    /// Returns whether this is cover without a packet that must be settled.
    pub fn is_finished_cover(&self) -> bool {
        self.kind == ContentKind::Cover && (self.packet.is_none() || self.is_expired)
    }

    /// Allows a new packet although the expired one may have been delivered. Only the user decides that.
    pub fn abandon_expired_packet(&mut self) {
        if std::mem::take(&mut self.is_expired) {
            (self.packet, self.has_abandoned_packet) = (None, true);
        }
    }

    /// Fails if nothing can be posted without a decision of the user.
    pub fn check_sendable(&self) -> Result<(), SendError> {
        if self.is_expired {
            return Err(SendError::Expired);
        }
        let has_content = self.packet.is_some() || self.tip.is_some() || self.sealed.is_some();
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
    pub fn check_recipient(&self, view: &DirectoryView, min_version: u64) -> Result<(), SendError> {
        if let (None, None, Some(sealed)) = (&self.packet, &self.tip, &self.sealed) {
            sealed.find_candidates(view, min_version)?;
        }
        Ok(())
    }
}
