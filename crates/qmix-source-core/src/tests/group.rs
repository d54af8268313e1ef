//! An entry group with real keys and signatures, and scripted answers.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, LazyLock};

use qmix_crypto::{
    Digest, IdentitySecret, LayerContext, LayerSeed, MailboxSecret, MerkleTree, aggregate_bls,
    hash_packet,
};
use qmix_protocol::api::{
    EpochKeys, ExcludedStatement, Health, IncludedStatement, InclusionQuery, InclusionResponse,
    LaneReceipt, ReceiptStatement, Refusal, RefusalReason, SubmitResponse,
};
use qmix_protocol::certificate::EpochKeysStatement;
use qmix_protocol::committee::{Certificate, MultiSignature, Signer, Statement};
use qmix_protocol::context::encode;
use qmix_protocol::directory::{
    Cascade, CascadeState, Directory, Mailbox, MailboxState, Parameters, RelayDescriptor,
};
use qmix_protocol::ids::BucketIndex;
use qmix_protocol::packet_format::DirectorySummary;
use qmix_protocol::priority::Priority;
use qmix_protocol::signed_status::{
    EntryStatus, OpenSetSummary, SignedStatus, StatusNonce, StatusProof, StatusStatement,
};
use qmix_protocol::{CascadeId, Epoch, MemberIndex, MemberSet};

use crate::{HealthList, HealthQuery, MemberRequest, Packet};

pub const NETWORK: Digest = Digest([7; 32]);
pub const MAILBOX: &str = "desk";
const OVERLOADED: Refusal = Refusal { reason: RefusalReason::Overloaded, retry_after_ms: 0 };

static SECRETS: LazyLock<[Arc<IdentitySecret>; 7]> = LazyLock::new(|| {
    std::array::from_fn(|index| IdentitySecret::from_seed([index as u8; 32]).into())
});

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Behavior {
    Honest,
    /// Answers no request.
    Silent,
    /// Passes the health check, and answers no post.
    Censor,
    /// Says that the epoch is closed, and signs an exclusion.
    FalselyExclude,
    /// Takes only packets with a stamp.
    Overloaded,
    /// Offers the previous epoch with this proof, and answers no post.
    OfferClosedEpoch(FalseProof),
    /// Sends no signed status.
    OmitStatus,
    Inactive,
    /// Accepts, and with its colluder signs an open set of only its own cascade.
    ClaimOnlyCascade,
}

/// What two cheaters can show without the help of an honest member.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FalseProof {
    /// A valid one for another nonce.
    Replayed,
    /// Their own two statuses.
    TooFewSigners,
    /// Those, and an honest member's status with a cheater's signature.
    ForgedSignature,
    /// Those, and an honest member's signature on the open epoch.
    AlteredStatus,
}

pub struct Group {
    pub directory: Arc<Directory>,
    pub epoch: Epoch,
    pub open_set: Option<OpenSetSummary>,
    /// Members take these behaviors in the order in which they are first asked.
    pub faults: VecDeque<Behavior>,
    pub default_behavior: Behavior,
    /// Honest members refuse health checks of a lower priority.
    pub min_priority: Priority,
    /// These members refuse every health check.
    pub refusing_members: MemberSet,
    assigned_behaviors: BTreeMap<MemberIndex, Behavior>,
    /// The packets that a batch holds.
    pub included: Vec<Packet>,
    signers: Vec<Signer>,
    keys: BTreeMap<Epoch, Arc<EpochKeys>>,
}

impl Group {
    pub fn new(id: CascadeId, faults: &[Behavior]) -> Self {
        Self::with_parameters(id, faults, Parameters::default())
    }

    pub fn with_parameters(id: CascadeId, faults: &[Behavior], parameters: Parameters) -> Self {
        let describe_relay = |(index, secret): (u8, &Arc<IdentitySecret>)| RelayDescriptor {
            name: index.to_string(),
            identity: secret.get_public(),
            peer_address: String::new(),
            public_address: id.to_string(),
            bandwidth_mbit: None,
        };
        let cascade = Cascade {
            id,
            state: CascadeState::Active,
            parameters,
            groups: vec![(0..).zip(&*SECRETS).map(describe_relay).collect()],
        };
        let committee = cascade.build_committees(NETWORK).unwrap().remove(0);
        let signers = (committee.members().iter().zip(SECRETS.clone()))
            .map(|(index, secret)| Signer { committee: committee.clone(), index, secret });
        let mailbox = Mailbox {
            name: MAILBOX.into(),
            bucket: BucketIndex(1),
            sealing_key: MailboxSecret::from_bytes([9; 32]).get_public(),
            acknowledgement_key: [1; 32],
            state: MailboxState::Open,
            added_version: 1,
            seal_version: 2,
            is_closed_by_replacement: false,
        };
        let directory = Directory {
            network: NETWORK,
            version: 1,
            cascades: vec![cascade],
            bucket_count: 4,
            mailboxes: vec![mailbox],
            ..Directory::default()
        };
        Self {
            directory: directory.into(),
            epoch: Epoch(10),
            open_set: None,
            faults: faults.iter().copied().collect(),
            default_behavior: Behavior::Honest,
            min_priority: Priority::MIN,
            refusing_members: MemberSet::EMPTY,
            assigned_behaviors: BTreeMap::new(),
            included: Vec::new(),
            signers: signers.collect(),
            keys: BTreeMap::new(),
        }
    }

    fn get_id(&self) -> CascadeId {
        self.signers[0].committee.cascade
    }

    fn assign_behavior(&mut self, member: MemberIndex) -> Behavior {
        if !self.assigned_behaviors.contains_key(&member) {
            self.assigned_behaviors.extend(self.faults.pop_front().map(|fault| (member, fault)));
        }
        *self.assigned_behaviors.get(&member).unwrap_or(&self.default_behavior)
    }

    /// Returns `None` if `member` never answers.
    pub fn answer_handshake(
        &mut self,
        member: MemberIndex,
        HealthQuery { nonce, priority }: HealthQuery,
    ) -> Option<HealthList> {
        let is_refused = priority < self.min_priority || self.refusing_members.contains(member);
        let behavior = if is_refused { Behavior::Overloaded } else { self.assign_behavior(member) };
        let (health, nonce) = match behavior {
            Behavior::Silent => return None,
            Behavior::Overloaded => (Health::Refusing(OVERLOADED), None),
            Behavior::Inactive => {
                (Health::Refusing(Refusal { reason: RefusalReason::Inactive, ..OVERLOADED }), nonce)
            }
            Behavior::OmitStatus => (self.build_offer(self.epoch), None),
            Behavior::OfferClosedEpoch(_) => (self.build_offer(Epoch(self.epoch.0 - 1)), nonce),
            _ => (self.build_offer(self.epoch), nonce),
        };
        let proof = nonce.map(|nonce| (self.get_id(), self.build_proof(member, behavior, nonce)));
        Some(HealthList {
            answers: [(self.get_id(), health)].into(),
            proofs: proof.into_iter().collect(),
        })
    }

    /// The signers are `gateway` and the two members after it.
    fn build_proof(
        &self,
        gateway: MemberIndex,
        behavior: Behavior,
        nonce: StatusNonce,
    ) -> StatusProof {
        let defect =
            if let Behavior::OfferClosedEpoch(defect) = behavior { Some(defect) } else { None };
        let nonce = if defect == Some(FalseProof::Replayed) { StatusNonce([0; 16]) } else { nonce };
        let tree = MerkleTree::new(vec![Digest([1; 32]), nonce.compute_leaf()]);
        let build_status = |epoch| EntryStatus {
            admission: match self.default_behavior {
                Behavior::Inactive => Err(RefusalReason::Inactive),
                _ => Ok(epoch),
            },
            directory_version: 1,
            open_set: self.open_set.clone(),
        };
        let sign_status = |offset: u8| {
            let member = MemberIndex((gateway.0 + offset) % 7);
            let mut status = build_status(Epoch(self.epoch.0 - u64::from(defect.is_some())));
            if behavior == Behavior::ClaimOnlyCascade && offset < 2 {
                let set = OpenSetSummary { cascades: vec![self.get_id()], page_interval_ms: None };
                (status.admission, status.open_set) = (Ok(self.epoch), Some(set));
            }
            let (signer, signed_status) = match (offset, defect) {
                (2, Some(FalseProof::TooFewSigners)) => return None,
                (2, Some(FalseProof::ForgedSignature)) => (gateway, status.clone()),
                (2, Some(FalseProof::AlteredStatus)) => (member, build_status(self.epoch)),
                _ => (member, status.clone()),
            };
            let statement = StatusStatement { root: tree.root(), status: &signed_status };
            let signature = self.signers[signer.index()].sign(&statement);
            Some((member, SignedStatus { status, signature }))
        };
        StatusProof { path: tree.get_proof(1), statuses: (0..3).filter_map(sign_status).collect() }
    }

    /// Returns `None` if `member` never answers.
    pub fn answer_request(
        &mut self,
        member: MemberIndex,
        request: MemberRequest,
    ) -> Option<Vec<u8>> {
        let behavior = self.assign_behavior(member);
        Some(match (request, behavior) {
            (_, Behavior::Silent)
            | (MemberRequest::Post { .. }, Behavior::Censor | Behavior::OfferClosedEpoch(_)) => {
                return None;
            }
            (MemberRequest::Post { stamp: None, .. }, Behavior::Overloaded) => {
                encode(&SubmitResponse::Refused(OVERLOADED))
            }
            (MemberRequest::Health { .. }, _) => encode(&self.build_offer(self.epoch)),
            (MemberRequest::Challenge, _) => encode(&[0u8; 32]),
            (MemberRequest::Post { packet, .. }, _)
                if behavior == Behavior::FalselyExclude || packet.epoch < self.epoch =>
            {
                encode(&SubmitResponse::EpochClosed)
            }
            (MemberRequest::Post { packet, .. }, _) => encode(&self.save_packet(member, packet)),
            (MemberRequest::Inclusion { query, .. }, _) => {
                encode(&self.answer_query(member, behavior, query))
            }
            (MemberRequest::OpenEpoch { .. }, _) => encode(&self.epoch),
            (MemberRequest::DirectoryVersion, _) => encode(&self.directory.version),
            (MemberRequest::ReplyTable { .. } | MemberRequest::ReplyQuery { .. }, _) => {
                unreachable!("no task checks for replies")
            }
            (MemberRequest::DirectoryFile, _) => unreachable!("no member claims a newer version"),
        })
    }

    fn build_offer(&mut self, epoch: Epoch) -> Health {
        if !self.keys.contains_key(&epoch) {
            let layout = self.signers[0].committee.layout;
            let context = LayerContext {
                network: NETWORK,
                cascade: self.get_id().0,
                group: 0,
                epoch: epoch.0,
            };
            let seed = LayerSeed::from_bytes([3; 32]);
            let layer_keys = (0..layout.layer_count())
                .map(|layer| seed.derive_secret(&context, layout, layer).get_public())
                .collect();
            let directory = DirectorySummary { version: 1, bucket_count: Some(4) };
            let certificate = self.certify(EpochKeysStatement { epoch, directory, layer_keys });
            self.keys.insert(epoch, EpochKeys { certificates: vec![certificate] }.into());
        }
        let (keys, timestamps) = (self.keys[&epoch].clone(), BTreeMap::new());
        Health::Accepting { epoch, keys, opening_proof: None, timestamps, directory_version: 1 }
    }

    fn save_packet(&mut self, lane: MemberIndex, packet: Packet) -> SubmitResponse {
        let tree = MerkleTree::new(vec![hash_packet(&packet.bytes)]);
        let statement =
            ReceiptStatement { epoch: packet.epoch, lane, height: 1, root: tree.root() };
        if !self.included.contains(&packet) {
            self.included.push(packet);
        }
        let certificate = self.certify(statement);
        SubmitResponse::Saved(LaneReceipt { certificate, path: tree.get_proof(0) })
    }

    fn answer_query(
        &self,
        member: MemberIndex,
        behavior: Behavior,
        query: InclusionQuery,
    ) -> InclusionResponse {
        let signer = &self.signers[member.index()];
        let is_honest = behavior != Behavior::FalselyExclude;
        if is_honest && query.epoch >= self.epoch {
            InclusionResponse::Pending
        } else if is_honest && self.included.iter().any(|packet| packet.build_query() == query) {
            InclusionResponse::Included(signer.sign_bls(&IncludedStatement(query)))
        } else {
            InclusionResponse::Excluded(signer.sign(&ExcludedStatement(query)))
        }
    }

    fn certify<S: Statement>(&self, statement: S) -> Certificate<S> {
        let signatures =
            Vec::from_iter(self.signers[..5].iter().map(|item| item.sign_bls(&statement)));
        let (signers, signature) = (MemberSet::all(5), aggregate_bls(&signatures).unwrap());
        Certificate { statement, signature: MultiSignature { signers, signature } }
    }
}

#[test]
fn claim_for_a_batch_requires_a_quorum_of_members() {
    let group = Group::new(CascadeId(0), &[]);
    let mut certificate = group.certify(IncludedStatement(InclusionQuery::new(Epoch(1), &[])));
    for (signer_count, is_expected) in [(4, false), (5, true), (8, false)] {
        certificate.signature.signers = MemberSet::all(signer_count);
        assert_eq!(group.signers[0].committee.build_bls_claim(&certificate).is_some(), is_expected);
    }
}
