//! Scenarios in virtual time, where the machine's load has no effect.

mod admission;
mod worst_cases;

use qmix_lab::report::Report;
use qmix_lab::scenario::{FaultKind, Scenario};
use qmix_lab::simulator::attacks::{ATTACK_KINDS, iter_faulty_sets, run_attacks, search_attacks};
use qmix_lab::simulator::{Specification, run_scenario};
use qmix_protocol::MemberSet;

const QUIET: &str = include_str!("../../../scenarios/simulated/quiet.toml");
const LOADED: &str = include_str!("../../../scenarios/simulated/loaded.toml");
const SMALL_CASCADE: &str = "topology = { groups_per_cascade = 1, group_size = 4 }\n";

fn build_specification() -> Specification {
    Specification { scale: 175.try_into().unwrap(), ..Default::default() }
}

fn parse_scenario(text: &str) -> Scenario {
    let header = "name = 'test'\nseed = 1\nduration_seconds = 27\nnetwork.delay_ms = [50, 300]\n\
                  traffic.rate = [[0, 200]]\n";
    Scenario::parse(&format!("{header}{text}")).unwrap()
}

/// The simulator checks every safety promise, and the report the 30 s deadline.
fn verify_scenario(text: &str, specification: Specification) -> Report {
    let report = run_scenario(&parse_scenario(text), specification, None, false).unwrap();
    assert!(report.passed, "{report}");
    report
}

fn format_fault(kind: &str, members: &str, timing: &str) -> String {
    format!(
        "[[faults]]\ncascade = 0\ngroup = 'all'\nkind = '{kind}'\nmembers = {members}\n{timing}\n"
    )
}

/// `simulate attacks` runs every combination. This runs each pair and each kind at least once.
#[test]
fn no_pair_and_no_attack_keeps_a_quiet_batch_past_the_deadline() {
    let scenario = Scenario::parse(QUIET).unwrap();
    let kinds = ATTACK_KINDS.into_iter().map(|kind| vec![kind]);
    let cases = kinds.cycle().zip(iter_faulty_sets(&scenario)).collect();
    assert!(run_attacks(&scenario, build_specification(), cases, rayon::current_num_threads()));
}

/// A member that waited for a retry of a direct join, or for its timeout, would add 2 s or more.
#[test]
fn pair_that_breaks_its_direct_joins_delays_a_batch_no_more_than_a_silent_one() {
    let header = "name = 'joins'\nseed = 1\nduration_seconds = 10\nnetwork.delay_ms = [50, 300]\n\
                  traffic.rate = [[0, 1000]]\n";
    for members in ["[0, 2]", "[1, 6]", "[3, 4]"] {
        let [silent_seconds, seconds] = ["silent", "break_joins"].map(|kind| {
            let text = format!("{header}{}", format_fault(kind, members, "at_seconds = 0"));
            let scenario = Scenario::parse(&text).unwrap();
            let report = run_scenario(&scenario, build_specification(), None, false).unwrap();
            assert!(report.passed && report.tips.saved > 0, "{kind} {members}: {report}");
            report.delivery_seconds.max
        });
        assert!(seconds < silent_seconds + 1.0, "{members}: {seconds} s, not {silent_seconds} s");
    }
}

/// At this load, a flooder is the busiest member, and its peers' shares for it limit its egress.
#[test]
fn flooders_gain_no_share_if_one_or_both_omit_their_heartbeats() {
    let header = "name = 'heartbeats'\nseed = 1\nduration_seconds = 30\ntraffic.rate = [[0, 200]]\n\
                  network = { delay_ms = [50, 300], bandwidth_mbit = 1000 }\n\
                  topology.groups_per_cascade = 1\n";
    let measure_egress = |members: Option<&str>| {
        let flood = format_fault("flood", "[1, 2]", "at_seconds = 0");
        let omission = members.map(|item| format_fault("omit_heartbeats", item, "at_seconds = 0"));
        let text = format!("{header}{flood}{}", omission.unwrap_or_default());
        let scenario = Scenario::parse(&text).unwrap();
        let report = run_scenario(&scenario, build_specification(), None, false).unwrap();
        assert!(report.passed && report.tips.saved > 0, "{report}");
        report.max_member_egress_bytes_per_tip
    };
    let [expected, egresses @ ..] = [None, Some("[1]"), Some("[1, 2]")].map(measure_egress);
    assert!(egresses.iter().all(|&egress| egress < 1.1 * expected), "{egresses:?} {expected}");
}

/// No later batch can hide a wait of this one.
#[test]
fn only_batch_of_an_idle_cascade_keeps_the_deadline() {
    let header = "name = 'idle'\nseed = 1\nduration_seconds = 40\nnetwork.delay_ms = [300, 300]\n\
                  traffic.rate = [[0, 1000], [1, 1000], [1.1, 0]]\n";
    for kind in ["tamper", "withhold", "stall"] {
        let text = format!("{header}{}", format_fault(kind, "[0, 3]", "at_seconds = 0"));
        let scenario = Scenario::parse(&text).unwrap();
        let report = run_scenario(&scenario, build_specification(), None, false).unwrap();
        assert!(report.passed && report.tips.saved > 0, "{kind}: {report}");
    }
}

#[test]
fn stalling_members_keep_no_sliced_batch_past_the_deadline() {
    let (scenario, cases) =
        (Scenario::parse(LOADED).unwrap(), vec![(vec![FaultKind::Stall], MemberSet(0b1010))]);
    assert!(run_attacks(&scenario, build_specification(), cases, 1));
}

#[test]
fn stalled_views_at_an_epoch_change_keep_no_tip_past_the_deadline() {
    let scenario =
        Scenario::parse(include_str!("../../../scenarios/simulated/worst-loaded.toml")).unwrap();
    let report = run_scenario(&scenario, build_specification(), None, false).unwrap();
    assert!(report.passed && report.tips.saved > 0, "{report}");
}

#[test]
fn batch_with_more_than_f_liars_raises_an_alarm_and_arrives_once_they_stop() {
    let fault = format_fault("tamper", "[0, 1, 3]", "at_seconds = 0\nduration_seconds = 30");
    let report = run_scenario(&parse_scenario(&fault), build_specification(), None, false).unwrap();
    // The cascade refuses new tips while the batch is stuck.
    assert!(report.tips.saved > 0 && report.tips.lost == 0, "{report}");
    assert!(report.measurements.alarms.contains_key("a batch is stuck"));
}

#[test]
fn every_tip_arrives_after_more_than_f_members_lied_in_turn() {
    let scenario =
        Scenario::parse(include_str!("../../../scenarios/byzantine/moving-cheaters.toml")).unwrap();
    let report = run_scenario(&scenario, build_specification(), None, false).unwrap();
    assert!(report.passed && report.tips.saved > 0, "{report}");
}

#[test]
fn false_timeouts_cause_no_view_change() {
    let fault = format_fault("false_timeout", "[0, 3]", "at_seconds = 0");
    let report = verify_scenario(&fault, build_specification());
    assert_eq!(report.measurements.max_view_changes_per_group, 0);
}

#[test]
fn members_that_were_silent_replace_killed_ones() {
    let silence = format_fault("silent", "[4, 5]", "at_seconds = 0\nduration_seconds = 15");
    let crash = format_fault("kill", "[0, 1]", "at_seconds = 15");
    verify_scenario(&(silence + &crash), build_specification());
}

#[test]
fn rolling_crashes_keep_no_tip_past_the_deadline() {
    let faults = (1..7).map(|round| {
        let timing = format!("at_seconds = {:.1}\nduration_seconds = 3", 4.3 * round as f64);
        format_fault(["pause", "kill"][round % 2], "['random']", &timing)
    });
    verify_scenario(&String::from_iter(faults), build_specification());
}

#[test]
fn each_slower_component_delays_tips_and_equal_hardware_replays_exactly() {
    let (default, mbit) = (build_specification(), 20.try_into().unwrap());
    let measure =
        |specification| verify_scenario(SMALL_CASCADE, specification).delivery_seconds.max;
    let default_seconds = measure(default);
    assert_eq!(measure(default), default_seconds);
    for slower in [
        Specification { cores: 0.15, ..default },
        // On a slower link the cascade refuses all tips.
        Specification { bandwidth_mbit: 80.try_into().unwrap(), ..default },
        Specification { path_mbit: Some(mbit), ..default },
    ] {
        let seconds = measure(slower);
        assert!(
            seconds > default_seconds + 0.5,
            "{slower:?}: {seconds} s, not {default_seconds} s"
        );
    }
}

#[test]
fn slow_links_of_single_members_delay_tips() {
    let measure = |members| {
        let link = format!("{{ group = 0, members = {members}, bandwidth_mbit = 50 }}");
        let text = format!("{SMALL_CASCADE}network.links = [{link}]\n");
        verify_scenario(&text, build_specification()).delivery_seconds.p50
    };
    // A quorum of 3 does without one slow member, but not without two.
    let (one_seconds, two_seconds) = (measure("[3]"), measure("[2, 3]"));
    assert!(two_seconds > one_seconds + 0.2, "{two_seconds} s, not {one_seconds} s");
}

#[test]
fn search_writes_a_slower_scenario_that_replays() {
    let (base, specification) = (parse_scenario(SMALL_CASCADE), build_specification());
    let output = tempfile::NamedTempFile::new().unwrap();
    let seconds = search_attacks(&base, specification, 1, false, 4, output.path()).unwrap();
    let worst = Scenario::load(output.path()).unwrap();
    assert_eq!(
        run_scenario(&worst, specification, None, false).unwrap().delivery_seconds.max,
        seconds
    );
    assert!(seconds > verify_scenario(SMALL_CASCADE, specification).delivery_seconds.max);
}
