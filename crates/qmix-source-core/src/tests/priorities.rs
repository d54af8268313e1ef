//! Where sources end up if gateways refuse some of their requests.

use qmix_protocol::MemberSet;
use qmix_protocol::priority::Priority;

use super::driver::Driver;
use super::open_set::{ChoiceDriver, choose_cascade};

const SOURCE_COUNT: usize = 400;

fn create_driver() -> ChoiceDriver {
    Driver::with_reserves(0, 4, &[0, 1, 2, 3])
}

/// Returns the percentage of new sources that choose cascade 0, and the most connections that one takes.
fn measure_choices(driver: &mut ChoiceDriver) -> (usize, usize) {
    let choices = [(); SOURCE_COUNT].map(|()| {
        driver.source = driver.source.clone_as_new_process();
        choose_cascade(driver)
    });
    let source_count = choices.iter().filter(|(cascade, _)| *cascade == 0).count();
    (100 * source_count / SOURCE_COUNT, choices.iter().map(|choice| choice.1).max().unwrap())
}

#[test]
fn slow_cascade_moves_its_sources_at_the_cost_of_one_connection() {
    let driver = &mut create_driver();
    driver.group.min_priority = Priority::from_refused_classes(0.75);
    let (percent, max_connection_count) = measure_choices(driver);
    assert!((3..=10).contains(&percent), "{percent}% instead of a quarter of 25%");
    assert_eq!(max_connection_count, 2);
}

#[test]
fn third_request_passes_every_gateway_below_its_limit_without_a_delay() {
    for cascade_ids in [&[0, 1][..], &[0, 1, 2, 3]] {
        let driver = &mut Driver::with_reserves(0, cascade_ids.len() as u32, cascade_ids);
        driver.iter_groups_mut().for_each(|group| group.min_priority = Priority::MAX);
        assert_eq!(choose_cascade(driver).1, 3);
        assert!(driver.now.0.as_millis() <= 3 * 300 + 2, "{:?}", driver.now);
    }
}

#[test]
fn source_without_another_cascade_starts_at_the_highest_priority() {
    let driver = &mut Driver::new(0, &[]);
    driver.group.min_priority = Priority::MAX;
    assert_eq!(choose_cascade(driver), (0, 1));
}

/// The expected shares are 25%, 33% and 18%, with a standard deviation of 2.2.
#[test]
fn two_refusing_cheaters_per_group_change_a_cascades_share_by_at_most_two_fifths() {
    let measure_percent = |cheating_cascades: std::ops::Range<usize>| {
        let driver = &mut create_driver();
        for (index, group) in driver.iter_groups_mut().enumerate() {
            group.refusing_members =
                MemberSet::all(2 * usize::from(cheating_cascades.contains(&index)));
        }
        measure_choices(driver).0
    };
    let [control, attracted, repelled] = [0..0, 1..4, 0..1].map(measure_percent);
    assert!((20..=30).contains(&control), "{control}%");
    assert!((control + 1..=38).contains(&attracted), "{attracted}%");
    assert!((13..control).contains(&repelled), "{repelled}%");
}
