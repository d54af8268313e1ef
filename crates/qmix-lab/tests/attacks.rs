//! Scenarios in virtual time, where the machine's load has no effect.

use qmix_lab::report::Report;
use qmix_lab::scenario::Scenario;
use qmix_lab::simulator::{Specification, run_scenario};

/// The report's checks include the 30 s deadline, and the simulator's every safety promise.
fn verify_scenario(text: &str) -> Report {
    let header = "name = 'test'\nseed = 1\nduration_seconds = 25\nnetwork.delay_ms = [50, 300]\n";
    let scenario = Scenario::parse(&format!("{header}{text}")).unwrap();
    let specification = Specification { scale: 175.try_into().unwrap(), ..Default::default() };
    let report = run_scenario(&scenario, specification, None, false).unwrap();
    assert!(report.passed, "{report}");
    report
}

fn format_fault(kind: &str, members: &str, timing: &str) -> String {
    format!(
        "[[faults]]\ncascade = 0\ngroup = 'all'\nkind = '{kind}'\nmembers = {members}\n{timing}\n"
    )
}

fn verify_attack(kind: &str) -> Report {
    let fault = format_fault(kind, "[0, 3]", "at_seconds = 0");
    verify_scenario(&format!("traffic.rate = [[0, 200]]\n{fault}"))
}

#[test]
fn cheaters_keep_no_tip_past_the_deadline() {
    for kind in ["tamper", "withhold", "stall", "silent", "slow_leader", "equivocate", "censor"] {
        verify_attack(kind);
    }
}

#[test]
fn false_timeouts_cause_no_view_change() {
    assert_eq!(verify_attack("false_timeout").measurements.max_view_changes_per_group, 0);
}

#[test]
fn rolling_crashes_keep_no_tip_past_the_deadline() {
    let faults = (1..7).map(|round| {
        let timing = format!("at_seconds = {:.1}\nduration_seconds = 3", 4.3 * round as f64);
        format_fault(["pause", "kill"][round % 2], "['random']", &timing)
    });
    verify_scenario(&format!("traffic.rate = [[0, 200]]\n{}", String::from_iter(faults)));
}
