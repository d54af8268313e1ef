//! The public HTTPS interface for sources and operators. Bodies are Borsh-encoded.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use qmix_crypto::packet::{PacketSize, hash_posted_element, verify_packets};
use qmix_crypto::{
    BlsSignature, Digest, EnvelopeKeys, LayerContext, MerkleProof, Signature, hash_packet,
};
use serde::{Deserialize, Serialize};

use crate::certificate::EpochKeysCertificate;
use crate::committee::{Certificate, Committee, Statement, Verified};
use crate::directory::Directory;
use crate::ids::{BatchNumber, CascadeId, Epoch, GroupIndex, MemberIndex, MemberSet};
use crate::open_set::OpenSetView;
use crate::packet_format::PacketFormat;
use crate::priority::Priority;
use crate::signed_status::{StatusNonce, StatusProof};

/// A request that needs the entry member's state machine.
#[derive(Clone, Debug)]
pub enum Request {
    /// The driver builds it with [`Request::verify_submission`].
    Submit {
        epoch: Epoch,
        packet: Bytes,
        packet_hash: Digest,
        /// The level of the source's proof of work, verified by the driver, or 0.
        stamp_level: u8,
    },
    QueryInclusion(InclusionQuery),
    /// Asks for the members' signed statuses.
    Status(StatusNonce),
}

impl Request {
    /// Checks the length and the signature of `packet`, with the predicate that the other members
    /// apply to the gateway's blocks. It takes too long for the member's thread.
    pub fn verify_submission(
        entry_committee: &Committee,
        epoch: Epoch,
        packet: Bytes,
        stamp_level: u8,
    ) -> Result<Self, Refusal> {
        let posted_length = entry_committee.packet_size.posted_length();
        let reason = if packet.len() != posted_length {
            let (length, expected_length) = (packet.len() as u32, posted_length as u32);
            RefusalReason::WrongLength { length, expected_length }
        } else if !verify_packets(&entry_committee.get_seal_context(epoch), &[&packet]) {
            RefusalReason::InvalidSignature
        } else {
            return Ok(Self::Submit {
                epoch,
                packet_hash: hash_packet(&packet),
                packet,
                stamp_level,
            });
        };
        Err(Refusal { reason, retry_after_ms: 0 })
    }

    /// Returns the response of a member that cannot handle the request.
    pub fn refuse(&self, refusal: Refusal) -> Response {
        match self {
            Self::Submit { .. } => Response::Submit(SubmitResponse::Refused(refusal)),
            Self::QueryInclusion(_) => Response::Inclusion(InclusionResponse::Pending),
            Self::Status(_) => Response::Status(None),
        }
    }
}

#[derive(Clone, Debug)]
pub enum Response {
    Submit(SubmitResponse),
    Inclusion(InclusionResponse),
    /// `None` if the member runs no round.
    Status(Option<StatusProof>),
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum SubmitResponse {
    Saved(LaneReceipt),
    /// The packet may be in a lane nevertheless.
    Refused(Refusal),
    /// The packet's epoch admits no more packets; the source must query inclusion.
    EpochClosed,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Refusal {
    pub reason: RefusalReason,
    pub retry_after_ms: u32,
}

#[derive(
    Clone,
    Debug,
    PartialEq,
    Eq,
    thiserror::Error,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub enum RefusalReason {
    #[error("the relay is starting or catching up")]
    NotReady,
    #[error("group {group} has fewer than 2f+1 reachable members")]
    NoQuorum { group: GroupIndex },
    #[error("the backlog is too large to deliver in time")]
    Overloaded,
    #[error("disk space is low in group {group}")]
    DiskLow { group: GroupIndex },
    #[error("the cascade is not active")]
    Inactive,
    #[error("packet length {length} is not {expected_length}")]
    WrongLength { length: u32, expected_length: u32 },
    #[error("epoch {epoch} is not open yet")]
    UnknownEpoch { epoch: Epoch },
    #[error("the packet's signature is not valid for this cascade and epoch")]
    InvalidSignature,
}

/// States that the signer's next report is in `epoch` and covers this block.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReceiptStatement {
    pub epoch: Epoch,
    pub lane: MemberIndex,
    /// The first block of a lane has height 1.
    pub height: u64,
    /// Merkle root of the hashes of the block's packets.
    pub root: Digest,
}

impl Statement for ReceiptStatement {
    const DOMAIN: &'static str = "qmix/receipt";
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LaneReceipt {
    pub certificate: Certificate<ReceiptStatement>,
    pub path: MerkleProof,
}

/// Proof that a packet is saved.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Receipt {
    Lane(LaneReceipt),
    /// Aggregated by the source from [`InclusionResponse::Included`] answers.
    Decided(Certificate<IncludedStatement>),
}

impl Receipt {
    pub fn get_signers(&self) -> MemberSet {
        match self {
            Self::Lane(receipt) => receipt.certificate.signature.signers,
            Self::Decided(certificate) => certificate.signature.signers,
        }
    }

    /// Requires 2f+1 signatures of `entry_committee` that cover `packet` in `epoch`.
    pub fn verify(
        self,
        entry_committee: &Committee,
        epoch: Epoch,
        packet: &[u8],
    ) -> Option<VerifiedReceipt> {
        let is_valid = match &self {
            Self::Lane(LaneReceipt { certificate, path }) => {
                certificate.statement.epoch == epoch
                    && path.compute_root(hash_packet(packet)) == Some(certificate.statement.root)
                    && entry_committee.verify_certificate(certificate).is_some()
            }
            Self::Decided(certificate) => {
                certificate.statement.0 == InclusionQuery::new(epoch, packet)
                    && entry_committee.verify_certificate(certificate).is_some()
            }
        };
        is_valid.then_some(VerifiedReceipt(self))
    }
}

/// A receipt with valid signatures of 2f+1 entry members.
#[derive(Debug)]
pub struct VerifiedReceipt(Receipt);

impl VerifiedReceipt {
    pub fn into_inner(self) -> Receipt {
        self.0
    }
}

impl From<Verified<Certificate<IncludedStatement>>> for VerifiedReceipt {
    fn from(certificate: Verified<Certificate<IncludedStatement>>) -> Self {
        Self(Receipt::Decided(certificate.into_inner()))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct InclusionQuery {
    pub epoch: Epoch,
    /// The hash under which the replay filter keeps the packet.
    pub packet_hash: Digest,
}

impl InclusionQuery {
    /// A `packet` of another length than format 2 has is from an outbox of an earlier release.
    pub fn new(epoch: Epoch, packet: &[u8]) -> Self {
        let is_format_2 = PacketSize::from_posted_length(packet.len()).is_some();
        let packet_hash =
            if is_format_2 { hash_posted_element(packet) } else { hash_packet(packet) };
        Self { epoch, packet_hash }
    }
}

/// States that a decided batch of the epoch holds the packet.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct IncludedStatement(pub InclusionQuery);

impl Statement for IncludedStatement {
    const DOMAIN: &'static str = "qmix/included";
}

/// States that the epoch is closed and that none of its batches holds the packet.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ExcludedStatement(pub InclusionQuery);

impl Statement for ExcludedStatement {
    const DOMAIN: &'static str = "qmix/excluded";
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum InclusionResponse {
    /// A signature on [`IncludedStatement`].
    Included(BlsSignature),
    /// A signature on [`ExcludedStatement`].
    Excluded(Signature),
    /// The member cannot tell yet: the epoch is not closed, or it is still fetching the hashes.
    Pending,
    /// The epoch's hashes have expired, or the group has lost them.
    Unknown,
}

/// An entry member's answer to a health request.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Health {
    /// New packets should be built for `epoch`.
    Accepting {
        epoch: Epoch,
        keys: std::sync::Arc<EpochKeys>,
        /// A receipt certificate of `epoch`. Keys are certified ahead of time, so they do not
        /// prove that the epoch has opened. Without it, f+1 members must name the epoch.
        opening_proof: Option<Certificate<ReceiptStatement>>,
        /// Timestamps of f+1 members, which show that `epoch` did not close long ago. Without
        /// them, f+1 members must name the epoch.
        timestamps: EpochTimestamps,
        /// The version of the directory that this member serves.
        directory_version: u64,
    },
    Refusing(Refusal),
}

/// States that neither `epoch` nor any later one had closed at `unix_minute` on the signer's clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TimestampStatement {
    pub epoch: Epoch,
    pub unix_minute: u32,
}

impl Statement for TimestampStatement {
    const DOMAIN: &'static str = "qmix/timestamp";
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedTimestamp {
    pub statement: TimestampStatement,
    pub signature: Signature,
}

pub type EpochTimestamps = std::collections::BTreeMap<MemberIndex, SignedTimestamp>;

/// The keys of every group for one epoch, entry group first.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EpochKeys {
    pub certificates: Vec<EpochKeysCertificate>,
}

impl EpochKeys {
    /// Returns the directory version whose mailboxes and buckets are open in this epoch.
    pub fn get_min_directory_version(&self) -> u64 {
        self.certificates.iter().map(|item| item.statement.directory.version).min().unwrap_or(0)
    }

    /// Only the exit's certificate counts, since the exit decodes the selectors.
    pub fn get_packet_format(&self) -> PacketFormat {
        let exit_directory = self.certificates.last().map(|item| item.statement.directory);
        exit_directory.unwrap_or_default().get_packet_format()
    }

    /// `committee` is any group of the cascade.
    pub fn list_envelope_keys(&self, committee: &Committee) -> Vec<EnvelopeKeys> {
        let (network, cascade) = (committee.network, committee.cascade.0);
        let build_keys = |(group, certificate): (u8, &EpochKeysCertificate)| EnvelopeKeys {
            context: LayerContext { network, cascade, group, epoch: certificate.statement.epoch.0 },
            layers: certificate.statement.layer_keys.clone(),
        };
        (0..).zip(&self.certificates).map(build_keys).collect()
    }
}

/// Data that a member must store, and is not known to hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum MissingData {
    Decisions,
    Packets,
    ReplayFilter,
    EpochArchives,
    Secrets,
    /// A kind that a later release reports.
    #[serde(other)]
    Other,
}

/// One entry member's view of its cascade's load, in packets per second.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AdmissionLoad {
    /// The rate for the stated bandwidths and the measured link delay.
    pub nominal_rate: u32,
    /// What any 2f+1 gateways admit now. It is below `nominal_rate` while a group is slow.
    pub admitted_rate: u32,
    /// The recent load of all lanes. No lane counts for more than the (f+1)-th busiest.
    pub accepted_rate: u32,
    /// This gateway's recent refusals because of an overload, times the number of gateways. Sources
    /// retry, so it overstates the refused load.
    pub refused_rate: u32,
}

/// A member's view of itself and its group.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct MemberStatus {
    pub cascade: CascadeId,
    pub group: GroupIndex,
    pub member: MemberIndex,
    /// The start-up recovery check has not finished.
    pub is_recovering: bool,
    /// The member stopped its recovery at an invalid record, and stays silent.
    #[serde(skip)]
    pub has_invalid_record: bool,
    /// The disk was old or empty, and the member does not sign everything yet.
    pub is_abstaining: bool,
    /// What the member must still fetch or verify.
    #[serde(default)]
    pub missing_data: Vec<MissingData>,
    /// The first undecided batch. It is 0 until a recovering member has its group's state.
    pub open_batch: BatchNumber,
    /// The disk or a reply to the recovery check proves that the key ceremony has finished.
    #[serde(default)]
    pub has_ceremony_proof: bool,
    /// The leader of the open batch's current view, or of its first view during coin views.
    pub leader: MemberIndex,
    /// The epoch of the open batch.
    pub epoch: Epoch,
    /// Every batch up to this one is accepted downstream, or certified at the exit.
    pub retired_batch: BatchNumber,
    pub unreachable_members: MemberSet,
    /// Reachable members that have stopped sending their fragments.
    pub slow_members: MemberSet,
    /// Members that have recently sent a wrong fragment or attestation.
    pub lying_members: MemberSet,
    pub suspended_leaders: MemberSet,
    /// Members whose seed dealing is missing while the key ceremony runs.
    pub missing_dealers: MemberSet,
    /// The number of times that the layers were seeded.
    pub seed_generation: u64,
    /// The reason for which the gateway refuses packets, in the entry group.
    pub refusal: Option<Refusal>,
    /// Present in the entry group.
    #[serde(default)]
    pub load: Option<AdmissionLoad>,
    /// The gateway refuses health checks below this priority as `Overloaded`, even without a `refusal`.
    #[serde(skip)]
    pub min_priority: Option<Priority>,
    /// The gateway would take a packet with a stamp of the highest level, even if `refusal` is set.
    #[serde(skip)]
    pub is_accepting_stamps: bool,
    /// The cascade is draining, this entry member acknowledges no further block, and every block
    /// that it acknowledged is in a closed epoch. Only a newer directory version can change that.
    pub is_drained: bool,
    /// This entry member follows an activation whose directory version it lacks.
    #[serde(skip)]
    pub is_activation_missing: bool,
    /// The open batch when the member first found itself drained. It has acknowledged no block since,
    /// so later batches hold only cover if 2f+1 members have one.
    pub drained_batch: Option<BatchNumber>,
    /// The lowest directory version in the open epoch's keys, and the first epoch since the start of
    /// this entry member whose keys had it.
    pub key_version_start: Option<(u64, Epoch)>,
    /// The epoch for new packets, in the entry group.
    pub submission_epoch: Option<Epoch>,
    /// Proves that `submission_epoch` has opened.
    #[serde(skip)]
    pub opening_proof: Option<Certificate<ReceiptStatement>>,
    /// The keys of the whole cascade for each open epoch, in the entry group.
    #[serde(skip)]
    pub epoch_keys: std::collections::BTreeMap<Epoch, std::sync::Arc<EpochKeys>>,
    /// Present in the entry group of a network with reserve cascades.
    #[serde(skip)]
    pub open_set: Option<OpenSetView>,
    pub alarms: Vec<String>,
}

impl MemberStatus {
    /// Returns the epoch that this entry member offers for new packets. `epoch_keys` has it.
    pub fn get_admission(&self, directory: &Directory, is_stamped: bool) -> Result<Epoch, Refusal> {
        let is_in_use =
            directory.get_cascade(self.cascade).is_some_and(|item| item.state.is_in_use());
        let build_refusal = |reason| Refusal { reason, retry_after_ms: 1000 };
        match self.refusal.as_ref().filter(|_| !(is_stamped && self.is_accepting_stamps)) {
            // A member accepts until its group has decided the deactivation.
            Some(_) if !is_in_use => Err(build_refusal(RefusalReason::Inactive)),
            Some(refusal) => Err(refusal.clone()),
            None => (self.submission_epoch.filter(|epoch| self.epoch_keys.contains_key(epoch)))
                .ok_or(build_refusal(RefusalReason::NotReady)),
        }
    }

    /// Returns whether the gateway answers a health check of `priority` with `Overloaded`.
    pub fn is_overloaded(&self, priority: Priority) -> bool {
        match &self.refusal {
            Some(refusal) => refusal.reason == RefusalReason::Overloaded,
            None => Some(priority) < self.min_priority,
        }
    }

    /// Returns whether the member counts toward its group's quorum.
    pub fn is_signing(&self) -> bool {
        !self.is_recovering && !self.is_abstaining
    }

    /// Clears `is_drained` unless the epoch's keys name `directory_version`. Until they do, members with an
    /// earlier version could still decide an activation.
    pub fn limit_drain_to_version(&mut self, directory_version: u64) {
        self.is_drained &= self.has_keys_of_version(directory_version);
    }

    /// Returns whether the member has drained, and only `directory_version` or a later one can activate
    /// the cascade. A caller that knows that none does need not wait for keys of the newest version.
    pub fn is_drained_since(&self, directory_version: u64) -> bool {
        self.drained_batch.is_some() && self.has_keys_of_version(directory_version)
    }

    fn has_keys_of_version(&self, min_version: u64) -> bool {
        self.key_version_start.is_some_and(|(version, _)| version >= min_version)
    }

    /// Returns whether the member knows of no end of the key ceremony.
    pub fn is_in_ceremony(&self) -> bool {
        self.open_batch == BatchNumber::CEREMONY && !self.has_ceremony_proof
    }
}
