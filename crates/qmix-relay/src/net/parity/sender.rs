//! The socket of an outgoing connection, which numbers datagrams and adds parity.

use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::ops::Range;
use std::slice::Chunks;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use quinn::udp::Transmit;
use quinn::{AsyncUdpSocket, Connection};
use tokio::sync::Notify;

use super::code::{count_shard_bytes, encode_block};
use super::frame::{
    DATA_PREFIX_BYTES, FrameKind, Header, PARITY_PREFIX_BYTES, ParityPosition, TagKey,
};
use super::{LossMonitor, MAX_BLOCK_BYTES, MAX_DATA_COUNT};
use crate::net::get_time;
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
    /// QUIC's datagrams, with their framing.
    pub quic_bytes: usize,
    pub parity_bytes: usize,
}

struct Block {
    destination: SocketAddr,
    deadline: Instant,
    first_sequence: u32,
    /// The position of each datagram in [`State::block_bytes`].
    datagram_ranges: Vec<Range<usize>>,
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
    /// The datagrams of the latest block, whose memory the next one reuses.
    block_bytes: Vec<u8>,
    /// The latest transmission, whose memory the next one reuses.
    frames: Vec<u8>,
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
        self.state.lock().key = Some(key);
    }

    async fn read_reports(&self, connection: &Connection) -> io::Result<Infallible> {
        loop {
            let report = borsh::from_slice(&connection.read_datagram().await?)?;
            self.monitor.record_report(report);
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
        let (mut state, now) = (self.state.lock(), get_time());
        self.close_block_if(&mut state, |block| block.deadline <= now);
        state.open_block.as_ref().map(|block| block.deadline)
    }

    fn close_block_if(&self, state: &mut State, is_due: impl Fn(&Block) -> bool) {
        let Some(block) = state.open_block.take_if(|block| is_due(block)) else { return };
        let data_count = block.datagram_ranges.len();
        let frame_bytes = PARITY_PREFIX_BYTES + block.max_shard_bytes;
        let parity_count = self.monitor.get_estimate().count_parity(data_count, frame_bytes);
        let parity_count = parity_count.max(block.startup_count / STARTUP_DATA_COUNT);
        if parity_count == 0 || !self.budget.try_charge_bytes(parity_count * frame_bytes) {
            return;
        }
        let key = state.key.expect("a block opens only with a key");
        let datagrams = block.datagram_ranges.into_iter().map(|range| &state.block_bytes[range]);
        let frames = &mut state.frames;
        frames.clear();
        encode_block(datagrams, parity_count, block.max_shard_bytes, |shard| {
            let [data_count, parity_count, parity_index] =
                [data_count, parity_count, frames.len() / frame_bytes].map(|count| count as u8);
            let kind = FrameKind::Parity(ParityPosition { data_count, parity_count, parity_index });
            key.write_frame(Header { kind, sequence: block.first_sequence }, shard, frames);
        });
        for contents in frames.chunks(frame_bytes * self.socket.max_transmit_segments()) {
            let (destination, segment_size) = (block.destination, Some(frame_bytes));
            let transmit =
                Transmit { destination, ecn: None, contents, segment_size, src_ip: None };
            // An error loses the frames, as a network may.
            let _ = self.socket.try_send(&transmit);
        }
        (self.record_bytes)(SentBytes { quic_bytes: 0, parity_bytes: frames.len() });
    }

    /// Sends the datagrams of `transmit` in frames of `kind`, from `state.next_sequence` on.
    fn send_frames(
        &self,
        state: &mut State,
        kind: FrameKind,
        transmit: &Transmit,
    ) -> io::Result<()> {
        let (key, datagrams) = (state.key.unwrap_or_default(), split_datagrams(transmit));
        state.frames.clear();
        for (index, datagram) in (0..).zip(datagrams) {
            let sequence = state.next_sequence.wrapping_add(index);
            key.write_frame(Header { kind, sequence }, datagram, &mut state.frames);
        }
        let segment_size = transmit.segment_size.map(|size| DATA_PREFIX_BYTES + size);
        self.send_datagrams(&Transmit { contents: &state.frames, segment_size, ..*transmit })
    }

    fn send_datagrams(&self, transmit: &Transmit) -> io::Result<()> {
        self.socket.try_send(transmit)?;
        (self.record_bytes)(SentBytes { quic_bytes: transmit.contents.len(), parity_bytes: 0 });
        Ok(())
    }

    /// Adds the datagrams of `transmit`, which have been sent, to the open block or to a new one.
    fn extend_block(&self, state: &mut State, now: Instant, transmit: &Transmit, is_startup: bool) {
        let block = state.open_block.get_or_insert_with(|| {
            self.block_opened.notify_one();
            state.block_bytes.clear();
            Block {
                destination: transmit.destination,
                deadline: now + BLOCK_DURATION,
                first_sequence: state.next_sequence,
                datagram_ranges: Vec::new(),
                max_shard_bytes: 0,
                startup_count: 0,
            }
        });
        for datagram in split_datagrams(transmit) {
            let start = state.block_bytes.len();
            state.block_bytes.extend_from_slice(datagram);
            block.datagram_ranges.push(start..state.block_bytes.len());
            block.max_shard_bytes = block.max_shard_bytes.max(count_shard_bytes(datagram.len()));
            block.startup_count += usize::from(is_startup);
        }
        state.startup_bytes += if is_startup { transmit.contents.len() } else { 0 };
    }
}

fn split_datagrams<'batch>(transmit: &Transmit<'batch>) -> Chunks<'batch, u8> {
    transmit.contents.chunks(transmit.segment_size.unwrap_or(usize::MAX))
}

impl SocketLayer for ParitySender {
    fn get_inner_socket(&self) -> &Arc<dyn AsyncUdpSocket> {
        &self.socket
    }

    /// After an error quinn repeats the transmission, so it takes no sequence numbers.
    fn send_batch(&self, transmit: &Transmit) -> io::Result<()> {
        let (mut state, now) = (self.state.lock(), get_time());
        let datagram_bytes = transmit.segment_size.unwrap_or(transmit.contents.len());
        if transmit.segment_size.is_none() && datagram_bytes > self.monitor.get_mtu() {
            return self.send_frames(&mut state, FrameKind::Probe(Default::default()), transmit);
        }
        if state.key.is_none() {
            return self.send_datagrams(transmit);
        }
        let datagram_count = split_datagrams(transmit).len();
        self.close_block_if(&mut state, |block| {
            let data_count = block.datagram_ranges.len() + datagram_count;
            let shard_bytes = block.max_shard_bytes.max(count_shard_bytes(datagram_bytes));
            data_count > MAX_DATA_COUNT || data_count * shard_bytes > MAX_BLOCK_BYTES
        });
        let is_startup = datagram_count > 1 && state.startup_bytes < STARTUP_BYTES;
        let is_in_block = state.open_block.is_some()
            || (is_startup || self.monitor.needs_parity()) && self.budget.try_charge_bytes(0);
        let kind = if is_in_block { FrameKind::BlockData } else { FrameKind::Data };
        self.send_frames(&mut state, kind, transmit)?;
        if is_in_block {
            self.extend_block(&mut state, now, transmit, is_startup);
        }
        state.next_sequence = state.next_sequence.wrapping_add(datagram_count as u32);
        Ok(())
    }
}
