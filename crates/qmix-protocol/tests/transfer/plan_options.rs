//! How a member's failure changes the mixing plan.

use std::time::Duration;

use qmix_protocol::context::Context;
use qmix_protocol::health::{Health, Heartbeat, OwnState};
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

    fn fail_member(&mut self) -> PlanOptions {
        let options = self.run_seconds(4, MemberSet::of(FAILING));
        assert_eq!(options.excluded, MemberSet::of(FAILING));
        options
    }

    /// Returns the minutes for which the member stays out of the plan after a failure.
    fn measure_probation(&mut self) -> usize {
        self.fail_member();
        let is_excluded = |_: &u32| !self.run_seconds(1, MemberSet::EMPTY).excluded.is_empty();
        (0..3600).take_while(is_excluded).count() / 60
    }
}

#[test]
fn probation_doubles_with_each_failure() {
    let mut group = Group::new(10, false);
    assert_eq!([(); 6].map(|()| group.measure_probation()), [1, 2, 4, 8, 16, 16]);
    group.run_seconds(1000, MemberSet::EMPTY);
    assert_eq!(group.measure_probation(), 1);
}

#[test]
fn idle_or_saturated_group_skips_only_the_first_probation() {
    for mut group in [Group::new(0, false), Group::new(10, true)] {
        assert_eq!([(); 2].map(|()| group.measure_probation()), [0, 2]);
    }
}

#[test]
fn failure_adds_spare_workers_for_a_limited_time_unless_the_load_is_high() {
    let mut group = Group::new(10, false);
    assert!(group.fail_member().has_spare_workers);
    assert!(!group.run_seconds(35, MemberSet::of(FAILING)).has_spare_workers);
    for mut group in [Group::new(0, false), Group::new(10, true), Group::new(50, false)] {
        assert!(!group.fail_member().has_spare_workers, "{:?}", group.state);
    }
}
