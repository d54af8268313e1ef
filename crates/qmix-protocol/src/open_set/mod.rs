//! The open set: the cascades that take packets in a network with reserve cascades, and the page
//! interval. See `docs/reserve.md`.

mod certificate;
mod committees;
mod planner;
mod report;
mod successor;
mod survey;
mod tracker;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use qmix_crypto::{Digest, hash_value};
use serde::{Deserialize, Serialize};

pub use certificate::{
    CertifiedOpenSet, Condition, MAX_CERTIFICATE_BYTES, OpenSetCertificate, SignedVote, Vote,
};
pub use committees::EntryCommittees;
pub use planner::CALM_PERIOD;
pub use report::{
    CascadeLoad, EntryMember, MAX_HOLD_TIME, MAX_REPORT_BYTES, MIN_REQUEST_INTERVAL, MemberReport,
    ROUND_TRIP_TIMEOUT, ReportRequest, ReportSource, ReportSummary, Service,
};
pub use tracker::{OpenSetTracker, POLL_INTERVAL, RENEWAL_INTERVAL, TrackerOutput};

use crate::directory::{CascadeState, Directory};
use crate::ids::CascadeId;

/// The number of cascades that are open at any load. The first that many coordinate.
pub const MIN_OPEN_COUNT: usize = 2;

/// Decoding does not verify it. See [`CertifiedOpenSet`].
#[derive(
    Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct OpenSet {
    /// It also grows without any other change, about twice a minute.
    pub sequence: u64,
    /// The cascades from which sources draw, in the order of their opening. It is never empty.
    pub cascades: Vec<CascadeId>,
    /// The items of `cascades` that are ending their last epoch. Sources still draw them, so that
    /// their last batches have as many senders as others.
    pub closing: BTreeSet<CascadeId>,
    /// `None` selects the directory's intervals. Otherwise a page sends one packet per interval, or
    /// per interval of the directory if that is longer.
    pub page_interval_ms: Option<u32>,
    /// For each cascade that has left `cascades`, the last `sequence` that had it.
    pub last_sequences: BTreeMap<CascadeId, u64>,
}

impl OpenSet {
    /// Returns the set with `sequence` 0, or `None` if `directory` has no reserve cascade.
    pub fn build_initial(directory: &Directory) -> Option<Self> {
        let list_ids = |state| {
            let cascades =
                directory.iter_standard_cascades().filter(move |item| item.state == state);
            cascades.map(|cascade| cascade.id)
        };
        let mut cascades = Vec::from_iter(list_ids(CascadeState::Active));
        let reserve_count = MIN_OPEN_COUNT.saturating_sub(cascades.len());
        cascades.extend(list_ids(CascadeState::Reserve).take(reserve_count));
        let closing = BTreeSet::from_iter(list_ids(CascadeState::Draining));
        cascades.extend(&closing);
        directory.has_reserve_cascade().then(|| Self { cascades, closing, ..Self::default() })
    }

    /// Iterates over the cascades that are in the set and not closing.
    pub fn iter_open(&self) -> impl DoubleEndedIterator<Item = CascadeId> + Clone {
        self.cascades.iter().copied().filter(|id| !self.closing.contains(id))
    }

    pub fn is_open(&self, id: CascadeId) -> bool {
        self.cascades.contains(&id) && !self.closing.contains(&id)
    }

    /// Iterates over the cascades whose entry groups collect the load reports.
    pub fn iter_coordinators(&self) -> impl Iterator<Item = CascadeId> + Clone {
        self.iter_open().take(MIN_OPEN_COUNT)
    }

    pub fn get_page_interval(&self) -> Option<Duration> {
        self.page_interval_ms.map(|milliseconds| Duration::from_millis(milliseconds.into()))
    }

    /// Returns whether both sets tell a source the same.
    pub fn is_equivalent(&self, other: &Self) -> bool {
        (&self.cascades, self.page_interval_ms) == (&other.cascades, other.page_interval_ms)
    }

    pub fn compute_rank(&self) -> Rank {
        Rank {
            sequence: self.sequence,
            open_count: self.iter_open().count() as u32,
            page_interval_ms: self.page_interval_ms,
            digest: hash_value("qmix/open-set", self),
        }
    }
}

impl fmt::Display for OpenSet {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "open {:?}", Vec::from_iter(self.iter_open().map(|id| id.0)))?;
        if !self.closing.is_empty() {
            write!(
                formatter,
                ", closing {:?}",
                Vec::from_iter(self.closing.iter().map(|id| id.0))
            )?;
        }
        match self.get_page_interval() {
            Some(interval) => write!(formatter, ", page interval {interval:?}"),
            None => write!(formatter, ", default page interval"),
        }
    }
}

/// Identifies a set. Of two certified sets, that with the higher rank applies. Several may have one
/// `sequence`, and the one with more capacity then has the higher rank.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub struct Rank {
    pub sequence: u64,
    open_count: u32,
    page_interval_ms: Option<u32>,
    digest: Digest,
}

/// What an entry member knows about the open set.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct OpenSetView {
    /// The set with the highest rank that the member has.
    pub set: Arc<CertifiedOpenSet>,
    /// A majority of the entry groups have recently had no newer set. Otherwise `set` may be obsolete.
    pub is_current: bool,
    /// `set` has the member's cascade, and so have the recent sets of a majority of the entry groups.
    pub is_advertised: bool,
}

impl OpenSetView {
    /// Returns whether enough sources draw the member's cascade, which has `state`, to offer them an
    /// epoch. Sources that get no current set use the directory's active cascades.
    pub fn is_offered(&self, state: CascadeState) -> bool {
        if self.is_current { self.is_advertised } else { state != CascadeState::Reserve }
    }
}
