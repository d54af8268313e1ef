//! `qmix-lab trace` on real relay processes, and `qmix-lab repeated-sender`.

use std::process::Command;

use serde_json::Value;

/// Returns the report, after checking that the exit code agrees with it.
fn run_lab(arguments: &str) -> Value {
    let file = tempfile::NamedTempFile::new().unwrap();
    let mut command = Command::new(env!("CARGO_BIN_EXE_qmix-lab"));
    let output =
        command.args(arguments.split(' ')).arg("--report").arg(file.path()).output().unwrap();
    let report: Value = serde_json::from_reader(file).unwrap_or_default();
    let expected_code = report["passed"].as_bool().map(|has_passed| i32::from(!has_passed));
    assert_eq!(output.status.code(), expected_code, "{}", String::from_utf8_lossy(&output.stderr));
    report
}

#[test]
fn pairs_trace_nothing_triples_trace_everything_and_a_closed_epoch_leaves_nothing() {
    let report = run_lab("trace --members 0,1 --tips 200 --min-batch-size 30");
    assert_eq!(report["passed"], true, "{}", report["violations"]);
    assert_eq!(report["hidden_layer_count"], 3);
    let count_attacks = |series: &str| report[series]["attacks"].as_array().unwrap().len();
    assert_eq!(["pairs", "triples", "one_private_group"].map(count_attacks), [21, 35, 63]);
    let attack = &report["one_private_group"]["attacks"][0];
    assert!(attack["anonymity_set_count"].as_u64() > attack["batch_count"].as_u64(), "{attack}");
    assert_eq!(report["triples"]["min_linked_count"], report["tip_count"]);
    assert_eq!(report["during_epoch"]["layer_key_count"], 63);
    assert_eq!(report["after_epoch"]["opened_packet_count"], 0);
}

#[test]
fn default_buckets_meet_the_repeated_sender_goals_and_weaker_ones_do_not() {
    let report = run_lab("repeated-sender --trials 200");
    assert_eq!(report["passed"], true);
    // Without cover, 1,000 tips reveal the bucket, and each of its 8 mailboxes is as likely.
    let mailbox_chance = report["rows"][0]["successes"][4]["mailbox"].as_f64().unwrap();
    assert!((mailbox_chance - 0.125).abs() < 1e-6, "{mailbox_chance}");
    let report = run_lab("repeated-sender --trials 50 --unranked");
    assert_eq!(report["passed"], false);
}

#[test]
fn default_page_interval_leaves_150_of_200_candidates_and_the_controls_do_not() {
    let report = run_lab("open-pages --trials 100");
    assert_eq!(report["passed"], true, "{report}");
    assert!(report["rows"][4]["mean_candidate_count"].as_f64() < Some(1.1), "{report}");
    assert_eq!(run_lab("open-pages --trials 20 --page-interval-ms 10000")["passed"], false);
}
