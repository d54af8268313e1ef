//! The interface of an attack, and what every attack knows and can do.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use qmix_protocol::committee::Signer;
use qmix_protocol::context::MemberConfig;
use qmix_protocol::driver::StateMachine;
use qmix_protocol::{GroupIndex, Input, MemberIndex, MemberSet, Message, Peer, Time};
use rand::SeedableRng;
use rand::rngs::StdRng;

/// One kind of misbehaviour. The default methods behave honestly.
pub(super) trait Attack: Send {
    /// Returns the input that the real member gets instead of `input`.
    fn intercept_input(&mut self, _: &mut Adversary, input: Input) -> Option<Input> {
        Some(input)
    }

    /// Returns the message that `to` gets instead of the real member's `message`.
    fn intercept_message(
        &mut self,
        _: &mut Adversary,
        _to: Peer,
        message: Message,
    ) -> Option<Message> {
        Some(message)
    }

    /// Runs before each poll of the real `member`.
    fn poll(&mut self, _: &mut Adversary, _member: &mut dyn StateMachine) {}
}

pub(super) struct Adversary {
    pub config: MemberConfig,
    pub now: Time,
    pub rng: StdRng,
    pub colluders: MemberSet,
    /// The action counter of the attack that is running.
    pub counter: Arc<AtomicU64>,
    /// Messages by the time at which they are sent.
    pub outbox: BTreeMap<Time, Vec<(Peer, Message)>>,
}

impl Adversary {
    pub fn new(config: MemberConfig) -> Self {
        let rng = StdRng::seed_from_u64(config.signer.index.0.into());
        let (now, colluders, counter, outbox) = Default::default();
        Self { config, now, rng, colluders, counter, outbox }
    }

    pub fn signer(&self) -> &Signer {
        &self.config.signer
    }

    pub fn own_index(&self) -> MemberIndex {
        self.signer().index
    }

    pub fn get_packet_length(&self) -> usize {
        self.signer().committee.packet_size.posted_length()
    }

    pub fn own_group(&self) -> GroupIndex {
        self.signer().committee.group
    }

    pub fn get_honest_members(&self) -> MemberSet {
        self.signer().committee.members().difference(self.colluders)
    }

    /// Returns the other members of this group.
    pub fn list_group_peers(&self) -> Vec<Peer> {
        let mut peers = self.list_linked_peers();
        peers.retain(|peer| peer.group == self.own_group());
        peers
    }

    /// Returns the other members of this group and those of the adjacent groups.
    pub fn list_linked_peers(&self) -> Vec<Peer> {
        let own = Peer { group: self.own_group(), member: self.own_index() };
        (self.config.committees.iter())
            .filter(|committee| committee.group.0.abs_diff(own.group.0) <= 1)
            .flat_map(|item| item.members().iter().map(|member| Peer { group: item.group, member }))
            .filter(|&peer| peer != own)
            .collect()
    }

    pub fn is_colluder(&self, peer: Peer) -> bool {
        peer.group == self.own_group() && self.colluders.contains(peer.member)
    }

    /// Returns whether `peer` is among the f honest members that the colluders treat differently.
    /// Without them, the colluders can still form a quorum.
    pub fn is_victim(&self, peer: Peer) -> bool {
        let fault_count = self.signer().committee.fault_count();
        self.get_honest_members().iter().take(fault_count).any(|member| member == peer.member)
    }

    pub fn count_action(&self) {
        self.counter.fetch_add(1, Ordering::Relaxed);
    }

    /// Counts an action and sends `message` ahead of the real member's next messages.
    pub fn send_message(&mut self, to: Peer, message: impl Into<Message>) {
        self.delay_message(to, message, Duration::ZERO);
    }

    /// Counts an action and sends `message` after `delay`. Returns `None`, as an interception does.
    pub fn delay_message(
        &mut self,
        to: Peer,
        message: impl Into<Message>,
        delay: Duration,
    ) -> Option<Message> {
        self.count_action();
        self.outbox.entry(self.now + delay).or_default().push((to, message.into()));
        None
    }

    /// Counts an action and returns `None`.
    pub fn drop_message(&self) -> Option<Message> {
        self.count_action();
        None
    }

    /// Counts an action and returns `message`.
    pub fn replace_message(&self, message: impl Into<Message>) -> Option<Message> {
        self.count_action();
        Some(message.into())
    }
}
