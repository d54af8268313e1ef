//! The page interval of a cascade that is added later.

use std::fs;

use crate::fixture::Operators;

#[test]
fn added_cascade_has_the_page_intervals_of_the_active_one_unless_its_parameters_differ() {
    let operators = Operators::new("../www/directory.bin");
    operators.build_directory(1, 1, "");
    operators.run_authority("cascade set-page-interval 20000");
    operators.run_authority("cascade set-page-interval 9000 --proxy");
    fs::write(operators.get_path("short.toml"), "page_interval_ms = 1250").unwrap();
    let descriptors = [0, 1, 2, 3].map(|index| format!("relay-{index}/descriptor.toml")).join(" ");
    for option in ["--parameters short.toml", ""] {
        operators.run_authority(&format!(
            "cascade add --groups 1 --group-size 4 {option} {descriptors}"
        ));
    }
    operators.sign_and_publish();
    let intervals = Vec::from_iter(operators.read_published().cascades.iter().map(|cascade| {
        (cascade.parameters.page_interval_ms, cascade.parameters.proxy_page_interval_ms)
    }));
    assert_eq!(intervals, [(20_000, 9000), (1250, 9000), (20_000, 9000)]);
}
