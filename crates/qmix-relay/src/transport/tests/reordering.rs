//! Paths on which datagrams overtake each other.

use std::time::Duration;

use qmix_netem::LinkSettings;

use super::path::{Path, build_settings};

/// Returns the median time of some bursts, and the retransmissions and parity bytes that they cause.
/// The bursts before them take the parity of a new connection.
async fn measure_bursts(settings: LinkSettings) -> (Duration, u64, u64) {
    let path = Path::connect(settings).await;
    path.send_bursts(2, 3).await;
    let get_counts = || (path.count_retransmissions(), path.metrics.parity_bytes.get());
    let before = get_counts();
    let mut durations = path.send_bursts(7, 2).await;
    durations.sort();
    (durations[3], get_counts().0 - before.0, get_counts().1 - before.1)
}

/// At the connection's rate, 5 ms are already more than the 128 packet numbers that quinn accepts.
#[tokio::test(start_paused = true)]
async fn reordering_costs_only_its_own_delay() {
    for delay_ms in [5, 300] {
        let (ordered_duration, ..) = measure_bursts(build_settings(delay_ms)).await;
        for (reorder_percent, reorder_delay_ms) in [(10.0, 10), (100.0, 20), (1.0, 50)] {
            let settings =
                LinkSettings { reorder_percent, reorder_delay_ms, ..build_settings(delay_ms) };
            let (duration, retransmission_count, parity_bytes) =
                measure_bursts(settings.clone()).await;
            let max_duration =
                ordered_duration + 2 * Duration::from_millis(reorder_delay_ms.into());
            assert!(duration <= max_duration, "{duration:?} of {max_duration:?} with {settings:?}");
            assert_eq!((retransmission_count, parity_bytes), (0, 0), "{settings:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn repaired_datagrams_are_not_retransmitted_and_reordering_adds_no_parity() {
    let lossy = LinkSettings { loss_percent: 2.0, ..build_settings(300) };
    let reordering = LinkSettings { reorder_percent: 25.0, reorder_delay_ms: 20, ..lossy.clone() };
    for settings in [lossy, reordering] {
        let (duration, retransmission_count, parity_bytes) = measure_bursts(settings).await;
        // About 200 datagrams are lost, and a retransmission would arrive after 900 ms. Parity fails
        // for one block in a thousand.
        assert!(duration < Duration::from_millis(500), "{duration:?}");
        assert!(retransmission_count < 40, "{retransmission_count}");
        assert!((800_000..1_700_000).contains(&parity_bytes), "{parity_bytes}");
    }
}
