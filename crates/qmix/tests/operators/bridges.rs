//! The bridges in the directory.

use std::net::IpAddr;

use crate::fixture::Operators;

#[test]
fn bridges_are_reviewed_published_and_removed() {
    let operators = Operators::new("../www/directory.bin");
    operators.build_directory(1, 1, "");
    operators.sign_and_publish();
    let assert_published = |expected: &[&str]| {
        operators.sign_and_publish();
        let addresses = operators.read_published().bridge_addresses;
        assert_eq!(Vec::from_iter(addresses.iter().map(IpAddr::to_string)), expected);
    };
    operators.run_authority("bridge add 2001:db8::7");
    operators.run_authority("bridge add ::ffff:192.0.2.7");
    operators.assert_authority_fails("bridge add 192.0.2.7", "already a bridge");
    assert!(operators.run_authority("show").contains("add bridge 192.0.2.7"));
    assert_published(&["192.0.2.7", "2001:db8::7"]);

    operators.assert_authority_fails("bridge remove 192.0.2.8", "not a bridge");
    operators.run_authority("bridge remove 192.0.2.7");
    assert!(operators.run_authority("show").contains("remove bridge 192.0.2.7"));
    assert_published(&["2001:db8::7"]);

    for index in 1..32 {
        operators.run_authority(&format!("bridge add 192.0.2.{index}"));
    }
    operators.assert_authority_fails("bridge add 192.0.2.32", "33 bridges exceed the limit of 32");
}
