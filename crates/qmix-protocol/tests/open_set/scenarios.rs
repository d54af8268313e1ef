//! Each scenario returns its measurements as text.

use std::collections::BTreeSet;
use std::time::Duration;

use qmix_protocol::CascadeId;
use qmix_protocol::directory::CascadeState;

use crate::cheaters::Attack;
use crate::traffic::CASCADE_RATE;
use crate::world::{GROUP_SIZE, Node, World, list_nodes};

/// A saved tip needs up to 22 s of its 30 s for the delivery.
const MAX_WAIT_SECONDS: f64 = 8.0;
/// No accepting cascade may get a smaller fraction of the draws of the busiest one.
const MIN_RELATIVE_SHARE: f64 = 0.3;

macro_rules! define_scenarios {
    ($($name:ident: $attack:ident, $active_count:literal;)*) => {
        mod with_8_cascades {$(
            #[test]
            fn $name() {
                super::$name(&mut super::World::start(8, $active_count, super::Attack::$attack, 1));
            }
        )*}

        mod with_48_cascades {$(
            #[test]
            #[ignore = "takes up to 15 minutes"]
            fn $name() {
                for (seed, attack) in (2..).zip(super::Attack::ALL) {
                    let result = super::$name(&mut super::World::start(48, $active_count, attack, seed));
                    println!("{}, {attack:?}: {result}", stringify!($name));
                }
            }
        )*}
    };
}

// The attack with 8 cascades, and the number of active cascades.
define_scenarios! {
    rise_of_50_times_in_20_s_waits_briefly: Obstruct, 2;
    steep_rise_lists_8_cascades_within_2_s_of_the_third: Obstruct, 2;
    step_of_50_times_in_1_s_is_saved_within_60_s: Silent, 1;
    aftershock_waits_briefly_and_calm_closes_without_reopening: Withhold, 2;
    steady_load_does_not_oscillate: Inflate, 2;
    cheaters_change_nothing_without_load: Inflate, 1;
    dead_coordinator_and_dead_next_reserve_are_replaced_within_10_s: Obstruct, 2;
    dead_coordinator_is_replaced_during_a_rise: Obstruct, 2;
    other_open_cascades_replace_both_coordinators: Silent, 2;
    outage_of_a_later_group_is_replaced_until_it_ends: Withhold, 2;
    slow_cascade_opens_another: Obstruct, 2;
    silence_opens_nothing: Replay, 2;
    replay_to_restarted_groups_opens_nothing: Replay, 2;
    isolated_reserve_cascade_stops_accepting: Replay, 1;
    even_partition_heals: Inflate, 2;
    uneven_partition_heals: Obstruct, 2;
    delayed_set_leaves_no_source_alone_in_a_new_cascade: Inflate, 2;
    few_pages_keep_the_default_interval: Inflate, 2;
    few_pages_regain_the_default_interval_beside_tips: Silent, 2;
    pages_just_beyond_the_default_interval_do_not_oscillate: Silent, 2;
    many_pages_fit_beside_the_peak: Obstruct, 2;
    cover_alone_holds_no_cascade_open: Withhold, 2;
    authority_drains_and_activates: Obstruct, 2;
}

/// It is 20,000 tips/s with 48 cascades.
fn get_peak_rate(world: &World) -> f64 {
    20_000.0 * world.cascades.len() as f64 / 48.0
}

fn run_quiet_load(world: &mut World) {
    world.traffic.tip_rate.move_to(get_peak_rate(world) / 50.0, 5.0);
    world.run_for(10.0);
    assert_eq!(world.list_accepting().len(), 2);
}

/// Returns the time within which 99.9% of the tips had a receipt.
fn run_rise(world: &mut World, rise_seconds: f64, total_seconds: f64) -> f64 {
    world.traffic.reset_statistics();
    world.traffic.tip_rate.move_to(get_peak_rate(world), rise_seconds);
    world.run_for(total_seconds);
    assert_equal_shares(world);
    world.traffic.compute_wait_seconds()
}

fn assert_equal_shares(world: &World) {
    let share = world.traffic.min_relative_share;
    assert!(share >= MIN_RELATIVE_SHARE, "a cascade got {share} of another's draws");
}

/// Opens at least four cascades.
fn run_moderate_load(world: &mut World) {
    world.traffic.tip_rate.move_to(1.5 * CASCADE_RATE, 30.0);
    world.run_for(45.0);
    assert!(world.list_accepting().len() >= 4, "{}", world.get_set());
}

fn wait_until_accepting(world: &mut World, timeout_seconds: f64, expected: &[usize]) -> f64 {
    let expected = BTreeSet::from_iter(expected.iter().copied());
    let seconds = world.run_until(timeout_seconds, |world| world.list_accepting() == expected);
    seconds
        .unwrap_or_else(|| panic!("{:?} accept with {}", world.list_accepting(), world.get_set()))
}

/// Returns the time until two cascades are left, with the default interval. None may open meanwhile.
fn wait_until_quiet(world: &mut World) -> f64 {
    let activation_count = world.count_activations();
    let timeout_seconds = 600.0 + 30.0 * world.cascades.len() as f64;
    let seconds = world.run_until(timeout_seconds, |world| {
        (world.get_set().cascades.len(), world.get_set().page_interval_ms) == (2, None)
    });
    assert_eq!(world.count_activations(), activation_count);
    seconds.unwrap_or_else(|| panic!("{}", world.get_set()))
}

/// Requires that the set tells sources the same for `seconds`.
fn assert_stable(world: &mut World, seconds: f64) {
    let set = world.get_set().clone();
    let change_seconds = world.run_until(seconds, |world| !world.get_set().is_equivalent(&set));
    assert_eq!(change_seconds, None, "{set} became {}", world.get_set());
}

fn rise_of_50_times_in_20_s_waits_briefly(world: &mut World) -> String {
    run_quiet_load(world);
    let wait_seconds = run_rise(world, 20.0, 40.0);
    assert!(wait_seconds <= MAX_WAIT_SECONDS, "{wait_seconds} s");
    format!("wait {wait_seconds:.0} s, {} open", world.list_accepting().len())
}

/// The cascades that are open at first must not carry the rise for longer than one batch.
fn steep_rise_lists_8_cascades_within_2_s_of_the_third(world: &mut World) -> String {
    run_quiet_load(world);
    world.traffic.tip_rate.move_to(get_peak_rate(world), 20.0);
    let mut wait_until_listed = |count: usize| {
        let seconds = world.run_until(30.0, |world| world.get_set().cascades.len() >= count);
        seconds.unwrap_or(f64::INFINITY)
    };
    let (first_seconds, eight_seconds) = (wait_until_listed(3), wait_until_listed(8));
    assert!(eight_seconds <= 2.0, "8 cascades are listed {eight_seconds} s after the third");
    world.run_for(20.0);
    format!(
        "3 after {first_seconds:.1} s, 8 after {eight_seconds:.1} s more, at most {:.0} packets/s",
        world.traffic.max_accepted_rate
    )
}

fn step_of_50_times_in_1_s_is_saved_within_60_s(world: &mut World) -> String {
    run_quiet_load(world);
    let wait_seconds = run_rise(world, 1.0, 70.0);
    assert!(wait_seconds <= 60.0, "{wait_seconds} s");
    format!("wait {wait_seconds:.0} s, {} open", world.list_accepting().len())
}

fn aftershock_waits_briefly_and_calm_closes_without_reopening(world: &mut World) -> String {
    run_rise(world, 20.0, 30.0);
    let peak_count = world.list_accepting().len();
    world.traffic.tip_rate.move_to(get_peak_rate(world) / 50.0, 5.0);
    // The aftershock starts while a cascade is closing.
    let is_lull = |world: &World| {
        2 * world.get_set().cascades.len() <= peak_count + 2 && !world.get_set().closing.is_empty()
    };
    world.run_until(1000.0, is_lull).expect("half of the cascades close");
    let wait_seconds = run_rise(world, 20.0, 40.0);
    assert!(wait_seconds <= MAX_WAIT_SECONDS, "{wait_seconds} s");
    world.traffic.tip_rate.move_to(get_peak_rate(world) / 50.0, 5.0);
    let calm_seconds = wait_until_quiet(world);
    assert_equal_shares(world);
    format!("wait {wait_seconds:.0} s, quiet after {calm_seconds:.0} s")
}

fn steady_load_does_not_oscillate(world: &mut World) -> String {
    // Two cascades are at the threshold for opening a third.
    world.traffic.tip_rate.move_to(CASCADE_RATE, 30.0);
    world.run_for(200.0);
    assert_stable(world, 200.0);
    assert_eq!(world.count_activations() + 2, world.traffic.max_accepting_count);
    format!("{} open at most, then {}", world.traffic.max_accepting_count, world.get_set())
}

fn cheaters_change_nothing_without_load(world: &mut World) -> String {
    run_quiet_load(world);
    assert_stable(world, 130.0);
    assert_eq!(world.traffic.max_accepting_count, 2);
    assert!(world.get_set().sequence >= 4, "the set was not renewed");
    format!("{} forged certificates", world.cheaters.forgery_count)
}

fn dead_coordinator_and_dead_next_reserve_are_replaced_within_10_s(world: &mut World) -> String {
    run_quiet_load(world);
    world.kill_entry_group(0);
    world.kill_entry_group(2);
    let seconds = wait_until_accepting(world, 10.0, &[1, 3]);
    world.run_for(5.0);
    assert_eq!(world.get_set().cascades, [1, 3].map(CascadeId));
    // The new coordinator can replace the other one.
    world.kill_entry_group(1);
    let second_seconds = wait_until_accepting(world, 10.0, &[3, 4]);
    format!("replaced after {seconds:.1} s, and again after {second_seconds:.1} s")
}

/// Cheaters race each change of the count with a certificate that keeps the dead cascade.
fn dead_coordinator_is_replaced_during_a_rise(world: &mut World) -> String {
    run_quiet_load(world);
    world.kill_entry_group(0);
    world.traffic.tip_rate.move_to(get_peak_rate(world), 20.0);
    let seconds = world.run_until(10.0, |world| {
        !world.get_set().cascades.contains(&CascadeId(0)) && world.list_accepting().len() >= 2
    });
    let seconds = seconds.unwrap_or_else(|| panic!("{}", world.get_set()));
    world.run_for(30.0);
    let wait_seconds = world.traffic.compute_wait_seconds();
    assert!(wait_seconds <= 30.0, "{wait_seconds} s");
    format!("replaced after {seconds:.1} s, wait {wait_seconds:.0} s")
}

fn other_open_cascades_replace_both_coordinators(world: &mut World) -> String {
    run_moderate_load(world);
    let open_count = world.list_accepting().len();
    world.kill_entry_group(0);
    world.kill_entry_group(1);
    world.run_for(1.0);
    let seconds = world.run_until(20.0, |world| world.list_accepting().len() >= open_count.min(6));
    format!("replaced after {:.1} s", 1.0 + seconds.expect("both are replaced"))
}

fn outage_of_a_later_group_is_replaced_until_it_ends(world: &mut World) -> String {
    run_quiet_load(world);
    world.cascades[0].has_outage = true;
    // The entry members need 4 s to notice it.
    let seconds = 4.0 + wait_until_accepting(world, 6.0, &[1, 2]);
    world.cascades[0].has_outage = false;
    wait_until_accepting(world, 20.0, &[0, 1, 2]);
    wait_until_accepting(world, 150.0, &[0, 1]);
    assert_equal_shares(world);
    format!("replaced after {seconds:.1} s")
}

fn slow_cascade_opens_another(world: &mut World) -> String {
    world.traffic.tip_rate.move_to(0.7 * CASCADE_RATE, 40.0);
    assert_stable(world, 45.0);
    world.cascades[1].admitted_rate = CASCADE_RATE / 4.0;
    let seconds = world.run_until(10.0, |world| world.list_accepting().len() > 2);
    format!("opened after {:.1} s", seconds.expect("a cascade opens"))
}

fn silence_opens_nothing(world: &mut World) -> String {
    world.kill_entry_group(0);
    world.kill_entry_group(1);
    world.run_for(20.0);
    assert_eq!(world.count_activations(), 0);
    // The control: the word of the authority does open cascades.
    world.publish_state(5, CascadeState::Active);
    let seconds = world.run_until(15.0, |world| world.list_accepting().is_superset(&[2, 5].into()));
    format!("opened {:.1} s after the activation", seconds.expect("cascades 2 and 5 open"))
}

fn replay_to_restarted_groups_opens_nothing(world: &mut World) -> String {
    world.traffic.tip_rate.move_to(1.1 * CASCADE_RATE, 30.0);
    world.run_for(40.0);
    assert!(world.list_accepting().contains(&2));
    world.traffic.tip_rate.move_to(0.0, 1.0);
    wait_until_quiet(world);
    let activation_count = world.count_activations();
    // The cheaters are all that this group hears, and it has forgotten the newer sets.
    let cheaters = Vec::from_iter(world.nodes.iter().map(|node| node.is_cheater));
    world.interference = Box::new(move |from, to| {
        let is_cut = (from / GROUP_SIZE == 2) != (to / GROUP_SIZE == 2);
        let outsider = if from / GROUP_SIZE == 2 { to } else { from };
        (!is_cut || cheaters[outsider]).then_some(Duration::ZERO)
    });
    world.restart_entry_group(2, false);
    world.run_for(20.0);
    let is_deceived = |node: &Node| node.output.view.set.is_open(CascadeId(2));
    let is_replayed = world.nodes[list_nodes(2)].iter().all(is_deceived);
    assert!(is_replayed || world.cheaters.attack != Attack::Replay, "the replay did not arrive");
    world.partition(0..0);
    world.run_for(10.0);
    (0..world.cascades.len()).for_each(|cascade| world.restart_entry_group(cascade, true));
    world.run_for(20.0);
    assert_eq!(world.count_activations(), activation_count);
    assert_eq!(world.list_accepting(), [0, 1].into());
    "nothing opened".into()
}

fn isolated_reserve_cascade_stops_accepting(world: &mut World) -> String {
    run_quiet_load(world);
    world.partition(1..2);
    let stop_seconds = wait_until_accepting(world, 4.0, &[0]);
    wait_until_accepting(world, 6.0, &[0, 2]);
    assert_stable(world, 20.0);
    world.partition(0..0);
    assert_stable(world, 20.0);
    assert!(!world.cascades[1].is_active);
    assert_eq!(world.traffic.max_accepting_count, 2);
    format!("stopped after {stop_seconds:.1} s")
}

fn even_partition_heals(world: &mut World) -> String {
    run_partition(world, world.cascades.len() / 2)
}

fn uneven_partition_heals(world: &mut World) -> String {
    run_partition(world, world.cascades.len() / 2 + 1)
}

/// Each side has one coordinator, and the cheaters carry their certificates across.
fn run_partition(world: &mut World, side_size: usize) -> String {
    run_quiet_load(world);
    world.partition(1..side_size + 1);
    world.run_for(15.0);
    assert_stable(world, 15.0);
    let split_count = world.list_accepting().len();
    assert!((2..=3).contains(&split_count), "{split_count} cascades accept");
    world.partition(0..0);
    let seconds = wait_until_accepting(world, 200.0, &[0, 1]);
    format!("{split_count} open during the partition, healed after {seconds:.0} s")
}

/// An observer delays the new set to most groups, by less than the time after which they lose contact.
fn delayed_set_leaves_no_source_alone_in_a_new_cascade(world: &mut World) -> String {
    run_quiet_load(world);
    world.cascades[2].activation_seconds = 0.5..0.6;
    world.interference = Box::new(|from, to| {
        let is_delayed = from / GROUP_SIZE < 3 && to / GROUP_SIZE >= 3;
        Some(Duration::from_millis(if is_delayed { 1000 } else { 0 }))
    });
    world.cascades[1].has_outage = true;
    let count_informed = |world: &World| {
        let honest = world.nodes.iter().filter(|node| !node.is_cheater);
        let informed = honest.clone().filter(|node| node.output.view.set.is_open(CascadeId(2)));
        informed.count() as f64 / honest.count() as f64
    };
    // The control: the decided activation alone would let the cascade take packets too early.
    world.run_until(20.0, |world| world.cascades[2].is_active).expect("cascade 2 is activated");
    let early_fraction = count_informed(world);
    assert!(early_fraction < 0.5, "the attack has no effect: {early_fraction}");
    wait_until_accepting(world, 10.0, &[0, 2]);
    let fraction = count_informed(world);
    assert!(fraction >= 0.5, "{fraction}");
    format!(
        "informed members: {early_fraction:.2} at the activation, {fraction:.2} at the first offer"
    )
}

fn few_pages_keep_the_default_interval(world: &mut World) -> String {
    run_quiet_load(world);
    world.traffic.page_count.move_to(200.0, 10.0);
    assert_stable(world, 60.0);
    assert_eq!(world.get_set().page_interval_ms, None);
    world.get_set().to_string()
}

/// If the tips counted as cover, the default interval would seem to overload the cascades.
fn few_pages_regain_the_default_interval_beside_tips(world: &mut World) -> String {
    world.traffic.page_count.move_to(200.0, 1.0);
    world.traffic.tip_rate.move_to(CASCADE_RATE, 20.0);
    world.run_for(60.0);
    assert_eq!(world.get_set().page_interval_ms, Some(120_000));
    world.traffic.tip_rate.move_to(400.0, 1.0);
    let seconds = wait_until_quiet(world);
    assert_stable(world, 30.0);
    format!("default after {seconds:.0} s")
}

/// The default interval would not overload the cascades, but open another.
fn pages_just_beyond_the_default_interval_do_not_oscillate(world: &mut World) -> String {
    world.traffic.page_count.move_to(700.0, 20.0);
    world.run_for(30.0);
    let activation_count = world.count_activations();
    world.run_for(500.0);
    assert_eq!(world.count_activations(), activation_count);
    assert_eq!((world.get_set().cascades.len(), world.get_set().page_interval_ms), (2, Some(2000)));
    world.get_set().to_string()
}

fn many_pages_fit_beside_the_peak(world: &mut World) -> String {
    run_quiet_load(world);
    // These are 2 million with 48 cascades.
    world.traffic.page_count.move_to(100.0 * get_peak_rate(world), 120.0);
    world.run_for(150.0);
    assert_eq!(world.get_set().page_interval_ms, Some(120_000));
    let wait_seconds = run_rise(world, 20.0, 40.0);
    assert!(wait_seconds <= MAX_WAIT_SECONDS, "{wait_seconds} s");
    format!("wait {wait_seconds:.0} s, {} open", world.list_accepting().len())
}

fn cover_alone_holds_no_cascade_open(world: &mut World) -> String {
    world.traffic.page_count.move_to(5000.0, 120.0);
    world.run_for(120.0);
    let max_count = world.traffic.max_accepting_count;
    assert!(max_count > 2);
    wait_until_accepting(world, 1500.0, &[0, 1]);
    let activation_count = world.count_activations();
    world.run_for(280.0);
    let interval_ms = world.get_set().page_interval_ms.expect("the default interval is too short");
    assert!(interval_ms <= 12_000, "{interval_ms} ms");
    assert_eq!(world.count_activations(), activation_count);
    world.traffic.page_count.move_to(200.0, 1.0);
    let seconds = wait_until_quiet(world);
    format!("{max_count} open at most, interval {interval_ms} ms, default after {seconds:.0} s")
}

fn authority_drains_and_activates(world: &mut World) -> String {
    run_quiet_load(world);
    world.publish_state(0, CascadeState::Draining);
    wait_until_accepting(world, 10.0, &[0, 1, 2]);
    wait_until_accepting(world, 15.0, &[1, 2]);
    world.publish_state(5, CascadeState::Active);
    wait_until_accepting(world, 20.0, &[1, 2, 5]);
    wait_until_accepting(world, 150.0, &[1, 5]);
    world.run_for(5.0);
    assert_eq!(world.get_set().cascades, [1, 5].map(CascadeId));
    assert_equal_shares(world);
    world.get_set().to_string()
}
