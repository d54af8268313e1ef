//! Runs the quick scenarios on real relay processes, and loads all the others.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{SystemTime, UNIX_EPOCH};

use qmix_lab::scenario::Scenario;
use serde_json::Value;
use tempfile::TempDir;
use walkdir::WalkDir;

/// A machine with fewer than 16 cores runs one network at a time.
fn reserve_cores() -> Option<MutexGuard<'static, ()>> {
    static LOCK: Mutex<()> = Mutex::new(());
    let is_small_machine = std::thread::available_parallelism().unwrap().get() < 16;
    is_small_machine.then(|| LOCK.lock().unwrap_or_else(PoisonError::into_inner))
}

fn get_scenario_path(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios").join(name)
}

fn create_command(subcommand: &str, scenario: &Path, directory: &TempDir) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_qmix-lab"));
    command.current_dir(directory).arg(subcommand).arg(scenario);
    command
}

/// Requires `expected_code`, and returns the report.
#[track_caller]
fn read_report(command: &mut Command, expected_code: i32) -> Value {
    let output = command.args(["--report", "report.json"]).output().unwrap();
    let text = String::from_utf8_lossy(&output.stderr) + String::from_utf8_lossy(&output.stdout);
    assert_eq!(output.status.code(), Some(expected_code), "{text}");
    let path = command.get_current_dir().unwrap().join("report.json");
    serde_json::from_slice(&fs::read(path).unwrap()).unwrap()
}

fn run_scenario(name: &str) {
    let (_cores, directory) = (reserve_cores(), TempDir::new().unwrap());
    let report = read_report(&mut create_command("run", &get_scenario_path(name), &directory), 0);
    assert_eq!(report["passed"], true);
}

#[test]
fn every_committed_scenario_loads() {
    let entries = WalkDir::new(get_scenario_path("")).into_iter().map(Result::unwrap);
    let paths: Vec<_> = entries.filter(|entry| entry.file_type().is_file()).collect();
    assert!(paths.len() > 10);
    for entry in paths {
        Scenario::load(entry.path()).unwrap();
    }
}

#[test]
fn smoke_scenario_passes_and_its_history_checks() {
    let (_cores, directory) = (reserve_cores(), TempDir::new().unwrap());
    let scenario = get_scenario_path("quick/smoke.toml");
    let mut command = create_command("run", &scenario, &directory);
    let report = read_report(command.args(["--history", "history.jsonl"]), 0);
    assert_eq!(report["fault_action_count"][0], 6);
    assert!(report["min_batch_size"].as_u64().unwrap() >= 1000);
    for field in ["invalid_packet_count", "resubmission_count", "relay_cpu_seconds_per_tip"] {
        assert!(report[field].as_f64().unwrap() > 0.0, "{field}");
    }

    let check_history = |code| {
        read_report(create_command("check", &scenario, &directory).arg("history.jsonl"), code)
    };
    assert_eq!(check_history(0)["tips"], report["tips"]);
    let path = directory.path().join("history.jsonl");
    let history = fs::read_to_string(&path).unwrap();
    let lines: Vec<_> = history.lines().filter(|line| !line.contains("delivery")).collect();
    fs::write(path, lines.join("\n")).unwrap();
    assert_eq!(check_history(1)["tips"]["lost"], report["tips"]["saved"]);
}

#[test]
fn members_recover_from_every_kind_of_disk() {
    run_scenario("quick/restarts.toml");
}

#[test]
fn tips_pass_an_outsider_flood() {
    let (_cores, directory) = (reserve_cores(), TempDir::new().unwrap());
    let scenario = get_scenario_path("quick/outsiders.toml");
    let report = read_report(&mut create_command("run", &scenario, &directory), 0);
    let [answered, saved] =
        ["answered", "saved"].map(|name| report["junk"][name].as_u64().unwrap());
    assert!(saved > 0 && answered > 2 * saved, "{saved} of {answered} junk packets were saved");
    // A post with a stamp takes at least 2 s.
    assert!(report["receipt_seconds"]["p50"].as_f64().unwrap() >= 2.0);
}

#[test]
fn saved_tips_survive_outages() {
    run_scenario("quick/outages.toml");
}

#[test]
#[ignore = "needs --release, 32 idle cores, faketime and 25 minutes"]
fn crash_and_recovery_scenarios_pass() {
    run_scenario("crash.toml");
    for entry in fs::read_dir(get_scenario_path("recovery")).unwrap() {
        run_scenario(&format!("recovery/{}", entry.unwrap().file_name().display()));
    }
}

/// Four relay machines and two client machines on loopback addresses. One relay machine is killed
/// during the load and resumed.
#[test]
fn machine_histories_merge() {
    const SCENARIO: &str = "name = 'machines'\nseed = 5\nduration_seconds = 12\n\
        topology = { groups_per_cascade = 2, group_size = 4 }\n\
        traffic = { rate = [[0, 10]], timeout_seconds = 60 }\n\
        parameters = { min_batch_size = 20, max_batch_wait_ms = 1000 }\n\
        expectations = { max_delivery_seconds = 20, min_saved_percent = 100 }\n";
    // The start time is fixed in advance, so it must allow for a slow key ceremony.
    const STARTUP_SECONDS: u64 = 25;
    let (_cores, directory) = (reserve_cores(), TempDir::new().unwrap());
    let scenario = directory.path().join("scenario.toml");
    fs::write(&scenario, SCENARIO).unwrap();
    let (subnet, host): (u8, u8) = (rand::random_range(1..255), rand::random());
    let mut machines = "delay_model = 'stream'\n".to_owned();
    for index in 0..6 {
        let role = if index < 4 { "relays" } else { "clients" };
        machines += &format!(
            "[[machines]]\naddress = '127.{subnet}.{host}.{}'\nsite = 's{index}'\nrole = '{role}'\n",
            index + 1
        );
    }
    fs::write(directory.path().join("machines.toml"), machines).unwrap();

    let start_time =
        SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_secs() + STARTUP_SECONDS;
    let start_agent = |index: usize, arguments: &[&str]| {
        let mut command = create_command("run-machine", &scenario, &directory);
        command.args(["--machines", "machines.toml", "--output", "output"]).args(arguments);
        command.args(["--index", &index.to_string(), "--data", &format!("data-{index}")]);
        command.args(["--start-time", &start_time.to_string()]).spawn().unwrap()
    };
    let mut agents: Vec<Child> = (0..6).map(|index| start_agent(index, &[])).collect();
    std::thread::sleep(std::time::Duration::from_secs(STARTUP_SECONDS + 4));
    agents[0].kill().unwrap();
    agents[0].wait().unwrap();
    std::thread::sleep(std::time::Duration::from_secs(2));
    agents[0] = start_agent(0, &["--resume"]);
    for agent in &mut agents {
        assert!(agent.wait().unwrap().success());
    }

    let merge =
        |code| read_report(create_command("merge", &scenario, &directory).arg("output"), code);
    let report = merge(0);
    assert_eq!(report["tips"]["delivered"], report["tips"]["offered"]);
    assert_eq!(report["incomplete_machines"], serde_json::json!([]));
    fs::remove_file(directory.path().join("output/machine-5-0.history")).unwrap();
    assert_eq!(merge(1)["incomplete_machines"], serde_json::json!([5]));
}
