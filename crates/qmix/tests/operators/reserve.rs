//! The commands that put cascades in reserve.

use qmix_protocol::directory::CascadeState::{Active, Reserve};

use crate::fixture::Operators;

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
