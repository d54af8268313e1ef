//! The socket of the peer port, which unpacks frames and repairs lost datagrams.
//!
//! It keeps state only for authenticated connections, and only from frames with a valid tag.

use std::collections::{HashMap, VecDeque};
use std::convert::Infallible;
use std::io::{self, IoSliceMut};
use std::net::SocketAddr;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use qmix_protocol::context::encode;
use quinn::udp::RecvMeta;
use quinn::{AsyncUdpSocket, Connection};
use tokio::sync::Notify;

use super::frame::{Frame, TagKey, extract_datagram, is_frame};
use super::loss::LossReport;
use super::window::Window;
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
    /// The rest of one read from `socket`, and its repairs.
    ready_datagrams: Mutex<VecDeque<(RecvMeta, Bytes)>>,
}

impl ParityReceiver {
    pub fn wrap_socket(
        self: Arc<Self>,
        socket: Arc<dyn AsyncUdpSocket>,
    ) -> Arc<dyn AsyncUdpSocket> {
        let layer = RepairingSocket { socket, receiver: self, ready_datagrams: Mutex::default() };
        build_layered_socket(Arc::new(layer))
    }

    /// Repairs the datagrams of a peer's `connection`, and reports their loss to it. `data_rate` is
    /// the peer's share of the downlink, in bytes per second.
    pub async fn repair_connection(&self, connection: &Connection, data_rate: f64) -> Infallible {
        let key = TagKey::export_from(connection);
        let session = self.open_session(connection.remote_address(), key, data_rate);
        loop {
            session.report_changed.notified().await;
            let report = std::mem::take(&mut session.window.lock().report);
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
        let (window, report_changed) = (Window::new(data_rate).into(), Notify::new());
        let session = Arc::new(Session { key, window, report_changed });
        let mut sessions = self.sessions.lock();
        sessions.retain(|_, session| session.strong_count() > 0);
        sessions.insert(address, Arc::downgrade(&session));
        session
    }

    /// Passes the QUIC datagram in `datagram` to `deliver`, and then those that it repairs.
    pub(super) fn unpack_datagram(
        &self,
        address: SocketAddr,
        datagram: &[u8],
        mut deliver: impl FnMut(Bytes),
    ) {
        let Some(frame) = Frame::parse(datagram) else {
            return deliver(Bytes::copy_from_slice(datagram));
        };
        let shard = Bytes::copy_from_slice(frame.shard);
        if frame.header.data_count == 0 {
            extract_datagram(&shard).map(&mut deliver);
        }
        let session = self.sessions.lock().get(&address).and_then(Weak::upgrade);
        if let Some(session) = session.filter(|session| frame.has_valid_tag(&session.key)) {
            let mut window = session.window.lock();
            window.insert_frame(frame.header, shard).into_iter().for_each(deliver);
            if window.report != LossReport::default() {
                session.report_changed.notify_one();
            }
        }
    }
}

fn split_batch<'buffer>(
    buffer: &'buffer [u8],
    metadata: &RecvMeta,
) -> impl Iterator<Item = &'buffer [u8]> + use<'buffer> {
    buffer[..metadata.len].chunks(metadata.stride.max(1))
}

impl SocketLayer for RepairingSocket {
    fn get_inner_socket(&self) -> &Arc<dyn AsyncUdpSocket> {
        &self.socket
    }

    /// Keeps the order of arrival, so that no repaired datagram is later than its block's length.
    fn poll_batches(
        &self,
        context: &mut Context,
        buffers: &mut [IoSliceMut<'_>],
        metadata: &mut [RecvMeta],
    ) -> Poll<io::Result<usize>> {
        let mut ready_datagrams = self.ready_datagrams.lock();
        let mut filled_count = 0;
        if ready_datagrams.is_empty() {
            let batch_count = ready!(self.socket.poll_recv(context, buffers, metadata))?;
            let batches = buffers.iter().zip(&metadata[..batch_count]);
            // The batches before the first frame stay in their buffers.
            filled_count = (batches.clone())
                .position(|(buffer, metadata)| split_batch(buffer, metadata).any(is_frame))
                .unwrap_or(batch_count);
            for (buffer, &metadata) in batches.skip(filled_count) {
                for datagram in split_batch(buffer, &metadata) {
                    let deliver = |datagram| ready_datagrams.push_back((metadata, datagram));
                    self.receiver.unpack_datagram(metadata.addr, datagram, deliver);
                }
            }
        }
        while filled_count < buffers.len()
            && let Some((original, datagram)) = ready_datagrams.pop_front()
        {
            let len = datagram.len();
            buffers[filled_count][..len].copy_from_slice(&datagram);
            metadata[filled_count] = RecvMeta { len, stride: len, ..original };
            filled_count += 1;
        }
        Poll::Ready(Ok(filled_count))
    }
}
