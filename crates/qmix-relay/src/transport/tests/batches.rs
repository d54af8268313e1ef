//! The system calls and the polls that a connection's datagrams take.

use std::future::poll_fn;
use std::task::Poll;

use super::path::{Path, build_settings};

/// Returns the transmissions of the sender and of the receiver for 10 MB.
async fn count_transmissions() -> [usize; 2] {
    let path = Path::connect(build_settings(300)).await;
    path.send_burst(3).await;
    let get_counts = || path.wires.each_ref().map(|wire| wire.history.lock().transmission_count);
    let previous_counts = get_counts();
    path.send_burst(10).await;
    [0, 1].map(|index| get_counts()[index] - previous_counts[index])
}

#[tokio::test(start_paused = true)]
async fn one_system_call_sends_over_25_kb() {
    let [count, _] = count_transmissions().await;
    assert!((150..400).contains(&count), "{count}");
}

#[tokio::test(start_paused = true)]
async fn one_acknowledgement_covers_over_200_kb() {
    let [_, count] = count_transmissions().await;
    assert!((10..50).contains(&count), "{count}");
}

/// quinn's queue from the endpoint to a connection has no bound of its own.
#[tokio::test(start_paused = true)]
async fn connection_takes_all_received_datagrams_before_its_thread_does_anything_else() {
    let path = Path::connect(build_settings(10)).await;
    let receiver = path.receiver.clone();
    let count_datagrams = move || receiver.stats().udp_rx.datagrams;
    let (previous_count, wire) = (count_datagrams(), &path.wires[0]);
    let datagram = wire.history.lock().last_datagram.clone();
    wire.push_datagrams(vec![datagram; 5000]);
    let observer = tokio::spawn(poll_fn(move |context| {
        context.waker().wake_by_ref();
        let count = count_datagrams() - previous_count;
        if count > 0 { Poll::Ready(count) } else { Poll::Pending }
    }));
    assert!(observer.await.unwrap() >= 5000);
}
