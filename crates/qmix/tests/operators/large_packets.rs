//! The life of a cascade of large packets, beside reserve cascades, with the documented commands.

use std::fs;

use base64::prelude::{BASE64_STANDARD, Engine};
use qmix_protocol::directory::Parameters;
use rustix::process::Signal;

use crate::fixture::Operators;
use crate::network::{CONFIG, Network};
use crate::support::{assert_exit_code, parse_json_lines, run_with_input, wait_until};

const LARGE_PARAMETERS: &str = "min_batch_size = 20\nepoch_seconds = 4\n\
                                max_batch_wait_ms = 1000\nmin_batch_interval_ms = 1000\n";

fn format_add_command(options: &str) -> String {
    let descriptors = [0, 1, 2, 3].map(|index| format!("relay-{index}/descriptor.toml")).join(" ");
    format!("cascade add {options} --groups 1 --group-size 4 {descriptors}")
}

#[test]
fn authority_gives_a_large_cascade_its_own_parameters_and_refuses_other_sizes() {
    let operators = Operators::new("../www/directory.bin");
    operators.build_directory(1, 1, "");
    operators
        .assert_authority_fails("cascade set-page-interval --large-packets 9000", "no cascade");
    for bytes in ["2230", "32769", "4194304"] {
        let line = format_add_command(&format!("--large-packets {bytes}"));
        operators.assert_authority_fails(&line, "expected 19302 to 32768 bytes");
    }
    operators.run_authority("cascade set-page-interval 2000");
    operators.run_authority(&format_add_command("--large-packets 32768"));
    operators.run_authority("cascade set-page-interval 3000");
    operators.assert_authority_fails("cascade reserve 1", "cannot be in reserve");
    assert!(operators.run_authority("show").contains("standby, large packets of 32768 bytes"));
    operators.sign_and_publish();
    let expected = Parameters::default().with_large_packets(32 << 10);
    assert_eq!(operators.read_published().cascades[1].parameters, expected);
}

#[test]
fn long_tip_leaves_as_one_packet_only_while_a_large_cascade_is_active() {
    let network = Network::create(1);
    let operators = &network.operators;
    operators.sign_and_publish();
    (0..4).for_each(|index| network.start_relay(index));
    let text = String::from_iter((0..2048).map(|index| format!("{index:05}ä ")));
    let send_text = || {
        let line = format!("source send {CONFIG} --to newsroom-0 --outbox outbox --json");
        run_with_input(&mut operators.create_command(&line), text.as_bytes())
    };
    assert_exit_code(&send_text(), 2, "the tip has 16384 bytes; expected 1 to 2048");

    fs::write(operators.get_path("large.toml"), LARGE_PARAMETERS).unwrap();
    let add_large = format_add_command("--large-packets 32768 --parameters large.toml");
    let add_reserve = format_add_command("--parameters parameters.toml");
    network.publish(&[&add_large, &add_reserve, "cascade activate 1", "cascade reserve 2"]);
    network.wait_until_up(1);
    let mut output = None;
    wait_until(|| output.insert(send_text()).status.success());
    let sent = parse_json_lines(&output.unwrap()).remove(0);
    assert_eq!(sent["receipt"]["cascade"], 1);
    let mut tips = Vec::new();
    wait_until(|| {
        tips = network.fetch_inbox_as_json(0);
        !tips.is_empty()
    });
    assert_eq!((tips.len(), &tips[0]["tip_id"]), (1, &sent["tip_id"]));
    assert_eq!(tips[0]["body_base64"], BASE64_STANDARD.encode(&text));

    // The newsroom gets the tips of a removed cascade from its custodian.
    network.stop_relay(3, Signal::KILL);
    assert_eq!(network.send_tip(1, text.clone()), 0);
    assert_eq!(network.send_tip(1, "short".into()), 0);
    network.start_relay(3);
    operators.assert_authority_fails("cascade remove 1", "cascade drain 1");
    network.publish(&["cascade drain 1"]);
    network.remove_cascade(1);
    network.assert_delivered(&[1]);
    wait_until(|| send_text().status.code() == Some(2));
}
