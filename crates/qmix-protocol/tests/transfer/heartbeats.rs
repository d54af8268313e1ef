//! The rate of heartbeats.

use std::time::Duration;

use qmix_protocol::health::{Health, OwnState};
use qmix_protocol::{BatchNumber, Time};

use crate::group::Group;

#[test]
fn only_unchanged_heartbeats_are_skipped_and_never_two_in_a_row() {
    let (mut group, mut health) = (Group::new(), Health::default());
    let context = &mut group.get_node(0).context;
    let sends_heartbeat = |&time_ms: &u64| {
        context.now = Time(Duration::from_millis(time_ms));
        let retired_batch = BatchNumber(time_ms.clamp(3600, 4400));
        health.poll(context, OwnState { retired_batch, ..OwnState::default() });
        !std::mem::take(&mut context.actions).is_empty()
    };
    let send_times: Vec<_> = (0..=6000).step_by(100).filter(sends_heartbeat).collect();
    // At 2,000 ms the member notices that it is isolated.
    assert_eq!(send_times, [0, 800, 1600, 2000, 2800, 3600, 4000, 4400, 5200, 6000]);
}
