//! What every module of a member receives with each call.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use borsh::BorshSerialize;
use qmix_crypto::hash_bytes;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha20Rng;
use zeroize::Zeroizing;

use crate::committee::{Committee, Signer};
pub use crate::config::MemberConfig;
use crate::directory::Parameters;
use crate::driver::{Action, BlobReader, Event, Job, JobOutput, RecordKey, Table, Work};
pub use crate::encoding::encode;
use crate::ids::{BatchNumber, GroupIndex, MemberIndex, MemberSet, Peer, Time};
use crate::message::Message;
use crate::open_set::OpenSetView;

/// Upper bound on the time between two polls of a member.
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// Time for which the status names a member that sent wrong data.
const MISBEHAVIOR_DISPLAY_DURATION: Duration = Duration::from_secs(250);

/// The clock, the random generator and the action queue of one member.
#[derive(Debug)]
pub struct Context {
    pub config: MemberConfig,
    pub now: Time,
    pub rng: ChaCha20Rng,
    pub actions: Vec<Action>,
    /// Set in the entry group of a network with reserve cascades.
    pub open_set: Option<OpenSetView>,
    deadline: Time,
    stage_start_times: BTreeMap<BatchNumber, Time>,
    /// The time at which each member last sent wrong data.
    misbehavior_times: BTreeMap<MemberIndex, Time>,
}

impl Context {
    /// `seed` must be secret, and fresh for each start.
    pub fn new(config: MemberConfig, seed: [u8; 32], now: Time) -> Self {
        let rng = ChaCha20Rng::from_seed(seed);
        let deadline = now + MAX_POLL_INTERVAL;
        Self {
            config,
            now,
            rng,
            actions: Vec::new(),
            open_set: None,
            deadline,
            stage_start_times: BTreeMap::new(),
            misbehavior_times: BTreeMap::new(),
        }
    }

    pub fn signer(&self) -> &Signer {
        &self.config.signer
    }

    pub fn committee(&self) -> &Arc<Committee> {
        &self.config.signer.committee
    }

    /// Returns the cascade's parameters in the newest directory, whose `admission_rate` may differ from
    /// that at the start.
    pub fn get_current_parameters(&self) -> &Parameters {
        let cascade = self.config.directory.get_cascade(self.committee().cascade);
        cascade.map_or(&self.config.parameters, |cascade| &cascade.parameters)
    }

    pub fn own_index(&self) -> MemberIndex {
        self.config.signer.index
    }

    pub fn own_group(&self) -> GroupIndex {
        self.committee().group
    }

    pub fn own_position(&self) -> Peer {
        Peer { group: self.own_group(), member: self.own_index() }
    }

    /// Returns the other members of this group.
    pub fn other_members(&self) -> MemberSet {
        self.committee().members().difference(MemberSet::of(self.own_index()))
    }

    pub fn upstream(&self) -> Option<&Arc<Committee>> {
        self.config.committees.get(self.own_group().previous()?.index())
    }

    pub fn downstream(&self) -> Option<&Arc<Committee>> {
        self.config.committees.get(self.own_group().next().index())
    }

    /// Returns this group and the adjacent ones.
    pub fn list_linked_groups(&self) -> Vec<GroupIndex> {
        let committees = self.upstream().into_iter().chain([self.committee()]);
        committees.chain(self.downstream()).map(|committee| committee.group).collect()
    }

    /// Returns the other members of this group and those of the adjacent groups.
    pub fn list_linked_peers(&self) -> Vec<Peer> {
        let own = self.own_position();
        let peers = self.list_linked_groups().into_iter().flat_map(|group| {
            let members = self.config.committees[group.index()].members();
            members.iter().map(move |member| Peer { group, member })
        });
        peers.filter(|&peer| peer != own).collect()
    }

    pub fn send(&mut self, to: Peer, message: impl Into<Message>) {
        self.actions.push(Action::Send { to, message: message.into() });
    }

    /// Sends to another member of this group.
    pub fn send_to_member(&mut self, member: MemberIndex, message: impl Into<Message>) {
        self.send(Peer { group: self.own_group(), member }, message);
    }

    /// Sends to every member of `group` but this one.
    pub fn send_to_group(&mut self, group: GroupIndex, message: impl Into<Message>) {
        let message = message.into();
        let members = if group == self.own_group() {
            self.other_members()
        } else {
            self.config.committees[group.index()].members()
        };
        for member in members.iter() {
            self.send(Peer { group, member }, message.clone());
        }
    }

    /// Sends to the other members of this group.
    pub fn broadcast(&mut self, message: impl Into<Message>) {
        self.send_to_group(self.own_group(), message);
    }

    pub fn put_record(
        &mut self,
        table: Table,
        key: &impl BorshSerialize,
        value: &impl BorshSerialize,
    ) {
        let key = RecordKey { table, key: encode(key) };
        self.actions.push(Action::PutRecord { key, value: encode(value).into() });
    }

    pub fn delete_record(&mut self, table: Table, key: &impl BorshSerialize) {
        self.actions.push(Action::DeleteRecord(RecordKey { table, key: encode(key) }));
    }

    pub fn run_job(
        &mut self,
        priority: u64,
        work: Work,
        function: impl FnOnce(&dyn BlobReader) -> JobOutput + Send + 'static,
    ) {
        self.actions.push(Action::RunJob(Job::new(priority, work, function)));
    }

    pub fn emit(&mut self, event: Event) {
        self.actions.push(Action::Emit(event));
    }

    /// Records for the status that `member` sent wrong data. It does not change how the member's
    /// messages are handled.
    pub fn report_misbehavior(&mut self, member: MemberIndex, reason: &str) {
        if !self.get_misbehaving_members().contains(member) {
            self.emit(Event::Suspected { member, reason: reason.into() });
        }
        self.misbehavior_times.insert(member, self.now);
    }

    /// Returns the members of this group that have recently sent wrong data.
    pub fn get_misbehaving_members(&self) -> MemberSet {
        let recent = self
            .misbehavior_times
            .iter()
            .filter(|item| self.now.since(*item.1) < MISBEHAVIOR_DISPLAY_DURATION);
        recent.map(|(&member, _)| member).collect()
    }

    /// Emits the time since the previous stage of `batch` finished. The first call starts the clock.
    pub fn finish_stage(&mut self, batch: BatchNumber, stage: &str) {
        if let Some(start) = self.stage_start_times.insert(batch, self.now) {
            let duration = self.now.since(start);
            self.emit(Event::StageFinished { batch, stage: stage.into(), duration });
        }
    }

    /// Forgets the stage clocks of all batches up to `batch`.
    pub fn prune_stages(&mut self, batch: BatchNumber) {
        self.stage_start_times.retain(|&number, _| number > batch);
    }

    /// Returns whether `deadline` has passed, and otherwise schedules a poll for it. Schedules are
    /// cleared after each poll, so a module calls this in every poll for each running timer.
    pub fn is_due(&mut self, deadline: Time) -> bool {
        if deadline > self.now {
            self.deadline = self.deadline.min(deadline);
        }
        deadline <= self.now
    }

    /// Mixes `entropy` into the key of `rng`, so that an earlier memory image does not predict it.
    pub fn add_entropy(&mut self, entropy: &[u8]) {
        let key = Zeroizing::new(self.rng.random::<[u8; 32]>());
        let input = Zeroizing::new([&key[..], entropy].concat());
        self.rng = ChaCha20Rng::from_seed(hash_bytes("qmix/member-entropy", &input).0);
    }

    /// Makes the next poll due at once.
    pub fn request_poll(&mut self) {
        self.deadline = self.now;
    }

    /// Returns the queued actions and the time of the next poll, and clears both. Replaces the
    /// key of `rng` if it was used.
    pub fn take_actions(&mut self) -> (Vec<Action>, Time) {
        // A used key would let a later memory image recompute erased seeds.
        if self.rng.get_word_pos() != 0 {
            self.rng = ChaCha20Rng::from_rng(&mut self.rng);
        }
        let deadline = std::mem::replace(&mut self.deadline, self.now + MAX_POLL_INTERVAL);
        (std::mem::take(&mut self.actions), deadline)
    }
}
