//! The commands that put cascades in reserve, and the authority's operations on such a network.

use std::fs;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Instant;

use qmix_protocol::CascadeId;
use qmix_protocol::committee::Signer;
use qmix_protocol::context::encode;
use qmix_protocol::directory::CascadeState::{Active, Reserve};
use qmix_protocol::open_set::{Condition, OpenSet, OpenSetCertificate, SignedVote, Vote};
use qmix_relay::identity_file::read_identity_file;
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::fixture::Operators;
use crate::network::{CONFIG, Network};
use crate::support::wait_until;

/// Epochs have their default length, so that no operation may wait for the end of a closed cascade's.
const PARAMETERS: &str =
    "min_batch_size = 20\nmax_batch_wait_ms = 500\nmin_batch_interval_ms = 300\n";
/// Two groups of four.
const CASCADE_RELAY_COUNT: usize = 8;

#[test]
fn active_cascade_joins_the_reserve_only_once_an_open_set_can_close_it() {
    let operators = Operators::new("../www/directory.bin");
    operators.build_directory(1, 1, "");
    let descriptors = [0, 1, 2, 3].map(|index| format!("relay-{index}/descriptor.toml")).join(" ");
    operators.run_authority(&format!("cascade add --groups 1 --group-size 4 {descriptors}"));
    operators.sign_and_publish();
    operators.assert_authority_fails("cascade reserve 0 1", "cascade drain 0");
    operators.assert_authority_fails("cascade reserve 7", "no cascade 7");

    operators.run_authority("cascade reserve 1");
    operators.sign_and_publish();
    let states = Vec::from_iter(operators.read_published().cascades.iter().map(|item| item.state));
    assert_eq!(states, [Active, Reserve]);
    operators.assert_authority_fails("cascade standby 1", "cascade drain 1");
    operators.assert_authority_fails("cascade remove 1", "cascade drain 1");
    operators.run_authority("cascade reserve 0");
    assert!(operators.run_authority("show").contains("cascade 0: active -> reserve"));
}

/// Waits until exactly the cascades `expected_ids` are in the open set, and none is closing.
fn wait_for_open_set(network: &Network, expected_ids: &[u32]) {
    let start_time = Instant::now();
    wait_until(|| {
        let output = network.operators.get_output(&format!("status --json {CONFIG}"));
        let set = &serde_json::from_slice::<Value>(&output.stdout).unwrap()["open_set"];
        set["cascades"] == json!(expected_ids) && set["closing"] == json!([])
    });
    println!("the open set is {expected_ids:?} after {:.1?}", start_time.elapsed());
    network.wait_for_more_tips();
}

fn drain_cascade(network: &Network, cascade: u32) {
    network.publish(&[&format!("cascade drain {cascade}")]);
    wait_until(|| network.get_status(cascade)["is_drained"] == true);
}

/// Gives relay 0 the certificate that cascade 0 would otherwise sign after 6 hours.
fn force_rotation(network: &Network) {
    let (operators, directory) = (&network.operators, network.operators.read_published());
    let committee =
        Arc::new(directory.cascades[0].build_entry_committee(directory.network).unwrap());
    let base = OpenSet { sequence: 719, ..OpenSet::build_initial(&directory).unwrap() };
    let conditions = [Condition::Pinned, Condition::Ready, Condition::Ready];
    let vote = Vote {
        base: base.compute_rank(),
        open_count: 2,
        page_interval_ms: None,
        is_renewal_due: true,
        conditions: (0..).map(CascadeId).zip(conditions).collect(),
    };
    let sign_vote = |index: qmix_protocol::MemberIndex| {
        let path = operators.get_path(&format!("relay-{}/identity.key", index.0));
        let secret = read_identity_file(&path).unwrap().into();
        let signature = Signer { committee: committee.clone(), index, secret }.sign(&vote);
        (index, SignedVote { vote: vote.clone(), signature })
    };
    let votes = committee.members().iter().map(sign_vote).collect();
    let certificate = encode(&OpenSetCertificate { base, cascade: CascadeId(0), votes });
    network.stop_relay(0, Signal::TERM);
    let path = operators.get_path("relay-0/data/cascade-0/open-set");
    fs::write(path, [b"QMIXSET\x01", &certificate[..]].concat()).unwrap();
    network.start_relay(0);
}

fn run_operations(network: &Network) {
    let operators = &network.operators;
    let indexes = CASCADE_RELAY_COUNT..4 * CASCADE_RELAY_COUNT;
    let descriptors =
        Vec::from_iter(indexes.clone().map(|index| operators.initialize_relay(index)));
    indexes.for_each(|index| network.start_relay(index));
    let options = "--groups 2 --group-size 4 --parameters parameters.toml";
    network.publish(&[&format!("cascade add {options} {}", descriptors.join(" "))]);
    (1..4).for_each(|cascade| network.wait_until_up(cascade));
    network.publish(&["cascade reserve 1 2 3"]);
    wait_for_open_set(network, &[0, 1]);

    force_rotation(network);
    wait_for_open_set(network, &[0, 2]);

    assert_eq!(network.send_tip(2, "before retirement".into()), 0);
    network.publish(&["mailbox close newsroom-2"]);
    network.retire_mailbox(2);
    network.publish(&[&format!("mailbox add newsroom-3 {}", operators.create_newsroom(3))]);
    wait_until(|| network.send_tip(3, "first tip".into()) == 0);

    // The steps of an upgrade, on an open cascade. Cascade 3 has been closed for longer than cascade 1.
    drain_cascade(network, 2);
    wait_for_open_set(network, &[0, 3]);
    for index in 2 * CASCADE_RELAY_COUNT..3 * CASCADE_RELAY_COUNT {
        network.stop_relay(index, Signal::TERM);
        network.start_relay(index);
    }
    network.wait_until_up(2);
    network.publish(&["cascade reserve 2"]);

    // A closed cascade goes on standby, and an open one gets a new member.
    drain_cascade(network, 1);
    let (old_index, new_index) = (3 * CASCADE_RELAY_COUNT, 4 * CASCADE_RELAY_COUNT);
    let descriptor = operators.initialize_relay(new_index);
    network.start_relay(new_index);
    network
        .publish(&["cascade standby 1", &format!("member replace relay-{old_index} {descriptor}")]);
    network.wait_until_up(4);
    network.publish(&["cascade reserve 4", "cascade drain 3"]);
    wait_for_open_set(network, &[0, 4]);
    network.remove_cascade(3);

    // A closed cascade takes the role of the active one.
    network.publish(&["cascade activate 2", "cascade drain 0"]);
    wait_for_open_set(network, &[4, 2]);
    network.send_tip_through_pages(3, "from the source page");
    assert_eq!(network.send_tip(3, "last tip".into()), 0);
}

#[test]
#[ignore = "takes about 4 minutes, since a drain waits for a minute"]
fn rotation_and_every_operation_on_a_network_with_reserves_refuse_and_lose_no_tip() {
    let network = Network::create_with_parameters(2, PARAMETERS);
    (0..CASCADE_RELAY_COUNT).for_each(|index| network.start_relay(index));
    network.operators.sign_and_publish();
    network.wait_until_up(0);
    let is_stopped = AtomicBool::new(false);
    std::thread::scope(|scope| {
        scope.spawn(|| {
            for index in (0..).take_while(|_| !is_stopped.load(SeqCst)) {
                assert_eq!(network.send_tip(index % 2, format!("tip {index}")), 0);
            }
        });
        let result = catch_unwind(AssertUnwindSafe(|| run_operations(&network)));
        is_stopped.store(true, SeqCst);
        result.unwrap_or_else(|panic| resume_unwind(panic));
    });
    network.assert_delivered(&[0, 1, 3]);
}
