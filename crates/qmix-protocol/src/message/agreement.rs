//! The messages of the agreement and the statements that they sign.

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use qmix_crypto::{BlsSignature, Digest, Signature, hash_value};

use crate::committee::{Committee, SignatureSet, Statement};
use crate::ids::{BatchNumber, MemberIndex};
use crate::report::{SignedReport, Value};

/// Upper bound on an encoded report, so that 2f+1 reports fit in one control message.
pub const MAX_REPORT_BYTES: usize = 96 << 10;

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Message {
    /// The sender's own report.
    Report(Arc<SignedReport>),
    /// A valid value: the sender's input, or one that its next message names by `digest`. It
    /// crosses a link once per batch. `view` is the view in which the sender logged that message.
    Value {
        batch: BatchNumber,
        view: u64,
        digest: Digest,
        value: Arc<Value>,
    },
    View {
        batch: BatchNumber,
        view: u64,
        message: ViewMessage,
    },
    /// `value` is omitted if the receiver is known to hold it.
    Decide {
        decision: Decision,
        value: Option<Arc<Value>>,
    },
    /// Asks for the decisions from `open_batch` on, followed by the log of the open batch.
    Status {
        open_batch: BatchNumber,
        /// The receiver may have missed messages too, and should answer with its own status.
        needs_reply: bool,
        latest_proof: Option<CommitProof>,
    },
}

/// A message that belongs to one view.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum ViewMessage {
    /// A proposal in the sender's instance. `certificate` is that of the previous view.
    Propose { digest: Digest, certificate: Option<ViewCertificate> },
    /// A signature on [`VoteStatement`].
    Vote { phase: Phase, instance: MemberIndex, digest: Digest, signature: Signature },
    /// A signature on [`TimeoutStatement`].
    Timeout(Signature),
    /// A signature on [`CoinStatement`], in a coin view of the ceremony.
    CeremonyShare(Signature),
    /// A threshold signature share on [`CoinStatement`], in a coin view of a later batch.
    CoinShare(BlsSignature),
    /// `signature` is on [`ViewChangeStatement`].
    ViewChange { end_proof: EndProof, lock: Option<Lock>, signature: Signature },
    /// The sender leaves this view for the next.
    NewView { end_proof: EndProof, certificate: ViewCertificate },
}

impl ViewMessage {
    /// Returns the digest of the value that the receiver needs to process this message.
    pub fn get_required_digest(&self) -> Option<Digest> {
        match self {
            Self::Propose { digest, .. } => Some(*digest),
            Self::ViewChange { lock, .. }
            | Self::NewView { certificate: ViewCertificate { highest_lock: lock, .. }, .. } => {
                lock.as_ref().map(|lock| lock.digest)
            }
            _ => None,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Phase {
    Prepare,
    Commit,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct VoteStatement {
    pub batch: BatchNumber,
    pub view: u64,
    pub phase: Phase,
    /// The proposer.
    pub instance: MemberIndex,
    pub digest: Digest,
}

impl Statement for VoteStatement {
    const DOMAIN: &'static str = "qmix/vote";
}

#[derive(Clone, Copy, Debug, BorshSerialize)]
pub struct TimeoutStatement {
    pub batch: BatchNumber,
    pub view: u64,
}

impl Statement for TimeoutStatement {
    const DOMAIN: &'static str = "qmix/timeout";
}

#[derive(Clone, Copy, Debug, BorshSerialize)]
pub struct CoinStatement {
    pub batch: BatchNumber,
    pub view: u64,
}

impl Statement for CoinStatement {
    const DOMAIN: &'static str = "qmix/coin";
}

/// A view has at most one value that can be locked, so `lock_view` identifies the lock.
#[derive(Clone, Copy, Debug, BorshSerialize)]
pub struct ViewChangeStatement {
    pub batch: BatchNumber,
    pub view: u64,
    pub lock_view: Option<u64>,
}

impl Statement for ViewChangeStatement {
    const DOMAIN: &'static str = "qmix/view-change";
}

/// Proves that a view has ended, and determines its elected instance.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum EndProof {
    /// 2f+1 timeouts, in a leader view.
    Timeouts(SignatureSet),
    /// f+1 shares, in a coin view of the ceremony.
    CeremonyShares(SignatureSet),
    /// The threshold signature, in a coin view of a later batch.
    Coin(BlsSignature),
}

/// 2f+1 prepare votes for `digest` in the elected instance of `view`.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Lock {
    pub view: u64,
    pub digest: Digest,
    pub prepares: SignatureSet,
}

/// 2f+1 view changes of one view.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct ViewCertificate {
    /// Each member's `lock_view`, and its signature on [`ViewChangeStatement`].
    pub view_changes: BTreeMap<MemberIndex, (Option<u64>, Signature)>,
    /// The lock of the highest `lock_view`.
    pub highest_lock: Option<Lock>,
}

/// 2f+1 commit votes. Without any other state, it proves that the group opened their batch.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct CommitProof {
    pub statement: VoteStatement,
    pub signatures: SignatureSet,
}

#[derive(derive_more::Deref)]
pub struct VerifiedCommitProof<'a>(&'a CommitProof);

impl CommitProof {
    pub fn verify(&self, committee: &Committee) -> Option<VerifiedCommitProof<'_>> {
        let is_valid = self.statement.phase == Phase::Commit
            && committee.verify_quorum(&self.statement, &self.signatures).is_some();
        is_valid.then_some(VerifiedCommitProof(self))
    }
}

/// Commit votes in the elected instance of a view.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Decision {
    pub commits: CommitProof,
    /// Required in a coin view, where it proves the election.
    pub end_proof: Option<EndProof>,
}

/// Returns the digest by which votes name `value`.
pub fn hash_proposal(value: &Value) -> Digest {
    hash_value("qmix/value", value)
}
