//! The socket of the peer port, which unpacks frames, orders their datagrams and repairs lost ones.
//!
//! It keeps state only for authenticated connections, and only from frames with a valid tag.

use std::collections::HashMap;
use std::convert::Infallible;
use std::io::{self, IoSliceMut};
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use qmix_protocol::context::encode;
use quinn::udp::RecvMeta;
use quinn::{AsyncUdpSocket, Connection};
use tokio::sync::Notify;
use tokio::time::{Sleep, sleep};

use super::frame::{Frame, FrameKind, TagKey, is_frame};
use super::loss::LossReport;
use super::window::{ReadyQueue, Window};
use crate::net::get_time;
use crate::net::udp::{SocketLayer, build_layered_socket};

const MIN_REPORT_INTERVAL: Duration = Duration::from_millis(50);

/// The state of one incoming connection.
pub(super) struct Session {
    key: TagKey,
    pub window: Mutex<Window>,
    report_changed: Notify,
}

/// The sessions of a relay's incoming connections, by their remote address.
#[derive(Default)]
pub struct ParityReceiver {
    sessions: Mutex<HashMap<SocketAddr, Weak<Session>>>,
}

struct RepairingSocket {
    socket: Arc<dyn AsyncUdpSocket>,
    receiver: Arc<ParityReceiver>,
    state: Mutex<ReadState>,
}

struct ReadState {
    /// What one read from `socket` has released, and did not fit its buffers.
    ready: ReadyQueue,
    /// No gap of any session expires earlier.
    deadline: Option<Instant>,
    timer: Pin<Box<Sleep>>,
}

impl ParityReceiver {
    pub fn wrap_socket(
        self: Arc<Self>,
        socket: Arc<dyn AsyncUdpSocket>,
    ) -> Arc<dyn AsyncUdpSocket> {
        let timer = Box::pin(sleep(Duration::ZERO));
        let state = ReadState { ready: ReadyQueue::new(), deadline: None, timer }.into();
        let layer = RepairingSocket { socket, receiver: self, state };
        build_layered_socket(Arc::new(layer))
    }

    /// Repairs the datagrams of a peer's `connection`, and reports their loss to it. `data_rate` is
    /// the peer's share of the downlink, in bytes per second.
    pub async fn repair_connection(&self, connection: &Connection, data_rate: f64) -> Infallible {
        let key = TagKey::export_from(connection);
        let session = self.open_session(connection.remote_address(), key, data_rate);
        loop {
            session.report_changed.notified().await;
            let report = std::mem::take(&mut session.window.lock().gaps.report);
            if report != LossReport::default() {
                // A report may be lost anyway, and the connection's reader handles its end.
                let _ = connection.send_datagram(encode(&report).into());
                tokio::time::sleep(MIN_REPORT_INTERVAL).await;
            }
        }
    }

    /// The session lasts until the result is dropped.
    pub(super) fn open_session(
        &self,
        address: SocketAddr,
        key: TagKey,
        data_rate: f64,
    ) -> Arc<Session> {
        let (window, report_changed) = (Window::new(get_time(), data_rate).into(), Notify::new());
        let session = Arc::new(Session { key, window, report_changed });
        let mut sessions = self.sessions.lock();
        sessions.retain(|_, session| session.strong_count() > 0);
        sessions.insert(address, Arc::downgrade(&session));
        session
    }
}

/// Adds a datagram of `byte_count` bytes to `batch`, if all but the last one keep an equal length.
/// Returns its offset.
fn extend_batch(batch: &mut RecvMeta, byte_count: usize) -> Option<usize> {
    if batch.len == 0 {
        batch.stride = byte_count;
    } else if byte_count > batch.stride || !batch.len.is_multiple_of(batch.stride) {
        return None;
    }
    batch.len += byte_count;
    Some(batch.len - byte_count)
}

impl ReadState {
    /// Replaces the frames in `buffer` by their datagrams, as far as those are next in order.
    fn unpack_batch(&mut self, receiver: &ParityReceiver, buffer: &mut [u8], batch: &mut RecvMeta) {
        let (original, stride) = (*batch, batch.stride.max(1));
        if self.ready.is_empty() && !buffer[..batch.len].chunks(stride).any(is_frame) {
            return;
        }
        let session = receiver.sessions.lock().get(&batch.addr).and_then(Weak::upgrade);
        let mut window = session.as_ref().map(|session| (&session.key, session.window.lock()));
        let now = get_time();
        batch.len = 0;
        for start in (0..original.len).step_by(stride) {
            let end = original.len.min(start + stride);
            let due_bytes = match (Frame::parse(&buffer[start..end]), &mut window) {
                (Some(frame), Some((key, window))) if frame.has_valid_tag(key) => {
                    window.insert_frame(now, original, &frame).then_some(frame.body.len())
                }
                (Some(frame), _) if matches!(frame.header.kind, FrameKind::Parity(_)) => None,
                (frame, _) => Some(frame.map_or(end - start, |frame| frame.body.len())),
            };
            if let Some(range) = due_bytes.map(|byte_count| end - byte_count..end) {
                match self.ready.is_empty().then(|| extend_batch(batch, range.len())).flatten() {
                    Some(offset) => buffer.copy_within(range, offset),
                    None => {
                        self.ready.push_back((original, Bytes::copy_from_slice(&buffer[range])))
                    }
                }
            }
            if let Some((_, window)) = &mut window {
                window.release_datagrams(&mut self.ready);
            }
        }
        if let Some((session, (_, window))) = session.as_ref().zip(window) {
            self.track_gaps(session, &window);
        }
    }

    fn track_gaps(&mut self, session: &Session, window: &Window) {
        self.deadline = self.deadline.into_iter().chain(window.gaps.get_deadline()).min();
        if window.gaps.report != LossReport::default() {
            session.report_changed.notify_one();
        }
    }

    fn expire_gaps(&mut self, receiver: &ParityReceiver) {
        if self.deadline.take_if(|deadline| *deadline <= get_time()).is_some() {
            for session in receiver.sessions.lock().values().filter_map(Weak::upgrade) {
                let mut window = session.window.lock();
                window.expire_gaps(get_time(), &mut self.ready);
                self.track_gaps(&session, &window);
            }
        }
    }

    /// Moves the next ready datagrams to `buffer`, as far as they form one batch.
    fn fill_buffer(&mut self, buffer: &mut [u8]) -> Option<RecvMeta> {
        let mut batch = RecvMeta { len: 0, ..self.ready.front()?.0 };
        while let Some((original, datagram)) = self.ready.front()
            && (original.addr, original.dst_ip, original.ecn)
                == (batch.addr, batch.dst_ip, batch.ecn)
            && batch.len + datagram.len() <= buffer.len()
            && let Some(offset) = extend_batch(&mut batch, datagram.len())
        {
            buffer[offset..batch.len].copy_from_slice(datagram);
            self.ready.pop_front();
        }
        Some(batch)
    }
}

impl SocketLayer for RepairingSocket {
    fn get_inner_socket(&self) -> &Arc<dyn AsyncUdpSocket> {
        &self.socket
    }

    fn poll_batches(
        &self,
        context: &mut Context,
        buffers: &mut [IoSliceMut<'_>],
        metadata: &mut [RecvMeta],
    ) -> Poll<io::Result<usize>> {
        let (mut state, mut filled_count) = (self.state.lock(), 0);
        if state.ready.is_empty() {
            let result = self.socket.poll_recv(context, buffers, metadata)?;
            if let Poll::Ready(batch_count) = result {
                for (buffer, batch) in buffers.iter_mut().zip(&mut metadata[..batch_count]) {
                    state.unpack_batch(&self.receiver, buffer, batch);
                }
                filled_count = batch_count;
            }
            state.expire_gaps(&self.receiver);
            if result.is_pending() && state.ready.is_empty() {
                if let Some(deadline) = state.deadline {
                    state.timer.as_mut().reset(deadline.into());
                    if state.timer.as_mut().poll(context).is_ready() {
                        context.waker().wake_by_ref();
                    }
                }
                return Poll::Pending;
            }
        }
        while let Some(batch) =
            buffers.get_mut(filled_count).and_then(|item| state.fill_buffer(item))
        {
            metadata[filled_count] = batch;
            filled_count += 1;
        }
        Poll::Ready(Ok(filled_count))
    }
}
