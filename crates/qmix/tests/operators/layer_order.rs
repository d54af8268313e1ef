//! The `layer_order` of new cascades, and the way to it for a network of an earlier release.

use std::fs;

use qmix_crypto::LayerLayout;

use crate::fixture::Operators;
use crate::network::Network;
use crate::support::wait_until;

/// Rewrites the descriptor of `relay-<index>` as releases 0.3 and 0.4 wrote it.
fn downgrade_descriptor(operators: &Operators, index: usize) {
    let path = operators.get_path(&format!("relay-{index}/descriptor.toml"));
    let text = fs::read_to_string(&path).unwrap();
    fs::write(&path, format!("format_version = 1\n{}", &text[text.find("[relay]").unwrap()..]))
        .unwrap();
}

fn format_cascade_arguments(member_count: usize) -> String {
    let descriptors = (0..member_count).map(|index| format!(" relay-{index}/descriptor.toml"));
    format!(
        "--parameters parameters.toml --groups 1 --group-size {member_count}{}",
        String::from_iter(descriptors)
    )
}

fn list_published_orders(operators: &Operators) -> Vec<u32> {
    let cascades = operators.read_published().cascades;
    cascades.iter().map(|cascade| cascade.parameters.layer_order).collect()
}

#[test]
fn relay_of_an_earlier_release_joins_no_cascade_with_an_order_that_it_lacks() {
    let operators = Operators::new("directory.bin");
    operators.build_directory(1, 1, "");
    downgrade_descriptor(&operators, 2);
    let text = operators.run_authority(&format!("cascade add {}", format_cascade_arguments(4)));
    assert!(text.contains("layer_order 2: the descriptor of \"relay-2\""), "{text}");
    operators.sign_and_publish();
    assert_eq!(list_published_orders(&operators), [LayerLayout::LATEST_ORDER, 2]);

    let line = format!("member replace relay-1 {}", operators.initialize_relay(4));
    downgrade_descriptor(&operators, 4);
    operators.assert_authority_fails(&format!("{line} --cascade 0"), "from an earlier release");
    operators.run_authority(&format!("{line} --cascade 1"));
}

/// Follows `docs/upgrading.md`, with a group of 7, since smaller ones have only one order.
#[test]
fn relays_move_to_the_new_layer_order_without_losing_a_tip() {
    let network = Network::create(1);
    let (operators, arguments) = (&network.operators, format_cascade_arguments(7));
    (4..7).for_each(|index| drop(operators.initialize_relay(index)));
    (0..7).for_each(|index| downgrade_descriptor(operators, index));
    network.publish(&[&format!("build --newsrooms newsrooms.csv {arguments}")]);
    (0..7).for_each(|index| network.start_relay(index));
    network.wait_until_up(0);

    for index in 0..7 {
        operators.run(&format!("relay set-bandwidth --dir relay-{index} 1000"));
    }
    network.publish(&[&format!("cascade add {arguments}")]);
    assert_eq!(list_published_orders(operators), [2, LayerLayout::LATEST_ORDER]);
    network.wait_until_up(1);
    assert_eq!(network.send_tip(0, "through the old order".into()), 0);
    network.publish(&["cascade activate 1", "cascade drain 0"]);
    wait_until(|| {
        operators.get_output("authority --dir authority cascade remove 0").status.success()
    });
    operators.sign_and_publish();
    network.wait_until_up(1);
    assert_eq!(network.send_tip(0, "through the new order".into()), 0);
    network.assert_delivered(&[0]);
}
