//! The authority's operations on a running network.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};

use rustix::process::Signal;

use crate::network::{CONFIG, Network, SOURCE_COUNT};
use crate::support::{assert_exit_code, wait_until};

/// Stops the sources when it is dropped, also after a panic.
struct StopGuard<'a>(&'a AtomicBool);

impl Drop for StopGuard<'_> {
    fn drop(&mut self) {
        self.0.store(true, SeqCst);
    }
}

#[test]
fn every_operation_under_load_refuses_and_loses_no_tip() {
    let network = Network::create(3);
    let operators = &network.operators;
    // Relays may start before the first directory is published.
    (0..12).for_each(|index| network.start_relay(index));
    operators.sign_and_publish();
    network.wait_until_up(0);

    let (is_stopped, next_tip) = (AtomicBool::new(false), AtomicUsize::new(0));
    std::thread::scope(|scope| {
        let _guard = StopGuard(&is_stopped);
        for _ in 0..SOURCE_COUNT {
            scope.spawn(|| {
                while !is_stopped.load(SeqCst) {
                    let index = next_tip.fetch_add(1, SeqCst);
                    assert_eq!(network.send_tip(index % 2, format!("tip {index}")), 0);
                }
            });
        }
        assert_eq!(network.send_tip(2, "before retirement".into()), 0);
        network.assert_delivered(&[2]);
        operators.assert_authority_fails("mailbox retire newsroom-2", "may still get tips");
        network.publish(&["mailbox close newsroom-2"]);
        assert_eq!(network.send_tip(2, "after closing".into()), 2);
        network.retire_mailbox(2);
        network.publish(&[&format!("mailbox add newsroom-3 {}", operators.create_newsroom(3))]);
        assert_eq!(network.send_tip(2, "after retirement".into()), 2);
        wait_until(|| match network.send_tip(3, "first tip".into()) {
            3 => false,
            code => code == 0 || panic!("source send exited with {code}"),
        });

        network.stop_relay(1, Signal::KILL);
        network.wait_for_more_tips();
        network.publish_reply(0, "before the replacements");
        network.replace_member(0, 1, 12);
        network.wait_for_more_tips();
        network.replace_member(1, 10, 13);
        network.wait_for_more_tips();
        network.send_tip_through_pages(3, "from the source page");
        network.remove_cascade(0);
        network.remove_cascade(1);
        // Newsrooms 0 and 1 have not fetched yet.
        operators.assert_authority_fails("cascade remove 0", "cascade 0 may still hold tips");
        network.stop_relay(10, Signal::TERM);

        let indexes: Vec<usize> = network.relays.lock().unwrap().keys().copied().collect();
        for index in indexes {
            network.stop_relay(index, Signal::TERM);
            network.start_relay(index);
            network.wait_until_up(2);
        }
        network.publish_reply(2, "after the restarts");
        network.expect_replies(1, &["before the replacements", "after the restarts"]);
        network.wait_for_more_tips();
    });
    network.assert_delivered(&[0, 1, 3]);
    network.wait_for_error("cascade remove 0", "may read its replies for 336 more hours");
}

#[test]
fn status_names_the_members_that_block_a_ceremony() {
    let network = Network::create(1);
    network.operators.sign_and_publish();
    [0, 2].into_iter().for_each(|index| network.start_relay(index));
    wait_until(|| {
        let output = network.operators.get_output(&format!("status {CONFIG}"));
        assert_exit_code(&output, 1, "down");
        let text = String::from_utf8(output.stdout).unwrap();
        ["the key ceremony has not finished", "(relay-1): DOWN", "(relay-3): DOWN"]
            .iter()
            .all(|part| text.contains(part))
    });

    network.start_relay(3);
    wait_until(|| network.send_tip(0, "after the ceremony".into()) == 0);
    network.start_relay(1);
    network.wait_until_up(0);
    network.assert_delivered(&[0]);
}
