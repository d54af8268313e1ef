//! The choice of a cascade in a network with reserve cascades.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use super::driver::{Driver, Step, to_time};
use super::group::Behavior;
use crate::source::EntryStorage;
use crate::{EpochEvidence, RefusalError, VerifiedEpoch};

pub type ChoiceDriver = Driver<Result<(Arc<VerifiedEpoch>, bool), RefusalError>>;

/// The task returns the keys that it has chosen, and whether a post needs a stamp.
fn start_choice(driver: &mut ChoiceDriver) {
    let rng = driver.create_rng();
    driver.add_task(driver.source.start_task(rng, EntryStorage::None, async |session| {
        let (_, admission) =
            session.choose_cascade(None, EpochEvidence::SignedStatus, false).await?;
        Ok((admission.epoch, admission.route.needs_stamps))
    }));
}

/// Returns the cascade's identifier, and the number of connections that the choice has taken.
pub fn choose_cascade(driver: &mut ChoiceDriver) -> (u32, usize) {
    driver.trace.clear();
    start_choice(driver);
    let cascade = driver.finish_task().unwrap().0.cascade;
    (cascade.0, driver.list_times(|step| matches!(step, Step::Connect(_))).len())
}

/// `prepare` runs before each of 300 choices.
fn assert_uniform(
    driver: &mut ChoiceDriver,
    expected_ids: [u32; 3],
    prepare: impl Fn(&mut ChoiceDriver),
) {
    let mut counts = BTreeMap::<u32, usize>::new();
    for _ in 0..300 {
        driver.source = driver.source.clone_as_new_process();
        prepare(driver);
        *counts.entry(choose_cascade(driver).0).or_default() += 1;
    }
    // The standard deviation is 8.
    let is_uniform = counts.values().all(|count| (75..=125).contains(count));
    assert!(is_uniform && counts.keys().eq(&expected_ids), "{counts:?}");
}

#[test]
fn new_source_takes_one_connection_if_its_first_contact_is_open_and_otherwise_two() {
    for (open_ids, expected_max_count) in [(&[0, 1, 2, 3, 4, 5][..], 1), (&[2, 4], 2)] {
        let mut driver = Driver::with_reserves(0, 6, open_ids);
        let counts = (0..20).map(|_| {
            driver.source = driver.source.clone_as_new_process();
            choose_cascade(&mut driver).1
        });
        assert_eq!(counts.max(), Some(expected_max_count));
        assert_eq!(choose_cascade(&mut driver).1, 1, "the source has forgotten the set");
    }
}

#[test]
fn choice_is_uniform_for_a_new_source_and_for_one_with_an_obsolete_set() {
    let driver = &mut Driver::with_reserves(0, 6, &[1, 2, 5]);
    assert_uniform(driver, [1, 2, 5], |_| {});
    assert_uniform(driver, [1, 2, 5], |driver| {
        driver.set_open_set(&[0, 1], None);
        choose_cascade(driver);
        driver.set_open_set(&[1, 2, 5], None);
    });
}

#[test]
fn source_draws_again_if_the_set_doubles_during_its_second_health_check() {
    // Each range holds 3 standard deviations around the expected count.
    for (grown_ids, expected_count) in [(&[0, 1, 2, 3][..], 80..=120), (&[0, 1, 2], 0..=0)] {
        let driver: &mut ChoiceDriver = &mut Driver::with_reserves(0, 12, &[0, 1]);
        let (mut choice_count, mut moved_count) = (0, 0);
        while choice_count < 200 {
            driver.source = driver.source.clone_as_new_process();
            driver.set_open_set(&[0, 1], None);
            start_choice(driver);
            // A first contact that is open has accepted by then. A closed one has confirmed the set.
            if driver.run_until(driver.now + Duration::from_millis(350)).is_none() {
                driver.set_open_set(grown_ids, None);
                choice_count += 1;
                moved_count += usize::from(driver.finish_task().unwrap().0.cascade.0 >= 2);
            }
        }
        assert!(expected_count.contains(&moved_count), "{moved_count} moved to {grown_ids:?}");
    }
}

#[test]
fn two_cheaters_cannot_attract_a_source_with_their_own_set() {
    let driver = &mut Driver::with_reserves(0, 4, &[0, 1, 2]);
    // Cascade 3 has left the set, but its honest members still accept.
    for (index, group) in driver.iter_groups_mut().enumerate() {
        group.default_behavior = Behavior::Honest;
        group.faults.extend((index % 3 == 0).then_some(Behavior::ClaimOnlyCascade));
    }
    assert_uniform(driver, [0, 1, 2], |_| {});
}

#[test]
fn overloaded_cascade_is_left_at_once() {
    let mut driver = Driver::with_reserves(0, 3, &[0, 1]);
    driver.group.default_behavior = Behavior::Overloaded;
    for _ in 0..20 {
        let start_time = driver.now;
        assert_eq!(choose_cascade(&mut driver).0, 1);
        // At most a closed cascade, one member of the overloaded one, and the open one.
        assert!(driver.now.since(start_time).as_millis() <= 300 + 300 + 302);
    }
}

#[test]
fn source_waits_for_a_reserve_cascade_before_it_turns_to_stamps() {
    for (has_opening, expected_seconds) in [(true, 5..12), (false, 16..32)] {
        let mut driver: ChoiceDriver = Driver::with_reserves(0, 3, &[0, 1]);
        choose_cascade(&mut driver);
        let overload_first_cascades = |driver: &mut ChoiceDriver| {
            driver
                .iter_groups_mut()
                .take(2)
                .for_each(|group| group.default_behavior = Behavior::Overloaded)
        };
        overload_first_cascades(&mut driver);
        start_choice(&mut driver);
        if has_opening {
            assert!(driver.run_until(to_time(5000)).is_none());
            driver.set_open_set(&[0, 1, 2], None);
            overload_first_cascades(&mut driver);
        }
        let (epoch, needs_stamps) = driver.finish_task().unwrap();
        assert_eq!((epoch.cascade.0 == 2, needs_stamps), (has_opening, !has_opening));
        assert!(expected_seconds.contains(&driver.now.0.as_secs()), "{:?}", driver.now);
    }
}

#[test]
fn reserve_cascade_is_not_used_while_no_group_confirms_a_set() {
    let mut driver: ChoiceDriver = Driver::with_reserves(0, 2, &[0, 1]);
    driver.iter_groups_mut().for_each(|group| group.open_set = None);
    start_choice(&mut driver);
    assert!(matches!(driver.finish_task(), Err(RefusalError::Refusing { .. })));
}
