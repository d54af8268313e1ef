//! Runs the quick scenarios on real relay processes, and loads all the others.

use std::fs;
use std::net::{Ipv4Addr, TcpListener};
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::thread::sleep;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use qmix_lab::runner::record::get_history_path;
use qmix_lab::scenario::Scenario;
use rustix::process::{Pid, Resource, Rlimit, Signal, kill_process, prlimit};
use serde_json::{Value, json};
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
fn large_packets_arrive_once_while_two_members_of_every_group_cheat() {
    run_scenario("quick/large-packets.toml");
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
    // `source send` asks one gateway for the signed status, and others if that one has crashed.
    assert!(report["connections_per_tip"].as_f64().unwrap() > 1.0);
    assert_eq!(report["light_clients"], false);
    assert_eq!(report["downloads"]["sharing_newsroom_count"], 0);
    assert!(report["admission_rate"].as_u64().unwrap() > 0);
    let member_bytes = report["downloads"]["member_bytes"]["0"].as_array().unwrap();
    let downloaded_bytes: u64 = member_bytes.iter().map(|bytes| bytes.as_u64().unwrap()).sum();
    let delivered_count = report["tips"]["delivered"].as_u64().unwrap();
    assert!(downloaded_bytes > delivered_count * qmix_crypto::BUCKET_ENTRY_BYTES as u64);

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

/// Other load on the machine only lengthens these waits, so the test has only lower bounds for them.
#[test]
fn time_table_shows_injected_waits() {
    const SCENARIO: &str = "name = 'waits'\nseed = 7\nduration_seconds = 4\n\
        topology = { groups_per_cascade = 2, group_size = 4 }\nnetwork = { delay_ms = [40, 40] }\n\
        traffic = { rate = [[0, 10]], mailboxes = 2, timeout_seconds = 60 }\n\
        parameters = { min_batch_size = 20, max_batch_wait_ms = 1000 }\n\
        [[faults]]\nat_seconds = 0\ncascade = 0\ngroup = 0\nmembers = [0, 1, 2, 3]\n\
        kind = 'slow_disk'\nsync_ms = 100\n\
        [[faults]]\nat_seconds = 0\ncascade = 0\ngroup = 1\nmembers = [0, 1, 2, 3]\n\
        kind = 'slow_processor'\ncpu_percent = 30\n";
    let (_cores, directory) = (reserve_cores(), TempDir::new().unwrap());
    fs::write(directory.path().join("scenario.toml"), SCENARIO).unwrap();
    let report = read_report(&mut create_command("run", "scenario.toml".as_ref(), &directory), 0);
    let table = &report["time_table"];
    let get_seconds = |row: usize, category: &str| {
        table["critical_path"][row]["seconds"][category].as_f64().unwrap()
    };
    // An agreement alone has 3 messages in sequence, each after a sync.
    assert!(get_seconds(0, "link_delay") >= 3.0 * 0.04, "{table:#}");
    assert!(table["mean_link_delay_seconds"].as_f64().unwrap() < 0.041, "{table:#}");
    assert!(get_seconds(0, "disk") >= 0.1, "{table:#}");
    assert!(get_seconds(1, "core_wait") >= 0.07, "{table:#}");
    assert!(get_seconds(2, "computing") > 0.0, "{table:#}");
    assert_eq!(table["relay_machine_count"], 1);
    let download_seconds = table["downloads"]["seconds"]["max"].as_f64().unwrap();
    assert!(0.0 < download_seconds, "{table:#}");
    assert!(download_seconds < report["delivery_seconds"]["max"].as_f64().unwrap(), "{table:#}");
    assert_eq!(table["downloads"]["slowest"][0]["seconds"]["max"], download_seconds);
}

#[test]
fn open_pages_send_cover_at_the_network_interval() {
    const SCENARIO: &str = "name = 'pages'\nseed = 8\nduration_seconds = 6\n\
        topology = { groups_per_cascade = 1, group_size = 4 }\n\
        traffic = { rate = [[0, 2]], open_pages = [[0, 20]], mailboxes = 2, timeout_seconds = 60 }\n\
        parameters = { min_batch_size = 20, max_batch_wait_ms = 1000, page_interval_ms = 1000 }\n";
    let (_cores, directory) = (reserve_cores(), TempDir::new().unwrap());
    fs::write(directory.path().join("scenario.toml"), SCENARIO).unwrap();
    let report = read_report(&mut create_command("run", "scenario.toml".as_ref(), &directory), 0);
    let pages = &report["pages"];
    assert_eq!(pages["opened_count"], 20);
    // A slot comes at least 0.9 s after the previous one.
    assert!((1..=20 * 8).contains(&pages["saved_cover_count"].as_u64().unwrap()), "{pages}");
    let seconds = report["cover_timeline"].as_object().unwrap().values();
    let saved_count: u64 = seconds.map(|counts| counts["saved"].as_u64().unwrap()).sum();
    assert_eq!(pages["saved_cover_count"], saved_count);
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

/// Machines on loopback addresses: four with relays, and the others with clients.
struct Machines {
    directory: TempDir,
    addresses: Vec<Ipv4Addr>,
    start_time: SystemTime,
}

impl Machines {
    const RELAY_MACHINE_COUNT: usize = 4;

    fn create(scenario: &str, machine_count: u8, startup_seconds: u64) -> Self {
        let directory = TempDir::new().unwrap();
        fs::write(directory.path().join("scenario.toml"), scenario).unwrap();
        let (subnet, host) = (rand::random_range(1..255), rand::random());
        let addresses: Vec<_> =
            (1..=machine_count).map(|number| Ipv4Addr::new(127, subnet, host, number)).collect();
        let mut text = "delay_model = 'stream'\n".to_owned();
        for (index, address) in addresses.iter().enumerate() {
            let role = if index < Self::RELAY_MACHINE_COUNT { "relays" } else { "clients" };
            text += &format!(
                "[[machines]]\naddress = '{address}'\nsite = 's{index}'\nrole = '{role}'\n"
            );
        }
        fs::write(directory.path().join("machines.toml"), text).unwrap();
        let start_time = SystemTime::now() + Duration::from_secs(startup_seconds);
        Self { directory, addresses, start_time }
    }

    fn start_agent(&self, index: usize, arguments: &[&str]) -> Child {
        let start_time = self.start_time.duration_since(UNIX_EPOCH).unwrap().as_secs_f64();
        let mut command = create_command("run-machine", "scenario.toml".as_ref(), &self.directory);
        command.args(["--machines", "machines.toml", "--output", "output"]).args(arguments);
        command.args(["--index", &index.to_string(), "--data", &format!("data-{index}")]);
        command.args(["--start-time", &start_time.to_string()]).spawn().unwrap()
    }

    fn sleep_until(&self, load_seconds: u64) {
        let time = self.start_time + Duration::from_secs(load_seconds);
        sleep(time.duration_since(SystemTime::now()).unwrap_or_default());
    }

    fn get_history_path(&self, index: usize) -> PathBuf {
        get_history_path(&self.directory.path().join("output"), index, 0)
    }

    #[track_caller]
    fn merge_histories(&self, expected_code: i32) -> Value {
        let mut command = create_command("merge", "scenario.toml".as_ref(), &self.directory);
        read_report(command.arg("output"), expected_code)
    }
}

/// Member 0 of the entry group is on machine 0.
const EXTERNAL_FAULT: &str = "[[faults]]\nat_seconds = 0\ncascade = 0\ngroup = 0\nmembers = [0]\n\
    kind = 'kill'\nexternal = true\n";

/// One relay machine is killed during the load and resumed.
#[test]
fn machine_histories_merge() {
    const SCENARIO: &str = "name = 'machines'\nseed = 5\nduration_seconds = 12\n\
        topology = { groups_per_cascade = 2, group_size = 4 }\n\
        traffic = { rate = [[0, 10]], timeout_seconds = 60 }\n\
        parameters = { min_batch_size = 20, max_batch_wait_ms = 1000 }\n\
        expectations = { max_delivery_seconds = 20, min_saved_percent = 100 }\n";
    let _cores = reserve_cores();
    // The start time is fixed in advance, so it must allow for a slow key ceremony.
    let machines =
        Machines::create(&format!("{SCENARIO}{EXTERNAL_FAULT}duration_seconds = 20"), 6, 25);
    let mut agents: Vec<Child> = (0..6).map(|index| machines.start_agent(index, &[])).collect();
    machines.sleep_until(4);
    agents[0].kill().unwrap();
    agents[0].wait().unwrap();
    sleep(Duration::from_secs(2));
    agents[0] = machines.start_agent(0, &["--resume"]);
    for (index, agent) in agents.iter_mut().enumerate().rev() {
        if index < Machines::RELAY_MACHINE_COUNT {
            kill_process(Pid::from_child(agent), Signal::TERM).unwrap();
        }
        assert!(agent.wait().unwrap().success());
    }

    let report = machines.merge_histories(0);
    assert_eq!(report["tips"]["delivered"], report["tips"]["offered"]);
    assert_eq!(report["incomplete_machines"], json!([]));
    assert_eq!(report["fault_action_count"], json!([1]));
    fs::remove_file(machines.get_history_path(5)).unwrap();
    let partial_report = machines.merge_histories(1);
    assert_eq!(partial_report["incomplete_machines"], json!([5]));
    for name in ["lost", "refused", "pending"] {
        assert_eq!(partial_report["tips"][name], 0, "{name}");
    }
    let violations = partial_report["violations"].to_string();
    assert!(violations.contains("max_unchecked_percent is 0"), "{violations}");
}

/// One relay runs, and the ports of the others never answer. So each tip holds sockets until it is
/// refused, and machine 5 runs out of them.
#[test]
fn report_separates_overloaded_generator_from_failing_network() {
    const SCENARIO: &str = "name = 'overload'\nseed = 6\nduration_seconds = 4\n\
        drain_timeout_seconds = 6\ntopology = { groups_per_cascade = 2, group_size = 4 }\n\
        traffic = { rate = [[0, 60]], mailboxes = 2, timeout_seconds = 60 }\n";
    let machines =
        Machines::create(&format!("{SCENARIO}{EXTERNAL_FAULT}duration_seconds = 1"), 6, 15);
    let _listeners: Vec<_> = (machines.addresses[1..Machines::RELAY_MACHINE_COUNT].iter())
        .map(|&address| TcpListener::bind((address, 7001)).unwrap())
        .collect();
    let agents = [0, 4, 5].map(|index| machines.start_agent(index, &[]));
    let limit = Rlimit { current: Some(64), maximum: Some(64) };
    // An agent raises its limit before it creates its history.
    while !machines.get_history_path(5).exists() {
        assert!(machines.start_time.elapsed().is_err(), "machine 5 has no history");
        sleep(Duration::from_millis(50));
    }
    prlimit(Some(Pid::from_child(&agents[2])), Resource::Nofile, limit).unwrap();
    for mut agent in agents {
        assert!(agent.wait().unwrap().success());
    }

    let report = machines.merge_histories(1);
    assert_eq!(report["tips"]["saved"], 0);
    let overloads = report["generator_overloads"].to_string();
    assert!(overloads.contains("machine 5: open_file_percent"), "{overloads}");
    assert!(!overloads.contains("machine 4: open_file_percent"), "{overloads}");
    assert!(report["machine_timeline"]["relays"][0]["memory_percent"].is_number());
    let violations = report["violations"].to_string();
    assert!(violations.contains("relay-0-0-0 was not restarted"), "{violations}");
}
