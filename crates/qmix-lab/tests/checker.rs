//! The checker passes a correct history and names the one defect in each variant of it.

use qmix_lab::checker::Checker;
use qmix_lab::checker::resources::{compute_trend, list_overloads};
use qmix_lab::history::Event;
use qmix_lab::report::{MachineRow, Measurements, Report, ResourceRow, ViolationKind};
use qmix_lab::scenario::Scenario;

const SCENARIO: &str = "name = 'test'\nseed = 1\nduration_seconds = 100\ntraffic.rate = [[0, 1]]\n";

const HISTORY: &str = r#"{"event":"submit","time":1,"tip":0,"source":0,"mailbox":3,"sha256":"aa"}
{"event":"submit","time":1.5,"tip":1,"source":9,"mailbox":4,"sha256":"bb"}
{"event":"submit","time":2,"tip":2,"source":9,"mailbox":4,"sha256":"cc"}
{"event":"receipt","time":2.5,"tip":0,"signer_count":5,"cascade":0,"epoch":0,"lane":2,"height":9}
{"event":"refusal","time":2.5,"tip":2,"reason":"overloaded"}
{"event":"receipt","time":3,"tip":1,"signer_count":6,"cascade":0,"epoch":0,"lane":0,"height":9}
{"event":"batch","time":5,"cascade":0,"group":0,"number":4,"epoch":0,"packet_count":2750,"digest":"d4","lane_heights":[8,7,9,9,8,6,9],"first_report_time":2.9}
{"event":"batch","time":7,"cascade":0,"group":0,"number":5,"epoch":0,"packet_count":1000,"digest":"d5","lane_heights":[9,7,9,9,8,6,9],"first_report_time":5.5}
{"event":"batch","time":8,"cascade":0,"group":1,"number":4,"epoch":0,"packet_count":2750,"digest":"e4"}
{"event":"batch","time":8.1,"cascade":0,"group":1,"number":4,"epoch":0,"packet_count":2750,"digest":"e4"}
{"event":"delivery","time":12,"tip":0,"mailbox":3,"sha256":"aa"}
{"event":"delivery","time":14,"tip":1,"mailbox":4,"sha256":"bb"}
"#;
const FIRST_DELIVERY: &str =
    "{\"event\":\"delivery\",\"time\":12,\"tip\":0,\"mailbox\":3,\"sha256\":\"aa\"}\n";

/// Checks `history` in both directions, since the order of events must not matter.
fn check_history(scenario_suffix: &str, history: &str) -> Report {
    let scenario = Scenario::parse(&format!("{SCENARIO}{scenario_suffix}")).unwrap();
    let check_lines = |lines: &mut dyn Iterator<Item = &str>| {
        let mut checker = Checker::new(&scenario);
        lines.for_each(|line| checker.handle_event(&serde_json::from_str::<Event>(line).unwrap()));
        checker.finish(Measurements::default())
    };
    let report = check_lines(&mut history.lines());
    assert_eq!(list_kinds(&report), list_kinds(&check_lines(&mut history.lines().rev())));
    report
}

fn list_kinds(report: &Report) -> Vec<ViolationKind> {
    report.violations.iter().map(|violation| violation.kind).collect()
}

fn assert_violation(history: &str, expected_kind: ViolationKind) -> Report {
    let report = check_history("", history);
    assert_eq!(list_kinds(&report), [expected_kind]);
    assert!(!report.passed);
    report
}

#[test]
fn correct_history_passes() {
    let report = check_history("", HISTORY);
    assert!(report.passed, "{report}");
    let tips = report.tips;
    assert_eq!([tips.offered, tips.saved, tips.refused, tips.delivered], [3, 2, 1, 2]);
    assert_eq!((report.delivery_seconds.p50, report.end_to_end_seconds.max), (9.5, 12.5));
    assert_eq!((report.min_batch_size, report.median_tips_per_batch), (1000, 1));
}

#[test]
fn pending_tip_may_arrive_once_and_refused_tip_never() {
    let delivery = r#"{"event":"delivery","time":90,"tip":2,"mailbox":4,"sha256":"cc"}"#;
    assert_violation(&format!("{HISTORY}{delivery}"), ViolationKind::DeliveredAfterRefusal);

    let history = HISTORY.replace("refusal", "pending");
    let report = check_history("", &format!("{history}{delivery}"));
    assert!(report.passed, "{report}");
    assert_eq!((report.tips.refused, report.tips.pending), (0, 1));
    assert_violation(&format!("{history}{delivery}\n{delivery}"), ViolationKind::Duplicated);
}

#[test]
fn lost_tip_fails() {
    let report = assert_violation(&HISTORY.replace(FIRST_DELIVERY, ""), ViolationKind::Lost);
    assert_eq!(report.tips.lost, 1);
}

#[test]
fn repeated_tip_fails() {
    let report = assert_violation(&format!("{HISTORY}{FIRST_DELIVERY}"), ViolationKind::Duplicated);
    assert_eq!(report.tips.duplicated, 1);
}

#[test]
fn altered_or_misrouted_tip_fails() {
    for (old, new) in [("aa", "ab"), ("\"mailbox\":3", "\"mailbox\":2")] {
        let history = HISTORY.replace(FIRST_DELIVERY, &FIRST_DELIVERY.replace(old, new));
        assert_eq!(assert_violation(&history, ViolationKind::Altered).tips.altered, 1);
    }
}

#[test]
fn forged_tip_fails() {
    for tip in ["null", "18446744073709551615"] {
        let delivery = FIRST_DELIVERY.replace("\"tip\":0", &format!("\"tip\":{tip}"));
        let report = assert_violation(&format!("{HISTORY}{delivery}"), ViolationKind::Forged);
        assert_eq!(report.tips.forged, 1);
    }
}

#[test]
fn arrival_before_the_submission_fails() {
    let history = HISTORY.replace("\"time\":12,", "\"time\":0.5,");
    assert_violation(&history, ViolationKind::InconsistentHistory);
}

#[test]
fn late_tip_fails() {
    assert!(check_history("", &HISTORY.replace("\"time\":12,", "\"time\":32.5,")).passed);
    assert_violation(&HISTORY.replace("\"time\":12,", "\"time\":32.6,"), ViolationKind::Late);
}

#[test]
fn deadline_is_waived_only_with_more_than_f_faults() {
    let history = HISTORY.replace("\"time\":12,", "\"time\":60,");
    let check_fault = |members: &str, at_seconds: u32| {
        let fault = format!(
            "[[faults]]\nat_seconds = {at_seconds}\nduration_seconds = 40\ncascade = 0\n\
             group = 1\nmembers = {members}\nkind = 'kill'"
        );
        list_kinds(&check_history(&fault, &history))
    };
    assert_eq!(check_fault("[0, 'leader', 'random']", 4), []);
    assert_eq!(check_fault("[0, 'leader']", 4), [ViolationKind::Late]);
    assert_eq!(check_fault("[0, 1, 2]", 40), [ViolationKind::Late]);
}

#[test]
fn slow_members_can_keep_the_deadline() {
    let history = HISTORY.replace("\"time\":12,", "\"time\":60,");
    let check_fault = |fault: &str, keeps_deadline: bool| {
        let suffix = format!(
            "[[faults]]\nat_seconds = 4\ncascade = 0\ngroup = 1\nmembers = [0, 1, 2]\n{fault}\n\
             [expectations]\nslow_members_keep_deadline = {keeps_deadline}"
        );
        list_kinds(&check_history(&suffix, &history))
    };
    for fault in [
        "kind = 'slow_processor'\ncpu_percent = 40",
        "kind = 'slow_disk'\nsync_ms = 200",
        "kind = 'slow_downlink'\nbandwidth_mbit = 50",
    ] {
        assert_eq!(check_fault(fault, false), [], "{fault}");
        assert_eq!(check_fault(fault, true), [ViolationKind::Late], "{fault}");
    }
    assert_eq!(check_fault("kind = 'pause'", true), []);
}

/// Checks a history in which group 1 has batch 4 from 6 s to `retirement_time`, and tip 0 is late.
/// Two of its members have a fault of `kind` until `end_seconds`, and two others tamper from 9 s.
fn check_moving_faults(kind: &str, end_seconds: u32, retirement_time: f64) -> Vec<ViolationKind> {
    let times = format!("\"e4\",\"decision_time\":6,\"retirement_time\":{retirement_time}");
    let history = HISTORY.replace("\"time\":12,", "\"time\":60,").replace("\"e4\"", &times);
    let faults = format!(
        "[[faults]]\nat_seconds = 0\nduration_seconds = {end_seconds}\ncascade = 0\ngroup = 1\n\
         members = [0, 1]\nkind = '{kind}'\n\
         [[faults]]\nat_seconds = 9\ncascade = 0\ngroup = 1\nmembers = [2, 3]\nkind = 'tamper'"
    );
    list_kinds(&check_history(&faults, &history))
}

#[test]
fn byzantine_member_counts_as_faulty_from_the_decision_of_a_batch_to_its_retirement() {
    assert_eq!(check_moving_faults("tamper", 7, 10.0), []);
    assert_eq!(check_moving_faults("tamper", 5, 10.0), [ViolationKind::Late]);
    assert_eq!(check_moving_faults("tamper", 7, 8.5), [ViolationKind::Late]);
    assert_eq!(check_moving_faults("stall", 7, 10.0), [ViolationKind::Late]);
}

#[test]
fn stuck_batch_needs_an_alarm() {
    let history = HISTORY.replace(r#""e4""#, r#""e4","decision_time":6,"retirement_time":32"#);
    assert_violation(&history, ViolationKind::MissingAlarm);
    assert!(check_history("", &history.replace(":32", r#":32,"alarm_time":26"#)).passed);
}

#[test]
fn tip_left_out_of_its_next_batch_fails() {
    let history = HISTORY.replace("[8,7,9,9,8,6,9]", "[8,7,8,9,8,6,9]");
    assert_eq!(assert_violation(&history, ViolationKind::LateInclusion).late_inclusions, 1);
}

#[test]
fn tip_left_out_of_a_closed_epoch_fails() {
    let history = HISTORY.replace("\"number\":5,\"epoch\":0", "\"number\":5,\"epoch\":1");
    let report = assert_violation(&history, ViolationKind::LateInclusion);
    assert_eq!(report.epoch_change_seconds, [(0, vec![7.0])].into());
}

#[test]
fn receipt_with_four_signers_fails() {
    let history = HISTORY.replace("\"signer_count\":5", "\"signer_count\":4");
    assert_violation(&history, ViolationKind::InsufficientSigners);
}

#[test]
fn undersized_batch_fails() {
    assert_violation(&HISTORY.replace(":1000,", ":999,"), ViolationKind::UndersizedBatch);
}

#[test]
fn competing_batch_fails() {
    assert_violation(&HISTORY.replacen("e4", "f4", 1), ViolationKind::CompetingBatch);
}

#[test]
fn history_without_batches_fails() {
    let lines: Vec<_> = HISTORY.lines().filter(|line| !line.contains("batch")).collect();
    assert_violation(&lines.join("\n"), ViolationKind::InconsistentHistory);
}

#[test]
fn history_without_a_saved_tip_fails() {
    assert_violation("", ViolationKind::NoSavedTip);
    assert_violation(HISTORY.lines().next().unwrap(), ViolationKind::NoSavedTip);
}

#[test]
fn unmet_expectation_fails() {
    for (expectation, expected_kind) in [
        ("min_saved_percent = 99.9", ViolationKind::UnmetExpectation),
        ("min_epoch_count = 2", ViolationKind::UnmetExpectation),
        ("saves_after_seconds = 2", ViolationKind::UnmetExpectation),
        ("max_p99_delivery_seconds = 10", ViolationKind::UnmetExpectation),
        ("max_end_to_end_seconds = 12", ViolationKind::Late),
    ] {
        let report = check_history(&format!("expectations.{expectation}"), HISTORY);
        assert_eq!(list_kinds(&report), [expected_kind], "{expectation}");
    }
}

#[test]
fn expected_miss_of_the_saved_share_fails_once_it_is_met_and_excuses_nothing_else() {
    for (expectations, expected_kinds) in [
        ("min_saved_percent = 99.9", &[][..]),
        ("min_saved_percent = 10", &[ViolationKind::UnmetExpectation]),
        ("", &[ViolationKind::UnmetExpectation]),
        ("min_saved_percent = 99.9\nmax_end_to_end_seconds = 12", &[ViolationKind::Late]),
    ] {
        let text = format!("[expectations]\nexpects_saved_percent_miss = true\n{expectations}");
        let text = format!("[parameters]\nadmission_rate = 1\n{text}");
        assert_eq!(list_kinds(&check_history(&text, HISTORY)), expected_kinds, "{expectations}");
    }
}

#[test]
fn expected_miss_of_the_saved_share_excuses_no_refusal_below_the_rate() {
    let text = "[parameters]\nadmission_rate = 10\n\
                [expectations]\nexpects_saved_percent_miss = true\nmin_saved_percent = 99.9";
    assert_eq!(list_kinds(&check_history(text, HISTORY)), [ViolationKind::UnmetExpectation]);
}

#[test]
fn saved_percent_excludes_the_overload_phase() {
    let check_limit = |seconds: u32| {
        let text =
            format!("[expectations]\nmin_saved_percent = 100\noverload_after_seconds = {seconds}");
        list_kinds(&check_history(&text, HISTORY))
    };
    assert_eq!(check_limit(2), []);
    assert_eq!(check_limit(3), [ViolationKind::UnmetExpectation]);
}

#[test]
fn steady_growth_fails_and_a_spike_does_not() {
    let text = format!("{SCENARIO}expectations.max_resource_growth_percent = 10");
    let scenario = Scenario::parse(&text).unwrap();
    let has_growth = |measure: fn(u64) -> (u64, u64)| {
        let build_row = |second: u32| {
            let (rss_bytes, open_file_count) = measure(second.into());
            ResourceRow { second, rss_bytes, open_file_count, ..ResourceRow::default() }
        };
        let timeline: Vec<_> = (0..150).map(build_row).collect();
        let resource_trends = vec![compute_trend(&timeline, scenario.duration_seconds)];
        let measurements = Measurements { resource_trends, ..Measurements::default() };
        Checker::new(&scenario).finish(measurements).to_string().contains("max_resource_growth")
    };
    assert!(has_growth(|second| (200 + second, 50)));
    assert!(has_growth(|second| (200, 50 + second / 4)));
    assert!(!has_growth(|second| (if second > 90 { 900 } else { 200 + second.min(30) }, 50)));
}

#[test]
fn generator_is_overloaded_by_lasting_cpu_use_or_by_one_long_lag() {
    let find_overloads = |measure: fn(u32) -> (f32, u32)| {
        let build_row = |second| {
            let (cpu_percent, lag_ms) = measure(second);
            MachineRow { second, cpu_percent, lag_ms, ..MachineRow::default() }
        };
        list_overloads(3, &(0..40).map(build_row).collect::<Vec<_>>())
    };
    assert!(find_overloads(|second| (if second % 2 == 0 { 100.0 } else { 40.0 }, 300)).is_empty());
    assert_eq!(
        find_overloads(|second| (if second < 20 { 40.0 } else { 97.0 }, 0)),
        ["machine 3: cpu_percent reached 97, from 20 s on"]
    );
    assert_eq!(
        find_overloads(|second| (40.0, if second == 13 { 2500 } else { 0 })),
        ["machine 3: lag_ms reached 2500, from 10 s on"]
    );
}
