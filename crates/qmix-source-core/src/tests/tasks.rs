//! The wait for the mirror, and what the tasks of one source share.

use std::time::Duration;

use qmix_protocol::CascadeId;

use super::driver::{Driver, Step, to_time};
use crate::{EpochEvidence, OpenError, OpenOptions, SourceCore};

/// Returns the result of opening a source with a remote mirror, and the milliseconds that it took.
fn open_source(
    download_ms: u64,
    has_cache: bool,
    late_timeout: Option<Duration>,
) -> (Result<SourceCore, OpenError>, u128) {
    let mut driver = Driver::new(0, &[]);
    driver.download_duration = Duration::from_millis(download_ms);
    let cached_directory = has_cache.then(|| driver.group.directory.clone());
    let options =
        OpenOptions { has_proxy: false, is_mirror_remote: true, cached_directory, late_timeout };
    let task = SourceCore::open(driver.create_rng(), options);
    driver.add_task(task);
    (driver.finish_task(), driver.now.0.as_millis())
}

#[test]
fn mirror_does_not_choose_when_a_command_continues() {
    let late_timeout = Some(Duration::from_secs(30));
    for download_ms in [0, 3999] {
        assert!(matches!(open_source(download_ms, true, late_timeout), (Ok(_), 2000)));
        assert!(matches!(open_source(download_ms, false, late_timeout), (Ok(_), 4000)));
    }
    assert!(matches!(open_source(4001, false, late_timeout), (Err(OpenError::Late(_)), 4001)));
    assert!(matches!(
        open_source(99_000, false, late_timeout),
        (Err(OpenError::Timeout(_)), 30_000)
    ));
    assert!(matches!(open_source(99_000, false, None), (Ok(_), 99_000)));
}

#[test]
fn concurrent_refreshes_wait_for_the_mirror_one_after_another() {
    let mut driver = Driver::new(0, &[]);
    (driver.source, driver.now) = (open_source(0, true, None).0.unwrap(), to_time(2000));
    for _ in 0..2 {
        let rng = driver.create_rng();
        driver.add_task(driver.source.start_directory_refresh(rng));
    }
    driver.finish_task();
    driver.finish_task();
    assert_eq!(driver.list_times(|step| *step == Step::Fetch), [2000, 4000]);
}

#[test]
fn tasks_share_a_verification_and_repeat_that_of_a_dropped_one() {
    for (is_dropped, expected_times) in [(false, vec![200]), (true, vec![200, 201])] {
        let mut driver = Driver::new(0, &[]);
        for _ in 0..2 {
            let rng = driver.create_rng();
            driver.add_task(driver.source.start_health_check(
                rng,
                CascadeId(0),
                EpochEvidence::Votes,
            ));
        }
        assert!(driver.run_until(to_time(201)).is_none());
        match is_dropped {
            true => driver.drop_task(),
            false => assert!(driver.finish_task().is_ok()),
        }
        assert!(driver.finish_task().is_ok());
        assert_eq!(driver.list_times(|step| *step == Step::Compute), expected_times);
    }
}
