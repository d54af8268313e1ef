//! The state of the agreement on one batch, and the log from which it is restored.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use qmix_crypto::{BlsSignature, CoinSigner, CoinVerifier, Digest, Signature, hash_value};

use super::rejection::{Rejection, ValidationResult};
use super::storage::Key;
use crate::committee::{Committee, SignatureSet};
use crate::context::Context;
use crate::driver::Table;
use crate::ids::{BatchNumber, MemberIndex, MemberSet, Time};
use crate::ledger::schedule::Schedule;
use crate::message::agreement::{
    CoinStatement, EndProof, Lock, Message, Phase, ViewCertificate, ViewMessage, VoteStatement,
};
use crate::report::{Report, SignedReport, Value};

/// The keys of the threshold coin, as far as this member has them.
#[derive(Debug, Default)]
pub(super) struct Coin {
    pub signer: Option<Arc<CoinSigner>>,
    pub verifier: Option<Arc<CoinVerifier>>,
}

impl Coin {
    pub fn get_verifier(&self) -> ValidationResult<&CoinVerifier> {
        self.verifier.as_deref().ok_or(Rejection::Premature)
    }
}

/// An outgoing message, or evidence for a later entry.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(super) enum LogEntry {
    Report(Arc<SignedReport>),
    Value(Digest, Arc<Value>),
    Input(Digest),
    Quorum(VoteStatement, SignatureSet),
    Sent { view: u64, message: ViewMessage },
}

/// The first vote of each member in one phase of one instance.
#[derive(Debug, Default)]
pub(super) struct Votes(pub BTreeMap<MemberIndex, (Digest, Signature)>);

impl Votes {
    /// Returns the digest that has `quorum_size` votes, with their signatures.
    pub fn find_quorum(&self, quorum_size: usize) -> Option<(Digest, SignatureSet)> {
        if self.0.len() < quorum_size {
            return None;
        }
        self.0.values().find_map(|(digest, _)| {
            let matching = self.0.iter().filter(|(_, vote)| vote.0 == *digest);
            let signatures: BTreeMap<_, _> =
                matching.take(quorum_size).map(|(&member, vote)| (member, vote.1)).collect();
            (signatures.len() == quorum_size).then_some((*digest, SignatureSet(signatures)))
        })
    }
}

/// One proposer's attempt within a view.
#[derive(Debug, Default)]
pub(super) struct Instance {
    /// The first valid proposal.
    pub proposal: Option<Digest>,
    pub prepares: Votes,
    pub commits: Votes,
}

impl Instance {
    pub fn get_votes_mut(&mut self, phase: Phase) -> &mut Votes {
        match phase {
            Phase::Prepare => &mut self.prepares,
            Phase::Commit => &mut self.commits,
        }
    }
}

#[derive(Debug, Default)]
pub(super) struct ViewState {
    /// The certificate of the previous view.
    pub entry_certificate: Option<ViewCertificate>,
    /// The leader, or the coin's choice once the view has ended.
    pub elected: Option<MemberIndex>,
    pub timer_start: Option<Time>,
    pub instances: BTreeMap<MemberIndex, Instance>,
    pub timeouts: SignatureSet,
    pub ceremony_shares: SignatureSet,
    pub coin_shares: BTreeMap<MemberIndex, BlsSignature>,
    /// Set when this member sends its view change, after which it does not vote in this view.
    pub end_proof: Option<EndProof>,
    pub view_changes: BTreeMap<MemberIndex, (Option<Lock>, Signature)>,
}

/// What this member knows about another member's values.
#[derive(Debug, Default)]
pub(super) struct PeerValues {
    /// Digests of values that the peer holds, or will hold before the next message arrives.
    pub held: BTreeSet<Digest>,
    /// The number of values that were stored on the peer's behalf.
    pub stored_count: u64,
}

#[derive(Debug)]
pub(super) struct Round {
    pub batch: BatchNumber,
    pub schedule: Schedule,
    pub reports: BTreeMap<MemberIndex, Arc<SignedReport>>,
    /// Reports that the owner has not taken yet.
    pub new_reports: Vec<Report>,
    /// Valid values by digest.
    pub values: BTreeMap<Digest, Arc<Value>>,
    pub input: Option<Digest>,
    pub lock: Option<Lock>,
    /// Every view entered so far; the last is the current one.
    pub views: Vec<ViewState>,
    pub peers: BTreeMap<MemberIndex, PeerValues>,
    /// Members that sent an invalid message.
    pub invalid_senders: MemberSet,
    /// Those whose messages are dropped now, with the time at which that ends.
    pub ignored_members: BTreeMap<MemberIndex, Time>,
    log: Vec<LogEntry>,
    logged_digests: BTreeSet<Digest>,
}

impl Round {
    pub fn new(batch: BatchNumber, schedule: Schedule) -> Self {
        let first_view = ViewState { elected: schedule.get_leader(batch, 0), ..Default::default() };
        Self {
            batch,
            schedule,
            reports: BTreeMap::new(),
            new_reports: Vec::new(),
            values: BTreeMap::new(),
            input: None,
            lock: None,
            views: vec![first_view],
            peers: BTreeMap::new(),
            invalid_senders: MemberSet::EMPTY,
            ignored_members: BTreeMap::new(),
            log: Vec::new(),
            logged_digests: BTreeSet::new(),
        }
    }

    pub fn view_number(&self) -> u64 {
        self.views.len() as u64 - 1
    }

    pub fn current_view(&self) -> &ViewState {
        self.views.last().expect("a round starts with view 0")
    }

    pub fn current_view_mut(&mut self) -> &mut ViewState {
        self.views.last_mut().expect("a round starts with view 0")
    }

    /// Returns the leader of `view`, or `None` if it is a coin view.
    pub fn get_leader(&self, view: u64) -> Option<MemberIndex> {
        self.schedule.get_leader(self.batch, view)
    }

    /// Returns the instance that the verified `end_proof` of `view` elects.
    pub fn elect_instance(
        &self,
        committee: &Committee,
        view: u64,
        end_proof: &EndProof,
    ) -> MemberIndex {
        self.get_leader(view).unwrap_or_else(|| {
            let digest = match end_proof {
                EndProof::Coin(coin) => hash_value("qmix/election", coin),
                _ => committee.hash_statement(&CoinStatement { batch: self.batch, view }),
            };
            let number = u64::from_le_bytes(std::array::from_fn(|index| digest.0[index]));
            MemberIndex((number % committee.member_count() as u64) as u8)
        })
    }

    /// Keeps the first valid report of each member.
    pub fn insert_report(&mut self, signed: Arc<SignedReport>) {
        self.reports.entry(signed.report.member).or_insert_with(|| {
            self.new_reports.push(signed.report.clone());
            signed
        });
    }

    /// Stores a valid value and its reports.
    pub fn insert_value(&mut self, digest: Digest, value: Arc<Value>) {
        for signed in &value.reports {
            if !self.reports.contains_key(&signed.report.member) {
                self.insert_report(Arc::new(signed.clone()));
            }
        }
        self.values.insert(digest, value);
    }

    /// Logs the held value `digest`, unless it is logged already.
    pub fn log_value(&mut self, context: &mut Context, digest: Digest) {
        if !self.logged_digests.contains(&digest) {
            self.append_entry(context, LogEntry::Value(digest, self.values[&digest].clone()));
        }
    }

    /// Logs, applies and broadcasts a message of the current view.
    pub fn send_view_message(&mut self, context: &mut Context, message: ViewMessage) {
        if let Some(digest) = message.get_required_digest() {
            self.log_value(context, digest);
        }
        self.append_entry(context, LogEntry::Sent { view: self.view_number(), message });
    }

    /// Stores and applies `entry`. The driver sends its message only once it is durable.
    pub fn append_entry(&mut self, context: &mut Context, entry: LogEntry) {
        context.put_record(Table::Agreement, &Key::Log(self.batch, self.log.len() as u64), &entry);
        for member in context.other_members().iter() {
            self.send_entry(context, member, &entry);
        }
        self.apply_entry(context, entry);
    }

    /// Changes the state for a new or a restored `entry`.
    pub fn apply_entry(&mut self, context: &Context, entry: LogEntry) {
        self.log.push(entry.clone());
        match entry {
            LogEntry::Report(signed) => self.insert_report(signed),
            LogEntry::Value(digest, value) => {
                self.logged_digests.insert(digest);
                self.insert_value(digest, value);
            }
            LogEntry::Input(digest) => self.input = Some(digest),
            LogEntry::Quorum(statement, signatures) => {
                let instances = &mut self.current_view_mut().instances;
                let instance = instances.entry(statement.instance).or_default();
                for (member, signature) in signatures.0 {
                    let vote = (statement.digest, signature);
                    instance.get_votes_mut(statement.phase).0.insert(member, vote);
                }
            }
            LogEntry::Sent { message, .. } => self.apply_own_message(context, message),
        }
    }

    fn apply_own_message(&mut self, context: &Context, message: ViewMessage) {
        let (own_index, view) = (context.own_index(), self.view_number());
        match message {
            ViewMessage::Propose { digest, .. } => {
                let instances = &mut self.current_view_mut().instances;
                instances.entry(own_index).or_default().proposal = Some(digest);
            }
            ViewMessage::Vote { phase, instance, digest, signature } => {
                let instance = self.current_view_mut().instances.entry(instance).or_default();
                instance.proposal = Some(digest);
                instance.get_votes_mut(phase).0.insert(own_index, (digest, signature));
            }
            ViewMessage::Timeout(signature) => {
                self.current_view_mut().timeouts.0.insert(own_index, signature);
            }
            ViewMessage::CeremonyShare(signature) => {
                self.current_view_mut().ceremony_shares.0.insert(own_index, signature);
            }
            ViewMessage::CoinShare(share) => {
                self.current_view_mut().coin_shares.insert(own_index, share);
            }
            ViewMessage::ViewChange { end_proof, lock, signature } => {
                let elected = self.elect_instance(context.committee(), view, &end_proof);
                self.lock = lock.clone();
                let state = self.current_view_mut();
                state.elected = Some(elected);
                state.end_proof = Some(end_proof);
                state.view_changes.insert(own_index, (lock, signature));
            }
            ViewMessage::NewView { certificate, .. } => self.views.push(ViewState {
                entry_certificate: Some(certificate),
                elected: self.get_leader(view + 1),
                ..Default::default()
            }),
        }
    }

    /// Sends the whole log to `member` again, on the assumption that it holds no value.
    pub fn replay_log(&mut self, context: &mut Context, member: MemberIndex) {
        self.peers.entry(member).or_default().held.clear();
        let log = std::mem::take(&mut self.log);
        for entry in &log {
            self.send_entry(context, member, entry);
        }
        self.log = log;
    }

    pub fn delete_log(&self, context: &mut Context) {
        for index in 0..self.log.len() as u64 {
            context.delete_record(Table::Agreement, &Key::Log(self.batch, index));
        }
    }

    fn send_entry(&mut self, context: &mut Context, member: MemberIndex, entry: &LogEntry) {
        let batch = self.batch;
        let held = &mut self.peers.entry(member).or_default().held;
        let needs_input = held.is_empty();
        let mut send_value = |context: &mut Context, view, digest| {
            if held.insert(digest) {
                let value = self.values[&digest].clone();
                context.send_to_member(member, Message::Value { batch, view, digest, value });
            }
        };
        match entry {
            LogEntry::Report(signed) => {
                context.send_to_member(member, Message::Report(signed.clone()));
            }
            LogEntry::Input(digest) if needs_input => send_value(context, 0, *digest),
            &LogEntry::Sent { view, ref message } => {
                if let Some(digest) = message.get_required_digest() {
                    send_value(context, view, digest);
                }
                let message = message.clone();
                context.send_to_member(member, Message::View { batch, view, message });
            }
            LogEntry::Input(_) | LogEntry::Value(..) | LogEntry::Quorum(..) => {}
        }
    }
}
