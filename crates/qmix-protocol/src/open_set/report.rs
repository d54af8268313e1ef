//! What entry members of different cascades ask each other.
//!
//! A member only asks, over a connection to the other's pinned key, and drops an answer that takes
//! longer than [`ReportRequest::get_timeout`]. So answers are authentic and fresh without a signature.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use qmix_crypto::Signature;

use super::{CertifiedOpenSet, MAX_CERTIFICATE_BYTES, OpenSetCertificate, Rank, SignedVote};
use crate::api::{AdmissionLoad, MemberStatus, RefusalReason};
use crate::ids::{CascadeId, MemberIndex};

/// Upper bound on the encoding of an honest member's [`MemberReport`].
pub const MAX_REPORT_BYTES: usize = MAX_CERTIFICATE_BYTES + (8 << 10);
/// A member asks another no more often, since a cheater can answer every request at once.
pub const MIN_REQUEST_INTERVAL: Duration = Duration::from_millis(100);
/// The longest time for which a member holds a request.
pub const MAX_HOLD_TIME: Duration = Duration::from_secs(10);
/// The time for a request's round trip, or for opening a connection.
pub const ROUND_TRIP_TIMEOUT: Duration = Duration::from_secs(3);
/// A report's load is a multiple of the cascade's nominal rate divided by this.
const RATE_STEP_COUNT: u32 = 50;

/// Names an entry member of any cascade.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct EntryMember {
    pub cascade: CascadeId,
    pub member: MemberIndex,
}

/// What an entry member does for a source.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Service {
    /// The member is not ready, which may end at any moment.
    #[default]
    NotReady,
    /// A group of the cascade lacks a quorum or disk space.
    Outage,
    /// It would take packets if the cascade were open.
    Closed,
    /// It takes packets, or refuses them only because of the load.
    Accepting,
}

/// One entry member's figures for its whole cascade, in packets per second.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CascadeLoad {
    /// Refused packets are included.
    pub offered_rate: u32,
    pub admitted_rate: u32,
}

impl Service {
    pub fn from_status(status: &MemberStatus) -> Self {
        match status.refusal.as_ref().map(|refusal| &refusal.reason) {
            None | Some(RefusalReason::Overloaded) => Self::Accepting,
            Some(RefusalReason::Inactive) => Self::Closed,
            Some(RefusalReason::NoQuorum { .. } | RefusalReason::DiskLow { .. }) => Self::Outage,
            Some(_) => Self::NotReady,
        }
    }
}

impl CascadeLoad {
    pub fn from_status(status: &MemberStatus) -> Self {
        status.load.map_or_else(Self::default, Self::from_admission)
    }

    pub fn from_admission(load: AdmissionLoad) -> Self {
        // Each refused source asks several gateways, and asks again.
        let refused_rate = load.refused_rate.min(load.nominal_rate);
        let offered_rate = load.accepted_rate.saturating_add(refused_rate);
        // Anyone can read a report, and an exact rate would reveal when a single packet arrives.
        let step = load.nominal_rate.div_ceil(RATE_STEP_COUNT).max(1);
        Self { offered_rate: offered_rate / step * step, admitted_rate: load.admitted_rate }
    }
}

/// The part of a report whose change ends a held request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReportSummary {
    /// The rank of the member's set.
    pub rank: Rank,
    pub service: Service,
    /// The member asks the entry members of all cascades.
    pub is_surveying: bool,
    /// It hears quorums of a majority of the entry groups.
    pub hears_majority: bool,
    /// A majority of the entry groups hold a set with the requester's cascade.
    pub is_advertised: bool,
    /// The signature of the member's vote, for a requester of the same cascade.
    pub vote_signature: Option<Signature>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReportRequest {
    /// The requester's cascade, if it is an entry member.
    pub cascade: Option<CascadeId>,
    /// The rank of the requester's set.
    pub rank: Rank,
    /// The member holds the request while its report has this summary, for up to `hold_ms`.
    pub known_summary: Option<ReportSummary>,
    pub hold_ms: u16,
}

impl ReportRequest {
    pub fn get_hold_time(&self) -> Duration {
        Duration::from_millis(self.hold_ms.into()).min(MAX_HOLD_TIME)
    }

    pub fn get_timeout(&self) -> Duration {
        self.get_hold_time() + ROUND_TRIP_TIMEOUT
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct MemberReport {
    pub summary: ReportSummary,
    pub load: CascadeLoad,
    /// Present if the requester's set has a lower rank.
    pub certificate: Option<OpenSetCertificate>,
    /// Present for a requester of the same cascade.
    pub vote: Option<SignedVote>,
}

/// Everything from which a member answers requests, without its state machine.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ReportSource {
    pub cascade: CascadeId,
    pub set: Arc<CertifiedOpenSet>,
    pub service: Service,
    pub load: CascadeLoad,
    pub is_surveying: bool,
    pub hears_majority: bool,
    pub advertised_cascades: BTreeSet<CascadeId>,
    pub vote: Option<SignedVote>,
}

impl ReportSource {
    /// Returns whether the member answers `request` without holding it.
    pub fn has_update(&self, request: &ReportRequest) -> bool {
        request.known_summary != Some(self.build_summary(request))
    }

    /// Returns whether a held request can have an update after a change from `previous`.
    pub fn differs_beyond_load(&self, previous: &Self) -> bool {
        let get_fields = |source: &Self| {
            let signature = source.vote.as_ref().map(|vote| vote.signature);
            (
                source.set.get_rank(),
                source.service,
                source.is_surveying,
                source.hears_majority,
                signature,
            )
        };
        get_fields(self) != get_fields(previous)
            || self.advertised_cascades != previous.advertised_cascades
    }

    pub fn build_report(&self, request: &ReportRequest) -> MemberReport {
        let certificate = self.set.get_certificate().filter(|_| self.set.get_rank() > request.rank);
        MemberReport {
            summary: self.build_summary(request),
            load: self.load,
            certificate: certificate.cloned(),
            vote: self.select_vote(request).cloned(),
        }
    }

    fn select_vote(&self, request: &ReportRequest) -> Option<&SignedVote> {
        self.vote.as_ref().filter(|_| request.cascade == Some(self.cascade))
    }

    fn build_summary(&self, request: &ReportRequest) -> ReportSummary {
        ReportSummary {
            rank: self.set.get_rank(),
            service: self.service,
            is_surveying: self.is_surveying,
            hears_majority: self.hears_majority,
            is_advertised: request.cascade.is_some_and(|id| self.advertised_cascades.contains(&id)),
            vote_signature: self.select_vote(request).map(|vote| vote.signature),
        }
    }
}
