//! Sockets without a kernel, for tests on a paused clock.

use std::collections::VecDeque;
use std::io::{self, IoSliceMut};
use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use futures_util::task::AtomicWaker;
use parking_lot::Mutex;
use quinn::udp::{RecvMeta, Transmit};
use quinn::{AsyncUdpSocket, UdpPoller};

/// The address of every such socket.
pub const ADDRESS: SocketAddr = SocketAddr::V4(SocketAddrV4::new(Ipv4Addr::LOCALHOST, 1));

/// One direction between two sockets.
#[derive(Debug, Default)]
pub struct Wire {
    pub datagrams: Mutex<VecDeque<Vec<u8>>>,
    pub history: Mutex<History>,
    reader: AtomicWaker,
}

#[derive(Debug, Default)]
pub struct History {
    pub transmission_count: usize,
    pub last_datagram: Vec<u8>,
}

impl Wire {
    pub fn push_datagrams(&self, datagrams: Vec<Vec<u8>>) {
        let mut history = self.history.lock();
        history.transmission_count += 1;
        history.last_datagram = datagrams.last().cloned().unwrap_or_default();
        self.datagrams.lock().extend(datagrams);
        self.reader.wake();
    }
}

#[derive(Debug)]
pub struct MemorySocket {
    pub incoming: Arc<Wire>,
    pub outgoing: Arc<Wire>,
}

#[derive(Debug)]
pub struct WritablePoller;

impl UdpPoller for WritablePoller {
    fn poll_writable(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}

impl AsyncUdpSocket for MemorySocket {
    fn try_send(&self, transmit: &Transmit) -> io::Result<()> {
        let datagrams = transmit.contents.chunks(transmit.segment_size.unwrap_or(usize::MAX));
        self.outgoing.push_datagrams(datagrams.map(<[u8]>::to_vec).collect());
        Ok(())
    }

    /// Coalesces up to 16 datagrams of equal length per buffer, as a kernel does.
    fn poll_recv(
        &self,
        context: &mut Context,
        buffers: &mut [IoSliceMut<'_>],
        metadata: &mut [RecvMeta],
    ) -> Poll<io::Result<usize>> {
        self.incoming.reader.register(context.waker());
        let (mut datagrams, mut batch_count) = (self.incoming.datagrams.lock(), 0);
        while let Some(stride) = datagrams.front().map(Vec::len)
            && let Some(buffer) = buffers.get_mut(batch_count)
        {
            let candidates = datagrams.iter().take(16.min(buffer.len() / stride.max(1)));
            let count = candidates.take_while(|item| item.len() == stride).count();
            let batch = Vec::from_iter(datagrams.drain(..count)).concat();
            buffer[..batch.len()].copy_from_slice(&batch);
            metadata[batch_count] =
                RecvMeta { addr: ADDRESS, len: batch.len(), stride, ..Default::default() };
            batch_count += 1;
        }
        if batch_count == 0 { Poll::Pending } else { Poll::Ready(Ok(batch_count)) }
    }

    fn create_io_poller(self: Arc<Self>) -> Pin<Box<dyn UdpPoller>> {
        Box::pin(WritablePoller)
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        Ok(ADDRESS)
    }

    fn max_transmit_segments(&self) -> usize {
        64
    }

    fn may_fragment(&self) -> bool {
        false
    }
}
