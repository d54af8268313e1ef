//! The rate and the batches in which a connection sends.

use std::time::Duration;

use qmix_netem::LinkSettings;

use super::path::{INITIAL_RATE, Path, build_settings};

#[tokio::test(start_paused = true)]
async fn connection_sends_at_its_rate_whatever_the_round_trip() {
    for delay_ms in [1, 5, 50, 300] {
        let path = Path::connect(build_settings(delay_ms)).await;
        let duration = path.send_burst(4).await - Duration::from_millis(delay_ms.into());
        let relative_rate = 4e6 / duration.as_secs_f64() / INITIAL_RATE;
        assert!((0.95..1.1).contains(&relative_rate), "{relative_rate} at {delay_ms} ms");
    }
}

#[tokio::test(start_paused = true)]
async fn window_stops_a_connection_whose_datagrams_wait_in_a_deep_queue() {
    let bandwidth_mbit = Some(40.try_into().unwrap());
    let settings = LinkSettings { bandwidth_mbit, queue_ms: Some(60_000), ..build_settings(50) };
    let path = Path::connect(settings).await;
    let count_sent_bytes = || path.sender.stats().udp_tx.bytes;
    let previous_bytes = count_sent_bytes();
    let _ = tokio::time::timeout(Duration::from_secs(1), path.send_burst(40)).await;
    // The path carries 5 MB in that time, and the window is 250 ms of the connection's rate.
    let byte_count = count_sent_bytes() - previous_bytes;
    assert!((10_000_000..20_000_000).contains(&byte_count), "{byte_count}");
}
