//! The socket of an outgoing connection, which numbers datagrams and adds parity.

use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use quinn::udp::Transmit;
use quinn::{AsyncUdpSocket, Connection};
use tokio::sync::Notify;

use super::frame::{
    Header, PREFIX_BYTES, TagKey, build_unnumbered_frame, count_shard_bytes, pad_shard, write_shard,
};
use super::{LossMonitor, MAX_BLOCK_BYTES, MAX_DATA_COUNT};
use crate::net::udp::SocketLayer;
use crate::runtime::byte_rate_limit::ByteRateLimit;

/// A block that is not full ends after this time, which a repair therefore takes at most.
const BLOCK_DURATION: Duration = Duration::from_millis(20);
/// The loss of a new connection is unknown, so this many bytes of its first batches of datagrams get
/// one parity frame per `STARTUP_DATA_COUNT`, which a full block needs at a loss of 2%.
const STARTUP_BYTES: usize = 2_800_000;
const STARTUP_DATA_COUNT: usize = 12;

/// The bytes of UDP payload in one transmission.
#[derive(Clone, Copy, Default)]
pub struct SentBytes {
    pub quic_bytes: usize,
    /// Parity frames, and the framing of QUIC's datagrams.
    pub parity_bytes: usize,
}

struct Block {
    destination: SocketAddr,
    deadline: Instant,
    shards: Vec<Vec<u8>>,
    max_shard_bytes: usize,
    /// The number of its datagrams that count toward `STARTUP_BYTES`.
    startup_count: usize,
}

#[derive(Default)]
struct State {
    /// `None` until the connection is established.
    key: Option<TagKey>,
    next_sequence: u32,
    startup_bytes: usize,
    open_block: Option<Block>,
}

impl State {
    fn write_prefix(&mut self, header: Header, output: &mut Vec<u8>) {
        let key = self.key.expect("a block opens only with a key");
        key.write_prefix(Header { sequence: self.next_sequence, ..header }, output);
        self.next_sequence = self.next_sequence.wrapping_add(1);
    }
}

pub struct ParitySender {
    socket: Arc<dyn AsyncUdpSocket>,
    monitor: Arc<LossMonitor>,
    budget: Arc<ByteRateLimit>,
    record_bytes: Box<dyn Fn(SentBytes) + Send + Sync>,
    state: Mutex<State>,
    block_opened: Notify,
}

impl ParitySender {
    /// `budget` limits the parity, whatever loss the peer reports.
    pub fn new(
        socket: Arc<dyn AsyncUdpSocket>,
        monitor: Arc<LossMonitor>,
        budget: Arc<ByteRateLimit>,
        record_bytes: impl Fn(SentBytes) + Send + Sync + 'static,
    ) -> Self {
        Self {
            socket,
            monitor,
            budget,
            record_bytes: Box::new(record_bytes),
            state: Mutex::default(),
            block_opened: Notify::new(),
        }
    }

    /// Enables parity for `connection`, which uses this socket, and reads its loss reports.
    pub async fn protect_connection(&self, connection: &Connection) -> io::Result<Infallible> {
        self.start_numbering(TagKey::export_from(connection));
        tokio::select! {
            result = self.read_reports(connection) => result,
            never = self.close_expired_blocks() => Ok(never),
        }
    }

    pub(super) fn start_numbering(&self, key: TagKey) {
        // Handshake datagrams that were lost while the peer was down are not random loss.
        self.monitor.clear_estimate(Instant::now());
        self.state.lock().key = Some(key);
    }

    async fn read_reports(&self, connection: &Connection) -> io::Result<Infallible> {
        loop {
            let report = borsh::from_slice(&connection.read_datagram().await?)?;
            self.monitor.record_report(Instant::now(), report);
        }
    }

    pub(super) async fn close_expired_blocks(&self) -> Infallible {
        loop {
            match self.close_expired_block() {
                Some(deadline) => tokio::time::sleep_until(deadline.into()).await,
                None => self.block_opened.notified().await,
            }
        }
    }

    /// Returns the deadline of the block that stays open, if there is one.
    fn close_expired_block(&self) -> Option<Instant> {
        let (mut state, now) = (self.state.lock(), Instant::now());
        self.close_block_if(&mut state, now, |block| block.deadline <= now);
        state.open_block.as_ref().map(|block| block.deadline)
    }

    fn close_block_if(&self, state: &mut State, now: Instant, is_due: impl Fn(&Block) -> bool) {
        let Some(block) = state.open_block.take_if(|block| is_due(block)) else { return };
        let (data_count, frame_bytes) = (block.shards.len(), PREFIX_BYTES + block.max_shard_bytes);
        let parity_count = self.monitor.get_estimate().count_parity(data_count);
        let parity_count = parity_count.max(block.startup_count / STARTUP_DATA_COUNT);
        if parity_count == 0 || !self.budget.try_charge_bytes(parity_count * frame_bytes) {
            return;
        }
        let shards = block.shards.iter().map(|shard| pad_shard(shard, block.max_shard_bytes));
        let parity_shards = reed_solomon_simd::encode(data_count, parity_count, shards)
            .expect("the counts are above 0, and the shards have one even length");
        let (data_count, parity_count) = (data_count as u8, parity_count as u8);
        let mut frames = Vec::with_capacity(parity_shards.len() * frame_bytes);
        for (parity_index, shard) in (0..).zip(&parity_shards) {
            let header = Header { sequence: 0, data_count, parity_count, parity_index };
            state.write_prefix(header, &mut frames);
            frames.extend_from_slice(shard);
        }
        for contents in frames.chunks(frame_bytes * self.socket.max_transmit_segments()) {
            let (destination, segment_size) = (block.destination, Some(frame_bytes));
            let transmit =
                Transmit { destination, ecn: None, contents, segment_size, src_ip: None };
            // An error loses the frames, as a network may.
            let _ = self.socket.try_send(&transmit);
        }
        self.monitor.record_sent(now, parity_shards.len(), true);
        (self.record_bytes)(SentBytes { quic_bytes: 0, parity_bytes: frames.len() });
    }

    /// Sends `contents` in place of the datagrams of `transmit`.
    fn send_frames(&self, transmit: &Transmit, contents: &[u8]) -> io::Result<()> {
        let segment_size = transmit.segment_size.map(|size| PREFIX_BYTES + count_shard_bytes(size));
        self.socket.try_send(&Transmit { contents, segment_size, ..*transmit })?;
        let quic_bytes = transmit.contents.len();
        (self.record_bytes)(SentBytes { quic_bytes, parity_bytes: contents.len() - quic_bytes });
        Ok(())
    }
}

impl SocketLayer for ParitySender {
    fn get_inner_socket(&self) -> &Arc<dyn AsyncUdpSocket> {
        &self.socket
    }

    fn send_batch(&self, transmit: &Transmit) -> io::Result<()> {
        let datagram_bytes = transmit.segment_size.unwrap_or(transmit.contents.len());
        if transmit.segment_size.is_none() && datagram_bytes > self.monitor.get_mtu() {
            // An MTU probe is sent as a frame, so the MTU that QUIC finds allows for the framing.
            return self.send_frames(transmit, &build_unnumbered_frame(transmit.contents));
        }
        let datagrams = transmit.contents.chunks(datagram_bytes);
        let (datagram_count, shard_bytes) = (datagrams.len(), count_shard_bytes(datagram_bytes));
        let (mut state, now) = (self.state.lock(), Instant::now());
        self.close_block_if(&mut state, now, |block| {
            let data_count = block.shards.len() + datagram_count;
            data_count > MAX_DATA_COUNT
                || data_count * block.max_shard_bytes.max(shard_bytes) > MAX_BLOCK_BYTES
        });
        let is_startup = datagram_count > 1 && state.startup_bytes < STARTUP_BYTES;
        let is_numbered = state.open_block.is_some()
            || state.key.is_some()
                && (is_startup || self.monitor.needs_parity())
                && self.budget.try_charge_bytes(0);
        if is_numbered {
            let first_sequence = state.next_sequence;
            let mut frames = Vec::with_capacity(datagram_count * (PREFIX_BYTES + shard_bytes));
            for datagram in datagrams {
                state.write_prefix(Header::default(), &mut frames);
                write_shard(datagram, &mut frames);
            }
            // After an error quinn repeats the transmission.
            self.send_frames(transmit, &frames)
                .inspect_err(|_| state.next_sequence = first_sequence)?;
            let block = state.open_block.get_or_insert_with(|| {
                self.block_opened.notify_one();
                let (destination, deadline) = (transmit.destination, now + BLOCK_DURATION);
                Block {
                    destination,
                    deadline,
                    shards: Vec::new(),
                    max_shard_bytes: 0,
                    startup_count: 0,
                }
            });
            let frames = frames.chunks(PREFIX_BYTES + shard_bytes);
            block.shards.extend(frames.map(|frame| frame[PREFIX_BYTES..].to_vec()));
            block.max_shard_bytes = block.max_shard_bytes.max(shard_bytes);
            if is_startup {
                block.startup_count += datagram_count;
                state.startup_bytes += transmit.contents.len();
            }
        } else {
            self.socket.try_send(transmit)?;
            (self.record_bytes)(SentBytes { quic_bytes: transmit.contents.len(), parity_bytes: 0 });
        }
        self.monitor.record_sent(now, datagram_count, is_numbered);
        Ok(())
    }
}
