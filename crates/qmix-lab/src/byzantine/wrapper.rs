//! The state machine that passes a member's inputs and messages through the active attacks.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use qmix_protocol::api::MemberStatus;
use qmix_protocol::context::MemberConfig;
use qmix_protocol::driver::StateMachine;
use qmix_protocol::{Action, Input, Time};

use super::adversary::{Adversary, Attack};
use super::{
    Controller, break_joins, censor, equivocate, false_measurements, false_timeout, flood, lock,
    omit_heartbeats, replay, silent, slow_leader, stall, tamper, withhold,
};
use crate::scenario::FaultKind;

/// Upper bound on the time between two polls while an attack is active.
const POLL_INTERVAL: Duration = Duration::from_millis(10);

struct ActiveAttack {
    kind: FaultKind,
    counter: Arc<AtomicU64>,
    attack: Box<dyn Attack>,
}

impl ActiveAttack {
    /// Directs the actions that `adversary` counts to this attack.
    fn enter(&mut self, adversary: &mut Adversary) -> &mut dyn Attack {
        adversary.counter = self.counter.clone();
        self.attack.as_mut()
    }
}

pub(super) struct ByzantineMember {
    controller: Arc<Controller>,
    member: Box<dyn StateMachine>,
    adversary: Adversary,
    attacks: Vec<ActiveAttack>,
}

fn build_attack(kind: FaultKind, controller: &Arc<Controller>) -> Option<Box<dyn Attack>> {
    Some(match kind {
        FaultKind::SlowLeader => Box::new(slow_leader::SlowLeader),
        FaultKind::FalseTimeout => Box::<false_timeout::FalseTimeout>::default(),
        FaultKind::Equivocate => Box::<equivocate::Equivocate>::default(),
        FaultKind::Censor => Box::new(censor::Censor::new(controller.clone())),
        FaultKind::Tamper => Box::new(tamper::Tamper),
        FaultKind::Withhold => Box::<withhold::Withhold>::default(),
        FaultKind::BreakJoins => Box::new(break_joins::BreakJoins),
        FaultKind::FeignSlow => Box::new(false_measurements::FalseMeasurements::Slow),
        FaultKind::FeignFast => Box::new(false_measurements::FalseMeasurements::Fast),
        FaultKind::Silent => Box::new(silent::Silent),
        FaultKind::Stall => Box::new(stall::Stall::default()),
        FaultKind::Replay => Box::<replay::Replay>::default(),
        FaultKind::Flood => Box::<flood::Flood>::default(),
        FaultKind::OmitHeartbeats => Box::new(omit_heartbeats::OmitHeartbeats),
        _ => return None,
    })
}

impl ByzantineMember {
    pub fn new(
        controller: Arc<Controller>,
        member: Box<dyn StateMachine>,
        config: &MemberConfig,
    ) -> Self {
        Self { controller, member, adversary: Adversary::new(config.clone()), attacks: Vec::new() }
    }

    fn update_attacks(&mut self) {
        let plans = lock(&self.controller.plans).clone();
        if self.attacks.extract_if(.., |active| !plans.contains_key(&active.kind)).count() > 0 {
            // An honest driver reports every loss. Without that, the dropped messages would stay
            // withheld, and the member would still be faulty after the attack's end.
            for peer in self.adversary.list_linked_peers() {
                self.member.handle_input(self.adversary.now, Input::Connected(peer));
            }
        }
        self.adversary.colluders = plans.values().flat_map(|plan| plan.colluders.iter()).collect();
        for &kind in plans.keys() {
            if self.attacks.iter().all(|active| active.kind != kind)
                && let Some(attack) = build_attack(kind, &self.controller)
            {
                let counter = self.controller.get_counter(kind);
                self.attacks.push(ActiveAttack { kind, counter, attack });
            }
        }
    }

    fn flush_outbox(&mut self, actions: &mut Vec<Action>) {
        let Adversary { outbox, now, .. } = &mut self.adversary;
        let due = outbox.extract_if(..=*now, |_, _| true).flat_map(|(_, messages)| messages);
        actions.extend(due.map(|(to, message)| Action::Send { to, message }));
    }
}

impl StateMachine for ByzantineMember {
    fn handle_input(&mut self, now: Time, input: Input) {
        let adversary = &mut self.adversary;
        adversary.now = now;
        let input = (self.attacks.iter_mut()).try_fold(input, |input, active| {
            active.enter(adversary).intercept_input(adversary, input)
        });
        if let Some(input) = input {
            self.member.handle_input(now, input);
        }
    }

    fn poll_actions(&mut self, now: Time) -> (Vec<Action>, Time) {
        self.adversary.now = now;
        self.update_attacks();
        if self.attacks.is_empty() && self.adversary.outbox.is_empty() {
            let (mut actions, deadline) = self.member.poll_actions(now);
            actions.retain(|action| !replay::is_injected_response(action));
            return (actions, deadline);
        }
        for active in &mut self.attacks {
            active.enter(&mut self.adversary).poll(&mut self.adversary, self.member.as_mut());
        }
        let (member_actions, deadline) = self.member.poll_actions(now);
        let mut actions = Vec::with_capacity(member_actions.len());
        for action in member_actions.into_iter().filter(|item| !replay::is_injected_response(item))
        {
            let Action::Send { to, message } = action else {
                actions.push(action);
                continue;
            };
            let adversary = &mut self.adversary;
            let message = self.attacks.iter_mut().try_fold(message, |message, active| {
                active.enter(adversary).intercept_message(adversary, to, message)
            });
            self.flush_outbox(&mut actions);
            actions.extend(message.map(|message| Action::Send { to, message }));
        }
        self.flush_outbox(&mut actions);
        (actions, deadline.min(now + POLL_INTERVAL))
    }

    fn get_status(&self, now: Time) -> MemberStatus {
        self.member.get_status(now)
    }
}
