//! How a member's failure changes the mixing plan.

use std::time::Duration;

use qmix_protocol::context::Context;
use qmix_protocol::health::{Health, Heartbeat, Offense, OwnState};
use qmix_protocol::mixing::PlanOptions;
use qmix_protocol::{Action, MemberIndex, MemberSet, Message, Peer};

use crate::fixture::{GROUP, build_context};

const FAILING: MemberIndex = MemberIndex(3);

/// A member whose peers repeat its own heartbeat.
struct Group {
    context: Context,
    health: Health,
    heartbeat: Heartbeat,
    state: OwnState,
}

impl Group {
    fn new(max_batch_megabyte_count: u16, is_saturated: bool) -> Self {
        let state = OwnState { max_batch_megabyte_count, is_saturated, ..OwnState::default() };
        let (health, heartbeat) = Default::default();
        let mut group = Self { context: build_context(7), health, heartbeat, state };
        group.run_seconds(5, MemberSet::EMPTY);
        group
    }

    fn run_seconds(&mut self, seconds: u32, silent_members: MemberSet) -> PlanOptions {
        let Self { context, health, heartbeat, state } = self;
        for _ in 0..2 * seconds {
            context.now = context.now + Duration::from_millis(500);
            for member in context.other_members().difference(silent_members).iter() {
                let peer = Peer { group: GROUP, member };
                health.handle_heartbeat(context.now, peer, heartbeat.clone());
            }
            health.poll(context, state.clone());
            for action in context.take_actions().0 {
                if let Action::Send { message: Message::Heartbeat(sent), .. } = action {
                    *heartbeat = sent;
                }
            }
        }
        health.get_plan_options()
    }

    fn accuse_member(&mut self) -> PlanOptions {
        self.health.penalize(&mut self.context, FAILING, Offense::Stalled);
        let options = self.run_seconds(4, MemberSet::EMPTY);
        assert_eq!(options.excluded, MemberSet::of(FAILING));
        options
    }
}

#[test]
fn accusation_adds_spare_workers_for_a_limited_time_unless_the_load_is_high() {
    let mut group = Group::new(10, false);
    assert!(group.accuse_member().has_spare_workers);
    assert!(!group.run_seconds(35, MemberSet::EMPTY).has_spare_workers);
    for mut group in [Group::new(10, true), Group::new(50, false)] {
        assert!(!group.accuse_member().has_spare_workers, "{:?}", group.state);
    }
}

#[test]
fn crash_adds_no_spare_workers_and_its_member_returns() {
    let excluded = MemberSet::of(FAILING);
    let mut group = Group::new(10, false);
    let options = group.run_seconds(4, excluded);
    assert_eq!(options, PlanOptions { excluded, has_spare_workers: false });
    assert_eq!(group.run_seconds(2, MemberSet::EMPTY), PlanOptions::default());
}
