//! How an entry group follows the open set.

use std::ops::Range;
use std::sync::Arc;

use super::group::{Group, MEMBER_COUNT, build_parameters, build_short_epoch_parameters};
use crate::api::RefusalReason;
use crate::directory::CascadeState::{self, Draining, Reserve, Standby};
use crate::directory::{Cascade, Directory};
use crate::open_set::{CertifiedOpenSet, OpenSetView};

const ALL: Range<usize> = 0..MEMBER_COUNT;
/// The states for which the initial set has the group's cascade as open, as closing, and not at all.
const OPEN: CascadeState = Reserve;
const CLOSING: CascadeState = Draining;
const CLOSED: CascadeState = Standby;

fn set_view(group: &mut Group, indices: Range<usize>, state: CascadeState, is_current: bool) {
    let own = group.nodes[0].context.config.directory.cascades[0].clone();
    let other = Cascade { id: own.id.next(), state: Reserve, ..own.clone() };
    let cascades = vec![Cascade { state, ..own }, other];
    let set = CertifiedOpenSet::build_initial(&Directory { cascades, ..Directory::default() });
    let set = Arc::new(set.unwrap());
    for node in &mut group.nodes[indices] {
        let is_advertised = is_current && state != CLOSED;
        node.context.open_set = Some(OpenSetView { set: set.clone(), is_current, is_advertised });
    }
    group.run_step();
}

fn is_refusing_as_inactive(group: &Group) -> bool {
    ALL.map(|index| group.get_status(index).refusal)
        .all(|refusal| refusal.is_some_and(|refusal| refusal.reason == RefusalReason::Inactive))
}

fn is_accepting(group: &Group) -> bool {
    ALL.map(|index| group.get_status(index)).all(|status| status.refusal.is_none())
}

fn is_decided_active(group: &Group) -> bool {
    group.decisions.last().is_some_and(|decision| decision.ledger.stage.is_active())
}

fn start_closed(mut group: Group) -> Group {
    group.set_cascade_state(ALL, Reserve);
    set_view(&mut group, ALL, CLOSED, true);
    group.run_until(|group| group.get_open_position().epoch.0 > 0 && !is_decided_active(group));
    group.run_for_ms(10_000);
    group
}

fn save_packet(group: &mut Group) {
    group.run_until(is_accepting);
    let submission = group.submit_new_packet(0);
    group.run_until(|group| group.is_saved(submission));
}

#[test]
fn cascade_opens_closes_and_reopens_under_one_directory_version() {
    let mut group = start_closed(Group::new(31, build_parameters()));
    for _ in 0..2 {
        assert!(is_refusing_as_inactive(&group));
        let start = group.now;
        set_view(&mut group, ALL, OPEN, true);
        group.run_until(is_accepting);
        assert!(group.now.since(start).as_millis() < 2000, "{:?}", group.now.since(start));
        save_packet(&mut group);
        set_view(&mut group, ALL, CLOSING, true);
        assert!(is_accepting(&group), "the last batches would lack senders");
        group.run_until(|group| !is_decided_active(group));
        set_view(&mut group, ALL, CLOSED, true);
        group.run_for_ms(10_000);
    }
    group.verify_promises();
}

#[test]
fn one_member_or_an_obsolete_set_open_nothing() {
    let mut group = start_closed(Group::new(32, build_parameters()));
    set_view(&mut group, 0..1, OPEN, true);
    set_view(&mut group, 1..MEMBER_COUNT, OPEN, false);
    group.is_batch_requested = true;
    let decision_count = group.decisions.len();
    group.run_for_ms(20_000);
    let decisions = &group.decisions[decision_count..];
    assert!(!decisions.is_empty() && decisions.iter().all(|item| !item.ledger.stage.is_active()));
}

#[test]
fn group_without_a_current_set_offers_no_epoch_and_keeps_its_stage_across_a_restart() {
    let mut group = start_closed(Group::new(33, build_parameters()));
    set_view(&mut group, ALL, OPEN, true);
    save_packet(&mut group);
    group.nodes.iter_mut().for_each(|node| node.context.open_set = None);
    group.restart_members(ALL);
    group.is_batch_requested = true;
    group.run_for_ms(20_000);
    assert!(is_decided_active(&group) && is_refusing_as_inactive(&group));
    set_view(&mut group, ALL, OPEN, true);
    assert!(is_accepting(&group));
}

#[test]
fn closed_cascade_has_longer_epochs_and_opens_late_in_one() {
    let mut group = start_closed(Group::new(34, build_parameters()));
    let epoch = group.get_open_position().epoch;
    group.run_for_ms(2000 * u64::from(build_parameters().epoch_seconds));
    assert_eq!(group.get_open_position().epoch, epoch);
    set_view(&mut group, ALL, OPEN, true);
    save_packet(&mut group);
    group.run_for_ms(15_000);
    assert_eq!(group.get_open_position().epoch, epoch.next());
    save_packet(&mut group);
    group.verify_promises();
}

#[test]
fn open_reserve_cascade_drains_whatever_the_set_says() {
    let mut group = start_closed(Group::new(35, build_short_epoch_parameters()));
    set_view(&mut group, ALL, OPEN, true);
    save_packet(&mut group);
    group.set_cascade_state(ALL, Draining);
    group.run_until(|group| ALL.map(|index| group.get_status(index)).all(|item| item.is_drained));
    group.verify_promises();
}
