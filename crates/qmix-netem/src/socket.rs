//! A UDP socket with a queue of delayed datagrams in each direction.

use std::future::poll_fn;
use std::io::{self, IoSliceMut};
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use parking_lot::Mutex;
use quinn::udp::{RecvMeta, Transmit};
use quinn::{AsyncUdpSocket, UdpPoller};
use tokio::task::JoinHandle;

use crate::path::Path;
use crate::queue::DelayQueue;

/// A datagram that waits only for the downlink's cap may arrive this much early, which saves a copy and
/// a wake-up. The timers of both ends are about as late.
const RECEIVE_TOLERANCE: Duration = Duration::from_millis(2);

type SendQueue = Arc<Mutex<DelayQueue<Transmit<'static>>>>;

#[derive(derive_more::Debug)]
#[debug("EmulatedSocket({inner:?})")]
pub struct EmulatedSocket {
    inner: Arc<dyn AsyncUdpSocket>,
    send_path: Path,
    receive_path: Path,
    outgoing: SendQueue,
    incoming: Mutex<DelayQueue<RecvMeta>>,
    sender: JoinHandle<()>,
}

impl EmulatedSocket {
    pub fn new(inner: Arc<dyn AsyncUdpSocket>, send_path: Path, receive_path: Path) -> Self {
        let outgoing = Arc::new(DelayQueue::new(None).into());
        let tolerance = (!receive_path.has_delay()).then_some(RECEIVE_TOLERANCE);
        let incoming = DelayQueue::new(tolerance).into();
        let sender = tokio::spawn(send_delayed(Arc::downgrade(&inner), Arc::clone(&outgoing)));
        Self { inner, send_path, receive_path, outgoing, incoming, sender }
    }
}

impl Drop for EmulatedSocket {
    fn drop(&mut self) {
        self.sender.abort();
    }
}

async fn send_delayed(socket: Weak<dyn AsyncUdpSocket>, queue: SendQueue) {
    loop {
        let (metadata, contents) = poll_fn(|context| queue.lock().poll_batch(context)).await;
        let Some(socket) = socket.upgrade() else { return };
        // An error loses the datagram, as a network may.
        let _ = socket.try_send(&Transmit { contents: &contents, ..metadata });
    }
}

impl AsyncUdpSocket for EmulatedSocket {
    fn try_send(&self, transmit: &Transmit) -> io::Result<()> {
        let Transmit { destination, ecn, contents, segment_size, src_ip } = *transmit;
        let metadata = Transmit { destination, ecn, contents: &[], segment_size, src_ip };
        let (path, stride) = (&self.send_path, segment_size.unwrap_or(contents.len()));
        let contents = path.filter_datagrams(contents, stride, destination);
        if contents.is_empty() {
            return Ok(());
        }
        if path.is_immediate() {
            return self.inner.try_send(&Transmit { contents: &contents, ..metadata });
        }
        if let Some(arrival_time) = path.draw_arrival_time(contents.len()) {
            self.outgoing.lock().push_batch(path, arrival_time, metadata, &contents, stride);
        }
        Ok(())
    }

    fn poll_recv(
        &self,
        context: &mut Context,
        buffers: &mut [IoSliceMut<'_>],
        metadata: &mut [RecvMeta],
    ) -> Poll<io::Result<usize>> {
        let mut incoming = self.incoming.lock();
        let path = &self.receive_path;
        if incoming.is_empty() && path.loss.is_none() && path.mtu.is_none() && path.is_immediate() {
            return self.inner.poll_recv(context, buffers, metadata);
        }
        while let Poll::Ready(count) = self.inner.poll_recv(context, buffers, metadata)? {
            for (buffer, batch) in buffers.iter().zip(&mut metadata[..count]) {
                let original = std::mem::replace(batch, RecvMeta { len: 0, ..*batch });
                let contents =
                    path.filter_datagrams(&buffer[..original.len], batch.stride, batch.addr);
                if !contents.is_empty()
                    && let Some(arrival_time) = path.draw_arrival_time(contents.len())
                {
                    if contents.len() == original.len && incoming.can_bypass(arrival_time) {
                        *batch = original;
                    } else {
                        incoming.push_batch(path, arrival_time, original, &contents, batch.stride);
                    }
                }
            }
            if metadata[..count].iter().any(|batch| batch.len > 0) {
                return Poll::Ready(Ok(count));
            }
        }
        let (original, contents) = ready!(incoming.poll_batch(context));
        buffers[0][..contents.len()].copy_from_slice(&contents);
        metadata[0] = RecvMeta { len: contents.len(), ..original };
        Poll::Ready(Ok(1))
    }

    fn create_io_poller(self: Arc<Self>) -> Pin<Box<dyn UdpPoller>> {
        self.inner.clone().create_io_poller()
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        self.inner.local_addr()
    }

    fn max_transmit_segments(&self) -> usize {
        self.inner.max_transmit_segments()
    }

    fn max_receive_segments(&self) -> usize {
        self.inner.max_receive_segments()
    }

    fn may_fragment(&self) -> bool {
        self.inner.may_fragment()
    }
}
