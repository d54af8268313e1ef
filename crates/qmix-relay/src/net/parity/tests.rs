use std::collections::BTreeSet;
use std::io::IoSliceMut;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::{Duration, Instant};

use futures_util::FutureExt;
use quinn::AsyncUdpSocket;
use quinn::udp::{RecvMeta, Transmit};
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::seq::index::sample;
use rand::{Rng, SeedableRng};
use tokio::time::sleep;

use super::frame::{DATA_PREFIX_BYTES, Frame, FrameKind, Header, ParityPosition, TagKey};
use super::gaps::{MAX_GAP_COUNT, MAX_TIMEOUT, MIN_TIMEOUT};
use super::loss::{LossEstimate, LossReport};
use super::receiver::Session;
use super::repair::{BlockStore, MAX_STORED_BYTES};
use super::window::MAX_WAITING_BYTES;
use super::{LossMonitor, MAX_DATA_COUNT, MAX_PARITY_COUNT, ParityReceiver, ParitySender};
use crate::net::get_time;
use crate::net::memory_socket::{ADDRESS, MemorySocket, Wire};
use crate::net::udp::{MAX_PAYLOAD_BYTES, SocketLayer};
use crate::runtime::byte_rate_limit::ByteRateLimit;

const KEY: TagKey = TagKey([1; 32]);
const MTU: usize = 1401;

/// Both ends of a connection's sockets.
struct Link {
    wire: Arc<Wire>,
    monitor: Arc<LossMonitor>,
    sender: ParitySender,
    receiving_socket: Arc<dyn AsyncUdpSocket>,
    session: Arc<Session>,
    rng: StdRng,
}

impl Link {
    fn new(parity_rate: f64) -> Self {
        let (wire, monitor) = <(Arc<Wire>, Arc<LossMonitor>)>::default();
        let socket = Arc::new(MemorySocket { incoming: wire.clone(), outgoing: wire.clone() });
        monitor.set_mtu(MTU as u16);
        let budget = ByteRateLimit::new(parity_rate, Duration::from_secs(5)).into();
        let sender = ParitySender::new(socket.clone(), monitor.clone(), budget, |_| ());
        sender.start_numbering(KEY);
        let receiver = Arc::<ParityReceiver>::default();
        let session = receiver.open_session(ADDRESS, KEY, 0.0);
        let (receiving_socket, rng) = (receiver.wrap_socket(socket), StdRng::seed_from_u64(0));
        Self { wire, monitor, sender, receiving_socket, session, rng }
    }

    /// Returns a link whose estimate is a loss of 1%.
    fn new_lossy(parity_rate: f64) -> Self {
        let (link, now) = (Self::new(parity_rate), get_time());
        link.monitor.record_acknowledged(now, 1_000_000);
        let report = LossReport { lost_count: 10_000, burst_count: 10_000, repaired_bytes: 0 };
        link.monitor.record_report(report);
        link
    }

    /// Sends one batch, and returns its datagrams.
    fn send_batch(&mut self, byte_count: usize, segment_size: Option<usize>) -> Vec<Vec<u8>> {
        // QUIC's fixed bit is set in every byte.
        let contents = &Vec::from_iter((0..byte_count).map(|_| self.rng.random::<u8>() | 0x40));
        let transmit =
            Transmit { destination: ADDRESS, ecn: None, contents, segment_size, src_ip: None };
        self.sender.send_batch(&transmit).unwrap();
        contents.chunks(segment_size.unwrap_or(usize::MAX)).map(<[u8]>::to_vec).collect()
    }

    /// Sends batches of 10 datagrams, each with a short last one.
    fn send_batches(&mut self, batch_count: usize) -> Vec<Vec<u8>> {
        let lengths = (0..batch_count).map(|index| 9 * MTU + 30 + index % MTU / 2);
        lengths.flat_map(|byte_count| self.send_batch(byte_count, Some(MTU))).collect()
    }

    /// Ends the open block, and returns all that was sent.
    async fn take_sent(&self) -> Vec<Vec<u8>> {
        sleep(Duration::from_millis(21)).await;
        self.sender.close_expired_blocks().now_or_never();
        self.wire.datagrams.lock().drain(..).collect()
    }

    /// Returns what QUIC receives if `datagrams` arrive.
    fn receive_datagrams(&self, datagrams: impl IntoIterator<Item = Vec<u8>>) -> Vec<Vec<u8>> {
        self.wire.datagrams.lock().extend(datagrams);
        let mut storage = vec![vec![0; MAX_PAYLOAD_BYTES.into()]; 32];
        let mut buffers = Vec::from_iter(storage.iter_mut().map(|buffer| IoSliceMut::new(buffer)));
        let (mut metadata, mut received) = ([RecvMeta::default(); 32], Vec::new());
        let context = &mut Context::from_waker(Waker::noop());
        while let Poll::Ready(count) =
            self.receiving_socket.poll_recv(context, &mut buffers, &mut metadata)
        {
            for (buffer, item) in buffers.iter().zip(&metadata[..count.unwrap()]) {
                received.extend(buffer[..item.len].chunks(item.stride.max(1)).map(<[u8]>::to_vec));
            }
        }
        received
    }

    /// Returns what QUIC receives if `datagrams` arrive, and no other one follows.
    async fn receive_all(&self, datagrams: impl IntoIterator<Item = Vec<u8>>) -> Vec<Vec<u8>> {
        let received = self.receive_datagrams(datagrams);
        sleep(MAX_TIMEOUT).await;
        [received, self.receive_datagrams([])].concat()
    }

    fn get_report(&self) -> LossReport {
        self.session.window.lock().gaps.report
    }

    /// Returns a link that has used the parity of a new connection.
    async fn new_clean() -> Self {
        let mut link = Self::new(1e9);
        link.send_batches(250);
        link.receive_datagrams(link.take_sent().await);
        link
    }
}

fn is_parity(datagram: &[u8]) -> bool {
    Frame::parse(datagram).is_some_and(|frame| matches!(frame.header.kind, FrameKind::Parity(_)))
}

#[tokio::test(start_paused = true)]
async fn clean_link_has_under_5_percent_of_parity_in_its_first_7_mb_and_then_none() {
    let mut link = Link::new(1e9);
    let quiet_datagrams = Vec::from_iter((0..100).flat_map(|_| link.send_batch(50, None)));
    let sent = link.take_sent().await;
    assert_eq!(sent.concat().len(), 100 * (DATA_PREFIX_BYTES + 50));
    assert_eq!(link.receive_datagrams(sent), quiet_datagrams);
    let quic_bytes = link.send_batches(550).concat().len() as f64;
    let sent = link.take_sent().await;
    let ratio = sent.concat().len() as f64 / quic_bytes;
    link.receive_datagrams(sent);
    assert!((1.02..1.05).contains(&ratio), "{ratio}");
    let datagrams = [link.send_batches(30), link.send_batch(50, None)].concat();
    let sent = link.take_sent().await;
    assert_eq!(sent.concat().len(), datagrams.concat().len() + 301 * DATA_PREFIX_BYTES);
    assert_eq!(link.receive_datagrams(sent), datagrams);
}

#[tokio::test(start_paused = true)]
async fn late_frames_reach_quic_in_order_and_are_no_loss() {
    for mut link in [Link::new_clean().await, Link::new_lossy(1e9)] {
        let datagrams = link.send_batches(100);
        let mut sent = link.take_sent().await;
        sent.shuffle(&mut link.rng);
        let mut unique_datagrams = BTreeSet::new();
        let mut received = link.receive_all(sent).await;
        // QUIC also gets the original of a repaired datagram.
        received.retain(|datagram| unique_datagrams.insert(datagram.clone()));
        assert!(received == datagrams);
        assert_eq!(link.get_report(), LossReport::default());
    }
}

#[tokio::test(start_paused = true)]
async fn gap_delays_later_frames_and_probes_for_a_timeout_that_follows_the_reordering() {
    let mut link = Link::new_clean().await;
    let mut measure_timeout = async |lateness: Duration| {
        let datagrams = [link.send_batch(3 * MTU, Some(MTU)), link.send_batch(2 * MTU, None)];
        let (mut sent, start) = (link.take_sent().await, get_time());
        let late_frame = sent.remove(0);
        let mut received = link.receive_datagrams(sent);
        while received.is_empty() {
            sleep(Duration::from_millis(1)).await;
            received = link.receive_datagrams([]);
        }
        let timeout = get_time() - start;
        assert!(received == datagrams.concat()[1..]);
        sleep(lateness.saturating_sub(timeout)).await;
        let late_frames = (!lateness.is_zero()).then_some(late_frame);
        assert_eq!(link.receive_datagrams(late_frames.clone()).len(), late_frames.iter().len());
        timeout
    };
    assert_eq!(measure_timeout(Duration::ZERO).await, MIN_TIMEOUT);
    assert_eq!(measure_timeout(Duration::from_millis(60)).await, MIN_TIMEOUT);
    assert_eq!(measure_timeout(Duration::from_secs(9)).await, Duration::from_millis(90));
    assert_eq!(measure_timeout(Duration::ZERO).await, MAX_TIMEOUT);
    sleep(Duration::from_secs(600)).await;
    assert_eq!(measure_timeout(Duration::ZERO).await, MIN_TIMEOUT);
    assert_eq!(link.get_report(), LossReport { lost_count: 3, burst_count: 3, repaired_bytes: 0 });
}

#[tokio::test(start_paused = true)]
async fn new_connection_repairs_2_percent_loss_without_a_report() {
    let mut link = Link::new(1e9);
    let datagrams = link.send_batches(200);
    let mut sent = link.take_sent().await;
    assert!(sent.iter().filter(|frame| is_parity(frame)).count() >= datagrams.len() * 8 / 100);
    sent.retain(|_| !link.rng.random_bool(0.02));
    let received = BTreeSet::from_iter(link.receive_all(sent).await);
    assert_eq!(datagrams.iter().filter(|&datagram| !received.contains(datagram)).count(), 0);
    assert!(link.get_report().lost_count > 30);
}

#[tokio::test(start_paused = true)]
async fn any_loss_up_to_the_parity_count_is_repaired_in_order_and_reported() {
    let mut link = Link::new_lossy(1e12);
    let datagrams = link.send_batches(105);
    let sent = link.take_sent().await;
    let mut delivered_frames = Vec::new();
    for block in sent.chunk_by(|left, right| !is_parity(left) || is_parity(right)) {
        let parity_count = block.iter().filter(|frame| is_parity(frame)).count();
        let kept = sample(&mut link.rng, block.len(), block.len() - parity_count);
        let indexes = BTreeSet::from_iter(kept);
        delivered_frames.extend(indexes.into_iter().map(|index| block[index].clone()));
    }
    let data_frame_count = delivered_frames.iter().filter(|frame| !is_parity(frame)).count();
    assert!(data_frame_count < datagrams.len() - 40, "{data_frame_count}");
    assert!(link.receive_datagrams(delivered_frames) == datagrams);
    assert!(link.receive_all([]).await.is_empty());
    let report = link.get_report();
    let repaired_count = (datagrams.len() - data_frame_count) as u64;
    assert!(report.lost_count == repaired_count as i64 && report.burst_count > 40, "{report:?}");
    assert!((repaired_count * 1000..=repaired_count * MTU as u64).contains(&report.repaired_bytes));
}

#[tokio::test(start_paused = true)]
async fn no_frame_is_longer_than_the_probe_that_found_the_mtu() {
    let mut link = Link::new_lossy(1e9);
    link.monitor.set_mtu(1200);
    let probe = link.send_batch(MTU, None);
    let sent = link.take_sent().await;
    let probe_bytes = sent[0].len();
    assert_eq!(link.receive_datagrams(sent), probe);
    link.monitor.set_mtu(MTU as u16);
    link.send_batches(1);
    let sent = link.take_sent().await;
    assert!(sent.len() > 10);
    assert_eq!(sent.iter().map(Vec::len).max(), Some(probe_bytes));
}

#[test]
fn parity_follows_the_loss_and_the_burst_length() {
    let count_parity = |loss: f64, burst_length: f64| {
        let (sent_count, lost_count) = (1e6, 1e6 * loss);
        let estimate =
            LossEstimate { sent_count, lost_count, burst_count: lost_count / burst_length };
        [1, MAX_DATA_COUNT].map(|data_count| estimate.count_parity(data_count, MTU))
    };
    assert_eq!(count_parity(0.0, 1.0), [0, 0]);
    assert_eq!(count_parity(0.0001, 1.0), [0, 1]);
    assert_eq!(count_parity(0.01, 1.0), [1, 6]);
    assert_eq!(count_parity(0.01, 10.0), [10, 20]);
    assert_eq!(count_parity(1.0, 1.0), [MAX_PARITY_COUNT; 2]);
}

#[test]
fn rare_loss_adds_no_parity_to_a_block_of_a_few_huge_frames() {
    let count_parity = |lost_count, frame_bytes| {
        LossEstimate { sent_count: 1e4, lost_count, burst_count: lost_count }
            .count_parity(13, frame_bytes)
    };
    assert_eq!([MTU, 9000, 60_000].map(|frame_bytes| count_parity(2.0, frame_bytes)), [1, 1, 0]);
    assert_eq!(count_parity(10.0, 60_000), 1);
}

#[test]
fn parity_starts_with_a_loss_and_ends_after_it_or_with_congestion() {
    let (monitor, start) = (LossMonitor::default(), Instant::now());
    let send_at = |seconds, has_loss: bool| {
        let now = start + Duration::from_secs(seconds);
        monitor.record_acknowledged(now, 10);
        let (lost_count, burst_count) = (i64::from(has_loss), 1);
        monitor.record_report(LossReport { lost_count, burst_count, repaired_bytes: 0 });
        monitor.get_estimate().count_parity(1, MTU)
    };
    assert_eq!(send_at(0, false), 0);
    assert_eq!(send_at(1, true), 1);
    assert_eq!((2..180).map(|seconds| send_at(seconds, false)).collect::<Vec<_>>().pop(), Some(0));
    assert_eq!(send_at(180, true), 1);
    monitor.record_congestion(start + Duration::from_secs(180));
    assert_eq!(send_at(184, true), 0);
    assert_eq!(send_at(186, false), 1);
}

#[test]
fn congestion_discards_its_own_losses_and_keeps_one_for_each_confirmed_burst() {
    let (monitor, now) = (LossMonitor::default(), Instant::now());
    let record_losses = |lost_count, burst_count| {
        monitor.record_acknowledged(now, 10_000);
        monitor.record_report(LossReport { lost_count, burst_count, repaired_bytes: 0 });
        monitor.get_estimate().count_parity(MAX_DATA_COUNT, MTU)
    };
    assert_eq!(record_losses(300, 100), 18);
    monitor.confirm_estimate();
    assert_eq!(record_losses(3000, 100), MAX_PARITY_COUNT);
    monitor.record_congestion(now);
    assert_eq!(record_losses(3000, 100), 6);
}

#[test]
fn rounds_between_congestions_correct_an_estimate_that_is_too_low() {
    let (monitor, start) = (LossMonitor::default(), Instant::now());
    let mut parity_counts = Vec::new();
    for (seconds, lost_count) in [(0, 10), (2, 200), (4, 200), (6, 200), (8, 200)] {
        let now = start + Duration::from_secs(seconds);
        monitor.record_acknowledged(now, 10_000);
        monitor.record_report(LossReport {
            lost_count,
            burst_count: lost_count,
            repaired_bytes: 0,
        });
        monitor.confirm_estimate();
        monitor.record_congestion(now);
        parity_counts.push(monitor.get_estimate().count_parity(MAX_DATA_COUNT, MTU));
    }
    assert!(parity_counts[0] <= 2 && parity_counts[4] >= 7, "{parity_counts:?}");
}

#[tokio::test(start_paused = true)]
async fn parity_that_comes_after_the_timeout_still_repairs_and_lengthens_it() {
    let mut link = Link::new_lossy(1e9);
    for expected_count in [2, 0] {
        let datagrams = link.send_batch(3 * MTU, Some(MTU));
        let mut sent = link.take_sent().await.split_off(1);
        let parity = sent.split_off(2);
        assert!(link.receive_datagrams(sent).is_empty());
        sleep(2 * MIN_TIMEOUT).await;
        assert_eq!(link.receive_datagrams([]).len(), expected_count);
        assert!(link.receive_datagrams(parity).contains(&datagrams[0]));
    }
}

#[tokio::test(start_paused = true)]
async fn frame_from_before_the_sequence_numbers_wrapped_does_not_move_the_window() {
    let (mut link, mut replay) = (Link::new_lossy(1e9), Vec::new());
    KEY.write_frame(Header { kind: FrameKind::Data, sequence: 1 << 30 }, &[0x40; 99], &mut replay);
    link.receive_all([replay]).await;
    let datagrams = link.send_batch(3 * MTU, Some(MTU));
    assert!(link.receive_datagrams(link.take_sent().await.split_off(1)) == datagrams);
}

#[tokio::test(start_paused = true)]
async fn false_reports_cannot_raise_parity_beyond_the_budget() {
    let (mut link, start) = (Link::new(10e3), tokio::time::Instant::now());
    let report = LossReport { lost_count: i64::MAX, burst_count: 1 << 40, repaired_bytes: 0 };
    link.monitor.record_report(report);
    let datagrams = link.send_batches(200);
    let sent = link.take_sent().await;
    let parity_bytes: usize = sent.iter().filter(|frame| is_parity(frame)).map(Vec::len).sum();
    // The budget is 10 kB/s, and one block may exceed it. Without it, parity would take 900 kB.
    let max_bytes = 10e3 * (5.0 + start.elapsed().as_secs_f64()) + 46e3;
    assert!((50e3..max_bytes).contains(&(parity_bytes as f64)), "{parity_bytes}");
    assert_eq!(link.receive_datagrams(sent), datagrams);
}

#[tokio::test(start_paused = true)]
async fn forged_frames_cost_at_most_the_repair_of_one_block() {
    let mut link = Link::new_lossy(1e9);
    for is_body_forged in [true, false] {
        let datagrams = link.send_batch(3 * MTU, Some(MTU));
        let mut sent = link.take_sent().await.split_off(1);
        // An observer can reuse an authentic header. Without the key, any other one is invalid.
        let mut forgery = sent[0].clone();
        forgery[if is_body_forged { DATA_PREFIX_BYTES + 9 } else { 3 }] ^= 1;
        sent.insert(0, forgery);
        let received = link.receive_all(sent).await;
        assert_eq!(received[received.len() - 2..], datagrams[1..]);
        assert_eq!(received.contains(&datagrams[0]), !is_body_forged);
    }
    assert_eq!(link.get_report().lost_count, 2);
}

#[test]
fn decoding_time_of_one_peer_is_bounded() {
    for (data_rate, blocks_per_second) in [(0.0, 125.0), (32e6, 375.0)] {
        let (start, mut blocks) = (Instant::now(), BlockStore::new(data_rate));
        let repair_datagram = |sequence| {
            let position = ParityPosition { data_count: 1, parity_count: 1, parity_index: 0 };
            blocks.insert_parity(sequence, position, &[2, 0, 7, 7]);
            blocks.repair_block(sequence).map_or(0, |datagrams| datagrams.len())
        };
        let repaired_count: usize = (1..6000).step_by(2).map(repair_datagram).sum();
        let expected_seconds = 1.6..=2.0 + start.elapsed().as_secs_f64();
        let seconds = repaired_count as f64 / blocks_per_second;
        assert!(expected_seconds.contains(&seconds), "{repaired_count} at {data_rate} bytes/s");
    }
}

/// A peer has the key, so most of these frames have a valid tag.
#[tokio::test(start_paused = true)]
async fn fuzzed_frames_cause_no_panic_use_bounded_memory_and_delay_no_plain_datagram() {
    let (link, mut rng) = (Link::new(1e9), StdRng::seed_from_u64(1));
    let mut sequence = 0u32;
    let mut generate_frame = |rng: &mut StdRng| {
        let step = if rng.random_ratio(1, 500) { rng.random() } else { rng.random_range(0..3) };
        sequence = sequence.wrapping_add(step % (1 << 30));
        let mut draw_count = || match rng.random_range(0..8) {
            0 => rng.random::<u8>(),
            _ => rng.random_range(0..4),
        };
        let [data_count, parity_count, parity_index] = [(); 3].map(|()| draw_count());
        let sequence = sequence.wrapping_sub(draw_count().saturating_sub(2).into());
        let kind = match rng.random_range(0..8) {
            0 => FrameKind::Data,
            1 => FrameKind::Probe(Default::default()),
            2..5 => FrameKind::BlockData,
            _ => FrameKind::Parity(ParityPosition { data_count, parity_count, parity_index }),
        };
        let body_bytes = [0, 1, 7, 8, 8, 8, 8, 64, 4000][rng.random_range(0..9)];
        let mut body = Vec::from_iter((0..body_bytes.min(64)).map(|_| rng.random_range(0..3)));
        body.resize(body_bytes, 0);
        let mut frame = Vec::new();
        KEY.write_frame(Header { kind, sequence }, &body, &mut frame);
        if rng.random_ratio(1, 10) {
            frame.truncate(rng.random_range(0..=frame.len()));
        }
        frame
    };
    for round in 0..200 {
        let mut frames = Vec::from_iter((0..200).map(|_| generate_frame(&mut rng)));
        if round % 20 < 2 {
            (frames.iter_mut().zip(0..)).for_each(|(frame, index)| frame.resize(60_000 + index, 0));
        }
        frames.push(vec![0x40; 99]);
        assert!(link.receive_datagrams(frames).contains(&vec![0x40; 99]));
        let window = link.session.window.lock();
        let parity_shards = window.blocks.parity_shards.values().map(|(_, shard)| shard);
        let stored = window.blocks.datagrams.values().chain(parity_shards);
        assert!(stored.map(|body| body.len()).sum::<usize>() <= MAX_STORED_BYTES);
        let waiting_lengths = window.waiting.values().map(|(_, datagram)| datagram.len());
        assert!(waiting_lengths.sum::<usize>() <= MAX_WAITING_BYTES);
        assert!(window.gaps.count_entries() <= 3 * MAX_GAP_COUNT);
    }
    link.receive_all([]).await;
    assert!(link.session.window.lock().waiting.is_empty());
    assert!(link.get_report().repaired_bytes > 0, "no frame reached the decoder");
}
