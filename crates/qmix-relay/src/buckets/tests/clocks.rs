//! A member whose clock is a week behind for a while.

use std::fs;
use std::path::Path;
use std::time::{Duration, SystemTime};

use qmix_protocol::ids::BucketIndex;
use qmix_protocol::{BatchNumber, MemberIndex};

use super::harness::{Group, TIMEOUT, list_files};
use crate::buckets::LIMITS;
use crate::buckets::floor_history::FloorHistory;
use crate::buckets::state::Floors;

const CLOCK_ERROR: Duration = Duration::from_hours(8 * 24);

/// Adds `hour_count` to the hours of the history in `directory`, like a clock that is set back.
fn shift_history(directory: &Path, hour_count: i64) {
    for path in list_files(directory) {
        let hour: i64 = path.file_name().unwrap().to_str().unwrap().parse().unwrap();
        fs::rename(&path, directory.join((hour + hour_count).to_string())).unwrap();
    }
}

#[test]
fn floors_of_a_run_with_a_clock_that_was_behind_do_not_count_as_old() {
    let directory = tempfile::tempdir().unwrap();
    let load_history = || FloorHistory::load(directory.path().into());
    let hour_count = CLOCK_ERROR.as_secs() as i64 / 3600;
    load_history().record_floors(vec![BatchNumber(1)]).unwrap();
    shift_history(directory.path(), hour_count);
    load_history().record_floors(vec![BatchNumber(2)]).unwrap();
    shift_history(directory.path(), -hour_count);
    assert_eq!(load_history().find_floors(LIMITS.retention), []);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn acknowledgement_while_the_clock_is_behind_expires_no_earlier_page() {
    let mut group = Group::prepare(1).start_with_two_batches().await;
    let (store, now) = (group.stop_store(0).await, SystemTime::now());
    let get_floors = |batch| Floors { listed: vec![BatchNumber(batch)], ..Default::default() };
    store.backlog.release_records(&get_floors(1), now).unwrap();
    store.backlog.release_records(&get_floors(2), now - CLOCK_ERROR).unwrap();
    for (horizon, expected_count) in [(now - LIMITS.retention, 2), (now, 0)] {
        store.backlog.expire_records(&get_floors(2), horizon, BatchNumber(2)).unwrap();
        let records = store.backlog.list_records(BucketIndex(0), BatchNumber(0), 9).unwrap();
        assert_eq!(records.len(), expected_count);
    }
}

/// One entry is all that remains of a first start with a clock that was corrected during a restart.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn floors_of_a_first_start_with_an_old_clock_are_no_vote_for_an_expiry() {
    let mut group = Group::start(1);
    let store = group.stop_store(1).await;
    store.floor_history.record_floors(vec![BatchNumber(1)]).unwrap();
    drop(store);
    let hour_count = CLOCK_ERROR.as_secs() as i64 / 3600;
    shift_history(&group.get_path(1).join("floor-history"), -hour_count);
    group.start_store(1);
    let (store, seconds) = (group.get_store(0), LIMITS.retention.as_secs());
    let request_vote = async {
        loop {
            if let Some(vote) = store.query_peer(MemberIndex(1), "past-floors", &seconds).await {
                break vote;
            }
        }
    };
    let vote: Vec<BatchNumber> = tokio::time::timeout(TIMEOUT, request_vote).await.unwrap();
    assert_eq!(vote, []);
}
