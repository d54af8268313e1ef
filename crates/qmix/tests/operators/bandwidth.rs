//! The bandwidth in a descriptor, the admission rate that follows from it, and its measurement.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpListener;
use std::thread;
use std::time::Duration;

use qmix::authority::Workspace;
use qmix_crypto::LayerLayout;
use qmix_protocol::directory::Parameters;

use crate::fixture::Operators;
use crate::support::{Process, assert_exit_code};

const INITIALIZE: &str =
    "relay init --dir new --name new --host a.invalid --network authority/client.toml";

fn list_draft_rates(operators: &Operators) -> Vec<u32> {
    let draft = Workspace::open(&operators.get_path("authority")).unwrap().open_draft().unwrap();
    draft.directory.cascades.iter().map(|cascade| cascade.parameters.admission_rate).collect()
}

fn replace_in_file(operators: &Operators, relative_path: &str, old_text: &str, new_text: &str) {
    let path = operators.get_path(relative_path);
    let text = fs::read_to_string(&path).unwrap();
    assert!(text.contains(old_text), "{text}");
    fs::write(path, text.replace(old_text, new_text)).unwrap();
}

fn update_bandwidth(operators: &Operators, name: &str, bandwidth_mbit: u32) -> String {
    operators.run(&format!("relay set-bandwidth --dir {name} {bandwidth_mbit}"));
    operators.run_authority(&format!("member update {name}/descriptor.toml"))
}

#[test]
fn rate_follows_the_slowest_member_unless_the_authority_sets_it() {
    let operators = Operators::new("directory.bin");
    operators.build_directory(2, 1, "");
    operators.sign_and_publish();
    let fast_rate = list_draft_rates(&operators)[0];
    let text = update_bandwidth(&operators, "relay-6", 200);
    assert!(text.contains("\"relay-6\", has 200 Mbit/s"), "{text}");
    let slow_rate = list_draft_rates(&operators)[0];
    assert_eq!([slow_rate, fast_rate], [562, 2419]);

    assert!(!operators.run_authority("cascade set-rate 0 50").contains("Warning"));
    update_bandwidth(&operators, "relay-1", 300);
    assert_eq!(list_draft_rates(&operators), [50]);
    assert!(operators.run_authority("cascade set-rate 0 9000").contains("may deliver late"));
    assert_eq!(list_draft_rates(&operators), [9000]);
    operators.run_authority("cascade set-rate 0");
    assert_eq!(list_draft_rates(&operators), [slow_rate]);

    update_bandwidth(&operators, "relay-1", 1000);
    operators.run_authority(&format!("member replace relay-6 {}", operators.initialize_relay(8)));
    assert_eq!(list_draft_rates(&operators), [slow_rate, fast_rate]);
    operators.sign_and_publish();
    let published = operators.read_published();
    assert_eq!(published.cascades[0].groups[1][2].bandwidth_mbit, 200.try_into().ok());
}

#[test]
fn missing_or_low_bandwidth_is_refused() {
    let operators = Operators::new("directory.bin");
    operators.build_directory(1, 1, "admission_rate = 77");
    let summary = operators.run_authority("show");
    let derived_rate =
        Parameters::default().derive_admission_rate(LayerLayout::new(1).unwrap(), 1000);
    assert!(
        summary.contains(&format!("admission_rate = 77 (default {derived_rate})")),
        "{summary}"
    );
    assert_eq!(list_draft_rates(&operators), [77]);
    assert_exit_code(&operators.get_output(INITIALIZE), 2, "--bandwidth-mbit");
    for line in
        [&format!("{INITIALIZE} --bandwidth-mbit 50"), "relay set-bandwidth --dir relay-0 50"]
    {
        assert_exit_code(&operators.get_output(line), 2, "50 Mbit/s; expected at least");
    }
    assert!(!operators.get_path("new").exists());
    replace_in_file(&operators, "relay-0/descriptor.toml", "mbit = 1000", "mbit = 50");
    for command in ["member update", "member replace relay-1", "cascade add"] {
        let line = format!("{command} relay-0/descriptor.toml");
        operators.assert_authority_fails(&line, "50 Mbit/s; expected at least");
    }
}

#[test]
fn files_without_a_bandwidth_open_and_count_as_the_minimum() {
    let operators = Operators::new("directory.bin");
    operators.build_directory(1, 1, "");
    for path in ["relay-2/descriptor.toml", "relay-2/relay.toml"] {
        replace_in_file(&operators, path, "bandwidth_mbit = 1000\n", "");
    }
    let descriptors = [0, 1, 2, 3].map(|index| format!("relay-{index}/descriptor.toml")).join(" ");
    let text = operators.run_authority(&format!(
        "build --newsrooms newsrooms.csv --groups 1 --group-size 4 {descriptors}"
    ));
    assert!(text.contains("\"relay-2\" states no bandwidth"), "{text}");
    assert!(text.contains("layer_order = 1"), "{text}");
    let min_rate = list_draft_rates(&operators)[0];
    update_bandwidth(&operators, "relay-2", 400);
    assert!(list_draft_rates(&operators)[0] > 2 * min_rate);
    let config = qmix_relay::RelayConfig::load(&operators.get_path("relay-2/relay.toml")).unwrap();
    assert_eq!(config.bandwidth_mbit.get(), 400);
}

/// Returns the address of an echo server with about 1 Mbit/s per connection.
fn start_slow_echo_server() -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    thread::spawn(move || {
        for mut stream in listener.incoming().flatten() {
            thread::spawn(move || {
                let mut buffer = [0; 12_500];
                while stream
                    .read_exact(&mut buffer)
                    .and_then(|()| stream.write_all(&buffer))
                    .is_ok()
                {
                    thread::sleep(Duration::from_millis(100));
                }
            });
        }
    });
    address
}

#[test]
fn check_measures_whether_the_link_has_the_stated_bandwidth() {
    let operators = Operators::new("directory.bin");
    operators.run(&format!("{INITIALIZE} --bandwidth-mbit 200"));
    let find_link_line = |options: &str| {
        let output =
            operators.get_output(&format!("relay check --config new/relay.toml {options}"));
        let text = String::from_utf8(output.stdout).unwrap();
        text.lines().find(|line| line.contains("link speed:")).unwrap().to_owned()
    };
    assert!(find_link_line("").starts_with("warning"));
    let line = find_link_line(&format!("--echo {}", start_slow_echo_server()));
    assert!(line.starts_with("FAILED") && line.ends_with("200 are stated"), "{line}");

    let mut command = operators.create_command("relay echo --listen 127.0.0.1:0");
    let (server, ready_line) = Process::start_until_ready(&mut command);
    let option = ready_line.replace("ready", "--echo");
    let line = find_link_line(&option);
    assert!(line.starts_with("ok"), "{line}");
    drop(server);
    assert!(find_link_line(&option).contains("cannot use the echo server"));
}
