//! A UDP socket with a queue of delayed datagrams in each direction. Datagrams keep their order.

use std::collections::VecDeque;
use std::io::{self, IoSliceMut};
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, ready};

use parking_lot::Mutex;
use quinn::udp::{RecvMeta, Transmit};
use quinn::{AsyncUdpSocket, UdpPoller};
use tokio::sync::mpsc;
use tokio::time::{Instant, Sleep, sleep_until};

use crate::path::Path;

struct Delayed<Metadata> {
    arrival_time: Instant,
    metadata: Metadata,
    contents: Vec<u8>,
}

#[derive(derive_more::Debug)]
#[debug("EmulatedSocket({inner:?})")]
pub struct EmulatedSocket {
    inner: Arc<dyn AsyncUdpSocket>,
    send_path: Path,
    receive_path: Path,
    outgoing: mpsc::UnboundedSender<Delayed<Transmit<'static>>>,
    incoming: Mutex<VecDeque<Delayed<RecvMeta>>>,
    receive_timer: Mutex<Pin<Box<Sleep>>>,
}

impl EmulatedSocket {
    pub fn new(inner: Arc<dyn AsyncUdpSocket>, send_path: Path, receive_path: Path) -> Self {
        let (outgoing, queue) = mpsc::unbounded_channel();
        tokio::spawn(send_delayed(Arc::downgrade(&inner), queue));
        let receive_timer = Mutex::new(Box::pin(sleep_until(Instant::now())));
        Self { inner, send_path, receive_path, outgoing, incoming: Mutex::default(), receive_timer }
    }
}

async fn send_delayed(
    socket: Weak<dyn AsyncUdpSocket>,
    mut queue: mpsc::UnboundedReceiver<Delayed<Transmit<'static>>>,
) {
    while let Some(Delayed { arrival_time, metadata, contents }) = queue.recv().await {
        if arrival_time > Instant::now() {
            sleep_until(arrival_time).await;
        }
        let Some(socket) = socket.upgrade() else { return };
        // An error loses the datagram, as a network may.
        let _ = socket.try_send(&Transmit { contents: &contents, ..metadata });
    }
}

impl AsyncUdpSocket for EmulatedSocket {
    fn try_send(&self, transmit: &Transmit) -> io::Result<()> {
        let Transmit { destination, ecn, contents, segment_size, src_ip } = *transmit;
        let metadata = Transmit { destination, ecn, contents: &[], segment_size, src_ip };
        let stride = segment_size.unwrap_or(contents.len());
        let contents = self.send_path.filter_datagrams(contents, stride, destination);
        if contents.is_empty() {
            return Ok(());
        }
        if self.send_path.is_immediate() {
            return self.inner.try_send(&Transmit { contents: &contents, ..metadata });
        }
        if let Some(arrival_time) = self.send_path.draw_arrival_time(contents.len()) {
            let delayed = Delayed { arrival_time, metadata, contents: contents.into_owned() };
            // The receiver ends first only when the runtime shuts down.
            let _ = self.outgoing.send(delayed);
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
            for (buffer, &metadata) in buffers.iter().zip(&metadata[..count]) {
                let batch = &buffer[..metadata.len];
                let contents = path.filter_datagrams(batch, metadata.stride, metadata.addr);
                if !contents.is_empty()
                    && let Some(arrival_time) = path.draw_arrival_time(contents.len())
                {
                    let metadata = RecvMeta { len: contents.len(), ..metadata };
                    let contents = contents.into_owned();
                    incoming.push_back(Delayed { arrival_time, metadata, contents });
                }
            }
        }
        let Some(first) = incoming.front() else { return Poll::Pending };
        if first.arrival_time > Instant::now() {
            let mut timer = self.receive_timer.lock();
            timer.as_mut().reset(first.arrival_time);
            ready!(timer.as_mut().poll(context));
        }
        buffers[0][..first.contents.len()].copy_from_slice(&first.contents);
        metadata[0] = first.metadata;
        incoming.pop_front();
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
