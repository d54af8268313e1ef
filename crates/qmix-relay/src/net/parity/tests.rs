use std::collections::{BTreeSet, VecDeque};
use std::io::{self, IoSliceMut};
use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4};
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::{Duration, Instant};

use futures_util::FutureExt;
use parking_lot::Mutex;
use quinn::AsyncUdpSocket;
use quinn::udp::{RecvMeta, Transmit};
use rand::rngs::StdRng;
use rand::seq::index::sample;
use rand::{Rng, SeedableRng};

use super::frame::{Frame, Header, PREFIX_BYTES, TagKey};
use super::loss::{LossEstimate, LossReport};
use super::receiver::Session;
use super::window::{MAX_FRAME_COUNT, MAX_STORED_BYTES, Window};
use super::{LossMonitor, MAX_DATA_COUNT, MAX_PARITY_COUNT, ParityReceiver, ParitySender};
use crate::net::udp::{MAX_PAYLOAD_BYTES, SocketLayer, bind_socket, build_layered_socket};
use crate::runtime::byte_rate_limit::ByteRateLimit;

const ADDRESS: SocketAddr = SocketAddr::V4(SocketAddrV4::new(Ipv4Addr::LOCALHOST, 0));
const KEY: TagKey = TagKey([1; 32]);
const MTU: usize = 1401;

/// Queues datagrams in memory. `unused_socket` supplies only the socket's properties.
struct MemorySocket {
    unused_socket: Arc<dyn AsyncUdpSocket>,
    datagrams: Mutex<VecDeque<Vec<u8>>>,
}

impl SocketLayer for MemorySocket {
    fn get_inner_socket(&self) -> &Arc<dyn AsyncUdpSocket> {
        &self.unused_socket
    }

    fn send_batch(&self, transmit: &Transmit) -> io::Result<()> {
        let datagrams = transmit.contents.chunks(transmit.segment_size.unwrap_or(usize::MAX));
        self.datagrams.lock().extend(datagrams.map(<[u8]>::to_vec));
        Ok(())
    }

    /// Coalesces up to 16 datagrams of equal length per buffer, as a kernel does.
    fn poll_batches(
        &self,
        _: &mut Context,
        buffers: &mut [IoSliceMut<'_>],
        metadata: &mut [RecvMeta],
    ) -> Poll<io::Result<usize>> {
        let (mut datagrams, mut batch_count) = (self.datagrams.lock(), 0);
        while let Some(stride) = datagrams.front().map(Vec::len)
            && batch_count < buffers.len()
        {
            let count = datagrams.iter().take(16).take_while(|item| item.len() == stride).count();
            let batch = Vec::from_iter(datagrams.drain(..count).flatten());
            buffers[batch_count][..batch.len()].copy_from_slice(&batch);
            metadata[batch_count] =
                RecvMeta { addr: ADDRESS, len: batch.len(), stride, ..Default::default() };
            batch_count += 1;
        }
        if batch_count == 0 { Poll::Pending } else { Poll::Ready(Ok(batch_count)) }
    }
}

/// Both ends of a connection's sockets.
struct Link {
    wire: Arc<MemorySocket>,
    monitor: Arc<LossMonitor>,
    sender: ParitySender,
    receiving_socket: Arc<dyn AsyncUdpSocket>,
    session: Arc<Session>,
    rng: StdRng,
}

impl Link {
    fn new(parity_rate: f64) -> Self {
        let unused_socket = bind_socket(ADDRESS).unwrap();
        let wire = Arc::new(MemorySocket { unused_socket, datagrams: Mutex::default() });
        let (socket, monitor) = (build_layered_socket(wire.clone()), Arc::<LossMonitor>::default());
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
        let (link, now) = (Self::new(parity_rate), Instant::now());
        link.monitor.record_sent(now, 1_000_000, true);
        let report = LossReport { lost_count: 10_000, burst_count: 10_000, repaired_bytes: 0 };
        link.monitor.record_report(now, report);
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
        tokio::time::sleep(Duration::from_millis(21)).await;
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
}

fn is_parity(datagram: &[u8]) -> bool {
    Frame::parse(datagram).is_some_and(|frame| frame.header.data_count > 0)
}

#[tokio::test]
async fn clean_link_has_under_5_percent_of_parity_in_its_first_7_mb_and_then_none() {
    let mut link = Link::new(1e9);
    let quiet_datagrams = Vec::from_iter((0..100).flat_map(|_| link.send_batch(50, None)));
    assert_eq!(link.take_sent().await, quiet_datagrams);
    let quic_bytes = link.send_batches(550).concat().len() as f64;
    let ratio = link.take_sent().await.concat().len() as f64 / quic_bytes;
    assert!((1.02..1.05).contains(&ratio), "{ratio}");
    let datagrams = [link.send_batches(30), link.send_batch(50, None)].concat();
    let sent = link.take_sent().await;
    assert_eq!(sent, datagrams);
    assert_eq!(link.receive_datagrams(sent), datagrams);
}

#[tokio::test]
async fn new_connection_repairs_2_percent_loss_without_a_report() {
    let mut link = Link::new(1e9);
    let datagrams = link.send_batches(200);
    let mut sent = link.take_sent().await;
    assert!(sent.iter().filter(|frame| is_parity(frame)).count() >= datagrams.len() * 8 / 100);
    sent.retain(|_| !link.rng.random_bool(0.02));
    let received = BTreeSet::from_iter(link.receive_datagrams(sent));
    assert_eq!(datagrams.iter().filter(|&datagram| !received.contains(datagram)).count(), 0);
    assert!(link.session.window.lock().report.lost_count > 30);
}

#[tokio::test]
async fn any_loss_up_to_the_parity_count_is_repaired_within_128_datagrams_and_reported() {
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
    let received = link.receive_datagrams(delivered_frames);
    assert_eq!(received.len(), datagrams.len());
    for (index, datagram) in datagrams.iter().enumerate() {
        assert!(received.iter().position(|item| item == datagram).unwrap() < index + 128);
    }
    let report = link.session.window.lock().report;
    let repaired_count = (datagrams.len() - data_frame_count) as u64;
    assert!(report.lost_count >= repaired_count && report.burst_count > 40, "{report:?}");
    assert!((repaired_count * 1000..=repaired_count * MTU as u64).contains(&report.repaired_bytes));
}

#[tokio::test]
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
        [1, MAX_DATA_COUNT].map(|data_count| estimate.count_parity(data_count))
    };
    assert_eq!(count_parity(0.0, 1.0), [0, 0]);
    assert_eq!(count_parity(0.0001, 1.0), [0, 1]);
    assert_eq!(count_parity(0.01, 1.0), [1, 6]);
    assert_eq!(count_parity(0.01, 10.0), [10, 20]);
    assert_eq!(count_parity(1.0, 1.0), [MAX_PARITY_COUNT; 2]);
}

#[test]
fn parity_starts_with_a_loss_and_ends_after_it_or_with_congestion() {
    let (monitor, start) = (LossMonitor::default(), Instant::now());
    let send_at = |seconds, has_loss| {
        let now = start + Duration::from_secs(seconds);
        monitor.record_sent(now, 10, false);
        monitor.record_detected_loss(now, if has_loss { 100 } else { 0 });
        monitor.get_estimate().count_parity(1)
    };
    assert_eq!(send_at(0, false), 0);
    assert_eq!(send_at(1, true), 1);
    assert_eq!((2..180).map(|seconds| send_at(seconds, false)).collect::<Vec<_>>().pop(), Some(0));
    assert_eq!(send_at(180, true), 1);
    monitor.record_congestion(start + Duration::from_secs(180));
    assert_eq!(send_at(184, true), 0);
    assert_eq!(send_at(186, true), 1);
}

#[test]
fn congestion_discards_its_own_losses_and_keeps_one_for_each_confirmed_burst() {
    let (monitor, now) = (LossMonitor::default(), Instant::now());
    let record_losses = |lost_count, burst_count| {
        monitor.record_sent(now, 10_000, true);
        monitor.record_report(now, LossReport { lost_count, burst_count, repaired_bytes: 0 });
        monitor.get_estimate().count_parity(MAX_DATA_COUNT)
    };
    assert_eq!(record_losses(300, 100), 18);
    monitor.confirm_estimate();
    assert_eq!(record_losses(3000, 100), MAX_PARITY_COUNT);
    monitor.record_congestion(now);
    assert_eq!(record_losses(3000, 100), 6);
}

#[tokio::test]
async fn false_reports_cannot_raise_parity_beyond_the_budget() {
    let (mut link, start) = (Link::new(10e3), Instant::now());
    let report = LossReport { lost_count: u64::MAX, burst_count: 1 << 40, repaired_bytes: 0 };
    link.monitor.record_report(Instant::now(), report);
    let datagrams = link.send_batches(200);
    let sent = link.take_sent().await;
    let parity_bytes: usize = sent.iter().filter(|frame| is_parity(frame)).map(Vec::len).sum();
    // The budget is 10 kB/s, and one block may exceed it. Without it, parity would take 900 kB.
    let max_bytes = 10e3 * (5.0 + start.elapsed().as_secs_f64()) + 46e3;
    assert!((50e3..max_bytes).contains(&(parity_bytes as f64)), "{parity_bytes}");
    assert_eq!(link.receive_datagrams(sent), datagrams);
}

#[tokio::test]
async fn forged_frames_cost_at_most_the_repair_of_one_block() {
    let mut link = Link::new_lossy(1e9);
    for is_body_forged in [true, false] {
        let datagrams = link.send_batch(3 * MTU, Some(MTU));
        let mut sent = link.take_sent().await.split_off(1);
        // An observer can reuse an authentic header. Without the key, any other one is invalid.
        let mut forgery = sent[0].clone();
        forgery[if is_body_forged { PREFIX_BYTES + 9 } else { 3 }] ^= 1;
        sent.insert(0, forgery);
        let received = link.receive_datagrams(sent);
        assert_eq!(received[1..3], datagrams[1..]);
        assert_eq!(received.contains(&datagrams[0]), !is_body_forged);
    }
    assert_eq!(link.session.window.lock().report.lost_count, 2);
}

#[test]
fn decoding_time_of_one_peer_is_bounded() {
    for (data_rate, blocks_per_second) in [(0.0, 125.0), (32e6, 375.0)] {
        let (start, mut window) = (Instant::now(), Window::new(data_rate));
        let repair_datagram = |sequence| {
            let header = Header { sequence, data_count: 1, parity_count: 1, parity_index: 0 };
            window.insert_frame(header, vec![2, 0, 7, 7].into()).len()
        };
        let repaired_count: usize = (1..6000).step_by(2).map(repair_datagram).sum();
        let expected_seconds = 1.6..=2.0 + start.elapsed().as_secs_f64();
        let seconds = repaired_count as f64 / blocks_per_second;
        assert!(expected_seconds.contains(&seconds), "{repaired_count} at {data_rate} bytes/s");
    }
}

/// A peer has the key, so most of these frames have a valid tag.
#[tokio::test]
async fn fuzzed_frames_cause_no_panic_use_bounded_memory_and_delay_no_datagram() {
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
        let mut frame = Vec::new();
        KEY.write_prefix(Header { sequence, data_count, parity_count, parity_index }, &mut frame);
        let shard_bytes = [0, 1, 7, 8, 8, 8, 8, 64, 4000][rng.random_range(0..9)];
        frame.extend((0..shard_bytes.min(64)).map(|_| rng.random_range(0..3)));
        frame.resize(PREFIX_BYTES + shard_bytes, 0);
        if rng.random_ratio(1, 10) {
            frame.truncate(rng.random_range(0..=frame.len()));
        }
        frame
    };
    for round in 0..200 {
        let mut frames = Vec::from_iter((0..200).map(|_| generate_frame(&mut rng)));
        if round % 20 == 0 {
            (frames.iter_mut().zip(0..)).for_each(|(frame, index)| frame.resize(60_000 + index, 0));
        }
        frames.push(vec![0x40; 99]);
        assert_eq!(link.receive_datagrams(frames).last().unwrap(), &[0x40; 99]);
        let window = link.session.window.lock();
        assert!(window.shards.len() <= MAX_FRAME_COUNT);
        assert!(
            window.shards.iter().flatten().map(|shard| shard.len()).sum::<usize>()
                <= MAX_STORED_BYTES
        );
    }
    assert!(link.session.window.lock().report.repaired_bytes > 0, "no frame reached the decoder");
}
